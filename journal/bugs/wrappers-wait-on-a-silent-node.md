# The wrappers waited for ever on a silent node

Found by: the review of release 0.3.0 (by models), on the real system.

The case `operating/wrappers-wait-on-silent-node`: with its node paused and two others serving, a `BLPOP` of one second never returned, nor an `XREAD` that does not block at all.
Any command with the flag `blocking` had no timeout. In Node.js that held for all others on the connection too.

| option | |
| --- | --- |
| the command's own timeout plus 6 s | needs each command's syntax, and does nothing for a timeout of 0 |
| cut a long wait into short ones | a waiter loses its place in the queue, and `XREAD ... $` loses entries |
| **ask the node for a sign of life on another connection** | needs to know nothing of the command |

While a blocking command waits, the wrapper sends `PING` on a second connection, every 2 s in Python and 6 s in Node.js. If that gets no answer in 6 s, the command moves
to the next node under its number. TCP keepalive is on, for a connection that is lost alone; that has no test.

Tests: `test_the_wrapper_waits_on_a_live_node_and_leaves_a_silent_one`, in `tests/test_python_clients.py` and `tests/test_node_clients.py`. Cost: that connection.
