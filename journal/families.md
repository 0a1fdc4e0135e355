# Every command family beside Valkey

## The problem

`game` exercises a few commands. A command that is a hundred times slower than in Valkey would not show there, so all 285 cases
of `tools/suite.py families` were timed again. [The figures of 0.5.0](#again-for-050) are below.
They were taken with `make quick-build` at ba319ef, and not again after the changes that followed it.

## What was worst, and why

| case | share of Valkey | cause | now |
| --- | --- | --- | --- |
| `RANDOMKEY` in a script, on cold keys | 0.01 | Each draw lists every run of the store while apply waits | **unchanged**; see below |
| `MULTI` with `PUBLISH` | 0.11 | The connection waited for each transaction, to put in its count. The log now counts | 69, 70 became 436, 507 thousand a second |
| `PFADD` to a sparse sketch | 0.31 | It found the register a run at a time, and then encoded the whole sketch again. It now passes a word at a time, and splits one run | 160, 189 became 326, 448 |
| cold `MGET`, `SETBIT`, `SET`, `EXPIRE`, `HINCRBY` | 0.10 to 0.17 | One disk read for each key, at 50 to 100 thousand reads a second on two cores | unchanged |

The last column is two runs of a second for each build, with one replica, on five cores of a busy machine. Other changes to the write path lay between the builds.

The profiles of the cold cases and of hot writes are flat: no function has over a tenth, and the command's own code hardly shows. So their ratios
belong to the store and to the way of a write, not to any family.

## A wrong turn that found a fault

A local `RANDOMKEY` draws 256 times from one listing. Keeping such a stretch in the catalog (f3bff4a) did the same for the log in a unit test. Under
load it ran 95 times a second, and then the node was killed for memory, so it was taken back. Presumably every queued draw was scouted on the
same state, found the stretch used up, and asked for a long listing of its own.

That was possible without it too: listings counted toward no bound. A thousand queued scripts that each scan 2,000 keys at two places got a node
killed, because the first one's second listing waited behind all the others' first. Scouts' listings now count as held memory from
when they are asked for. The node survives that load, but still falls behind far enough to lose its lease, and the scripts fail.

## Again for 0.5.0

Reads, snapshots and threads had been redesigned, so all was timed again, beside 0.4.0 too. The old cases showed no cliff. They could not have: each is a read or a write alone, and the redesign changed what happens between the two.
So the table gained *mixes*, which read and write one key by turns, and *contests*, in which some operations edit a large value and others read it.

| case | before | cause | now |
| --- | --- | --- | --- |
| a range behind a pop or a trim, or a read-only script behind a write, on one connection | 0.02 to 0.05 of 0.4.0 | The next write waited for a round of the log | [mended](ranges-behind-removals.md) |
| the same on 64 connections | 0.3 to 0.5 of 0.4.0 | the same | mended |
| `RANDOMKEY` in a script, on cold keys | under 0.01 of Valkey | as above | Unchanged: 1,000 a second in both releases, and with 1,024 in flight about half fail. Draws that share a listing would no longer be independent |
| `BRPOP`, `XREADGROUP BLOCK` or `WATCH`, pipelined behind a write on one connection | 0.01 to 0.04 of Valkey | Each waits for the write ahead, and nothing may pass a command that might block | Unchanged, and 0.4.0 waits in the same places |
| `SCAN` or `RANDOMKEY` and a write by turns, on one connection | 0.1 of 0.4.0 | They wait for the write ahead | Unchanged. A real scan needs each reply for its next cursor, so it costs the others one round for each step |
| a write and a read of one string by turns, on one connection | 0.3 to 0.7 of 0.4.0 | Not profiled. By the code, on a client thread each pair needs a snapshot, and so a copy of a piece of up to 32 KB | Unchanged |
| `SET` and `GET` of 100 KB by turns, on one connection | 0.08 of Valkey, 0.6 of 0.4.0 | not traced | Unchanged |

The last three were [improved later](worst-pipelines.md).

**Wrong guesses.** The first pass had `ZINCRBY` at 0.4 of 0.4.0, and `PING` at half. Run again they were at 1.15 and 0.9, so a single cell below can be off by a factor of two or more.
We also expected those copies of 32 KB to outgrow the room for old versions, and leave reads in doubt. Sixteen connections with 900 pairs each in flight had none, even with busy loops on the node's cores.
With strict reads as the default, the mixes showed no further gap. The cluster port was not timed.

The cells are thousands a second, for **0.5.0 / 0.4.0 / Valkey**, and a dash is a command that the system lacks. A mix counts once for all its commands. Each ran once, for half a second, on a busy machine.
A node had two cores and the generator one, which limits the fastest cases. The one replica shared those three, and the directories were in tmpfs. 0.5.0 is the `dev` build of f78895e1 but for others' changes of that hour, without profile-guided optimization.
Only the hot keys were loaded. The cold column is of d6aa59b1, on a disk, with all keys, for 0.4 s.

| case | hot | one key | one connection |
| --- | --- | --- | --- |
| counter | 236 / 195 / 866 | 239 / 180 / 787 | 113 / 193 / 423 |
| rate limit | 166 / 145 / 490 | 223 / 150 / 586 | 113 / 177 / 281 |
| rate limit by script | 205 / 121 / 327 | 220 / 128 / 340 | 89 / 118 / 204 |
| sliding window | 174 / 100 / 351 | 134 / 95 / 347 | 98 / 91 / 160 |
| lock | 102 / 91 / 143 | 101 / 81 / 148 | 51 / 86 / 124 |
| session | 178 / 101 / 170 | 148 / 129 / 190 | 109 / 126 / 100 |
| wide hash |  | 185 / 152 / 135 | 138 / 159 / 122 |
| recent items | 148 / 142 / 278 | 163 / 131 / 302 | 141 / 139 / 166 |
| queue | 133 / 142 / 305 | 117 / 116 / 267 | 136 / 122 / 202 |
| blocking queue | 44 / 32 / 452 | 34 / 37 / 585 | 2.9 / 6.0 / 212 |
| priority queue | 123 / 94 / 249 | 146 / 106 / 215 | 103 / 102 / 160 |
| capped stream | 121 / 92 / 73 | 138 / 111 / 92 | 126 / 106 / 78 |
| consumer group | 82 / 109 / 102 | 89 / 105 / 83 | 106 / 105 / 73 |
| read-only script | 89 / 139 / 261 | 88 / 105 / 266 | 85 / 98 / 183 |
| growing string | 209 / 131 / 389 | 278 / 158 / 549 | 146 / 144 / 350 |
| patched string |  | 139 / 129 / 596 | 47 / 109 / 237 |
| bitmap |  | 140 / 141 / 584 | 82 / 138 / 230 |
| sketch |  | 174 / 151 / 601 | 115 / 148 / 185 |

| contest | nine writes to one read |
| --- | --- |
| SETRANGE, GET | 69 / 55 / 68 |
| SETBIT, BITCOUNT | 26 / 28 / 65 |
| APPEND, GETRANGE | 83 / 89 / 91 |
| PFADD, PFCOUNT | 93 / 113 / 99 |
| HSET, HGETALL | 80 / 62 / 77 |
| LSET, LRANGE | 66 / 71 / 80 |
| ZINCRBY, ZRANGE | 69 / 82 / 71 |

| case | hot | large | MULTI | script | cold |
| --- | --- | --- | --- | --- | --- |
| keys: EXPIRE | 588 / 367 / 957 | 504 / 426 / 1251 | 367 / 278 / 529 | 258 / 199 / 322 | 78 / 63 / 720 |
| keys: COPY | 534 / 324 / 633 |  | 323 / 230 / 441 | 246 / 187 / 235 | 82 / 86 / 486 |
| keys: SET+DEL | 232 / 208 / 510 |  | 316 / 230 / 333 | 113 / 104 / 135 | 222 / 106 / 379 |
| keys: RENAME+RENAME |  |  | 280 / 188 / 275 |  |  |
| keys: EXISTS | 1291 / 973 / 767 | 1055 / 971 / 929 | 676 / 626 / 491 | 287 / 192 / 295 | 143 / 112 / 1277 |
| keys: TYPE | 1263 / 1122 / 842 | 1240 / 1073 / 726 | 796 / 674 / 597 | 207 / 215 / 262 | 111 / 122 / 1274 |
| keys: TTL | 1536 / 1182 / 805 | 1117 / 933 / 934 | 862 / 749 / 583 | 246 / 202 / 299 | 101 / 96 / 1126 |
| keys: SCAN | 420 / 516 / 810 |  | 332 / 437 / 679 | 52 / 59 / 114 |  |
| keys: RANDOMKEY | 157 / 183 / 913 |  | 150 / 218 / 883 | 47 / 51 / 214 |  |
| keys: DBSIZE | 928 / 1402 / 1199 |  | 523 / 834 / 701 | 258 / 249 / 360 |  |
| keys: DUMP | 522 / 310 / 708 |  | 401 / 206 / 320 | 162 / 130 / 217 | 110 / 144 / 508 |
| strings: SET | 373 / 302 / 805 |  | 362 / 295 / 750 | 214 / 164 / 235 | 76 / 109 / 364 |
| strings: INCR | 575 / 428 / 1385 |  | 390 / 343 / 965 | 245 / 211 / 374 | 335 / 357 / 1211 |
| strings: INCRBYFLOAT | 428 / 293 / 573 |  | 468 / 251 / 353 | 202 / 163 / 247 | 317 / 219 / 560 |
| strings: SETRANGE | 626 / 482 / 856 | 655 / 311 / 756 | 444 / 346 / 532 | 277 / 194 / 348 | 88 / 88 / 653 |
| strings: SETBIT | 615 / 492 / 891 | 524 / 295 / 1012 | 352 / 346 / 708 | 297 / 210 / 327 | 109 / 99 / 732 |
| strings: SET+DELEX | 275 / - / - |  | 362 / - / - | 102 / - / - | 220 / - / - |
| strings: GET | 1169 / 1163 / 1138 | 37 / 41 / 45 | 881 / 877 / 741 | 291 / 186 / 301 | 134 / 164 / 554 |
| strings: MGET | 856 / 572 / 517 |  | 607 / 389 / 401 | 128 / 128 / 94 | 25 / 37 / 190 |
| strings: GETRANGE | 1242 / 1351 / 916 | 1421 / 887 / 749 | 805 / 666 / 581 | 289 / 217 / 296 | 123 / 157 / 1034 |
| strings: STRLEN | 1367 / 1275 / 1204 | 1727 / 1120 / 1161 | 899 / 842 / 657 | 372 / 301 / 361 | 142 / 175 / 879 |
| strings: BITCOUNT | 1168 / 1095 / 1127 | 439 / 201 / 349 | 748 / 551 / 609 | 307 / 237 / 286 | 204 / 158 / 1328 |
| strings: GETBIT | 1510 / 1247 / 924 | 1371 / 1057 / 1035 | 847 / 564 / 553 | 274 / 261 / 292 | 193 / 188 / 1030 |
| strings: DIGEST | 1259 / - / - | 258 / - / - | 678 / - / - | 242 / - / - | 174 / - / - |
| hashes: HSET | 572 / 480 / 752 | 437 / 308 / 670 | 470 / 357 / 487 | 230 / 233 / 240 | 77 / 84 / 384 |
| hashes: HINCRBY | 588 / 403 / 1079 | 548 / 406 / 1407 | 422 / 292 / 529 | 192 / 223 / 243 | 70 / 93 / 332 |
| hashes: HSET+HDEL | 367 / 210 / 820 | 264 / 221 / 545 | 429 / 307 / 407 | 169 / 140 / 153 | 68 / 65 / 263 |
| hashes: HGET | 1558 / 1355 / 977 | 1248 / 700 / 992 | 816 / 611 / 1017 | 263 / 227 / 263 | 122 / 128 / 504 |
| hashes: HMGET | 1217 / 1040 / 787 | 680 / 305 / 443 | 594 / 458 / 400 | 185 / 169 / 198 | 125 / 155 / 375 |
| hashes: HGETALL | 566 / 560 / 292 |  | 522 / 442 / 160 | 106 / 84 / 95 | 101 / 128 / 217 |
| hashes: HLEN | 1641 / 1443 / 1196 | 1346 / 1259 / 1014 | 713 / 637 / 993 | 361 / 249 / 430 | 96 / 127 / 790 |
| hashes: HRANDFIELD | 781 / 1091 / 1389 | 500 / 612 / 300 | 523 / 845 / 458 | 350 / 229 / 281 | 91 / 146 / 736 |
| hashes: HSCAN | 545 / 525 / 379 | 761 / 405 / 635 | 506 / 322 / 242 | 104 / 76 / 62 | 119 / 146 / 222 |
| lists: LPUSH+RPOP | 274 / 203 / 844 | 231 / 174 / 890 | 410 / 279 / 477 | 130 / 105 / 212 | 61 / 57 / 415 |
| lists: LSET | 527 / 445 / 1302 | 487 / 363 / 528 | 450 / 310 / 637 | 266 / 200 / 269 | 73 / 92 / 502 |
| lists: LMOVE | 609 / 365 / 1233 | 308 / 277 / 858 | 325 / 288 / 543 | 238 / 264 / 356 | 73 / 75 / 382 |
| lists: LINDEX | 1259 / 841 / 1499 | 1103 / 927 / 344 | 621 / 406 / 588 | 350 / 277 / 394 | 99 / 114 / 419 |
| lists: LRANGE | 772 / 546 / 606 | 1175 / 968 / 827 | 620 / 353 / 492 | 203 / 166 / 142 | 100 / 112 / 406 |
| lists: LLEN | 1192 / 1021 / 837 | 1571 / 1508 / 1327 | 583 / 555 / 572 | 385 / 269 / 325 | 98 / 117 / 547 |
| lists: LPOS | 879 / 880 / 586 |  | 485 / 305 / 521 | 252 / 206 / 312 | 112 / 134 / 433 |
| lists: SORT | 236 / 194 / 219 |  | 220 / 100 / 247 | 163 / 124 / 164 | 74 / 73 / 177 |
| sets: SADD+SREM | 237 / 199 / 419 | 309 / 210 / 987 | 253 / 213 / 320 | 136 / 123 / 163 | 75 / 90 / 458 |
| sets: SPOP+SADD | 205 / 217 / 396 | 213 / 154 / 228 | 331 / 240 / 304 | 133 / 110 / 157 | 81 / 101 / 264 |
| sets: SISMEMBER | 1254 / 810 / 912 | 1036 / 863 / 1009 | 710 / 562 / 559 | 293 / 295 / 346 | 272 / 263 / 576 |
| sets: SMEMBERS | 767 / 596 / 369 |  | 600 / 457 / 300 | 86 / 101 / 113 | 431 / 376 / 213 |
| sets: SRANDMEMBER | 493 / 762 / 1008 | 256 / 341 / 90 | 314 / 555 / 546 | 166 / 160 / 186 | 292 / 321 / 353 |
| sets: SINTER | 545 / 388 / 294 | 213 / 135 / 436 | 551 / 259 / 240 | 167 / 136 / 171 | 514 / 312 / 151 |
| sets: SUNION | 406 / 174 / 108 |  | 260 / 159 / 97 | 61 / 57 / 55 | 407 / 197 / 134 |
| sorted sets: ZINCRBY | 314 / 300 / 685 | 153 / 219 / 349 | 333 / 154 / 369 | 206 / 165 / 221 | 87 / 78 / 346 |
| sorted sets: ZADD | 286 / 254 / 600 | 182 / 141 / 239 | 320 / 207 / 364 | 184 / 151 / 215 | 106 / 81 / 360 |
| sorted sets: ZADD+ZPOPMIN | 214 / 215 / 52 | 155 / 159 / 450 | 292 / 241 / 338 | 102 / 93 / 122 | 91 / 81 / 309 |
| sorted sets: ZUNIONSTORE | 144 / 135 / 120 |  | 147 / 158 / 96 | 84 / 111 / 63 | 82 / 92 / 60 |
| sorted sets: ZSCORE | 1072 / 993 / 1015 | 817 / 437 / 810 | 677 / 513 / 501 | 220 / 163 / 260 | 265 / 230 / 570 |
| sorted sets: ZRANK | 924 / 653 / 945 | 584 / 359 / 429 | 798 / 354 / 550 | 259 / 207 / 305 | 299 / 308 / 464 |
| sorted sets: ZRANGE | 900 / 407 / 460 | 718 / 392 / 602 | 679 / 333 / 306 | 111 / 99 / 136 | 341 / 258 / 372 |
| sorted sets: ZRANGEBYSCORE | 772 / 507 / 409 | 548 / 309 / 176 | 617 / 382 / 279 | 158 / 126 / 142 | 350 / 285 / 252 |
| sorted sets: ZCOUNT | 1020 / 767 / 743 | 873 / 325 / 434 | 737 / 418 / 551 | 253 / 201 / 273 | 498 / 438 / 326 |
| streams: XADD | 402 / 285 / 120 |  | 298 / 204 / 133 | 154 / 142 / 109 | 142 / 148 / 63 |
| streams: XDELEX | 475 / - / - |  | 341 / - / - | 223 / - / - | 150 / - / - |
| streams: XACKDEL | 388 / - / - |  | 388 / - / - | 158 / - / - | 177 / - / - |
| streams: XRANGE | 576 / 342 / 166 |  | 434 / 241 / 165 | 76 / 75 / 60 | 787 / 423 / 252 |
| others: PFADD | 417 / 326 / 656 |  | 350 / 246 / 344 | 232 / 184 / 253 | 155 / 126 / 451 |
| others: GEOADD | 355 / 298 / 467 |  | 253 / 187 / 430 | 213 / 159 / 236 | 173 / 161 / 441 |
| others: PUBLISH | 323 / 403 / 1035 |  | 251 / 260 / 520 | 232 / 205 / 259 | 319 / 424 / 986 |
| others: PFCOUNT | 418 / 258 / 919 |  | 325 / 215 / 555 | 217 / 212 / 436 | 769 / 782 / 950 |
| others: GEOSEARCH | 547 / 310 / 378 |  | 483 / 263 / 318 | 123 / 110 / 156 | 340 / 349 / 506 |
| others: PING | 1435 / 1293 / 1803 |  | 573 / 611 / 675 | 231 / 252 / 462 |  |
| others: EVAL | 273 / 241 / 518 |  | 274 / 172 / 291 |  |  |
