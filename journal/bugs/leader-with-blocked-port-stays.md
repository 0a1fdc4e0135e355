# A leader that nobody could call stayed leader

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** The case `consensus/leader-port-blocked`: a firewall drops all that comes to the leader's port. No write is acknowledged
any more, and there is no election.

**Cause.** A leader proves its quorum over connections that it has dialled itself, and those still worked. Writes and barriers come over
connections that followers and nodes dial. Followers noticed, and only dialled again.

**Fix.** Each follower asks the leader for a barrier twice a second, so the leader can tell by itself. When no follower has got through for
3 s, it feeds nodes itself, in case the fault lies with the followers; and unless most nodes are heard, it hands over. Nothing new travels
between members, so this works with followers of older releases.

| option | verdict |
| --- | --- |
| A follower without a way up stops answering | The leader steps down, and wins the next election, since it can still call out. |
| Followers complain, as they do of a leader that limps | Takes a majority of complaints, and so fails while one follower is down. |
| Hand over when no barrier at all is asked for | One node's old connection, which a stateful firewall lets through, would keep it in office. |

**Cost.** None in normal running. Writes stop for about 3 s in this fault. With one replica of three dead and another's port blocked there is no
majority that can call each other, and the log waits.

**Tests.** `Reach.ALeaderThatNobodyCanCallHandsOver`. The simulator missed this because its cuts took both directions of dialling alike, and all
ended before it asked for progress. It now blocks ports, and some seeds begin with a fault that lasts until every node serves beside it.
