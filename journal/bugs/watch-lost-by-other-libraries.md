# GLIDE, node-redis 4 and threads of redis-py lost their watches

This guard is gone: see [watches left behind](../watches-left-behind.md).

Found by: a tester of the clients (a model), on the real system, in cluster mode.

| library | fault | ran unguarded before | after |
| --- | --- | --- | --- |
| GLIDE 2.6 | a rolling restart | 23 of 1,237 | 0 of 1,057 |
| node-redis 4.7 | a node away for over 10 s, and two added | 17 of 736 | 0 of 741 |
| redis-py 7.4, one client for 18 threads | six kills | 2 to 4 of 450 | 0 of 977 |

**Cause.** The [guard](watch-left-at-another-node.md) knew only ioredis and redis-py. And one `EXEC` used up all of its slot's watches for its connection, which redis-py's pool then handed to the next thread.

**Fix.** GLIDE is treated as ioredis is, and node-redis 4 as redis-py. For redis-py, watches of the very keys that an `EXEC` uses also count one at a time. The first try looked for version 4, but that library sends the version of its core, 1.6.

**At first all watches of the slot counted one at a time** (found by a model that tested the fix). With 48 threads in one slot, one kill gave 1,975 errors in place of 51, up to 42 in a row.
Test: `ButWatchesOfOtherKeysInTheSlotCostAPooledConnectionOnlyOneError`.

**Tests.** `ClusterMode.OrIfGlideOrNodeRedis4Has` and `AndOnceForEachThreadThatTakesItsConnectionFromThePool`.

**Cost.** These libraries now pay what the others do once a map is in use, and can get a needless `EXECABORT`. An unwatched transaction of redis-py can get it several times in a row.

**What is left.** A thread that uses a key without watching still uses up a watch of it for its pooled connection, and any in the slot does so if the owner does not use its watched key. Its retry has to pass, and is the same bytes as the owner's `EXEC` (`KnownFaultAnotherThreadsTransactionUsesUpTheWatchOnAPooledConnection`).
A library under another name has no guard (`KnownFaultALibraryUnderAnotherNameLosesItsWatch`). Guarding every name would give the errors to go-redis, Jedis and all others that keep a transaction on one connection.

**GLIDE had no guard for a minute after an upgrade** (found by a model that tested the fix): 38 and 64 losses in two runs. It had fetched its map from 0.3.0, and does not ask again at a restart.
A node that was asked before the switch now tells the others afterwards. If only old nodes were asked, the gap remains. We took GLIDE to send `CLUSTER INFO` when it connects again, but a recording showed nothing that marks it. Test: `OrIfItsLibraryHasKeptAMapFromBeforeAnUpgrade`.
During the upgrade itself no library is guarded, since older nodes announce no watches and check none (`KnownFaultAWatchIsLostUntilAllNodesHaveBeenUpgraded`).
