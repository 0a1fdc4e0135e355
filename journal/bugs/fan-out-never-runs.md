# A script that spread a new stream id over many sets was refused on an idle cluster

Found by: a tester of data (a model), on the real system. 0.3.0 ran it; the [tether](script-leaves-its-surveyed-path.md) brought the fault.

**How it showed.** A script posted with `XADD *` and added the id to 200 declared sorted sets. With all data in memory and no other client, 10 to 15 calls of 20 got `TRYAGAIN`. One that chose 300 keys by a `PTTL` never ran.

**Cause.** The id decides which page of each set's index is met. It came from the entry's time, which is later than the survey's, so the script left its plan at every try. Only `TIME` had been held to the survey.

**Fix.** After a survey for which all held still, `XADD *` goes by its time too. And where all data is in memory, a script that has left its plan is sent with one that allows any record, so it needs no such turn at all.

**Not taken.** Running the whole script at the survey's time: a key that a read had meanwhile shown as expired would come back.

**Tests.** `Admitted.SoDoesOneThatPutsANewStreamIdInManyColdSortedSets` and `WhereNothingIsColdAScriptMayTakeAnyWay`.

**Cost.** As with [links](scripts-that-follow-each-other.md), a node that has just restarted is not protected from such a script of a node that has everything in memory.

**What was left** is in [script-that-goes-by-a-time-to-live.md](script-that-goes-by-a-time-to-live.md).

From behaviour 4, [a script has one time](../scripts-are-backdated-whole.md), which ends this.
