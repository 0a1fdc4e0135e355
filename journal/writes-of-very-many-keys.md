# A script could change only 300,000 keys in 256 MB

**Packing is not in the program.** It is 66db51b4, with the fix df6f6675, and 65c421de takes it out. A tester made copies diverge through it within minutes, on a path that none of its tests took.
With the fix, 313 random jobs equalled Valkey's. But twice the keys is too small a gain for that risk, and for 30 to 50% more time on smaller jobs. The change to `XAUTOCLAIM` stays.

[Large jobs](large-jobs.md) sent a long write's values to the disk, but not its notes. Each changed key kept a slot, a pin, an entry, a change, an undo and two items: about 300 bytes. The limit of 96 MB then ended a script at 320,000 keys.

**The roofline.** A key of 13 bytes with a number for its value needs about 21 bytes. Valkey took 62 MB for a million.

## Options

| Option | Verdict |
| --- | --- |
| Charge less | No. 300,000 keys already took an empty node from 13 to 147 MB |
| Shrink each of the notes | Not built. By our count it saves 40 bytes of 300 |
| Move the notes to the disk too | Not built. It alone has no ceiling, but each scan, rollback and second use of a key would read the file, and events and old versions would still grow with the keys |
| **Pack the notes of records that have long been idle** | Chosen |

A packed record takes 32 bytes besides its name and a short value. Its undo stays in place and points to it, so savepoints work as before. Its table is in the order of hashes, so a scan can merge it in.
Packing begins at one open record for each kilobyte of the limit, about 100,000. Smaller jobs are charged as before. If very many changes are packed, the commit sends them through the overflow file, since the cache would need another 125 bytes for each.
A changed key is now charged about 130 bytes, which covers its undo, its event and its commit.

## Measured

Single runs of one node of 256 MB, on one core of a very busy machine, where Valkey took 2.2 s for 600,000 `SET`s in a script. The times are the processor time of the node's loop, with the preflight.

| Job | Before | After |
| --- | --- | --- |
| 300,000 `SET`s | 1.9 s, peak 147 MB | 2.5 s, 118 MB |
| 300,000 `INCR`s | 2.3 s, 158 MB | 3.5 s, 139 MB |
| 200,000 `APPEND`s to 100 bytes | 1.9 s, 177 MB | 2.6 s, 156 MB |
| 580,000 `SET`s beside a full cache | too much work | 8.8 s, 237 MB |
| 570,000 `INCR`s of partly cold keys, in a cgroup | too much work | 9.4 s, 244 MB |

So a job of 200,000 to 300,000 keys pays 30 to 50% more time, for twice the reach. We chose reach, because a refused job never completes.
The commit is still one turn of the loop. Reads waited up to 0.2 s for it at 300,000 keys, and 0.35 to 0.6 s at 580,000.

## Wrong guesses

- **The records were not all that grew.** With packing alone a full node peaked at 250 to 252 MB. The table of the events' strings doubled to 25 MB unannounced. It now holds pointers, and the peak is 237.
- **Cheap reads were a mistake.** At 60 bytes each, a script could read 1.1 million cold keys. Its footprint lists only 8 MB of names, and it held up other writes for about 20 s. A record that is only read now costs about what it did before.
- **A packed record's note of its original is not always knowledge.** A preflight that explores takes cold keys for absent. When it opened such a record again, it told the cache that the key was absent for certain, and the write itself then lost the value on that node.
  The tests played logs, which have no preflights. Wide random scripts, compared with Valkey on real nodes, showed it within seconds. A cold run now makes no such claim.

## `XAUTOCLAIM`

It searched the stream's tree six times for each entry, and ran out of units between 200,000 and 300,000. It now searches three times, and takes entries off their former consumers' lists as ranges.
A script can claim 400,000 with `JUSTID`. With two fields to an entry it can claim 250,000 but not 300,000, whose Lua tables alone come to about 90 MB by our count. Valkey's process grew to 181 MB for that, and took twice as long as for the 600,000 `SET`s.

## Left

A transaction may have 524,288 arguments in 256 MB, which is 174,000 `SET`s. It is held whole, several times over, so packing does not help it.
A follower with `--memory 64mb` peaks at 44 MB for a write of 80 MB, but at 75 MB for one of 300,000 keys.
