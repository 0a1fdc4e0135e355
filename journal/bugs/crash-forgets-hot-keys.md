# A node came back cold after a crash, or after two restarts

Found by: a tester of copies (a model), as `copies/crash-forgets-hot-keys`.

**Causes.** The names of the hot records were saved only after 1,000 misses, and keys that get hot by being written cause none. And a record that a start had read back counted as unused, so the next list left it out.

**Fix.** The list is made every minute, and written if it has changed. Reading a record back counts as a use.

**Cost.** A node whose data is all in memory now walks its cache once a minute, as others did already.

**Tests.** `AReturningNode.IsWarmAfterACrashThoughNoReadHadMissed` and `IsWarmAfterTwoStopsWithFewReadsBetween`.
