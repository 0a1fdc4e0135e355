# A node skips only what crashes every member

## The problem

`--skip` on a node took any operation. If some node had got past it, the writes behind it had been answered, and a replay on other data had to give each the fate that it had had. Twelve entries of this journal
patch that: [fences](bugs/node-skip-loses-other-writes.md), [notices of refusals](bugs/skip-changes-which-writes-find-room.md), [of watches](bugs/skip-decides-watches-anew.md), [of functions](bugs/skipped-function-flush-repeats-calls.md). Three losses
[remained](bugs/restore-skip-guesses-fates.md#what-stays), shown by expected failures: a pop that had found nothing took an element, a write in doubt that had bounced took effect, and a write that now passed the work limit was dropped in silence.

Every cluster paid for the patches. Each `OOM`, `NOSCRIPT`, failed watch and watch of a missing key took a second round of the log, every empty try of a blocking pop logged a notice, and a transaction that had run could get `INDOUBT`.

The flag exists for an operation that no node can get past. Behind such an operation nothing has been answered, so there is no fate to keep.

## How a node knows that the operation crashes it

| option | |
| --- | --- |
| write a marker, run the operation, and take a marker that is still there for a crash | a kill or a power loss looks the same. A hang needs somebody to kill it. And the operator must start each node twice |
| have the crash handler write the marker | the kernel's kill for lack of memory runs no handler, and nor does a hang |
| count a silent death only the second time | still a guess, and three starts |
| **run the node in a child process, and see how that ends** | |

A restore already did the last (`cli/trial.h`). The child says in shared memory when the operation is running, and a limit of a minute of CPU time turns a hang into a death. If the parent is killed, or the power fails, nothing is
remembered, so nothing can be mistaken. There is no new file, and the operator's steps are those of 0.4.0. The parent serves in the end, so signals and service managers see one process as before.

The trial is of one operation and not of its entry, and nothing at or behind it is run dry. Otherwise the crash of a later operation would be laid to a harmless one. Several operations are tried one after the other, since a node cannot reach the second before all have agreed on the first.

A node that survives saves a checkpoint before it exits. If only a dry run had crashed, the cluster is thus past the operation with nothing skipped.

## How the nodes agree

As in 0.4.0, by announcements and a horizon, but a node announces only what has crashed it. A plain skip with no reading ahead would now be enough for new logs. It was rejected: logs in which nodes of 0.4.0 have skipped must replay as they ran, and a
0.4.0 node beside a new one must reach the same data, so that way has to stay, and a second one would only add code. An operation that has a horizon is not tried again, or a release that has mended the bug would run it.

A member that crashes today may have survived yesterday, and one that survived may have been removed. So a node also refuses if the log shows that anybody got past: by an audit's finding, a fence or an old notice, or by the word that a node logs when it survives its trial.
That is no dead end, since what one node could compute another can, given that release or that much memory. This one rule replaces three for logs of 0.3.0: the vague fence, the estimate of room (`Scarcity`), and the search for a peer that is past.

**What stays.** Suppose that a node survives what crashes all others, answers writes, and loses its disk before its next audit, within 10 s. The others then skip. My first test of a removed survivor did just that, and failed. Those writes are applied once, but a refused one may be too. The log of that
history is the same as if the node had crashed with the rest, and no machine is left that can compute what it answered. A second round before each reply would tell the two apart, and could then only keep the cluster down.

We looked again for a rule that needs no second round. To refuse the skip once an operator has removed a member that had not announced is right here, and is the only rule that is.
But `test_a_node_goes_on_once_a_dead_member_is_removed` has the same log: the operation, a member that falls silent, its removal, and the others' announcements. The survivor's writes show nothing either, since a node logs writes before it has applied what is ahead of them.
There that rule would leave the cluster down for good, with no node able to pass the operation. So at first the removal stayed the consent. That was wrong: an operator removes a dead node to get the cluster going, and is never told what is at stake.
Now the nodes refuse, name the positions, and go on once those are [given up by name](bugs/drop-counts-as-consent-to-skip.md#a-removal-is-no-consent-either).

## What a restore needs

No notices. It [rehearses](bugs/restore-skip-guesses-fates.md) the true history, which shows each fate. They had mattered only if the operation crashed the restore as well, though the nodes had run it. A restore cannot tell that from a crash of all nodes, so it now
finishes, says that it does not know, and exits with 1. Before, it exited with 0 and guessed at pops.

A restore named the writes that passed the work limit on the kept data. It was silent about their siblings: an `HSET` that now met the old sorted set and failed, a `SETNX` that no longer set. It now compares the duds of both passes, and names every write that had an effect and has none.
One of our own tests had lost two such writes without a word.

Notices are still read, in logs of 0.4.0. The numbers of refused commands, which a record of `ONCE` kept so as to repeat a notice, are written only under behaviour 3.

## Tests

`tests/test_skipping.py` crashes real nodes with a preloaded library: by an abort, a kill, a spin and a sleep. `test_what_nodes_of_0_4_0_have_skipped_replays_and_restores_alike` has 0.4.0 skip in eleven stories, and compares digests with a new node's replay and with a restore.
