# Every other row, against 0.6.0

**The problem.** The speed work of 0.7.0 was timed on one node of twelve alone. It changed how every request is read, applied and answered, so any other row might have become slower. The goal was that none does.
`ONCE`, scripts, the strict port, TLS and cold logins had no row in `tools/headline.py`, and now have.

**The result. Most rows are faster, but that goal is not shown to be met.** By medians, 19 of the 20 closed loops are level or faster, and the median of the 285 command cases is 12% faster.
`ONCE` is 19% slower by medians, and so are 53 command cases by some amount, nearly all within the scatter of their runs. Nothing was changed in the program as a result.

## What was slower

Thousands a second, in the order run.

| row | 0.6.0 | new | what we know |
| --- | --- | --- | --- |
| `once` | 51, 46, 51 | 42, 52, 40 | The two slow runs took 31 µs an operation, against 25 to 27. Not traced. Cold logins ran on the same disk at about that time |
| `DBSIZE` | 861, 748, 764 | 698, 625, 549 | Probably real, since it is slower in `MULTI` too (0.84), and lagged the other hot reads in the search below. Not traced |
| `PUBLISH` to 300,000 channels | 323, 317, 340 | 249, 230, 275 | Perhaps real: it was slower in the search too. On 1,000 channels it is not |
| cold `EXISTS` | 179, 219, 177 | 162, 144, 154 | Cold `TTL` and `COPY`, which also run soon after the load, are at 0.90 and 0.80. The search did not show it |
| writes to one large key | | | Their median was 1.76, 0.73 and 0.74 of 0.6.0's in the three pairs, which settles nothing |
| `board`: read p99, ms | 1.4, 1.4, 1.5 | 1.8, 1.5, 3.0 | Hot reads at 20,000 a second beside a board's rebuilding. Within the limit of 5 |

In five cases every new run is below every old one, and in 73 above. If nothing had changed, chance would put about 14 on each side, or more as neighbours share their noise. So such a case is only a lead.

## Method

