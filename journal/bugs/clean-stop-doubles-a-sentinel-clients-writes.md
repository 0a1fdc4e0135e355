# A clean stop can double the writes of a busy client in Sentinel mode

Replaced: a node now [stops first and announces it last](../stop-first-announce-last.md), and waits for no pipeline.

Found by: an engineer (a model), while checking [another fix](stop-refuses-a-client-that-fills-its-link.md) on real processes.

**How it showed.** node-redis 5 sent ten `APPEND`s of 2 KB every 20 ms over a link of 9 Mbit/s, and its node got SIGTERM. Between 23 and 90 writes ran twice, with no error, in 9 runs of 9. Three of those were on 0.5.0.

**Cause.** At a sentinel's news the library closes its connection, and sends what was unanswered again. The old node [holds those writes meanwhile](../one-node-to-a-client.md#telling-subscribers), but it is asked to only if it is still up.
One that stops has declared itself down, and yet serves connections that are not idle for a second more.

**What we tried.** A sentinel asked the old node in any case, and a node that stopped held those writes for half a second, and those of its own sentinel's subscribers too. No write of that client then ran twice, in 6 runs.

**Why it was undone.** A tester of the server (a model) found three cases that the hold made worse:

| client at a clean stop | with the hold | without | cause, by reading |
| --- | --- | --- | --- |
| node-redis 6, with the log 120 to 200 ms away | 12 stops of 22 doubled writes | 0 of 22 | It needs several rounds of the log before it closes. The hold ended first, and let all writes go just as it closed |
| A slow pipeline from a subscriber's address | closed in its middle in 12 of 16 | 0 of 16 | The hold counted as a gap, so the pipeline seemed over |
| ioredis with `failoverDetector` | `NOTRUN` for all outstanding writes, in 5 of 5 | none | It only finishes sending, and held writes are then refused |

We mended the last two in simulated time, by counting a gap from the hold's end, and by closing without a reply at a hang-up. The first has no such fix. A longer hold is another guess at how slow a library is, and only moves the moment at which it doubles.
Closing in place of letting the writes go would double the first part of any pipeline that the hold had cut. Neither was built.

With the hold undone, node-redis 5 on that full link again doubled 20 to 34 writes, in 3 stops of 3.

**Tests.** `Locator.KnownFaultOneThatStopsDoesNot` is expected to fail. `ANodeThatStopsDoesNotCloseASubscribersSlowPipeline` and `ANodeThatStopsAnswersASubscribersWritesThoughItFinishesSending` keep the last two cases.
