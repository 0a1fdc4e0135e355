# The leader's place, and replays between zones

## Replays

A node replayed from a follower of its zone. In the leader's zone there is none, so it took any replica, and asked for one extent of 512 KB a round trip: 8 MB/s at 60 ms, where the log grows by 10.

It now takes the leader in that case. In twelve tries with real processes, nothing came from other zones. For a zone without a replica:

| option | verdict |
| --- | --- |
| Several requests in flight | A node cannot know where the next reply will begin. |
| A stream with credit | It would fill any link, but needs a buffer and an end of stream on both sides. Not built. |
| **One request, for as much as 2 Gbit/s carries in its round trip** | One field. Nearby replays do not change. |

In simulation a node 60 ms away joined and replayed about 64 MB in 0.9 s. A reply is at most 8 MB, since a replica holds four, and 4 MB for a node of 256 MB. So at 60 ms the bounds are 130 and 65 MB/s, which does not fill a faster link.

Larger replies were not built. By default Linux lets one connection have 4 MB unacknowledged, which is the same bound. And a node applies the game's log at 10 to 20 MB/s, so its replay waits for apply and not for the link.

## The leader's place

A write in the leader's zone takes a round trip to the nearest other replica, and elsewhere a round trip to the leader. So with unequal distances the leader belongs in the middle. We did not measure the gain.

| option | verdict |
| --- | --- |
| Priorities in elections | Slows every failover, and does nothing when the preferred replica returns. |
| The preference as an entry of the log | Replicas of 0.4.0 stop at a control entry that they do not know. |
| **A flag, by which the leader hands over** | Uses the handover that there is. Followers tell their zones in a field that was empty. |

The preferred replica may have a fault that shows only while it leads, and then gives the lead away again. So each leader waits 10 s, and twice as long each further time.
