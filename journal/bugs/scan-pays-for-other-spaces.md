# A scan paid for keys erased in other databases

**Found by** a tester (a model) of [the fix for scans among absent keys](scans-pass-absent-keys.md). A script that deleted 50,000 keys in one database, and ran 500 `KEYS` in another, got `too much work`. It was never released.

**Cause.** An operation had one count of erasures for all spaces, though a scan passes only those of its own.

**Fix.** It has a count for each space. This changes behaviour 5.

**Test.** `Cost.OfAScanLeavesOutWhatWasErasedElsewhere`.
