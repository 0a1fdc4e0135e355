# A script has one time: its entry's, or wholly its survey's

**The problem.** A script for which all nodes hold still must take the way of its survey, and log time moves on between the two. 0.4.0 told it the survey's time by `TIME` and `XADD *`, and did all else at the entry's.
So [`TIME` was behind the time by which keys expired](bugs/script-time-behind-expiry.md), and a script that [went by a `PTTL`](bugs/script-that-goes-by-a-time-to-live.md) never ran.

**The choice.** From behaviour 4 all of a script goes by one time. The runner tries up to three ways, and undoes each that fails:

1. At the entry's time, with no record outside its plan. Workers that empty a queue end here, whether or not they read `TIME`.
2. *Backdated*, wholly at the survey's time. That time lies between the request and its reply, so this is the same as a script that ran then and whose reply was slow, provided nobody has seen otherwise:
   - No command or sweep has run at a later time. Each raises the floor under the last `TIME` told, which the catalog had already. Sweeps now hold still too.
   - It meets no key whose deadline lies between the two times. A read may have shown that key as gone, which is why earlier rounds rejected this way. Local reads have long had the very check (`needs_time`), so the script borrows it.
     Only reading commands look at fields' deadlines, so any hash that may have one due counts.
3. At the entry's time with the usual slack. If it strays there, it is surveyed again.

| also weighed, not built | why not |
| --- | --- |
| Always the entry's time | Scripts that choose many cold keys by the time would always be refused |
| Survey at a time in the near future, and tell that | `TIME` would be ahead of the reply, for every later script too, and delayed jobs would start early |
| Stop log time while all hold still | A write of a node that does not hold still would get a stale time, and its keys would expire early |
| Backdate without try 1 | Simpler, but it backdates every script in such a turn, and few need it |

**Measured.** Three nodes on four cores, disk reads of 5 ms, 100,000 cold keys, two workers for 6 s, beside a writer of keys that live 20 to 500 ms. Each script reads 200 keys. Two runs of each, alternately.

| it chooses keys by | 0.4.0: answered, of which `TIME` was early | now: answered (none early, none refused) |
| --- | --- | --- |
| a queue | 400, 128; 417, 133 | 404; 400 |
| `TIME` | 132, 131; 155, 154 | 87; 94 |
| a new stream id | 124, 124; 116, 116 | 102; 84 |
| a `PTTL` | refused | 95; 105 |

Scripts that go by the time lose up to two fifths of their rate. We did not trace why; try 1 may wait for one disk read before it strays. The other writer waited 0.12 s at most, where it had 0.05.

**Cost.** Only the last try is charged, so such a script can take up to three times its work. It has a turn of its own, after which the nodes rest for as long as it took.

**Tests.** `Backdating.*` has each condition, and behaviour 3 as it was. `Admitted.AScriptThatChoosesManyColdKeysByATimeToLiveGetsThrough` was the expected failure.
`test_time_agrees_with_expiry_in_scripts_over_cold_keys` runs the real program beside sweeps, and fails on 0.4.0.
