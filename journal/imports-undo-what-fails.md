# An import's transaction is undone if any of its commands fails

**The problem.** Three differences from the source showed only in the cluster's reply: a command that fails here, `ZREMRANGEBYLEX` on unequal scores, and Redis 6's `XCLAIM` of a deleted entry. By then readers could see the rest of the transaction, and what later commands had built on the wrong key, until it was fetched.
It also made a lost reply costly. Any command might have failed, so most keys of the write were fetched again, as one write. Past the work limit the import ended, and said that the cluster had none of a write that it had whole.

| option | verdict |
| --- | --- |
| Fetch beforehand for each command that may differ | Any command may fail. For the other two it copies a whole set or stream each time |
| Probe first, and wait for the answer | A round of the log for each such command, and impossible inside a transaction |
| Run every transaction twice, first as a trial | It doubles the cost of all for the sake of a few |
| Send everything through `LOCKSTEP COMMIT`, which can refuse as a whole | No change to transactions. But a commit's keys are not known ahead, so each is preflighted |
| Undo every transaction of an import source that has a failure | An export to a standby is such a source, and goes by the errors of single commands |
| **`LOCKSTEP SET atomic yes` as the first command** | Chosen. It works in a transaction and in a commit |

None but the last was built.

**How it works.** All commands run. If any has failed, the operation is undone as at the work limit, and the error lists their numbers. It is under 1 KB, so `ONCE` always keeps it, and `STALESEQ` now proves that every command succeeded. The two commands whose results may differ fail in such a transaction.

The uploader sends what came before the failed write again, and holds the rest. The mirror does not go back in its stream. It goes through the held commands, drops the failed ones and those that build on their keys, and puts those keys in doubt. From there on it is as for a `SORT`.
This deleted the probes of scores, the watching of every command with several keys, and two sets of keys that had gone wrong or unanswered.

Three details come from asking whether it always makes headway:

- The error lists 20 failures, and past a full list all commands of those kinds are dropped. The first version listed 1,000 and dropped only those: 29,000 failures took 51 s, and so long an error lies on a shelf that others' replies can push out.
- A dropped command keeps its place until its write has run, and puts its keys in doubt again at each further try. Otherwise two keys that fail by turns would each be fetched while the other spoilt the write, for ever.
- After a full list, commands of those kinds are not run until that write has closed. Without that, 2,600 failures a second on new keys undid each try, and the copy stood still until they ended. With it, readers were at most 0.2 s behind 2,300 a second. Both are one run on a busy machine.

## No write need be huge

| case | before | now |
| --- | --- | --- |
| A fetched value | Built inside the write, so the work limit bounded it | Past 64 KB it is built beforehand under another name, and the write renames it |
| A source's transaction with a command that is too much work here | The import ended | Its keys are fetched. That is tried once |
| A flush in a shared cluster | One write, so the import ended past about 300,000 keys | One write for the first 50,000 keys, halved while the cluster refuses it, and ordinary batches for the rest. With 50,000 in every write, 250,000 keys took 17 s, against 4 s as one commit |

The parts of a flush [were removed later](copies-show-only-whole-states.md). For the flush we looked for a way to hide the keys at once. One deadline for all would do that in import mode, but readers would see that deadline, and it would have to be chosen before knowing how long it takes to set.

**What is left.** Commands that fail on new keys in every round trip to the source leave no moment without doubts, as [sorts into new keys](import-mode.md#what-the-import-still-fetches) do. A large value that is fetched behind a flush or swap in the same write is built in place, since those would take its staged copy. A killed import's staged value stays for an hour, and until the mode ends.

**Tests.** `tests/test_import_failures.py`, `tests/test_large_writes.py` and `StagedTest.*`.
