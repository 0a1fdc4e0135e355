# A change of leader delayed the dropping of a lost zone's nodes

Found by: a tester of the promises (a model), in the scenario `zones` on seed 78467.

**How it showed.** A follower and a node were killed, the lead moved after 4.3 s, and the new leader restarted after 8.5 s. No write was served until `recover`. Without the move, service was back in 0.7 s.

**Cause.** Each leader counted the silence of nodes and replicas from its own start.

**Fix.** A handover carries the silences. The successor adds them to its own for members that it has not heard either. It still gives each node a second, since the last leader may have been the one that was out of reach.
To put off the handover was turned down: a leader that is being stopped cannot wait.

**What is left.** After an election the count starts afresh. With three replicas of which one is lost, there is none without a recovery.

**Test.** `LostZone.HandoversDoNotPutOffTheDrop`.
