# A script that chose many cold keys by a time to live was always refused

Found by: a tester of data (a model), on the real system. 0.3.0 ran it; the [tether](script-leaves-its-surveyed-path.md) brought the fault.

**How it showed.** A script seeded its draws with a `PTTL` and read 300 keys. Where some data was cold it got `TRYAGAIN` at every try.

**Cause.** Log time moves on between a survey and the run, even while all nodes hold still. Only `TIME` and `XADD *` were [held to the survey](fan-out-never-runs.md).

**Fix,** from behaviour 3. So are `PTTL`, `HPTTL`, their kin in seconds, and the idle times of stream groups. That had been rejected because a script could read more time left than was ever set. There are two ways to that, and both are closed:
a time that the script has itself counted from now is remembered, and told from now; and once it meets a key written since its survey, all are. Nothing expires at another moment than before.

| not taken | why |
| --- | --- |
| Counting the lifetimes that it sets from the survey too | Those keys would go up to a second before their place in the log says, and short ones at once |
| Letting it run untethered after it has left a still survey | It would hold up all writes for as many reads in a row as it likes |

**Tests.** `AdmittedByTime.*` and `Admitted.NoScriptReadsMoreTimeLeftThanWasSet`.

**Cost.** A script that runs in such a turn may be told up to a second more time left than the key has when the reply comes, as if the reply had been slow.

**What is left.** A script that sets a lifetime, reads it back with `PEXPIRETIME` and chooses over 100 records by that is still refused (`Admitted.KnownFault...ByADeadlineOfItsOwn...`). Only the first row above would end that.
