# The keyspace event `new` came at the wrong times

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

**How it showed.** In a search against Valkey 9.1 with that class of events on, which the comparisons had left off. `SUNIONSTORE`, `ZRANGESTORE`, `SORT ... STORE` and their like sent `new` for a destination that existed. `RENAME` and `COPY ... REPLACE` over a key sent none.

**Cause.** The event came from creating a key where there was none. The storing commands erase their destination first, where Redis overwrites it; for the other two it is the reverse.

**Fix.** Those commands say what Redis says. Events are no part of the replicated state, so it needs no behaviour version.

**Test.** `Collections.AKeyIsNewWhenRedisSaysSo`.

**The rest of that search.** 90,000 commands, nearly half of them with an extreme number, a misplaced option or a repeated one, in RESP2 and RESP3, with the events of each compared. The other differences were places where Valkey has left Redis 7.2, which Lockstep
follows (hexadecimal floats, `expired` for a deadline in the past, unknown types in `SCAN`, the wording of errors), zero bytes inside ids, `GEOHASH` of a score that is no place, and two malformed commands that Valkey takes.
