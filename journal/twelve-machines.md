# Twelve machines

## The questions, written before any machine was borrowed

1. Loading 3 GB into twelve machines took 270 s, and 44 on one machine. Is it the slowest machines' apply, the followers' links, or nodes that fall off the log and copy?
2. How many bare round trips does a write take at low load? The goal is two, and a sync.
3. How soon does a node serve that was killed at 50,000 writes a second, and started 8 s later?
4. What does a pooled operation cost a node of two cores when its clients are on another machine? Much of the gain from ordered sends needs them on its own.
5. Do the ports that a Sentinel names, with `local-reads`, keep up with the plain port there?
6. For a second sitting: how much sooner is the load over if new hashes and sets take one edit, and if a node with a backlog logs less?

Each node had 2 of its machine's 4 cores, and 256 MB. The replicas had 4. The machines were virtual, and their network is a tunnel that runs on their own cores. A bare round trip took 1.6 to 2.5 ms, and a sync 0.4 to 0.6.
The program is 230a11d7 from `make build`, and each figure is one run of `tools/fleet.py`, unless the text says otherwise. The two sittings took 18 core-hours.

## The load: 126 s, where the goal is 60

We first suspected delay, and it is innocent. With 20 ms added to each sync, three local nodes load 200,000 players in 15.2 and 16.1 s, against 10.6 and 14.2. Their loops are busy applying either way.

On the machines the load took **126 s**. Their hosts took 0 to 16% of the nodes' time, against up to half when it took 270, so most of that figure was probably the hosts'. We did not run 0.6.0 beside it.
No node copied a peer, and one lost its lease once. The links were not full either: the busiest replica sent 190 MB/s for a quarter of a core, and its tunnel took 0.4 more.

| cause | how we know | seconds |
| --- | --- | --- |
| **Apply.** A load is 7.5 million commands, and every node runs them all on one thread | They take 6.5 to 11 µs each on those machines, and 5.6 on ours when it is quiet. The cost doubles as the data grows | 50 to 80 |
| The rest of the loop: taking in the log, its own clients, and evicting | With a backlog, it applies for only 87% of the time | about 12 |
| **Stop and go.** About once a second the [throttle](overload.md) holds all writes for 0.3 to 0.4 s | All twelve were asked for their backlog every 50 ms | about 30 |

So **the goal cannot be met there by any pacing.** At 60 s a command may take 7 µs on the slowest machine, with nothing lost to its host.

The loop's profile in the middle of a load: making hashes and sets 18%, and up to 7% more in copying; asking the store's filters whether a new key is absent 14%; the board's trees 12%; evicting 6%.

Three things make the stop and go.

- The windows of twelve nodes hold 14,000 commands, which is 140 ms of work. A node strains at a lag of 150 ms.
- Lag is an entry's age. While writes are held it does not fall until the queue is empty, so a hold always outlasts the backlog.
- A node counts as lagging for 500 ms. For that long one straggler renews the hold, while eleven are idle.

The last is not all waste. The straggler had lost 23% of its time, was busy throughout, and just kept its lease. So the load ran at the pace of the slowest machine.

### What we tried

400,000 players, development builds, by turns on the same machines. One replica's machine stopped answering the tool at some time in this sitting.

| | seconds | the most that a host took of a node | the loop's seconds on the two steadiest nodes |
| --- | --- | --- | --- |
| before | 38.2, 46.8 | 13%, 33% | 23.3, 23.7; 24.8, 22.9 |
| **a new hash or set takes one edit** | **34.5, 38.1** | 20%, 16% | 20.0, 19.3; 20.6, 21.4 |
| and a node with a backlog of 1 MB keeps only 256 KB in flight | 41.4, 43.3 | 30%, 51% | 20.2, 21.1; 20.8, 20.8 |

`HSET` used to search the body, append to it and rewrite its count for each field, each with its charge, undo and fingerprint, and moved the record at each size class. Under behaviour 6 it builds a new key's body first. So does `SADD`.
That saves a seventh of the loop's time. The load's own time is too noisy for two runs to say how much. The whole 3 GB was not loaded again. It costs a write to an existing key one test.

The smaller window is "Try letting a node with a backlog of a megabyte log less". Most nodes were done after 30 to 35 s. But with fewer holds, one or two starved nodes fell far behind, and the loader then waited for their share.
Those two runs also had the worst hosts, so they show no gain and do not prove a loss. We took it out.

Not built:

| option | why not |
| --- | --- |
| End a strain by the work that is left, and not by age | Strains also carry the vouchers that keep leases during one long write, of which no count of commands tells |
| A loader with fewer commands in flight | It would hide the stop and go from our benchmark, and from nobody else's loader |
| A loader that gives a lagging node's share to the others | A write in doubt could then land after the load has ended |

## A write at low load

60 writes a second in all, beside 660 reads, from clients on each node's machine. The nodes' medians were **5.0 to 6.5 ms**, and their p99s 8 to 18. A read took 0.5 ms there, and a lone Valkey's write 0.3.
Less that and a sync, it is **2.2 to 2.8 bare round trips,** where the goal is 2. In all it is 2.8 to 3.3, and was 4 to 6. A bare round trip's own p99 was 3 to 8 ms.

## A killed node

It served **6.3 s** after its start, where it had taken 20 and the goal is 3: 0.2 s to join, 1.1 of replay, 2.2 to fetch 139 MB from eight peers, and 2.8 of the log. That is [as on one machine](replay-or-copy.md).
Ten seconds later its write p99 was 33 to 61 ms. So it was not within the limits, but bare round trips to one replica had a p99 of 15 ms then.

Two other nodes used **0.79 and 0.88 cores** to apply those 50,000 writes a second.

## Clients on another machine

The tunnel on the clients' machine is full at about 30,000 requests a second, and 128 pooled connections got only 19,600 through it. **So these machines cannot show the main job's rates,** and we compared at 15,000 with 256 connections.
The node is one of twelve, and applies as many writes. Hosts took under 1% in the pooled runs with remote clients, and up to 6% in the multiplexed ones. In our run with local clients the generator was 11 ms late, so the host may have spoiled it.

| clients | Lockstep, µs an operation | of which the kernel | a lone Valkey | of which the kernel |
| --- | --- | --- | --- | --- |
| on its machine | 57.7 | 33 | 31.5 | 18 |
| on another | 52.2 | 27 | 27.4 | 14 |

Remote clients cost both programs a tenth *less*, probably since the tunnel's process and not the sender wakes the receiver. The tunnel's own time is not in these figures, and a network card's would be smaller.
So nothing here says that our figures depend on local clients. But at this rate few replies share a turn, so it is no test of ordered sends. With remote clients the read p99 was 13 ms, and Valkey's 12.

| `local-reads`, remote clients | the plain port: µs an operation; read p99, ms | the strict port |
| --- | --- | --- |
| pooled, 15,000 a second | 52.2; 13 | 54.5; 32 |
| multiplexed, 40,000, twice by turns | 29.4 and 28.6; 81 and 101 | 29.8 and 29.1; 737 and 172 |

The cost is within 5%. The tails say little: a bare round trip to one replica had a p99 of 7 to 42 ms from run to run. And one address sent to all twelve nodes, which [no Sentinel allows, and which makes a tail](local-reads.md#the-tail-was-the-rigs).
