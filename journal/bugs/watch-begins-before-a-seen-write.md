# A watch began before a write that its client had seen

Found by: a tester of reads among writes (a model).

**How it showed.** On a node with any subscriber, a client read a new value, watched its key, and had its transaction discarded though nobody wrote again: 12,226 times of 14,314.

**Cause.** Apply passed on an operation's events, and published a snapshot for that, before it raised the state's version. The snapshot had the write and the version before it, and `WATCH` takes a snapshot's version.
Everything else that is called in that moment, such as a listener that fetches a connection from its thread, could take such a snapshot too.

**Fix.** The version is raised as soon as the operation is done, before anybody is told. Labelling only the published snapshot would have left the others. Who is to hear of the operation is decided before that, since a copy that was opened again tells by the version what its subscribers have had.

**Test.** `Snapshots.ThatAreTakenWhileAWritesEventsArePassedOnHaveItsVersion`.
