# A pipeline on a slow link was closed in its middle, and ran twice

Replaced: a connection that has written now gets [only `NOTRUN`](../refusals.md#giving-up-the-guesses-070), and the guesses are gone.

Found by: a tester of the clients (a model). redis-py sent 1.5 MB of `INCR`s at 2 Mbit/s, across an outage of 2.5 s. It raised no error, and thousands of counters were 2.

**Cause.** Refusals keep up with the link. When a packet happened to end with a command, the connection looked idle, and the next refusal was `CLUSTERDOWN` in place of `NOTRUN`. That barred it, and it was closed when the log returned.

**Fix.** `Refusals` counts the arrivals that find earlier input unfinished. A burst with several of those, which is being refused, outlasts a few arrivals that find it idle within 250 ms.

| option | why not |
| --- | --- |
| never end a burst while input keeps coming | a client that sends one command after another would get `NOTRUN` through a whole outage |
| put off the close while input keeps coming | a busy connection would never write again |

**Test.** `Pipeline.APipelineOnASlowLinkIsNotTakenToEndWhereAPacketDoes`.

**Cost.** Up to four commands that follow a long refused pipeline at once get `NOTRUN` too.

**What is left.** A pipeline that pauses between two commands, or whose every packet ends with one, is the same bytes as separate requests.
