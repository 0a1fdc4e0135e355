# Writes behind a long one were late, or in doubt

[Large jobs](large-jobs.md) ran, but at a cost to other clients. The check of the promises found it. All figures here are single runs of one node of 256 MB, on three cores of a busy machine, with files in memory.

## In doubt behind it

A node kept writes out of the log only once an operation had held it up for 300 ms. Whatever it had sent until then lay behind that operation, and was in doubt if that ran for 1.8 s.

| Option | Verdict |
| --- | --- |
| Hold writes when the heavy write begins | Those already on their way still land behind it |
| Hold them from when the node says that it is ready | They would wait for seconds while another node reads cold records, or while a turn is kept for a client that has to send again |
| **A further word, `Halt`, which every node repeats** | Chosen, and the only one built. A node's earlier writes are ahead of its `Halt`, and so ahead of the heavy write |

It costs a heavy write two more trips through the log, and other writes wait that much longer. It begins with behaviour 5. The caller waits 250 ms at most, which is enough for any node whose trip through the log is shorter. That wait does not count against the heavy write's margin, or between regions it might never run.
A write that would have been answered after 1.5 to 1.8 s is now refused. `SlowCores.NoWriteIsLeftInDoubtBehindOneThatOutlastsItsDeadline` shows the fault.

## The pause at the commit

We had blamed installing the changes, and planned to do that in slices under an unpublished version. Timing the steps for 300,000 keys showed that to be a wrong guess:

| Step | ms |
| --- | --- |
| Evicting 57 MB to make room | 127 to 443 |
| Installing | 72 to 84 |
| Unpinning and shrinking | 17 to 24 |

Room is made before anything has changed, so it can pause with no new mechanism. It now goes a megabyte at a time, and only for records that have changed: a job that had been undone used to evict as much.
The longest wait of `INFO` in four such jobs fell from 0.27 to 0.61 s to 0.14 to 0.21 s (once 0.45 s, with other tests on the same cores), and from 0.19 to 0.04 s in one that was undone. Installing is still one turn, and grows with the keys.

## Long members

A union hashed and compared each member for nothing. Behaviour 5 charges for both, and a `SUNIONSTORE` that names a member of 1 MB 100,000 times ends after 0.36 s, where others had waited 1.2 to 2.0.
Eight other such loops reach the limit in 0.3 to 1.0 s. Scripts that repeat a `ZADD` or a `SET` of 1 MB take 2.0 and 2.4 s, which we did not trace.

## Smaller things

- A follower has to charge as the nodes do, so it also kept as many idle records as they. It now sends those to the overflow file by its own memory, and charges as if it had not.
- The parts of a node that had left stayed until another request came in parts. From behaviour 5 they go before the first operation after the members change.

## Review and fault tests

All of the above was taken out once, for want of fault tests. A review before it came back found three gaps:

- A client thread learns of a halt a moment after the node's loop, and the loop logged whatever the thread had accepted. On the heavy write's own node that put writes behind it. Admission now queues them.
- `CLIENT LIST` took any holding of writes for trouble, and left out other nodes' clients. That would have happened around every heavy write. It now waits up to 300 ms first.
- The new test of abandoned parts no longer checked that a live node's parts are *kept*, as the old one had. It does again, and replays from a checkpoint on either side of the change of members.

`heavy_write_faults_test.cc` kills, powers off, pauses or cuts off the sender, another node or the leader at twelve moments of a heavy write. `test_heavy_write_faults.py` kills or pauses real processes at eight, and runs heavy writes beside 0.4.0.
Neither found a fault. Writes cannot stay held, because each node ends its halt by its own clock after a second.
