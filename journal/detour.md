# A second way for the stream

## The problem

On 12 machines at only 600,000 operations a second, single nodes had spikes of 100 to 200 ms while their processors and disks
were idle. A trace of each entry's age on arrival showed the stream from the parent slowing to about 12 KB a round trip, for
200 ms, once in 10 s, on each path at its own time. That looks like BBR's ProbeRTT in the tunnel between the machines, which we
could neither see nor set. A lost packet, or a follower's slow sync, does the same on any network. It is 2% of the time, so it
sets the p99.

## Options

| | cost | |
| --- | --- | --- |
| Two connections to the parent | none | No help: the path is what slows |
| Every node takes the stream from two replicas | twice the replicas' traffic, always | not built |
| Change parents | a new connection and a resend, for a fault that is over by then | the tree already does this for lasting faults |
| **Ask another replica only while the stream is late** | at most an eighth more traffic | built, c69bfbf |

The first three were rejected by reasoning, not measured.

The node needs no new message: it uses the request by which it reads history. Committed entries are the same everywhere, so
it takes each from whichever comes first.

**Late** is judged as TCP judges a timeout: the mean age of the newest entry plus four deviations, at least 3 ms. The mean
includes the difference between the clocks, so they need not agree. Errors are clipped, or one episode would soon pass for the
usual. A credit of an eighth of the stream keeps detours from feeding a congestion that is everywhere.

| | without | with |
| --- | --- | --- |
| simulator, a path stalled for 200 ms: the slowest write | 335 to 384 ms | 27 to 34 ms |
| 12 machines at 600,000 a second (different machines) | spikes of 100 to 200 ms | the slowest of 18 million took 23 ms |

## A second way for proposals

We had reasoned that a node's own are a twelfth of the stream, and
fit through a slowed path. But later machines had paths that stopped altogether. In 10 minutes at 600,000 a second, groups of nodes
stalled for 0.1 to 0.8 s some twenty times, which broke the limit on p99.9. In the next run, with probes beside each node, each
such stall showed on bare TCP connections to one replica, presumably the leader, and none on the disks or processors. Proposals are numbered, so a copy sent
through a follower would be harmless.

| how a node tells that its way up has stalled | verdict |
| --- | --- |
| Send everything both ways | doubles the log |
| Race a barrier up both ways | a deep node's barriers and proposals part ways at the top, so it tests the wrong path; and it costs a round trip |
| A proposal is not yet applied | a cold read would pass for a stall |
| **Entries keep arriving without the proposal** | built (`feed/bypass.h`). In silence it waits three times as long, for then the leader is the likelier cause |

The first three were rejected by reasoning. Every node that writes keeps a link to a follower, which merges what it gets, so the
leader has no more connections. Copies at first stopped after 50 ms, and the period doubled
while the stall lasted. In the simulator a stall of 0.8 s now delays no write by 30 ms, at 50 or 10,000 writes a second.

**As first built it fed an overload:** with a saturated leader every node sent copies, and p50 went from 24 to 115 ms. If the copies
are late too, a node now stops for 0.5 s.

**Detours fed one too.** Below the top they now wait for a silent stream ([scale.md](scale.md)). At the top they went on for as long
as they brought news, which through the leader can be for ever. They now end once the stream is on time. Under stalls on every path that took the
median node's p99 from 96 ms to 46 and 74. We had also blamed them for the leader's sending 18 MB/s there, in place of 10, but it still does.

**Two ways are not always enough.** When every path stalls for 200 ms in 10 s, a few nodes meet a stall on both ways and wait it out ([figures](../docs/reference/scaling.md)).

## When copies end

*Wrong guess: nothing shows when the usual way has mended.* The originals then reach the log, as repeats. Copies now go on until the first repeat, so a stall costs one wait, where the doubling
periods cost three in 200 ms. If the repeat follows within 50 ms, the copy had only met a replica's stall at another moment, and the node makes none for 0.5 s. With 3 ms for that, replicas
that froze in turn added 15 to 23% to the log in four seeds of eight. False alarms being cheaper, the wait in silence is now two times the usual, not three.
