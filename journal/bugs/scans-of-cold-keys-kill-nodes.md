# Scans of cold keys killed nodes for memory

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** 200 `RANDOMKEY`s in a transaction, `KEYS` in a script, or one `RANDOMKEY` after millions of keys had expired, passed
`--memory`. In a write it killed every node, and again at each start (the cases `storage/random-keys-in-*`,
`bounds/keys-in-script-on-cold-keys` and `bounds/randomkey-after-mass-expiry`).

**Causes.** A scan reads the store through *windows*, which are listings of names.

1. An operation kept every window until it ended, because a rerun needs them again. Nothing bounded their sum.
2. Each window was twice as long as the operation's last, to get past erased stretches. So the tenth unrelated `RANDOMKEY` listed 16,000 names
   to draw one.
3. The copies that a scan hands on took up to three times what they were charged.
4. A window that is still being listed keeps a copy of every evicted record, since it does not know yet where it will end. The copies are larger
   than small records, so one eviction led to the next until the cache was empty and the memory gone. This one showed only after the others
   were mended, in one run of the new test in eight.

**Fix.** All the windows that operations hold now share one bound, a sixth of the cache, by their measured sizes. Past it an operation gives up its
old windows and the listings that it has queued, and is run suspended, which needs one window at a time. Windows grow only within one
scan. The copies are packed into blocks. A window that has gathered twice what it was to list ends sooner. Nothing that is charged has changed, so no new behaviour version is needed, and old logs replay.

A lone `RANDOMKEY` that has passed 16,000 expired keys waits for sweeps, as `DBSIZE` does. It used to end as "too much work".

**Tests.** `test_scans_and_flushes.py`, `windows_test.cc`, and `test_rescue_nodes.py` for a node that 0.3.0 left dying.

**Cost.** A write that lists more names than the bound, some 150,000 in 256 MB, reads the rest while the writes behind it wait.

**Not taken.** Only ending the doubling: that mends the draws and not `KEYS`, and is slow over erased keys. Bounding each operation by itself:
many clients would still add up.
