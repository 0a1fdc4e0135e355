# A review of the node

By the time whole clusters passed the simulator, `src/node` had no tests of its own. So it was read line by line against
the promises, with `catchup`, `cache` and `machine`, asking of each piece of state what becomes of it when the log
client or the copy is replaced. Each bug in the table has a test that fails without its fix.

## Bugs in the node

| What went wrong | Cause | Test |
| --- | --- | --- |
| **A strict read returned an old value** after its node had been dropped as absent and had joined again | The new log client's barriers were numbered on from the last one *asked for*. The server had seen far higher numbers, of idle barriers, and took each new one as passed | `AStrictReadStillWaits...` |
| **Apply stopped for good** on a suspended script that read five cold values of 6 MB with a cache of 16 MB | A hold past its limit keeps only its first miss, and a suspended operation's later misses never counted as first. The record was evicted before the script woke, again and again | `ASuspendedOperationGetsOn...` |
| Subscribers got messages twice after their node joined again | It starts over from its checkpoint, and published what it applied again | `EntriesThatAreAppliedAgain...` |
| A node that met a bad block while catching up served correctly, but its directory said "drifted" for good, so every later start needed a peer | Two places marked the directory, and only one set the flag that later clears it | `OneThatMetABadFile...` |
| 16 requests for the digest of a far position made `LOCKSTEP DIGEST` fail until a restart | They filled the queue and never left it | `DigestsOfPositionsFarAhead...` |
| A clean stop hung if the copy was found wrong during the last checkpoint | The callback ended with the copy | `OneThatIsStopping...` |

One more was fixed on reading alone, and has no test: a message damaged between a donor and its receiver came up as
`DataLoss`, so the receiver salvaged a store that was sound.

The first test for the hang passed, with values of 1 MB: each lingered in the cache's spare queue just long enough.
It fails only when one value is larger than that queue.

Three of the six sit where the log client or the copy is replaced and the server lives on. I guessed that the simulator
would find the first if nodes were dropped after 1.5 s. It did not: 600 seeds passed with the fix and without it. So the
direct tests are the only guard.

The audit did what it claims: a skipped write, and a flipped bit in a cached record, written or not, each took the right
node out of service and had it repaired, and no other. When every copy is marked as wrong the cluster waits for ever.
That is safe, and [operations.md](../docs/reference/operations.md) now has the way out, which is tested.

## Files that people write

Settings, passwords and secrets had a line reader each, and `import` and `bench` two more.

| Written | Was read as |
| --- | --- |
| `# made in January` in the secret file | one more valid secret |
| `#####` or `#old-password` in the password file | an administrator's password |
| `dir = /data  # fast disk`, or a value in quotes | a directory with that in its name |
| a node's password file, given to `import` or `bench` | a password of three words |

They now share `base/lines.h`. Files whose lines end in a bare carriage return are still refused.

## Structure

`keyspace` included `types` and `streams`, which include `keyspace`. Deleting a key needs to know only where its body
keeps a tree, so that moved down, and the jobs on a value of any type moved up into `values`. The server's own commands
got a folder. `tests/test_docs.py` now holds the table in the architecture page to the includes, and checks the manual's
links and flags.

A search for repeated runs of lines found only declarations of the same shape. One file, a test, is over 500 lines.

## Looked for and not found

An outcome that depends on what is hot: work is charged by record and byte, alike in a run that was once cold, and a
scan's result does not depend on its windows. A record declared absent on a cold transaction's word: page ids come from
the catalog, which is never cold. The commands were not read.

# A review of the log, the store and the server

`raft`, `log`, `feed`, `store` and `server` were then read in the same way, against power loss at any instant, old disks, changes of members,
trimming and restarts. Each bug has a test that fails without its fix.

| What went wrong | Cause | Test |
| --- | --- | --- |
| **An old disk took over a cluster**, without the writes made since | The disk was from when its replica was alone, so it needed no vote. It now first hears from all that its `--log` names | `ADiskFromWhenAReplicaWasAlone...` |
| A read after `LOCKSTEP AWAIT` could be stale | A node that had restarted gave its checkpoint's position, or 0, as proof of its writes | `ARestartedOneGivesNoPosition...` |
| A write ran behind a refusal on a full cluster | [pipelines.md](pipelines.md#a-write-that-a-full-cluster-turns-down) | `AWriteIsNotCalledRefused...` |
| A write behind a slow read waited 4.5 s | It was under `STRICT`, or too long to be seen whole, and so was not taken for a write | `SoIsOneThatIsWrapped...` |
| A blocked client slept beside an element | Its node copied a peer between two sweeps, and so saw no event | `AWaiterDoesNotSleep...` |
| A resent `XREAD BLOCK` under `ONCE` was called another command | The server had rewritten its IDs before the try that was remembered | `AWaitOnAStream...` |

The first still needs the operator to have corrected `--log`, as the manual says. Nothing on the disk can tell.

None was in replication, the files or the merges, which random tests had been striking all along. Five were in the server, whose
unusual commands no random test sent, and that is why the [simulator was widened](simulation.md#widening-it).

Suspected, and found sound:

| suspicion | what prevents it |
| --- | --- |
| Two candidates win one epoch, through a voter that goes back between them | A node testifies for only one candidate in an epoch |
| A late acknowledgement from a replica's former life is counted | It was true when sent, and the new life is trusted only past that position |
| A segment is recycled before the root that frees it is durable | One thread does both, in order |
| A trim starts the log at a frame that a later one replaces from below the base | The trimmed position is committed and synced, and extents follow replacements |
| A merge drops an erasure that still hides something | Only a merge that includes the oldest run drops any, and it raises its inputs' floors in the same step |

Flaws of design that remain: `Position`, `Life` and `Incarnation` are all plain integers, so the compiler cannot tell them apart.
`Connection` is one class over two files, for the bytes and for the pipeline's rules. Planted bugs are flags in shipped code.
