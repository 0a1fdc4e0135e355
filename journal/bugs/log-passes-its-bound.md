# A replica's directory passed its bound

Found by: testers of disk faults (models), on real processes.

**How it showed.** With `--retain 16mb` the bound is 48 MB. A full log took 52, and a leader whose trimming hung 128. In simulation they took 52 and 133.

**Cause.** The log closed when its stored entries reached the bound. The writes under way, the rest of the last segment, the spare and the reserve came on top. And a segment stopped counting when its trimming began.

**Fix.** The leader closes early by those amounts. Any replica stores no more entries while segments that wait to be deleted would take it past the bound. It then counts as slow, so a leader hands over and a follower is left behind.

**Cost.** A log that cannot trim refuses writes two segments and 4 to 12 MB sooner.

**Tests.** In `Disks`: `AFullLogKeepsWithinItsBound` and `SoDoesOneWhoseTrimmingHangs`.
