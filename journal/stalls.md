# Stalls: the tail belonged to the background

## The problem

Three nodes on one machine, a third of the operations writes, passed at 200,000 a second for a few seconds and failed over
a minute, with a read p99 of 37 to 278 ms. The median was fine and the cores were not full. With 128 connections and no
pipelining, any pause of the writes soon takes every connection, and reads then wait as long as writes.

We had blamed checkpoints. A build that traced every long turn of the loop, slow disk read and slow sync showed four causes.
The largest was not on our list.

| cause | how it showed | cure | commit |
| --- | --- | --- | --- |
| **Removing a file** | Unlinking 64 MB stalled the whole disk for 4 to 20 ms while it trimmed: the log's syncs and all cold reads. Writing over a file cost others 0.5 ms at most | Tables that are no longer needed are kept as *spares* and written over. All are of one size, so that any fits | de5c692 |
| Merges in bursts | A checkpoint's debt was paid within a second, at 150 MB/s | It is paid over the 10 s until the next. The pace rises smoothly with garbage and runs, where it had been two steps | de5c692 |
| A background thread on the second core | It ran for its whole time slice, while the helper that sends replies waited. A low priority does not shorten a slice | While the loop is busy, a job works for 250 µs and rests for 500 | 8a1bcc6 |
| The allocator's purge | 1 to 3.7 ms on the loop, many times a second | A small excess is left alone ([memory.md](memory.md)) | 8a1bcc6 |

| one run each, 90 to 100 s with merges | read p99 | write p99 |
| --- | --- | --- |
| 200,000 a second, before | 37 to 278 ms | |
| after | 0.73 ms | 3.0 ms |
| 250,000, after | 1.04 ms | 3.5 ms |
| 300,000, after | failed: the backlog of the cold start never cleared | |

That machine's cores were the quickest that we had. On a slower, quiet one, three alternating runs of a minute at 140,000 gave a read
p99 of 1.3 to 1.5 ms against 5.4 to 18 for 0.1.0. The rate at which it saturates did not rise, and past that rate the new build's
backlog was no shorter.

Spares cost disk: up to a minute's writes, and never past 1.75 times the live data. They are removed when writes stop.

## What failed

**A gentle checkpoint was worse than a quick one.** A record that changes while its checkpoint is being written is held twice.
Written at a third of a core, a checkpoint gathered so many such copies that after half a second it had to be hurried, and
throughput fell by 30 to 50% meanwhile. But the records that were first to change after the last checkpoint are the hottest,
and the list of changes is already in that order. So a checkpoint is written in parts, an eighth, an eighth, a quarter and a
half, and the hottest are released first (6bc0e13). The parts are ordinary spills, so the format did not change.

**Short runs.** Our earlier figures came from runs of seconds. Those held few merges, so they removed few files.
