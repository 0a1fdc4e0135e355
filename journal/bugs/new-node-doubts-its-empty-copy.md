# A node that stopped before it had joined said that it had diverged

Found by: the simulator, in eight of 2,500 fresh seeds, such as 7392722. It was in no release.

**How it showed.** A node was started on an empty directory, and stopped with `SIGTERM` before it had joined. At its next start it said `diverged at position 0`. It then fetched a peer's data, and counted a repair. No answer was wrong, but that state is what operators are paged for.

**Cause.** A stop saves a checkpoint, and only a join writes the file that names the cluster. Since copies are trusted only with their cluster and history, a checkpoint without that file is doubted.

**Fix.** A checkpoint from before the first entry holds nothing, and is the same in every cluster, so it is not doubted. Leaving out the checkpoint at such a stop would not have helped directories of 0.5.0, which have it too.

**Test.** `ThreeNodes.OneThatStoppedBeforeItHadJoinedDoesNotDoubtItsCopy`.
