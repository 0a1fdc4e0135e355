# A write of the Node.js wrapper overtook those that were refused

Found by: a tester of the connectors (a model), on the real system.

## How it showed

A program pushed a number each millisecond without awaiting, over a link with 1 ms of delay. After a pause of the log each was in the list once, but the list went backward.

## The cause

`NOTRUN` leaves a connection usable. A write that was sent before the client saw that reply, and arrived once the node served again, ran ahead of the retries.

## The fix

The wrapper begins each connection with `CONSISTENCY ORDERED`. A refusal or a doubt there covers all later input. A node of 0.5.0 refuses that word, and the wrapper goes on without it.

One write at a time would cost a round of the log for each. And a node cannot do this for every `ONCE`, since other clients are promised a usable connection.
An error that is a command's own reply now also counts as headway in a burst (no test).

## Test

`test_the_node_wrapper_keeps_the_order_of_refused_writes`, and `Pipelines.AnOrderedConnectionRunsNothingAfterADoubt`.
