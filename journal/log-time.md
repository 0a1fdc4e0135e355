# Log time

## The problem

Keys expire by the time stamped on entries. One stamp from a wrong clock would expire every session for good, a key may
be at most 0.25 s early or 2 s late even after an outage, and a key once seen dead must stay dead.

## Choices

The nodes' voice, described here, has since been [taken out](bugs/one-wrong-clock-expires-keys.md), and [two clocks that disagree](bugs/two-clocks-that-disagree.md) now make writes wait.
The node's wall clock has no part any more either: [every write waits for a round](bugs/frozen-leader-stamps-old-time.md).

**No ticks.** The first design wrote an entry every so often to keep time moving. That costs an fsync on three disks and a
wake on every node for ever, and positions would never stand still. Barriers carry the time instead, and a node that
needs it in the log proposes something.

That moves a promise onto barriers: no later entry may be earlier. Two things follow. While an entry is in flight, a
barrier gives that entry's time and not the present, since the entry may be a PERSIST stamped just before a deadline. And
the heartbeat that confirms a barrier carries its time to a majority, whose votes carry it to the next leader.

**Only a majority moves time, but any one clock can make a write wait.** A key dies early for one of two reasons: log time is ahead when it is
looked at, or it lagged when the key was set. The two have different cures, and neither needs to know whose clock is wrong.

- *Ahead.* A message proves that its sender's clock has reached the time in it, however late it arrives. Log time is at least what a majority has
  proved, and at most 125 ms more, which covers a heartbeat's interval and a usual delay. The leader's clock only places it in between. No jump,
  drift or election can put it further ahead, and while no majority is heard it stands still.
- *Lagging.* Log time may then lag by a delay, which is harmless until a write is stamped with it. So a write waits until log time is within 75 ms of
  the leader's clock at its arrival, and of its node's wall clock at its sending. If one of those is wrong, the wait ends when a majority has answered
  a round that began after the arrival, since such an answer was read after the write was sent. A wrong clock costs a round trip, and nothing else.

Together that is 200 ms of the 250 promised. The node's clock is needed because a leader that stood still, while a delay began or its followers were cut off, has no
other sign of it. With right clocks no write waits until the nearest majority's answers take over 150 ms one way; at 400 ms it waits 200 to 250 ms.

**Each machine has a second clock.** Two replicas are a majority only together, so one slow wall clock would stop time while the third is down. A
machine has therefore reached a time if its wall clock has, or its *reckoning*: log time as it once heard it, carried on by its monotonic clock.
A reckoning is raised to a leader's word only as far as the wall clock agrees, or else to the word less 125 ms. Without that, a leader with a fast
clock would hear its own lead come back as proof, and gain 125 ms in every round.

**The nodes are the third voice.** Two clocks that run at different rates do not say which is right. So every node's report now has its reckoning, and what
a majority of the nodes has reached counts as one more machine. Their wall clocks do not count: nobody is asked to keep them right. A node on the host of
one replica does not vote, or one resumed virtual machine would be a majority.

**Wall clocks have the last word downward.** If a majority was ahead and is put right, the reckonings stay ahead. So time also waits, or runs a tenth slow, while a
majority of wall clocks is behind it by more than each answer's round trip.

A monotonic clock that is set back would stop every timer, so the loop takes such steps out. 0.2.0 cannot read a longer message, so a follower whose wall clock is slow
sends its reckoning as a `Vote`, and the nodes' times travel as extra `Vitals`. It ignores both.

## What was tried before

The first design let log time run on the leader's monotonic clock, between the two ends of what was known of a majority's clocks. Those ends are a round trip apart,
so under a delay of 400 ms the leader's clock could err by that much unseen. It tried to tell a fault of that clock from a change of delay.

| option | verdict |
| --- | --- |
| After a gap of 100 ms in its own running, or an election, the leader waits for a round, and takes out as much as both ends have moved | Shipped for a while. Jumps of 275 ms, 51 ms and days, and then an election, left log time 325 ms ahead (one seed in some 9,000). It could not see a standstill under late answers: 7 of 400 seeds aimed at that lagged by 254 to 403 ms. Drift while a replica was down went into log time. |
| Also doubt when a majority's clocks leap by over 100 ms, and count half of the move | A standstill just as the delay changed direction put time 266 ms ahead. |
| The same, but at most 225 ms past what is certain | 3 of the 400 failed. And it put right clocks 225 ms ahead when a delay moved from the answers to the questions, which looks exactly like a standstill. |
| Followers refuse stamps from their future | Not built. The entry is in the leader's log by then, and a follower with a slow clock would refuse all. |
| Compute deadlines from the node's clock, and expire by the majority's | Not built. `PTTL` would exceed what was set, a script's `TIME` would still lag, and a logged operation's outcome would change. |
| Hold every write for a round while the round trip is long | Not built. It doubles the latency of far clusters whose clocks are right, and still misses a delay that begins during a standstill. |
| **Cap log time at the majority's last reading plus an allowance** | First rejected, since time then lags under a longer delay. With writes that wait, that is no fault. |

