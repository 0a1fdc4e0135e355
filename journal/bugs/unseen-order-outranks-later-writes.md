# An order of which no node had heard overwrote later writes

Found by: a review (by a model), while putting `recover` into the model of recovery. It was then shown in simulation.

**How it showed.** Replicas A and B recover by order while no node is in reach. A dies, and B loses its disk. B and C recover with all nodes as witnesses, and acknowledge writes. A returns, has the highest epoch, and leads. The nodes stop, and those writes are gone.

**Cause.** An ordinary recovery tells its epoch to the nodes first, so a later one passes it. An order cannot. And A took the nodes' entries for ones that its order had given up, since their term was lower, so it did not count those nodes as ahead.

**Fix.** An entry that is later in time than all of a log was not given up by that log's order. A then does not stand, and the others recover in an epoch above its own.
Dating every epoch would do too, but nodes take a large step in epochs for an order, and would copy everything after each recovery.

**Without clocks.** That rested on the replicas' clocks: with two of them a minute ahead at the order, the writes were still lost. So an order now gives up nothing until [the log shows](replica-removal-counts-as-unseen.md), or a node in touch says, that a node has seen it.
Until then nothing was acknowledged under it, and it can give way.

**Tests.** In `GivenUp`: `NothingIsThatWasWrittenAfterAnOrderOfWhichNoNodeHeard` and `NotEvenIfTheClocksWereAheadAtThatOrder`.
