# A hash outlived its last field

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** Behind three million other expired fields, `EXISTS` counted a hash for 9 to 25 s after its only field had expired, and `SET NX` took it for held. The case is `commands/emptied-hash-goes-in-time`.

**Cause.** Expired keys and fields are hidden at once, and removed later by sweeps. But the end of a hash that has lost all its fields was left to the sweep alone, which takes 1,024 fields at a step, oldest first.

**Fix,** from behaviour 3. `Database::find` looks at a hash whose first deadline has passed. If it has as many deadlines as fields and the last has passed too, a read takes the key for absent, and a write removes it, with the
events that the sweep would send. `SCAN`, `KEYS`, `RANDOMKEY`, `DBSIZE`, `WATCH` and the digest use the same rule. A sweep now removes such a hash whole, in constant time.

Keeping the time of its end in the key's header would spare scans a lookup. It was dropped: every write to a hash would have to maintain it, and hashes from 0.3.0 would lack it. Making sweeps fairer only moves the bound.

**A bug that the fix nearly made.** `KEYS` lets go of all records after each step, which was safe in the main transaction only because a scan opened none. Now it may, so letting go applies only to transactions that run aside.

**A bug that it did make.** `EXEC` failed if a watched hash had lost its last field before `WATCH` and was removed after it, although the client had seen no hash. The removal was noted as a write of that moment. It is now noted as an expiry
at the last field's deadline, with the hash's last write, just as for a key that expires (`Keyspace.WatchCountsTheEndOfAHashOnlyIfAFieldWasAlive`).

**Tests.** `FieldDeadlines.AHashIsGoneWithItsLastFieldEvenBeforeASweep` and `FieldDeadlines.KeysLooksIntoOverdueHashesAmongManyKeys`.

**Cost.** While a hash is overdue, each command on it reads one more path, and a scan reads its key.

**Another that it made.** An import stopped with "Bad data format" at a hash whose fields had all expired since the file was saved, or at one such piece of a large hash; with `--flush`, after it had emptied the cluster. `RESTORE` told an empty
payload by looking for the key afterwards, and now did not find it. It asks that only of a payload without timed fields now (`Dump.APieceOfAHashMayHaveOnlyExpiredFields`). Found by importing files of Valkey 9 and Redis 8 a second late.
