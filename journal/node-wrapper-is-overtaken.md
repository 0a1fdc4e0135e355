# A write of the Node.js wrapper overtakes those that were refused (open)

Found by: a tester of the connectors (a model), on the real system.

## How it showed

A program pushed a number each millisecond without awaiting, over a link with 1 ms of delay. After a pause of the log each was in the list once, but the list went backward.

## The cause

By reading: `NOTRUN` leaves a connection usable. A write that was sent before the client saw that reply, and arrives once the node serves again, runs ahead of the retries.

## The fix

None. The wrapper could have only one write on its way, at a round of the log for each. A node could refuse the `ONCE` writes behind a refused one, but cannot see when its client has learnt of that, and other clients are promised a usable connection.
So it takes a way for a connection to ask for that. The wrapper's README states the limit.

## Test

`test_the_node_wrapper_keeps_the_order_of_refused_writes`, which is expected to fail.
