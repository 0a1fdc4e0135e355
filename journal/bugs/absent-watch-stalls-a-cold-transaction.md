# A transaction that watched an absent key ran into cold data unprepared

Found by: a tester of connections (a model), on real processes. It was new in [the exact judgement of absent keys](absent-key-under-a-watch-left-behind.md), and in no release.

**How it showed.** After tens of thousands of other keys had been deleted, a transaction with a script on 300 cold keys got `NOTRUN` on an idle cluster.

**Cause.** Dry runs do not see the watch table. They went by the guess from other keys' removals, took the transaction for discarded, and fetched nothing for it.

**Fix.** From behaviour 5, a dry run does not ask that guess.

**Cost.** The keys of a transaction that the guess or the table then discards are read for nothing.

**Test.** `ColdWork.SoDoesOneUnderTheWatchOfAnAbsentKeyAfterManyOthersWereDeleted`, seen to fail.
