# Pipelines

Deadlines now [start afresh with each reply](headway.md).

Since 0.3.0 a submitted read [takes no place in the log](riding-reads.md).

## The problem

ioredis and Lettuce put a whole application on one connection, and commands must take effect in the order sent. A write
takes a round of the log and a read takes none, so the question is what a read does when a write is still ahead of it.

## Options

1. **Wait.** The read waits for the write's reply and then runs locally. The next write waits for the read.
2. **Always submit.** The read takes a place in the log, and runs there on its own node alone.
3. **Look ahead.** The read waits, unless a write is already behind it in the connection's input; then it is submitted.
   When more input arrives the question is asked again, so a later write never waits for it.

They differ in one condition in `Connection::execute`: never, always, or `write_follows()`.

`game` with 20,000 players, two connections to one node, three log replicas, three alternating runs of 3 seconds. The machine
had a load of about 80 on 32 cores, so only large ratios mean anything.

| | read p50 at 10,000/s | closed loop, 64 deep | log operations for each write, at 10,000/s |
| --- | --- | --- | --- |
| wait | 516-1,540 ms: it cannot keep up | 7,900-9,500/s | 1 |
| always submit | 3.9-4.9 ms | 22,600-38,200/s | 11.4-11.8 |
| look ahead | 2.5-4.5 ms | 24,700-31,600/s | 7.3-9.3 |

Waiting allows one write a round trip, and is out. The other two are equally fast within the noise. I had expected looking
ahead to spare most log places; it spares a quarter, because on a busy connection a write usually does follow. It ships
for another reason: a submitted read cannot be held back once it is applied, so `SET` followed by a thousand `GET`s of a large
value would have to buffer every reply or drop it. Run locally, those reads stop when the client stops reading.

Not tried: running the read at once when it touches other keys. Its reply has to wait for the write's anyway, and two
clients that each write one key and read the other's could then both see nothing.

## Cold reads

Nothing passes a cold read, so the keys of the 64 requests behind it are fetched meanwhile. 200 pipelined cold `GET`s with
`--read-delay-ms 5` took 24 ms, against 1,100 ms without, in each of three runs.

## No queue of parsed requests

A request that cannot start stays in the input buffer and is parsed again when woken. The hot read then has no object to
make, and blocking pops, `WATCH`, `KEYS` and `WAIT` are all the same mechanism. Deadlines are kept by one sweep every 50 ms over
the connections that wait, not by a timer a request.

In a profile of unpipelined hot `GET`s the kernel took 84% of the node's time, and no function of the server or the parser over
0.25%. So nothing more was trimmed there. With saturating writes, the slow log cost 3%, since every write was slow enough to be
noted; it now notes one a batch.

## Refusals

go-redis resends a whole pipeline when one reply says `TRYAGAIN`. The interface asks for `NOTRUN` behind a write. The same danger
exists *before* one: the first of two writes in flight can be refused by a full cluster while the second, a `DEL`, runs. So a
resendable prefix is used only if no other write of the burst went to the log.

That was not enough. The recorded fault check saw `INDOUBT, NOTRUN, INDOUBT` for a write, a read and a write, and the last
write then landed behind a refusal, which the interface rules out. We first gave such a read `INDOUBT`, and a write refused as
full with a delete behind it the ordinary error `OOM`. Both were true, but the interface has `INDOUBT` for writes only, and
`TRYAGAIN` for a full disk.

### A read between two writes

Take `W1, R, W2`, where `R` reads what `W1` writes, and let the log stop. If `W2` has been sent, it may land and must be
`INDOUBT` within 2 s. `R` is answered before it. It has no value, since that depends on `W1`; a refusal would promise that `W2` never
runs; and it is no write. So to keep to the interface's table, `W2` may leave only once `W1` has come back, and by induction *n*
such pairs take *n* rounds of the log. A second phase that confirms `W2` does not help: it is the confirmation that cannot leave.
That is the option "wait" above, which could not carry 10,000 operations a second, and which on a healthy cluster with 5 ms rounds
would refuse a pipeline from its 300th pair on, for the sake of the 2 s.

| option | why not |
| --- | --- |
| always wait | above |
| `NOTRUN` for the read | a write lands behind a refusal |
| a new prefix for the read | keeps the letter, but is the same case under a name that no released client or wrapper knows |
| answer the read from the copy as it was, if its keys differ | no help for one key; and if `W1` lands later, the two took effect out of order |
| wait once for each pipeline | doubles the time of every mixed pipeline on a healthy cluster |
| **wait only while the log is silent** | chosen |

