# A node that slept through two rebuilds served writes that the first had given up

Found by: a review.

**How it showed.** A rebuild gives up a node's last writes. A second one, with no surviving log, loses the record of the first. The node's position is by then below the log's base, where the log takes any copy for its own.

**Cause.** [The earlier fix](rebuild-forgets-removals.md) guessed at a lost order from a step of over 100 epochs, and refused only copies from before that step. An order's epoch is its date in half-seconds, so orders within 50 s looked like one.

**Fix.** The guess is gone. Every order begins an epoch, so a surviving log that has reached the kept copy's epoch knows them all, and nothing changes. Otherwise two rules apply:

- Every node that was not in touch is refused. The crew, which the rebuild sets to those in touch, says who was.
- So is every copy from an earlier epoch than the kept one. The first rule alone is not enough: the sleeper may wake just in time for the second rebuild. Within one epoch, all that nodes have seen is one history.

The second rule is stored as before, as a rebuild at position 1, so no format changes, and a replica of 0.6.0 applies it too.

**Cost.** After such a rebuild, some nodes must be emptied although they were only behind. `rebuild` says so beforehand.

**Tests.** `GivenUp.AndOneThatSleptThroughTwoThatCameSoonAfterAnother` and `GivenUp.WithNoLogLeftANodeThatWasNotInTouchIsRefusedUntilItIsEmptied`.
