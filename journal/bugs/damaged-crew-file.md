# A damaged list of the crew passed for an empty one

Found by: a tester of the log (a model), on the real system.

**How it showed.** Two nodes of five were dropped, and one bit flipped in a follower's file `crew`. It later led, a third node died, and the log trimmed on two disks.

**Cause.** Any failure to read `crew` or `removed` gave an empty list.

**Fix.** Such a failure is damage to the base, so the replica copies the log afresh. A missing file cannot count as damage, since directories of 0.3.0 have none.
So the leader logs the dropped nodes again before it admits a restarted replica. Moving the lists into `base` would be simpler, but earlier releases could not open that.

**What was left.** A deleted file, which has [since been mended](missing-crew-file.md).

**Tests.** `Crew.ADamagedListOfItIsNotTakenForAnEmptyOne` and `NorIsAMissingOne`.
