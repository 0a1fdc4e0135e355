# The writes of a bulk load are answered later than 2 s

Ended by a new rule: deadlines [start afresh with each reply](../headway.md).

Found by: the review of release 0.3.0 (by models), on the real system.

**How it shows.** In a pipeline of 12 MB of scripts, whose client reads as it sends, the slowest write is answered 11.7 s after its `send` returned (the case `ordering/writes-of-a-bulk-load`).
Nothing is lost or wrong. `test_each_write_of_a_bulk_load_is_answered_within_two_seconds` shows it, and is expected to fail.

**Cause.** A stream that fills the buffers is [slowed and not refused](../pipelines.md#when-a-deadline-starts), so that `redis-cli --pipe` works at any size. A write then waits for all that is buffered ahead of it.

**Small socket buffers were tried.** With a receive buffer of 64 KB, and no reading ahead, the slowest took 5.0 s. The rest lies in the client's kernel. We hoped that a small window and small segments would keep
that from growing its send buffer. Here is what a client had sent that a slow reader had not read, in KB, on loopback with Linux's default limits:

| `TCP_MAXSEG` | `SO_RCVBUF` | slow from the start | after 200 MB at full speed |
| --- | --- | --- | --- |
| default | default | 2,967 | 4,572 |
| default | 64 KB | 3,090 | 3,245 |
| 16,000 | 64 KB | 1,596 | 1,713 |
| 8,000 | 128 KB | 3,103 | 2,654 |
| 1,460 | 64 KB | 1,273 | 2,150 |

**Why both cannot hold.** So a server cannot keep a client from having 1 to 4 MB under way. If that much takes over 2 s to run, as 1.4 MB/s of cold `INCR`s does, some of it must be late or be refused. A loader and a client with a timeout send
the same bytes. The loads are kept. The small buffer is not: it only halves the wait, and it would limit a client 50 ms away to under 3 MB/s, at which a value of 10 MB misses its own deadline.

## A second try

**`redis-cli --pipe` does send the same bytes.** We listened: it sends its input as it is, and an `ECHO` at the end. All that sets it apart is that nothing has been asked on its connection before. Holding every other connection to the deadline would make the case hold,
since that loads its script first. But the tool's own writes would be as late as ever, and a library's load, which works today, would be refused. Not built.

**Refusing only what has truly waited** is the rule that we had first. A loader's writes have all truly waited, so it refused [96% of a load](../pipelines.md#when-a-deadline-starts) of cold `INCR`s.

**A window that follows the rate** can at best be as small as one that is small from the start, so we built that. A sender's buffer grows to over ten times the window, and never shrinks. KB that a client had sent and a reader of 1 MB/s had not read:

| `TCP_MAXSEG` | `SO_RCVBUF` | the client has BBR | BBR, after 100 MB at full speed | Reno |
| --- | --- | --- | --- | --- |
| default | default | 4,134 | 5,237 | 2,655 |
| default | 8 KB | 3,469 | 3,462 | 2,170 |
| 7,000 | 64 KB | 1,476 | 1,509 | 828 |
| 7,000 | 32 KB | 953 | 1,296 | 311 |
| 1,460 | 16 KB | 984 | 1,064 | 137 |
| 1,460 | 8 KB | 413 | 968 | 65 |

With the fourth row, no reading ahead, and 1.1 MB taken for what a sender hides, on a busy machine:

| | before | with small buffers |
| --- | --- | --- |
| the case, at about 0.6 MB/s | 21.2 s | 2.4 s, so it still fails |
| a pipeline of 3 MB | held to the deadline | all ran: 2.2 s after its `send` returned, and 4.8 s after it was begun |
| a load of 4.7 MB, three times as costly | slowed | 91% refused |

An idle machine might pass the case so, but a slower load would not. And the wait has only moved into the client, where a library's timeout is running all the same. Pipelines of 1 to 4 MB lose the deadline that they have today.

**The proof, more sharply.** By 1.5 s the node must either refuse a slow stream or not. A pipeline that has left its client whole must be refused, and a load must not. To tell them apart it has to read past all that the client's side can hold, which that side alone
decides. But what it has read has been sent, and takes too long to run. So it is late, or it is refused.
