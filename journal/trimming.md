# When the log may be trimmed

## The problem

Release 0.2.0 trimmed to the checkpoint that a majority of the counted nodes had reported. Two histories then left
acknowledged writes on one disk of three:

1. The trimmable position never falls, and the trim comes later. A node that returned on an old or empty disk replayed the
   log and served, and the log then trimmed on the checkpoint that the node had before.
2. The leader began to count a node up to 100 ms after it served. A power loss in between let the first node trim alone.

59,000 simulator seeds had missed both. They were judged by what clients saw, and a client sees this only if the right disk
fails in the two seconds before the next audit makes every node checkpoint.

## Finding it first

`sim/cluster/invariants.cc` now checks after every event: *take away any minority of the members that have served,
including all that lost their data and have not served since; another member has a checkpoint from which the log goes on.*
A quarter of the seeds also begin with one node and grow. On the unfixed code, 26 of seeds 1 to 1,000 failed.
25 of those had grown, such as seed 32: the second history. Seed 430 is the first: a node starts again from position 0, replays and
serves, and the log trims through 52 with three of five nodes at 0.
The check's first version raised false alarms, in 6 of 800 seeds: a node that stops cleanly makes a checkpoint, reports it
and exits within one event, so the check never saw that checkpoint. We first suspected the fix.

## Options

| option | for | against |
| --- | --- | --- |
| let the trimmable position fall | no wait at a start | followers hold it too, and a new leader cannot know what each has heard; does nothing for the second history |
| tell nodes the trimmable position, and serve once past it | most restarts need no checkpoint | needs a new field, which relays of 0.2.0 cannot pass on; a new leader knows only a lower bound |
| trim only as far as `checkpoint_wanted`, and serve once past that | no new field | every election must make every node checkpoint; no protection under a leader of 0.2.0 |
| count every admitted node | simple | joiners that are fetching, or have died empty, fill the log |
| **report a checkpoint, then checkpoint the answer's position** | no new message, and it closes the first history under a leader of 0.2.0 too | one checkpoint before each start serves, two on an empty disk |

We chose the last (`feed/trim_gate.h`). The leader withholds only those barriers that may carry a newcomer's report, and
only until the `Hold` is committed, so a crowd of joiners delays no lease by more than one commit. A joiner is still counted
only once it has a copy. Under a leader of 0.2.0 the second history stays possible for those 100 ms, so upgrade replicas
before growing a cluster.

Removals had the same gap: two copies were enough, though of five remaining nodes two are a minority. A removal now needs
copies on half of those that stay, and asks for the checkpoints that it lacks.

With the fix, the same 1,000 seeds pass.

## A third history

A later search found one more, in 1 of 600 seeds. A node installed a peer's checkpoint and reported it, and the log trimmed on
that. The node was still collecting older entries for its tail, was told that they were gone, and began to replace the very copy
that the log now relied on. A node whose copy reaches the log's start now just reads on from there.

`OneKeepsAFetchedCopy...` fails without that, as `TrimmingWaitsForTheSlowCheckpoint...` does without the pause below.

A node whose disk failed to keep that tail replaced its copy too, and now also reads on. It reads from the last entry that it has queued: from the
last that it had applied, it would have queued some twice, and stopped on a check.

## A removal that never came

One seed in 4,000 waited in vain to remove a node. Two of three nodes made a checkpoint every 80 ms and the third every second, so the log
trimmed on the first two, one of which was to go. Whenever the third had caught up with the trimmed position, that had moved on. Trimming now
waits while an operator's removal does. It does not wait for the dropping of an absent node, which may be put off for as long as a copy takes.
