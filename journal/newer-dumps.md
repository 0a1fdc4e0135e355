# The dumps of Redis 8.12 and Valkey 9.2

`import` and `RESTORE` refused versions 15 to 17 and 81, though their ordinary types had not changed. We read both servers' code for saving.

| option | verdict |
| --- | --- |
| Take any version, and refuse only unknown types | No. The two projects give numbers to types independently, so a later Valkey's 24 could be read as Redis's hash with deadlines |
| **Take the versions that we have read** | Taken. Each later one needs the same reading |

- Hashes with templates are ordinary hashes in another layout, so they are taken. Each template is kept packed, since a listpack of tiny fields would grow sixteenfold as a list of strings.
- Arrays, path hashes, roaring bitmaps and sets whose members expire are passed over and named, so that `--skip-unsupported` works. A roaring bitmap could become a string, but a few bytes may stand for gigabytes, and it is off by default there.
- A file that Valkey has compressed whole is refused with the setting to change.

What `RESTORE` takes is part of its outcome, so all of this begins with behaviour 6.

**Not shown.** Neither release could be installed. The tests' files are laid out by hand from that reading, or are older files with a new version number.
