# Checking real processes from outside

## The problem

The simulator's checks were written with the system, knowing how it works, and they run on a simulated kernel.
A promise that was misread, or broken by real sockets and threads, would pass. So this check was designed from the
promises alone (listed in [docs/guarantees.md](../docs/reference/guarantees.md)), and judges only what clients send and get back.

## Choices

**Ledgers, not a search.** A general linearizability checker searches for an order, which explodes when hundreds of
writes are in doubt at once, and it has no notion of a read that may be 2 s old. Here each write appends a token of its
own to a list or a string, so the final contents are the order and each read names its version. Every promise is then a
comparison, and one cycle check over all calls covers transactions across keys. The price is that only appends are
judged this way; `lockstep bench` runs alongside and checks hashes, sets and sorted sets by its own rules.

**Open loop.** A client that waits for its reply sends nothing during a fault, and the reads that matter are those sent
to a paused or cut-off node more than 2 s in. So a hanging node keeps getting ten new calls a second.

**Namespaces, not proxies.** A member's listening address is its identity, so a proxy cannot stand in front of it. Each
member has a network namespace, and a cut is a routing rule that drops packets in one direction. This kernel has no
`netem`, so messages are made late by pausing members for up to 150 ms.

**A busy machine.** All runs shared 32 cores at a load of 35 to 65. For ordering and staleness, a slow recorder only
widens a call's interval. Reply deadlines are the exception, so the recorder notes its own stalls, and the kernel's
`schedstat` says when a node was kept off the processor; only those times are subtracted.

## Does it find anything?

`tests/test_history.py` doctors an honest record in 57 ways. Five bugs were also put into the real program, one at a time:

| bug | the short run, seed 1 |
| --- | --- |
| a lease of 2.3 s | 55 reads answered while cut off |
| strict reads do not wait for their barrier | 29 stale strict reads |
| resent proposals count again | 89 tokens twice |
| a late disk read replaces a newer value | 43 acknowledged writes gone; a node crashed |
| the lease runs from the answer's receipt | **missed** |

The last needs an answer waiting in the socket of a node that wakes up isolated. That seed had not drawn `wake_isolated`,
and the fault left it to luck whether an answer was owed. It now pauses the leader first, and four strikes gave 151 stale reads.

## What it found

None of these lost, repeated or reordered a write.

