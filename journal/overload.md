# Overload: the fastest node must not run away

## The problem

The first bulk load on 12 separate machines never finished. Each node limited its own writes in flight, which is enough
when all are equally fast. These differed by up to two times. A slower node fell 2 s behind and stopped serving, its
clients' writes stopped, the faster nodes wrote faster still, and five nodes fell off the end of the log.

A node must not be able to slow the others just by being slow, paused or new. Yet under overload all must keep serving.

## Options

- **The leader holds commits for the slowest node.** That is what data nodes do not vote to avoid.
- **A smaller window of writes in flight.** By arithmetic, 64 for each of 12 nodes at a 2 ms round trip is still 384,000 a
  second, more than a node applies of that load.
- **The laggard says so through the log** (chosen). The nodes ahead of it apply that signal at once, which is exactly when
  it is needed.

A node signals only while it is serving and its lag has passed 150 ms and keeps growing; one that wakes from a pause is far
behind but gaining. A node heeds the signal only while it is itself busy applying, for a second at most, so one slow
machine in a lightly loaded cluster holds nobody back.

| 1 million players loaded on 12 machines | result |
| --- | --- |
| without | gave up at 77% and at 79% (two runs) |
| with | finished in 96 s, no lease lost in the first 50 s, which is all that we sampled |
| with, on other machines | finished in 108 s, but nine nodes lost their leases for moments in the last seconds |

That last phase fills the leaderboard, and we took it that the fast nodes were waiting for the disk, which did not count
as busy. So a node whose entries were 20 ms old counted as busy too.

That was wrong, and it took 300 machines to show it. Below the top of the relay tree every entry is 20 ms old on arrival, so
whenever any one node had a slow disk, all the deep ones held their writes for the full second: write p99 was 1.1 s. We
blamed the tree first. Busy now means a megabyte of entries waiting on the node itself.

**A node can also fall behind with nothing queued.** On other machines a bulk load twice dropped nodes off the log. Their
streams were slower than the load, so they had no backlog and never signalled; and the nodes being loaded were not busy, so
they would not have heeded it. Lag is now the age of the newest entry when nothing is queued, and a node that takes writes in
bulk counts as busy (b47e661). The same load then took 125 s and lost no lease. On later machines one node still lost its
lease again and again, and stayed behind until the load ended: a node that is not serving holds nobody back, by design. We did not
find out why it was slow.

## A node that returns

It served as soon as it had a lease, which it may get while 1.8 s behind. Its clients' first writes then waited 262 ms for the rest.
It now first closes in on the log's end, for a second at most (3e4397e).

## Apply's share of the loop

Apply first ran in slices of 400 µs between looks at the sockets, to keep reads quick. At 50,000 requests a second a turn of
client work took 2 ms, in which 100 writes arrived and 60 were applied. Writes waited in the backlog, each holding one of
a client's 128 connections, and reads then queued for connections. Letting apply take twice as long as clients have just
had cut the median write from 16 to 12 ms at 600,000 a second, of which 7 ms was the network.
