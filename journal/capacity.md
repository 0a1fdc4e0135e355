# Keeping within the disk

## The problem

In 0.2.0 a cluster was full or not as each entry began, and a full one refused the commands flagged as adding data.

| way round it | seen |
| --- | --- |
| many writes in one entry | 200 pipelined `COPY`s of 5 MB put 1,005 MB on a `--disk` of 300 MB |
| commands without the flag: `RENAME` to a long name, `EXPIRE` (the index holds the name again), `XREADGROUP`, `SCRIPT LOAD` | found by reading |
| what `FLUSHALL` leaves: scripts, functions, [ONCE ids](once.md) | an empty cluster was full for good |
| the store's index, which no limit counted | a node was killed at 135 million keys |
| tables and batches sized by `--memory` alone | one table of 8 MB is half of the least `--disk`; found by reading |

## The rule

Flagging more commands would fail again at the next new one. So the check goes by effect: the cache keeps a running total, and an
operation that has raised it to over 17/16 of the capacity is undone. An operation that adds nothing always passes, so deletions
work however far over the limit a cluster is, as after a small node joins. The flag stays, because Redis programs expect `SET` to fail
and `EXPIRE` to work on a full server; the 16th is what `EXPIRE` has to work in.

The data's size is not enough, since a changed record lies on disk twice until a checkpoint and a merge. The sum, in parts of `--disk`:

| | |
| --- | --- |
| live data, at the ceiling | 53% |
| changed records before a write to the store is forced | 6% |
| one operation | 12.5% |
| a table being merged | 1.6%, or one largest record |

**Two terms were missing.** No checkpoint fits inside an entry, so an entry that rewrites nearly all the data of a nearly full cluster held it
twice. Its later writes now bounce once old and new come to 62.5% of `--disk`, and a checkpoint follows that entry. One that falls due inside an entry
is made at its end, even if a spill is under way.

That alone did not help: 15 MB rewritten by one pipeline on a `--disk` of 32 MB peaked at 31.3 MB before and 32.5 after. A merge frees an input table only when it has
passed all of it, so a merge of 12 runs of two tables each is half done before it frees anything. Tables of a 64th of the disk could take 19% that way, where
12.5% is kept. They are now a 128th: peaks were 29.0 to 31.0 MB, and on 16 MB 14.6 to 14.8, where one run before had 16.4. A 256th gained no more, and its many syncs made
writes miss their deadline on a busy disk. Disks of over 1 GB beside 256 MB of memory are not affected.

## The index

The limit has to be the same on every node, so it cannot be the measured size, which depends on merges. It is a formula, fitted
above what was measured: 1.3 bytes a tiny record, 1.8 for the game's, 2.5 or so where each record has a block to itself.

Loading keys of 4 bytes with empty values until the cluster refused, in a memory cgroup, one run each:

| `--memory` | keys taken | the store's memory, buffers included | peak resident |
| --- | --- | --- | --- |
| 64 MB | 10.4 million | 21 MB | 50 MB |
| 256 MB | 60.5 million | 91 MB | 237 MB |

A node's memory could not go into its registration: 0.2.0 refuses a member record with more fields, and would in a rolling upgrade.
We thought of hiding it in the low bits of the disk size, which would have needed no operation, and preferred a plain one.
