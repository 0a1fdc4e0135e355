# Every command family beside Valkey

## The problem

`game` exercises a few commands. A command that is a hundred times slower than in Valkey would not show there, so all 285 cases
of `tools/suite.py families` were timed again, with `make quick-build` at ba319ef. [A later entry](every-row-against-0.6.0.md) has those of 0.6.0 and 0.7.0.

## The medians of 0.3.0

Each case ran once, with up to four systems at a time on separate cores.

| share of Valkey's rate | hot | one large key | in `MULTI` | in a script | cold |
| --- | --- | --- | --- | --- | --- |
| reads | 1.3 | 1.5 | 1.4 | 0.82 | 0.54 |
| writes | 0.53 | 0.43 | 0.65 | 0.87 | 0.27 |

## What was worst, and why

| case | share of Valkey | cause | now |
| --- | --- | --- | --- |
| `RANDOMKEY` in a script, on cold keys | 0.01 | Each draw lists every run of the store while apply waits | **unchanged**; see below |
| `MULTI` with `PUBLISH` | 0.11 | The connection waited for each transaction, to put in its count. The log now counts | 69, 70 became 436, 507 thousand a second |
| `PFADD` to a sparse sketch | 0.31 | It found the register a run at a time, and then encoded the whole sketch again. It now passes a word at a time, and splits one run | 160, 189 became 326, 448 |
| cold `MGET`, `SETBIT`, `SET`, `EXPIRE`, `HINCRBY` | 0.10 to 0.17 | One disk read for each key, at 50 to 100 thousand reads a second on two cores | unchanged |

The last column is two runs of a second for each build, with one replica, on five cores of a busy machine. Other changes to the write path lay between the builds.

The profiles of the cold cases and of hot writes are flat: no function has over a tenth, and the command's own code hardly shows. So their ratios
belong to the store and to the way of a write, not to any family.

## A wrong turn that found a fault

A local `RANDOMKEY` draws 256 times from one listing. Keeping such a stretch in the catalog (f3bff4a) did the same for the log in a unit test. Under
load it ran 95 times a second, and then the node was killed for memory, so it was taken back. Presumably every queued draw was scouted on the
same state, found the stretch used up, and asked for a long listing of its own.

That was possible without it too: listings counted toward no bound. A thousand queued scripts that each scan 2,000 keys at two places got a node
killed, because the first one's second listing waited behind all the others' first. Scouts' listings now count as held memory from
when they are asked for. The node survives that load, but still falls behind far enough to lose its lease, and the scripts fail.
