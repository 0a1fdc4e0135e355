# A node that was dropped, and then removed, joined again

Found by: a tester of the log (a model), on the real system.

**How it showed.** A node hung together with a replica for 7 s, and `remove-node` said "removed". When it woke, it served again. So did a removed node that woke after `recover`.

**Cause.** The log remembered a removed node by the nonce of its seat, and a dropped one has none. But the nonce would not have helped: the node hears first that it was dropped, and joins again under a new one, just like a process that an operator has started.

**Fix.** A `Join` says whether the process joins again by itself. The log remembers a removed address until a node joins there, and refuses such a `Join` meanwhile.
The first plan, to keep the nonces of dropped nodes, needed a new file and failed for the reason above. The address is a hash in the list that was there, so no format changed. A node or leader of 0.5.0 behaves as before.

**Tests.** `Crew.ANodeThatIsDroppedAndThenRemovedStaysOutUntilItIsStartedAgain` and `GivenUp.ARemovalIsNotByALaterOrder`.
