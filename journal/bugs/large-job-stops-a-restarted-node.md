# A large job put a restarted node out of service

**Found by** a tester of plain use (a model). Three equal nodes held 300,000 small keys, a cold read took 1 ms, and one node had been restarted. A script or a `SORT ... BY` through another node then made it answer `LOADING` for 8 s.
The same tester found that a script which prunes finished jobs got `TRYAGAIN` on an idle cluster.

**Cause.** Both came from one guess. To spare a large job its second run, its preflight was cut short if its own node's cache was full of the data. The write then had no list for the rest of its records, and a colder node read those one by one.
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

MEASURED

**What stays.** A node is cold after a restart until it has read nearly all its data, so such a cluster runs large jobs twice, like any whose data exceeds its memory.
A list ends at 8 MB. A script that has left its plan on a warm node is tried once without its filter, so a colder node reads the records that differ by itself. Asking there would send such a script to a quiet preflight, for which a large one is too long.

**Tests.** `JobBesideAnotherNode.*`, and in `tests/test_large_jobs.py` the restarted node and the pruning.
