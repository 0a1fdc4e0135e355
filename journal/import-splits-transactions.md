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
