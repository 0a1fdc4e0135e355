# One wrong clock expired every key with a deadline

Found by: the review of release 0.3.0 (by models), on the real system.

## How it showed

- The cases `consensus/machine-clock-jump`, `-one-down` and `-containers`: both clocks of a machine that runs a replica and a node jump an hour ahead, and
  1,000 of 1,000 keys set for 30 minutes are gone.
- The cases `rare/wrong-clocks-in-turn` and `rare/wrong-clock-before-restart`: one replica's clocks jump and are put right. Seconds later the leader's wall clock is wrong
  for a moment, with the same result. The recorded check met this once, as a leap of 52 s after a restart.

## Causes

**A machine had two votes.** The nodes' monotonic clocks together counted as one more replica. A node was meant to abstain if it shared a replica's host, but it
did not in the lobby; the count was of the nodes heard, which after a jump was the one that jumped; and a container has an address of its own.

**A mended clock went on voting.** A replica vouches by the later of its wall clock and its reckoning, which is log time carried on by the monotonic clock. After a
jump the reckoning had to be contradicted for 10 s before it was dropped, and the leader kept the last one that it had heard for 2 s more. It also kept the
last wall clock of a replica that had stopped for 2 s.

## Fix

**Nodes have no vote.** Their reckoning, its place in reports and `has_own_clock` are deleted.

| option | verdict |
| --- | --- |
| Abstain in the lobby too | Cures two of the three cases. Addresses do not identify a machine. |
| Count a majority of all members, or want all nodes to agree | Fails when one machine has two nodes of three, or the only one. |
| Tell machines apart by the kernel's boot id | Right for containers that share a kernel, wrong for those in small virtual machines on one host's clock. And it helps nobody in the usual layout of three machines with a replica and a node each: when one is down, there is no third voice. |
| **No vote, and wait when two replicas disagree** | Needs to know nothing of machines. See [two clocks that disagree](two-clocks-that-disagree.md). |

**A reckoning is checked at every barrier.** A word from the leader may be late by any amount, which is why contradicting one took 10 s. But the answer to a barrier says how late
it can have been *at most* when the question was asked, and that is proof however late it arrives. Followers already asked twice a second, and a jump fires that timer at
once. The leader checks its own at every round. A reckoning counts only for the message that it came with, and a reading that is over 200 ms old moves nothing.

## Tests

`Time.AMachineWithAReplicaAndEveryNodeHasOneVote` and `Time.AJumpThatWasPutRightDoesNotSecondTheNextWrongClock` in `src/log/replica/time_test.cc`, and
`Clocks.NorDoesTheLastWordOfAReplicaThatHasStopped`. In half of the simulator's seeds whose wrong clock is a replica's, some nodes now share it.

## Cost

Where nodes ran on machines of their own, they used to keep the cluster writing while one replica was down and another's clocks lost time, or came back wrong from a restart. Now writes wait.

## What is left

Two clocks that are wrong within 200 ms and a message's delay of each other count as wrong together. While a replica of 0.3.0 leads, it still counts the votes of nodes of that release.
