# A tracking client was not told of the changes that its node had skipped

Found by: a tester of clients (a model).

**How it showed.** A node was cut off, and told its `BCAST` client to forget everything. It then copied a peer. The client, which filled its cache through other nodes, never heard of the 4,000 keys that changed meanwhile.

**Cause.** A gap in what a node has applied closed its subscribers, and did nothing about tracking.

**Fix.** A gap invalidates everything.

**Test.** `Tracking.ANodeThatHasSkippedChangesHasItsClientsForgetEverything`.
