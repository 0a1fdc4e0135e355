# Splitting the connection

**The problem.** `Connection` had 54 fields and about 1,400 lines in four files, and any of them could touch any field. It could be tested only through a whole server. Trial reads need a queue of parsed requests, each with its own state,
and client threads need to own a connection's socket.

| class | its one job | tested |
| --- | --- | --- |
| `ReplyBuffer` | the order and the place of all that is to be sent: socket, queue, spool, drafts, late pushes | alone, on a fake socket |
| `BufferAccount` | what the connection is charged, and whether it has stalled | alone |
| `ReplyClock` | from when its deadlines run | alone |
| `PendingRequest` | the state of the request that is first. A queue of these is the next step | with the pipeline |
| `Pipeline` | requests from their bytes to their replies. It has no socket, and asks its connection four questions | through a server on a fake backend |
| `Connection` | when to read, run and close | likewise |

`BufferPool` is the part of `ClientMemory` that needs no `Clients`, which is what lets the first two stand alone.

**`Connection` derives from `Pipeline`.** As a member it would need some thirty forwarding methods, or a change to every command's handler. Its fields are private either way.

**What is not parted yet.** `Pipeline` still reaches the backend, the tracker and the counters through `Clients`, and hands its `Connection` to the commands. So it cannot be built without a server, nor leave the loop's thread.
