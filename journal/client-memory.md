# Memory for 10,000 clients

## The problem

24 MB must serve 10,000 connections, which is 2.4 KB each, and yet let a 10 MB value in and out.

## What was chosen

An idle connection holds no buffer. A busy one may hold four times what is free of half the budget, which is the dynamic
threshold of shared-memory switches. A fixed share is either too small for one client or too large for many; with this one,
a lone client gets about 9 MB and any number of them leave room for a newcomer. The socket is told how much to read, so the
rest stays in the kernel and the client is slowed before anything is refused.

Half-received requests could deadlock, each waiting for the others' memory. One at a time is favoured and reads to its end.

A read's size is known only once its reply exists. If that does not fit it is dropped and made again later, which wastes a
copy but needs nothing from the commands.

Stopping to read as soon as replies back up is the textbook answer, and it hangs redis-py, which sends a whole pipeline before it
reads. So a connection with unsent replies goes on reading, within its allowance.

## What failed

- The favoured request at first also waited when the budget was used up. The paused ones had used it up, and all timed out.
- It then gave up its turn once it was whole. Every test passed, on an empty node or a fake log that was never busy. With a full
  cache and 20 clients writing 10 MB values, whole requests waited for room in the log, `mem_clients_normal` reached 190 MB,
  and the node was killed in its cgroup. Before I looked at that figure I had blamed the copies on the way through the log.
  The turn now lasts until the request has run, and under the same load that figure was about 21 MB.
- The node sizes its cache by resident memory, which leaves out sockets: 10,000 of them took 14 MB of the cgroup in the kernel,
  and their first kilobytes arrive faster than the node measures. The server now reports those, and room for large values, as
  they grow. With 150,000 players loaded, 10,000 half-sent requests and then those 20 clients, the cgroup's peak was 226-227 MB in
  five runs and 249 MB in the sixth.

## What cannot be asked for again

A read's reply can be made again. A published message and a write's reply cannot, and both were lost to the budget.

**Messages.** Each subscriber got its own copy, so a message of 7 MB closed the fourth of six healthy subscribers. Raising the
budget only moves the number. Making apply wait for subscribers would let one slow reader stop a node. A message is now kept
once, and a connection that is over 16 KB behind holds pointers, from which it feeds its socket a piece at a time. A subscriber
with a request of its own in the log still gets a copy, since the message must wait behind that reply.

**Replies to writes.** Clients that never read could fill the budget, and a worker's `LPOP` of 2 KB then got an error in place of
its job. Such a reply may now overdraw by a quarter, and a small one always goes to a client that reads. Several pops of megabytes at one
moment still passed the overdraft, which the [spool](#the-spool) mends.

**Gaps.** A node that copied a peer went on with its subscribers, who never learned of what they had missed. Redis loses messages only
with the connection, and applications resynchronise on that, so the node now closes them. The simulator and the history test
had an excuse for such gaps; both lost it.

## The spool

Two faults had one cause: replies that must exist, and no memory for them. Pops of some megabytes lost their elements, and a pipeline of 100,000
commands with replies of 1 KB from redis-py was closed after 10 s.

| option | why not |
| --- | --- |
| borrow from the cache | 100 MB would empty it for everyone, and 200 MB still fails |
| bounce a write whose reply has no room | every node would have to build the reply to learn its size, and a pipeline is not helped |
| make apply wait for clients | one slow reader stops the node |
| **put unsent replies in a file** | chosen |

Apply waits for the spool's disk, never for a client. A pipeline's replies go there only on evidence of a deadlock: the node has stopped reading, the socket holds
more, and the client has taken nothing for a sweep. Otherwise `GET big`, a hundred times and never read, would write a gigabyte. The file is direct, since the page cache counts against `--memory`.

100,000 commands of 1 KB from redis-py, with the data on a disk in memory, one run each: `SET` 2.5 s, `GET` 1.2, both by turns 2.3, `ECHO` 2.1, `GETSET` 2.9.
