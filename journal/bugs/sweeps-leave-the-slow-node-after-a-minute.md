# After a minute of a mass expiry, a slow node lost the sweeps

Found by: the author of [the earlier fix](../slowest-node-keeps-the-sweeps.md) (a model), by reading.

**How it showed.** In a simulated cluster with 60,000 keys that expire together, a cold node with reads of 300 ms lost its lease once the first minute was over.

**Cause.** The minute was a guess at whether the node can keep up, so that steady expiry at its pace could not fill the cluster.

**Fix.** It keeps the sweeps for as long as the number of records falls from one half minute to the next.

**What stays.** If keys are added faster than it can remove them, it is on its own after a minute.

**Test.** `MassExpiry.NorDoTheyIfItLastsForOverAMinute`, seen to fail.
