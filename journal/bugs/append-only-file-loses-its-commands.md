# An append-only file was imported without its commands

Found by: the review of release 0.3.0 (by models), on the real system.

The case `operating/import-file-with-tail`: such a file begins as an RDB file, and the reader stopped at that part's checksum. The import ended with 0 and had
the data as of the file's last rewrite.

Anything after the end is now refused, before a key changes, with the advice to start a server on the file and import from that. Running the commands was rejected: they
need all that [following](../migration.md) does, and there is no source to fetch a doubtful key from. The one tail allowed is the 40 hexadecimal digits that end a
diskless transfer, which `redis-cli --rdb -` cannot cut off its output.

Since Redis 7 the commands lie in other files, so the base file is a sound RDB file and just as stale. It says `aof-base`, and is now named among what cannot be taken;
`--skip-unsupported` takes it as it is.

Tests: `Reader.NothingButATransfersMarkMayFollowAFile`, and `test_an_append_only_file_is_not_taken_without_its_commands` in `tests/test_migration.py`.
