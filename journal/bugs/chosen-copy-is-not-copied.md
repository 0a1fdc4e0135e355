# An empty node did not take the chosen copy while the log had its start

Found by: a tester of the tools (a model), on the real system.

**How it showed.** After a tied audit the manual said to keep one directory and empty the others. While the log had its start, the emptied nodes applied it and did not copy the chosen one, so the next audit could tie again.
Our test had always chosen the copy that the log gives. A node that was added later, or lost its disk, did the same, and served other data than its peers until the next audit.
By reading, the manual's way past an entry that crashes only some nodes had the same flaw: an emptied node meets the entry again.

**Cause.** An empty node asked for a peer's data only if the log was trimmed.

**Fix.**
- The manual and the node's message now say to replace the other directories by copies of the chosen one, which works in whatever order they start.
  The manual also puts `inspect` after the deletion of `node`, before which it calls every disputed copy damaged. Another tester (a model) found that `inspect` then no longer
  knew the directory for a node's. It now goes by `store` too (`test_inspect_checks_a_copy_whose_file_node_was_deleted_to_choose_it`).
- A node that starts empty and, applying the log, meets two findings of one audit that differ, copies a peer before it serves. It goes on from the log only once no other member can have a copy, as when all disks are lost.
  A first form waited only 4 s, and so served the other data while the chosen copy was down.
- A crash leaves no such sign in the log. There the manual has the node start with an empty file `node`: it then doubts its directory, and asks its peers first.

**Tests.** `TwoNodes.AnOperatorCanChooseTheCopyThatTheLogWouldNotGive`, `TwoNodes.OneThatStartsEmptyAfterATieTakesTheChosenCopy`,
`TwoNodes.OneThatStartsEmptyWaitsForTheChosenCopyThatIsAway`, and
`ThreeNodes.OneWithOnlyAnEmptyIdentityFileCopiesAPeerThoughTheLogHasItsStart`, which holds the manual's step and passed before.

**Cost.** Such a node does not serve while all its peers are down or in a tie, until they return or are removed. That holds also if the difference was only a node that was outvoted.

**Not taken.** Having every empty node prefer a peer. It would have to wait for one that may not have started yet, a cluster's first nodes have none, and the tests that empty a node to check a replay would check nothing.

**Left.** An earlier directory still went by the log: see [earlier-directory-ignores-the-choice.md](earlier-directory-ignores-the-choice.md), which replaced this rule.
