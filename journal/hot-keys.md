# A returning node reloads its hot records

**The problem.** A node that restarted, caught up or joined again began with an empty cache. Each of its hot keys then cost a disk read, about 1,300 bytes, while a client waited.

| option | covers | |
| --- | --- | --- |
| Keep the cache when joining again | only a pause that the log still covers | The copy goes back to its checkpoint, so every changed record would have to be found and undone. Not built |
| Save the values too | a clean restart | A second copy of data that could be stale. Not built |
| **Save the names, and read the records as any cold read does** | a stop, a crash, a pause and a catch-up | Chosen: one mechanism, and it cannot give a wrong answer |

The list has the main queue, and then the other records that have been used [more than once](bugs/hot-list-is-full-of-loaded-keys.md), newest first. It takes at most a 64th of the memory, and 64 MB, so a node of 256 GB gets back only its hottest few million records.
It is written when the copy closes, and every minute in which the cache has had a thousand misses. Records are read 128 at a time, until the cache is nearly full.

**Result.** With 10 MB of hot keys in 200 MB, a hot key took 31 to 46 bytes of disk reads after a restart or a pause, and a cold one 1,320.

**A side effect.** Three simulated tests restarted their nodes to make them cold, and failed. They now remove the file.
