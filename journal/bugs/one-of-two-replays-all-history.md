# With two nodes, a returning one still applied all the history

Found by: the fix of [returning-node-replays-all-history.md](returning-node-replays-all-history.md), which left it open.

**How it showed.** In a cluster of two, or with half of the nodes away, a node that returned to a costly history replayed for minutes on small data. 15 s are promised.

**Cause.** It copied a peer only if a majority had later checkpoints, because a fetch could write over its own, and the loss of the donor's disk would then have lost data.

**Fix.** A fetch writes over the old checkpoint only to let merges free space, once it has changed a sixteenth of the memory's size. Without a majority it now never does, and the last write replaces one whole state by the other.
So any peer that serves will do. If the two copies would not fit together, in half of the disk and in the index's memory, or the disk fills all the same, the node goes back to its replay.

**Tests.** `LongHistory.AndOneWhoseOnlyRunningPeerIsNoMajority` and `LongHistoryOfTwo.TheLateNodeCopiesItsPeerInTime`. They replace two tests which required that no copy is made, for the sake of the node's checkpoint.
`LongHistoryOfTwo.ItKeepsItsOwnCheckpointUntilTheCopyIsWhole` now holds that directly: the donor loses its disk three quarters of the way through, and nothing is lost.

**Cost.** Room for both copies while it lasts.

**Larger data.** Data of over a quarter of `--disk` was still replayed, since the node reckoned with two whole copies. But it fetches only what has changed, and the fetch stops by itself when the disk has no room. So that guess is deleted
(`LongHistoryOnASmallDisk.ItStillCopiesItsOnlyRunningPeer`). If most of such data has changed, the node still replays, as the known fault beside that test shows.

**That test depended on luck.** It failed on 6 seeds of 20, for two reasons. A simulated node may get 64 KB of memory, where a real one has at least 64 MB; its own index then left no room for any difference, and the error still named the disk.
And the peer's merges of the load could run into the absence, after which it can give only a whole copy. The story now excludes both, and runs on three seeds (`LongHistoriesOnASmallDisk`).

**Left.** A node whose checkpoint must stay, and whose disk has no room for two copies, also replays if its peer has merged everything since it left (`KnownFaultOrIfItsPeerHasMergedEverythingSince`). A donor knows what has changed only by its runs.
