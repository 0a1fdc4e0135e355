# A node that was removed closed its connections in place of answering

Found by: a tester of the core (a model), on the real system.

**How it showed.** `lockstep remove-node` on a running node: up to 50 of 50 pooled clients had their connection closed over an `INCR` that had run. Libraries send those again.

**Cause.** Only a signal drained the server. Every cause for which a node stops by itself (removed, replaced, a disk that is too small) ended the loop at once.

**Fix.** All of them now go through `Node::leave`. It closes the copy and the way to the log, as a node does before it joins again, so writes under way get `INDOUBT` and later ones are refused. Then the server drains as for a signal.
Not taken: applying the log up to the removal, which would give those writes their replies. It serves one cause only, and after the others the node must not go on applying.

**Test.** `test_a_node_that_is_removed_answers_its_writes_before_it_stops` in `tests/test_members.py`.

**Cost.** Such a node ends as late as one that gets `SIGTERM`: up to 8 s, if a client does not read its replies.
