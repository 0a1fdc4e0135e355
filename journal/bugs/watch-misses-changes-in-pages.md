# WATCH missed changes that left a tree's root alone

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** `EXEC` ran although another client had changed scores in the watched set, and overwrote them: after a `ZADD` of several members that
stayed within their leaves, and after any `ZINCRBY` on a huge board. The cases are `commands/watch-sees-batch-of-scores` and `found/watch-sees-zincrby-on-huge-board`.

**Cause.** A key's version is in its own record, and moved whenever that record was written. Most edits change a count in the root, and so did that by
accident. For those that do not, each type had to remember `Object::touch`. Lists, hashes and streams did. `Tree::apply` came later, erases and adds in one
step so that no count above changes, and its two callers did not.

**Fix.** The tree tells its home after every change to its items, and both homes that belong to a key (`BodyHome`, and the new `IndexHome`) move the version. No
type has to remember. It holds from behaviour 3, since the version is part of the record. The older calls to `touch` stay: old entries need them, and
`HSET` of an equal value must still stop a watcher.

**Tests.** `versions_test.cc` has both cases, and checks for random commands of every type that a changed `DUMP` means a changed version.

**Cost.** A write of 8 bytes in the key's record, so the next checkpoint writes that root of up to 4 KB too.

**What failed.** The test of the huge board first passed without the fix. Loaded in order, its tree was low enough for changes to wait in the root itself.
