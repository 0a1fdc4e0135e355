# Other keys' removals spoiled a watch that was left behind on an absent key

Found by: a checker of the promises, once after all members were killed, and then by a tester of the core (a model). After 10,000 deletions of other keys, 18 of 20 such transactions got `EXECABORT`.

**Cause.** [The earlier fix](other-removals-discard-a-watch.md) renews a transaction's own watches from a list in its node's memory. A watch that is left behind is judged in apply, which still asked the table of 8,192 slots about the whole minute.

**Fix.** From behaviour 5, apply notes the last removal of each key that the watch table lists, and a watch of such a key goes by that alone. It is replicated and rolled back as the catalog is. So the strict and cluster ports' own watches are exact too, also during their round of the log.

| option | why not |
| --- | --- |
| The sender renews the watches that it meets | Its list is gone after a restart, which is just when watches are left behind |
| Mark watches from an operation's events | Every write would have to make events while any client watches |

**Cost.** A lookup for each removal while the table lists keys, and up to 3 MB.

**Test.** `WatchLeftBehind.OfAnAbsentKeyGoesByThatKeyAlone`.

**What stays.** A flush of over 256 keys, which notes none of them: finding out whether a watched key was among them takes a disk read for each. The plain port has no table.