1. **A write landed behind a refusal.** Without a majority, `write, read, write` in one pipeline got `INDOUBT`, `NOTRUN`,
   `INDOUBT`, and the last write later took effect: 27 times in the first 162,000 calls. The last write is now held back
   while the log is silent ([pipelines.md](pipelines.md#refusals)). The checker allows a read `INDOUBT` only ahead of a write in
   doubt, and not from a node that has been cut off for 0.25 s.
2. **A read was answered behind a refusal** on a full cluster, 16 times in 9,000 calls. It is now refused too. For a while the checker
   allowed `OOM` ahead of another write; it now allows none.
3. **One command stopped every node for 10 s.** With `--memory 32mb`, `UNLINK` of 4,000 cold values of 20 KB made 33,000 disk
   reads. With 256 MB it is refused in 0.3 s, as too much work. This was met by accident, while emptying a full cluster.
   It now reads each value once, and still holds up writes for 1.4 s at that memory.
4. **An expired key came back.** One node showed it gone, and a plain read sent to another 0.06 ms later found it. A node's
   estimate of log time was late by the time that its last barrier had taken to arrive. It showed once in 1,020,000 calls.
   Asking other nodes the moment that a key goes did not bring it out (0 in 44,000); with short pauses added, it came 6 times
   in 44,000. A read now goes to the log if the deadline may have passed; the same run, twice as long, shows none.

## Long runs

At b31eb59, after listing the promises again from the docs. Each round is all 26 faults. No promise was broken. Nodes installed
56 copies and repaired 7.

| flags of `history.run` | calls | slowest recovery | slowest return to voting |
| --- | --- | --- | --- |
| `--rounds 3 --seed 21` | 126,334 | 2.0 s | under 0.1 s |
| `--rounds 2 --seed 22 --logs 5 --nodes 5 --node-flags "--memory 32mb --read-delay-ms 5"` | 109,938 | 2.7 s | 0.1 s |
| `--rounds 2 --seed 23 --nodes 20 --players 3000 --load 500` (relays; the data is 9 MB) | 121,590 | 0.7 s | 0.1 s |

A time ends when the last failing probe began, so it is short by up to one probe. The slowest recovery in any run was 8.8 s,
with 5 ms reads and 90 MB of data.

At 9601d6d the recorder also has blocking pops on lists and streams, and subscribers; one fault moves a replica and kills the leader
halfway; and the members speak TLS. `--rounds 3 --seed 31` gave 134,666 calls and no violation. The build at 71766ba fails the new checks
within 16,000 calls: it lost a job, as in [simulation.md](simulation.md#widening-it).

## On separate machines

The same recorder, at b31eb59, against 12 nodes in three zones with `lockstep bench` running beside it. The faults were
partitions (one-way and three-way too), power loss of a zone, of all replicas and of everything, and a zone's disks emptied.

Of 216,118 calls, the checker objected to 15. Each had no reply at all, and each went to a node at the instant it lost power, so
its connection never closed. No answer was wrong.

The bench's own audit objected to one inventory: its newest stamp was older than an acknowledged write. All digests were equal,
which does not rule out a loss. The audit had a hole that would explain it: a write in doubt may land late on the newest item, and
leave another item's older stamp on top. The audit named neither the item nor the writes in doubt.

Our first repair excused any inventory holding a stamp in doubt. An independent review showed that this would hide a lost write
to a different item. The audit now keeps a floor for each item, which also catches lost overwrites that the old check could not see.
A second review found one case that it admits and the old one did not: the item itself holds a stamp in doubt, which no client can
tell from a late landing. The check during a run had the same hole, and now judges an inventory by the item last written (ddf0c8c).

We ran the new audit once, at e4ba695, with the same layout but a shorter list of faults: four partitions, and power loss of a zone and
of all replicas, at 20,000 operations a second, 30% of them writes. Of 2.1 million operations answered none was wrong, 556 writes ended in
doubt, 798,168 reads verified and the digests agreed.

To reproduce the objection, a throwaway build printed the old rule's verdict beside the new one's. Three nodes on one machine ran that
load for 9 s at a time.

| | runs | the old audit objected to | the new one | the item last written held a stamp in doubt |
| --- | --- | --- | --- | --- |
| one node cut off for 6.5 s, and let back; 21,493 writes in doubt | 24 | 13 inventories, in 11 runs | none | in all 13 |
| no fault, but 20 items a run set back behind the bench's back | 3 | 34 | those, and 11 more | in none |

The old check during a run objected twice in the first row, and the new one never. So a partition alone makes a correct cluster draw
that very objection, about once in 1,650 writes in doubt, and the two causes can now be told apart. The first run's data is gone, so
this explains its objection without proving it.

## Three changes to the simulator's checks

Each was made after the check failed, and was then reviewed apart from its making.

| change | was the old check wrong? | is the new one as strict? |
| --- | --- | --- |
| A full read must be as long as the longest list seen when it was *sent*, not when it was answered | Yes. A write in doubt may land, and be seen on another node, while the reply travels | Yes. Every acknowledgement precedes the read, its tokens are still compared place by place, and digests follow |
| `LOCKSTEP DIGEST` has no 5 s deadline | Yes. Reads of a whole keyspace are exempt | It is still held to 15 s. The exemption covered every `LOCKSTEP` subcommand, and was narrowed. Pipelined writes and `EXEC` turned out to have 5 s, and now have 2 |
| A group keeps its minority once a bit was flipped in it | Yes. An unnoticed flip and a wipe elsewhere damage a majority | Yes. Faults come as often. A member that once had a flip stays excused for drifting or stopping, though; the history test accepts only a repair that names damage |

When 72 of 2,000 seeds failed to recover, the cache was changed and the check was not.

A fourth change was to the test of redis-py's cluster mode, which now kills the last node of the client's list and not a
fixed one. By its source, redis-py 4.3 fails in its own `deepcopy` when the first is dead, so the old test failed by chance
and through no fault of the server. The new one asks as much of the server, but leaves out a case that users of that release
will meet, so docs/clients.md names it.

## The changes after 0.1.0

Every change to an existing check was read by someone who had written none of them.

| change | verdict |
| --- | --- |
| The bench judges an inventory by the item last written (ddf0c8c) | Rightly replaced. What it admits and the old check did not is only a stamp in doubt on that very item. It no longer lets another item excuse a loss |
| `OOM` and a read's `INDOUBT` (3f16b65) | Stricter. `OOM` left the list of refusals because it is now never allowed |
| Blocking pops have no deadline (90b79be, 9601d6d) | Nothing lost: there were none before. In the simulator a stuck one fails the wait for every job |
| A member may exit if its disk took no writes, or it was removed (9912a29) | Too wide: the excuse lasted into the next round. It now ends with its own |
| Relays in a fifth of the seeds (9d5bb86) | No check changed |
| The detour's test allows 60 ms, and was first written with 30 (c69bfbf) | Sound. Its three stalls cost 27 to 34 ms, and 335 to 384 ms with the detour off |

The riskiest code was read with crashes in mind, and then broken on purpose:

| bug put in | caught by |
| --- | --- |
| a table is written over while the manifest on disk names it | the store's crash test |
| tables are not synced; or only those in a longer spare file are not | the same |
| a checkpoint counts as made after its first part | 25 of 100 simulated seeds |
| undoing a large erasure does not restore the sizes | the cache's model test |
| a slice that a failed donor left is compared, and not fetched whole | **nothing**; it now has a test |

The reading found no lost write or wrong answer, and one hazard. A large write is run dry by all nodes before it is logged. If it had
crashed them there, it would have again at each restart, and the report named nothing to `--skip`. It now names the call.

0.1.0 also opened, with equal digests, stores whose files had been written over and whose nodes were then killed (four times, at 135 MB).

The test of operations at the work limit lost a lease on a machine with three runnable threads a core: 3 of 8 runs for 0.1.0, and 3 of 16 since.
A node read the clock only every eighth operation, so it could run several of the longest without hearing from the log. It now stops after each
(9924bcf), and 8 of 8 passed. That is too few to prove the cause, and a node with too little processor time still falls behind.

## The promises, listed again for 0.2.0

A fresh list, made from the manual by someone who wrote none of the code, had these beyond what the recorder checked.

| promise | now | a bug put in to try it |
| --- | --- | --- |
| A large cold write is whole, and a loaded script stays loaded | one append in 170 is an `EVALSHA` that also counts in 2,100 keys | |
| A tracking client is told | what it still holds is judged as a read from its node | nothing is said when the node stops serving: caught |
| `WAIT` | then every node must show the write | it returns what was asked for: caught |
| A cut-off node refuses `PING`, `SCAN`, `DBSIZE` and `EVAL_RO` too | sent like any read | `PING` always answers: caught |
| A subscriber misses messages only while its node copies | any other gap is a violation | one in 100 is dropped: caught |
| A rebuild loses nothing that a running node has | the fault `lose_log` | |
| `--disk` and `--memory` | the directories are measured; `--cgroup-mb` | |
| A following backup misses nothing | `test_backup.py`, while every member dies | |

The first pass, at 966e1a9 and 5478958, broke two promises.

1. **An expired key came back** on another node, once in 145,000 calls, with 26 nodes. The cause was in 0.1.0 too
   ([log-time.md](log-time.md#wrong-guesses), 4). The simulator had looked at expiring keys only with strict reads, and now does with both.
2. **Three recoveries took 15.4 to 18.8 s**, with 50 and 270 MB of data, on a machine with two runnable threads a core. A donor rested longer the
   later its loop ran, whatever made it late, down to 6 MB a second. Under 512 MB it now does not rest (3475252). In the slowest case 10 s
   went on applying the log afterwards, with 5 ms reads; nothing was changed for that.

| three recoveries with 270 MB, side by side | seconds | 0.1.0 beside it |
| --- | --- | --- |
| as it was | 11 to over 15 | 2 to 6 |
| lateness counts up to 1 ms, not 5 | 5 to 12 | 2 to 6 |
| **no rests** | 3 to 8 | 3 to 5 |

The second pass, at cb1fe85, broke none. A round is all 28 faults. Nodes installed 133 copies and repaired 7, and 119 fetches had several donors.

| flags of `history.run` | calls | slowest recovery |
| --- | --- | --- |
| `--rounds 3 --seed 211 --nodes 4 --load 8000 --players 40000 --node-flags "--memory 48mb --disk 400mb"` | 216,043 | 6.8 s |
| `--rounds 2 --seed 212 --load 20000 --players 80000 --cgroup-mb 128 --node-flags "--memory 128mb --disk 700mb"` | 151,186 | 6.6 s |
| `--rounds 2 --seed 213 --logs 5 --nodes 5 --node-flags "--memory 32mb --read-delay-ms 5"` | 135,298 | 1.5 s |
| `--rounds 3 --seed 214 --nodes 26 --players 3000 --load 500` (relays) | 413,123 | 7.3 s |

The two seeds with slow recoveries now take at most 6.3 and 1.7 s, though the machine's load is never the same twice. Seed 214 was run twice: the first
run broke off, unjudged, when a paused replica died without a word. The shell that had started it ended at that moment, which we found sends SIGHUP to paused processes.

To see that the new paths run, a build with counters had a minute of the first row's load. In one node's life, checkpoints were split
101 times, 367 of 493 tables went over spares, and detours and musters both ran.

## Power loss and partitions again, at cb1fe85

Three replicas and 12 nodes on separate machines, for 320 s under 20,000 operations a second: 14 power losses, five of them of every
member at once, five partitions and a wiped node. The bench found nothing wrong, and the digests agreed.

**The checker objected to 4 of 353,857 calls,** all reads that lacked a write after a `WAIT`. The run was set up wrongly: the recorder
was told of only five nodes, so it took `WAIT`'s answer of 4 or more to mean all of them. Each of those `WAIT`s had answered under 11.
The same record, with that one check kept to the 855 reads after an answer of 11, has no violation. Five calls got no reply, from nodes
that were just losing power. The machines keep direct writes through a power loss, so only the simulated disk tests the deferred syncs.

## The promises, listed again for 0.3.0

The list was made afresh, by someone who wrote none of the code and before reading the checker. The old recorder found nothing
wrong with the new build in 49,892 calls, but it had one pipeline at a time on a connection, one packet to a pipeline, and no value large
enough for the new paths.

| promise | now | a bug put in to try it |
| --- | --- | --- |
| No write runs behind a reply that invites a resend | pipelines are cut at any byte, with pauses of up to 2.2 s. Every later write on that connection must be without effect, answered or not | such connections take writes: 526 violations |
| Nor is a connection closed within 2 s of a write that ran | judged at every close | it is closed at once: 2 |
| A read sees the writes before it on its connection, and none after | two calls in five share one connection to their node; some pipelines write and read the same keys by turns | a read behind a bounced write runs anyway: 1 |
| Writes that bounce keep their order | some appends cost over 131,072 units, and a few pass the work limit and must be undone | those behind a bounce run anyway: 23, and nodes crashed |
| Long reads and sliced writes are whole; long strings too | *mirrors*: an append also overwrites a string of 40 to 400 KB, or a hash of 9,000 fields and a sorted set. A read of one must find a single token, and then counts as a read of the ledger | none needed: see 2 below |
| Client threads obey the lease | as any read | they do not: 156 |
| `OOM` only when full, and never for a read or a pop from a list | `--full` keeps the cluster at its capacity through all the faults | |
| `ONCE` numbers may come out of order, and an id keeps its latest reply | numbers are shuffled in blocks of up to 300, and a fifth of the writes have an id of their own | |
| Trimming and elections | the faults `nodes_forget_in_turn` and `flap_leaders` | |

Each planted bug had about 20 s of faults. The summary of a run prints the nodes' own counts of riding and pinned reads, slices and bounces.

### What it found

1. **A node of a full cluster stayed `LOADING` for 101 s**, with 64 MB of data. It caught up on its old disk, and the store held its write
   until merged files were gone. The copy's own snapshots kept those files, and were renewed only after that write. 0.2.0 has the same code.
   Our first repair renewed them every 100 ms, which freed one table a second and still took 25 s in the new unit test. They are now dropped
   while a write waits on a nearly full disk. The same seed then recovered from every fault.
2. **A read of a cold long string failed** with "so much data was changed", when a write behind it on the connection replaced the string.
   The first mirrors missed this, since their script read the string before it wrote. With blind writes it showed 3 times in 25,764 calls.
   It had been found by another test and mended by then, and has not shown since.
3. **The manual promised too much.** It said that after `TRYAGAIN` no write of the same pipeline had run. An earlier piece may have, and has had its
   reply. Only a pipeline whose *first* reply is such an error can be sent again whole, which is what libraries do.
4. **Seven recoveries took 15.7 to 44 s**, in three runs with about 60 MB of data, at a load of 80 to 90 on 22 cores. One was the short run of `make test`. On five cores
   of their own, the program and seed of the first took at most 6.6 s after the same kinds of fault, so we blamed the machine. That was half of it. In the slowest,
   the fetch took 32 s: a donor does not rest on small data, but its worker still slept after every 250 us, and on a busy machine each sleep costs a wait for a core.
   It no longer does. Four runs of `nodes_forget_in_turn` side by side had slowest recoveries of 9.0 and 14.2 s before, and 4.9 and 6.2 s after; the two programs also differ by a few
   minutes of other changes. Applying the log afterwards took up to 20 s at that load, and nothing was changed for that.
5. **Writes were answered after up to 2.6 s** by a build with AddressSanitizer at a load of 90: 351 of 138,557 calls, and one recovery took 17.6 s. The case that we read was on a shared
   connection, behind a backlog that had itself waited 1.4 s. A node reads only 32 KB ahead, and its clock starts when it reads, which would explain it
   ([limits](../docs/reference/limits.md#deadlines)). No ordinary build showed it. The sanitizers reported nothing, and no data was wrong.

### Where the checker was wrong

A read may share a later write's `INDOUBT`, except on a node that knows the log to be silent. The checker took that to be 0.25 s after a cut, but
a node may still be applying a heavy write by then: 3 objections. It now goes by `INFO`: a node that has applied nothing for 0.25 s, and nothing until
its reply, may not give that answer, whatever the cause. We tried 0.1 s, since the node means to stop at 50 ms; two reads that queued behind another then got it at 0.14 s. Shared connections brought two more cases, which it now admits because the write's
fate was unknown when the read was answered: the write bounced and is then called off with `NOTRUN`, or it was sent later than the read and succeeds.

### The tests that others changed

| change | verdict |
| --- | --- |
| The history checker lets a node close a connection that got a resendable error (bf2a634) | Rightly, but too widely: a closed push, pop or `SET` counted as in doubt, so it could have run, and excused a lost job. Tightened as above |
| It allows `OOM` (bf2a634) | Too widely: on any write of any run. Tightened as above |
| The simulator's connection (bf2a634) | Sound. What is unanswered then counts as refused, which is stricter than unknown |
| `pipeline_test`, and `OOM` for `TRYAGAIN` elsewhere | They follow the changed promise, with exact replies |
| The test of the largest values reconnects for every command | It no longer showed that a refused connection stays in step and reads. Restored |
| Subscribers' gaps, in the history and the simulator | Stricter: no gap is allowed, and only a node that has installed a copy may close |
| A wait of 100 ms in `OneThatMissedAWrite` | Sound: it puts the fault where it was meant to be, and no assertion changed |
| `test_memory` deletes 2,000 values of 30 KB | As strict: the same bytes are refused and accepted, and the old values must now go at once |
| `test_upgrade` lets an old node join first | Sound: new nodes alone would rightly leave 0.2.0 behind. A copy is still required |
| `--cache` for a small `--memory`, in three tests | Sound. The history's long runs below include `--memory 32mb` |
| `log_clock_test` is rewritten | Its bounds are the same or tighter, and the simulator now checks both expiry bounds on every stamp |
| `SameLog` waits up to 1 s for its last late read | Sound: every reply is still compared |
| The differential test skips `lag` and `entries-read` against Redis 7.0 | Needed, as the counts now follow Valkey 9. `make test` holds them only by `stream_groups_test`'s exact values |
| `cluster_mode.js` keeps sending new requests | A server cannot redirect a client that sends it nothing, so the old test could fail by chance. That case is no longer tested |
| Both `tree_test`s | Only added to |
| The tests of musters and of recency are deleted | With their code |
| Cluster mode kills its second node only after the first has returned (3e1f0b0) | Eased without need: the first order passed 15 times of 15. Restored |
| The simulator keeps delays under 100 ms while a replica's clocks stand still (cb3e33e) | **Weaker, and made after a seed failed.** It hides a broken promise: that seed passed the bound on early expiry by 12 ms, with one wrong clock and a slow network. The manual states the case, which is [open](log-time.md#what-cannot-be-decided) |
| The simulator's count of copies excuses a node that failed to start, or crashed on finding its copy wrong | Sound: both were miscounted. The check is new, and has since found a real loss |
| `test_memory` takes a streamed `MGET` of 30 MB, and waits out `LOADING` after its largest scripts | As strict on memory, and the refusal is still checked in a script. It no longer shows that such a script costs no lease |
| Long reads from many clients may get `TRYAGAIN` (dc6e868) | The old test held a speed, not a promise. A refusal must now have waited for its deadline |

### A first pass

A round is all 30 faults. The first four runs were at 5a98b50, two at a time, at a load of 35 to 50 on 22 cores: 829,501 calls, 240 faults,
no violation, and a slowest recovery of 11.3 s. The program then changed for nodes with two cores, so five more ran at 75376ef, side by side and beside other work, at a load of 94.

| flags of `history.run` | calls | slowest recovery | late answers | slowest recovery on five cores of its own |
| --- | --- | --- | --- | --- |
| `--rounds 2 --seed 411 --cores 2 --players 40000 --load 4000 --cgroup-mb 128 --node-flags "--memory 128mb --disk 700mb"` | 259,311 | **19.8 s** | **1** | 7.0 s |
| `--rounds 2 --seed 412` | 214,616 | 12.5 s | | |
| `--rounds 2 --seed 413 --players 5000 --boost 2 --full --node-flags "--memory 48mb --disk 128mb --read-delay-ms 2"` | 267,561 | **18.1 s** | **1** | 4.5 s |
| `--rounds 2 --seed 414 --logs 5 --nodes 5 --players 8000 --node-flags "--memory 32mb --read-delay-ms 5"` | 377,052 | **57.2 s**, and four more over 15 | **8** | 14.3 s |
| `--rounds 1 --seed 415 --nodes 20 --players 3000 --load 500 --boost 0.3` (relays) | 139,298 | 10.5 s | | |

No data was wrong. The nodes counted 90,367 riding reads, 3,919 pinned reads, 12,177 sliced writes, 3,409 bounces and 102 installed copies.
The last column repeats only the kinds of fault that make a node catch up: 154,930 calls, no violation. That does not clear the late answers, which are too rare for so short a run.

- **A write could start its 2 s afresh.** In seed 413 a pipeline waited 1.6 s for a leader, and then a `GET` of 162 KB ran. The write behind it went into the log
  1.8 s after it was sent, when it should have been refused, and a later one was answered at 2.2 s. `Connection::read` and `continue_reply` restarted the clock for any read that was long or
  streamed, and the promise excepts only huge ones. Since bddb13c such a read must have run for 250 ms; no test holds that yet. One that is cold for four rounds still restarts it. Seed 414's eight were one burst behind
  a cold strict read; we did not find out whether the clock was restarted there or the node read them late.
- **The `AWAIT` of 5.5 s** reached a node that had just met a flipped bit, and that logged nothing for 1.6 s while it closed its copy.
- **The slow recoveries** that we read went on applying the log: 44 of 53 s in seed 414, where every cold record costs 5 ms and the cache is tiny. Even on its own cores that set-up is within a second of the bound.
- The checker also objected to four reads that got `INDOUBT`, and was wrong. One was of a key at its deadline, which needs the log. Three were ahead of writes that got `OOM`, and were answered
  sooner than its rule allowed; it now times them from the start of their connection's queue. Judged again, those records have only the violations above.

At 60e683c, after one more change to trimming, `tests/test_history.py` passed, and `--rounds 1 --seed 421 --cores 2` gave 81,138 calls and a slowest recovery of 2.5 s. The checker
objected to one close, 1.996 s after a write. That write had joined a queue 11 ms old, from whose start the node counts, as a client's timeout does. We first made the check count likewise. A review found that this hid a fault: a queue can be 1.5 s old, which
shortens the protection by as much. The node now counts from when it logs the write, and the check is as it was. The review also found that allowing a read `INDOUBT`
ahead of a write that then succeeds is weaker than the interface, and that the check allows 250 ms of silence where the manual says 50. Both stand.

## Bundles, the spool and former sets

Reads between two writes now travel as a bundle, replies can wait on disk, and `KEYS` reads a pinned state. The recorder reached little of that:
its pipelines had ten commands at most, and it always read at once. Someone who wrote none of the code listed the promises again.

| promise | now |
| --- | --- |
| Each read of a bundle has its own reply, at its own place | runs of 2 to 40 reads between appends. Half read ledgers, and half fixed keys of six types whose replies name their key. Some are cold or large, or get `WRONGTYPE`. Every other run of the bench is multiplexed |
| No reply is lost to a client that reads late | it sends up to 14 MB, and is owed up to 15 MB of writes' replies, before it reads. Those calls have no deadline |
| `KEYS` sees one state | each append renames 12 scattered keys. `KEYS` must find 12 with one token, and then counts as a read of the ledger |
| Fields expire as keys do | half of the leases are fields |
| A script's `PUBLISH` counts every node's subscribers | bounded from both sides, wherever the node has been at work for 3.5 s |
| A former set of replicas takes up nothing | `former_replicas_return`: they run on old or empty disks while today's are all down, and some nodes restart |
| One wrong clock moves no deadline | `--wrong-clock`: a replica's clocks jump ahead by 1 s to 1 h, every few seconds, through all other faults |

One bug was put in: a bundle that is taken apart gives its reads from the 22nd on in reverse. It first crashed the checker, on a list where a string belonged,
and then drew 91 violations in 14,904 calls. The other new checks have met only doctored records, or no planted bug at all.

### What that found

Six runs at fb04bd0 and b2b3be5 made 971,000 calls. No data was wrong. The first two had `--boost 2`, and ran while the machine's load reached 80.

| finding | then |
| --- | --- |
| A write was answered after 3.7 s, 3.0 of them running. Pauses of 150 ms gave the slow read ahead of it 1.8 s more (1e1ebb5) | the read gets back only the pause (b1b2626) |
| A late read got `NOTRUN` when a later write bounced, though the read behind it had its value | such a read is left to finish (b1b2626) |
| A read that had waited since the log stopped took a later read into its bundle, and so a write into the silent log. Both got `INDOUBT`, 270 ms into the silence | the old read no longer rides (b1b2626) |
| `KEYS` held a small node's only turn for long reads, for up to 10 s. All 43 failures of a long `EVAL_RO` were beside one | it gives up its turn between slices (214ccdf) |
| Short reads of the multiplexed game got "this read was too slow": 109 in 8 s, with 5 ms reads and a cache of 2 MB | **only rarer.** A write no longer passes a read with little time left. The same seed then gave 12, and 14 on cores of its own |
| Recoveries took 15.7, 20.5, 20.9 and 30.5 s. A read was refused after 5.2 s, as its node's loop stood for 1 s, and writes got `INDOUBT` after up to 2.1 s | not explained then ([later](#two-old-findings-looked-at-again)), and nothing was changed for them. At b1b2626 the same two seeds had no late answer, and slowest recoveries of 6.5 and 18.0 s; the latter 5.1 s on cores of its own |

The bench then stopped counting "too slow" as a wrong answer (fdd8436). That is right, since the read had no effect and the manual names the error, but it was changed after
it failed, and the history run no longer notices that error in the bench. The recorder still objects to it. In those four runs the bench stopped at its first such error, so their later faults had less load.

**One wrong answer in 2 million** had been counted by one of two independent generators, and its text was lost. Two causes would fit. One is that error. The other is the
generators themselves: against one Valkey, with one of them paused for 10 ms at a time, the other counted 129 "missed a write" in 479,000 operations, since an older stamp
can land last. Without pauses they counted none. One job in two parts had no wrong answer in 1.5 million multiplexed operations on two nodes. Which it was, we cannot say.

The new checks were wrong three times, and were corrected before their first commit:

- A killed node's subscriber may count for 3 s beside that of its next process: 14 objections.
- A node may close a connection after refusing it, and the reset takes the unread refusal along: 3. That is admitted only if no write of the connection ran, and the node was refusing others.
- With `--disk 128mb` the spool has 6 MB for a client that does not read, and the node closed 3 that were owed 15 MB. The manual states that limit, so a close is admitted past it. It does lose the replies of writes that ran.

A seventh run, with 20 nodes, broke off: a paused node got SIGHUP when its shell ended, as once before. It was run again.

### The tests changed since 8a08993

| change | verdict |
| --- | --- |
| The simulator accepts "this node's copy is damaged" | Needed, but too wide: any command could get it. Now only a read with a write behind it. A node that finds its copy wrong without harm to its disk already fails the seed |
| A read's `INDOUBT` in `time_checks.py` | Stricter: the next write must be in doubt too. That ends the older weakness. It still allows 250 ms of silence where the manual says 50 |
| The simulator's clock faults | Stricter: clocks drift and stand still beside every other fault, under delays of up to 450 ms. That ends the weakness of cb3e33e |
| `log_clock_test` is rewritten | Several exact results became bounds, as the new rule allows log time 125 ms of lead. In return both bounds are checked at every step, in 16 settings |
| `test_memory` | Gains 64 MB. It still waited out `LOADING` after the largest scripts; without that it passed 8 times of 8 at a load of 45. Restored |
| `cluster_mode.js` | Still weaker than it first was, and stays so: no server can redirect a client that sends it nothing |
| The feed's `tree_test` | Older tests keep their seeds and bounds. A new one of 150 nodes was replaced by a direct test of its rule (3754653); it still passes, on 8 seeds of 8 |
| `test_migration` uses a list where it had a string of 10 MB | Sound: such strings are now imported |
| The differential test leaves out `WATCH` on an `HSETEX` that expires at once | A new command, so nothing is lost; that case is not compared |
| `core_test` has a node in touch; `replica_test` cuts its ledger before a rebuild; `pipeline_test` keeps the log from falling silent; `reader_test` expects a warning | They follow changed rules, and no assertion was eased |
| The test of `RANDOMKEY`'s shared listing is deleted | With its code |

### The last runs

All at 8f78336. A round is all 31 faults. Other work kept the machine's load between 30 and 67; *own* runs had five cores to themselves for all members and clients, but shared the disk.

| flags of `history.run` | cores | calls | slowest recovery |
| --- | --- | --- | --- |
| `--rounds 1 --seed 521 --cores 2 --players 40000 --load 4000 --boost 2 --cgroup-mb 128 --node-flags "--memory 128mb --disk 700mb"` | own | 155,096 | 14.6 s |
| `--rounds 2 --seed 522 --wrong-clock` | shared | 225,584 | 7.9 s |
| `--rounds 1 --seed 523 --players 5000 --boost 2 --full --node-flags "--memory 64mb --disk 128mb --read-delay-ms 2"` | shared | 170,822 | 9.4 s |
| `--rounds 1 --seed 524 --logs 5 --nodes 5 --players 8000 --node-flags "--memory 64mb --cache 2mb --read-delay-ms 5"` | own | 179,676 | **15.9 s** |
| `--rounds 1 --seed 525 --nodes 20 --players 3000 --load 500 --boost 0.3` (relays) | shared | 252,427 | **24.6 s** |
| the same with `--rounds 5 --only lose_log` | own | 87,069 | 13.6 s |

Those two recoveries were the only violations. The nodes counted 222,330 riding reads and 92 installed copies. A rolling upgrade from 0.2.0 passed too.

- In the first, a node that had been cut off for 2.5 s was past the 4 MB that the test's log keeps. It took 9.8 s to fetch 4 MB, and 5.8 s to apply the log.
- In the second, eight nodes were one or two entries short of a rebuilt log. They took 5 to 23 s to compare their copies, and fetched under 1 MB. A donor's worker runs at low priority,
  which would explain both on full cores. We did not try raising it.

Two small fixes followed. At d94779c the first row, with `--seed 531` and without `--boost`, gave 127,477 calls, no violation and a slowest recovery of 7.5 s.
Streamed reads of long elements then gained read-ahead. At db6fe95 the same with `--seed 541`, run once on five cores, gave 125,023 calls, no violation and a slowest recovery of 6.6 s.
We did not confirm that it reached the new read-ahead.

The three checks that were [eased after they failed](#what-that-found) were then read against the promises, apart from their making. Seed 541 passes without the last two excuses.

| excuse | verdict |
| --- | --- |
| A killed node's subscriber still counts | Sound. Only the manual promises this count, within 3 s; the check allows 3.5 |
| A reset takes an unread refusal along | Sound, but inferred. The interface allows a close after a refusal if no unanswered write can run, and the check asks that none ran. It cannot see that *this* connection was refused, so a harmless close without a refusal would pass while the node refuses others |
| A close once the spool is full | **Excuses a broken promise.** The interface says that a node never closes in place of answering a write, and its one exception is not this. Here writes ran, and a library that resends would repeat them. docs/guarantees.md lists the shortfall, but "no violation" does not count it. The check is also wider than the manual: it counts refused writes as large replies, and does not ask that the client stood still for a second |

## Not covered

Clocks that drift, stand still or go back, beyond `test_clocks.py` and the simulator; power loss, beyond the runs above; removing data nodes, which only the simulator
does; TLS for clients. A kill "in a checkpoint" comes as a new table appears, which may also be a merge.

## After the fixes to 0.3.0

The saved list of promises was checked at bf6bb28 by someone who wrote none of the fixes: 29 scenarios on seed 965690, with 6.7 million calls and 495 faults.
Other work shared the disk. No write was lost and no answer was wrong, and ten more runs of `clock-jumps` and `move-replicas` held. Four scenarios missed deadlines:

| scenario | what happened | since |
| --- | --- | --- |
| `slow-disk` | 27 writes were refused after up to 2.34 s, behind a logged read | new; mended in 4b4b6fc, and the scenario not run again on it |
| `slow-disk` | a node took 24 s to catch up after a cut of 3 s | new; mended in 05348fe, after which one run took 1.9 s. The first guess, that logged reads made apply wait for the disk, was wrong: records were evicted before their turn |
| `cold-kills`, `cold-power`, `cold-disks` | recovery took 16 to 23 s, of which fetching from peers took 11 to 16 | as in 0.3.0. 3f4b242 aims at it, but one run that held proves nothing, so it counts as open |

## Two old findings looked at again

Neither record was kept, so neither cause can be proved.

**The loop that stood for 1 s,** in a run full of recoveries. That build closed and opened its store on the loop, which [has been mended](bugs/node-waits-for-its-disk-on-the-loop.md). We added 150 ms to each of a node's syncs, made it copy a peer three times,
and asked it for `INFO` all the while. 0.3.0 left it unanswered for 0.31, 0.32 and 0.46 s, and this release never for over 0.01 s. So syncs of a third of a second would explain it, and the simulator now fails any loop that waits for its disk.
A wait for a core, at that run's load of 80, would explain it too.

**The wrong answer in 2 million.** Of its two possible causes, the error "this read was too slow" has gone, with [the reads that could get it](reads-between-writes.md). The other, two generators that overwrite each other's stamps, is no fault of the server.
No run can tell them apart now, so it stays unexplained. The drift [of allowances](bugs/scan-past-the-limit-drifts.md) is no third cause: it needs a lowered work limit and a scan, and the benchmark sets no limit. Nothing like it came back in this search:

| run | compared | wrong |
| --- | --- | --- |
| random commands on large collections beside Valkey 9.1, with caches of 1 and 4 MB, restarts, and digests of hot and cold nodes | 324,899 replies | none |
| strict reads of three nodes whose files were being [damaged](failing-disks-under-a-node.md) | 266,124 | none |

## Every reproduction, before 0.7.0

All 405 cases of known faults ran once on an optimized build from about e9df0342, five at a time on six cores each. Compilers kept the load between 30 and 148 on 32 cores, where the cases ask for idle ones.
**393 held and 12 failed.** None was left out, and none lost data or read a wrong value. Each failure was run again beside the same kind of load, and on 0.6.0.

| case | how it failed | again | 0.6.0 | cause |
| --- | --- | --- | --- | --- |
| `connecting/long-write-leaves-watches-behind` | `EXECABORT` after a script of 7.7 s | held | held | **the product,** in both, once a write takes over 6.6 s. [Mended](bugs/long-write-leaves-watches-behind.md#again-after-a-write-of-over-66-s) |
| `bounds/long-digest-on-a-small-disk` | others waited 2.0 s, and later up to 7.6 | failed 4 of 5, three with a lease lost | failed 3 of 5 | [starved merges](bugs/digest-holds-disk-space.md), which now have more to write: see below. **Open** |
| `access/script-restores-damaged-streams` | others waited 1.7 s, and got `NOTRUN` | failed | failed | the product, in both. Not run again on later code here |
| `outages/passing-read-error-keeps-the-copy` | no read went to the disk | failed | held | the case's set-up: see below |
| `following/standby-restarts-under-costly-writes` | the export gave up | failed, then held with its files in memory | failed | load: the writes kept the standby down for 68 s, and an export waits for 60 |
| `reading/hot-read-in-doubt-beside-a-deletion` | out of time, with no error so far | failed twice, then held at a load of 34 with its files in memory | failed | load: it writes 5.8 GB |
| `bounds/pipeline-on-large-cold-fields` | out of time | failed with a wait of 2.2 s, then held | held | load, [as before](bugs/cases-that-fail-beside-other-load.md) |
| `bounds/one-hdel-of-large-cold-fields` | out of time | held | failed | the same |
| `bounds/functions-of-two-large-libraries` | others waited 3.1 s, at a load of 146 | held | failed | load |
| `bounds/many-load-a-library-that-never-ends` | others waited 2.0 s, at a load of 148 | held | held | load |
| `stalls/pipeline-of-heavy-writes` | others waited 2.2 s | held | held | load |
| `suspected/drop-counts-as-consent-to-skip` | our script that keeps the output met a named pipe | held | not run | that script |

"Load" is our reading of the members' output. No case ran on idle cores.

**More writing on a tight disk.** The digest's case rewrites 90 MB in values of 900 KB, on a disk of 300 MB. For 1 GB of that, on one node with its files in memory, this build wrote 3.3 to 3.7 GB and 0.6.0 wrote 2.7 to 3.3.
It was more in each of five pairs, by 13 to 24%, with or without digests and delays. A build from before [the changes to spills and merges](less-and-even-background.md) wrote 3.1, once. We did not find which change it is.
With 4 ms added to each write and 40 to each sync, no client waited for over 0.7 s, or 0.9 on 0.6.0.

**The case of the failed read** takes it that its 400 first keys are cold after 60 MB more. The first 0.8 MB that are written now stay cached, probably in the queue of spare records. All 400 were read back right, and a hot set of 6 MB still fills a cache of 8 in two passes.
With 10 MB written before its keys, the case holds. `test_one_failed_read_of_a_cold_record_costs_neither_the_reply_nor_the_copy` now reads on until it meets a cold one. It fails on 0.4.0, which had the fault.

**Two cases of `changed/writer-*`** had failed together in an earlier run, with writes acknowledged while their only replica was stopped. We woke that replica on purpose, 9.1 s into its pause.
The figures were those of the failures: "12 NOTRUN, 4 ok, and afterwards 3", and a reply of 1 after 9.1 s, where it had been 9.2. So one `SIGCONT` to both explains them, but who sent it is not known.
This time both held, no member was found awake at the end of a pause, and a stopped process that we kept as a witness stayed stopped for 75 minutes.

**The random search beside Valkey 9.1** found no differing reply, contents or digest, but three of its six long runs broke off.

| runs | end |
| --- | --- |
| two, from seeds 791446623 and 465182986, after 17 and 14 whole episodes | The script asks `INFO` for `applied_operations`, which a node lacks while it copies a peer, as in 0.6.0. On the huge board a slow node does that. The later runs allowed for it |
| three, of 400, 400 and 780 s | 217,472 replies agreed. Some seeds ran twice, and both that had broken off were among them |
| one, after 25 whole episodes | Seed 791446655 makes a value whose `DUMP` passes the work limit of 64 MB nodes, which the script does not expect. 0.6.0 refuses it too |

## The promises, before 0.7.0

A checker that wrote none of the code (a model) ran all 39 scenarios on bee6c4d4, with seed 876387, at a load of 38 to 103 on 32 cores. They made 6,918,634 calls through 628 faults, and none was run again.
**No write was lost and no answer was wrong. 38 held.** In the one with a slow node, a writer on the strict port got `NOTRUN` 11.4 s after its last write, where 11 are allowed. That is a known issue.

Of the new promises, only our own history test checks purges, `ONCE UNTIL` and `local-reads` under faults. Neither checker covers `restore --match`, rotating backups, import mode, an export's resuming, or `local-reads` on the cluster port. Those have only their own tests.

It found the manual weaker than 0.6.0's in four places. Readers of an export's Redis target can see a wrong value, where it was only missing. An expired key can come back in import mode.
Strict reads are now said to wait behind a large write. And a clean stop waits only 8 s for replies that lie unread.
