# A stopping node took a steady reader for a stuck one

Found by: a tester of the server (a model), as a gap in [waiting for slow readers](stopping-node-drops-a-slow-reader.md). A client that read 10 or 30 KB/s lost about 196 of 200 replies to writes.

**Cause.** The node gave up after 4 s without progress. It counted only bytes handed to the kernel, which takes more only once a good part of its buffer has left. TCP also reopens a receive window only in steps, of 100 KB or more by the tester's estimate.

**Fix.** A stopping node also counts bytes that leave the kernel's buffer, and gives up after 20 s. The longer time alone still lost the reader of 10 KB/s. A node cannot see a client's reads between those steps, so some bound has to stay. This one leaves time for the checkpoint within the 60 s of the systemd unit.

**Test.** `Memory.AStoppingNodeWaitsForASlowReadersWindowToOpen` shows the time. The kernel's buffer has no test.

**Cost.** A client that has written and never reads delays a stop by up to 20 s, where it was 8 s.
