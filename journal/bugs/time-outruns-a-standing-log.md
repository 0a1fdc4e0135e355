# `TIME` ran ahead after 50,000 scripts in a millisecond of the log

Found by: the author of [the first fix](script-time-runs-ahead.md) (a model), which stopped at a lead of 50 ms.

**How it showed.** On a simulated node whose log's time stood still, the 51,001st script that asked for `TIME` was told a millisecond more than its deadlines went by.

**Cause.** Three things are promised: each script a later microsecond, deadlines by the same time, and keys at most 250 ms early. Past the lead, the second was dropped.

**Fix.** From behaviour 5 such a request bounces, and its node sends it again until the log's time has moved on or its deadline has come.

**Not taken.** Letting the lead grow: keys could then expire early without bound. Bouncing at any lead: one that a rebuilt log or an earlier behaviour left could refuse these scripts for hours.

**Cost.** While the log's time stands still that long, such scripts get `TRYAGAIN`.

**Test.** `ToldTime.AScriptWaitsForTheLogsTimeOnceExpiryMayBeMovedNoFurther`, seen to fail.
