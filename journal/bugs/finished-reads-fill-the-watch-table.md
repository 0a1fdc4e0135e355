# Watches that had only read filled the table, and another address lost its transactions

Found by: a tester of the clients (a model), before the release. One thread watched and read 200 keys, 450 times a second. Another address had one watch left behind, and all its unwatched transactions got `EXECABORT`.

**Cause.** A watch whose `EXEC` only read keeps its keys. Its node trimmed those every 500 ms, but the table filled sooner, and made room by discarding by address.

**Fix.** The table drops the oldest of them itself, at the note that tells of one, once keys take half their room. A shorter period at the node would only have raised the rate that it takes.

**Test.** `WatchesOfBehaviour5.ThoseThatOnlyReadGiveWayBeforeAnyOther`.

**Cost.** One pass over the table for each such note while it is half full.
