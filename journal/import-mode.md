# Import mode: a copy that waits for its source's deletions

## The problem

A copy runs behind its source. The source increments a key at 0.9 s and removes its deadline; the copy's key expires at 1 s; the write arrives at 1.1 s and builds on nothing. A Redis replica never expires a key by itself, but a cluster did.

The import made up for that from outside, and each repair needed another:

| release | mechanism | what it left |
| --- | --- | --- |
| first | A probe with each write to a key with a deadline, and a fetch if it had gone | [Readers saw the wrong value](bugs/import-shows-wrong-values.md) until the fetch |
| then | Commands held back for up to 0.5 s or 256 KB, to go with the fetched value | Only for doubts that were known beforehand |
| then | [A forecast](bugs/import-foresees-an-expiry.md) of each key's expiry, from 12 bytes a key | It was a few milliseconds late, knew no fields, and tore transactions when it was wrong |

Five tests of it were expected to fail, and another waited half a second to stay out of the gap.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Keep deadlines out of the copy until the cut-over | Readers would see keys that have expired, and the cut-over would have to write every key |
| A horizon: the source says up to which time it has sent, and sweeps go that far | Other clients' keys would still be swept, which is its gain. But several shards need the least of several horizons, a dead importer needs a rule of its own, a source that is a replica does not know its primary's time, and an export would need another way for Valkey |
| A mode on a lease, which ends when its importer is silent | A paused importer, or a standby whose link is down for an hour, would lose keys and have to start again. Keeping overdue keys costs only room |
| **Valkey's `import-mode` and `CLIENT IMPORT-SOURCE`** | |

## How it works

Sweeps skip the index of deadlines while the setting is on. A request from an import source carries one bit, and `Context::expiry_time` gives 0 for it in place of log time. `now` itself stays, since Redis 6 sends lifetimes, and streams need the time.
An ordinary request pays for a test of that bit, and a conditional move for each deadline that it meets. That was not measured.

It differs from Valkey's in four ways:

- **A source's request fails once the mode is off.** Valkey then treats it as any other, so a forgotten importer would go on to write wrong values after a cut-over.
- **It is replicated,** and so outlasts restarts and comes back with a backup. A standby that is restored can then go on from its bookmark.
- **Another client's flush ends it,** if that takes the cluster's last keys. The source's next request then fails, where an import used to end with "has every write". Any flush would have been safer, but would end an import for a `FLUSHDB` of a database that it never used.
- **`DBSIZE` does not count overdue keys.** It used to wait for a sweep if many were due, and there is none to wait for, so it scans.

Two things were found by reading. A write that merely *found* a hash whose fields had all expired removed it, so another client's `COPY` could have taken a hash from under the source. And a new import found a cluster empty that still had a killed one's overdue keys, on which its writes would have built. It now counts keys as an import source.

## A killed importer

The first idea was to count the connections that are import sources. `status` would have had to ask every node, and a frozen importer would have passed for a live one. The catalog has the time of a source's last write instead. Both tools write every few seconds anyway, so a minute of silence is a problem in `status`, and an alert.

Shards are followed side by side, so the first to finish must not end the mode. Each follower enters itself in the list of imports, and the last to leave turns the mode off. An import that takes over a name also enters the end of that name's followers, which covers a killed one.
If one begins just as another ends, the mode can go off under it, and it fails. If an operator turns the mode off and on again between two of an idle import's writes, which are at most 5 s apart, it does not notice.

## What the import still fetches

Some commands cannot be repeated, whatever the deadlines: `SORT`, searches for places that break ties, unknown or huge commands, and those that read a key which is not the source's. They used to be run and then mended. Now they are not run, so every doubt is known when its command is read, and spreads in the order of the stream.
All from the first doubt to the last replacement is one write, which staging lets be large. Until the import has first caught up it is not, since that could span hours of writes.

The fear was that a source which sorts into new keys all the time would never leave a moment without doubts. The worst age of a value in the cluster, in one run of 4 s each, on one busy machine:

| `SORT ... STORE` a second | 0.6.0 | now |
| --- | --- | --- |
| 100 | 11 ms | 13 ms |
| 1,000 | 8 ms | 12 ms |
| 3,100 and 3,800 | 14 ms | 12 ms |

A far source was not tried. A moment without doubts needs a round trip without such a command on a new key, so at 20 ms and hundreds a second the cluster would stand still until the source pauses, or the write passes its limits and the import ends.
Using a fetched value from its key's last write on, and not only from the fetch, would cure that. It needs insertion into commands that are already gathered.

Three differences show only when the cluster runs the command. [They undo their transaction](imports-undo-what-fails.md).

## A flush in a shared cluster

With `--replace` or a shard, a source's flush deletes its keys one by one. As one transaction that [had been worse](bugs/sources-flush-empties-another-import.md) than showing half of it. Staged, in one run each:

| keys | took | another writer waited |
| --- | --- | --- |
| 300,000 | 3.8 s | 1.4 s |
| 20,000 cold, at 5 ms a read | 28 s | 1.5 s, its deadline |
| 1,500,000 | the import ended after 19 s, named the limit, and had deleted none | 1.6 s |

An import that ends is worse than a flush that is seen in parts, so [a large one went in parts](imports-undo-what-fails.md#no-write-need-be-huge). We [took that back](copies-show-only-whole-states.md).

## Tests

`src/node/machine/import_mode_test.cc`, `tests/test_import_mode.py`, and in `tests/test_following.py` those from `test_an_import_shows_no_value_that_the_source_never_had` on.
