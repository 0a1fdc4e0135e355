# Compatibility with Redis

## Three checks, and what each found

**Random commands beside a real server.** The first run, 120,000 commands against Valkey 9.1 and again against Redis 7.0,
found few mistakes of ours and many places where the references disagree with each other:

| what | Redis 7.0 | Valkey 8.0.1 | Valkey 9.1 | we follow |
| --- | --- | --- | --- | --- |
| A negative `LIMIT` offset on a large sorted set | nothing | counts from the end, unlike a small one | the same | 7.0 |
| `BITCOUNT` with bad arguments on an absent key | 0 | an error | an error | Valkey |
| A consumer that reads nothing | is not created | is created | is created | Valkey, as 7.2 does |
| `GEOSEARCH` from an unknown member | "could not decode" | the same | "does not exist" | 7.0 and 8 |

So the generator does not damage the commands whose checks come in another order, and the comparison has a short list
of rules for what Redis leaves undefined. Our own mistakes: stream ids with leading spaces were refused; BITFIELD
published an event when it only grew the string; ties in `SORT BY ... ALPHA` lost their order. Comparing the keyspace
events cost ten lines and found the second of those.

**A property of our own.** "Every point inside an area lies in one of the cells searched" failed at once, for a box
near the pole. The width in degrees was the distance divided by the cosine of the latitude, but the shortest way east
bends toward the pole and reaches further. A comparison with Redis had not shown it, since its points lay in Europe.

**Hot against cold.** 4 million random commands gave equal replies, fingerprints and digests, and left no page behind.
Five minutes of libFuzzer with the sanitizers, 45,000 sequences, found nothing.

**Valkey's Tcl tests** went from 1,814 of 2,153 to 2,041; the goal of 98% was missed. The first run lost most to
features that were not there yet (DUMP, client tracking) and to hangs that cost the rest of a file. A second pass, below, reached 2,080. What is left is in
`docs/compatibility.md`, and is nearly all about operating Redis. The goal was stated for 1,423 tests. The options that
select those were not known, so ours are Valkey's documented tags for an external server.

## The comparison's excuses, reviewed

The rules were loosened one failure at a time, so somebody who had not written them went through them afterwards.

| rule | was the test wrong? | now |
| --- | --- | --- |
| A geo search without `ASC` or `DESC` is compared as a set | Yes, Redis calls it unsorted. But `COUNT` without `ANY` sorts too, and the rule hid that order. | Such searches must be equal, and also run in scripts and transactions. |
| Scores of 16 digits are compared as doubles | Yes: 7.0 prints `%.17g` and 7.2 does not. Far too wide, though: inside `EXEC` or `EVAL` it made 9223372036854775807 equal its neighbours, and with one odd score it ignored the RESP types of the whole reply. | Redis's text must be `%.17g` of ours, ours must have 7.2's digits, and every other byte must be equal. |
| `-0` equals `0` | No, it is a real difference, in large sorted sets, and is listed as one. | Allowed in that direction only. |
| No `WATCH` around `PFCOUNT` | Yes. Redis counts its cached count as a change, which only makes `EXEC` fail needlessly. | Kept. |
| No `WATCH` around `BITFIELD` or any stream command | In part. Only changes to groups and ids differ, and a `BITFIELD` that lengthens the string and then fails; that one was not listed. We abort where Redis goes on, which is the safe side. | `XADD`, `XDEL`, `XTRIM`, the reads and other `BITFIELD`s are watched. |
| Deadlines may differ by 60 s | For relative ones. It also excused `EXPIRETIME` of absolute ones, whose rounding the generator goes out of its way to try. | Absolute ones are exact, and the rest get 5 s. |
| A hash is compared in any order | Redis promises none, but programs lean on a small hash's. | Exact while Redis holds a listpack. |
| Order of sets and scans; `XINFO`'s times and radix tree; when 7.0 creates a consumer | Yes. | Kept. |

The narrower rules found no mistake in the product in 52 seeds. They found one in themselves: the first draft wanted the
fewest digits, where 7.2 prints a whole number below 2^62 in full, as we do.

## The second pass over Valkey's tests

From 2,041 to 2,080, which still misses 98% (2,110). The 23 on `BUSY` and the 26 on Redis's layout, figures and settings
cannot pass without pretending.

- **Tracking inside scripts was a real fault.** A client that cached the result of `EVAL`, or of a key that `EVAL_RO` had not
  declared, was never told of a change. A request from a tracking client, or on a monitored node, now keeps a list of its
  scripts' commands. The flag stays on the client's node, so the log and other nodes pay nothing.
- **Timing every command** would cost a `GET` two clock reads. Constant-time ones are sampled; a write's time was known already.
- **`CLIENT PAUSE`** is one comparison in dispatch. The first version leaked: a held connection with a full buffer stops
  reading, so it never saw its client leave. The random test of the server found that at once. Refusing its commands
  instead of closing it was rejected, since a refused `MULTI` would let the rest run bare.
- **PFCOUNT** keeps 32 recent sketches with their counts, and compares bytes, so it cannot be wrong. Asked about one unchanged
  dense sketch, it went from 130,000 and 136,000 a second to 685,000 and 407,000, beside Valkey's 528,000. Over 200 sketches in
  turn it stays near 130,000, beside 633,000. These are single runs of `valkey-benchmark -P 32 -c 8` at load average 60.
- **`redis-cli --rdb`.** The format puts a collection's length first, and our writer fills it in afterwards, which a socket
  cannot do. A spool file would break `--disk`. So the checkpoint is read twice, first for the few lengths that lie more than
  a buffer back; that also gives the size and a true checksum. 683 MB took 2.9 s from a 256 MB node on tmpfs, while its read
  p99 at 10,000 a second went from 0.8 to 1.6 ms (one run each, load average 25).
