# Cold reads on client threads

**The problem.** Every read that missed in the cache went to the loop, so mostly cold logins gained a quarter from four times the cores: 64 to 70 thousand a second on two, and 78 to 87 on eight.
The loop also shared its ring with the threads that submitted for it, and so could wait for the ring's lock. And at most 192 reads were under way, whatever the disk.

## What a disk read costs

A bare program read 2.5 KB at random through io_uring, from a virtual disk with one queue of 256 requests. The machine was busy. These are microseconds of processor time for each read, in two runs.

| reads at once, and in each submission | reads a second | `COOP_TASKRUN` | `DEFER_TASKRUN` with one issuer |
| --- | --- | --- | --- |
| 1, 1 | 11,000 | 33, 39 | 31, 32 |
| 4, 4 | 33,000 | 11.2, 10.7 | 10.0, 10.1 |
| 16, 16 | 64,000 | 5.1, 4.5 | 4.8, 4.0 |
| 128, 16 | 104,000 | 3.7, 4.0 | 3.8, 3.5 |
| 1,024, 16 | 115,000 | **19, 23** | 18, 22 |

So a submission and its wakeup cost about 30 µs, and a read 3. A node's 9 µs is what batches of four or five cost, and it has little above that floor. Only longer waits would make larger batches, so **we did not cut that figure.**
Deferred task work saves about 8%, by one call of `epoll_wait`. We left it, because a ring could then be ended only on its own thread.

**A wrong guess.** We meant to bound the reads at once by memory alone. But a read that finds the device's queue full goes to a thread of the kernel, at five times the cost (1.8 times on a quiet machine: 3.8 µs against 2.2).
So memory bounds what is asked for, and the rings together fill three quarters of the device's queue, whose size the kernel tells. On this disk that is 192 again. A disk with deeper queues gets up to 4,096, which we could not try.
A ring may always have an equal share, so no ring has to wake another.

## The thread's side

[The plan](snapshots-design.md#cold-records-and-the-stores-runs) had a cold read retain its snapshot. It need not: a plain read may run again on any later one. So a thread keeps only the records, each with the count of
finished writes to the store at which it missed. While that count stands, a newer version would still be in the cache, where the read looks first. When it moves, the read asks again, and after the third time it goes to the loop,
whose holds always get there. The cache takes offered records by the same rule.

| choice | instead of | why |
| --- | --- | --- |
| Records over 64 KB, errors and a full allowance go to the loop | handling them on threads | Fifteen threads could each hold a record of 10 MB. And only the loop can tell damage from a copy that has just been replaced |
| One allowance for all threads, which offers count against until the loop has taken them | a queue with its own bound | A loop that is behind then slows the cold reads, and memory stays bounded |
| Offers leave at most every 0.5 ms, and the last one stays at hand | one for each read | Each may wake the loop. A pipeline's read runs again just after its trial, before the cache has the record |
| A reader lends out its pinned buffer | copying into the caller's | It saves a copy, and 8 KB for each read that only waits |

## Measured

Row `cold8` on a quiet machine, runs of 5 s by turns, in thousands a second. Its disk gave a bare program 141,000 reads a second.

| | rate | read p50 and p99, ms | cores, and the loop's |
| --- | --- | --- | --- |
| connections on threads, each cold read moving its connection to the loop | 30, 31 | 16, 26 | 1.1, 1.0 |
| **threads read their own misses** | 121, 132, 137, 135 | 3.0-3.6, 7.6-8.5 | 5.6-6.4, 0.7-0.8 |
| the same without io_uring, by pools of threads, one run | 95 | 2.3, 14 | 6.7, 0.5 |
| the same without direct I/O, one run | 160 | 2.2, 6.2 | 7.6, 0.9 |

The first row is a state between two commits. Release 0.4.0 was not run on that machine.

The simulator finds the planted bug `threads-keep-old-runs` within 4 seeds. It did not find, in 100 s, a thread that ignores the count of writes, since a record must be changed, spilled and evicted within one wait. A unit test forces that.

## Without io_uring

Containers usually forbid io_uring and allow Linux AIO, so we built a reader that takes either, with the same batches. A read that would block, failed or came short was made again on the pool of threads.
**No gain has been shown.** In two rounds at an offered 25,000 a second, on a machine and disk that others had filled, io_uring reached 18.7 and 20.9 thousand on 0.7 cores, AIO 6.9 and 15.1 on 0.7, and the pool 19.4 and 27.0 on 1.2 to 1.9.
So the commit "Read through Linux AIO where io_uring is forbidden" was taken out in the next. It was never timed on a quiet machine.

**We tried it again** (573132b0), because that trial compared rates on a full disk, and what the pool costs is processor time. One node of two cores ran `game` on a million players in a closed loop, for 7 s after each start, by turns.
A seccomp filter forbade io_uring. The machine's load was 47 to 105, so the rates are rough.

| | thousands a second | µs of processor time an operation | with `--cold-share 0.8`: thousands | µs |
| --- | --- | --- | --- | --- |
| io_uring | 31.7, 24.9, 36.5 | 40, 47, 37 | 24.9, 41.3, 43.7 | 47, 31, 28 |
| **Linux AIO** | 20.3, 36.9, 34.5 | 51, 36, 38 | 35.0, 37.7, 38.2 | 34, 32, 36 |
| the pool of threads | 16.6, 27.5, 27.3 | 71, 51, 55 | 16.2, 21.2, 25.0 | 85, 63, 53 |

That looks like a real gain, but **it is out again** (10c83d5e). It also rewrote the io_uring reader, which the main job depends on, and neither was timed on a quiet machine.
And the outside check of passing read errors injects them into `pread`, which AIO does not call, so that check failed until AIO was forbidden in it too. To bring it back, time both readers, and inject errors into AIO itself.

## The board of 40 million

Row `ranks` makes 0.39 to 0.46 disk reads an operation. By our estimate no cache of this size makes under about 0.27: a sixth of the operations are pages at any depth, and a tenth of the others name a cold member.
We had guessed that reads were the cause. But on the quiet machine both cores were full at 36,500 a second, and of 54 µs an operation the sockets took 19, the cache 8, the trees 7 and disk reads 5.
An increment is run dry 1.9 times besides its real run. The row still misses its goal.
