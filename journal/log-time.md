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
   no longer slows time for its whole pause. Two gaps remain. A late sample can match the slow clock by chance; timing each
   sample's round trip would close that. And while no majority agree, log time is not slowed until it passes the latest clock.
4. *A barrier's time is behind by at most its round trip.* Not while an entry is in flight: it is then behind by that entry's
   age too. On a busy disk one node showed a key 15 ms after others had shown it gone; the [recorded check](fault-checks.md)
   saw that once. The first cure compared the newest barrier with those of the last 10 s (5478958), and left a gap if commits had been
   slow all that time. Barriers now carry both times. 0.1.0 cannot read a longer message, but ignores an answer numbered 0, so the
   second time travels as one.
