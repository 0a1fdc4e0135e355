# An import's ONCE ids come from its name

**The problem.** [The first fence](bugs/interrupted-import-writes-late.md) took the ids from the source's address and replication id, or its file's path and first megabyte. But an import is mostly run again
*because* something changed: the source restarted, failed over, or was saved anew. Then there was no fence, and a late piece of the first run doubled the elements of a list. If the ids could not be
taken over, the import only warned. Both stood in the known issues.

**The choice.** The ids come from `--name`. Its default is the source's slots, since that is what two imports must not share: it stays the same through a restart, a failover and a new file, and differs between shards.
A file does not tell its slots, so it counts as a whole server. An import that cannot take its ids over stops before it has changed anything.

| also weighed, not built | why not |
| --- | --- |
| A name from the slots that a file's keys use | It changes with every key that is added, which is the old fault |
| An id for each slot, so that any two imports that overlap meet | 16,384 ids, which are never freed, for each of five lanes |
| One id for all imports, where an overtaken one takes a higher number and goes on | A write that is in doubt while another import moves the window gets `STALESEQ`, and its fate is then unknown. One failover would end most shards' imports |
| A deadline in each write, which the next import waits out | It needs no names for dead imports, but does not end a live one, such as the follower of a deposed primary. It also needs a new logged term |

**Details that mattered.**
- A clock that had gone back made the first number too low. The import now doubles its step until ONCE accepts a number, and then jumps once more, since the accepted one may lie just above the old run's, inside its window.
- Without `--name` it also takes over the ids that 0.4.0 would have used for this source, so an import that 0.4.0 began is fenced as well as it was.
- The check for an empty cluster came before the fence, with the whole rehearsal between them. It is repeated behind the fence.
- `STALESEQ` has two meanings for a resent transaction: its replies were too large to keep, or another import has passed it. The old code went by whether it was the first attempt, so after a node's restart
  an overtaken follower blamed its command. It now runs an empty transaction under its next number, which only an overtaken import is refused.
- The slots are asked of every live source now, unless its user may only do what a replica does. Such a source counts as whole.

**Cost.** Twenty empty writes at the start, where there were five. Files or whole servers that are imported at the same time need a name each; without, the earlier one ends and says so.

**What the name cannot know.** A live shard and its file have different default names, as has a shard whose slots have changed. At first the manual said to give the printed name then, which is no fence.
Now the cluster keeps the default names (`LOCKSTEP IMPORTS`, one record among the ids), and an import also takes over each whose slots it writes to. For a file those are its keys' slots, so a dead shard's file does not end the other shards' followers.
Also weighed: a watch on a key that every new import touches, which needs no names, but other imports' deletions would keep spoiling a watch of a missing key; and probing ONCE for an id for each first slot, which misses a shard that has lost that slot.

**Tests.** `tests/test_import_again.py`, and `test_shards_are_followed_side_by_side`.
