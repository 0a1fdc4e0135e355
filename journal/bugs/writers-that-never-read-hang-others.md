# A client that wrote and never read hung one that read late

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** On a node of 64 MB, one client sent a million writes and read nothing. From then on a second one, which sent 300,000 commands before it read, could not finish sending.
The buffers stood at twice their size, so every reply of over 1 KB was refused too, for as long as the first client stayed.

**Cause.** A client that is owed a write's reply is [never closed](write-replies-thrown-away.md). When no more of its replies can wait, the rest of its pipeline is refused, so that it comes to read. But a refusal is 80 bytes, more than most
requests, and all connections shared one bound for them. The first client to reach it kept it for good.

| option | verdict |
| --- | --- |
| close it after a long time | the interface forbids it, and a worker that is only stuck would lose its jobs |
| give each connection a share | keeps the others' reads going, but then a late reader hangs sooner |
| **make refusals take no room** | chosen, with a share for what is left |

**Fix.** What such a connection is told is compressed in packs of 16 KB, and a pack that equals the one before only counts. A run of refusals, or of any short pattern such as `OK`, `QUEUED` and a refusal, thus takes a few hundred bytes
however long it is. What does grow may take a 32nd of the room that is left.

The first version changed nothing on a real node. There the write that had no room was still in flight for 1.5 s, and 250,000 refusals gathered behind it, where they cannot be packed. They now wait for its answer.

**Tests.** `Limits.WritersThatNeverReadHoldUpNeitherOneThatReadsLateNorAnyOther`, and `test_a_client_that_never_reads_does_not_hang_one_that_reads_late` in `tests/test_pipelines.py`.

**Cost.** A client that never reads is now refused for ever, where its sends used to block in the end. It keeps its share of the spool, so late readers are refused sooner while it stays.

Packed refusals at first counted as spooled, so a connection whose socket another thread had just emptied waited for a disk read that never came, and went on only at each sweep.
`Limits.PackedRefusalsLeaveAtTheirClientsPaceThoughOtherThreadsEndTheSends` shows it, with simulated sockets that can end a send at just that moment.
