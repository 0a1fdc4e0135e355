# The relay tree

## The problem

Every node needs every write: 12 MB/s each at 50,000 writes a second, where a small machine sends about 90 MB/s. Each
also asks for a barrier and reports four times a second. The leader can serve a handful of nodes, not 1,000.

## Options

Those in bold were built first.

| who decides the shape | verdict |
| --- | --- |
| A function of the roster | Every join or death reshuffles it, and a dead member keeps its place until an entry removes it. |
| The leader | Its work grows with the cluster, and is greatest just after a failover. |
| **Each parent, for its own children** | A full parent sends a newcomer to its lightest child. Nobody knows the shape. |

| a node that applies slowly | verdict |
| --- | --- |
| Credit from child to parent | Its whole subtree waits for it, and barriers queue behind entries. |
| **Always stream into a ring; read gaps from a replica** | Forwarding does not depend on applying, and the tree needs no flow control downward. A node that is catching up gets the newest entries twice. |

| proposals | verdict |
| --- | --- |
| Straight to the leader | A thousand connections, and a message for each write. |
| **Up the same connection** | Each hop joins what it has. The leader has six connections at any size, and a follower forwarding for a cut-off node is no special case. A write paid the depth twice, which small clusters avoid ([failover.md](failover.md#hops)). |
| Up to the ancestor at the top, and from there to the leader | Added later, with the way through the parent kept for when it fails. Two hops from any depth, and the leader has a connection for each of the 16 nodes at the top. |

Any loss on the way up is followed by one message down, `Route`, on which each node sends its unsettled proposals again.
The roster drops the repeats. A parent that owes an answer says every 100 ms that it is alive, so when a relay dies only
its own children look for another, not its whole subtree.

## Figures

[scaling.md](../docs/reference/scaling.md) has the latencies, and [scale.md](scale.md) what set them.

## Stalls below the top

On the virtual machines that we had, each path is throttled for about 200 ms in 10 s. That is 2% of the time for each
hop, so one hop is enough to set the p99. Nodes at the top already asked another replica while their stream was late.

| for the nodes below | verdict |
| --- | --- |
| Move to another parent | A stall is over before a move pays, and each move pushes a subtree deeper. |
| Two parents | Doubles every relay's traffic, to cure 2% of the time. |
| All ask the replicas | The replicas' work would grow with the cluster. |
| **Depth 2 asks the followers; deeper nodes ask their ancestor at the top** | Both addresses are known already, and neither is the leader. |

Only the last was built. Below the top a detour has fewer hops than the stream, so it always brings news. It therefore
ends when the stream is on time again, and what it brings does not count toward the usual delay.

| simulator | without | with |
| --- | --- | --- |
| `relay_bench --stalls`: write p99 at 100, 300 and 1,000 nodes | 132, 222, 285 ms | 7.9, 8.5, 9.7 ms |
| 300 nodes, a quiet network: p99; MB sent in 4 s by replicas, and by nodes | 7.9 ms; 114, 1,773 | 7.9 ms; 118, 1,809 |
| the same, with hops of 0.5 to 2 ms and one in 100 up to 20 ms | 29 ms; 148, 1,795 | 24 ms; 248, 2,183 |

The last row spends credit saved at the start; over time a node's detours are held to an eighth of its stream. With two
clusters of 50 real processes side by side on one busy machine, where no path stalls, it cost 3% more processor time, and
the write p99 was a little worse in both runs: 11.0 ms against 9.6, and 8.5 against 8.2. It has not run on separate machines.
A node of depth 2 whose zone has no follower has no detour.

## On 300 machines

Before 0.1.0. `tools/scale.py`, 50,000 writes a second, on one-core machines 2 to 4 ms apart that also ran the load generator. The
leader sent 25 MB/s and used 0.2 to 0.3 of a core, with 12 nodes and with 300. There was no election and the digests
agreed. But nodes below the top level stalled for 1.18 s again and again, and even 12 nodes took 20 ms a write.

| one run each | 12 nodes: p50 | 300 nodes: the median node's p99 |
| --- | --- | --- |
| as built | 20.1 ms | 1,114 ms |
| CUBIC instead of the machines' default, BBR | 9.2 ms | 1,434 ms |
| and an entry's age no longer counted as a sign of being busy | 13.0 ms | 240 ms |

BBR paces what a socket sends, and the log sends bursts that somebody is waiting for. Sockets now ask for CUBIC.

The stalls looked like the tree's: 1.18 s is about the wait before a node may blame a new parent. That guess was wrong. A
build that logged every move, gap and late proposal showed no stream standing still and no proposal older than 0.6 s. It
is also the time for which a busy node holds its writes when a peer says that it is overloaded. "Busy" was judged by
the age of the entry being applied, which two levels down includes over 20 ms of travel. In the third run about a dozen
nodes really could not apply 50,000 writes a second on what was left of their core, and 121 nodes still had a p99 over a
second.

The same log showed 389 moves from slow hops in one run, on a network that was merely noisy, and each move pushes a
subtree deeper. At 40 ms there were 90, but children stayed too long under a starved relay in the simulator. A hop is now
slow at three samples in eight over 30 ms, which passes both that test and a noisy one; it has not run on real machines.

## A relay that limps

Its parent [now judges that](hundreds-of-nodes.md#who-should-relay).

A hop counts as slow at 30 ms, so a relay that froze for 30 ms in every 100 kept its children.

| who notices | verdict |
| --- | --- |
| The child, at a lower threshold | It cannot tell whose fault it is, and a noisy network had caused 389 moves |
| The child, when its detours keep winning | Built and dropped: with a window short enough to help, one passing stall moved nodes |
| **The relay, by how late a timer rings** | It knows that the fault is its own (`feed/pulse.h`) |

It asks its children to move, and takes none that has a place. So when all limp, nobody finds a better place and nobody moves.
The timer is set at random, since one of 100 ms falls into step with a quota's period. Of 250 simulated nodes, 99 in 100 are
back at their usual p99 within 5 s. Children of 0.2.0 take the request as a dismissal, and find a place again.

## Subtrees that lose their place

A follower that becomes the leader sheds its six subtrees. It shed one a second, leaves that were too deep took the free places at the top first, and the subtrees hung from the
bottom: 200 nodes were 6 deep. A test saw that in one seed of eight. We first blamed moves from slow hops, and a stricter rule for those changed nothing. Shedding ten times as
fast was not enough either. A subtree without a place now displaces a child of under a quarter of its weight. Letting a node that merely wants a better place do so moved nodes when all limped alike.

`Tree.ANoisyNetworkStallsNobody` still sees 6 levels on about 1 seed in 40, though no write is late. We blamed moves from slow hops again, and then a leader that takes and sheds children by turns; holding them for 10 s changed nothing at all.
A trace of four seeds shows the cause. The noise makes the leader seem to limp, and it hands over once, after about 1.7 s. Its successor sheds its subtrees, each of which displaces a lighter one by a level. A second later the tree is 4 deep again.
No depth is promised just after a change of leader, so we left the placing alone, and the test too: it passes on its own seed.

Looking at the depth every 100 ms showed more. The hand-over is no matter of chance: it came in all of 24 seeds, since a follower compares the leader's silences, which include the network's, with its own
stalls, which do not. Chance decides where the six subtrees land. One to three found no room at the top, and hung a level lower. Small subtrees that leave a slow hop also take a place at any depth, seconds later.
Each of the two made 5 levels, and we suppose that 6 takes two such steps. No cure that we tried helped, so none was kept:

| change | seeds that ever had 5 levels |
| --- | --- |
| none | 3 of 24 |
| the new leader sheds all its subtrees at once | 5 of 40 |
| that, and a node that leaves a slow hop goes no deeper | 6 of 40 |
| a subtree displaces one of under half its weight | 7 of 40 |

To spare the hand-over, followers would have to time each other, so as to tell a noisy network from a leader with a bad link.

## What failed

- *A slow parent will show as entries arriving after barriers.* Both were equally late, and its children stayed. A parent
  now says how long it held each barrier, so a child can time its own hop.
- *A hop is slow if it is slow for half a second on end.* A starved process is quick now and then, and each quick sample
  reset the clock. Four slow samples in eight still let newcomers be sent to it, since having lost its children it was
  the lightest. Two in eight over 25 ms passed one seed and failed three of five. What cured it was asking
  more often after one slow sample, and a parent passing up that a child complained; its children leave in a second
  or two. A node cannot tell whether it or its parent is at fault, so each move
  doubles the wait for the next.
- *A parent with nobody to send a newcomer to may keep it.* A node looking for a better place excluded its own parent,
  which was its zone's only gateway, and so opened a second stream into the zone.
- *A follower that knows the leader can feed nodes.* One that was copying the log, or had a slow disk, took nodes and
  starved them. It now offers no place from when it is 300 ms behind until it is within 10 ms. With one threshold, nodes
  returned to a resumed replica too early, and waited up to 366 ms.
- *A parent that sends entries is alive.* It is, but behind a one-way cut it hears nothing. Only its answers count now.
