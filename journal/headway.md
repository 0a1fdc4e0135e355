# A pipeline that makes headway runs whole

**The problem.** A write's 2 s ran from when it was sent, so the end of any slow pipeline got `NOTRUN` on an idle cluster. A program that rebuilt a board of a million kept under a fifth of it.
One exception, the [bulk load](bugs/bulk-load-is-answered-late.md), was guessed from the pace of the input and the fill of the socket. It did not reach [admission's queues](bugs/bulk-load-of-costly-writes-is-refused.md), and it
[took short pipelines for long ones](bugs/short-pipeline-taken-for-a-bulk-load.md). The interface has changed: the time starts afresh with each reply that is no refusal, doubt, `OOM`, `STALESEQ`, `QUEUED` or `MULTI`'s `OK`.

**What was built.** `ReplyClock` has the connection's last headway. Requests in the inbox, requests in flight and admission's queues all go by it. Gone are the guess at bulk loads, the margin for long queues,
the early refusal of pipelines in a crowd, and the 250 ms after which a read counted as huge.

| choice | other option | why not |
| --- | --- | --- |
| admission asks the server how far a request's time has been renewed | it renews a queue itself when one of its requests runs | it cannot see reads, or which replies are errors, so there would be two rules |
| each stretch of input keeps its own time of arrival | one time for all that waits. Built first | a write that came 1 s behind a waiting read was in doubt after 0.8 s. On a multiplexed connection that turns a short failover into errors |
| a late write waits while others are in flight | refuse it at 1.5 s | those are no younger, so they are answered in time, and their reply may be headway |
| input that the node left in the socket is as old as what came before, until the socket has been empty for 1 ms, or nearly so for 50 | stamp it when it is read | when the log stops, each 32 KB would wait for 1.5 s in turn |
| behind a read that has stood for 250 ms the node reads on, up to 4 MB; if more is left, a write is assumed | always assume a write | a read of 2 s would be refused just for the reads behind it |
| a stopping node renews nothing after its first second | go on | it would end after 8 s with writes unanswered |

**Fairness.** A pipeline that is never refused stays. While the way to the log is crowded, a write of over 4 KB waits, and the pipeline was woken by its own replies first, and took all the room that they freed.
Now one that has something in flight lets those pass that have nothing there.

## Measured

Three replicas and three nodes on four cores of a busy machine (load over 40), one run a cell. A bystander on each node writes every 20 ms, and never got an error.

| load | refused before | now | it takes | a bystander's longest wait, before and now |
| --- | --- | --- | --- | --- |
| 4 loaders of 3,000 `ZADD`s of 100 | 76% | 0 | 7.1 s | 0.11, 0.13 s |
| 12 loaders of 100 `ZADD`s of 1,000 | 39% | 0 | 4.3 s | 0.28, 0.13 s |
| 3 pipelines of 15 `ZUNIONSTORE`s of 100,000 | 71% | 0 | 3.9 s | 0.08, 0.08 s |
| 600 transactions of two scripts | 63% | 0 | 3.1 s | 0.30, 0.17 s |
| 2,000 scripts of 1 ms, syncs of 50 ms | 88% | 0 | 13.6 s | 0.14, 0.23 s |
| 20,000 `INCR`s and `GET`s by turns, syncs of 200 ms | 85% | 0 | 9.6 s | 0.40, 0.40 s |
| 3 pipelines of cold `LRANGE`s and `LPOP`s, reads of 5 ms | 63% | 0 | 5.3 s | 0.08, 0.19 s |
| 16 pipelines of 200 scripts of 1 ms | 63% | **9 to 18%**, in three runs | 3 to 4 s | 0.37, 0.44 s |

## Still open: crowds from several nodes

In the last row, and with 60 such pipelines or scripts of 30 ms (24 and 55%), some connections get no reply for 0.7 to 1.1 s and are then refused, unrun. None was left in doubt. We printed the queues at each refusal.
Mostly one node's requests had come too late for their allowance two or three times in a row, behind the other nodes' windows, and each such bounce costs two slow rounds. Its [margin](bugs/in-doubt-in-a-costly-crowd.md) had meanwhile grown to 0.6 to 0.8 s. The rest were held for a slower node.

We guessed that the cause was a late bounce making its queue forget its cost. Share refused of the 16 pipelines, in two runs each:

| tried | refused |
| --- | --- |
| as it is | 18%, 18% |
| a late bounce keeps the measured cost | 31%, 46% |
| and after a bounce a queue sends only one, until that has run | 25%, 16% |
| and the margin counts three windows, not five | 31%, 2% |

That is noise, so none was kept. What is missing is a fair share of the log's window among the nodes, which have no way to agree on one. [They have since been given one](bugs/costly-pipelines-share-the-window.md).

## A pipeline that keeps bouncing

The case `bounds/pipeline-on-large-cold-fields`, 1,000 `HDEL`s of cold fields of 4 MB, then cost a node its lease in two runs of three on crowded cores. In such a run the pipeline bounced 106 times, about every ten commands, and each time all of its rest was
sent again and voided: 31,000 operations for 1,000 writes, which the slowest node had to scout. The old deadline had ended that after 1.5 s. Now a queue that bounces after one of its requests has run has at most 16 on their way, and one more for each that runs.

## Blocking commands at a stop

Celery's and RQ's workers die of an error to a blocking pop, and connect again after a close. So a waiter is closed when its node stops or stops serving, and so is a blocking command that would be refused for that cause.
That happens only while no attempt of it is in the log, so it cannot take an element later. Behind a write of the same pipeline a new one gets `NOTRUN`, since a close would have that write sent again. Overload still gives `TRYAGAIN`.

## Refusals under WATCH

They [had their usual prefix](bugs/notrun-with-no-write-ahead.md), except for libraries that were known by name to share a connection and forget `UNWATCH`. With no names, there were two rules left. The usual prefix for all bars such a connection from
writing for 5 to 10 s after any fault, until timers guess that its watch is abandoned. `NOTRUN` for all bars nothing, invites no library to send `EXEC` elsewhere, and needs no timers. We chose that, although the interface describes `NOTRUN` only as coming behind a write.

## A wrong alarm

One simulated seed in 300 then said that a node gave no answer. Its last reply had been on the way while it lost power and started again, so the checker took it for headway after the fault. A fault now excuses from when a request was sent, as it did before.

Another seed had a waiter closed by a node that seemed to have served throughout. We did not trace it. The checker went by the count of lost leases and by looks at the node, which both miss a lapse between two ticks, so it now asks whether the node has ever said that it was out of service meanwhile.
