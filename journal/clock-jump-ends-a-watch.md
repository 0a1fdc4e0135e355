# A jump of a node's clock ended a watch before its reply

Seed 3104496, at b213104f, lost an update. A client had sent its `EXEC` when the node's monotonic clock jumped 44 hours. It got `INDOUBT`, and sent the transaction again through another node, where it ran unguarded.

A watch lasts until its reply is delivered or overdue, and then lingers for a minute. But both times counted from the `EXEC`. After the jump both had passed, so the watch ended just before the `INDOUBT` that would have left it behind.
The minute now counts from the moment at which the reply is sent or found overdue.

The minute is still measured by that clock. So, by our reading, a jump of over a minute *while* a watch lingers still ends it early.
