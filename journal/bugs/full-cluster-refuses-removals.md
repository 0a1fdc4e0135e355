# A full cluster refused removals, and FLUSHALL could be too much work

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** At the ceiling, `ZREM`, `ZPOPMIN`, `LPOP` with a count and `LTRIM` got `OOM`, so the way out of a full cluster was shut. `FLUSHALL` of a thousand keys with names of 60 KB
was "too much work". The cases are `storage/zrem-when-full`, `storage/pops-when-full`, `bounds/full-cluster-removes-from-a-huge-board` and `bounds/flushall-of-long-keys`.

**Causes.** The ceiling goes by what an operation has added, so that no command can grow the data unnoticed. But removing adds too, for a while: an erasure waits in an inner page of a buffered set, and cut
branches are listed for a sweep to free. And a flush of up to 256 keys lists them for `WATCH`, which was bounded in number and not in bytes.

**Fix,** from behaviour 3. Commands that can only remove are marked `kRemoves`, and what they add is left out of the sum, so a script that also adds something is still refused. A forgotten mark refuses too much and never fills a
disk. The room is bounded by the trees' own limits: at most about a tenth of a buffered set. `ONCE` around a removal is let through as well, since the wrappers send every write that way, and its records keep to their own shares. A
flush or swap lists its keys only if they take at most 256 KB.

Marking the erasing functions of the trees was the other option. It misses a range removal that builds the rest anew, and would excuse the erasure within a `ZADD`.

**Tests.** `Room.RemovalsThatNeedRoomForAWhileGetIt` and `Room.FlushingAFewLongKeysIsLittleWork`.

**Cost.** A client that watches an absent key is stopped needlessly by a flush of over 256 KB, as it was by one of over 256 keys.
