# Admission: no client may fill the log with work

## The problem

Every node applies every write, one after another. The work limit bounds one write, and nothing bounded how many were logged:
a node counted its writes in flight, not what they cost. One pipeline of 300 `ZUNIONSTORE`s of 100,000 members, each legal alone,
made every node lose its lease. A `SUNIONSTORE` that named a set with a member of 1 MB 100,000 times froze them for 19 to 36 s
within the limit, since elements were counted and their bytes were not.

## Options

| option | why not, or why |
| --- | --- |
| one unknown write in flight for each connection | a multiplexed connection's small writes would wait for each other, and 100 connections still send 100 |
| run every write dry on its node, and admit by that | doubles the cost of writes on a small cluster, and can be wrong: in `COPY big x`, `ZUNIONSTORE y 1 x`, `DEL x`, pipelined, the dry run sees no `x` |
| a budget of units for each millisecond of log time, and an error past it | needs a rate that suits every machine, and an innocent script gets the error while somebody else drains the budget |
| **an allowance that is logged with the write; past it the write bounces, and its node sends it again** | holds whatever was guessed, costs a small write 4 to 6 bytes, and gives no errors |

The first three were rejected by those arguments and not built.

## How it came out

**The bound needs no clock.** A write says how much extra work its node had applied when it sent it. If more than a window
(131,072 units) has come first by its turn, it gets only a small allowance. So the work queued in front of a node is bounded
however many nodes send, and the rate follows the machines.

**A bounce voids its connection's later writes** until its node logs a fence. Voiding by time was considered, so that no fence
would be needed, but a proposal that is resent after a failover may be any age, and a pipeline would then run with a hole in it.

**Heavy writes take turns through the log.** The first plan was a second window, with a rest after each heavy write. Then the
fastest node, which finishes and rests first, always wins, and a slow node is never waited for. That is also why `test_work_limit.py`
lost a lease at times: its client was answered by the fastest node, and sent the next while the smallest was still at the last.
A queue of calls is fair, and "ready" from every node sets the pace by the slowest. The same exchange carries the names of
the write's records ([cold-keys.md](cold-keys.md)), so it replaced musters.

**Cheapest first starved the heavy.** A bounced write asks for 8 times more each time, and cheap ones go first, so a bystander's
script does not queue behind a crowd. With 100 clients that each sent one heavy script, all climbed together, and none had proved heavy
by its deadline: 0 ran. Now the one that has waited longest goes straight to the top, as long as no heavy write is known.

**A crowded node shuts nobody out.** Writes that wait for their turn count toward the node's limit on writes in flight, so four deep
pipelines could have filled it for 1.5 s. Past it, each connection may still have 16 small requests.

The simulator, which makes writes bounce at random, found the one bug at once: a read between two writes was given an allowance
too, bounced on its own node alone, and the copies drifted.

Admission did not slow `game`: 48.2, 49.2, 46.3 and 48.1 µs an operation before it, and 48.7, 47.9, 46.6 and 46.5 with it (one node of twelve at
30,000 a second, alternately, on a machine of their own).

## Charging by bytes

`cost_test.cc` blows up random commands and compares their processor time and peak allocation with what they were charged. Searches of up to 16,000 operations found, as multiples of the charge:

| what | time | cure |
| --- | --- | --- |
| set algebra over huge members | 136 | trees charge for the bytes of each leaf and key |
| `LCS` with an empty string, `SORT` of long elements | 69, 22 | memory that is charged costs units too |
| `KEYS` and `RANDOMKEY` among few keys, which walk 1,024 empty parts | 45 | a scan pays for the parts that it crosses |
| a reply that hits its limit, and so was never charged | 26 | it is charged, and a small allowance bounds bytes as well |
| `HINCRBYFLOAT` of 2,000 digits | 36 | digits are charged |
| errors in a transaction, which we first took for the cost of `GEORADIUS` | 22 | an error costs 8 units |
| `ZUNION` of thousands of keys: 570 bytes each, uncharged | | charged |
| `LCS` with a very short string | 11 | each row is charged |
| `RANDOMKEY` in a small table, which has one part and was walked 1,024 times | 8 | it is walked once |

The worst of 4,000 operations is now 4.5 times its charge, on a busy machine. A script's command can
build a reply of half the byte limit before it is charged; the cache is now told as it grows.

## The default limits

We meant to raise the units. But a write that runs for over 1.6 s on the slowest node costs it its lease, however well it is paced, and the housekeeping
that users bring turned out to fit in a million: trimming 500,000 members, `ZRANGESTORE` of 400,000, a script that scans 400,000 keys. Bytes stopped them. So
those rose to 48 MB, and a listed key counts 48 bytes where it counted 96. `ZRANGESTORE` of 400,000 is charged nearly 80 MB, and is still refused.

## Heavy pipelines

Of 300 pipelined `ZUNIONSTORE`s, 291 are refused. Running them all, slowly, would answer the last after 40 s, and a write must be answered within 2: most clients
give up then, and some send it again, so that it would run twice. The refusal stays. Three clients on three nodes that each pipelined 30, and sent again what was refused,
were all done after 11.5 to 11.9 s and ten rounds, with no write in doubt.
