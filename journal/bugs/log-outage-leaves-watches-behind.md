# An outage of the log left live watches behind

Found by: a tester of the clients (a model), as a regression from [the fix for an idle outage](idle-outage-leaves-no-watch.md). After 2.5 s without a log, a watch on a whole connection discarded other transactions from its address for a minute.

**Cause.** A node could not tell the log's outage from that of its own network, in which its clients' closes are lost.

**Fix.** It gathers evidence of both, and decides when it serves again. Until then it answers no question about its watches.

- While it is cut off, it has TCP probe each watcher's machine once a second. One that is silent for 1.5 s leaves its watch behind.
- If the log turns out to have taken writes meanwhile, all are left behind. Asking a sentinel or for the map writes to the log, so no client was moved otherwise.

We first took a new leader for the sign of the log's outage. But replicas that are paused together can go on under the same one, and a leader may be cut off along with the node.
Linux sends the second probe only after `TCP_KEEPINTVL`, so the option is set again at each pulse. Before that, outages of 6 and 8 s still left watches behind on real processes.

**Tests.** `WatchLeftBehind.ByAnOutageOfTheLogOnlyIfItsClientWasOutOfReachToo`, and `ByANodeThatOnlyItsClientCouldReachWhileTheLogWentOn` for the other side. On real processes, six outages of 3 to 8 s, by pauses and kills of replicas, discarded nothing.

**What is left.** A proxy on the node's own machine answers the probes. If that machine's network fails while nobody writes or asks a sentinel, a lost close goes unnoticed.
