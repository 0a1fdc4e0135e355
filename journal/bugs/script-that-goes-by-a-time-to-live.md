# A script that chooses many cold keys by a time to live is always refused

Found by: a tester of data (a model), on the real system. 0.3.0 ran it; the [tether](script-leaves-its-surveyed-path.md) brought the fault.

**How it shows.** A script seeds its draws with a `PTTL` and reads 300 keys. Where some data is cold it gets `TRYAGAIN` at every try.

**Cause.** Log time moves on between a survey and the run, even while all nodes hold still. Only `TIME` and `XADD *` are [held to the survey](fan-out-never-runs.md).

**A fix that was undone.** `PTTL`, `HPTTL` and the idle times of stream groups were told as of the survey too, but for times that the script had set itself, and until it met a newer key. The script then ran.
We took it that nothing would expire at another moment. That was wrong, as a tester of the fix (a model) showed: `SET k v PX (PTTL k)` read from the survey's time and set from the entry's, so each call pushed the deadline out by the survey's age of 30 to 45 ms.
A key of 15 s lived for 21.9 s. That idiom is common and the error silent, while seeding by a `PTTL` is rare and its refusal true.

| also not taken | why |
| --- | --- |
| Counting the lifetimes that it sets from the survey too | Those keys would go up to a second before their place in the log says, and short ones at once |
| Letting it run untethered after it has left a still survey | It would hold up all writes for as many reads in a row as it likes |

Not tried: telling the survey's time, and sending the script again without it if it then sets a relative lifetime.

**Tests.** `Admitted.KnownFault...ByATimeToLive...` shows the fault. `Admitted.ASurveyedScriptThatSetsTheTimeLeftKeepsTheDeadline` fails with the fix that was undone.

From behaviour 4, [a script has one time](../scripts-are-backdated-whole.md), which ends this.
