# A denied command could be had under another name

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A user with `+@write` and no `CONFIG SET` changed the cluster's settings with `LOCKSTEP SET`. One with `-@dangerous`, and so
no `RESTORE`, loaded a payload with `LOCKSTEP EXTEND`. The cases are `access/settings-by-user-denied-config` and `access/payload-by-user-denied-restore`.

**Cause.** Rules are written for Redis's commands, and our own got their categories from their flags.

**Fix.** `redis_form_of` names the Redis command that each of ours is another way to do, and every rule about that one holds for both. Mending
only the categories, the first idea, would have left `-config` and `-restore` open, and `+lockstep` would have granted both. The same table
lets `+@transaction` grant `LOCKSTEP WATCH`, which the wrappers need. A script's verdict is part of a logged outcome, so scripts take
the new way from behaviour 3.

**Tests.** `Rules.AnotherFormOfACommandGoesByThatCommand`, and `Rules.AScriptIsJudgedAsTheVersionInForceHasIt` for the switch.

**Cost.** A user that imports large collections needs `RESTORE`, as it did for their first piece. Until an upgrade ends, a script can still call `LOCKSTEP EXTEND`.
