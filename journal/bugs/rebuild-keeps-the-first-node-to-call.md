# `rebuild` kept the first node to call

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** By reading, and then in 3 seeds of 3. `rebuild --yes` is started before the replicas listen, or before the nodes do, as a script may. It waits for them, and then goes on
from whichever node calls first. A node that calls a moment later with acknowledged writes beyond that is refused as forked.

**Cause.** The 2 s that nodes are given to call ran from the start of the command, and so were used up by the wait.

**Fix.** They run from when every replica answers, and again from each further node.

**Test.** `Story.ARebuildThatHadToWaitForTheReplicasStillGivesTheNodesTimeToCall`.

**Cost.** Up to 2 s more. If nodes keep turning up for all of its 15 s, the command changes nothing and says to try again.
