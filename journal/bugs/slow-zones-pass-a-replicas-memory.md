# Many slow zones got a replica killed for memory

Found by: a tester of overload (a model), on 0.5.0. With 28 nodes, each in a zone of its own behind a link of 1 to 3 MB/s, writes of 15 MB got a replica killed in its 256 MB cgroup within 15 s.
We overlooked it for long: it was listed with the commands that pass `--memory`, whose fixes were all in the nodes. The first run of all cases together showed that nobody had touched it.

**Cause.** Every other zone gets a child, beyond the fanout. An entry that is being sent is shared, not copied, so each child keeps one alive after the tail has let it go. Slow children are at different entries, and nothing bounded the sum.

**Fix.** Children may keep two long entries that have left the tail, or more if those come to 16 MB at most. Those that are further behind lose their connection, as if it had broken: they attach again, and read what they missed from a replica, whose readers have a bound of their own.
A child is given nothing behind a long entry until that has left, so it keeps one and not two. Relays do the same for their children. The case then peaked at 153 MB.

**Not chosen.** To begin no long entry while the budget is used up would let slow children hold up the fast ones.

**Test.** `SlowChildren.KeepOnlyTwoLongEntriesThatHaveLeftTheTail`, which kept all eight without the fix.

**Cost.** From the third straggler on, a part of a long entry is sent twice.
