# The wrappers never finished a read of over 6 s

Found by: a tester of the tools (a model), on the real system, for the Node.js wrapper. The Python one did the same.

## How it showed

A read of a large cold hash took over 6 s on a healthy cluster. The wrapper sent it again and again, and gave up after 30 s. In Node.js so did the writes behind it.

## The cause

The wrappers took 6 s of silence for a dead node, unless the command blocks. But a long read has no deadline.

## The fix

A read that has been silent for so long is sent again as before, and then waited for as a blocking command is: for as long as its node answers on another connection.

Waiting so from the first attempt would spare those 6 s. But then a connection that is dead by itself, as behind a firewall that has forgotten it, would hold an ordinary read until the kernel gives up.

The cost: such a read takes 6 s longer than it need. With the tester's script it came after 15.6 s, and all 32 writes behind it succeeded.

## Test

`test_the_wrapper_waits_for_a_long_read`, for each wrapper.

## What the fix broke

In Python the second attempt took the next node's pooled connection. A tester (a model) made that one dead too, and the read hung for good, since the probes found the node alive. That attempt now opens a connection of its own, as Node.js does. `test_the_wrapper_reads_past_dead_connections_to_every_node` shows it.
