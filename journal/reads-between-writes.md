# A read between two writes failed, and the writes behind it ran

Found by: the review of release 0.3.0 (by models), on the real system.

This ends [riding reads](riding-reads.md). Its logged reads were in turn ended by [trials](trials.md).

## How it showed

A valid read between two writes of a pipeline got "too slow", `OOM` on an empty cluster, "too much work" or "this node's copy is damaged",
none of which the interface has. On hot data at default settings, 632 of 801 did. The cases are `ordering/slow-read-between-writes`, `cold-read-before-flush`,
`many-reads-between-writes`, `large-replies-between-writes` and `huge-read-sent-to-the-log`, and `promises/cold-read-between-writes`. A thousand such reads also ran at one go
and cost the lease (`ordering/reads-between-writes-stop-the-node`), and they went on after their client had left (`abandoned-reads-go-on`).

## Cause

The write was logged before anybody knew what the read would cost, and only the read's own node ran the read. So the write took effect everywhere, whatever became of the
read. After that the read could be neither refused nor run again, and each way in which it could fail had grown its own error.

## Options

| option | verdict |
| --- | --- |
| ride only after a dry run, and pin the state if the read has grown by its turn | Not sure. Another client's `SET` of 10 MB makes 2,000 dry-run `GET`s large at once, and their client need not read. Their node can then keep all of it, stop applying, or lose the answers |
| the same, but apply waits for the rider | one client that does not read stops the node |
| guard the write with a count of work done since the dry run | costs nothing, but `RENAME`, `SWAPDB` or an `LPOP` that uncovers a huge element change a read's size for next to no work |
| never log anything behind an unanswered read | sure, but a round of the log for each pair. At 1 to 5 ms a round, an ordinary pipeline is refused from its 300th to 1,500th pair on. [Measured earlier](pipelines.md) at 8,000 to 9,500 operations a second |
| log every such read, as a write is | sure, but every node runs every node's reads, however costly |
| **wait; but log the read if writes pile up behind it and a trial shows it hot and short** | chosen |

What is sure must be decided by every node alike, since they all run the write. So they have to run the read too. A logged read has terms like a write. If it outgrows them,
it bounces, what its connection sent behind it is void, and all is sent again or refused together. That machinery was there. The one new rule is that a read which reaches the work limit
bounces for good, since alone it would have been streamed.

The trial decides no outcome. It keeps cold and long reads out of the log; those wait, and run by themselves. Waiting comes first, since it scales with nodes and
keeps `INDOUBT` from reads. A read is logged once four writes wait behind it, or one for 20 ms.

A read that meets a deadline rode too. It now sends an empty operation, and when that is back runs on its own node at the log's time, which is then later than its sending.

Deleted: riders, late riders, apply's waiting for them, bundles, and replies that came back out of order.

## Tests

`Pipeline.NoWritePassesAReadThatIsColdOrLong`, `ALoggedReadThatBouncesForGoodIsRefusedWithAllBehindIt` and `ReadsThatMeetADeadlineAskTheLogForTheTimeOnceAndThenRunHere`, and `tests/test_pipelines.py`.
The simulator and the bench no longer accept the errors above.

## Cost

`lockstep bench run --multiplexed` in a closed loop, 20,000 players, all in memory. The replicas, the nodes and the generator shared four cores of a busy machine. One run each, and
the new program was not a release build.

| operations a second | 0.3.0 | now |
| --- | --- | --- |
| one node | 360,000 | 247,000 |
| three nodes | 688,000 | 423,000 |
| three nodes, pooled | 61,000 | 58,000 |

At 20,000 a second the latencies did not differ beyond the noise. The larger cost does not show on four cores: **multiplexed reads no longer scale with nodes.** A cluster carries about what one node can apply, and
each node reads the others' cold records. Reads on a connection of their own are as before.

A pipeline of reads that take over a millisecond each, by turns with writes, takes a round for each pair, so its end is refused sooner.

## What is left

A logged read that is on its way as the log stops shares the `INDOUBT` of the write behind it. No scheme that sends that write early can avoid it, but short pipelines now do.
While nodes of 0.3.0 are members, [no read is logged](bugs/replies-during-an-upgrade.md).
