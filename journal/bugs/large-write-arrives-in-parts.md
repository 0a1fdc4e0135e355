# A write that is too large for one transaction reaches a standby in parts

Found by: a review (by a model). Fixed in 0.7.0: [a large write is committed](../large-writes-are-committed.md). The rest is as it was written before.

## When it shows

A script set many keys, on a cluster and a standby with equal nodes. The standby's change feed showed in how many writes they came. Each figure is of one run.

| memory | keys, and bytes each | parts | as a staged script |
| --- | --- | --- | --- |
| 256 MB | 100,000 of 100 | 1 | |
| 256 MB | 200,000 of 100 | 2 | whole, in 1.0 s |
| 256 MB | 250,000 of 100 | | whole, in 1.4 s |
| 256 MB | 40,000 of 1,000 | 2 | whole, in 0.3 s |
| 256 MB | 150,000 of 1,000 | | whole, in 1.5 s |
| 2 GB | 400,000 of 100, or 100,000 of 1,000 | 1 | |

So it takes an effect past the limit of a transaction, which is about a tenth of the memory, or a receiver whose work limit is lower than the sender's.

## What was tried

A prototype outside the export pushed the commands onto a list in the standby, and then ran them all with one script. That is the last column: the standby took each of these jobs whole. With 300,000 keys the first cluster refused the job too.

It was not built into the export. A script can fail half way and keep its writes, while the transaction around it still sets the bookmark. Such a large write often outlasts its reply, and the export would then take a part for the whole, for good.
Guarding against that needs a new state in the bookmark, and the standby needs room for the list. That was too much to put into the release untested, against a fault that heals unless the first region is lost in that second. It is the way to go on.

No fix is possible for a receiver whose limits forbid so large a write, as an import's cluster may. That is what `test_a_standby_gets_a_large_write_whole` and `test_an_import_keeps_a_large_transaction_whole` show, which are expected to fail.

## A second look

Setting the bookmark as the script's last act would keep a half-run script from passing for a whole one. But the standby would then have some of the write under the old bookmark, and the next attempt would run those commands again, which doubles an `RPUSH`.
So the script's first act must mark the bookmark as torn, and a run that finds that mark must send all of the write's keys again. The list also needs room in a standby that [may have none](full-standby-has-no-room-to-stage.md). This is by reading, and was not built.
