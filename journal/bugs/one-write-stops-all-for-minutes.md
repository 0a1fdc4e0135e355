# One write could stop all others for many minutes

**Found by** a reviewer (a model), by reading. A command's work limit grew with the smallest `--memory`, to 5.7 billion units at 256 GB, on the grounds that a command always ends. But all other writes, and strict reads, wait for it.

**Fix.** From behaviour 6, a write gets the 5 million units of a script, unless `work-limit-units` is set. Reads keep the larger limit, since they hold up nobody.

**Loading data.** The plain rule would have refused large requests that larger nodes are meant to take.

| option | verdict |
| --- | --- |
| Exempt whatever an import or export sends | An application's own bulk load or `RESTORE` would fail |
| Units in proportion to the request | Covers `ZADD`, `MSET` and transactions, and a short command gains next to nothing. But a `RESTORE` may be compressed, and a commit's commands are not in its request |
| **Both: a unit for each byte, and the old limit for `RESTORE`, `LOCKSTEP COMMIT` and import sources** | Chosen. A standby must take whatever its source has run |

**What stays.** The limit guards against accidents. A client that puts a `RESTORE` in its transaction gets the old limit for all of it. A write that is refused has still held up the others until it reached the limit.

**Tests.** `LargeNodes.*`.
