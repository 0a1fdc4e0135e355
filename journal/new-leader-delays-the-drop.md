# A change of leader delays the dropping of a lost zone's nodes

Found by: a tester of the promises (a model), in the scenario `zones` on seed 78467. It is still open, and has no test.

**How it shows.** Kill a follower and a node, move the lead after 4.3 s, and restart the new leader after 8.5 s. No write is served until `recover`. Without the move, service is back in 0.7 s.

**Cause,** inferred from the times alone: each leader counts a node's silence from its own start. A handover could pass that count on.
