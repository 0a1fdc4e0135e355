# The writes of a bulk load are answered later than 2 s (open)

**How it shows.** In a pipeline of 12 MB of scripts, whose client reads as it sends, the slowest write is answered 11.7 s after its `send` returned (the case `ordering/writes-of-a-bulk-load`).
Nothing is lost or wrong. `test_each_write_of_a_bulk_load_is_answered_within_two_seconds` shows it, and is expected to fail.

**Cause.** A stream that fills the buffers is [slowed and not refused](pipelines.md#when-a-deadline-starts), so that `redis-cli --pipe` works at any size. A write then waits for all that is buffered ahead of it.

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
