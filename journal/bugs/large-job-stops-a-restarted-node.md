# A large job put a restarted node out of service

**Found by** a tester of plain use (a model). Three equal nodes held 300,000 small keys, a cold read took 1 ms, and one node had been restarted. A script or a `SORT ... BY` through another node then made it answer `LOADING` for 8 s.
The same tester found that a script which prunes finished jobs got `TRYAGAIN` on an idle cluster.

**Cause.** Both came from one guess. To spare a large job its second run, its preflight was cut short if its own node had all the data in memory. The write then had no list for the rest of its records, and a colder node read those one by one.
Since other caches were unknown, the cut was hedged: it came only at a million units, unless the job had met few records. That was too soon for a job of two million, and too late for a warm cluster.
BullMQ's pruning of 40,000 jobs has just under a million. It ran dry to its end, and was refused after 1.25 s, while 60,000 and 80,000 were cut short and got through.

| option | verdict |
| --- | --- |
| Never cut short | Safe, but every job of over about 0.8 s would be refused once, and job libraries do not send again |
| Let the cold node run on cold, to find its records side by side | It cannot follow a chain, and the log would wait for its runs |
| Keep each node's warmth in the replicated state | A change to the checkpoint, and entries whenever a cache changes, for something that few writes need |
| Let a cold node object in the write's turn | The preflight would have to begin again, and the turn be given up |
| **Ask through the log, and go on with the preflight meanwhile** | Chosen. Only this was built |

**Fix.** Once a preflight has shown that its write is heavy, a warm node says `Warm` and asks, and each other warm node says so too, at most once a second. The preflight is cut short as soon as all have. Silence counts as cold, so a node that is down or behind gets its list too.
The hedge is gone, with the guess from the records met for each unit. Under behaviour 5, whose nodes would not know the word, only a lone node cuts short.
A try that follows an abandoned preflight is still cut short without asking. But it now needs a whole list of one that began with the same records, where any of the same script did before.

**Two more causes** showed only in a queue's second pruning, which was still refused. Nothing was cold, yet the preflight had missed.
BullMQ tries five absent keys for each job, and once the store had data, its filters passed about 1,500 of 200,000. Any miss ruled out the cut, and made both the preflight and the logged write run twice.
Now a miss does not matter if all nodes are warm. And a sliced operation takes a key for absent if its whole space is in memory. A first form did that for every transaction, in `Cache::admit`. It was dropped unbuilt, since a live one changes those counts as it runs, also while it is cold.

**Measured,** on a machine with a load of 70 to 90, so the times are long. The restarted node refused no read in the tester's three cases. The two largest jobs ran after 3 and 4 refusals, as on any cold data.
BullMQ 5.81 with `removeOnComplete: {count: 100}`, on three nodes:

| finished jobs | before | after |
| --- | --- | --- |
| 20,000 | 1.2 to 1.5 s | 0.55 s |
| 40,000, on a new cluster | | 1.0 s |
| 40,000, after another pruning | `NOTRUN` after 1.2 to 1.3 s, 3 of 3 | 1.0 and 1.2 s |
| 60,000 | `INDOUBT` | `INDOUBT`: the one run takes over 1.8 s |

**A third cause** showed when the system test failed beside other users of the disk. The restarted node then made only 16,000 to 35,000 reads a second. The turn waited 3 s for it, as for any straggler, and it read the rest during the write, and lost its lease.
So the fix had held only on a disk that reads the whole list in about 5 s. Now the time for a node that says that it is still reading counts a tenth. The price is that a node with a failing disk can hold up heavy writes for 30 s, and then none for a minute.

**What stays.** A node is cold after a restart until it has read nearly all its data, so such a cluster runs large jobs twice, like any whose data exceeds its memory.
There a pruning that takes over 1.2 s to run dry is still refused. A list ends at 8 MB. A script that has left its plan on a warm node is tried once without its filter, so a colder node reads the records that differ by itself. Asking there would send such a script to a quiet preflight, for which a large one is too long.

**Tests.** `JobBesideAnotherNode.*`, `ALargeWrite.ReadsNoDiskForAbsentKeysWhileAllIsInMemory`, and in `tests/test_large_jobs.py` the restarted node and the pruning.
