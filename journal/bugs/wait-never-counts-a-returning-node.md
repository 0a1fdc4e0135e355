# WAIT never counted a node that was away when it began

Found by: a tester of the clients (a model), on the real system.

**How it showed.** A node was paused for 3 s, or restarted, and then served the write. `WAIT 2 12000` still gave 1, after 12 s. With a timeout of 0 it hung.

**Cause.** `WAIT` puts one question to the other nodes through the log. A node answers only what it applies while it serves, and the list of those asked was fixed at the start,
so a restarted node was not on it.

**Fix.** A waiting `WAIT` takes the list anew every 500 ms, and the question is put again unless some node has just put it. An answer to a later question counts for the first too.

**Cost.** While a `WAIT` is short of answers, every node sends up to two notes a second.

**Test.** `ThreeNodes.WaitCountsANodeThatWasAwayWhenItBegan`. In the tester's script it now returns 2 within 0.2 s of the node's serving.
