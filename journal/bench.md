# The bench: checking every answer at a million a second

## The problem

The figure counts only if every answer is right and every node ends with what was acknowledged. Three things made the
plain way, a model of the database inside the generator, a bad fit:

- Loading a million players takes minutes (207 s into Kvrocks with sync off), so a loaded directory has to serve many runs.
  A run therefore starts from contents that it does not know.
- Several machines share a run, and must not talk to each other for each request.
- Writes to one key race through different nodes, and after a fault some have an unknown fate.

## Options

These were weighed on paper; only the last was built.

| option | why not |
| --- | --- |
| Read everything before the run, as a model | 9 million reads before each run, and it warms the very cache that is being measured. |
| Record the history and search it for a legal order | 720 million operations in a full run. Right for the fault tests, too heavy here. |
| Check a sample of players | A lost write is rare by nature; a sample of 1% finds 1% of single losses. |
| Values that prove themselves, and replies that must chain | Chosen. |

**Values.** A value is the time of its write, followed by bytes generated from that time, its key and its length. Checking
is generating them again. Any thread can check any value with no state, whichever run wrote it.

**Numbers.** An increment's reply gives the number before and after. If none is lost or repeated, those pairs form one path
from the unknown starting value to the stored one. Summing hash(after) - hash(before) cancels the inner points in any
order, so the sum must equal hash(stored) - hash(stored - total added). That is two words a key, adds up across threads and
machines, needs no starting value, and works for the trades' negative amounts, where a minimum and maximum do not. An increment of
unknown fate breaks the path; then only bounds are checked, which are exact for a number that only grows and loose for gems.
The total of gems, in `verify`, covers that gap. It cannot see a key's very first increment of a run applied twice.

**One writer a player.** Each player is written by one generator thread, so its record needs no lock and is never sent
anywhere. Handing each thread its own Zipf would have flattened the hot keys. Instead every thread draws the whole run's
writes and keeps those to its own players, which leaves the distribution exact. The writes still race, since each thread has connections to
every node. The cost: in a closed loop of nothing but writes, threads go at one pace and the hottest key gets less than its share.

**Racing SETs.** The last value may be from any write that was still in flight when the last acknowledged one was sent.
The first idea, a count of writes in flight for each key, never falls to zero on the hottest keys and so would check
nothing there. The oldest write in flight on the whole thread is a few milliseconds looser, on all keys alike.

## Not flattering the server

- One pool of free connections across all nodes would be kinder to the generator, but it steers around a stalled node: a
  100 ms stall would touch 128 requests, not 10,000. Each operation goes to a random node and waits for that node's pool.
- A watched trade is not retried. The hottest inventory changes about 2,000 times a second at the goal, so a trade with it
  hardly ever wins its race, and the class's p99 would measure the retry policy. Conflicts are counted and shown.
- Parts meet through keys in the database under test. That needs no second port or secret, and works against peers.

## Multiplexing

`--pipeline` with few connections looked like enough, and was not. It filled one connection before it used the next, so an open
loop ran on a single one; and a watched trade held its connection for a round trip, with everything else waiting. Operations now
take the connections in turn, and watched trades have their own, as in node-redis. Dropping those trades would have been simpler,
but would have left `WATCH` out of the runs that reorder most.

How many requests share a packet decides much of a server's cost, and real clients differ. The generator sends every 0.2 ms, about
one turn of a busy application's event loop, and that wait counts as latency. At 200,000 a second one thread used half a core
(one run of 5 s, against Valkey on loopback).

## One node of twelve

Three nodes with a third of the operations as writes give each the apply load of twelve, but four times the share of its own
writes, and need 18 cores. `--one-of` draws the whole cluster's operations, drops the other nodes' reads and sends their writes to a
second node on multiplexed connections. That node needed half a core for 46,000 writes a second, so five cores do.

## What the generator costs

On the shared 32-core virtual machine, against Valkey over loopback: pipelined 16 deep, one thread made 446,000 checked
operations a second in 0.6 of a core. Unpipelined, one thread tops out near 70,000 a second, and 88% of that is the kernel
(a send, a receive and the server's wake-up). So nothing in the program is worth tuning, and the goal needs about 20 generator cores.

## What it caught

- **A garbled stream from Valkey 9.1.0** with `--io-threads 2`, when verification pipelined reads of large and small values.
  The first suspect was our own parser, the more so as two Python clients could not provoke it. Logging the bytes as `recv`
  returned them, and parsing those separately, showed pieces of replies out of place. It never happened without I/O threads,
  so the large-save rows run Valkey that way. It also showed that a run counted such a stream only as a lost connection; now it is a wrong answer.
- **Two unfair rows of our own.** Valkey's `WAITAOF` behind every pipelined SET stops the pipeline each time, and gave 20,000
  a second; a real client sends one for the batch, so the row now does. And in the 8-core row, Lockstep's log replicas
  had taken the generator's cores, which left it one against Valkey's four.
- In Lockstep, the first pass over the command families found a node killed for memory by 1,024 concurrent cold SCANs, and a
  large queue that rebuilt an inner page on most pushes. 10,000 busy connections starved writes for 1.5 s.
- **Kvrocks outside its cap.** Its first cold GET figures came with no disk reads at all: an uncapped process had loaded the
  files, so their pages were cached at another cgroup's expense. A capped member's files are now dropped from the page cache
  before it starts. The Kvrocks figures in [baseline.md](baseline.md) predate that, and flatter it.

## What a shared machine can measure

With load averages of 50 and more, searches passed and failed with the neighbours, and raising our priority did not cure it. Closed
loops still varied up to fourfold. The figures that mattered were taken again on a quiet machine, and even there in seconds,
not minutes: only the baseline has had a 10-minute run on one machine.

## The stand-in on twelve machines, in steps

`tools/fleet.py` exists because a cluster-wide p99 hid what decides the figure: which nodes miss, and whether their machine or the
program is to blame. Its first use was on 0.2.0, on virtual machines of 6 cores (AMD EPYC, family 26, round trips of 1 to 2 ms), so
that no member came near a CPU quota. Each cell is one run of 10 to 20 s and counts the nodes, of 12, within the limits.

| a second on each node | 50,000 pooled | 75,000 pooled | 33,000 multiplexed | 200,000 multiplexed |
| --- | --- | --- | --- | --- |
| 0.2.0 | 11, at 18 to 27 µs of CPU an operation | 4 | 9, at 15 to 30 µs | |
| a lone Valkey without I/O threads | 10, at 11 to 18 µs | 5 | | 5, at 3 to 4 µs |

Loading took 82 s, and the digests agreed. At 75,000 every node under 1.25 cores passed, and every node over 1.4 missed. Bare fsyncs
took at most 3 ms and round trips 13 ms, so the stalls of 25 ms seen on smaller machines were absent. A node that passed at 75,000 spent
its 16 µs like this:

| `send` | the loop's own code | submitting disk reads | checkpoints and merges | `epoll_wait` | the helper's sleeping | the loop's `recv` |
| --- | --- | --- | --- | --- | --- | --- |
| 32% | 29% | 15% | 9% | 5% | 4% | 4% |

An unoptimised build of 874f6e7, restarted on a copy of that data, had 7 and then 11 nodes within the limits at 50,000. Writes
stalled for about 40 ms on several nodes in the same seconds, with clean fsyncs beside them. The cause was not found.
