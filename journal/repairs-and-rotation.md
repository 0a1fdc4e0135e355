# Repairs from a backup, rotation, and ONCE UNTIL

A studio that ran a game on 0.6.0 could not list who had gained from a bad script, nor get a few keys back without loading everything into a Redis. Its backups needed a cron job of its own, and one `ONCE` id for each purchase filled the room for ids for good.

## Finding the writes to a key

A script's keys are known only by running it, so `--find-key` applies the log to a copy of the snapshot and records effects, as `changes` does. Reading only the commands' arguments would be far quicker, but it lists writes that changed nothing and misses undeclared keys.

- **The copy is the cost.** We thought of hard links to the snapshot's tables, and rejected them: the store writes over files that it no longer needs, which would destroy the backup.
- A large write's effects are shelved in parts. For each part we keep only the place of its first match, since the write's end may yet be undone.
- A flush is listed whatever it deleted. Its effects do not name the keys, and leaving it out would hide the likeliest culprit.

**The user** was not in the log. We weighed three ways to put it there. A note once for each connection is lost to a backup that begins later, unless it becomes replicated state. A short hash needs the password file to read. So the name ends each request, and only in a cluster that has users.
It costs two bytes more than the name before compression, and the plain path no further branch.

## Rotation

The last backup goes on, on a timer, while the next one's snapshot is copied, and must reach that snapshot's position before it is closed. Only then is the oldest deleted, its `contents` first, so that a kill leaves no half that passes for a backup.

- A backup's age comes from its folder's name. Its snapshot's log time stands still on an idle cluster, which would rotate without end.
- If the last backup can never go on, a new one begins. Ending there, under a supervisor, would mean no backups until somebody looks. Only a trimmed log, a rebuilt one and damage count as that: a fault that may pass ends the process, so that the gap can still be closed.
- Backups of another cluster are refused. After a restore they may be all that is left of the earlier data, and `--keep` would delete them.

A tester found two faults in our first form. An interrupted backup resumed under its old name, so it was due at once, and two old ones were deleted within a moment. And a stop while a new one was read back left the last writes only in the older.

## ONCE UNTIL

The lasting ledger never removes a record, and its names and shelves rely on that. So brief ids have a ledger of their own, with one record for each number and no window.

- Spaces for each few seconds could be dropped whole, but times a month ahead would need too many. An ordered tree of times costs one more descent for each write.
- Replies lie in a space apart, so that all can be dropped at once while the numbers stay.
- A backdated script runs at an earlier time than sweeps have reached. Judged by that time, a resend could find its number swept and run again. So staleness goes by the entry's time.
- A resend with a later time extends the number. Ignoring that time would let the same resend run once the first had passed.
- In the wrapper, redis-py's own `SCRIPT LOAD` used up a purchase's key, and a watched transaction replayed its first nil for ever. A tester found both. Loading now takes an ordinary number, and a key takes no watch.
