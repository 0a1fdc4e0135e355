# A follower's directory grew far past a node's disk

Found by: a tester of the connectors (a model), on the real system.

## How it showed

While 50 MB were overwritten at 35 MB/s, the directory reached almost 1 GB in 40 s. The node stayed at 120 MB.

## The cause

Merges are paced by the recent writes. A follower opens its store anew at each save, which forgets those, and mostly writes only just before the next. So its merges crawled, and were dropped unfinished.

## The fix

A follower's merges are not paced, since it has no clients to spare. The same run then peaked at 284 MB. Saving without closing [was rejected before](../change-feed.md), and a `--disk` would be one more thing to set.
Saved copies still keep the tables that merges have replaced, so data that is rewritten within the retained log lies there several times.

## Test

`test_a_followers_store_keeps_up_with_overwrites`.
