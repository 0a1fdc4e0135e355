# Simulating whole clusters

## The design

The shipped code of replicas, nodes and servers runs on one thread, on simulated clocks, networks and disks, so a seed
replays exactly, though only at one commit. Each seed draws its own cluster and its own mix of faults, leaving about half
of the kinds out and leaning on others. Clients push tokens onto lists. A push's reply is the new length, so it gives the
write's place in the order, and no search for a linearization is needed. After each of two rounds of faults, every member
must be healthy within 15 s, under load, and all copies must be equal.

## Does it find anything?

Six bugs are planted, and `make simulate` fails unless each is found. At ca061be none takes more than 39 seeds.
At first three were not found at all, until faults were aimed just after an acknowledgement, a pause was combined with a cut,
and the late read was made to really happen. `lease-from-receipt` still took 173 seeds at one commit and 702 at another, close to
the 1,000 allowed, because players soon leave a node that has stopped. Each node now also has a reader that stays.
Once a lease also ended by the wall clock, that hid the same planted bug, which moved only the monotonic start: it took 425 seeds, and then was not found in 1,000. It now moves both, and took 37 to 136 from four starts.

Before the wide search it had found:

- nodes with almost no cache that never caught up, in 72 of 2,000 seeds (404e8d6);
- a cluster that waited for good although one log was whole ([recovery.md](recovery.md));
- keys that expired early after an outage ([log-time.md](log-time.md)).

It has also missed things. See [review.md](review.md), and [fault-checks.md](fault-checks.md), which has the changes made
to its checks as well.

## Seeds 1 to 100,200

At c55c614, 102 failed. None lost, repeated or reordered a write.

| seeds | kind | one of them | now |
| --- | --- | --- | --- |
| 5 | a key expired 25 to 438 ms earlier than the 0.25 s allowed | 48091 | fixed, d3d46f9 |
| 4 | a restarted replica had the whole log, but was never trusted | 86208 | fixed, e132794 |
| 83 | a node was slower than the load, and lagged or refused writes | 34458 | fixed, 256433c |
| 7 | a node was still writing a fetched copy | 51735 | the same |
| 2 | a digest was still waiting for its checkpoint | 94362 | the same |
| 1 | all looked healthy, but one node still counted as disturbed, after a write of 18 s | 76527 | the same |

**Early expiry** came from clock samples that had been long on their way ([log-time.md](log-time.md)).

**The untrusted replica** was a real hang. The entry that admits it was trimmed before it arrived, and the leader logged
only one for each life. Until the next election the cluster had one voter fewer. The leader now logs another.

Each fix has a direct test that fails without it. That the nine seeds now pass says little, since a fix changes the run.

**The other 93** looked like three or four bugs, and we first took the fetches for a deadlock in the store. They have one
cause. Each table costs an fsync, and the simulator makes tables of 1 or 2 KiB, by giving a node 64 KiB of memory or on
purpose. One write then makes hundreds of tables, and took up to 56 s on a slow disk. Two throwaway experiments on those seeds:

| | recovered |
| --- | --- |
| wait 90 s, not 15 | 63 of 93 |
| from the 15th second on, make tables of 1 MiB | all: 85 within 2 s, 90 within 5 s, and three after a long write already under way |

A real node has at least 32 MiB, and so tables of at least 1 MiB. A floor on their size would have changed only the simulated
nodes, so we first left it at that. But a real node pays the same fsync for every table of every spill, merge and fetched copy.

| option | |
| --- | --- |
| a floor on a table's size, or a cap on their number | hides the simulator's tiny tables, and does nothing for a real node |
| write a batch's tables, then sync them in a row | cheaper on a journalling file system, but a spill still waits |
| `syncfs` | one call, but it waits for every other process's dirty pages |
| **sync a table only when a manifest is to name it, 16 at a time** | chosen, 256433c |

A crash forgets all that no manifest names, so those fsyncs had protected nothing. With the checks, the load and the faults as they
were, seeds 200,001 to 203,000 had 6 slow recoveries before, and seeds 200,001 to 212,000 none after. We did not time it on a real disk.

What still holds is that a node whose disk is slower than the load holds nobody back, and may not serve until the load eases.

## Widening it

By then the simulator found nothing, but it knew only pushes, transactions and deadlines on a fixed set of members. We added:

| clients | faults and shapes |
| --- | --- |
| workers that block on a list, sorted set or stream, with and without `ONCE`. No job may go to two, or to none | replicas added and removed during other faults |
| a subscriber on each node, which gets rising numbers without a gap unless its node copied a peer | nodes removed by an operator, or dropped after 1.5 s of absence |
| positions carried from one node to another | failing fsyncs, full disks and failing reads |
| | up to seven nodes behind relays |

