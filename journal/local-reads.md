# Local reads that fail over

## The problem

The ports that fail over made every read strict, so that a client which is moved sees its own writes. That is two round trips for each read: 92 to 243 ms between three continents,
against 0.3 on the plain port. So the setup that the manual recommends could not meet the main job's limit for reads. `CONSISTENCY SESSION` was no way out: few libraries send a command of yours on each new
connection, and it gives up the client's own writes after a move.

## The rule

A user with `local-reads` has one strict read after each login. A client that is moved must log in again, and that read brings the new node up to all that was acknowledged before.

| question | chosen | instead of, and why |
| --- | --- | --- |
| Which request is the strict one | The first read of data | `AUTH` itself would then fail or wait in an outage, and libraries take that for a wrong password. `INFO` and `PING` must answer without the log |
| When it is over | Once that read's barrier has passed | Once it is sent: a refused read would then use it up |
| Where the rule is kept | Beside the user's ACL rules | Among them it would go into the log with each script. A node of 0.6.0 takes rules that it cannot parse for no rights, so the nodes would differ |
| `CONSISTENCY` and `default-consistency strict` | They overrule it | The rule makes the strict port behave as the plain one, where they hold too |

The read path has one more line. All else goes by the session's one flag, as before.

## What was in the way: transactions

Every `EXEC` on those ports went to the loop, to look at the [watch table](watches-left-behind.md). One operation in 700 of the game is a transaction without a watch, so each of four multiplexed connections made
the trip every 40 ms, and stayed until all that it had in flight was answered.

| option | verdict |
| --- | --- |
| A flag that says that the table is empty | Our first plan. The game's watched trades keep it from ever being so |
| The same for each address | A program that watches does so from all its machines |
| The loop looks when it takes the write from the thread | It may have to make the transaction wait, and by then later requests are behind it |
| **A counting Bloom filter of the table's index, which any thread may read** | Taken. A transaction that may meet a watch goes to the loop as before, and so does a connection's first. The verdict is still the log's |

One node of twelve on two cores, one run each. The host took 1 to 7% of the time, so only the processor's times mean anything.

| clients | port | µs an operation | the loop's cores | the client thread's |
| --- | --- | --- | --- | --- |
| pooled, 40,000 a second | plain | 32.9 | 0.61 | 0.64 |
| | strict, with local reads, without the filter | 32.4 | 0.60 | 0.64 |
| multiplexed, 70,000 | plain | 20.5 and 21.0 | 0.73 and 0.72 | 0.60 and 0.61 |
| | strict, without the filter | 24.9; it got 56,500 | 0.94 | 0.28 |
| | strict, with it | 23.3; it got 64,100 | 0.88 | 0.44 |
| multiplexed, 60,000 | plain | 22.6 | 0.65 | 0.56 |
| | strict, with it | 23.7 | 0.72 | 0.55 |
| multiplexed, 70,000, on a later build | plain | 18.0 and 18.5 | 0.62 | 0.55 and 0.57 |
| | strict, with it | 19.5, 21.0 and 20.6 | 0.81, 0.86 and 0.75 | 0.50, 0.44 and 0.53 |

So pooled clients lose nothing. Multiplexed ones get 88 to 95% of the plain port's work from a core, and the loop has up to a third more to do. **At 70,000 every run on the strict port had a longer tail:** a p99 of 69 ms to 5.6 s, against 15 to 35.

## The tail was the rig's

In one such run the node applied a fifth more operations, and the store wrote twice as much. The rig sent to both nodes from one address. So a trade without a watch met that address's watches at the other node,
and bounced until that node had answered. A bounce voids all later writes of its connection, which for a multiplexing client are hundreds. A Sentinel names one node to each address, so its clients never meet this.
The second node's clients now come from another address. One run each, multiplexed at 60,000 a second, with under 3% stolen:

| | bounces a second | operations applied | the loop's cores | read p99, ms | MB/s written |
| --- | --- | --- | --- | --- | --- |
| the plain port | 0 | 61,900 | 0.52 | 19 | 33 |
| strict with local reads, from one address | 59 | 79,500 | 0.60 | 582 | 32 |
| the same, from an address for each node | 0 | 63,000 | 0.52 | 24 | 18 |

What is left is the logged `WATCH` and its end, 2% more operations. The store's writes tell only whether a merge fell into the run.

Then three times by turns on another machine, from `make quick-build`, for 8 s a rate. Hosts spoiled the first, in which both ports missed at every rate. The other two:

| multiplexed | the plain port: write p99, ms | µs an operation | the strict port: write p99 | µs |
| --- | --- | --- | --- | --- |
| 80,000 | 7.8, 9.1 | 17.8, 20.9 | 10.0, 10.2 | 19.9, 20.8 |
| 100,000 | 9.0, 9.9 | 17.3, 17.3 | 10.9, **22.3** | 16.7, 17.7 |
| 120,000 | **30.0,** 15.7 | 15.2, 15.5 | **46.1, 26.1** | 15.0, 15.5 |

So an operation costs the same on both, and both served 120,000. The strict port's p99 was higher in all six pairs, by 1 to 16 ms, and we have not found why.
**Nine tenths of the rate that holds is not shown:** the two were level in one run, and in the other the strict port missed at 100,000 by 2 ms where the plain one held 120,000. Steps of a fifth and runs of 8 s cannot settle it.
[Twelve machines](whole-cluster.md#local-reads) later gave 0.95 to 0.98 of the plain ports' rate, for pooled clients in a closed loop.

We changed nothing in the node. A machine that does multiplex to several strict ports, and both watches hot keys and writes them in transactions without a watch, still has that tail.

Checking the user's rules takes 0.4% of the client thread. `tools/headline.py --local-reads` measures this.

## What it does not give

- Two connections of one pool can be at two nodes while their machine is being moved back to a node that has returned. A read on one may then miss a write on the other.
- A transaction that only reads is judged by its node's watch table, which may be as far behind as its data.

## Tests

`LocalReads.*`; the history test's story `write_then_log_in`, with the check "local reads"; `test_with_local_reads_every_library_sees_its_own_writes_through_a_failover`, in which ioredis, node-redis, GLIDE and redis-py read back each write while their node is killed;
and `WatchLeftBehind.BringsOnlyTheTransactionsThatMeetItToTheLoop`.
