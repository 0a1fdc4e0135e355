# Short reads of many clients cost the node its lease

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** 300 clients each pipelined 8 scripts of 2 ms, and the node stopped serving (the cases `ordering/short-reads-of-many-clients` and `bounds/searches-from-a-hundred-clients`). So did 1,000 reads between
two writes, which [no longer run inside one step of apply](../reads-between-writes.md).

**Cause.** Each connection had a share of a turn of the loop, but it looked at the clock only after 8 requests, and nothing bounded the sum over connections.

**Fix.** The clock is read after every request, and all connections together have 5 ms of a turn. Those that come later wait for the next.

At first they all waited in one queue. The lease was safe, but a bystander stood behind 300 costly connections each time, and its write was refused after 1.9 s. Now one whose last requests were quick has
a queue of its own, and the others share the millisecond of a turn that long pipelines have.

**Test.** `Pipeline.ReadsOfManyClientsDoNotAllRunInOneTurnOfTheLoop`.

**Cost.** Two readings of the clock for a lone request, and one for each in a pipeline. A new connection that arrives within such a burst still waits for one request of each of the others: 1.2 s in the first case, on a busy machine.
