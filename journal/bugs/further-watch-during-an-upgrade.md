# A retried second `WATCH` lost an update beside a node of 0.4.0

Found by: a tester of the clients (a model), with ioredis in Sentinel mode, in three runs of three. 0.5.0 has it too.

**How it showed.** A client watched a key and read it. In an outage it retried a further `WATCH`, and its node closed the connection after 3 s to move it. ioredis sent that `WATCH` again on a new one, and the `EXEC` overwrote another client's acknowledged write.

**Cause.** The close rests on the first watch being left behind as a guard. Before behaviour 4, such a guard does not cover a transaction that has a watch of its own.

**Fix.** Until behaviour 4 is in force, the node keeps that connection, and goes on refusing.

**Test.** `LostLog.NotWhileThatWatchWouldEndTheGuardOfItsFirst`.

**Cost.** During an upgrade from 0.4.0, such a client stays with a node that is cut off until it begins its transaction again.

**Since 0.7.0** that release [no longer runs beside this one](../rolling-only-from-0.6.0.md), and what served only for that is gone, with its tests.
