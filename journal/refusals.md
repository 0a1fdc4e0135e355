# Refusals that hold however the bytes arrive

## The problem

go-redis resends a whole pipeline when its first reply is `LOADING`, `CLUSTERDOWN` or `TRYAGAIN`. In 3 pipelines of 25 outages it ran
up to 872 `INCR`s twice, with no error. It writes 4 KB at a time. The node read one piece, refused it, saw an idle connection, and
took the next piece for a new pipeline, by which time the outage was over.

0.2.0 guessed where a pipeline ends: at a short read with nothing in flight. No guess can be right. RESP has no mark for it, and a
client's kernel acknowledges our refusal whether or not the client has read it, so neither time nor TCP tells a late tail from a retry.

## Options

| option | why not |
| --- | --- |
| refuse for a fixed time after a refusal | a longer delay still splits the pipeline, and every retry within that time fails |
| always `NOTRUN` | safe, but libraries stop retrying lone commands, and ioredis waits on `LOADING` |
| close at once after such a refusal | a reconnection for every command of an outage, just when the node is in trouble |
| close when the node recovers | pools would notice before their next write, but readers and subscribers lose connections for nothing |
| answer the next write with `TRYAGAIN`, then close | one error that the application sees for each connection, after the outage is over |
| **close at the next write that could run** | chosen |

With the last, ioredis, redis-py, go-redis, redis-rb and Lettuce reconnect and resend unseen, which is safe because nothing on that
connection ran. node-redis and Jedis raise one error for each such connection.

## The hole that closing opens

Take one pipeline in three pieces. The first runs and is answered. The second arrives at an idle connection and is refused with a
prefix, which go-redis does not resend on, as it is not the first reply. Closing at the third *does* make it resend, and the first
piece runs twice. A large pipeline under overload gets there easily. So a connection is not closed within 2 s of its last logged
write, which is the shortest timeout that clients have; until then its writes are refused. After an outage that time has long passed.

We thought of answering `NOTRUN` for a while after any write instead. It needs no closing, but gives a lone command an error that
nobody retries.

## A full cluster

0.2.0 answered `TRYAGAIN`, which speaks for everything behind it. So near the limit it held writes back, tracked which entry each
would share, and put off wording a reply until the writes behind had come back. On one ioredis connection, 36 to 92% of reads were
refused. `OOM` speaks for one command. Two calls to the backend, two fields of each request in flight and about 50 lines went with it.

The rules are now one class without I/O, `server::Refusals`.


## Giving up the guesses (0.7.0)

The 2 s above was the first of many guesses at where a pipeline ends: bursts, their sequels, packets of 512 bytes, and listening for up to 1.4 s before a refusal. Each mended one pace of input and left the next, and the head of a slow pipeline still ran twice. [No rule can tell the cases apart](bugs/no-end-of-a-pipeline-can-be-seen.md), so the interface gave way: **a connection that has written is refused only with `NOTRUN`, and is not closed for it.** That lapses after 10 s on the ports whose clients must move.

It is the option that we had turned down twice. Its price is unchanged: a pooled connection's lone write gets an error that no library retries, and a writer leaves a node that is cut off after 10.4 s, where it took about 2. In return `refusals.cc` lost two thirds of its lines and 11 constants, and a lone read looks at the clock twice in the connection's code, where it did four times.

| question | options | chosen, and why |
| --- | --- | --- |
| How to time the 10 s | The loop's clock; a count of sweeps, as for the 2 s; a sum of the sweeps' periods, each cut to 200 ms | The sum. A [jump of the clock](bugs/clock-jump-closes-refused-connections.md) costs the lease, so it would end the 10 s just as refusals begin. A count runs slow on a busy loop, and over 200 sweeps that adds up. The sum costs a write no clock read. On real processes the first `CLUSTERDOWN` came 10.3 s after the write |
| From when | The write's apply; its reply's leaving | The latter. A slow reader is still inside its pipeline |
| What is "already received" behind a refusal | Input within 250 ms, as before; the inbox only; the inbox and the socket | The last, by one `FIONREAD` at a new refusal. The first is a guess by pace, and the second lets the tail of a deep pipeline run behind its refused middle. Only requests that have come whole count, or each refusal would take in the head of the next without end |
| A writer's next write after `LOCKSTEP AWAIT` got `TRYAGAIN` | Run it; close; `NOTRUN` for good; `NOTRUN` for 10 s and then close | The last. That reply may be a pipeline's first, so the write cannot run, and a pooled connection must not stay useless |
| The `CLUSTERDOWN` that makes a cluster client fetch its map before a scan | Keep it for writers; turn it into `NOTRUN`; keep it owed | Owed. As `NOTRUN` it would be used up without any library having fetched the map |

**What we had overlooked.** Our own bench left a node only at `LOADING` or `CLUSTERDOWN`, which its writers on the plain port no longer get. It now reads the reason in a `NOTRUN`. Any client that fails over by itself on that port has to do the like.
