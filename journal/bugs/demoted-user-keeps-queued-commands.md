# A demoted administrator's queued commands still ran

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** An administrator queued `CLIENT KILL` after `MULTI`, was made read-only in the password file, and `EXEC` ran it: the case
`access/demoted-inside-multi`. A demoted administrator's `MONITOR` went on too, and `SYNC` got an error in the middle of its file.

**Cause.** Commands were checked only as they were queued. A reload closed connections inside `MULTI` if their *rules* had changed, and a
user of a plain kind has none. It did not look at monitors.

**Fix.** `EXEC` checks every queued command against the present rights, and discards the transaction if one fails. Redis runs the others;
all or nothing is safer. The node's own commands, which run when the transaction comes back from the log, are checked once more then.
So a reload no longer closes a connection for being inside `MULTI`, which left its client unsure of a write. It closes exactly those that
would go on receiving what they may no longer ask for: a subscription, tracking, `MONITOR` or `SYNC`.

**Tests.** `DecideOnce.QueuedCommandsNeedTheirRightsAtExec` and `DecideOnce.OnlyASubscriberThatLosesAChannelIsClosed`.

**Cost.** A user's rules are matched twice for each queued command.
