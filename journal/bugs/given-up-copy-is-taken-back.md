# A node took back a copy with writes that `recover` had given up

Found by: a tester of copies (a model), on real processes, in four runs of four. 0.5.0 has it too.

**How it showed.** `recover` gave up 31 writes that a node had. The node returned, and its reads failed for a second as it started. A peer's copy did not fit beside its own, and the third node was down.
It served the 31 writes on strict reads, lacked 200 later ones, and acknowledged new ones with wrong replies. Four audits later `status` still said that all was well.

**Cause.** The log judges a copy's history by the bookmark that a node sends as it joins. A node whose copy is in doubt sends none. If it then finds that copy intact and takes it back, it read on from the copy's position, in another history.

**Fix.** A node that takes its own copy back joins again, whichever way it came to that. It then stops as any node with such writes does.

**Not changed.** By the tester's reading, the audit missed this because the node had skipped a peer's `Join`, and so ignored that peer's findings. An audit relies on all nodes having applied the same log.

**Cost.** One more join after such a repair.

**Test.** `RebuildOfThree.ANodeThatTakesItsCopyBackDoesNotServeWritesThatWereGivenUp`. Two tests of `RecoveryTest` now also expect the join.