- **`--hotkeys`** seemed to need a counter in every record. A count-min sketch would do without, but the tool asks about
  every key, and among 40 million some would share all of a hot key's counters. A table of 4,096 tagged slots gives a cold
  key 0. Sampling one command in 32 took 0.9% of the loop on pipelined `GET`, so it is one in 128.
- **go-redis** failed on `CLIENT INFO`, for three fields that we had taken from Valkey: it refuses any that it does not know.
- **Not done:** a ring of `BRPOPLPUSH`, where a read would have to wait for hand-overs on other keys.

## Decisions

- **Our own sine, cosine and arcsine** for distances. `GEOSEARCHSTORE ... STOREDIST` stores them, and glibc picks its code by
  processor. A search runs at about half of Valkey's rate.
- **`MAXLEN ~` counts bytes too.** It trimmed in hundreds, so a stream capped at 5 entries of 20 KB held 90, where Redis, whose
  nodes end at 4 KB, holds about 5. Judging by the first entry's size would be cheaper, but a small one may stand before 98 large ones.
  So the entries that would be spared are read, up to 8 KB, and past that the trim is exact.
- **A stream is one tree.** A tree for each group's pending list would have needed its own code for deleting, copying and
  hashing. With prefixes in one tree those come free, and counts are differences of ranks.
- **PFCOUNT is a read,** so it cannot store its result as Redis does, and takes about 6 µs for a dense sketch: the worst
  ratio below. Storing the count in PFADD would move that cost to a write, which every node pays.
- **`XINFO STREAM` reports no radix tree.** One of Valkey's tests adds entries until it sees 20 nodes, and never ends here.
  Making up a number would pass it; it is listed as an exception instead.

## Beside Valkey 9.1

One node and one replica on 4 cores against Valkey on one, saving nothing; `valkey-benchmark`, pipelined. The machine was
shared, at load average 37 to 60, and these are single runs, so a ratio is good to a factor of two. Our writes include
an fsync on a busy disk. The first run had 8 connections and the second 32.

| command | first | then | what changed |
| --- | --- | --- | --- |
| RANDOMKEY | 0.01 | 0.72 | the cache reuses a scan's listings |
| SCAN, 100 a step, always from cursor 0, which flatters that reuse | 0.05 | 1.15 | the same |
| PFMERGE | 0.05 | 0.19 | registers are unpacked four at a time |
| PFADD, sparse | 0.09 | 0.29 | a look before decoding |
| BITCOUNT of 1 MB | 0.12 | 0.64 | a plain loop over words, and `popcnt` |
| PFCOUNT, dense | 0.10 | 0.11 | |
| GET, TTL, MGET, XRANGE, SORT_RO | 0.55 to 1.43 | 1.15 to 1.99 | |
| GEODIST, GEOPOS, GEOSEARCH, LCS | 0.35 to 0.83 | 0.43 to 0.58 | |
| SET, EXPIRE, DEL, INCR, XADD | 0.09 to 0.43 | 0.22 to 1.11 | more in flight |

## Valkey's tests on 0.1.0

Of the 2,153 tests that Valkey 8.0.1 passes with the command in [the manual](../docs/reference/compatibility.md), Lockstep 0.1.0 passed 2,080, or 96.6%. For strings, keys,
hashes, lists, sets, sorted sets, streams, bitmaps, HyperLogLogs, geo, `SCAN` and `SORT`, it is 1,338 of 1,348.

## Which of Valkey's tests failed

Those marked with † wait for ever, or leave the node paused. They were left out with `--skiptest`, and count as failures.

| tests | which | why they fail |
| --- | --- | --- |
| 23 | `SCRIPT KILL`, `FUNCTION KILL`, `MULTI` with a script timeout, `os.clock` | A script is stopped by counted work, so nothing is ever `BUSY`. |
| 10 | `CONFIG SET` and `GET` of several settings; scripts and tracking under `maxmemory` or `min-replicas-to-write` | They set what a flag fixes here, or what has no meaning. |
| 9 | PFCOUNT's cache, two on a hash's order, `XDEL` fuzz†, two on `XTRIM ~ LIMIT`, two on idle time, a deeply nested pattern | They depend on Redis's layout in memory, or on its giving up a match at depth 1,000. |
| 7 | `FLUSHDB ASYNC`, `unit/querybuf`, the two that count "dirty", two on expiry's latency | They read figures of Redis's allocator, buffers, snapshots or expiry cycle. |
| 5 | Three on `CLIENT LIST` and `INFO`; nested `MULTI`; `NOSUB` | They test what Valkey 8 changed from Redis 7.2. |
| 5 | Script ACL check; hints for an old server | Users come from a file, not from `ACL SETUSER`. |
| 5 | `GETKEYSANDFLAGS`, `COMMAND LIST`, two on `movablekeys`, command-line hints | `COMMAND` has coarser key flags and arguments, and leaves out refused commands. |
| 4 | `CLIENT PAUSE WRITE` with `PFCOUNT`†, expiry† and two on `no-writes` scripts† | It holds back what goes through the log from this node's clients. |
| 2 | `SLOWLOG` of a script's commands | A script is timed as a whole. |
| 1 | `MULTI` with `SAVE` | `SAVE` does nothing, so it is allowed. |
| 1 | `MIGRATE` | Every node has every key. |
| 1 | Circular `BRPOPLPUSH` | A waiter claims its element a moment after the push. Two more list tests can lose the same race. |

Two more pass only in some runs: `UNLINK` in `unit/lazyfree` expects the memory in use to rise and fall with one key, and
"Consumer seen-time" can read 99 ms from the cluster's clock after sleeping for 100.
