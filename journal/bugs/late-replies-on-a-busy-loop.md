# Writes were answered after 2 s at the end of a large job, and on a slow node

Found by: the check of the promises (P22 in `large-jobs` and `slow-node`, seed 47113). The examples that it printed came after 2.2 s in the first, and 2.0 to 2.1 s in the second.

## The end of a large job

We sampled the loop during each long wait of `INFO`, while a script overwrote 300,000 keys on a full node of 256 MB. Installing the changes took 147 ms. Just before it came five turns of 105 to 209 ms, all spent evicting.

[Eviction gives up](eviction-circles-pinned-items.md) after a pass that meets only pinned items. But a few items that were in use lay among them, and lost one credit in each pass.

**Fix.** While seven eighths of the items are pinned, use earns no further pass. The pins are also prefetched.

Installing is still one turn. To slice it, loads, checkpoints, eviction and snapshots would all have to be safe beside half a write, which we did not try.
Instead, once a heavy write has run for 2 s, writes that wait behind it are refused sooner, by a quarter of its further time, so that the pause does not carry them past their deadline. That part has no test.

## A slow node

Deadlines left 200 ms for being noticed. A node that runs for 3 ms in each 100 loses up to 100 ms in reading a request, and as much in each further step.

**Fix.** `Lateness` takes the median of the last nine periods between sweeps. Deadlines come sooner by six times its excess: by up to 0.5 s for a write that waits, and 0.25 s for one in the log.

**Cost.** Such a node gives `INDOUBT` after 1.55 s, where the reply might have come by 1.8.

**What is left.** In one further run of each, `large-jobs` held, but `slow-node` still had 52 late writes, some after 2.45 s. That run had three cores, 96% busy, where the first had five. We did not trace it.

**Tests.** `Cache.NorDoesItGoRoundThemToWearDownAFewThatAreInUse` and `Lateness.ANodeThatSeldomRunsStillAnswersAWriteInTime`. Both failed without the fix.

## Later: a quarter of a second was too little

Of three further seeds of `slow-node`, one had two `INDOUBT`s after 2.2 s, both sent in the first second of the slowness. A write in the log could be given up only 0.25 s sooner, since one that admission held had to be refused there first.
[Admission now goes by the same haste](slow-node-keeps-its-clients.md), which may be 0.6 s and grows by 0.25 s a sweep. Such a node so gives `INDOUBT` from 1.2 s on.
`Lateness.AlsoIfItReadsTheWriteLateAndItsDeadlineJustAfterATurn` shows it. Asking the kernel when a request arrived was [built later](request-ages-in-its-socket.md).
It did not mend all: on four cores that were 99% busy, that seed then had 4 late writes, of which we saw three, after 2.2 to 2.3 s. The node then took 0.6 s just to close a connection (`Lateness.KnownFault...`).

The pause at the end of a job now has a test that is expected to fail, `test_a_write_is_answered_in_time_as_one_of_millions_of_keys_ends`. With 8 million keys, under a raised work limit on busy cores, another write waited 9.8 s. In another run the node answered `CLUSTERDOWN`.
