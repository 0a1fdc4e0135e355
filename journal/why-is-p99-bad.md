# Why is p99 bad?

## The problem

A game was run on 0.6.0 as a new user would. The dashboard had a write's mean time and no percentile, and nothing said in which stage a slow write had waited. The alert on writes of over 20 ms fired for ever between zones.
A script could stop all writes for seconds and leave no line. `redis-cli --hotkeys` made a disk read for each cold key, held all client threads for each key, and missed the key that another node wrote most.
All this had to be mended with nothing added to the plain path.

## The stages of a write

| option | verdict |
| --- | --- |
| Stamps on each request | Three more readings of the clock and three counts for every write. Not built |
| One timed write in flight at a time | A slow one keeps the others from being sampled, so the tail is undercounted. Not built |
| One random write of each proposal, weighted by the proposal's size | Chosen. Admission, the arrival of an entry and the outbox each read the clock already, so it reads none |

A write's arrival is its deadline less a constant, so the server passes nothing new. The wait for company before a proposal leaves, up to 2 ms, falls into the round, and so does the time for which an entry lies in the socket of a busy node.
The sync is timed on the replicas, for each frame. One disk read in 31 is timed, by wrapping its callback.

The older histograms have a bucket for each doubling, so a p99 of 17 ms can read as 32. The new ones have two.

## Slow writes between zones

| option | verdict |
| --- | --- |
| A threshold for the operator to edit | Wrong by default, and each zone needs another |
| p99 against the quickest round, in PromQL | A disk that is always slow would pass for distance. And with rounds of 32 ms and writes of 33, the buckets alone raise the alert |
| The node counts a write as slow past 20 ms and twice its quickest barrier | Chosen. A barrier takes a write's way without the disk, and the count is exact. Twice, as a write in the leader's zone takes two rounds |

It is lax for the other zones, where a barrier takes two round trips and a write one: 30 ms apart, a write of 35 ms counts as slow only past 140.

## Pauses

About a dozen mechanisms can hold writes. A line in each would miss the next one, and would not know whether writes had in fact stood still. So the node's tick compares two looks, 100 ms apart: has one of its writes been answered,
has apply moved, is the oldest proposal the same? Each stretch goes to one cause, and the cause with the most time is named. A fixed order of causes was the first plan, but the last look of any pause sees entries that have only just come, and would blame apply.
A leader's silence shows only after 700 ms, so it also takes the time that had gone to "does not commit". The command comes from the slow log's hook. The threshold is 0.9 s, as the first look may be 0.1 s late.

On three nodes under load, two scripts of about 2 s were named on every node, with their user, and a restart of all replicas as a silent leader.

It does not see a write that waits in one connection while others pass, nor one that waits for memory in the server. A node with no writers may report that it would have made them wait.

## Hot keys

Writes are sampled as they come from the log, so every node sees all of them. The applier steps through operation numbers once for each entry, and only the one in 128 is decoded again. The table is still 4,096 slots in which keys wear each other down, with three changes:

- The lead is apart from the counts. At 600,000 commands a second, wear would take 150 a second off each rate.
- Counts halve by time and not by number, so they are rates. A key at 2,100 a second read 1,650 after 15 s, as the mean still held the time before that load.
- A name is kept from a key's second sample on, and up to 256 bytes. The table takes 96 KB, was 32, and names 1.4 MB at most.

`OBJECT FREQ` first ran `EXISTS` with cold reads forbidden. That took nearly every missing key for present. It now asks the store's filters. On 100,000 keys behind a cache of 4 MB, `redis-cli --hotkeys` caused no cache miss and no eviction.

## Releases in `status`

A node's description is in the log, and its reports pass through other nodes, so neither can grow while 0.6.0 runs. Its behaviour version would not tell two releases of one behaviour apart. A greeting's end is ignored by 0.6.0, so the release goes there,
and `status` calls the nodes that it lists, 256 at a time. That has not been timed with 1,000 nodes.

## What it costs

Instructions for a request by `tools/counts.py`, in a development build. Readings of the clock rose by 0.02 at most, and allocations by 0.01.

| | alone: before | after | in batches of 32: before | after |
| --- | --- | --- | --- | --- |
| hot `GET` | 3,538 | 3,543 | 3,472 | 3,478 |
| cold `GET` | 17,119 | 17,141 | 15,867 | 15,875 |
| another node's `SET` | 16,936 | 16,982 | 8,164 | 8,160 |
| own `SET` | 38,124 | 38,384 | 23,756 | 23,659 |

## Not seen

Neither Debian nor the conda-forge packages at hand had Grafana, so the dashboard's layout has still not been seen. Prometheus 2.34 answered all of its queries and loaded the alerts.
