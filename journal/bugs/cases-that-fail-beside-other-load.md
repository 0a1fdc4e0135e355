# Four cases that fail beside other load

Found by: a run of the cases of 0.5.0 beside other load (a model).

They were run on four cores of a machine whose load was 50 to 80 on 32. None was mended then.

**`outages/paused-node-keeps-its-cache`** failed in three runs of five. A node that joins again serves at once, and [reloads its hot records](../hot-keys.md) in the background, while the case counts all that the process reads. In the traced runs the list had some 33,000 names for 10,000 hot keys, and the reload took 0.5 to 2.2 s.
The case takes a median over about a second of reads, so it fails when the reload is slow. We tried listing only records that were used since their last pass through a queue, and reading 1,024 at a time until the node serves.
The list stayed as long, for a cause that we did not find, and no reads came before service. Both were undone. The cause was [found later](hot-list-is-full-of-loaded-keys.md).

**`bounds/pipeline-on-large-cold-fields`,** and `one-hdel-of-large-cold-fields` with the same set-up. It held once, after 131 s, and twice ran out of its 165 s. In a traced run the 1,000 writes of 4 MB that come before the pipeline took 132 s.
Each node used 36 s of processor time for them, 25 of it in the kernel, and a profile was led by page faults, unmapping and copies. The first 100 writes cost 15 ms each, and 17 on 0.5.0.
So the case fails in its set-up, for want of cores. The likely cause of the faults is that a node with a full cache gives freed pages back at once, to keep within `--memory`, and takes new ones for the next copy of a value. Keeping them would weaken that bound, so we did not try.

**`bounds/long-digest-on-a-small-disk`.** It held twice, and once one node lost its lease during the last rewrites, after both digests had been dropped. That is what [starved merges](digest-holds-disk-space.md) did before. The run that kept the nodes' output held, so this adds no evidence.

**`stalls/work-limit-misses-large-members`.** It held twice, with bystanders waiting 0.3 and 0.7 s of the 2 allowed. The command runs up to the work limit, which is counted in units and not in time. So by reading, it fails where a node gets under a sixth of a core.

**`copies/donor-holds-its-index-twice`** was run later. It held twice, on four cores and on one, with peaks of 55 and 56 MB of 64. Writing its 10 million keys took 50 and 98 s of the 165 allowed.
On two cores shared with other work it ran out of time before the second node had started, so in its set-up. An earlier run had ended with "the server closed the connection". That did not recur, and its output was not kept, so its cause is not known.
