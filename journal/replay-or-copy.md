# Replay or copy

## The problem

Among twelve machines at 50,000 writes a second, a node that was killed and started 8 s later served after 20 s more: 5 s of a replay that it gave up, 5 s of copying, and 9 s of the log. The goal is 3 s.

## Where the time goes

`tools/headline.py twelve --rows k50 --seconds 22` kills one node on two cores, with 3 GB, and starts it 8 s later. One run each, on a busy host.

| | it replays all | it copies after a second |
| --- | --- | --- |
| opening its store, and joining | 0.2 s | 0.2 |
| replay | 8.2 | 1.1, given up |
| the peer's checkpoint; 87 MB of changes | | 0.6; 1.2 |
| the log of that time | | 2.4 |
| **until it serves** | **8.5** | **5.5** |

A killed node lacks its absence and all since its last checkpoint, which is up to 10 s more. We guessed that a cold cache would leave it waiting for the disk. It does not: the loop is 98% busy throughout, and applies 80,000 writes in its first second and 138,000 in its sixth.
The log grows by 50,000 meanwhile, so a tenth more speed is a fifth less time, and a machine that is a third slower takes several times as long.

With that day's cheaper apply, on a quiet host, the node chose to replay. It went from 97,000 writes a second to 186,000, and served after **6.0 s**.

## The rule

The node [used to](bugs/returning-node-replays-all-history.md) replay for as long as a copy takes, 4 to 5 s, before it looked at its pace. It now looks after one second, by the same measure: would the rest take over twice as long as a copy?

| option | verdict |
| --- | --- |
| Decide by the lag, with no replay | Twenty seconds of log can be a million writes or none. Only trying tells, or a peer |
| Ask a peer how long it took over those entries | Not built. It would save the one second, for a new message, and a history of times on every node. A peer's warm cache and faster machine would mislead |
| Never look again | Cheap entries can be followed by costly ones, and small data must be back in 15 s. So later looks stay. At a steady pace they change nothing, since the rest only shrinks |
| Copy whenever that is quicker | A copy takes the disks and cores of nodes that have clients. So the margin of two stays |
| Checkpoints more often | Half as long a period saves 2.5 s of log on average, for twice the background work that makes every node's tail |

The first second is the slowest, so the node leans towards copying. It leans further if one long write fills that second.

## What limits it

**The goal is not met.** Either way ends in applying the log on one core, and 3 s takes about 240,000 writes a second from a cold cache. Nothing in the choice can make up for that. The replay has since been given [the second core](replay-on-two-cores.md).
