# A very far node lost its lease as it took its shortcut

Found by: a tester (a model), on the real system.

**How it showed.** With zones 0.35 s apart, nodes were cut off once or twice in their first seconds. The report said every few seconds. We saw none after those, in 30 s each with and without writes, at 0.35 and 0.39 s.

**Cause.** When its shortcut came or went, a node forgot all barriers that it had asked for, though its parent was still answering them. It then had no new one for twice a barrier's time, which at that distance is a lease.

**Fix.** It forgets only those that went by the shortcut. On real processes no node was then cut off, at either distance. In simulation at 400 ms, 9 nodes had no lapse, where they had 6.

**What is left.** A node that moves drops its former parent's answers, and a parent that takes a shortcut announces a new route, which voids its children's barriers. Of 24 nodes at 400 ms, 4 had a lapse, where 16 had.
To keep those would change what a `Route` means between releases, and was not tried.

**Tests.** `Zones.AVeryFarNodeKeepsItsLeaseAsItTakesItsShortcut`, and `SoDoThoseBelowIt`. The second passes since [far proposals go through the follower](../the-followers-reading.md), for a parent then announces no route as it takes its shortcut. With five replicas it still does.
