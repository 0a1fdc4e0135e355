# A script that restored damaged streams held up writes for 1.4 s

**Found by** the case `access/script-restores-damaged-streams`, which failed in most runs. It was neither a crash nor a wrong answer: the script ended at its work limit, but so late that a bystander's write got `NOTRUN`.

**Cause.** The payload expands to 12 million items of two bytes, each a small number, and the limit allows five tries. The reader goes through them twice, to check and to measure them. Each time it wrote out every number's digits and made an indirect call.
The charge, a unit for 16 such items, is about right for a walk that does neither.

**Fix.** An item is given as a text or as a number, and only a caller that wants digits gets them. LZF copies in parts that double, and not byte by byte. No charge or outcome changes.

| the script, three runs each on a busy machine | before | after |
| --- | --- | --- |
| processor time of the node's loop | 1.32 to 1.54 s | 0.57 to 0.61 s |
| the bystander's wait in the case | 1.4 s (one run) | 0.6 s |

The case still failed once, when its node shared two cores with other clusters at a load of 54 on 32 cores.

**Not taken.** A higher charge in behaviour 6. It would leave the replay of older logs slow, and refuse streams that are sound.

**Tests.** Only time differs, so no test fails without the fix. `HugeWhenUnpacked.*` pin the charges, and `Reader.StringsAsNumbersAndCompressed` has a copy that overlaps its source.
