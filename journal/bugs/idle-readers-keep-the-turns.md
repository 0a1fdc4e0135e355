# Clients that did not read kept every other long read out

Found by: the review of release 0.3.0 (by models), on the real system.

**How it showed.** Four clients left an `LRANGE` of 22 MB unread, and from then on any long read was refused (the cases `ordering/idle-readers-keep-the-turns` and
`bounds/long-read-beside-stalled-readers`). Long reads between two writes also went on after their client had left (`ordering/abandoned-reads-go-on`).

**Cause.** A read that sent its reply as it was made waited for its client with its lane, and with its turn if a part was over 1 MB. Late riders belonged to the machine, which never learned that their client had gone.

**Fix.** A long read now [runs to its end](long-reply-cut-off.md) whether or not its client reads. Where the spool has no room for that, a client that stands still for a second while others wait for its turn or lane is closed,
unless it is owed a write's reply. [Riders are gone](../reads-between-writes.md), so every long read ends with its connection.

**Test.** `test_clients_that_do_not_read_keep_no_other_long_read_out`.

**Cost.** A long reply that nobody reads is made in full, and lies in the spool until that is short.