A read takes a place in the log only if a request of its node has come back since 50 ms before the read arrived. Otherwise it
waits for the write ahead, whose reply then lets the whole rest go at once. A busy node pays nothing, and an idle one a single
round. A pipeline sent after a fault now gets exactly the interface's `INDOUBT, NOTRUN, NOTRUN`. What is left is the pipeline that
was on its way as the log stopped: a window of 50 ms, where it was the 1.2 s that a node takes to give up on the log.

### A write that a full cluster turns down

All of this section was deleted in 0.3.0: see [refusals.md](refusals.md).

Whether the cluster is full is decided when an entry is applied, so the same holds: nothing may be sent behind a write that could
be turned down. Here the refusal can be seen coming, so near the limit a write waits for the reply to such a write. Deletes
do not wait for each other, since they are never turned down, and nor do growing writes that share an entry, since they are turned
down together. We first left out the second exception. Filling a cluster of `--disk 128mb` with pipelines of 1,000 `SET`s then took
8.8 s and ended in refusals for lateness, against 2.6 s before and 2.4 s with it (one run each, disks in memory). `OOM` is left for a cluster that crosses the whole margin within one round,
as when a member with a smaller disk joins. Closing that too needs a flag on each operation and the last full position in every
checkpoint, gated for rolling upgrades, during which `OOM` would still be needed. We did not build it.

Reading the old code showed a real hole. Of `SET, SET` in two entries, the first was called `NOTRUN` on the guess that the second
would be turned down as well; if another client's delete came between, the second ran behind a refusal. The wording now waits
for the fate of the writes behind.

### Watches

At first a transaction whose `WATCH` had been refused replied null, as if a key had changed. A pool can hand that connection
to code that never watched anything, for which null is impossible. It is `NOTRUN` now.

## When a deadline starts

It started when the node read a request, and afresh whenever a connection had used up its turn or had waited for its client to read. In a pipeline of 30,000 scripts
one was answered 5.6 s after it was sent. The restart after a large reply would also explain the eight writes of 2.1 to 2.2 s in the [fault checks](fault-checks.md), though we did not reproduce those.

| option | why not |
| --- | --- |
| count from when the socket was last empty | refuses every steady load after 1.5 s, however fast it runs |
| read all that comes, and stamp it | a loader then always has 9 MB more waiting, and is refused below about 12 MB/s |
| count from when bytes reach our kernel | misses up to 4 MB in the client's, which is where those scripts sat |
| **that, and assume 4 MB more while our socket is full** | chosen |

The assumption wrongs a slow client that keeps only a little more under way than our socket holds. So a connection that runs under 4 MB/s is read ahead, which shows
where its input ends. Waiting for a client to read now stops the clock, where it used to restart it; and one rule excuses a huge read, where there were three.

With a thread that sends and one that reads, the slowest reply to 30,000 scripts of 0.12 ms then came 1.54 s after its `send`, and 17,842 of them were refused. For 1.5 million small
`SET`s it was 0.70 s, with none refused.

*Wrong guess: ordinary loads are fast enough.* We had tried only hot keys. `redis-cli --pipe` with 2 million commands, one node on 2 cores in 256 MB, one run each:

| | refused | with the exception below |
| --- | --- | --- |
| `SET` of 100 bytes, `SET` of 1 byte, `HSET` | 0, at 23, 6.7 and 8.3 MB/s | 0 |
| cold `INCR` | 96% | 0, at 1.4 MB/s |
| cold `EXPIRE` | 82% | 0 in the 40 s that we let it run |
| `ZADD` in random order | 23% | 0, at 7.7 MB/s |

Those replies really were late, but such a client has no timeout, and a failed load is worse. We cannot shrink its kernel's buffer. So a stream of more than that buffer holds is timed from
its last headway, which breaks the promise for it. A rule by commands a second would have spared small loads too, but not a loader of large `ZADD`s, and it needs a rate that fits every machine.

## Fetching keys together

A `GET` on a million hot keys is three processor cache misses in a row. Parsing a pipeline's next 16 reads ahead and
prefetching for all of them cut its user time from 780 to 370 ns (six runs each, none overlapping).

We tried the same across connections, holding each lone request until the turn's other sockets had been read. Under `game`,
user time for an operation was 2,170 to 3,070 ns without and 2,200 to 2,600 with, six runs each on a busy machine. That is
no gain that we could see, so it is not in the code.
