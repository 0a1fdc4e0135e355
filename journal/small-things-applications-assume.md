# Small things that applications assume

**More databases.** The catalog is copied for every snapshot and scanned by every sweep, so 256 databases for everybody would cost 14 KB a copy in place of 0.9. Adding them at first use would change what `SELECT 16` answers.
So `CONFIG SET databases` raises the number, and the applier adds them between two operations, since the undo log points into the catalog. Two traps: a scout on a node that lags meets a database before apply has added it;
and a node that has not caught up cannot judge `SELECT 40`. An error there could leave a library in database 0, so it accepts, and a later command gets the error if the database does not exist.

**The slow log.** A write was timed from its arrival to its reply, so on other nodes the log held only the victims of a long write. Timing every operation at apply would cost a clock reading each.
The clock now starts only when an operation proves long or has to wait. A victim is listed only if it is slow even without the last such stall.

**The backup's age.** A backup is no member, and cannot write to the log. A port of its own would not serve one that is run by a timer, and a file for node_exporter needs another program.
So it tells the replicas, which it surveys anyway, and they show the time. They forget it at a restart, so the alert looks back over two weeks.

**Newer commands.** `DELEX`, `XDELEX` and `XACKDEL` were compared with Redis 8.8 by the random test, and `BYPOLYGON` with Valkey 9.1. Valkey measures a polygon's distances from the mean of its corners on the sphere: the mean of their degrees was 53 km off in our example.
We differ from Redis in two ways. `SET ... IFNE x NX` is a syntax error, as Valkey has it for `IFEQ`. And `SET ... GET` with a malformed digest replies with the error, where Redis replies with the value.
