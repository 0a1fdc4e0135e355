# A close threw away replies that the kernel still held

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A worker pipelined 100 `LPOP`s and was slow to read. Its node was stopped, the worker sent one more command, and
popped jobs never arrived (the case `ordering/stop-resets-connection`). The same happened when a node closed a connection
that it had refused (`promises/close-discards-replies`).

**Cause.** A connection was closed once its own buffer was empty, but that only means that the kernel has the bytes. Input to a closed
socket is answered with a reset, and the kernel then drops its send queue. A close with input unread resets at once.

**Fix.** Every connection that has been logged in ends through `Farewells`: the sending side is shut down, input is read and ignored, and the
socket is closed when the peer closes, or when `SIOCOUTQ` is zero and 2 s have passed. The 2 s are for systems and libraries that drop
received data on a reset. A stopping node skips them, or each idle pooled connection would delay it.

The first version still dropped a stopping node's own buffers after 3.3 s, so only a reply that fitted the kernel's had the whole time.

`SO_LINGER` does not help: it makes `close` wait, but input still draws the reset.

**Test.** `Pipeline.ACloseKeepsTheRepliesOnTheirWayThoughTheClientSendsMore`, and `Memory.AStoppingNodeWaitsForALargeReplyToBeRead`.

**Cost.** Such a socket counts against the limit on connections, and makes way for a new one if it has delivered everything. A stop takes up to
8 s if a client does not read. After that the process ends, and a client that then sends before it reads can still lose replies, as after a kill.
