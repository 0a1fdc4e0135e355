# Sockets: sharing system calls, not connections

The helpers described here became [client threads](threads.md) in 0.3.0.

**The problem.** At the goal a node answers 100,000 small requests a second, one to a packet, on two cores. A server that
did nothing but `epoll`, `recv` and `send` used 6 to 9 µs of CPU for each on our virtual machines, so sockets alone would
take most of the one thread that must also apply the log.

**The first guess was wrong.** We expected the cost to be the system calls' number, and io_uring to remove it. A profile
of that bare server showed otherwise: `send` 82%, `recv` 13%, `epoll_wait` 3%. Entering and leaving the kernel was about
4% in all. The rest is TCP itself, which costs the same by any door. (On loopback `send` also pays for the receiver's
side. On a real interface it pays for the virtual device's doorbell instead, and was still the largest item.) So the
work cannot be made much smaller, only moved to the other core.

## What was built

| | | Commit |
| --- | --- | --- |
| plain | epoll, `recv` and `send` on the loop | "Add the real loop, sockets and disk", d6cfbd4 |
| ring | io_uring: multishot receive into provided buffers, and one call a turn that sends everything and waits | "Try three ways to make client sockets cheaper", 79bb4f3 |
| threads | each connection belongs to a socket thread, which trades batches with the loop under a window | the same |
| helpers | the loop keeps every connection, and queues single calls that any thread may make, itself included | the same, and "Let helpers share a busy loop's receives as well as its sends", 0bb7d5f |

All four run at 13d2153, as `socket_bench --helpers=0`, `--ring --helpers=0`, `--threads=N` and `--helpers=N`.

Medians of three one-second runs on an otherwise idle 32-core virtual machine (AMD EPYC), over loopback, with 128
connections and 400-byte replies. "Work" is time that the loop spins for each request, standing in for the node. Runs
of one setting differed by up to 25%.

| Two cores | plain | ring | threads | helpers |
| --- | --- | --- | --- | --- |
| no work: requests/s | 125k | 132k | 120k | **232k** |
| 4 µs of work: requests/s | 80k | 86k | 115k | **145k** |
| the same at 100k/s offered: p99 | 4.6 ms | 4.2 ms | 1.1 ms | **0.32 ms** |
| and CPU for each request | 10.0 µs | 10.0 µs | 14.9 µs | 14.1 µs |
| 10,000 connections: requests/s | 117k | 69k | 103k | **186k** |
| a new connection for each request | 12k | 13k | 13k | 14k |

The last row was limited by the load generator: the server was under two thirds busy.

| Eight cores, 0.7 µs of work | plain | threads | helpers |
| --- | --- | --- | --- |
| requests/s | | 458k | **507k** |
| at 100k/s offered: median latency | 69 µs | 125 µs | **61 µs** |
| and CPU for each request | 9.2 µs | 29.5 µs | 12.0 µs |

**Helpers won,** for reasons beyond the numbers too. Threads fix the split, so on two cores one side is full while the
other waits, and at low load every request pays for two wakings. Helpers split the work wherever it balances, and an idle
node never wakes them. Both ring and threads read ahead of the loop, so they needed windows and held-back bytes to keep the
server's memory budget; with helpers the loop still says how much each socket may read. And they need no io_uring.

## Tuning, on the same runs

| Change | Effect | Kept |
| --- | --- | --- |
| share receives as well as sends | none on two cores; 327k to 507k on eight | yes |
| 32 events a turn, not 512 | 507k to 595k on eight cores, and p99 from 416 to 320 µs: helpers start while the loop still reads | yes |
| helpers spin 30 µs before they sleep | 507k against 495k, inside the noise | no |

On 12 machines a struggling node's loop was 97% busy and its helper 68%, so we tried to move more across. The settings took turns
each second of one closed-loop run of `game`, which cancels the machines' drift. None was kept: at saturation both threads
are already over 90% busy, and the idle third was a node that was not saturated all the time.

| as shipped | helper spins 100 µs | apply while the helper receives | wake the helper for receives | send before apply | the best two combinations |
| --- | --- | --- | --- | --- | --- |
| 1,900k | 1,896k | 1,896k | 1,877k | 1,912k | 1,923k, 1,918k |

The loop used to join in with sends that were 500 µs old. Behind a slow disk, writes are answered in bursts, and a hot read's
reply then waited that long. At 100 µs its p99 fell from 1.5-1.8 to 0.7 ms, and a closed loop lost nothing (118k against 113k).

## Against Valkey 9.1

Hot GET of 400 bytes by `valkey-benchmark`, 128 connections, a real node before profile-guided optimisation. Median and
range of three two-second runs on the same idle machine.

| Thousand requests/s | Valkey, one thread | Valkey, an I/O thread a core | Lockstep |
| --- | --- | --- | --- |
| two cores | 72 (72-81) | 77 (75-79) | 143 (127-157) |
| two cores, 16 pipelined | 686 (634-734) | 818 (788-936) | 841 (789-886) |
| eight cores | | 312 (296-348) | 529 (429-546) |
| eight cores, 16 pipelined | | 1,317 (1,276-1,369) | 834 (747-911) |

The last row was a miss, and we wrote that sockets were not its limit, since a third of the loop's time was cache misses on keys.
That was wrong. A reply over 2 KB made its connection watch the drain, and such sends were always made on the loop. With helpers
sending them (9bc7a6e), the row went from 1.03 to 2.63 million a second on another machine, where Valkey made 1.85.

## What went wrong on the way

- The first helper halved throughput whenever it shared the loop's core. The loop woke helpers until enough were awake;
  one ran at once, emptied the queue and slept, and the loop woke it again, for a whole time slice.
- The kernel often put a woken helper on the loop's own core while the other stood idle. A helper that finds itself there
  now takes that core out of its own affinity.
- The first rule shared sends only in turns that had eight. On real two-core machines under `game` the loop was always
  busy and the other core 60% idle: turns were short, and the loop also made the members' sends and submitted disk reads
  (10 µs each). The rule now looks at rest instead: after 100 µs without sleep the loop queues all of these.
- With 10,000 busy clients reads took 8 ms and writes 1.4 s. A write crosses the members' sockets several times, and each
  time waited its turn in epoll's round. Members' sockets and the disk are now in a second epoll too, which is asked
  whenever the first has more than a turn can take.

The shared calls went when [threads came to own their connections](connections-on-threads.md).
