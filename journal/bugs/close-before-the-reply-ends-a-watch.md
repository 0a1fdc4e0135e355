# A close that came before the reply ended a watch

Found by: a tester of the clients (a model). Behind HAProxy, a client gave up on a paused node. The node woke, and the resent transaction overwrote a change.

**Cause.** The node found `EXEC` and the close together, and answered. HAProxy's kernel acknowledged that and sent no reset, so the close passed for a clean one. Its news erased a watch that was left behind already.

**Fix.** The node asks the kernel for a close as it makes the reply, and notes at the close itself whether all output had arrived. No close ends a watch that is left behind.

**Test.** `test_a_close_that_came_before_the_reply_ends_no_watch`.
