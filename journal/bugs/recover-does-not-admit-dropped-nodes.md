# `recover` did not admit nodes that had been dropped

Found by: a tester of the log (a model), on the real system.

**How it showed.** Zone a was away for 7 s, and returned as zone b was lost. Zone c had only a replica. No node served, `status` pointed to `recover`, and that said there was nothing to recover.

**Cause.** The order admitted only new starts in seats that had been admitted before, and a dropped or moved node gets a fresh seat.

**Fix.** It admits every waiting node that has a copy.

**Cost.** This needs more of the operator's word, and the command says so. If zone b's nodes still run, they can later bear witness for b's replica and an emptied c, and that log lacks what a's nodes acknowledged.
No rule can prevent it: b and c then see just what they see when a is lost and c's disk is replaced, where they must go on.
So the order now [wants evidence](recover-takes-silence-for-evidence.md) that one of them has ended.

**Test.** `LostZone.OneAlsoAdmitsNodesThatWereDroppedAndReturnAsTheOthersDie`.
