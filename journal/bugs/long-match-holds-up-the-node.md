# A slow MATCH held up its node

**Found by** a tester of client threads (a model). A few `SSCAN`s with a pattern of 8 KB, over members of 30 KB, gave other clients 2 s of waiting and then `CLUSTERDOWN`.

**Cause.** One match ran in one piece, for up to 0.3 s, and was charged afterwards.

**Fix.** It pauses every 512 units, and gives up there if its run's patience has ended. Its charge is as before.

A match that ran out of its write's *allowance* was not charged, so it could pass for one that had run out of the work limit. From behaviour 5 it is charged, and bounces. That was found by reading.

**Tests.** `Admitted.WritesGoOnInTheMiddleOfAClientsLongMatch` and `Admitted.ALongMatchPausesAndIsGivenALargerAllowance`. In the tester's case the other client now waits 0.1 s.
