# A witness's promise has to outlast its process

**The decision: sync the promise before testifying, and let a restart skip admission only if a note outside the directory shows that the directory still has it.**

## The problem

Leader A and follower B are cut off together. B is replaced at its address, by D, while it still runs. C and D recover with every node as a witness. A and B are still a trusted majority of the old epoch, and can commit.
All that keeps a node from serving under them is its promise to ignore that epoch, and that was in memory. A node that crashed, and then reached only A, took over its own seat with no admission.
[It lost an acknowledged write](bugs/node-joins-a-deposed-leader.md).

The reason for skipping admission was that the earlier start has ended, and so cannot testify for a log that lacks the new one. It overlooked that the earlier start may have testified already.
Neither model could see that: with one process for each address, a recovery's voters leave the old leader no majority.

## The model

`dev/models/recovery.cc` now has a second process at one address, and nodes that restart with or without their promise. With 3 replicas, 2 nodes, 3 entries and 1 restart:

| rule | states | outcome |
| --- | --- | --- |
| the promise is in memory | 1.1 million | broken in 7 steps, the story above |
| it is on disk, and nothing else changes | 1.2 million | broken in 7 steps, by a directory that goes back in place |
| it is on disk, and a directory that lacks it has to be admitted | 14.2 million | holds |

## A directory that goes back in place

It keeps its inode, so it passes for the same directory. The same goes for one that is emptied.

| option | verdict |
| --- | --- |
| Admit every restart | Safe, and the simplest. But with a replica down, nodes that all crash, or a cluster's only node, would wait for that replica |
| Admit a restart once half of the members have restarted too | One of them is intact if only a minority goes back. It does nothing for one or two nodes, and the last node of three would wait. Not built |
| Put the inode or the change time of the promise's file into the directory's identity | Sees `cp` and `rsync`, but not a file system's snapshot. It is a guess |
| Keep the promise itself in `/dev/shm` | Emptying a directory would no longer give a fresh node |
| **Note it in `/dev/shm`, beside a random salt for the directory's identity** | Chosen. The salt changes if the note is missing or ahead of the directory, and the log then sees a stranger. No message or rule of the log changes, so it holds beside replicas of 0.6.0 |

The note lasts as long as the right to skip admission does, which is until the machine restarts. The price is that a crashed node in a new container has to be admitted, like one whose machine has crashed.

## Every way to forget the promise, or never to make it

| way | what stops it |
| --- | --- |
| a crash, a power cut, or joining again after being dropped | the file |
| a clean stop before the new epoch is in a checkpoint; the farewell then admits the next start | the file. A node that has said farewell does not testify, even if its write ends afterwards |
| a crash before it has saved its cluster's id | the file names the cluster, and applies once the node has chosen that one |
| the directory goes back, is emptied, or has a damaged file | a new salt, and the farewell is ignored. An older farewell names a start that no longer has the seat |
| a copy, a new machine, or a new address | admission, as before. It takes a member that has seen the registration, and all of those have promised |
| it was dropped, or is new, and so was never asked | admission too |
| the recovery needed no witnesses | every replica's address voted, so the old leader has no majority unless most addresses have two processes |
| the write fails or hangs | no testimony. The summons is repeated every 100 ms, and the write with it |

The write has a thread of its own, since the node's other file work can take seconds. It adds two syncs to a recovery with witnesses, and nothing to a replica's rejoining.

## A promise that nobody else remembers

A restart used to clear a promise that was above the log's epoch. That state needs the replicas which raised the epoch to be lost or to go back, but it would now last for ever.
So a leader that hears of such a promise enters that epoch and steps down. It does so only for a node whose entries it holds, so that a node from a history that was given up cannot stop the cluster.

## What is left

- If C, too, returns to A and B on an old or empty disk, the three are a whole earlier copy of the cluster. They admit a node that has promised nothing, since every replica stores its registration.
  The model leaves that out, by counting an address with two processes as one that has gone back.
- `recover` asks no witness, so it brings no promise.
- A node of 0.6.0 saves none.
