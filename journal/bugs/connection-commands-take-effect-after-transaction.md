# Commands for the connection took effect after their transaction

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A `GET` behind `CLIENT CACHING YES` or `CLIENT TRACKING ON` in one transaction was never invalidated. A transaction that subscribed and read a counter
missed the messages published just after it. The cases are `ordering/tracking-asked-for-in-transaction` and `ordering/subscription-in-transaction`.

**Cause.** The node runs its own commands when it merges the replies, after the data commands and at the connection's next turn. By then the node may have applied many more operations.

**Fix.** They cannot run in their place, since the rest runs in the log on every node. So each gets what makes the difference unseen:

| command | now |
| --- | --- |
| `SUBSCRIBE` and its kin | The transaction always goes to the log, and they run as it is applied, before the next operation |
| `CLIENT CACHING YES`, `CONSISTENCY STRICT` | hold for the whole transaction. Tracking a read needlessly, or making it strict, is harmless |
| `CLIENT TRACKING` | is followed by an invalidation of everything, if the transaction has commands on data |
| `AUTH` or `HELLO` before a command on data; a subscription before a command that may publish | `EXEC` refuses, and says where they go |

The last row was found by going through all such commands. A write behind `AUTH` ran with the earlier user's rights, and a read behind `HELLO 3` replied in RESP2.
Refusing every subscription and tracking command in a transaction would have been less code, but subscribing together with reading a snapshot is the reason to do it.

**Tests.** `Merge.*` in `src/node/server/commands/merge_test.cc`.

**Cost.** A transaction that changes subscriptions takes a round of the log even if it only reads, and can end in doubt.
