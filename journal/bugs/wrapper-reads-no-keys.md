# A read of no keys made the Python wrapper lose sight of its own write

Found by: a tester of clients (a model).

**How it showed.** After its node died, `mget([])` and then `get` gave a value from before the client's last write.

**Cause.** After a move the wrapper reads strictly until one such read has succeeded. `STRICT MGET` with no keys is an error, which waits for nothing, but redis-py turns that error into an empty list.

**Fix.** A command that redis-py marks as having a ready answer is not sent, as in a transaction already.

**Test.** `test_a_read_of_no_keys_does_not_show_that_the_next_node_has_caught_up`.
