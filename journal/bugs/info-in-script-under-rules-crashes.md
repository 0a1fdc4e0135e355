# INFO in a script of a user with rules ended every node

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** `EVAL "return redis.call('INFO')" 0` from a user with rules ended all nodes, and again at each restart: the case
`access/info-in-script-under-rules`.

**Cause.** A script runs the node's own commands through a copy of their table entry. Categories were looked up by the entry's address, and the copy's was not there.

**Fix.** They are looked up by name, so any copy will do. The old program never got past such an entry, so there is no old outcome to keep.

**Tests.** `Rules.AScriptMayCallTheNodesOwnCommands`, and `tests/test_rescue_users.py` for a cluster that 0.3.0 left so. The fix costs a hash of the name for each command of a user with rules.
