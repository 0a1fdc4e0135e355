# Import, export and backup

## Following a server whose keys expire

A Redis replica never expires keys; it waits for `DEL`. Our cluster expires by itself and runs behind, by minutes while
a snapshot loads. A session refreshed by `HSET` and `EXPIRE` would expire here first, and come back with one field.

Shifting all deadlines far ahead until the cut-over would be sound, but shows wrong TTLs meanwhile, needs a pass over
every key at the end, and leaves them shifted after a crash. It was not built. Instead a change of deadline that finds
none puts the key in doubt; it is fetched by `DUMP` in one transaction with the source's offset, and replaced when the
stream reaches that offset. The same repair then covered failed, unknown and oversized commands. 
Two cases got past that: an expired input of `SUNIONSTORE`, and a write that made an expired key anew. A `SCAN` of the
whole source at the cut-over would find the second, but adds a minute of downtime at 40 million keys. Instead each round
asks the source for the `PTTL` of the keys written in it, and doubts those that are gone or nearly so. That replaced the
scan at the start. Results of commands with many inputs are always doubted; it costs a `DUMP` a round.
That too missed cases, and [probes](bugs/import-drops-late-writes.md) have replaced it.

## Keys that were left out

A skipped hash arrived as `{gold: 5}` after an `HINCRBY`, because only commands that *failed* raised a doubt. The import now
remembers the skipped names, runs no command that names one, and doubts all of that command's keys. Merely dropping such
commands was rejected: `LMOVE` and `SINTERSTORE` would leave their other keys wrong, and a key that sheds its
unsupported part would never arrive.

Reading for the same kind of fault found three more. Commands sent while a database past 15 was selected were dropped,
though `FLUSHALL` and `MOVE` reach beyond it. A replica's stream begins with no `SELECT`; the snapshot's `repl-stream-db`
says where. And "fetching an argument that is no key does no harm" was wrong: with `--replace` it deleted the cluster's own
key of that name. The source is now asked which arguments are keys.

## Load speed

With one transaction in flight a node was half idle, waiting for syncs. On 1.3 million keys, alternately, on a busy
machine: one connection 47 s and 52 s, four 27 s and 43 s. Four shipped ("Load a snapshot on four connections").

## Running again

An import into a cluster with keys refuses unless told `--flush` or `--replace`. Remembering the interrupted run and
flushing by itself was rejected: run by mistake after a cut-over, it would delete live data.

## Wrong guesses

- Valkey 9 hung up on us when it had a hash with field deadlines, until we announced a version.
- The reader stopped at RDB version 12; a run against Redis 8.8 showed 14, with two more layouts of streams.
- Restoring "to the position before FLUSHALL" loses the other writes in that entry, hence `--before POSITION.INDEX`.

## Speed in 0.1.0

Measured on 0.1.0: 1.3 million keys of the `game` workload, a file of 470 MB, with three replicas and three nodes of 256 MB on one shared,
heavily loaded machine and disk:

| command | time |
| --- | --- |
| `import` | 27 s and 43 s in two runs, after 3 s of checking |
| `export` | 10 s |
| `backup` | 6 s |

## Parts of a value that have no place here

Import and `RESTORE` dropped the ids that Redis's `XADD IDMP` remembers, without a word. Keeping them would be of no use while `XADD`
refuses `IDMP`, and leaving out the whole stream would lose more than it must. So a reader now reports such a part: `RESTORE` refuses it, import names it before
anything changes, and `--skip-unsupported` takes the stream without it.

A stream whose own count of entries is wrong was refused as damaged. Redis loads such streams, so
its snapshots hold them. The entries now decide the length.

When a Redis Cluster moves a slot, one shard restores each key and another deletes it. Two imports can apply those in either
order, so one that sees `RESTORE-ASKING` stops with an error.
