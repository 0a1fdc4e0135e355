# Readers saw half of a source's transaction

Found by: the review of release 0.3.0 (by models), on the real system.

The case `operating/import-splits-transactions`: the manual lets readers move once an import is in step, and they saw one account debited before the other was credited.

The import packs commands into transactions of 256 KB, and cut wherever that was reached. It also halved a batch that the cluster refused, at any command.

Each command now has a bond to the one before: none, of one transaction, or tied, as to its [probe](import-drops-late-writes.md). A batch ends only where there is none, and a
refused one is parted at its weakest bond. So a transaction is parted only if the cluster cannot take it whole, and a warning says so. Stopping the import there was rejected: the data still ends up
right. Keys that are fetched again are replaced in one transaction too, up to 1 MB together.

Tests: `test_readers_see_the_sources_transactions_whole` and `test_a_transaction_past_the_limits_arrives_in_parts` in `tests/test_following.py`.

Cost: a large transaction holds up the cluster's other writes, as it did the source's. A script of 170,000 `SET`s took 0.75 s and 0.82 s whole, against 0.31 s in parts.

What stays: a key that expired here before its write arrived is wrong until it has been fetched, and so is a transaction that had it.

## An attempt to hide wrong values

The import runs a `SORT ... STORE` here, and then fetches its result. We tried keeping one transaction open from such a command until the fetched value has been added to it.
The source repeated a `SORT` whose `GET` pattern met a key that only the cluster had, while one client read the result there for 4 s. Each figure is of one run.

| the source's load | wrong reads, as it is | with the open transaction |
| --- | --- | --- |
| one every 10 ms | 2,369 of 93,752 | 0 of 101,740 |
| one after another | 15,187 of 29,009 | 0 of 31,379 |
| 200 KB of other writes after each, and the import paused for 0.7 s | 30,399 of 31,022, at most 0.95 s behind | 25,224 of 32,601, at most 2.6 s behind |

A source gives only a key's present value. So the transaction has to span the import's whole backlog, and is parted once that passes the cluster's limits.
It was not kept: it also replaces keys before the earlier commands' probes have been judged, so a doubt may fail to spread to a key that was copied from them. A brief wrong value could then become a lasting one.
[A later fix](import-shows-wrong-values.md) mended that order.

Nothing was tried for a transaction that is past the cluster's limits.
