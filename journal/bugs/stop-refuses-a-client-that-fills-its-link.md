# A node that stopped refused a client that kept its link almost full

Replaced: a node now [stops first and announces it last](../stop-first-announce-last.md), and waits for no pipeline.

Found by: a tester of the clients (a model), as a regression of [waiting for a slow pipeline](stop-closes-a-slow-pipeline.md).

**How it showed.** ioredis sent 20 KB every 20 ms over a link of 10 Mbit/s. At a clean stop 1,592 of its 5,950 writes got `NOTRUN`, which no library sends again. On 0.5.0 none failed.

**Cause.** The node took those jobs for one pipeline, and kept the connection. But it refused everything after its first second, though it could still have served.

**Fix.** While it waits for a pipeline, the node serves. The times at which it refuses and closes run from the end of that wait. A wrong guess now costs only time, and a real slow pipeline runs whole. The same client then had no error, in one run.

**Tests.** `Stop.RefusesNothingOfAClientThatKeepsItsLinkAlmostFull`, which had 70,000 refusals without the fix, and `Stop.AlsoIfNoneOfItsPacketsEndsWithACommand` for the bound.

**Cost.** A pipeline that never ends keeps the node for up to 11.3 s, where it was 8. Such a client still delays the stop, as `Stop.KnownFaultItTakesLongIfThoseKeepTheLinkAlmostFull` shows, and [no rule avoids that](no-end-of-a-pipeline-can-be-seen.md).
