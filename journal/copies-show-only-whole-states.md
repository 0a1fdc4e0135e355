# A copy shows only states that its source had

Three known issues were left in which a copy differs from its source. We held each against the promises: a following import shows each of the source's writes whole, and an export repeats each effect in order.

## A source's flush beside other keys: a wrong answer

With `--replace` or a shard, a flush deletes by name. Past 50,000 keys it went in batches, so readers saw half of it, and half of a transaction around it. We had [chosen that](import-mode.md#a-flush-in-a-shared-cluster) over an import that ends. It was the only write for which we had.

| option | verdict |
| --- | --- |
| A mark on each imported key, and a flush that hides all marked ones in constant time | Every lookup, scan and count would have to know it, and each shard needs a mark of its own |
| Pass the flush on if a scan finds no other key | It deletes a key that a client writes just after the scan, and never helps a shard |
| One write up to the work limit | An import source's limit grows with the nodes' memory. On large nodes one flush could stop all writes for minutes |
| **One write of up to 100,000 keys, or else the import ends and deletes none** | Chosen. It is what any other write that is too large does, and it deletes the uploader's loose bonds |

Only the last was built. The import knows the number before it scans, so its memory is bounded too.
Our first bound was 250,000, since [300,000 had once passed](large-writes-are-committed.md). That was too many. Each row is one run on a node of 256 MB, with names of 35 bytes, on a machine with twice as much load as cores:

| keys, and bytes each | the flush took | another writer waited |
| --- | --- | --- |
| 100,000 of 10, or of 500 | 2.2 and 2.3 s | 0.5 and 0.4 s |
| 100,000 of 2,000 | 4.3 s | 0.8 s |
| 250,000 of 10 | 28 s | writes paused twice, for about 3 s, and the node stopped serving for a moment |
| 250,000 of 2,000 | the import ended after over a minute, at the work limit | writes paused for up to 11 s |

**The cost.** Such a flush holds up other writers for under a second, and longer if its keys are on a slow disk. A larger one used to go through, and now needs an operator: `--flush` for a shard, and with `--replace` the deletion of keys that only they can tell from the others. Until the import has first caught up, a flush of any size still goes in batches.

## Another client's write to a source's key: no wrong answer

The source adds 1 to a counter of 100, and a client of the cluster adds 10. The cluster has 111: both writes were acknowledged, each ran once, and all nodes agree. The import's last line, that the cluster has every write of the source's, is true.
Nothing promises that the cluster *equals* a source beside a second writer, and the steps of a cut-over start the writers last. Valkey in import mode takes such a write too.

A flush by another client is [noticed](bugs/import-overlooks-a-flush.md) because a bit for each database tells it. For single keys we weighed these, and built none:

| option | why not |
| --- | --- |
| A bit in each key's header | It needs an owner and an age, or a shard that has cut over, or last month's import, would fail the others. And it misses a key that the source makes later |
| Count all writes, and compare at the end, as an export does | With `--replace` or shards, others write all the time, so each cut-over would pause for a whole read |
| Track the keys, and fetch what others change | That would undo acknowledged writes |

What prevents it is there already: readers that move early can log in as a `read-only` user. The manual now says so.

## A late write on a Valkey that has restarted: a wrong answer

A new run [put back what had expired](export-uses-import-mode.md), but a running export only turned the mode on again. Readers then saw `[new]` for the list `[old new]` until the repair. Reading the code showed a second way: a new run put nothing back unless the bookmark was *exact*, which on a busy cluster it is only after a clean stop.

We first guessed that `import-mode yes` in Valkey's own configuration would be enough. It is not: Valkey 9.1 drops overdue keys as it loads its file, in that mode too.

| option | verdict |
| --- | --- |
| Leave out the late commands until the repair | Readers see half of a transaction |
| Hold all writes from the first late one until the repair | That is the hold which was deleted, and a backlog of any size would be one transaction |
| Exit, and let the operator run it again | Sound, but a restart used to need nobody |
| **Resume from the bookmark, as a new run does** | Chosen. One path puts back, whenever the mode was off or the `run_id` is new |

The follower now pauses after the bookmark's last entry, and not at its exact position. A transaction can end inside an entry, and no copy shows the data there. If the entry's other writes are late, they become one write that ends by replacing their keys.
An export resumes only from a bookmark of its own run, so one that wakes after another has cut over does not take the target back.

A script pushed to 300 lists and renewed their deadlines of 0.2 to 1.2 s, while Valkey was shut down and started 12 times. A reader there saw a list without its head 11,858 times in 3,156 passes before, and never in 2,769 after. Nor did it if Valkey lost its last writes each time. Each is one run.

**The cost.** After a restart the follower replays the log since its last saved copy, and a restart during the first copy begins that anew. Neither was timed.

## A Valkey that fails over and back: a wrong answer

Its replica is not in import mode, and expires keys while it is the primary. The first server then returns with the same `run_id`, its mode and its connections. An export that was paused meanwhile left `[new]` for `[old new]` for good, 3 times in 3.

The replication id changes at each promotion, so the export now takes a change of that for a restart. It asks on each connection and behind each transaction, and keeps it in the bookmark for a later run. The id also changes when a server gets its first replica, which costs one needless resumption.

| option | verdict |
| --- | --- |
| Ask before each transaction | It doubles the round trips, and the pause can still come between the two |
| Watch an overdue key, so that the transaction fails | The replica may expire other keys first |
| Go by `master_replid2`, which only a promotion sets | It is cleared when the backlog is freed |
| **Ask behind each transaction** | Chosen. On a connection that has lasted, one transaction runs unchecked. It lies past the bookmark's exact position, so the resumed run mends its late keys. Readers can see them until then |

## A large value for a new key

A value can be built in parts under another name only if it begins with `DEL`, and a key that was not there has none. So `ZUNIONSTORE` to a new key met the target's limit. Recording a `DEL` for every new key would lengthen most lines of `changes`.
Instead, when a write to one key is refused, the export asks the target whether that key is there. Its parts do not move the bookmark, so a later run of any release drops them and begins anew.
Its test showed another fault: a write on disk counted as 2 MB, so its halves passed for small enough. Halves that were still past the limit were sent again without end. A part is now measured.

Still open: the late writes that a resumption joins with their keys' values cannot be cut. Beside an expiring key of 3 MB and a limit of 2 MB, 14 of 26 restarts ended the export, which names the limit to raise. Cutting them takes a staging key for each value.

## Redis: a limit

Redis expires a key by its own clock, between any check and the write, and has no way to be told not to. Only a script around every write could see that and hide the result, and its readers would still miss the key beside the rest of its transaction. The key is mended before `has every write`. It is listed with the guarantees.

**Tests.** From `test_a_large_flush_beside_other_keys_is_one_write` on in `tests/test_import_failures.py`, and those on a restart and on an entry in `tests/test_export_expiry.py`. The last fails too if only the joining of late writes is left out.
