# A clean stop doubled the writes of a busy client in Sentinel mode

Found by: an engineer (a model), while checking [another fix](stop-refuses-a-client-that-fills-its-link.md) on real processes.

**How it showed.** node-redis 5 sent ten `APPEND`s of 2 KB every 20 ms over a link of 9 Mbit/s, and its node got SIGTERM. Between 23 and 90 writes ran twice, with no error, in 9 runs of 9. Three of those were on 0.5.0.

**Cause.** At a sentinel's news the library closes its connection, and sends what was unanswered again. The old node [holds those writes meanwhile](one-node-to-a-client.md#telling-subscribers), but it was asked to only if it was still up.
One that stops has declared itself down, and yet serves connections that are not idle for a second more.

**Fix.** A sentinel asks the old node in any case, and a node that stops holds those writes where it would have refused them. It also holds those of its own sentinel's subscribers, which it is about to close. No write then ran twice, in 6 runs.

A node of 0.5.0 that stops would refuse the held writes, so a node that is down is asked only from behaviour 5 on.

**Test.** `Locator.SoDoesOneThatStops`, which fails without the fix.

**Cost.** A stop takes half a second longer if a connection from a subscriber's address is busy, and its writes wait for that time. A node's death costs each sentinel a note for each address that it moves.

**What is left.** A library that takes over a quarter of a second to close, or whose close takes that long to arrive, can still double writes, as after any lost connection.
