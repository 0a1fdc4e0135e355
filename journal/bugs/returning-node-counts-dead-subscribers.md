# A node that had been cut off counted a dead node's subscribers

Found by: an engineer (a model), by reading. A simulated test showed `PUBLISH` answering 1 for a subscriber whose node had been dead for 5 s.

**Cause.** A node counts another's silence only while it serves, since in an outage of the log a live node is just as silent. So its 3 s began only at its return.

**Fix.** A node that gives up on a silent one says so in the log, with the number of the last note that it had. The one that was cut off reads that as it catches up. It is ignored if a later note of the silent node has come first.

| option | why not |
| --- | --- |
| Forget all counts at a return, as after a pause | After an outage of the log, `PUBLISH` would count no live subscriber until each node had spoken again |
| Go by log time | The same, since that runs on through an outage |
| Have `PUBLISH` wait until each node has spoken or timed out | A dead one takes 3 s, and a write has 2 |

**Tests.** `Subscribers.OfADeadNodeAreNotCountedByOneThatWasCutOff`, which was expected to fail, and `AreStillCountedIfTheirNodeSpeaksBeforeAnotherSaysThatItIsSilent`.

**Cost.** A new kind of note, 26, which older nodes ignore. Each node sends at most one for each death.

**What is left.** If no other node served meanwhile, nobody has seen the silence. The log then holds the same as if that node were alive and about to speak, so any count is wrong for one of the two (`Subscribers.KnownFaultTheyAreIfAllWereCutOff`).
