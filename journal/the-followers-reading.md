# The follower's reading

## The problem

A leader whose machine stood still with its clocks has no sign of it, so [every write waited for a round](bugs/frozen-leader-stamps-old-time.md) in which a majority told the time. That made five hops of three,
and 62 ms of 31 between zones 30 ms apart. [A node's word](bugs/witness-stands-still-with-the-leader.md) in place of the round had been shipped, and was wrong. The goal was 35 ms in every zone, with the same promise.

## The design

A node sends its proposals to the follower that feeds it. That passes them on with its *reading*: the latest that the time can be by its clocks, as in an answer to a round. The leader takes the later of that and its own,
and stamps at once if log time is within 75 ms of it. Otherwise it asks for a round, as before.

**Why it is safe.** A stamp is right if log time is within 75 ms of some true reading that was taken after the write was sent.

1. The follower reads its clocks after the proposals have reached it, and the leader after they have reached the leader. So both are later than the sending, however long any message takes and whoever is paused.
2. They are two replicas of the present set, and count only if two are a majority. So one of them is right.
3. Log time is compared with the later, and only rises.

The round proves no more than that. It is not what keeps a deposed leader from committing, and log time still moves only by the answers to beats. A follower whose clock is fast costs its nodes a round, and nothing else.

**Order.** A proposal that overtakes an earlier one of its node does not count, and is sent again only after 2 s. So the leader has a *lane* for each follower and one for all others. In one queue, the writes that wait for a round would hold up the rest,
and under steady load a follower's would never get ahead of them again. Each way that a node uses carries its proposals without gaps, so lanes need no order among themselves.

**Where to attack it.** Is there a way for a reading to be older than one of its proposals (`Uplink::flush`)? For one replica to count twice, or one that is not a member (`Sequencer::seal`, `LogClock::narrow`)? For a node's proposals to change lanes without being sent again (`choose_way` in `log_client.cc`)?

## Why the leader's zone keeps the round

A write from there has time for one crossing and back. So it must be stamped at once, and the followers must judge the stamp when the entry reaches them. The other zones have no time to wait for that verdict to come back by way of the leader,
since their own writes lie behind it in the log. So each follower must commit by its own verdict. `dev/models/stamps.cc` tries what can follow:

| a follower's clock is past the stamp | the shortest counterexample |
| --- | --- |
| The entry is applied, and only its reply waits | The leader stands still, and stamps. The key is there for all to read, with too early a deadline, and a resend under `ONCE` is told that all is well |
| The follower refuses it, and the leader withdraws it | The entry is merely late at that follower. The other has committed it, so the nodes differ |
| The leader withdraws it only once both have refused | The other has died, and may have committed it. The log waits for a dead replica, after a standstill of any length or one late packet |

If instead the leader keeps such an entry off its disk until a follower has borne it out, the leader's zone gets 31 ms and the others 62. So with one order and one leader, either that zone pays or the rest do. That is an argument and no proof for all protocols.
**So the goal is met in two zones of three.** Where one zone has no nodes, put the leader there. What could still help is to let writes that do not depend on the time go unchecked, and bounce at apply if they prove to.
But a fifth of the game's writes set a lifetime, and each would hold up its node's others.

The model passes the round and the reading, of three replicas and of five, and finds the fault in three mistakes: a reading from before the write came, the node's own reading, and two readings of five. It has one write and one leader, so it says nothing of lanes or elections.

## Options for carrying the reading

| option | verdict |
| --- | --- |
| The node asks its follower for the time, and sends that along | Five hops in one zone, as before |
| Proposals go straight to the leader, and a note through the follower | Not built. The same four hops, and a follower's stall or a large value would cost nothing. But every send is doubled, and the leader must match notes with proposals |
| **Proposals go through the follower** | Taken. It is the way that they already took when a shortcut failed |

## Results

`relay_bench --nodes 12 --bytes 180`, one seed each. "2 ms apart" is `--hop-us 900 1100 --sync-us 300 500`. Times are medians in ms.

| case | before | always through the follower | as it is | a follower's packets a second, in the same order |
| --- | --- | --- | --- | --- |
| zones 30 ms apart, 100 writes a second | 61.9 | 32.8 | **32.8** | 1,300; 1,200; 1,200 |
| the same, 50,000 | 63.8 | 35.1 | **34.8** | 4,900; 10,200; 7,800 |
| the same, p99, which is the leader's zone | 65.8 | 64.8 | 67.4 | |
| 2 ms apart, 100 | 5.7 | 4.7 | **4.7** | 1,400 each |
| 2 ms apart, 50,000 | 7.3 | 5.8 | 7.3 | 11,600; 19,600; 11,600 |
| 2 ms syncs, 50,000 | 7.3 | 6.7 | 7.3 | 9,500; 15,500; 9,500 |
| 2 ms apart, 50,000, `--costs` | 8.4 | 11.5, and a p99 of 73 | 8.9 | |

## What went wrong

**The work moved to the wrong machines.** We expected fewer packets, and the leader does have fewer. But a follower already sends each entry to six nodes, and now also took their proposals.
With `--costs` the slowest follower was saturated. Under a CPU quota it stalled for 57 ms at a time, which an existing test caught. We first let each follower stop its readings for five minutes when it was short of time. That is the commit before
"Go through a follower only where it has packets to spare".

| the sign of that | verdict |
| --- | --- |
| Its loop is busy for four fifths of a second | The simulator's loops do not count their idle time, so it was always so. Nor would it see packets that queue in the kernel |
| It limps | It mends the case of the quota, and misses the saturated machine, whose timers are on time |
| Three of its own barriers in a row take 10 ms more than twice its quickest | When the first of two saturated followers stopped, it committed faster, so the second got more entries, and writes took a second. It also took a longer path for load |

Each sign comes when the harm is done. So **the node now decides, by what the way would cost:** it goes through its follower if the leader is 4 ms away or more, or while there are under 400 entries a second. In both cases entries and proposals are far apart,
so a follower never has more packets than it had at full load before. That gives up a fifth of a write's time between near machines under load. Followers whose packets are cheap could bear it, and real machines should say whether that is worth an option.

**Two lanes made twice the entries.** Those with a reading were appended when they were sealed, and the others when their round came back. We knew, and took it for a small cost, until it made writes take 2.3 s on a saturated follower.
What a round releases now waits for the next entry, if the last batch had a reading.

**The way round a stall took the shortcut's place.** A node whose usual way is its follower may go round it by the leader, we thought. But a parent keeps one link without entries for each node, so the shortcut was lost for a second or more.
No test saw it, since each way still worked. It now goes by the other follower.

## Other waits on a write's way

We followed a lone write from socket to socket, and found no timer: every stage sends in the turn in which it is reached, and the two syncs run beside each other. So it is two round trips and a sync.
The rest is [spacing](way-of-a-write.md#shorter-waits), which begins only when another write is in flight. None of this has run on separate machines.

## What it costs

- A large value crosses one more link, whole, before the leader has it.
- A follower's stall now holds up its nodes' proposals, until they [go round it](../docs/architecture/log.md#the-relay-tree).
- A write that still needs the round waits up to 2 ms more, for an entry to share.
- A node that changes its way sends its unsettled proposals again.
- Where a hop takes under 0.1 ms the gain is next to nothing, and may not be worth these. That was not measured.
- Five replicas gain nothing, and nor does a member beside a leader or follower of 0.6.0.
