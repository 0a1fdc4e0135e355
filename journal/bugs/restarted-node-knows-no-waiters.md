# After a node's restart, its waiters passed older ones

Found by: a tester of the clients (a model). With no fault since, about a fifth of 100 waiters lost their element to one that came seconds later.

**Cause.** A node learned of waiters only from the tries that it applied.

**Fix.** A node that has skipped operations already asks for all subscriptions, and now gets all waiters too. A waiter's age is the place of its first try in the log, so all nodes agree. To have every waiter try again would have lost their order, and changed the streams that groups wait on.

**Test.** `FarWaiters.ANodeThatHasRestartedKnowsOfOlderOnes`.
