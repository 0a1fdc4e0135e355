# Client threads

## The problem

At 65,000 operations a second the loop of every node was 99.9% busy and [its helper](sockets.md) 26 to 75%. On eight cores a node did
twice what it did on two. The helper only made calls that the loop had queued, so every event, receive and read still passed the loop.

## Who owns a connection

| option | verdict |
| --- | --- |
| each thread owns some connections | on two cores the loop must own some too, and those wait behind every slice of apply while the other core idles |
| all threads alike, and whoever is free runs the loop under a lock | apply and its fibers would move between threads, past Lua's thread-local meter, and lose their processor cache |
| **nobody: one edge-triggered epoll, and whoever is free takes a ready connection** | chosen |

A thread receives up to 2 KB, answers the hot reads at its front, sends, and hands the rest to the loop. The loop takes connections too
when it has nothing else to do. One thread sleeps in epoll and the others are parked until it finds four connections ready: the
earlier trial with a sleeper for each core cost 29 µs a request at low load, against 12.

We first asked epoll again for a connection that was left half done. That is wrong: once the thread lets go, the loop may close the
descriptor and accept another under its number. Such connections now wait in a list.

## How readers get at the data

**Phases.** The loop holds a lock while it runs callbacks, and lets readers in between two operations. A reader then sees all of the
node's state standing still: lease, catalog, pauses, its own connection. It needs no copy of anything, and changes only a use count.

**Versions,** with readers running beside apply, would need a table that can be read while it changes, a copy of each page that is
written, and a second way to guard every connection. We built the half of it that phases cannot do without: a long write or read runs in
slices on a pinned state, on the loop. We did not build reads of a published version on other threads.

What we did compare is whether a reader waits for its phase. One node, data in memory, closed loop on 128 connections, thousands a second,
three runs each in turn on a machine that ran nothing else:

| | two cores | eight cores |
| --- | --- | --- |
| 0.2.0 | 110, 104, 92 | 166, 186, 200 |
| every reader spins up to 40 µs ("Keep reads out of the log, and answer hot ones on client threads") | 75, 77, 72 | 271, 244, 238 |
| **a lone reader never waits,** and gives its requests to the loop ("Let a lone client thread leave reads to a busy loop") | 115, 100, 82 | 247, 278, 215 |

The loop stands still for a phase. With one reader that takes as long as running the reads itself, so all of the spinning is lost.
With several it is shared.

On twelve machines, the spinning build was worse than 0.2.0 at 600,000 a second: none and 2 nodes were within the limits in two runs of 15 s
(the first just after a restart, the second not built by profile), against 4. That set was slow, at 22 to 35 µs an operation for 0.2.0.
Multiplexed, 792,000 offered gave 658,000, with the loop full at 1.15 cores. No machines could be had for the builds that followed.

### What versions could gain

A profile on eight cores, at 358,000 a second, bounds it. Of 7.4 cores, 4.5 went to `send`, at 12.5 µs a reply on loopback, and 0.8 to waiting for phases: 9% of each
client thread and a quarter of the loop. Readers that never waited could thus gain about 12%, before the cost of copying each page that is written. Twice Valkey's rate would need
15 µs for a whole operation, which sending and receiving already take. On two cores nobody waits for a phase. So we left it unbuilt; this is a bound, not a comparison.

## Two cores

With the thread receiving, a node at its share of twelve used a tenth more CPU than 0.2.0 with pools, and a fifth more with
multiplexing. Sleeping and waking had doubled: every write and cold read woke the thread and then the loop. So on two cores the loop
receives again, and the thread only sends and submits. One node of twelve in 256 MB, three runs each in turn:

| | the thread receives too | **it only sends** ("On two cores, let the client thread only send and submit") |
| --- | --- | --- |
| µs an operation at 50,000, multiplexed | 23.5, 23.6, 25.5 | 20.8, 20.8, 21.5 |
| the same, pooled | 34.2, 32.5, 34.4 | 31.7, 32.4, 32.9 |
| thousands achieved of 90 offered, pooled | 51, 68, 55 | 57, 50, 47 |

The last row may be a loss, though the ranges overlap. Either way, two cores work much as they did in 0.2.0.

## Wrong guesses

- That an operation takes 2 to 4 µs, so that a reader would wait for about one. On twelve machines that had lost their share of the
  last-level cache it takes 10, and spinning was 6 to 10% of a node's time: about what even sharing could gain.
- That balance was the limit on two cores. In a closed loop both of 0.2.0's threads were already full, four fifths in the kernel. Threads
  helped on eight cores, and left two about where they were. A node's rate rises only with less work for each operation.
- That a busy shared machine could tell these apart. The same program took 23 and then 45 µs an operation there.

## What it costs

A write, a cold read or any other command crosses from a thread to the loop, which is one more waking on an idle node.

[Threads that own their connections](connections-on-threads.md) have replaced this.
