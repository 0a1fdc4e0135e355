# A misrouted call outlasted the mistake

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

The log's random faults gained four kinds: a replica's or a node's address leads to another member, and either is replaced by a second process, on an empty or
a copied disk, while the first runs on. Of the first 1,000 seeds none lost a write, but 18 made no progress after all addresses were right again.

## Causes and fixes

- A node kept the line on which it had reached the wrong replica, since that one answered. The right one never heard the node, and so never recovered. The node now hangs
  up if it dialled a replica's own name and another answered. A replica no longer forgets a node when one of two lines from it closes.
  The whole-cluster simulator then found the same with an *empty* replica, whose offer named no replicas. It now names those of its `--log`
  (`Addresses.NorOneThatReachedAnEmptyReplica`).
- A follower dialled the leader, reached a data node, and hung from it. That node hung from the follower, and the ring said "waiting" for good. A follower now accepts
  only the leader as its parent.

Redialling every line now and then would be simpler, but a recovery needs all witnesses in touch at one moment, which 1,000 nodes would then never be.

## Tests

`Faults.BreakNoPromiseWithMistakenAddresses`, of which 4,000 seeds pass, `Addresses.ANodeDoesNotKeepACallThatReachedTheWrongReplica` and
`AFollowerDoesNotForwardToANodeThatTheLeadersAddressLedTo`. The whole-cluster
simulator misroutes replicas' addresses too. No cost.
