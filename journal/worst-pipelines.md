# The pipelines with the worst ratios

**The problem.** [The table of families](families.md#again-for-050) left several pipelines far behind Valkey or 0.4.0. A pipeline that waits for the log at each step is bound by the round trip, here 0.2 ms or 5,000 a second.
One that does not is bound by the loop, at about 4 µs for a write and a read.

The figures are thousands a second, by turns on a quiet machine: a node of two cores and 256 MB, one replica, files in memory, and `make quick-build`.
The second build had all the changes on this page but the blocking pop. Each row meets only its own change, and the savings of copies that were later taken out.

| case | cause and change | before | after |
| --- | --- | --- | --- |
| `INCR`, `SCAN` | A listing counted as unbounded. But a removal can only bring in another name, of 64 KB at most, so writes now pass it | 5.6, 5.5, 5.1 | 113, 88, 74 |
| `INCR`, `GET` | On a client thread each write needed a snapshot of its own. A connection that reads back most of its node's writes now goes to the loop, which needs none | 120, 127, 127 | 233, 209, 161 |
| `SETRANGE`, `GETRANGE` | The same, and each snapshot cost a copy of 32 KB | 55, 69, 58 | 162, 113, 100 |
| `SET`, `GET` of 100 KB | We had blamed copies. In fact the next write was too long to be seen whole, so the read took it that none followed, and each pair cost a round. And room was reserved for the sum of all pending `SET`s, where only the largest can count | 1.6, 1.3, 1.2 | 3.2, 3.5, 2.9 |
| `GET` on 8 tracking connections | The table of keys was a tree of trees, and is now hashed | 401, 439, 367 | 690, 395, 495 |

Tracking clients still run on the loop. On a client thread, a key would have to enter the table before the snapshot that the read sees is overtaken. That was not built.

## Fewer copies of a large value lost

On its node a large write is copied about twelve times outside the kernel, and checksummed five times. It is compressed for the store, and for the log if the loop has time.

| share of the node's time in row `saves` | |
| --- | --- |
| sockets | 22% |
| compressing twice, and decompressing once | 10% |
| checksums | 5% |
| copies into the inbox, the outbox, the packer and the cache | 9% |
| zeroing before encoding, and the copy into the exchange | 3% |
| gathering a piece, framing it, joining a frame and joining a message | 7% |

So removing every needless copy could gain a sixth at most, where Valkey is three times as fast. c4ecd04e sent pieces of 32 KB straight from their slices, which spares two copies on each link. 2592ba66 encoded straight into the exchange.

| row | without | with both |
| --- | --- | --- |
| `saves` | 12.5, 12.3, 12.4 | 11.4, 11.1, 12.1 |
| `heavy` | 91, 88, 93 | 80, 70, 75 |

Both were taken out. The cause was not traced, nor were the two timed apart. One suspect is that the link then reserved just over the 256 KB that the pool of socket buffers keeps.
Another is the order of the rows: the faster build had written more to the same cluster before them.

## A blocking pop in the round of the writes ahead lost too

f4a9c6c6 sent the first try of a blocking pop without waiting for the writes ahead, unless somebody waited on its keys. On a busy machine, `LPUSH` and `BRPOP` went from 0.7 and 0.7 to 1.5 and 0.8.
But in an outage the pop then gets `INDOUBT`, and may have taken a job, where it had got `NOTRUN`. That is not worth one round in two.

Letting writes pass a pop would need a way to take them back for as long as it blocks. `WATCH` needs the position of the write ahead, and real programs wait for its reply anyway.
Neither was built, and `RANDOMKEY` in a script is as it was.

Later, without both, 02c12d9c and 97d9cb17 ran by turns. `saves` made 11.6, 10.3 and 10.4 against 11.1, 10.6 and 10.8. `heavy` made 74, 73 and 78 against **68, 74 and 66**, so some of that loss has another cause, which we have not found.
