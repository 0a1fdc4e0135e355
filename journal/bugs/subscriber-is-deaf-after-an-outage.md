# Subscribers were deaf for good after an outage, or their process ended

Found by: a tester of the clients (a model), on the real system.

**How it showed.** Everything is killed, and the nodes start 5 s before the replicas. Libraries reconnect and subscribe again by themselves, and got `CLUSTERDOWN`.
With ioredis that is an unhandled rejection, so Node exits. redis-py raises once, and then believes that it is subscribed.

**Cause.** A subscription waits for a place in the log, so that a node which lags shows it no old messages. Without the log it was refused. Redis never refuses one,
so no library tries twice.

**Fix.** Such a node takes the subscription, and asks for a barrier. Messages applied after that barrier are new, and are delivered. One that comes before it may be older
than the subscription or not, and it would be wrong either to send it or to leave it out. So it closes the connection, which is how a subscriber learns of any gap, and the library subscribes again.

| Other options, weighed on paper | Why not |
| --- | --- |
| Wait for the log | Breaks the deadline of 5 s |
| Refuse, and close | ioredis still gets the rejection |
| Close without a reply | ioredis rejects the command after 20 tries |
| Tell old messages by their time | Rests on the node's clock |
| Always close when the node serves again | Loses messages just after the recovery for no reason, and ends `redis-cli subscribe` |

**Cost.** On a busy channel such a subscriber is closed once or more before its node serves.

**Tests.** `Outage.*` and `Messages.ASubscriptionThatTheLogNeverAnswersIsNotRefused`. In the tester's script ioredis, node-redis and redis-py now hear on after all four faults.

The simulator took any refusal of `SUBSCRIBE`, and no close of a subscriber but after a snapshot, so 109 of 200 seeds failed on the new close. It now allows that
close where it used to allow the refusal, that is before the first message, if the node has counted it in `unplaced_subscriptions`. A first try guessed that from the node's state
as the request and its reply passed, and was wrong in 1 seed of 1,300.
