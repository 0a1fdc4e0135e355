# `recover` said that the cluster goes on, when its nodes had just died

Found by: an engineer (a model), while writing a test on real processes.

**How it showed.** The serving nodes were killed, and the order was given at once. It ended with "The cluster goes on." and status 0, and nothing served.

**Cause.** It went by the nodes' last reports, which count as fresh for a while.

**Fix.** Only a report from after the order counts. The command waits for one, which an idle node sends four times a second.

**Test.** `LostZone.NodesThatHaveJustDiedAreNotSaidToServe`.
