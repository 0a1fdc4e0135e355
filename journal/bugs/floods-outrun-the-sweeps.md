# Floods of short-lived data outran the sweeps

Found by: an engineer (a model), while measuring `DBSIZE` on the real system. The `OOM` was found by another, who tried the same with collections.

**How it showed.** Beside 180,000 pipelined `SET ... PX 100` a second, 600,000 dead keys piled up within seconds, and `DBSIZE` got `TRYAGAIN`. Worse, pipelines that made a list of 9 KB and deleted it left 232 MB of pages in 1.5 s,
and a cluster that held no key at all answered `OOM`. Nobody saw an expired key, since reads judge each key themselves. Events came late.

**Cause.** There is one sweep in each round of the log, and it took at most 1,024 keys, 1,024 fields, 2 MB, and the pages of 16 collections. A round takes any number of writes, and grows longer with them.

**Fix,** from behaviour 3. The catalog counts the deadlines that writes set and the pages that they make (`SweepPace`). Each sweep sets the next one's width to twice that load, up to 32 times the old step, and less on nodes of under 100 MB.
A load is forgotten after a second, so keys that were written long ago still expire in short steps.

| flood, 256 MB nodes, one run each on busy cores | before | after |
| --- | --- | --- |
| `SET ... PX 100` | `TRYAGAIN` after 10 s | `DBSIZE` in 0.12 s at most |
| lists made and deleted | `OOM` after 1.5 s | 6 MB stored at most, in 400,000 lists |

| not taken | why |
| --- | --- |
| Several sweeps in one proposal | Only the first is read ahead, so on cold data their waits would add up. A wide sweep has as many waves of reads as a narrow one |
| Each write expires a few keys | It would meet cold keys that nobody has read |
| The proposer chooses the width | The other nodes read ahead without being told |
| Holding back writes | A mass expiry would then stop them too |

**Tests.** `Floods.DoNotOutrunTheSweeps`, with keys, large values, fields and collections; `Keyspace.SweepsStayShortForWhatWasWrittenLongAgo`.

**Cost.** Under such a flood a sweep and its dry run each take up to 32 times as long, and writes slow down by what their removal takes. A checkpoint has four numbers more.

**Small nodes.** A sweep's bytes are bounded by the smallest node's memory: at `--memory 64mb` it frees 4 MB of pages, and the flood of lists, at 7 MB a round, still got `OOM`. Now a sweep that has freed all that it may runs again
at once, as a new transaction, until it has done what a large node's does. Further logged sweeps would have needed a rule for when the first is void; a pass needs nothing in the log. Later passes are not read ahead, so they take 4,096 keys at most,
and follow only under a heavy load (`Floods.NorThoseOfASmallNode`, `Flood.OfMegabytes...`, `ASweepInPasses.*`). Nodes of 216 MB and more never have one.

**What is left.** A key that has left the cache costs a disk read to remove, where writing it cost none: at 64 MB, keys that lived for 4 s were removed only as fast as they came, and `DBSIZE` got `TRYAGAIN`.
