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