| found | how often | fixed |
| --- | --- | --- |
| Admin commands saw no leader if it was a replica that had been added since their list was written | 13 of 400 seeds | dc37a25 |
| **A job was lost**: a pop under `ONCE` timed out, and a copy in doubt then took an element | 1 of 1,500 | 87dbb87 |
| A job was stuck: such a copy took it while the resend was blocked, and nothing woke the resend | 1 of 2,000 | ca061be |

We took the third for a waiter that had slept through its node's copying of a peer, fixed that, and the seed failed exactly as
before. That bug was real too (b6620f2), but only its direct test has ever shown it.

For the lost job, the plain fix is for the state machine to remember a timeout. That changes what an entry does, and would have left the hole open until
every node was upgraded. The server instead makes a last try as a transaction, in which a pop does not block and so is remembered already.

## Seeds 3,000,001 to 3,053,000

They ran on five builds between c6a7610 and 9924bcf. Four failed, none by a node that was too slow.

| seeds | what happened | now |
| --- | --- | --- |
| 3015651 | **Data was lost.** All lost power before the leader had logged that two of three new nodes served. The third came back alone, the log was trimmed by its checkpoint, and then a bit flipped in it | Until the first trim every admitted node counts (bde4715) |
| 3052558 | A deposed leader told `replica remove` that a new replica was none. Its machine was retired, and the next recovery waited for it | Such an answer needs a majority in the leader's term |
| 3005731, 3019107 | A check that had just been narrowed blamed a removed replica for its exit in the round before | The check was wrong, and is mended |

Both bugs were in 0.1.0, and each has a direct test that fails without its fix. For the first we could have counted every member always,
but then nodes that are fetching a copy would fill the log. A log that was restored or rebuilt may not start at 1, and so kept that
window of 0.1 s until [nodes counted before they served](trimming.md).

Also passed: 9,000 fresh seeds of the log's own fault test, 3,000 of the store's crash test, and 200 of the test that one log gives one state.

**A recovery that waited for good.** Of the next 1,000 seeds, at ca8dd3c, 3053009 did not recover. It lost no data. A leader restarted
just after it alone had stored the removal of one replica of four. By its own list the two trusted replicas were a majority, so it began no
recovery. By theirs they were not, and without its vote they needed the nodes as witnesses, which had restarted. That rule (`Canvasser::plan`) is
as in 0.1.0. The best log now recovers anyway after 2 s. That adds no new case for safety: the rule only avoided a needless recovery.
Voters in a recovery never asked who was trusted, and the same recovery already took place if one of the two had restarted too.

## Seeds 9,000,001 to 9,059,000

At cb1fe85 all passed, with plain reads of expiring keys now judged too. So did 1,500 fresh seeds of the log's own fault test.

## Promises that were judged only by their outcome

A client notices a broken promise only if it asks the right node at the right moment, and sometimes only after a second
fault. That hid two ways to lose writes ([trimming.md](trimming.md)). These are now checked after every event:

| promise | how it was judged before |
| --- | --- |
| the checkpoints and the log outlast any minority of the nodes' disks | only if those disks were then lost |
| a term has one leader, and it has every entry that a node has applied | when a client read the lost write, or a node refused the log |
| all nodes have made the same writes at each position | by an audit every 2 s, and by digests at the end, so a copy that was replaced in between got away |
| a node that serves has all that any node applied 2 s ago | when a client read a key that had changed |

They are the first to notice in the seeds that find four of the six planted bugs. `expire-by-local-clock` now shows within
0.2 to 0.8 simulated seconds in four seeds of five.

## Seeds 5,000,000 to 5,067,999

They ran in batches of 2,000, each on the newest commit from 78221f9 to efc5b48, so no one build passed them all. Four failed.

| seed | what | cause |
| --- | --- | --- |
| 5011534, 5015010, 5017086 | a read between two writes got an error | [late riders](riding-reads.md#late-riders). The first no longer replayed, so its path is unconfirmed; the second met a damaged table, and such a read still fails |
| 5064662 | reading a cold list of 5.5 MB took 5.8 s | Its elements of 1.4 KB had a leaf each, and a streamed read did not read such leaves ahead, since one might be huge: 2,711 disk reads in a row. It now judges by the leaves that it has seen |

## Cheaper seeds

A seed took about 1.3 core-seconds, too much for 50,000. The profile was flat: the checks after each event were its largest part, at about 13%, and most of the rest was the product's own code.
The checks now look at the end of their maps first, and copy no shared pointer. Link-time optimisation with the simulator's own profile saved another 3 to 9% in two runs on a busy machine, which does not earn a preset.
The release preset must not be used for seeds, since it leaves out the points at which simulated threads interleave.
