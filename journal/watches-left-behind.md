# Watches left behind, as replicated state

## The problem

Some libraries finish a transaction on another connection than the one that took its `WATCH`. Release 0.4.0 guarded against that with
`StrayWatches`: notes that each server remembered by itself, matched by slot and by the library's name. Five journal entries
(`watch-lost-*`, `watch-left-at-another-node`, `watch-missed-by-a-restarted-node`, `watch-forgotten-after-a-minute`) each closed one gap, and it
still lost updates: under another library name, at the same node, after a restart of all, when no peer answered in 0.7 s, and when another thread used the
watch up. It also discarded transactions with no fault at all, since it could not tell a live watch from a lost one, or a changed key from an unchanged one.

The interface now links two connections by port and address alone. Two promises pull against each other: no update may be lost, and
while nothing breaks, nobody else's transaction may be discarded. Only the node that holds a watch knows which case it is.

## Where the watches live

| option | verdict |
| --- | --- |
| each server's memory, fed by notes, as before | a node that has just started, or has copied a peer, knows nothing. It needs an inquiry with a timeout, and a restart of all loses everything |
| records in a space of the store | checkpoints and audits come free. But a lookup of an absent record may go to the disk, for each key of each transaction; scripts' unnamed records count as links; and thousands of tombstones a second |
| **a table in the checkpoint** | always in memory, equal everywhere, and survives restarts and copies. It needs a bound |

The table is not in the audit's sum. If two tables differed and that mattered, the writes would differ, and those are in it.

## When the verdict is made

My first plan was a check at the server before the transaction is sent. It has a hole: node B may not yet have applied a `WATCH` that node A has acknowledged
(`CountsAtANodeThatHasYetToApplyTheWatch`).

| way to close it | why not |
| --- | --- |
| a barrier before every transaction without a watch | one more round for all of them, and redis-py wraps each pipeline in one |
| a barrier only for addresses that have watched at another node | the first such watch has the same hole |
| check at the server, and discard at apply for any watch that came in between | discards with no fault, whenever one machine runs two programs on a hot key |
| send it alone, and wait for "undecided" | a shared connection would run one transaction a round |
| **decide at apply, and bounce if undecided** | chosen. A bounce already voids the connection's later writes and sends them again in order |

A bounced transaction's node asks the holder through the log. I first let the bounce itself be the question, which saves a round. But it then covers only
that transaction, and a pipeline of 300 would bounce 300 times. So transactions are numbered as they arrive, and one question covers all so far.

Silence is counted in the table, so all nodes agree. Plain log time was wrong for that: a question just before a change of leader made every holder silent at the next entry.
Each review now counts for at most 250 ms. Dead nodes stay members for long, so a holder that says nothing is called anyway. Otherwise its minute would begin hours later, at the first question.

At first a silent node's next note took its watches back, which seemed safe, as only a fresh answer clears one. But that answer can be wrong. When the node's network is down, its client times out and closes,
and the `FIN` is lost. TCP sends it again seconds after the outage, and the client's new connection is quicker. That lost an update in 4 of 4 outages of 1.6 to 7.5 s.
Now only a silence that is too short to move a client, or for its timeout, is forgiven. So that an outage is noticed even when nobody asks, the call comes after 1 s instead of 5 s.

## When a watch ends

Not with its `EXEC`: a library resends a transaction whose reply it has not seen. It ends once TCP has acknowledged the reply, which with delayed acknowledgements and batching takes 20 to 60 ms.
At 5,000 trades a second, a kill would then leave up to 300 finished watches with changed keys, and each would block those keys for a minute. So an applied `EXEC`
narrows its watch to a hash of its commands. The resend of one that ran gets `INDOUBT`, since "discarded" would make the program buy twice.

At first a transaction that only reads was treated alike. It is not logged, so its watch was not narrowed, and a clean stop just after its reply, before the delayed acknowledgement, left the
whole watch behind. The differential test found that. Such a watch now ends with its `EXEC`.

TCP's acknowledgement proved too early for one case. ioredis 5 and 6, stalled for 6.5 s after `exec()` with a timeout of 6 s, run their timers before they read. They dropped the unread nil, sent the
transaction again, and lost an update each time. So the watch of a connection's last `EXEC`, if that did not run, lingers until the next `WATCH`, a `QUIT`, a close without a reset, or for a minute.
To keep those that ran as well would stop the same stall from doubling a transaction. It was not built: nearly every connection would hold a watch, and each close by a reset would leave one behind.

At first only a nil lingered. Over TLS, a node that came out of a pause then still lost updates: it refused an `EXEC` whose connection had been reset, and took the dropped reply for delivered.