The simulator had kept drift and standstills away from every fault that takes a replica down. They now mix with all, in a quarter of the seeds, and 15% of the seeds have
only wrong clocks, slow paths and crashes.

## What cannot be decided

While one replica of three is down, and no node runs on a machine of its own, there are two machines' clocks. If one of those loses time, nothing says that the other has not gained it.
Log time then keeps to the slower, which makes keys late, and those set meanwhile expire early by the loss when the third replica returns. The same holds after every machine
has restarted, while only two replicas are back and one has a slow wall clock.

## Wrong guesses

All but the last were found by simulators, not by thought. The cures in 3 and 5 to 9 belong to the first design.

1. *A barrier's time survives in the votes.* Not when every replica restarts. In one of 12,500 seeds the first entry after
   a recovery was 62 ms earlier than a barrier before it; the likely cause is that samples of clocks arrive late, and so
   read low. Nodes now bring their last barrier's time when they call, and of recent samples the least delayed is kept.
   A node that is cut off for a whole recovery could still see such a step, as long as one message's delay.
2. *Lagging is safe, since keys then only expire late.* We saw this case while designing and dismissed it as a double
   fault. All replicas restart, two return, and one of those has a slow clock: log time resumes where it stopped. A key
   is set for 10 s. The third replica returns, time steps over the outage, and the key dies early. It takes one wrong
   clock. The whole-system simulator saw a key expire early in two seeds, and in none of 5,500 after the fix. The information was there: such a recovery needs
   the data nodes, and their monotonic clocks ran through the outage. Voters and nodes now report what they reckon the
   time to be, and it counts as far as some wall clock agrees ("Let running clocks decide between two wall clocks that
   disagree", 8db4007).
3. *The middle of three clocks is right.* Not if a sample has waited in a stalled connection or a paused process: it then
   reads like a slow clock. With one that really was slow, the two capped a reckoning that was right, log time fell behind
   by up to 0.8 s, and keys set meanwhile died early when it stepped forward. Five of 100,200 seeds showed it. Now the middle
   clock is the cap only when a majority agree within 50 ms, and otherwise the latest is (d3d46f9). A leader that wakes also
   no longer slows time for its whole pause. Wrong guess 5 replaced all this.
4. *A barrier's time is behind by at most its round trip.* Not while an entry is in flight: it is then behind by that entry's
   age too. On a busy disk one node showed a key 15 ms after others had shown it gone; the [recorded check](fault-checks.md)
   saw that once. The first cure compared the newest barrier with those of the last 10 s (5478958), and left a gap if commits had been
   slow all that time. Barriers now carry both times. 0.1.0 cannot read a longer message, but ignores an answer numbered 0, so the
   second time travels as one.
5. *A late sample only makes keys late.* With right clocks and both followers' answers 400 ms late, the samples read as a majority
   of slow clocks. Time ran a tenth slow, and a lock set meanwhile died 0.35 s early when the delay ended.
6. *The monotonic clock is always right.* A resumed virtual machine's can jump with its wall clock. One jump of an hour on the leader
   expired every key with less to live. The simulator had missed both: it only ever set wall clocks, had no steady delays, and
   saw an early expiry only if a client happened to look in time. It now judges every stamp that a stream of probes reads against the
   worst lag before it. With that, and with jumps, drift, standstills and delays, the old clock failed 12 of the first 200 seeds.
7. *The first search was enough.* It passed 400 seeds; the next 7,000 held three more cases, each a wrong clock together with a delay.
   A new leader with no right clock of its own took the least that its voters' clocks could read, and lagged by their whole delay; it now
   takes the middle. A jump was blamed on the peer when the delay changed direction at the same moment. And the round trip of a late
   answer was added to a reckoning that had come promptly, which then seemed to support a clock 334 ms ahead. Only the last was traced
   step by step; the others were read from the seeds' logs, and each has a unit test.
8. *A jump is the lesser of the two ends' moves.* When a delay of 344 ms ended at the moment of a jump, so much of the jump was kept. A peer
   whose wall clock agreed before the gap now also limits the time by its own reading.
9. *The first majority to answer can settle a gap.* A follower whose wall clock was 415 ms slow answered first after a pause of a second, and
   the leader took that much for a jump. It now waits up to 300 ms for the others before it believes in one. If the third is down, it still errs.
10. *One more rule will tell a wrong clock from a delay.* Nothing can: each of 5 to 9 was a pair of histories that look the same to the leader. We had listed the cap that
   ends them all, and dismissed it because time would lag, without asking who is harmed by a lag. Only a write is, and it can wait.
