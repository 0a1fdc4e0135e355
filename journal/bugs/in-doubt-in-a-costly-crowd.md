# A healthy cluster left writes in doubt

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** In a crowd of costly writes many got `INDOUBT`, also ones that never ran: 254 of 1,000 in the case `admitted/queued-scripts-scan-cold-keys`. Two of our tests accepted it.

| cause | fix |
| --- | --- |
| To refuse a waiting write, its node logged a fence and waited for it, to keep the answers in order. That stood behind the same crowd | The node looks into its own outbox. What it sent behind a bounce is void, and is refused along with it. Other writes ahead are waited for until they are about to be in doubt |
| A node without a lease refused nothing that waited | It does |
| A write was sent up to 300 ms before its deadline, into a log that held a second of work | `machine::Margins`: a costly one is refused sooner, by five times what such writes have lately taken |
| New writes entered the log behind an operation that had been running for a second | After 300 ms they wait outside |

The first margin was three times the longest delay of 2 s. Delays jumped from 200 to 980 ms when all nodes sent their largest windows at once, and the estimate collapsed each time that it was renewed. One margin for all was wrong too:
a bystander that had been held for 0.9 s was refused though it would have run, and heavy writes, for which the log is drained first, never got their turn.

The margin then broke `test_filling_and_rewriting_everything` on a busy disk. On a nearly full small node, cheap writes bounce only to let a checkpoint in, and any bounce made a connection count as costly. With rounds of
the log of 250 ms, one lone pipeline was refused after 0.75 s, where it needed 1.25. Now only a connection that has used more than a small allowance gets a margin, and the factor is the number of waiting connections, up to five
(`Margins.ASlowLogCostsALonePipelineNoTimeAndACrowdSome`). With the replica paused for 250 ms at a time, that pipeline failed three times of three before, and none after.

**Tests.** `HeldUp.WritesThatHaveBouncedOrAreVoidAreRefused`, on simulated time. `test_heavy_work.py` takes `INDOUBT` only if the kernel shows that a member waited for a core a fifth of the time, or a sync took 200 ms.
With three nodes and four busy loops on two cores, 100 heavy scripts got 0 to 98 of them before, and in two runs of six none was acknowledged, which is how the test failed. Now they get 0 to 10, and one or two run.
Deep pipelines still get it there: a write that is in the log cannot be called back, and the machine's speed cannot be foreseen.
`test_work_limit.py` took any error for "too much work", so one `TRYAGAIN` on a starved machine misled its search. It and `test_memory.py` now ask again under `ONCE` until they have the write's own reply, and judge that.

**Cost.** A crowd's writes are refused after as little as 0.5 s, where some would have run by 1.5 s. Of 60,000 pipelined scripts about 13,000 ran, against 18,000.

## On slow cores

A window was 131,072 units, however long those take. `SlowCores.*` makes a simulated node's long work ten times slower, and three pipelines of costly scripts then had a write in doubt on each of four seeds.

- `machine::Pace` times the node's own costly writes as they are applied, and shrinks the window, to a 16th at least, so that it takes 0.1 s.
- A connection that was alone on its node was refused just its last delay before it would be in doubt, with nothing to spare, since a node does not see the crowds on others. While its window is under half, it now counts on three.

The first try at that gave every lone connection twice what its delay exceeded 0.3 s by. It passed on four seeds, and failed 19 of 250 runs on others. The rule above failed none of those.

What is left are writes that take half a second each, from several nodes at once (seen under the first try), and one that alone outlasts its deadline (`SlowCores.KnownLimitAWriteThatOutlastsItsDeadlineIsInDoubt`). The first are sent before anything has
been measured, since a write's cost is known only once it has run. The last could be timed by a dry run and refused, but then it would never run while the cores are slow, where now it runs and `ONCE` fetches its reply. Stopping it by the clock would differ between nodes.

No fix can end that last case. An answer is due in 2 s, a write that is in the log will run, so it may not be refused, and its reply does not exist yet. `INDOUBT` is what the interface has for it, and the manual lists it with the limits.

A node that is much slower than the others, by its cores or by a small cache, loses its lease instead (`SlowCores.KnownFaultANodeThatIsFarSlower...`). It must stop serving once they have acknowledged writes that it lacks. Only slowing all
writes to its pace would spare it, and then one sick node would slow the cluster. So that is left as it is.
