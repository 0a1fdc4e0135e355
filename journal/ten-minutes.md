# Ten minutes of one node of twelve

These runs were of the speed work that followed 0.5.0. It is the commit 6d7f590c, with its journal, and its changes for speed are not in the program.

**The problem.** Every figure for the headline workload came from runs of six seconds, and five of six kept the limits. The goal is for ten minutes. When we at last ran it that long, **it missed by far.**

These are row `p50` or `p35` of `tools/headline.py`, with `make build`, after 30 s of warm-up. Each is one run, on a machine that ran nothing else. The first was on another host than the other two.

| build | offered | taken by the host | cores | read p50, p90, p99, ms | write p50, p90, p99 | never sent |
| --- | --- | --- | --- | --- | --- | --- |
| bde60bcf | 50,000 | under 0.2% | 1.82 | 0.5, 283, 6,095 | 5.8, 496, 9,961 | 51,051 |
| b213104f | 50,000 | 1.5% | 1.86 | 0.6, 18, 5,833 | 6.4, 41, 8,192 | 19,076 |
| b213104f | 35,000 | 7.4% | 1.56 | 0.4, 2.2, 14 | 5.8, 15, 33 | none |

No answer was wrong, and the node stayed under 240 MB.

In the first run a backlog grew from second 420, reached 10 s, and was gone by second 560. In the second, a backlog of 10 s was left from the warm-up, while the load's merges may still have been going on. It was gone after 50 s.
Later ones reached 1.7 s, and from second 330 on none passed 150 ms. In both, most spans of ten seconds had a tenth of a second with a read p99 over 20 ms.

**The roofline.** At 36 µs an operation, two cores allow 55,000 a second. So at 50,000 whatever takes a tenth of the node makes a backlog, and working it off takes as long again.
No function has over 3.5% of that time. Pacing can move the backlogs, but only a cheaper operation can end them.

## A merge of everything

We sampled `INFO` and each thread's time through such a run, on a crowded machine. After about five minutes the store's writes rose from 20 to 35 MB/s for 115 s, and its files then shrank: it had merged all of its runs.
That fits the length of the first run's collapse, though that run itself was not sampled. A merge went at four times the pace of the writes, whatever its size.

One that takes the oldest run and over half a minute's writes now goes at a quarter of that. Garbage, a short disk or a quiet time speed it up as before.

| in the store's test, with 6 MB/s of writes | the busiest five seconds, MB/s | most disk used, MB |
| --- | --- | --- |
| before | 28 | 292 |
| every merge of the oldest run slowed, and a lower least pace for all | 17 | 330. A small disk passed twice its data, which another test forbids |
| **only long ones slowed** | 21 | 324 |

The late collapse did not recur in the second run. **That is one run, with other changes too, so it proves no gain.**
We also tried to time the pace by itself, with such a merge forced at 36 and 9 MB/s (1a2e0089). That host was overloaded, and all nine runs served under 10,000 a second.

## Short runs differ by host

On a third host, 02c12d9c and 97d9cb17 ran by turns for 10 s each, with `make quick-build`. Both took 35 to 38 µs an operation, and neither kept the limits. Read p99 was 795, 36 and 3,736 ms against 68, 5,177 and 1,769.

## With the fixes of 0.6.0, at 20,000 a second

A development build of 4accea99 ran row `p20` once, for 600 s after 30 s of warm-up, in memory cgroups, on a machine that was overloaded by other work. It served 20,000 a second on 0.97 cores (48.3 µs an operation), in at most 234 MB.
**It missed the latency limits:** reads took 0.4 ms at the median and 93 at p99, and writes 6.0 and 122. On such a machine those times say little about the program.
By the run's summary line, no answer was wrong, no operation failed, and no member was killed: `tools/headline.py` marks the first two in that line, and prints none if a member has ended. We did not keep the full reports, so that line is the only evidence.
