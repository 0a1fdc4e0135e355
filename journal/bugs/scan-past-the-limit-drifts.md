# A scan that passed a lowered work limit made copies drift, and lost writes

Found by: two testers (models), of data and of operations, with random loads on the real system. A new drift test failed on it in the same minutes, in 5 of about 140 seeds.

**How it showed.** With `work-limit-units` under 131,072 and one node just restarted, a script's `KEYS` got "too much work". One such call failed the next audit. After a few hundred, a node acknowledged
writes that the others never ran, and the audit then outvoted it. 0.3.0 has the same code.

**Cause.** `Txn::scan` counts a unit for each record, but may look at the limit only after each part that it has listed, and where those end depends on the cache. So the count at which it stopped differed by node.
That count goes into `Allowances::spent_`, which decides which later writes bounce. It is first cut to the allowance, and that hid the difference unless the work limit was the lower of the two.
We had read this very code for drift twenty minutes before, and passed it because of that cut.

**Fix,** from behaviour 3. Only one unit past the limit is counted, whatever charged the rest. Stopping the scan at the exact record would have mended only scans.

**What is left.** Behaviour 2 has to charge as 0.3.0 does, which has [a fix of its own](scan-drifts-during-an-upgrade.md).

**Tests.** `AScanPastTheWorkLimit.CostsTheSameHotAndCold`, and `ChainedScripts.*`, which failed on 10 of 80 seeds without the fix and on none with it. **Cost.** None.

## Why no test had seen it

`SameLog` and the fuzzers compare hot and cold copies, but on logs whose requests have no terms, so allowances and [links](scripts-that-follow-each-other.md) stayed untouched. The fingerprint and the digest cover only records. The audit sums the whole
checkpoint, and so covers both.

`ChainedScripts` has a cold node write a log through its admission, across the change from behaviour 2 to 3: chains of eight kinds, among random operations. Five copies replay it: a hot one, a slow one, one that restarts at every position,
one that is killed within entries, and one that keeps copying a peer. Each must have the same checkpoint bytes after every entry, and give the same replies, which include the work charged so far.
