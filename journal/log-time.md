# Log time

## The problem

Keys expire by the time stamped on entries. One stamp from a wrong clock would expire every session for good, a key may
be at most 0.25 s early or 2 s late even after an outage, and a key once seen dead must stay dead.

## Choices

**No ticks.** The first design wrote an entry every so often to keep time moving. That costs an fsync on three disks and a
wake on every node for ever, and positions would never stand still. Barriers carry the time instead, and a node that
needs it in the log proposes something.

That moves a promise onto barriers: no later entry may be earlier. Two things follow. While an entry is in flight, a
barrier gives that entry's time and not the present, since the entry may be a PERSIST stamped just before a deadline. And
the heartbeat that confirms a barrier carries its time to a majority, whose votes carry it to the next leader.

**Two bounds, not a median.** With all three clocks the median is right. With two it is undefined, and one of them may be
the wrong one. So time steps forward to what a majority has reached, and slows only when a majority says that it is
ahead. Between the two it runs on the monotonic clock. With two clocks those are the earlier and the later, and neither
wrong clock moves anything.

**A clock is known only between two ends.** A message gives the least that its sender's clock can read now. An answer to a
round also gives the most: that plus the round trip. Time steps forward by the first and is held back by the second, so a delay
widens the bounds and moves nothing.

**A leader doubts itself after a gap.** It wakes at least every 50 ms. If its monotonic clock shows over 100 ms since it last ran, it
was paused or the clock jumped, and it cannot tell which. It then stamps no write and answers no barrier until a majority has
answered a new round, which costs one round trip. A new leader starts in the same doubt, and its first entry's round ends it.

| against a jump of the leader's clocks | verdict |
| --- | --- |
| Cap log time at the majority's last reading plus an allowance | Reasoned out, not built. Under a delay longer than the allowance time lags, and keys set then die early when it catches up. |
| Followers refuse stamps from their future | Not built. The entry is in the leader's log by then, and a follower with a slow clock would refuse all. |
| Never count more than 100 ms between two wakes | Not built. A real pause would then make time lag. |
| **Wait for a round, and count as much of the gap as has passed for a majority** | A jump moves both ends of what is known of a peer's clock, and a change of delay only one. So it works with two replicas, even if the peer's wall clock is wrong, and for a jump shorter than the round trip. |

A leader whose clocks stand still through a pause sees no gap. Its followers repeat their last answer every 50 ms while they hear
nothing, so it finds the time in its sockets. A monotonic clock that is set back would stop every timer, so the loop takes such steps out.

**A reckoning needs a second.** Any one voter's or node's reckoning used to count, as far as some wall clock agreed. A machine whose two
clocks jumped together was then its own witness. Now a time counts when a majority of replicas has reached it by either
clock, and the nodes' median is one more vote.

## What cannot be decided

Two clocks that run at different rates do not say which is right. So while one replica of three is down, drift or a standstill of
the leader's clocks goes into log time. And a leader whose clocks lose time while its followers' answers are late cannot see the
loss until it exceeds that delay. Each is two faults at once.
Wall clocks from the nodes would settle the first, but need a new message.

**The second is open, and can break the promise on early expiry.** The simulator found it: a standstill of 353 ms under late answers made a
stamp lag by 262 ms. The test was then eased to keep delays short at a standstill. That was wrong, and is undone, so a long search may fail on it.

The usual mix of faults rarely meets the case: 1,000 seeds that all had drift and standstills passed. So for one search, every clock fault was
slow paths and then, within 1.5 s, a standstill of the first leader. Of seeds 1 to 400, 7 failed, with lags of 254 to 403 ms.

| option | verdict |
| --- | --- |
| When both ends of a peer's clock move forward, it vouches for that much | Not built alone. The upper end moves only a round trip later, and stamps lag until then. |
| Also doubt when a majority's clocks leap by over 100 ms. Count half of the move while log time is within the ends, else all | A standstill just as the delay changed direction put time 266 ms ahead. |
| The same, but at most 225 ms past what is certain | 3 of the 400 failed, with 254 to 260 ms; one of them passes without it, on a schedule that diverges. It passed 1,500 usual seeds and the 1,000 above. Not shipped. |

The last narrows the case but harms clusters whose clocks are all right. A delay that moves at once from the answers to the questions looks
exactly like a standstill, so in a unit test it put time 225 ms ahead, where today it moves nothing. And the sudden end of a delay would hold
writes for a round. By their logs, not traced, two of its failures were standstills of about 260 ms that went unseen, and one was two in a row.

Also open, in one of some 9,000 seeds: the leader's clock jumped by 275 ms, 51 ms and then days, an election followed, and log time was 325 ms
ahead (seed 3000614 at "Satisfy the analyzer in the heap and the clock shim"). We have not looked for the cause.

## Wrong guesses

All were found by simulators, not by thought.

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
