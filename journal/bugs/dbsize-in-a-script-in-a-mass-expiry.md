# `DBSIZE` in a script fails in a mass expiry

Found by: a review. Still open.

**Cause.** A write counts by opening each key that the expiry index says is due, since the index may be out of date. A million of those are too much work, and are read from the disk one by one. A lone read waits for the sweeps or scans the keys.

**Tried.** A write was let scan too. With a million due keys in 64 MB and reads of 1 ms, the script then answered 0 in 0.40 to 0.47 s, four times of four.

**Why it was not kept.** The scan streams, which lifts the limit on units and stops the count of what the operation holds. In a write that leaves the rest of the script without a limit, and holds all other writes for as long as a scan of the whole database takes.
A fix needs a scan that gives its limits back, and is charged alike on every node. It changes what a logged operation does, and there was no time left to test that.

**Test.** `test_a_script_counts_the_keys_in_a_mass_expiry` is expected to fail.