Without TLS, such a node still let 73 of 900 resends run. The reply's end was taken as `Socket::sent()` plus `unsent()`, but a send that a client thread has made is in neither until the loop collects it:
it leaves `unsent` when the call is done, and enters `sent` in `on_returned`. An end that was taken in between lay at the reply's start, and so seemed acknowledged. It takes a burst of replies, and a call to answer
for the watches in the same moment. The first remedy was to require that some byte past the reply's start is acknowledged: 0 of 900. The simulated socket has no such gap, so the test uses real processes.

That left a hole, since the reply's start is too low as well: by an earlier reply that is uncounted or still in the log, or by TLS's 22 bytes a record. The earlier reply's acknowledgement then passed for this one's,
if this one was uncounted or had been dropped after a reset. In the simulator a resend ran twice that way (`ByAnExecWhoseReplyIsDroppedBehindOneThatHasArrived`). So offsets now come from `Socket::written()`,
which neither a client thread nor a failure lowers. And `sent()` counts what a thread has sent at once, or a clean close just after a reply could leave its watch behind.

The acknowledgement was also too late for `QUIT`, whose own reply counted as undelivered. After `EXEC` and `QUIT`, the same commands without a watch got `INDOUBT` in 8 of 9 tries. `QUIT` now ends all of a connection's watches.

A discard is `EXECABORT` and not nil, as in 0.4.0: a program that never watched does not look for nil, and would lose its write in silence.

No transaction uses a watch up. Four workers of one process watch one key, and send the same bytes over a shared pool, so any rule of "once for each connection"
or "once for the same commands" lets one of them through. The price is that transactions without a watch fail on those keys for the whole minute.

## Moved clients

I first asked only whether the holder is still the node that the map names. Runs of ioredis 5 and GLIDE showed that after a fault they send commands to any node, so the watch was often at
the named one. A question from another cluster port of the same zone now counts as a move by itself.

## An `EXEC` that overtakes the close

The node asks the kernel whether the watcher has hung up. A `FIN` that was lost comes 200 ms later, so a connection's first transaction also waits up to 250 ms for the watches that it meets to end.

## Cost

Three nodes and three replicas on four cores of a busy machine, strict ports, one client address, 3 s a run, three runs by turns. "Off" is the same commit with the guard switched off.
Times are in ms, and processor time is that of all three nodes, in seconds.

| load | | off | on | on, with the barrier asked for early |
| --- | --- | --- | --- | --- |
| 4,000 watched trades a second | median | 2.3-2.9 | 3.2-5.0 | 2.9-3.4 |
| | p99 | 8-11 | 11-16 | 9-13 |
| | processor | 3.2-3.5 | 3.4-3.9 | 3.4-3.7 |
| 4,000 trades without a watch | median | 1.7-2.1 | 1.3-1.4 | 1.5-2.3 |
| | processor | 2.4-2.7 | 2.4-2.6 | 2.4-2.6 |
| both kinds, among 32 players, at all nodes | median without a watch | 1.4-2.0 | 1.8-3.6 | 1.6-2.3 |
| | p99 without a watch | 6-9 | 17-29 | 9-20 |
| | processor | 2.5-2.8 | 2.8-3.3 | 2.8-3.1 |
| `game` at 30,000 | processor | 4.2-4.8 | 4.4-4.9 | 4.6-4.9 |

A logged `WATCH` waits for a sync where a barrier did not. A read pipelined behind it then waited for a barrier of its own, which is now asked for with the `WATCH`.
The last two columns are the same code for trades without a watch, which shows the noise.

45,000 watches left behind in 24 s, from three addresses, took 4 MB on each node. Those addresses' transactions were discarded, and another's ran.

## Tests

`Watches.*` for the table, `WatchLeftBehind.*` in a simulated cluster, `tests/test_watches.py`, and `Reconnectors` in every seed of the simulator. With the guard off, 20 of 20 seeds lose an update.

## What is left

- A break that the holder has not seen, while it answers the other nodes: the client's network alone has failed, or a proxy keeps its side open. It looks exactly like two programs on one machine.
- Silence is counted at entries of the log. So while nobody writes, an outage must last a few seconds more to be noticed.
- If the reply to an `EXEC` that ran is acknowledged and then lost, by a proxy or a stalled process, the resend runs.
- A transaction that uses none of the keys that it watched, unless [0.4.0 guarded it too](watches-as-0.4.0-guarded-them.md#a-transaction-that-uses-none-of-its-watched-keys).

[The gaps against 0.4.0](watches-as-0.4.0-guarded-them.md) were closed later: the upgrade, a further `WATCH`, and a reply that TLS had yet to wrap.
