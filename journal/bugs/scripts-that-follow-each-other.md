# Scripts that each went on from the last held up all other writes

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** A pipeline of 1,000 scripts each read one cold key, named by what the one before had written. On a disk of 5 ms every node read those one by one, 709 of the scripts got `INDOUBT`, and so did other clients' writes.
Scripts that take a cold sorted set's first member and `ZREM` it did the same, through the pages of its index.

**Cause.** A [tether](script-leaves-its-surveyed-path.md) bounds the records that one script meets unnamed. Nothing bounded their sum in the log, and scouting cannot find a record whose name is not yet written.

**Fix,** from behaviour 3. Each such record is a *link*, and `machine::Links` lets the log hold 144. A script that needs one more bounces. Its kind is then surveyed for 2 s, which names all that does not depend on the scripts just before, so
independent scripts need no links and run at full width. The rest is paced: a link counts as 1,024 units of its node's window, and that shrinks when links prove slow (`machine::Pace`).

The count of links in the log goes by the *latest* word of any node on how far it had applied, not by the request's own, as allowances do. Else a far node would always come too late. And a script gets its whole tether or none, so one that needs many links has the same chance as others.

| what failed, or was not taken | why |
| --- | --- |
| 48 links a node, always | A hot pipeline of 10,000 took 1.8 s where it had taken 0.3, and its end was refused. Now the window is 128 while links are quick, and a node that has all the data in memory does not count them |
| Pacing by connection | Thirty workers on thirty connections each had to learn it by bouncing: 255 surveys, against under 90. It goes by the kind of script |
| Counting a record each time | After a tree's inner page had split, every script that was surveyed before met it unnamed. The last 64 links are remembered |
| Counting only scripts that read something written since they were sent | It spares surveys, but a path can also depend on a deletion or on `TIME` |
| A wider window for a kind whose links have been hot | A queue whose head is hot and whose rest is cold would have the bug again |

**It first made other nodes fall behind.** Under endless pipelines of such scripts, the node that sent most had a short backlog and so scouted least, and it outran the others, which lost their leases in 3 of 5 runs. A node heeds another's word that it is falling behind only if it is busy,
and this one mostly waited. It now counts as busy while it paces links. No lease was lost in 6 runs; in two of them one pipeline was refused, where none had been before links were counted. Scouting less on the lagging nodes made it worse, and leaving out requests that a later fence shows to be void changed little.
Only the signal has a test. A simulated node whose disk is four times slower than the sender's was outrun on all of 8 seeds before, and still on 5: nobody waits over a second for a slow node.

A later try held back paced links for as long as any node said that it was falling behind, up to 3 s. The slow node still lost its lease on most seeds, with reads of 0.5 and 2 ms. It says so after about 280 ms, and by then the sender had logged
1.5 s of reads for it. Only credit from every node would bound that, and then one sick node would stop these scripts everywhere. The try was taken out. `ColdWork.KnownFaultEndlessChains...` shows the fault.

**Tests.** `Admitted.ScriptsThatFollowOneLinkEachHoldUpNobody`, the two after it, and `ScriptsWhoseUndeclaredKeysCanBeForeseenAreNotPaced`. With three real nodes, that pipeline now holds up a bystander for 0.8 s. About 260 of its scripts run, against 290, and the rest get `NOTRUN`.

**Cost.** Three bytes in a script's request. Where some data is cold, over 144 undeclared records in the log at once cost each script a dry run on its own node, and scripts that truly depend on each other get 128 links for each round of the log, even if those are hot. Three nodes that each pipelined such a hot chain ran 26,000 scripts a second together, against 103,000 before, with no refusal (one run each, on four busy cores).

**What is left.** The bound is 0.7 s, or 1.2 s at worst, on a disk of 5 ms, and grows with a slower one, for the first burst. A node that has just restarted is not protected from the scripts of one that has everything in memory, until it has read its data.

**A slow start was tried for the first burst,** with 200 scripts on a simulated disk of 5 ms. A bystander waits 695 ms. If all but the first 16 of a kind are preflighted and paced, it waits 315 ms, and with a window of 32 links as well 160 ms. The chain takes 1.0 s in each case.
It was not kept. Nothing tells such a burst from one of scripts that need no links, so every burst of scripts on a node with some cold data would be run twice. And a narrow window is what refused hot pipelines above.
