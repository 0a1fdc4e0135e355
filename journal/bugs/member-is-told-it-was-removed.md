# After going back and upgrading again, a member was told that it had been removed

Found by: a tester of the fixes to the log (a model), on the real system. No release had it.

**How it showed.** A removed node joined again while the replicas were back on 0.5.0. After their next upgrade it was dropped, and exited with 3.

**Cause.** 0.5.0 keeps the [tag of a removed address](removed-node-returns-after-a-drop.md), but does not erase it at a `Join`.

**Fix.** The tag means nothing while the address has a seat or is in the crew.

**Test.** `Membership.AMemberIsNotTakenForRemovedThoughAnEarlierReleaseKeptItsTag`.