cd7822db and f937e9f7, both from `make quick-build` with no profile, ran by turns, three times each and 0.6.0 first, on one virtual machine with 32 AMD EPYC cores. The new program was the generator for all.
The commands are [the manual's](../docs/reference/performance.md#one-node-beside-valkey). The script that ran them is in the history, as "Drive one sitting of the benchmarks".

To fit into 40 minutes, much ran side by side, on cores of its own but on one disk:

1. The five variants of the command families, on 6 cores each: 2 for the node, and 4 for three replicas and the generator.
2. The group `two`, beside `port`, `tls` and `logins`.
3. The other groups, one at a time.

0.6.0 loaded the million players and the board, and the new program opened a copy. Valkey 9.1 did not run by turns, but before them, partly while the board was loading on six other cores. Its generator had 6 cores in the rows on 2 cores, and 3 in the families.
The machine's cores waited for the host for 3 to 10 s in each run, except for 48 s in the third new one. There the host took 7% of the node's time in `pooled8`, 13% in `pooled16`, and 1 to 3% in `scripts`, `mux8` and `mux16`.
No reply was wrong. Operations failed only in `RANDOMKEY` in a script: 0, 256 and 0 of them on 0.6.0, and 368, 0 and 17 on the new program.

**Running five at a time was a mistake.** A case's fastest run is typically 26% above its slowest, and the median case was 1.23, 0.95 and 1.22 times as fast as on 0.6.0 in the three pairs.
A loss of a tenth in one case cannot be seen through that. Fewer cases, each by turns with the other build within seconds, would have told more.

## Closed loops

Thousands of operations a second. `tools/rig/rows.py` says what each row is.

| row | 0.6.0 | new | ratio of medians | 0.6.0, µs of CPU | new, µs | Valkey |
| --- | --- | --- | --- | --- | --- | --- |
| `once` | 51, 46, 51 | 42, 52, 40 | **0.81** | 27, 27, 25 | 31, 25, 32 | |
| `pooled16` | 707, 727, 693 | 712, 716, 520 | 1.01 | 21, 21, 22 | 21, 21, 23 | 331, 236, 260 |
| `pooled8` | 373, 338, 373 | 416, 394, 244 | 1.06 | 21, 23, 21 | 19, 20, 28 | 292, 259, 249 |
| `cold8` | 118, 119, 138 | 127, 145, 115 | 1.06 | 52, 52, 47 | 49, 46, 53 | 239, 247, 235 |
| `strict` | 76, 75, 77 | 82, 94, 80 | 1.07 | 24, 25, 23 | 22, 19, 23 | |
| `tls-mux` | 522, 488, 513 | 555, 660, 451 | 1.08 | 3.8, 4.1, 3.9 | 3.6, 3.0, 4.4 | 323, 297, 273 |
| `sets8` | 519, 487, 540 | 563, 581, 491 | 1.09 | 5.7, 6.2, 5.3 | 4.9, 4.7, 5.6 | 841, 781, 808 |
| `trades` | 66, 75, 69 | 75, 87, 73 | 1.10 | 30, 26, 29 | 26, 23, 27 | 64, 66, 56 |
| `heavy` | 75, 69, 79 | 84, 87, 76 | 1.12 | 26, 28, 25 | 23, 22, 25 | 63, 71, 67 |
| `pooled2` | 114, 100, 99 | 113, 120, 110 | 1.12 | 18, 20, 20 | 18, 16, 18 | 67, 69, 61 |
| `mux8` | 1,853, 1,717, 1,757 | 2,035, 2,010, 1,652 | 1.14 | 4.2, 4.5, 4.4 | 3.8, 3.8, 4.4 | 309, 332, 340 |
| `multi` | 62, 64, 60 | 75, 71, 64 | 1.15 | 28, 29, 29 | 25, 26, 28 | 66, 67, 62 |
| `tls` | 85, 76, 80 | 96, 103, 88 | 1.19 | 24, 26, 25 | 21, 19, 22 | 49, 57, 46 |
| `mux16` | 1,477, 1,602, 1,500 | 1,800, 1,976, 1,509 | 1.20 | 5.5, 5.4, 5.3 | 4.5, 4.5, 4.9 | 379, 336, 362 |
| `port` | 80, 73, 78 | 101, 94, 83 | 1.21 | 25, 27, 25 | 19, 20, 23 | |
| `scripts` | 71, 44, 44 | 86, 55, 39 | 1.23 | 26, 29, 29 | 23, 24, 33 | 61, 64, 59 |
| `get16` | 969, 984, 1,010 | 1,240, 1,396, 1,172 | 1.26 | 2.1, 2.0, 2.0 | 1.6, 1.4, 1.7 | 765, 773, 662 |
| `mux2` | 550, 546, 572 | 680, 802, 700 | 1.27 | 3.6, 3.7, 3.5 | 2.9, 2.5, 2.9 | 353, 387, 374 |
| `saves` | 10.1, 10.2, 11.5 | 13.0, 13.2, 10.8 | 1.27 | 155, 149, 134 | 125, 129, 152 | 40, 39, 40 |
| `port-mux` | 479, 382, 439 | 579, 693, 490 | 1.32 | 4.0, 5.0, 4.4 | 3.5, 2.9, 4.1 | |

`scripts` fell from run to run on both programs, which kept their data between runs. We do not know why.

## At a set rate

Reads; writes, in ms. A missed limit is in bold.

| row | 0.6.0: p99 | new: p99 | 0.6.0, µs of CPU | new, µs |
| --- | --- | --- | --- | --- |
| `ranks`, 40,000 a second | 4.7, **162, 45**; 8.7, **238, 55** | **6.1, 8.3,** 4.7; 15, 13, 12 | 47, 48, 49 | 48, 46, 47 |
| `logins`, 38,000 | 3.9, 3.8, 3.1; 6.9, 8.0, 6.0 | 2.7, 3.1, **6.1**; 4.5, 5.5, 11 | 45, 45, 44 | 42, 44, 44 |
| `board`, 20,000 | 1.4, 1.4, 1.5 | 1.8, 1.5, 3.0 | 40, 38, 40 | 37, 37, 40 |
| `lone`, 200 | 0.34, 0.39, 0.37; 2.2, 3.3, 2.9 | 0.34, 0.29, 0.34; 1.7, 2.6, 3.8 | 230, 218, 192 | 187, 156, 205 |

A rebuild of the board took 97, 107 and 112 ms on 0.6.0, and 84, 79 and 113 now. A lone write's median was 1.3, 1.6 and 1.4 ms, and is 1.2, 1.2 and 1.5.

**The board of 40 million still does not hold 40,000.** Each program kept the limits in one run of three, and those were of only 5 s. The new one had no backlog in any, but it takes 1.9 of its 2 cores.
In a profile at half that rate, sockets took a quarter of the time, commands and the cache an eighth each, and disk reads a tenth. No function of ours had over 8% of a thread.

## The search for causes

Before that, every case ran once for 0.4 s on each program by turns, on four cores of a busy machine, and we compared processor time. That was biased: only the new program had been built with a profile.
Most cases took 0.6 to 0.9 of 0.6.0's time, scripts about 0.9, and none over 1.23. We profiled those that are furthest from Valkey, and found no small fix.

| case | where the time goes | why it stays |
| --- | --- | --- |
| `RANDOMKEY` in a script | Listing the store's runs, and reading what they list. No function has over 5% | What it lists is part of a logged operation's outcome and charge. [A cache of the listing failed before](families.md#a-wrong-turn-that-found-a-fault) |
| a script with one undeclared key | 13 to 25 µs, where one with no key takes 6 to 8. It is preflighted and then logged. Copying memory is a tenth, presumably Lua's heap, and drawing the preflight's seed from the kernel 6% | See below |
| cold `MGET` | One disk read for each key. No function has over 5% | |
| pipelined `SET` | Copying 8%, compressing for the log 5%, and a flat rest | |
| large saves | 180 to 210 µs on either program. Copying is a quarter of the loop | [Measured before](large-values.md) |

*Written and dropped:* fetching 32 seeds in one `getentropy`, for at most that 6%. The same source gives imports their ids, and `WatchedChild` forks without `exec`, so two processes could be handed the same buffered values. It was never timed.

Scripts are at 0.29 of Valkey's rate, and at 0.26 on 0.6.0. [On 0.3.0](families.md#the-medians-of-030) they were at 0.82, on another day and with another Valkey run. We have not looked for the release that lost this.

## The command families

| medians of the cases | hot | one large key | in `MULTI` | in a script | cold |
| --- | --- | --- | --- | --- | --- |
| reads: new over 0.6.0 | 1.34 | 1.42 | 1.07 | 1.03 | 1.14 |
| writes: new over 0.6.0 | 1.28 | 0.99 | 1.06 | 1.07 | 1.12 |
| reads: 0.6.0 over Valkey | 1.2 | 1.3 | 1.2 | 0.26 | 0.36 |
| writes: 0.6.0 over Valkey | 0.29 | 0.25 | 0.39 | 0.25 | 0.21 |

Every case follows, the worst ratio first, in thousands a second and to within 1%. A ratio is in bold if every new run is below every old one.

| case | 0.6.0 | new | ratio of medians | Valkey |
| --- | --- | --- | --- | --- |
| hashes: HSET, large | 134, 219, 214 | 225, 156, 142 | 0.73 | 684 |
| lists: LMOVE, large | 88.1, 135, 151 | 185, 92.6, 100 | 0.74 | 644 |
| hashes: HINCRBY, large | 88.9, 154, 179 | 196, 99.3, 119 | 0.77 | 670 |
| others: PUBLISH, cold | 323, 317, 340 | 249, 230, 275 | **0.77** | 638 |
| keys: RANDOMKEY, script | 0.414, 0.246, 1.08 | 0.316, 0.649, 0.322 | 0.78 | 122 |
| strings: GET, large | 32.4, 47.8, 64.6 | 70.7, 35.8, 37.6 | 0.79 | 30.5 |
| lists: LSET, large | 210, 235, 242 | 281, 186, 183 | 0.79 | 284 |
| keys: COPY, cold | 122, 126, 100 | 120, 98.3, 92.6 | 0.80 | 428 |
| keys: DBSIZE, hot | 861, 748, 764 | 698, 625, 549 | **0.82** | 1,000 |
| keys: EXPIRE, large | 186, 244, 275 | 323, 176, 202 | 0.83 | 819 |
| strings: GETBIT, script | 72.8, 67.9, 56.1 | 75.8, 56.7, 49.3 | 0.84 | 257 |
| keys: DBSIZE, MULTI | 428, 432, 441 | 419, 350, 361 | **0.84** | 577 |
| keys: SET+DEL, script | 33.4, 36.5, 30.5 | 28.7, 36.5, 28.2 | 0.86 | 134 |
| keys: EXISTS, cold | 179, 219, 177 | 162, 144, 154 | **0.86** | 726 |
| lists: SORT, script | 41.2, 49.8, 41.6 | 31.1, 36.2, 47.8 | 0.87 | 109 |
| strings: SET, script | 51.3, 62.1, 58.4 | 57.9, 51.8, 45.5 | 0.89 | 179 |
| sorted sets: ZADD+ZPOPMIN, script | 32.4, 33.4, 27.6 | 28.7, 27.3, 33 | 0.89 | 92.6 |
| keys: DUMP, script | 45.5, 52.9, 48.8 | 49.8, 35.8, 43.3 | 0.89 | 192 |
| keys: TTL, cold | 147, 147, 134 | 131, 126, 154 | 0.90 | 1,050 |
| strings: SETRANGE, large | 129, 151, 198 | 232, 95.4, 137 | 0.90 | 1,130 |
| sorted sets: ZRANK, MULTI | 734, 726, 613 | 657, 670, 644 | 0.90 | 571 |
| others: PING, script | 192, 172, 185 | 169, 174, 154 | 0.91 | 320 |
| strings: SET, MULTI | 153, 172, 137 | 160, 141, 129 | 0.92 | 411 |
| sorted sets: ZCOUNT, MULTI | 764, 684, 517 | 595, 677, 631 | 0.92 | 472 |
| keys: SCAN, hot | 239, 267, 273 | 254, 221, 249 | 0.93 | 411 |
| sorted sets: ZRANGEBYSCORE, MULTI | 651, 583, 533 | 571, 517, 543 | 0.93 | 278 |
| keys: EXPIRE, cold | 89.8, 98.3, 68.6 | 91.7, 84.6, 76.6 | 0.94 | 787 |
| sorted sets: ZRANGE, script | 43.3, 49.8, 43.3 | 38.4, 45.1, 40.8 | 0.94 | 110 |
| others: PFCOUNT, script | 56.7, 72.1, 77.3 | 71.4, 67.9, 64.6 | 0.94 | 330 |
| lists: LMOVE, MULTI | 135, 153, 84.6 | 129, 212, 126 | 0.95 | 411 |
| sorted sets: ZRANGE, MULTI | 595, 560, 512 | 583, 512, 533 | 0.95 | 347 |
| others: PING, MULTI | 477, 432, 487 | 449, 454, 459 | 0.95 | 638 |
| sorted sets: ZRANK, script | 67.9, 72.8, 51.8 | 67.9, 64.6, 55.6 | 0.95 | 281 |
| hashes: HRANDFIELD, MULTI | 350, 403, 364 | 350, 323, 379 | 0.96 | 533 |
| others: EVAL, MULTI | 284, 252, 259 | 254, 249, 242 | 0.96 | 323 |
| hashes: HMGET, script | 53.4, 60.2, 47.8 | 58.4, 48.8, 51.3 | 0.96 | 183 |
| streams: XRANGE, script | 32.4, 36.2, 31.8 | 31.4, 30.8, 31.1 | **0.96** | 55 |
| sets: SRANDMEMBER, MULTI | 307, 368, 326 | 320, 317, 304 | 0.97 | 670 |
| strings: SETRANGE, MULTI | 145, 153, 90.7 | 144, 142, 129 | 0.98 | 379 |
| strings: SETBIT, large | 109, 137, 183 | 223, 102, 134 | 0.98 | 1,110 |
| streams: XADD, cold | 223, 217, 145 | 192, 247, 212 | 0.98 | 130 |
| keys: COPY, script | 60.8, 65.9, 51.3 | 65.9, 44.2, 59.6 | 0.98 | 232 |
| sorted sets: ZSCORE, MULTI | 779, 756, 583 | 756, 741, 644 | 0.98 | 507 |
| lists: LPOS, MULTI | 644, 712, 726 | 719, 698, 613 | 0.98 | 677 |
| keys: EXISTS, MULTI | 861, 779, 771 | 819, 664, 771 | 0.99 | 589 |
| keys: RANDOMKEY, MULTI | 147, 98.3, 126 | 125, 98.3, 153 | 0.99 | 170 |
| strings: SET, cold | 93.5, 92.6, 80.5 | 104, 90.7, 91.7 | 0.99 | 445 |
| strings: INCRBYFLOAT, script | 51.3, 64.6, 55 | 54.5, 43.7, 56.7 | 0.99 | 176 |
| strings: STRLEN, script | 70.7, 72.8, 51.3 | 71.4, 55, 70 | 0.99 | 273 |
| sorted sets: ZUNIONSTORE, hot | 125, 127, 106 | 121, 124, 145 | 0.99 | 71.4 |
| sorted sets: ZUNIONSTORE, script | 36.2, 36.2, 32.7 | 35.8, 23.3, 38.8 | 0.99 | 60.2 |
| streams: XADD, script | 52.9, 59.6, 48.8 | 52.4, 50.3, 53.4 | 0.99 | 88.1 |
| sorted sets: ZRANGEBYSCORE, script | 51.3, 48.8, 43.3 | 50.3, 48.3, 46 | 0.99 | 137 |
| strings: SET, hot | 151, 247, 174 | 200, 148, 174 | 1.00 | 607 |
| hashes: HSET+HDEL, large | 68.6, 99.3, 141 | 122, 73.6, 99.3 | 1.00 | 432 |
| lists: LLEN, cold | 134, 177, 170 | 170, 151, 170 | 1.00 | 852 |
| sets: SMEMBERS, script | 48.8, 49.8, 42.4 | 48.8, 42, 51.3 | 1.00 | 88.9 |
| sorted sets: ZADD, large | 75.8, 103, 113 | 160, 84.6, 103 | 1.00 | 230 |
| sorted sets: ZCOUNT, script | 65.9, 81.3, 57.9 | 66.6, 59, 65.9 | 1.00 | 249 |
| others: GEOADD, MULTI | 192, 259, 237 | 228, 270, 237 | 1.00 | 314 |
| others: PUBLISH, MULTI | 235, 232, 267 | 244, 230, 235 | 1.00 | 549 |
| others: GEOSEARCH, script | 47.8, 49.8, 46.9 | 52.4, 47.8, 47.4 | 1.00 | 126 |
| hashes: HSET, MULTI | 139, 157, 90.7 | 141, 157, 127 | 1.01 | 436 |
| lists: LLEN, MULTI | 705, 811, 811 | 819, 779, 896 | 1.01 | 795 |
| others: PUBLISH, script | 71.4, 78.9, 76.6 | 78.9, 72.1, 77.3 | 1.01 | 333 |
| keys: EXPIRE, script | 62.7, 72.8, 49.8 | 76.6, 59.6, 63.3 | 1.01 | 186 |
| hashes: HINCRBY, script | 52.9, 67.9, 40.8 | 59, 42.4, 53.4 | 1.01 | 242 |
| others: PFADD, cold | 204, 214, 174 | 200, 206, 239 | 1.01 | 638 |
| keys: DBSIZE, script | 185, 230, 200 | 228, 154, 204 | 1.02 | 336 |
| strings: BITCOUNT, large | 287, 330, 317 | 395, 230, 323 | 1.02 | 340 |
| hashes: HSCAN, MULTI | 361, 517, 428 | 583, 432, 436 | 1.02 | 188 |
| sets: SISMEMBER, script | 70, 72.8, 65.9 | 70.7, 71.4, 72.1 | 1.02 | 287 |
| keys: SCAN, script | 41.6, 50.8, 48.8 | 49.8, 56.7, 48.8 | 1.02 | 113 |
| sorted sets: ZINCRBY, large | 90.7, 111, 113 | 164, 90.7, 113 | 1.02 | 454 |
| keys: SET+DEL, MULTI | 230, 196, 221 | 257, 190, 228 | 1.03 | 326 |
| keys: EXISTS, script | 61.4, 72.1, 62.7 | 67.9, 51.3, 64.6 | 1.03 | 204 |
| strings: INCR, script | 63.9, 79.7, 60.8 | 65.9, 59.6, 67.2 | 1.03 | 265 |
| strings: SETBIT, cold | 85.5, 106, 95.4 | 121, 98.3, 98.3 | 1.03 | 705 |
| hashes: HSCAN, script | 30.2, 34.4, 27.3 | 31.1, 21.7, 31.4 | 1.03 | 55.6 |
| lists: LINDEX, MULTI | 764, 896, 712 | 691, 811, 787 | 1.03 | 835 |
| streams: XADD, MULTI | 210, 265, 235 | 273, 225, 242 | 1.03 | 120 |
| hashes: HRANDFIELD, script | 59.6, 77.3, 71.4 | 73.6, 66.6, 75 | 1.03 | 270 |
| sets: SUNION, cold | 449, 497, 343 | 512, 463, 436 | 1.03 | 144 |
| sorted sets: ZADD, MULTI | 252, 237, 249 | 281, 249, 257 | 1.03 | 399 |
| sets: SADD+SREM, large | 160, 141, 162 | 225, 115, 167 | 1.04 | 607 |
| keys: DUMP, cold | 162, 190, 139 | 169, 130, 176 | 1.04 | 391 |
| hashes: HGET, cold | 137, 157, 115 | 147, 120, 142 | 1.04 | 517 |
| sorted sets: ZUNIONSTORE, MULTI | 125, 126, 126 | 131, 124, 134 | 1.04 | 72.8 |
| others: PUBLISH, hot | 242, 314, 284 | 357, 275, 295 | 1.04 | 835 |
| keys: TYPE, cold | 225, 142, 156 | 164, 135, 202 | 1.05 | 844 |
| sets: SINTER, MULTI | 468, 512, 340 | 482, 512, 492 | 1.05 | 162 |
| keys: COPY, MULTI | 214, 225, 174 | 225, 237, 190 | 1.05 | 554 |
| keys: RENAME+RENAME, MULTI | 109, 225, 89.8 | 95.4, 130, 114 | 1.05 | 314 |
| others: GEOSEARCH, cold | 527, 527, 449 | 554, 497, 613 | 1.05 | 554 |
| strings: INCR, MULTI | 133, 249, 93.5 | 139, 153, 141 | 1.06 | 566 |
| strings: SETBIT, MULTI | 144, 160, 99.3 | 153, 160, 129 | 1.06 | 459 |
| others: PFADD, hot | 330, 333, 326 | 379, 350, 340 | 1.06 | 670 |
| others: PFCOUNT, MULTI | 387, 391, 415 | 415, 423, 383 | 1.06 | 549 |
| lists: LRANGE, script | 50.3, 58.4, 43.3 | 53.4, 43.7, 54.5 | 1.06 | 131 |
| sets: SINTER, script | 54.5, 62.7, 50.8 | 57.9, 60.8, 57.3 | 1.06 | 127 |
| sets: SUNION, script | 26.5, 31.8, 21.5 | 28.2, 27.9, 29.3 | 1.06 | 45.5 |
| strings: STRLEN, cold | 144, 176, 160 | 177, 142, 170 | 1.06 | 878 |
| hashes: HLEN, cold | 130, 141, 130 | 181, 133, 138 | 1.06 | 905 |
| lists: LPOS, cold | 153, 217, 144 | 162, 162, 170 | 1.06 | 482 |
| others: EVAL, hot | 275, 223, 252 | 317, 267, 259 | 1.06 | 379 |
| lists: LMOVE, script | 45.1, 70.7, 57.3 | 67.9, 45.5, 61.4 | 1.07 | 212 |
| keys: TTL, script | 61.4, 74.3, 66.6 | 71.4, 63.9, 72.1 | 1.07 | 292 |
| strings: GET, cold | 127, 176, 151 | 162, 151, 164 | 1.07 | 795 |
| hashes: HINCRBY, MULTI | 131, 160, 81.3 | 141, 157, 114 | 1.07 | 375 |
| hashes: HGET, MULTI | 748, 712, 522 | 819, 734, 764 | 1.07 | 571 |
| sets: SPOP+SADD, hot | 214, 247, 206 | 212, 230, 265 | 1.07 | 379 |
| sets: SRANDMEMBER, hot | 583, 644, 512 | 644, 613, 625 | 1.07 | 795 |
| sets: SRANDMEMBER, script | 62.7, 60.2, 55.6 | 65.2, 57.3, 64.6 | 1.07 | 185 |
| streams: XRANGE, MULTI | 533, 445, 487 | 554, 522, 497 | 1.07 | 131 |
| others: GEOADD, cold | 219, 206, 156 | 225, 221, 219 | 1.07 | 517 |
| lists: LPUSH+RPOP, script | 32.1, 31.8, 31.4 | 34.1, 30.5, 35.8 | 1.07 | 125 |
| lists: LRANGE, cold | 124, 165, 141 | 157, 138, 151 | 1.07 | 407 |
| keys: DUMP, MULTI | 314, 330, 317 | 383, 278, 343 | 1.08 | 330 |
| strings: INCR, cold | 320, 387, 323 | 407, 323, 350 | 1.08 | 870 |
| hashes: HSET, script | 53.9, 65.9, 43.3 | 68.6, 56.7, 58.4 | 1.08 | 228 |
| hashes: HGETALL, cold | 126, 147, 122 | 154, 137, 134 | 1.08 | 133 |
| lists: LRANGE, MULTI | 625, 657, 664 | 712, 589, 719 | 1.08 | 625 |
| sets: SPOP+SADD, large | 90.7, 103, 106 | 137, 74.3, 112 | 1.08 | 181 |
| sets: SISMEMBER, MULTI | 803, 861, 619 | 870, 870, 835 | 1.08 | 819 |
| sorted sets: ZSCORE, script | 71.4, 64.6, 61.4 | 70, 67.2, 72.8 | 1.08 | 298 |
| others: GEOSEARCH, hot | 472, 507, 477 | 595, 517, 507 | 1.08 | 333 |
| sets: SPOP+SADD, MULTI | 239, 298, 228 | 219, 267, 259 | 1.08 | 407 |
| sorted sets: ZADD+ZPOPMIN, large | 78.1, 95.4, 108 | 126, 68.6, 103 | 1.08 | 432 |
| hashes: HSET+HDEL, MULTI | 133, 129, 80.5 | 141, 164, 120 | 1.09 | 230 |
| others: PING, hot | 2,270, 2,590, 2,160 | 2,560, 2,480, 2,290 | 1.09 | 1,040 |
| hashes: HSET+HDEL, script | 33.4, 38.8, 30.2 | 34.1, 36.5, 38 | 1.09 | 105 |
| sorted sets: ZRANGEBYSCORE, hot | 803, 779, 756 | 827, 861, 878 | 1.11 | 436 |
| keys: TYPE, script | 59, 71.4, 50.8 | 55, 65.2, 74.3 | 1.11 | 259 |
| sets: SUNION, MULTI | 249, 289, 223 | 289, 262, 275 | 1.11 | 90.7 |
| lists: LPUSH+RPOP, large | 135, 142, 142 | 198, 131, 157 | 1.11 | 492 |
| lists: LINDEX, script | 58.4, 72.1, 61.4 | 67.9, 39.2, 73.6 | 1.11 | 262 |
| strings: SETBIT, script | 59.6, 70, 54.5 | 68.6, 51.3, 66.6 | 1.12 | 252 |
| hashes: HSCAN, cold | 144, 165, 122 | 177, 122, 160 | 1.12 | 186 |
| sorted sets: ZUNIONSTORE, cold | 97.3, 104, 76.6 | 108, 109, 117 | 1.12 | 95.4 |
| strings: SETRANGE, cold | 80.5, 96.3, 95.4 | 121, 106, 101 | 1.12 | 705 |
| lists: SORT, cold | 71.4, 94.4, 103 | 115, 97.3, 105 | 1.12 | 249 |
| sorted sets: ZINCRBY, cold | 91.7, 102, 98.3 | 110, 91.7, 112 | 1.12 | 512 |
| sets: SPOP+SADD, script | 26.8, 35.1, 31.1 | 34.7, 34.1, 38.8 | 1.12 | 117 |
| lists: LPOS, script | 48.3, 69.3, 57.3 | 69.3, 59.6, 63.9 | 1.12 | 242 |
| keys: EXPIRE, MULTI | 183, 323, 169 | 219, 204, 204 | 1.12 | 619 |
| keys: COPY, hot | 225, 242, 200 | 254, 295, 232 | 1.13 | 756 |
| sorted sets: ZRANGE, large | 566, 748, 670 | 756, 748, 878 | 1.13 | 507 |
| strings: INCRBYFLOAT, MULTI | 115, 156, 89.8 | 125, 130, 130 | 1.13 | 307 |
| sorted sets: ZADD+ZPOPMIN, hot | 219, 223, 159 | 232, 247, 275 | 1.13 | 472 |
| sorted sets: ZADD+ZPOPMIN, MULTI | 208, 254, 219 | 242, 247, 259 | 1.13 | 326 |
| sets: SADD+SREM, script | 25, 34.4, 31.1 | 35.1, 32.7, 45.1 | 1.13 | 131 |
| hashes: HRANDFIELD, hot | 589, 638, 459 | 795, 664, 657 | 1.13 | 844 |
| lists: LPUSH+RPOP, MULTI | 110, 134, 85.5 | 115, 126, 124 | 1.13 | 391 |
| lists: LSET, script | 52.4, 60.2, 60.8 | 69.3, 46.4, 67.9 | 1.13 | 214 |
| sorted sets: ZADD, cold | 119, 151, 95.4 | 154, 109, 134 | 1.13 | 705 |
| strings: GETRANGE, cold | 145, 172, 156 | 177, 153, 179 | 1.14 | 691 |
| hashes: HGET, script | 63.9, 59, 57.9 | 73.6, 67.2, 62.7 | 1.14 | 254 |
| sets: SADD+SREM, MULTI | 242, 265, 225 | 281, 275, 249 | 1.14 | 497 |
| strings: GETRANGE, script | 56.1, 73.6, 55.6 | 63.9, 51.8, 66.6 | 1.14 | 217 |
| sorted sets: ZINCRBY, script | 48.8, 62.7, 57.3 | 63.9, 67.2, 65.2 | 1.14 | 239 |
| strings: SETRANGE, script | 56.1, 67.2, 60.8 | 69.3, 49.8, 70 | 1.14 | 252 |
| sorted sets: ZRANK, large | 691, 712, 571 | 852, 691, 787 | 1.14 | 468 |
| streams: XADD, hot | 249, 317, 239 | 292, 270, 284 | 1.14 | 157 |
| strings: GETBIT, cold | 139, 174, 145 | 167, 144, 185 | 1.15 | 741 |
| strings: GETBIT, MULTI | 712, 719, 560 | 878, 657, 819 | 1.15 | 411 |
| strings: MGET, MULTI | 497, 411, 445 | 502, 554, 512 | 1.15 | 278 |
| others: PFCOUNT, hot | 423, 436, 441 | 549, 502, 497 | 1.15 | 933 |
| keys: TYPE, MULTI | 844, 756, 741 | 896, 726, 870 | 1.15 | 512 |
| sets: SINTER, cold | 482, 595, 468 | 670, 560, 502 | 1.16 | 192 |
| keys: EXISTS, hot | 1,020, 1,300, 1,250 | 1,450, 1,360, 1,520 | 1.16 | 819 |
| strings: MGET, cold | 28.4, 33.4, 29.3 | 34.4, 27.6, 34.1 | 1.16 | 247 |
| others: PFADD, script | 55.6, 75, 56.7 | 67.9, 66.6, 63.9 | 1.17 | 225 |
| strings: GET, MULTI | 691, 698, 631 | 811, 835, 538 | 1.17 | 543 |
| hashes: HGET, large | 644, 990, 990 | 1,200, 1,160, 1,150 | 1.17 | 684 |
| hashes: HLEN, MULTI | 771, 691, 487 | 795, 819, 852 | 1.19 | 589 |
| streams: XRANGE, hot | 787, 698, 507 | 861, 644, 827 | 1.19 | 219 |
| strings: MGET, script | 32.1, 46, 35.4 | 43.7, 40.4, 42 | 1.19 | 87.2 |
| strings: GETRANGE, MULTI | 712, 613, 619 | 803, 595, 741 | 1.20 | 482 |
| hashes: HMGET, cold | 117, 145, 126 | 167, 127, 151 | 1.20 | 487 |
| keys: SCAN, MULTI | 202, 176, 172 | 212, 164, 210 | 1.20 | 395 |
| strings: STRLEN, MULTI | 644, 684, 698 | 827, 670, 819 | 1.20 | 577 |
| lists: LMOVE, cold | 80.5, 86.3, 84.6 | 109, 89.8, 101 | 1.20 | 487 |
| others: GEOSEARCH, MULTI | 387, 333, 347 | 383, 436, 415 | 1.20 | 244 |
| others: PFCOUNT, cold | 887, 835, 1,080 | 1,060, 1,220, 1,040 | 1.20 | 819 |
| hashes: HGETALL, script | 27.6, 37.6, 25.2 | 30.8, 33.4, 38.4 | 1.21 | 63.3 |
| hashes: HSET, cold | 81.3, 91.7, 71.4 | 124, 82.9, 98.3 | 1.21 | 538 |
| sorted sets: ZRANGEBYSCORE, cold | 748, 705, 719 | 870, 914, 861 | 1.21 | 333 |
| sorted sets: ZRANGEBYSCORE, large | 477, 522, 423 | 644, 571, 577 | 1.21 | 200 |
| hashes: HMGET, MULTI | 554, 566, 463 | 684, 670, 589 | 1.21 | 583 |
| hashes: HRANDFIELD, cold | 90.7, 110, 86.3 | 133, 110, 110 | 1.21 | 795 |
| keys: SET+DEL, hot | 232, 196, 212 | 259, 98.3, 257 | 1.21 | 415 |
| others: GEOADD, hot | 275, 273, 275 | 354, 281, 333 | 1.21 | 538 |
| sets: SINTER, hot | 463, 677, 595 | 726, 734, 719 | 1.22 | 214 |
| strings: GETRANGE, large | 1,000, 1,070, 1,030 | 1,670, 1,170, 1,260 | 1.22 | 1,080 |
| lists: LSET, cold | 86.3, 93.5, 70.7 | 115, 103, 105 | 1.22 | 657 |
| keys: RANDOMKEY, hot | 117, 101, 101 | 70.7, 200, 124 | 1.22 | 179 |
| sets: SRANDMEMBER, large | 217, 317, 265 | 343, 292, 326 | 1.23 | 183 |
| keys: TTL, MULTI | 595, 844, 664 | 861, 664, 819 | 1.23 | 583 |
| keys: SET+DEL, cold | 165, 202, 145 | 210, 204, 204 | 1.23 | 445 |
| sorted sets: ZINCRBY, hot | 254, 317, 252 | 314, 292, 333 | 1.23 | 463 |
| strings: INCRBYFLOAT, cold | 252, 307, 273 | 361, 295, 336 | 1.23 | 527 |
| strings: BITCOUNT, cold | 129, 159, 134 | 167, 153, 170 | 1.25 | 827 |
| sets: SRANDMEMBER, cold | 326, 571, 419 | 522, 566, 487 | 1.25 | 748 |
| lists: SORT, MULTI | 164, 179, 160 | 232, 206, 192 | 1.26 | 249 |
| sets: SUNION, hot | 254, 323, 278 | 364, 347, 350 | 1.26 | 129 |
| sorted sets: ZINCRBY, MULTI | 235, 267, 151 | 254, 317, 295 | 1.26 | 415 |
| lists: LINDEX, cold | 126, 150, 119 | 159, 127, 159 | 1.26 | 712 |
| keys: DUMP, hot | 391, 436, 379 | 533, 432, 497 | 1.27 | 449 |
| sets: SISMEMBER, hot | 1,260, 1,430, 1,170 | 1,670, 1,350, 1,600 | 1.27 | 726 |
| strings: INCR, hot | 148, 239, 177 | 225, 113, 242 | 1.27 | 961 |
| lists: LSET, MULTI | 126, 144, 96.3 | 160, 179, 144 | 1.27 | 613 |
| sorted sets: ZCOUNT, cold | 1,050, 933, 677 | 1,190, 1,150, 1,250 | 1.27 | 613 |
| others: GEOADD, script | 48.3, 53.9, 47.8 | 63.3, 55.6, 62.1 | 1.28 | 217 |
| hashes: HRANDFIELD, large | 317, 459, 399 | 533, 487, 512 | 1.28 | 298 |
| others: PFADD, MULTI | 244, 295, 235 | 314, 278, 314 | 1.28 | 391 |
| strings: MGET, hot | 492, 619, 527 | 787, 607, 677 | 1.28 | 415 |
| sorted sets: ZADD, hot | 259, 284, 172 | 323, 336, 333 | 1.28 | 771 |
| strings: GET, script | 44.2, 69.3, 48.8 | 62.7, 53.9, 63.9 | 1.28 | 230 |
| sets: SADD+SREM, cold | 55.6, 89.8, 78.9 | 118, 91.7, 102 | 1.30 | 441 |
| sets: SMEMBERS, MULTI | 566, 619, 492 | 771, 705, 734 | 1.30 | 343 |
| strings: BITCOUNT, script | 55.6, 80.5, 51.3 | 72.1, 72.1, 67.2 | 1.30 | 295 |
| hashes: HGETALL, MULTI | 522, 477, 407 | 670, 619, 577 | 1.30 | 169 |
| keys: EXPIRE, hot | 172, 361, 206 | 304, 177, 270 | 1.31 | 942 |
| hashes: HSCAN, hot | 512, 571, 601 | 852, 625, 756 | 1.32 | 252 |
| sorted sets: ZADD+ZPOPMIN, cold | 105, 100, 100 | 148, 126, 133 | 1.32 | 445 |
| sorted sets: ZSCORE, hot | 1,150, 1,120, 980 | 1,550, 1,410, 1,480 | 1.32 | 923 |
| hashes: HINCRBY, cold | 73.6, 94.4, 68.6 | 104, 85.5, 98.3 | 1.34 | 326 |
| keys: TYPE, hot | 1,220, 1,210, 1,070 | 1,680, 1,340, 1,620 | 1.34 | 795 |
| sorted sets: ZRANGE, hot | 691, 870, 748 | 1,000, 942, 1,000 | 1.34 | 613 |
| hashes: HLEN, script | 53.9, 50.8, 51.3 | 75, 65.2, 68.6 | 1.34 | 320 |
| sorted sets: ZSCORE, large | 887, 827, 748 | 1,130, 870, 1,220 | 1.36 | 861 |
| sorted sets: ZADD, script | 40.4, 60.8, 38.8 | 48.3, 55, 64.6 | 1.36 | 210 |
| strings: BITCOUNT, MULTI | 589, 538, 657 | 852, 726, 811 | 1.38 | 399 |
| hashes: HSET+HDEL, cold | 68.6, 73.6, 51.8 | 110, 77.3, 94.4 | 1.38 | 320 |
| keys: TTL, hot | 1,090, 1,170, 1,030 | 1,680, 1,430, 1,510 | 1.38 | 1,050 |
| hashes: HMGET, large | 507, 644, 538 | 748, 664, 741 | 1.38 | 411 |
| sets: SMEMBERS, hot | 719, 1,110, 914 | 1,260, 1,160, 1,270 | 1.38 | 340 |
| lists: LPOS, hot | 827, 896, 887 | 1,310, 1,250, 1,250 | 1.40 | 748 |
| sets: SADD+SREM, hot | 204, 217, 198 | 326, 249, 287 | 1.40 | 449 |
| sorted sets: ZCOUNT, hot | 896, 1,070, 914 | 1,260, 1,280, 1,320 | 1.40 | 651 |
| hashes: HGET, hot | 905, 1,090, 961 | 1,580, 1,350, 1,270 | 1.40 | 819 |
| lists: LLEN, script | 54.5, 67.9, 55 | 78.1, 54.5, 78.9 | 1.42 | 237 |
| keys: TTL, large | 1,260, 1,200, 1,050 | 1,700, 1,520, 1,770 | 1.42 | 1,140 |
| strings: BITCOUNT, hot | 887, 1,110, 990 | 1,670, 1,190, 1,410 | 1.42 | 896 |
| sets: SPOP+SADD, cold | 63.3, 103, 78.1 | 111, 89.8, 125 | 1.42 | 364 |
| sets: SISMEMBER, large | 764, 1,040, 795 | 1,170, 980, 1,130 | 1.42 | 795 |
| sorted sets: ZRANK, hot | 933, 1,050, 933 | 1,340, 1,300, 1,340 | 1.43 | 896 |
| sorted sets: ZRANGE, cold | 748, 712, 664 | 951, 1,110, 1,020 | 1.43 | 395 |
| hashes: HSCAN, large | 577, 601, 487 | 827, 698, 870 | 1.43 | 343 |
| strings: STRLEN, hot | 1,090, 1,110, 1,030 | 1,800, 1,210, 1,580 | 1.45 | 771 |
| hashes: HLEN, large | 1,190, 1,360, 1,060 | 1,750, 1,720, 1,720 | 1.45 | 861 |
| sorted sets: ZSCORE, cold | 482, 589, 502 | 712, 726, 1,000 | 1.45 | 764 |
| strings: GETBIT, large | 896, 1,160, 1,020 | 1,750, 1,480, 1,360 | 1.45 | 811 |
| hashes: HGETALL, hot | 644, 712, 549 | 980, 942, 942 | 1.46 | 228 |
| sets: SINTER, large | 167, 202, 172 | 270, 228, 252 | 1.46 | 254 |
| lists: SORT, hot | 124, 206, 109 | 144, 181, 239 | 1.46 | 172 |
| lists: LINDEX, large | 861, 942, 771 | 1,350, 1,160, 1,260 | 1.46 | 298 |
| sorted sets: ZCOUNT, large | 601, 748, 554 | 887, 726, 905 | 1.48 | 395 |
| hashes: HLEN, hot | 933, 1,140, 1,090 | 1,620, 1,390, 1,630 | 1.48 | 887 |
| lists: LLEN, large | 1,130, 1,480, 1,040 | 1,900, 1,340, 1,700 | 1.51 | 844 |
| keys: TYPE, large | 1,110, 1,220, 861 | 1,950, 1,460, 1,720 | 1.55 | 1,140 |
| strings: STRLEN, large | 1,060, 1,230, 1,080 | 1,950, 1,340, 1,680 | 1.55 | 951 |
| strings: GET, hot | 887, 1,210, 827 | 1,380, 1,250, 1,510 | 1.55 | 803 |
| lists: LINDEX, hot | 961, 1,110, 923 | 1,490, 1,410, 1,600 | 1.55 | 726 |
| streams: XRANGE, cold | 459, 566, 497 | 779, 726, 771 | 1.55 | 512 |
| strings: INCRBYFLOAT, hot | 89.8, 212, 105 | 165, 102, 181 | 1.57 | 533 |
| lists: LPUSH+RPOP, cold | 56.7, 75.8, 55 | 90.7, 88.1, 88.9 | 1.57 | 428 |
| lists: LMOVE, hot | 103, 154, 109 | 170, 117, 190 | 1.57 | 577 |
| sorted sets: ZRANK, cold | 764, 779, 827 | 1,140, 1,230, 1,460 | 1.58 | 756 |
| hashes: HMGET, hot | 779, 896, 764 | 1,260, 1,150, 1,250 | 1.60 | 734 |
| lists: LLEN, hot | 961, 1,170, 1,020 | 1,790, 1,580, 1,650 | 1.62 | 923 |
| keys: EXISTS, large | 878, 1,310, 1,110 | 1,990, 1,420, 1,800 | 1.63 | 905 |
| strings: GETBIT, hot | 870, 1,010, 971 | 1,750, 1,360, 1,630 | 1.68 | 644 |
| strings: GETRANGE, hot | 887, 1,080, 1,030 | 1,790, 1,360, 1,750 | 1.70 | 719 |
| lists: LRANGE, large | 677, 914, 691 | 1,260, 1,170, 1,190 | 1.72 | 638 |
| strings: SETRANGE, hot | 98.3, 179, 112 | 194, 101, 221 | 1.73 | 764 |
| sets: SMEMBERS, cold | 436, 756, 560 | 990, 803, 980 | 1.75 | 267 |
| lists: LRANGE, hot | 726, 835, 705 | 1,280, 1,110, 1,300 | 1.77 | 664 |
| lists: LPUSH+RPOP, hot | 87.2, 208, 70.7 | 170, 85.5, 157 | 1.80 | 670 |
| strings: SETBIT, hot | 114, 157, 95.4 | 230, 93.5, 208 | 1.82 | 819 |
| sets: SISMEMBER, cold | 267, 566, 307 | 566, 364, 577 | 1.84 | 756 |
| hashes: HSET+HDEL, hot | 86.3, 120, 77.3 | 164, 90.7, 160 | 1.86 | 399 |
| lists: LSET, hot | 93.5, 159, 105 | 204, 108, 223 | 1.93 | 619 |
| hashes: HSET, hot | 104, 225, 98.3 | 210, 109, 230 | 2.01 | 698 |
| hashes: HINCRBY, hot | 101, 165, 93.5 | 232, 111, 210 | 2.08 | 619 |

## A second look at `ONCE` and `DBSIZE`

With both programs from `make build`, side by side on a busy machine, neither took more processor time. One node with data in memory served `redis-benchmark -c 32 -P 16`, three times. These are µs of the node's time for a request:

| | 0.6.0 | 0.7.0 |
| --- | --- | --- |
| `DBSIZE` | 2.20, 2.25, 2.43 | 1.87, 2.00, 2.13 |
| `ONCE` with a new id, around `INCR` | 8.08, 8.49, 8.63 | 7.48, 7.72, 8.04 |

That is another load and another build than in the rows above, so it does not overturn them. It gave us nothing to trace.
