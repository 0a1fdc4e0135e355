# Idle waiters slowed pipelines of writes to other keys

Found by: a tester of [an earlier fix](replacing-a-key-passes-a-waiter.md) (a model). Beside 3,000 waiters, 5,000 pipelined `ZADD` and `HINCRBY` took 4.9 s instead of 0.05 s.

**Cause.** That fix took nearly every write for a removal, and every write that grows the data was already taken for a push. Keys were matched by a table of 8,192 slots and then by 64 bits. So unrelated writes waited for each other's replies.

**Fix.** Only a command that can add to a list, sorted set or stream is a push. A connection keeps the whole hash of each key that it pushes to. The table has 65,536 slots, two for each key.

**Test.** `ThreeNodes.WaitersDoNotSlowAPipelineThatTakesNothingFromThem`.

**Cost.** 224 KB more for each node, and up to 8 KB for a connection. A pipeline waits for its replies after pushing to 1,024 different awaited keys.
