# A leader that only small packets reached stopped the cluster

Found by: a tester of the log (a model), on real processes in network namespaces. Release 0.5.0 did the same.

**How it showed.** Packets of over 1,400 bytes to the leader were dropped. From the first write of 2 KB, every command got `CLUSTERDOWN`, for all 40 s of the test. The leader stayed in office.

**Cause.** Acknowledgements are small, so the leader kept its quorum. Each follower's way up stuck behind a proposal, and was dialled anew. Its first small message got through each time, so the leader never found that [nobody could call it](../../docs/architecture/log.md#elections).

**Fix.** A call that replaces one which is still open counts only once it has lasted for a second. In the tester's script the leader then hands over about 3 s after the fault, and all serve.

A second tester (a model) found that one follower without nodes undid this, as is usual with five replicas or after a rolling restart. Its call carries only small packets, and lasts. So the leader now also counts as uncalled while any follower's call is on trial. It still hands over only if most nodes are unheard too.

To put every call on trial would be simpler, but a new leader that is far from its followers would then seem uncalled, and hand over.

**What is left.** If only a minority of the nodes send large writes, the leader hears most, and stays. Those nodes are then cut off for good (`Reach.KnownFaultItStaysIfOnlyOneNodeSendsLargePackets`). Handing over for one node would let any node's own bad link move the lead round and round. `status` says nothing of the replica that is behind the hole.

**Test.** `Reach.SoDoesOneThatOnlySmallPacketsReach`, with three replicas and with five.
