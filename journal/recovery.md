# Old and empty disks

## The problem

If A and B saved a write, A is down and B returns on last week's disk, then B and C are a majority that never heard of it.
B cannot tell. Waiting for all replicas after any restart is safe, but two of three must work. The rule that we were
given asks the data nodes, since only they acknowledge writes; [docs/log.md](../docs/architecture/log.md#old-and-empty-disks) states it
as built. It came with a model that had been searched at random, without timers, trimming, barriers or changes of replicas.

## What had to be added

| question | answer | why |
| --- | --- | --- |
| When does a node drop what it has applied? | Never: it gets no entry until its admission is committed. | The rule lets it apply early and undo. One round trip at a start is cheaper than an undo path in the state machine. |
| A witness reports an entry below the candidate's base. | It counts as held. | Only checkpointed entries are trimmed, and those were seen. A deposed leader must therefore ignore reports whose last entry it does not hold, or it would trim a dead branch. |
| A node skips entries, by a snapshot or a slow link. | It delivers nothing past the gap until a replica vouches that it is still a member. | Its own removal could be in the gap, and a removed node is not asked to testify. |
| A backup reads the log. | It gets only what some node has reported seeing. | It is no witness, so recovery could drop what it had copied. |
| A late copy of a dead process's registration arrives. | A registration names the incarnation that it replaces. | Otherwise it would unseat the live process. |
| A voter needs minutes to copy the log. | It counts for check-quorum at once, and for commits only when trusted. | Otherwise the winner steps down before any voter is trusted. |
| When to recover? | At once if all answer. With witnesses, after 700 ms. | The absent replica may be trusted and merely slow, and a recovery takes trust from everyone. |

## Beyond the rule's assumption

The rule assumes that only a minority has gone back. As first built, two replicas on empty disks and one that was behind
were "every replica", skipped the witnesses, and reused positions that nodes had applied: silent drift, from the most
natural thing for an operator to do. Three guards now turn that into a wait:

- A replica that began empty, or was cut at damage, says so until it is trusted. A majority of those needs witnesses.
- No candidate stands while a node in touch has an entry that it lacks.
- A node names its last entry when it joins, and a log that lacks it refuses the node.

The first guard was at first a flag, and that was too blunt. The whole-system simulator left a bit flipped in one
replica, later flipped one in another, and cut the power: the third log was whole, but the cluster waited for good. A
damaged replica now records the highest entry that it could still read beyond the damage, and is no obstacle to a
candidate that has as much ("Route round slow relays, and recover from one sound log among damaged ones", 5443fcb). When
both copies of an acknowledged entry are damaged it still waits, and `lockstep rebuild` goes on from the nodes.

For `rebuild` we considered a new cluster id and a full copy to every node. Keeping the id, and telling forked copies by
the term of their last entry, lets nodes stay up and copy only what differs.

## Evidence

- `src/raft/core_test.cc` scripts the four histories that broke earlier drafts of the rule. Removing the matching check
  from the core made each fail.
- `src/log/faults_test.cc` runs real replicas and clients under cuts, pauses, crashes, power loss, wrong clocks, and old,
  empty and corrupt disks. It finds both planted bugs, voting from an old disk and acknowledging before fsync, in the
  normal test run. Of the first 32,500 other seeds one failed, on [log time](log-time.md). The
  changes in [failover.md](failover.md#hops) came later; 4,000 seeds passed after them.

## A former set of replicas

One seed in 3,000 lost entries that a node had applied. As we read its log, a replica was away while a fourth was added and another
removed. The removed one was emptied and started again, a third went back to an old disk, and all lost power. Those three were the whole
former set, so they recovered without witnesses, though only one current replica had lost data.

Our first fix made a removal wait while too many of the replicas that stay were away. It covered one add and one remove. `chains_test.cc` then
made 3 to 10 random changes with replicas away, cut all power, and brought back a minority on old or empty disks, with the removed replicas
running too. In 30 of 200 seeds a former set took up the log: nodes diverged in 18, and in 12 the cluster hung.

| option | verdict |
| --- | --- |
| More conditions on each change | Cannot be enough. A replica dies and is replaced, a second is moved and emptied, the third goes back: no step could have been refused |
| Every replica that stays must store a change before the next | With two of five dead, neither can then be replaced |
| Witnesses whenever a voter is empty | After a power loss no node is a witness, so one new disk would need an operator |
| Always hear half of the nodes' disks | Complete, but sound replicas would no longer come back with one node of three, or with none |
| **Hear half of the nodes' disks when there is a sign of an old or empty disk** | Chosen (`raft/succession.h`) |

Only the last was built. It needs no new message. A change ends when a majority of the nodes has checkpointed past it, which is the trimmable
position, and a restarted node already names its checkpoint's last entry when it calls. A replica whose `--log` is newer than its disk says so as
a loss of nothing, which 0.2.0 ignores. The first fix stays, and now also keeps four replicas from becoming five while one is away, since two old disks
are then allowed. 600 seeds pass.

The price: after all replicas restart with no node running, the log has a leader 0.7 s later. With an empty disk among them it has none until half of the nodes run.

A whole former set on old disks with old command lines, which nobody reaches, cannot be told from a cluster that lost power. Nothing could tell it.

## A lost replica that turns up after a rebuild

The manual used to forbid it. A test showed two faults. A replica that had trimmed past the point of the rebuild took every entry below its base for
held, and acknowledged entries that it did not have. It now discards its log when the leader has a later term there. And before it got that far, it told
a node that it had been replaced, judging by the members of the history that was given up. It now judges no node that has seen a later epoch than its log has.
