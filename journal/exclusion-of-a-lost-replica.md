# A zone is lost, and then one replica restarts

The design was checked in two models and tried on release 0.4.0 before [it was built](#what-was-built).

**The decision: exclude the lost zone's data nodes, and not its replica.** While a replica is absent, the leader drops silent nodes after 5 s
instead of 300. That needs no new message, record or rule of recovery.

## The problem

Replicas A, B and C run in three zones, with two data nodes in each. Zone c is lost, and the rest serve on. Then B restarts, and all reads and writes stop.
The case `outages/zone-lost-then-replica-restarts` shows it on 0.4.0: 30 s later there is no leader, and the `remove-node` that `status` advises needs one.

B may be on an old disk, and B and C alone may have held an acknowledged entry. So a [recovery](recovery.md) needs every replica, or else every member node as a witness
(`missing_witnesses` in `raft/campaign.cc`). Zone c has some of both.

Our first guess, which gave this file its name, was that the log must exclude C, so that the replica that keeps running is known to have everything. We saw the simpler way only on asking why the case
waits 30 s. After 300 s the fault is gone, because the lost nodes have been dropped and are no longer witnesses. The recovery does not wait for C. It waits for them.

## The model

`dev/models/recovery.cc` searches all states within bounds, breadth first, so each counterexample is a shortest one within its bounds. A rule is broken if a leader lacks an entry that a serving node
has seen, in whichever order the two come. It has elections, recoveries, rejoins, restarts on any old disk, restarts of nodes, drops, joins, admissions, and entries that reach a node late or skip others.
It has no timers, and no step is ever forced. So every partition is covered, and a lost zone's return at any moment.

Bounds are written as replicas/nodes/entries/restarts. Entries count all branches together, and each election takes one. States that differ only in the order of the replicas count once, except under exclusion.
`build/dev/models_test` prints counterexamples, and `MODEL_BOUNDS="5 2 3 2"` makes its first test search further. A leads at the start, and the nodes are 0, 1 and 2.

## The options

| | a recovery may go on without the lost zone if | result | bounds | states |
| --- | --- | --- | --- | --- |
| 1 | the candidate is trusted | broken in 6 steps | 3/2/3/2 | 155,106 |
| 2 | most member nodes testify | broken in 6 | 3/3/2/1 | 14,057 |
| 3 | the candidate is trusted, and the absent replica's exclusion is committed | broken in 10 | 3/2/3/2 | 6,903,731 |
| 4 | as 3, and a serving node has seen the exclusion | broken in 9 | 3/2/3/2 | 4,908,849 |
| 5 | as 4, and the replica counts again only once both others have committed its return | safe, but causes a new outage | 3/2/3/2 | 8,662,599 |
| 6 | the candidate is trusted, and has the whole log of a replica that told it that it stops | broken in 7 | 3/2/3/2 | 549,905 |
| 7 | as 6, and one serving member testifies that it knows of no later epoch | safe, but only for clean stops | 3/2/3/3 | 5,720,349 |
| 8 | the restarted replica's [memento](bugs/former-set-takes-up-the-log.md) vouches for its disk | not modelled | | |
| 9 | **its nodes were dropped, and a witness has seen that** | **safe; chosen** | see below | |

The counterexamples follow. "Goes back" means a restart on a disk from before the story.

1. B is elected and logs entry 1. A stores it, and B commits it. A goes back. C, which is still trusted, recovers with A. A node serves entry 1.
2. The same, but A recovers with C and the nodes 0 and 1. Node 2 serves entry 1. One node is enough to acknowledge a write, so a majority proves nothing. To wait for
   most nodes at every write would mend that, at the price of a further round trip between zones. We did not model it.
3. A logs B's exclusion, and commits it with C. A goes back, and recovers with B and all nodes, none of which saw the exclusion. A and B commit entry 2. A goes back again. C, which still relies on the
   exclusion, recovers with A. A node serves entry 2.
4. A logs B's exclusion, and commits it with C. A logs its end as entry 2, and commits that with B alone. A goes back. A node serves entry 2. C recovers with A.

For option 6: B says farewell to C and restarts. B recovers with A and all nodes, and they commit entry 1. A goes back. C, which still relies on the farewell, recovers with A. A node serves entry 1.

### Why not 5

It is safe because nothing is committed without A while C is excluded. So let zone c be cut off, and let the fault then move to zone a as c returns. B and C are a trusted majority, and serve at once today.
Under option 5 they commit nothing until A returns, which breaks the promise about the loss of any minority. This is reasoned, since the model checks safety only.

Nor can B and C end the exclusion by themselves, for counterexample 4 is just that. A lease could let them, but safety would then rest on clocks. Option 5 also needs two new records, which
would end a replica of 0.4.0, and another rule for five replicas. It has one advantage, which is that it needs no node, and so survives a restart of B together with B's nodes.

### Why not 7 or 8

Option 7 does nothing for a crash. It also needs a new message and careful rules for when a farewell lapses, which the model's single steps make look easier than they are.
Option 8 does nothing after a reboot, in a new container, or on an old or empty disk. The memento would have to cover votes too, or two leaders could win one epoch.
Either would pass the case as it is written, and leave most of the fault. Either could be added later to narrow [the waits that are left](#the-waits-that-are-left).

## The chosen rule

The leader drops a node that has been silent for 5 s if

- some replica has been silent for 5 s too,
- at least half of the crew is *serving*, and
- `check_removal` agrees, as it must for any drop.

Safety does not depend on these conditions, since the model lets the leader drop any node at any time. It rests on three rules that 0.4.0 has already. A drop counts in a recovery only once a witness has seen it.
A node serves nothing past its own drop. And a dropped node serves again only once it is admitted, when no recovery can overlook it.

### Exhaustive search

| bounds | states | time | result |
| --- | --- | --- | --- |
| 3/2/3/2 | 1,395,644 | 2 s | holds |
| 3/2/3/3 | 2,939,998 | 6 s | holds |
| 3/3/3/2 | 7,241,670 | 15 s | holds |
| 3/2/4/1 | 14,959,750 | 42 s | holds |
| 3/1/4/2 | 6,781,466 | 13 s | holds |
| 5/2/3/2 | 11,124,268 | 31 s | holds |

Four entries are enough for a drop, a join, an admission and a recovery. The search finds each of these planted mistakes at 3/2/3/2. The first three were also tried with five replicas, and found.

| mistake | steps | the counterexample |
| --- | --- | --- |
| A drop counts once it is committed | 10 | A and B commit node 0's drop. B goes back, and recovers with C and both nodes. They commit entry 2. C restarts on a disk that ends at the drop, and recovers with A and node 1. Node 0 serves entry 2 |
| A dropped node serves on | 9 | A and B commit node 0's drop and a write. B restarts without the write. Node 0 serves it, and node 1 sees only the drop. B recovers with C and node 1 |
| A dropped node returns without admission | 10 | The same, with node 0's new registration in place of the write |
| A witness heeds older epochs | 6 | A and B commit entry 1. A goes back, and recovers with C and both nodes. Entry 1 then reaches a node |

### Random search

The model that came with the rule of recovery has what this one lacks: incarnations, the phases of a recovery, and messages that come late or twice. We changed a copy in two ways.
The leader always drops a chosen node that it cannot reach, where it did so one time in three. And each run that has room for the entries gets a new ending. A minority of replicas and one node are cut off, that node is dropped,
another replica restarts on a sound or an old disk, and the rest must serve again. Then the zone returns, and all must.

1,000,000 runs with three replicas and 500,000 with five broke nothing. Without the drop, the first run ends without service. Without the parts `shown-removals` and `admission`, a write is lost at the seeds 97,326 and 79,109.
The other options were not tried in this model.

### On release 0.4.0

`--drop-absent-after-s 5` gives the rule without its first two conditions. These are single runs, with all processes on one core and no delay between zones. But for the first two rows, the zone was lost 8 s before, and
the replicas were killed. Two replicas restart in turn, and the slower time is given. No run that came back had lost an acknowledged write.

| story | service is back after |
| --- | --- |
| the case, without the flag | not within 30 s |
| the case | 1.3 s |
| each replica returns on an old disk | 0.7 s |
| on an empty disk | 0.7 s |
| three nodes, old disks | 0.7 s |
| five replicas of which two are lost, old disks | 0.7 s |
| then the lost zone restarts, in those four stories | 0.2 s, at all nodes |
| no restart: zone c is paused, and wakes as zone a is killed | 0.4 s |
| **a replica restarts 1 s after the zone is lost** | not within 20 s |
| **a replica restarts together with its zone's nodes** | not within 20 s |

## What is only reasoned

**Five replicas.** The rule never counts replicas. If the lost zone had two, one restart needs a recovery, as with three. If it had one, it takes two restarts.

**0.4.0 during an upgrade.** `Remove` is its own entry, and only the leader's timing changes. So any mix is safe, and a replica of 0.4.0 gains from a drop that a newer leader made. Under a leader of 0.4.0 the drop
still takes 300 s, so an operator who has lost a zone should restart no replica until `status` shows its nodes as dropped.

**Neither model has** trimming, barriers, or changes of the set of replicas. The simulator already drops nodes after 1.5 s or 3 s in some of its runs.

**What a drop costs** now comes after 5 s, while a replica is absent:

| cost | answer |
| --- | --- |
| A node that was only paused opens its copy again, with a cold cache | Accepted. It is why nodes are not dropped early while all replicas answer |
| A dropped node needs a serving member, or every replica, to be admitted. If all other nodes die too, it waits where today it would serve | Accepted. It takes the loss of half of the nodes and of a replica |
| `--skip` waits only for members, and an absent one may have the only record of what it answered | Hence *serving*, where other drops ask for *running*. Nodes that wait to skip do not serve |
| An absent node of the older release no longer holds back the switch of behaviour, nor does its `--disk` limit the cluster | Accepted, and to be documented. It must be upgraded, or given room, before it returns |

A new entry that suspends a node as a witness but keeps its seat would spare the first and the last two. To the model it is a drop. But a node of 0.4.0 would ignore it, which is the second planted mistake, and a replica of
0.4.0 would end on it. Every place that asks who is a member would have two answers. It is worth building only if those costs turn out to hurt.

## The waits that are left

- **The replica restarts before the drop.** The survivors then see what they see in counterexample 1, where a lost node has acknowledged a write that none of them has. A shorter delay narrows this, and cannot close it.
- **A node restarts together with the replica,** as when a machine that runs both reboots. That zone has then forgotten everything, and may just have served with zone c while zone a was cut off. No rule
  can let b and c serve without a, and also a go on with such a b, unless it has clocks or a memento. Option 5 gives up the first, and we give up the second. Restarting the two one after the other avoids the wait.
- **The lost zone had more than half of the nodes, or leaves only one.** No drop is allowed then.

For these, `status` must name one command that works. That is `lockstep recover`, which is not modelled.

## What was built

**The early drop** is the chosen rule, in `MemberManager::drop_absent`. The model needed no change, since it lets the leader drop any node at any time. The case now has service back after 1.3 s, with all 8,866 acknowledged writes (one run).

**`lockstep recover`** tells the replica with the best log that no running replica's disk has gone back. For 5 s, or until it is trusted, it then recovers without witnesses, provided that the voters not known to have lost entries are a majority,
and that no node in touch is ahead. If the operator is right, that is a plain Raft election. The plan was to hear the witnesses that are in touch all the same. But the check that none is ahead has asked them already, so the step is
skipped, as it is when every replica votes. The order outlasts the 8 s for which a replica on a rebooted machine stands in no recovery.

**The order skips epochs.** At first it raised the epoch by one, like any recovery. But let zone b sleep through a recovery of a and c, and let a be put back from an earlier snapshot. Then only the lost zone knows
that epoch, and the order used it again. With real processes, the returning replica kept its own entries, whose stamps matched the leader's, and a new node that replayed them served other data than the rest.
A fixed step, as `rebuild` had, fails in the same way if the forgotten recovery was ordered too. So both commands now add 100, and one for each second since the last entry that is kept.
`OneThatReturnsAfterAnOrderGivesUpWhatASnapshotLacked` fails on all of 200 seeds without the step. Two forgotten orders within 100 s, or a clock that is far behind, could still defeat it.

**The order is remembered.** A review of that step (by a model) found it sound, but not enough. A log takes every entry below its base for one of its own, unless a rebuild gave it up, and an order left no such record.
So a node of the lost zone was refused only until the log had been trimmed past its copy. After that it was let in, fetched what had changed since its position, and kept the writes that had been given up.
With real processes, a strict read there found a key that the other nodes lacked. The first entry of an ordered recovery now counts among the rebuilds, though the members keep their seats.
`test_a_node_with_writes_that_recover_gave_up_is_refused_even_once_the_log_is_trimmed` shows it. A replica of 0.4.0 does not make that record.

**The order also admits nodes.** After a reboot a node cannot show that its earlier process has ended, so it waited for a running member or for the lost replica, even once the log had a leader.
The operator had to remove that replica as well. Admitting such nodes unasked would be wrong: if they are clones, their originals can bear witness for a log that lacks them.
But the operator's word, that each is on the directory on which it last ran, rules that out. So for 10 s the order admits new starts of members, and it can also be given to a leader.

**`status`** names that command only where it would be taken, and advises `remove-node` for a silent node only while there is a leader.

**Tests.** `lost_zone_test.cc` has three zones 30 to 80 ms apart, under load. One is killed, loses power, is paused or is cut off. Then the other replicas restart on sound, old or empty disks, or the zone returns around the drop, or the fault moves on.
Its six stories held on 2,000 seeds each. They fail without the early drop, and if an order lets an empty disk count.
Not built from the plan: the model's planted mistakes as planted bugs in the real code, and tests of `--skip` and of an upgrade with a zone down.
