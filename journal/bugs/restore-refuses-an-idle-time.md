# `restore --time` refused a time after the last write

Found by: a tester of the operator's tools (a model).

## How it showed

The log was idle from before the wanted time until a following backup ended. `restore` said "that is outside the backup".

## The cause

An idle log writes nothing, and a backup ended at its last entry's time.

## The fix

A following backup already asks the replicas for their standing twice a second. It now stores the log time that the leader and a majority know, once it has the leader's last entry, by position and term.
It takes off the 125 ms by which log time may lead the clocks, since replicas that restart forget an idle log's time.

| option | verdict |
| --- | --- |
| Take any later time | A backup that died early would pass for the wanted moment |
| Go by the leader's wall clock | One wrong clock would do the same |
| A new field in `contents` | Release 0.5.0 could no longer open the backup |
| **A file of its own, `idle`** | Chosen |

## Cost

One more small synced file twice a second while the log is idle. The last fraction of a second before a backup stops is still refused, and about a second before it is killed.

## Test

`test_a_time_after_the_last_write_can_be_restored`.
