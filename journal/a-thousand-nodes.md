# A thousand nodes

## The problem

The largest stand-in had never run: 1,000 node processes on one machine, with the leader and a tenth of the nodes killed. Nothing may be lost, no healthy node may lose its lease, and all digests must agree.
`tools/crowd.py` checked only the digests. It now counts lost leases too. And its clients increment one counter through all nodes, the doomed ones included, so that a lost write shows as a number which two were told.

With 100 nodes all was well. With 1,000 on a quiet machine of 32 cores, **99% of the healthy nodes lost their leases,** even at 100 writes a second. So did 0.6.0's. Nothing was lost.

## The cause

We suspected the tree: a crowd of orphans at the replicas, or routes that keep clearing the barriers. But the simulator, with 1,000 toy nodes and the same faults, had a slowest write of 68 and 112 ms. And the real outage came five seconds after the faults.

That is when the leader drops the silent nodes, since a replica is lost too. It logs 100 removals within 0.1 s. For each, every node built its two maps of the members' sizes anew, with several searches by address for each member.
A profile of 300 nodes gave about 1.2 µs for each removal and member. At 1,000 that is 120 ms on each node, and over three seconds of all 32 cores. On machines of their own it would be a stall of 120 ms, and cost no lease.

| option | verdict |
| --- | --- |
| One entry for all removals | A new kind of entry, which 0.6.0 cannot read |
| Spread the removals over time | They are urgent: a recovery needs every member as a witness |
| Take only the one member out of the maps | The least size must still be looked for, and the result would rest on the maps being right before |
| **One walk along both maps, with the seats in a hash table** | Taken. It is the same function of the same state, so no behaviour changes |

The question for one borrowed machine of 32 cores was whether that is all, since ours was too busy to tell. There 898 nodes lost their leases without the change, and 20 and 3 with it.
In the first of those the removals fell on an audit, and the machine was 86% busy even at 50 writes a second. A profile of that second had no function of the removals near its top.

## Results

`tools/crowd.py --nodes 1000 --seconds 10 lose=100 lose=300`, on 32 cores, from `make quick-build`. Half of the 100 nodes are killed, and half stopped. The counter adds about 30 writes a second.
Three runs each, by turns. The host kept the machine's cores waiting for 586, 204 and 30 s in the later program's three runs, which had other measurements in them too.

| | writes a second | healthy nodes that lost a lease, of 900 | writes that failed | write p50, ms | the slowest write |
| --- | --- | --- | --- | --- | --- |
| before, 230a11d7 | 100 | 896, 895, 892 | 316, 318, 307 | 11, 22, 10 | 1,425, 1,556, 1,278 |
| after | 100 | **5, 0, 0** | 2, 0, 0 | 31, 31, 11 | 1,556, 1,229, 1,114 |
| after | 300 | 109, 1, 0 | 21, 3, 0 | 42, 37, 20 | 1,524, 1,491, 1,065 |

No run lost a write, and in each all 1,000 digests agreed. **So it holds on a quiet host, and narrowly:** some write still waits for over a second. All nodes served 3 to 5 s after a start of all, and the 100 were back 1.4 to 3 s after theirs.

The cores allow little more. A leaf takes 35 µs for each entry, so 600 entries a second fill the machine. Before the change, 2,000 writes a second without faults had a p50 of 60 to 96 ms, and cost up to 2 nodes their leases. We did not repeat that.
An audit, too, is 1,000 checkpoints and a million findings to apply, on the same cores.

## Why there was no run of 1,000 machines

It was to be made only if applying 50,000 writes a second takes under half a core.

| the row `a50` | cores |
| --- | --- |
| 230a11d7, `make build`, on our busy machine | 0.56 |
| with that day's cheaper apply, `make quick-build`, on a quiet one | 0.51 and 0.54; 0.69 with 8% stolen |
| 230a11d7 on [the machines that we can borrow](twelve-machines.md#a-killed-node) | 0.79 and 0.88 |

A profile-guided build might now just pass on our machine. But a borrowed machine of one core must also run its network's tunnel and its clients, so it would not keep up, and 1,000 of them would show only that.

## Our mistakes

- The first check printed one digest with a count of 132 to 1,000, which looked like missing nodes. It had counted the replies with their positions, and kept the last count for each digest.
- A run of 500 on our own busy machine lost leases before any fault, and so told nothing.
