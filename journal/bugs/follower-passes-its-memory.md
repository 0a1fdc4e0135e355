# A follower with less memory than the nodes passes it in a large write

Found by: an engineer (a model). It is still open.

## How it showed

One script set keys of 100 bytes, on a node with 2 GB. `changes --memory 64mb` followed. Peaks in MB, of one run each:

| keys | the node | the follower |
| --- | --- | --- |
| none | 18 | 12 |
| 50,000 | 48 | 43 |
| 100,000 | 71 | 60 |
| 200,000 | 121 | 96 |
| 400,000 | 218 | 170 |

## The cause

The follower grows more slowly than the node, so it is not the effects, which go to disk, but the write itself. A write [keeps a slot in memory for each key that it changes](large-jobs.md), until it ends, since it may be undone.
A node is safe because the work limit follows the smallest node's memory. A follower is no member, and has to apply whatever the nodes did.

## The options

| option | |
| --- | --- |
| Put those slots on disk | It would mend this, but changes the core of every node's writes. Not tried |
| Let followers lower the work limit | Starting a feed would then refuse the application's jobs |
| Refuse to follow with less memory than the nodes | That refuses the default of 1 GB beside any larger node, though few clusters ever run such a write |

## Test

`test_a_feed_keeps_to_its_memory`, which is expected to fail.
