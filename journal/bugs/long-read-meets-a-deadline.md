# A long read was cut off by a key's deadline, or by its own size

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** An `MGET` of 10,000 keys ended in mid-reply when one of them expired (the cases `commands/long-mget-meets-deadlines`, `ordering/long-read-meets-a-deadline`). `HGETALL` of 30 MB got
"too much work" while fields expired (`large-hash-read-while-fields-expire`). An `HMGET` of 60 MB was cut off with nothing else going on (`long-hmget-is-answered`).

**Causes.** A read that meets a deadline between log time and the node's clock must ask the log. That was found out only at that key, perhaps after parts had left. And it then ran as a rider, under the work limit.
`HMGET` kept every page that it had touched, so it reached the work limit after its reply had begun, and any error at that point could only close the connection.

**Fix.** No part [leaves before the last](long-reply-cut-off.md). A read that meets a deadline gets the log's time by [an empty operation](../reads-between-writes.md), and runs again as any other, in parts. One that must leave
as it is made gets the time first. A read that fails after a part is run again in one piece, which gives its error. `HMGET` lets go of its pages, as `MGET` does.

Asking for the time before every long read would be simpler, but none could then run during an election or while the log is full.

**Tests.** `test_a_long_read_is_whole_while_its_keys_expire` and `test_fields_past_the_work_limit_arrive_whole`, and the one for the draft.

**Cost.** Such a read runs up to twice.
