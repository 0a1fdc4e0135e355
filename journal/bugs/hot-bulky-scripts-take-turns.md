# Quick scripts over large hot keys took turns

**Found by** a tester (a model) of [the fix for resent jobs](resent-job-begins-anew.md). A script that read a bit of each of 1,000 hot keys of 15 KB had become a heavy write, and took 156 ms in place of 12. It was never released.

**Cause.** A write over 12 MB was given a turn so that its records could be read ahead, also where there was nothing to read.

**Fix.** It gets that turn only if it may meet cold records: its node has some, or the data passes half of the smallest node's memory. Links go by the same rule.

**Cost.** In such a cluster the script still takes a turn, though its own keys be hot. If only another node is cold, as after a restart, that one reads the records as it did in 0.5.0.

**Test.** `Admitted.AQuickScriptOverManyLargeHotKeysNeedsNoTurn`.
