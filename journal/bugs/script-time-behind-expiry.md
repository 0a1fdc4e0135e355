# A script's TIME can be earlier than the time by which its keys expire

Found by: a tester of the core (a model), on the real system.

**How it showed.** Four workers each took 200 cold jobs in a script. In 151 of 502, `TIME` was behind the time from which `PX` counted, by up to 50 ms; with 1,000 jobs, 235 ms. The code allows a second.
A key that such a script sets to expire just after `TIME` is gone at once.

**Cause.** A script for which all nodes hold still is [told the time of its survey](fan-out-never-runs.md), so that it takes the same way. Expiry goes by its entry.

**Not fixed.** These were weighed, and none was built.

| way | why not |
| --- | --- |
| Expiring by the survey's time too | Entries and reads since then have shown keys as expired, and they would come back |
| Telling it the entry's time | Scripts that choose many cold keys by the time would again always be refused |
| Telling it the survey's time only after it has left a still survey without that | It narrows the fault to those scripts, but each then needs two still turns within its 1.2 s, and holds up all writes twice |

**Test.** `Admitted.KnownFaultAScriptThatIsToldTheTimeOfItsSurveyExpiresKeysByALaterOne`. The manual and the known issues say what holds.

From behaviour 4, [a script has one time](../scripts-are-backdated-whole.md), which ends this.
