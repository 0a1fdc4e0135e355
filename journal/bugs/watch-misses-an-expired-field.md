# WATCH missed the expiry of a hash's field until it was swept

Found by: a tester of the core (a model), on the real system. Valkey 9.1 does the same.

**How it showed.** A client watched a hash and read a field, the field's deadline passed, and `EXEC` ran 3 ms later: 38 times of 40. Its `HINCRBY` then began again from 0.

**Cause.** A hash's version moves only when the sweep reaches the field, and `Database::changed_since` looked at nothing else unless the hash was emptied.

**Fix,** from behaviour 3. It also counts the fields that have expired by now and by the time of the watch, and compares them.

**Test.** `Keyspace.WatchSeesAFieldExpireBeforeItIsSwept`.

**Cost.** Two searches of the hash's deadlines, only while it has expired fields.
