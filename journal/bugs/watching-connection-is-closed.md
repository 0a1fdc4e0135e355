# A node closed a watching connection, and its EXEC ran unguarded

Found by: a tester of the clients (a model), before the release. ioredis had watched a key, and retried a read through an outage of 7 s. The node closed it, it connected again unnoticed, and its transaction ran though the key had changed.

**Cause.** [The rule that moves a client whose `WATCH` was refused](refused-watch-ties-client-to-its-node.md) took any connection that went on for 3 s to have given up its transaction. A watch left behind does not guard a transaction that writes only other keys.

**Fix.** That rule is only for a connection that has no watch, and has been barred from writing by its refusal.

**Test.** `LostLog.DoesNotCloseAClientThatIsWatching`.

**Cost.** As in 0.5.0, a program that forgets `UNWATCH` stays at a node that is cut off until it sends `WATCH` or `EXEC` again.
