# A node 150 ms away never served

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** The case `consensus/far-node`: with TLS and a round trip of 150 ms to the replicas, a node registers and then stays `LOADING`.

**Cause.** A parent had 400 ms to accept a child. The first answer on a connection takes up to four round trips: TCP, TLS, the greeting and
the request. The node hung up just before each answer, for ever.

The same mistake, a limit for an open connection applied to a new one, was in four more places:

| where | limit | what happened to a far node |
| --- | --- | --- |
| the search for donors | new connections every 300 ms | it never found one, so it could not join a log that had been trimmed |
| the lobby | 1.2 s | from 300 ms away it never registered |
| shortcuts | 400 ms | its writes always took the long way |
| a parent's silence | 300 ms | from 300 ms away, every barrier made it look for another parent |

**Fix.** A new connection gets 2.4 s wherever nothing else waits for it. Where a failover does wait, in the search for a parent, the patience
starts at 400 ms, doubles each time it runs out, and is then twice what the last parent took. A parent's silence is allowed its shortest round trip
on top, and a read of old entries four of them. An admin command to which no replica answers in 0.7 s asks again, and gives them 2.4 s.

| option | verdict |
| --- | --- |
| 2 s for every parent | Cures the case, but an orphan that is sent to a paused relay then loses its lease. |
| Measure the distance in the lobby | Says nothing of relays, and a replica that was paused looks far. |

**Cost.** The second silent parent in a row takes 800 ms to give up, not 400. A replica whose machine was off is called afresh after 2.4 s, not 1.2;
the kernel repeats its own attempt after 1 s. With every replica silent, `status` takes 3.1 s, not 0.7.

**Missed at first,** and found in review: admin commands, reads of old entries, and that a parent which was paused while it was dialled looked far away for good.

**Replicas** had [the same fault](far-replicas-never-connect.md).

**Test.** `Reach.AFarNodeJoinsPastTheLogsStartAndStaysInPlace`, and `AFarOperatorFindsTheLeader`, at 440 ms, since simulated connections have no TLS.
