# SSUBSCRIBE was judged by key rules

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** A user with `&news:*` and `~game:*` got `NOPERM` for `SSUBSCRIBE news:1`: the case `access/shard-channel-is-no-key`. `SUNSUBSCRIBE` too.

**Cause.** The table declares their channels as keys, so that clients in cluster mode can route them, and rules checked all that is declared so.

**Fix.** Rules skip the keys of those two. `redis.acl_check_cmd` can ask about them, so scripts take the new way from behaviour 3.

**Test.** `Rules.AShardChannelIsNoKey`. It cost nothing.
