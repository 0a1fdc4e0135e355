# Hung donors delayed a returning node

Found by: a tester of copies (a model), on real processes. The second form is from its reading.

**How it showed.** A node whose neighbour could give only a whole copy took 3.2 s in place of 0.2, when the disks of another zone hung. And one whose only neighbour hung waited 30 s before it asked another zone.

**Cause.** A donor whose reads hang can still make an offer. The [search for a difference](new-node-in-zone-forces-whole-copy.md) then gave it the patience that is meant for a copy with no other source: 3 s, or 30 s with much data. A zone's donors had those 30 s for their offers too.

**Fix.** While a whole copy can be had in the node's own zone, a silent donor elsewhere is awaited for as long as that copy would take, and for at least 1 s. If its own zone offers nothing for 3 s, the node asks all zones.

**Cost.** A neighbour that needs over 3 s for a checkpoint can make a copy cross zones.

**Tests.** Both of `TwoZones`, seen to fail.

**The same neighbour was awaited twice.** If the other zones could give only a whole copy, the node asked its own zone for that first, and waited another 3 s. The test of the hung neighbour had passed by luck, on a seed where the other zone still had a difference: it failed on 30 seeds of 40.
A zone that has timed out is now not asked alone again, and all 40 pass. `TwoZones.SoDoesOneThatCanGetOnlyAWholeCopyThere` forces the merge, and failed on 8 seeds of 8.
