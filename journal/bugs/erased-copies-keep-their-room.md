# A script that overwrote what it had written killed every node

**Found by** a tester of large jobs (a model). Ninety `BITOP`s of 6 MB into one key took each node to 587 MB. In cgroups of 256 MB all were killed, and again at each restart, since the entry was in the log.

**Cause.** A transaction's copy of a record never shrinks. Once the record was shed it no longer counted, but an erased or short value was not worth the disk, so its whole allocation stayed.

**Fix.** A copy with over a quarter to spare is made again at its size, when its command ends or it is shed. No charge changes, so old logs replay alike, and now safely. That job now peaks at 112 MB.

| Option | Verdict |
| --- | --- |
| Shrink at the write | Commands may still hold a view of a value that they have erased. Not built |
| Shrink only when shed | It misses a value that grows and shrinks in one command, which never counts for enough to be shed |
| **When shed, and at the command's end** | Views have ended at both points |

**Test.** `HeldMemory.IsAboutWhatIsCharged` runs over 40 jobs of all families under rising limits, and compares the allocator's peak with the limit. At a limit of 4 MB, `BitopLoop` held 91 MB and `SetAndDelete` 63.
It showed the same fault in loops of `COPY`, `RESTORE`, `RENAME`, `LMOVE` and capped `XADD`.
