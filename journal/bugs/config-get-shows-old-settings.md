# CONFIG GET showed old settings of the cluster

Found by: a tester of the core (a model), on the real system.

**How it showed.** `CONFIG SET notify-keyspace-events Ex` was acknowledged, and its node restarted while the log was away. `GET` said `LOADING`, but `CONFIG GET` gave the empty value.
A client that reads the flags, adds its own and sets them would erase the others'.

**Cause.** The command answered in every state, from the last checkpoint, since libraries send it as they connect.

**Fix.** It is refused like a read if a pattern matches a setting that is kept in the log. What libraries ask for as they connect is still answered.
Leaving those settings out of the reply was rejected: an empty reply is a wrong answer too.

**Cost.** `CONFIG GET *` fails on a node that does not serve, which redis_exporter tolerates. **Test.** `ThreeNodes.OneThatDoesNotServeShowsOnlyItsOwnSettings`.
