# A node that was frozen with its clocks gave stale reads

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

A node's virtual machine is paused for a minute, and its clocks stand still. When it runs again it answers plain reads from its old copy, for up to 1.85 s.
It did so even after it had heard from the log that a minute had passed, and even if the hypervisor had put its wall clock right.

## Cause

The lease was measured by the monotonic clock alone.

## No complete fix

Take any node that sometimes answers a read without hearing from another member after that read arrived, and a run in which it does. In a second run, freeze its
machine just before the read arrives. The others acknowledge a write, as they must with one node away, and 3 s later the machine thaws, with their packets still to be sent again. The node's
memory, clocks and sockets are the same in both runs, so it gives the same answer, which is now stale.

So only a node that asks for every read is safe, and that is a strict read. Plain reads would cost a round trip through the leader, and wait out every failover: there would be no session mode, which the
interface makes the default. The remedy exists, and needs no change of code: the `--strict-listen` port.

| what a thawed node might see | verdict |
| --- | --- |
| Entries or a hang-up in its sockets | Its kernel was frozen too and took no packet. Peers send again with a backoff of seconds, so a new client comes first |
| The wall clock, if the hypervisor or a time daemon steps it | Used |
| The time in the first entry or barrier that arrives | Used |
| A parent that has hung up | Every failover looks like that, and reads must go on through one |
| The client's TCP timestamps | A new connection begins at a random one |
| The hardware clock, or a paravirtual one | Needs privileges and a system call for each read, and a hypervisor may stop those too |
| A gap in its own running | There is none on any clock that it has |

## Fix, of all the rest

A lease now ends by whichever of three clocks says so first: the monotonic clock, the wall clock since the barrier was asked for, or log time since that barrier. What the wall clock has gained on
the monotonic one also counts as doubt about deadlines, so that a key does not come back after a shorter freeze.

## Tests

`WrongClocks.AFrozenNodeWhoseWallClockIsPutRightGivesNoStaleRead` and `Lease.EndsBy...`. `WrongClocks.KnownLimitOneWhoseClocksAllStoodStill...` shows the limit in every run.
It replaces a test of real processes, in which the read raced with the entries, since a stopped process's kernel goes on receiving.

The simulator freezes nodes again. If the wall clock is kept right it excuses nothing. Otherwise it counts the 2 s of a plain read, and only of that, in the time in which the node's clocks ran.

## Cost

A node whose wall clock is set forward by over 1.6 s refuses commands until its next barrier, which is at most 250 ms away. One more reading of a clock for each read.
