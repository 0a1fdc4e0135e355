# ioredis 5 repeated writes six seconds after a clean restart

Found by: a tester of the clients (a model), with 5 doubled pushes in 14 restarts. A first attempt did not reproduce it.

**How it showed.** Four busy clients with the manual's Sentinel lines doubled 89 pushes in 10 restarts, and reported "Socket timeout" on healthy connections.

**Cause.** The manual's own `socketTimeout`. ioredis 5.11 starts that timer when it writes, and does not end it at a close. If a command crosses the close, the timer destroys the *next* connection 6 s later, and the library sends again what was under way there. Version 6 clears the timer. The earlier attempt looked only at the moment of the restart.

**Fix.** The manual's lines, and the trials' driver, clear the timer at a close.

| 12 restarts | doubled |
| --- | --- |
| ioredis 5, with the new lines | 0 |
| ioredis 5, without `socketTimeout` | 0 |
| ioredis 6, with the old lines | 0 |

**No fix in the node.** A busy client writes its next command as soon as it has a reply, so some command crosses any close, and nothing can be sent after that.

**Test.** `test_a_clean_restart_makes_no_library_repeat_a_write`, in `tests/unsteady/`. It seldom failed before.
