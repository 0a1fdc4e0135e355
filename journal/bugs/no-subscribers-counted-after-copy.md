# A node that had just copied a peer counted no subscribers

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** The first `PUBLISH` on a node that had fetched a peer's checkpoint replied 0 with two subscribers elsewhere: the case `promises/publish-count-after-copy`.

**Cause.** A node asks the others for their lists once, as it joins. The copy then skipped the entries with the answers, and the node knew nothing until the next heartbeats.

**Fix.** After skipping entries a node forgets what it knew and asks again. That alone is a race with its first client, and nodes without subscribers do not answer, so it cannot
wait for all. For its first 2 s of serving, and whenever it knows that it has missed a node's notes, it has the log count the receivers from the replicated records, which came with the copy.
`PUBSUB` queries wait out those 2 s instead; their deadline allows that, and a write's does not.

An ordinary restart was thought safe, as the answers come while the node catches up. They do not always: the first `PUBLISH` counted too few after 4 of 30 restarts. A start
from a checkpoint now counts as skipping entries. And a node announces its own changes before it has the log count, or a subscriber that had just left was still counted.

**Tests.** `Subscribers.AreCountedAtOnceByANodeThatHasSkippedTheirNotes`, `test_a_restarted_node_counts_subscribers_from_its_first_answer` and
`DecideOnce.TheLogCountsThisNodesLatestSubscriptions`.

**Cost.** That wait, and matching on every node meanwhile. The log counts the subscribers of the node's own last run until 3 s after it died. Before behaviour 3 is in force, `PUBLISH` has only the second question.
