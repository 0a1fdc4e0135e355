# Clients that did not read held hundreds of megabytes outside `--memory`

Found by: a review.

**How it showed.** 1,500 clients each asked for 200 KB and read nothing. The kernel took every reply whole, so the node saw no stalled client, and its sockets held 294 MB beside a `--memory` of 256 MB. Cgroups of version 2 charge that to the node.
Nor was the flag ever compared with the cgroup's limit, so a node with too large a flag served until its cache had grown, and was then killed.

**Cause.** The budget went by resident memory, and 4 KB for each socket. `TCP_NOTSENT_LOWAT` bounded one socket at 256 KB, and nothing bounded their sum.

| option | verdict |
| --- | --- |
| only count them, and shrink the cache | They can hold more than the whole cache |
| a small `TCP_NOTSENT_LOWAT` for all | The kernel looks at it only when it begins a segment, and then fills that, up to 64 KB. Every long reply would also pay in wake-ups |
| a small `SO_SNDBUF` | It also bounds what is in flight, so a distant client gets slow |
| read the cgroup's own figure | There may be no cgroup, and it does not say which socket |
| close the sockets that hold most | Their replies may be to writes, and the kernel keeps a closed socket's output anyway |
| **measure each socket, and past a limit send in small pieces** | Nothing changes below the limit. Above it the replies stay in the client buffers, whose rules exist already |

None but the last was built.

**Fix.** A client's socket asks the kernel for its unsent bytes after each 16 KB that it sends, or when it is full, and then by a timer until that is 0. A small reply costs one addition.
Once all hold a 16th of `--memory`, long output goes in pieces of 4 KB, with `MSG_EOR` so that the kernel does not merge them, and a low-water mark of 1 so that it takes only one that it cannot send.
Input that waits while reading is paused is measured by the same timer. The sum counts as memory in use, so the cache gives way. A socket that is closed with output left counts for two minutes more.

A node refuses a `--memory` above the limit of any of its cgroups.

With a full cache in 256 MB and 1,500 clients that read nothing, the peak of resident memory and the sockets' queues together was, in one run each:

| each client asks for | 0.6.0 | now |
| --- | --- | --- |
| 300 KB | 462 MB | 224 MB |
| 400 times 1 KB | 604 MB | 226 MB |

**The fix uncovered an older fault.** Of 300 clients that read two replies of 200 KB after a pause, 106 to 181 were closed, and none on 0.6.0, whose kernel buffers took it all. The spool had room. Logging each eviction showed three causes:

| cause | cure |
| --- | --- |
| The last reply of a reader lay in the socket's own buffer, which could not be spooled | The socket gives back all but 1 KB. That rest keeps it blocked, so nothing is read back from the disk until the client reads on. Under TLS the bytes are encrypted already, so they are taken from the inner socket, and go back to it |
| A piece with under 16 KB left to send kept its whole 200 KB, and was passed over | For a client that does not read, every piece is spooled |
| Shedding went on while spooled bytes were still being written, and while newly admitted replies filled the buffers. It then closed connections that held 3 KB | What is being written counts as gone. Those that hold little are closed only if they alone fill a quarter of the buffers, which takes about 1,300 in 256 MB |

Replies are also spooled after 0.2 s, not 1 s. By arithmetic, 12 MB a second would not have let 60 MB through within a read's deadline.

Queueing every long reply unless the budget is idle, and spooling all before shedding any, had been tried and did not cure it. Two other ways were not built. One buffer in place of two would add to the path of every small reply. Encrypting only as the socket drains would cost a system call for each record.

**Left.**
- Input is counted and not bounded, since a window cannot be taken back. Thousands of clients that all send more than the node takes can each hold 128 KB, or more if they were fast before.
- What is in flight is not counted, nor are the members' sockets.
- The sends of one turn may be made together, and pass the limit by what the client buffers hold. The first unit test showed that, with 12.8 MB against a limit of 2.
- Resident memory can still pass the flag when several large jobs peak at once.

**Tests.** `SocketMemory`, `Memory.ACrowdThatReadsLateGetsItsRepliesFromTheSpool`, and `tests/test_machine_limits.py`.
