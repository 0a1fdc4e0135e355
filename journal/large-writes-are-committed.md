# A large write is staged on a list, and committed by one command

**The problem.** An export or import cut a write that one transaction of its receiver could not take. [Readers saw a part, and a lost region could leave one](bugs/large-write-arrives-in-parts.md).
An effect can be far larger than its request, so equal clusters met it too: 40,000 keys of 1 KB were enough in 256 MB.

| option | verdict |
| --- | --- |
| Let a transaction be larger | A request is in memory several times, on every node |
| Request parts, as in `machine/request_parts` | They pass the size of a log entry, but are joined in memory |
| A list and a Lua script, as an earlier prototype had | It needs no new command. But Lua cannot load a library or pass more than a few thousand arguments, and a script gets no more than 5 million units |
| Staged records outside the keyspace | Nobody sees them, and a flush spares them. But what a killed tool leaves would need a share of the capacity, a sweep and a way to show it |
| Build every key under another name, and rename all | It works only for values that are replaced, and the renames are a large transaction again |
| **A list, and `LOCKSTEP COMMIT`** | Chosen. The list is an ordinary key, and the command is 100 lines |

None of these but the last was built.

**Why no bookmark needs a new state.** Staging changes nothing but the list, so a run that is killed deletes the list and begins the write anew. The command is undone whole at the work limit, when the cluster is full, or if the list does not hold exactly the stated number of commands.
The export's bookmark is the last staged command, so it is set if and only if the write ran, and settles a lost reply as it always has. An import uses `ONCE`. A command that fails by itself does so as in `EXEC`, and is judged by the same code.
Before a flush or swap, the rest of the list is taken into memory, since it would go with its database. Each piece counts there until its commands have run. At first all counted twice, and to the end, so a write could fail for its flush.

**What stays.** A write that builds one value is still cut, under a staging name. That takes any size, and a key that is sent again needs it anyway. We expected to need it for each large value inside a transaction too. But a `ZADD` costs less than the `ZUNIONSTORE` that it stands for, so the list is enough.

**Measured.** Both clusters had one node of 256 MB. Each figure is one run on a busy machine: the time from the write's reply until the export had ended, which includes the follower's own run of it.

| a script that | result | the standby's peak memory |
| --- | --- | --- |
| sets 40,000 keys of 1 KB | whole, 2.3 s | 108 MB |
| sets 150,000 of 1 KB | whole, 15 s | 214 MB |
| sets 250,000 of 100 bytes | whole, 18 s | 165 MB |
| makes a `ZUNIONSTORE` of a million members, and a `SET` | whole, 11 s | 120 MB |
| the same with `SUNIONSTORE` | whole, 4 s | 59 MB |
| sets 300,000 of 100 bytes | the first cluster refuses it | |

**What failed first.** Small tests showed neither of these.

- The two larger jobs got `too much work`. A record counts as held until the command that opened it ends, so the whole list did. Each piece is now taken in a `Txn::run_part`.
- With 250,000 keys, each of 12 tries got `TRYAGAIN`. We guessed that the reply had no room, but it had 42 MB. The write bounced for its units, ran again as a heavy one with no preflight, strayed near its end, and was refused before its preflight could begin. Nothing was remembered for the next try.
  A commit is now known to be large, and is preflighted at once.

**A lost reply lost a write.** `ONCE` keeps no reply of over 1 MB, which 300,000 `DEL`s pass, so a resend gets `STALESEQ`. A busy core is enough to cause one, by `INDOUBT`. The import took that for a failure of each command and fetched every key.
It then deleted those that the source lacked, with what a client had since stored under a freed name. But a refusal of the whole is short, and is kept as the id's latest reply. So `STALESEQ` proves that the transaction ran.
[An import's transactions are now undone by any failure](imports-undo-what-fails.md), so it proves that every command succeeded.

**What is left.** A commit that reaches the work limit after more than 1.8 s is answered `INDOUBT` each time, so the export gives up only after a minute, and can only suggest the cause.
As one write, a source's flush under `--replace` passed with 300,000 keys and failed with 340,000, at the default memory. With 32 keys in each `DEL`, 340,000 passed and 400,000 still failed. It now goes in parts.
Redis and Valkey take any transaction that fits their query buffer, but undo nothing, so a command that fails at `proto-max-bulk-len` leaves the others.

**Tests.** `tests/test_large_writes.py` and `StagedTest.*`.
