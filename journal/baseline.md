# The baseline

The baseline is commit `cdd0bf3`, the first version that ran the main job from start to finish. It stores its data in
RocksDB. It is "Add lockstep node, and salvage intact files before a repair" (`d4f0e0b`) plus one line from "Stop RocksDB
from reserving 35 GB for its log", without which each node's unused write-ahead log filled the disk. That puts it just off
`main`, which had moved to our own store by the time of the fix.

## How it was measured

One virtual machine with 32 AMD EPYC cores and one disk, **shared with builds and other benchmarks throughout** (load average
45 to 65). Three nodes on 2 cores each, three log replicas on 1 core each and the generator on 3, all at raised priority;
each member in a 256 MB cgroup; 1 million players, which took 142 s to load and 2.4 GB on each node.

```sh
tools/standin.py --dir DIR --binary BASELINE --cores 20-31 --replica-cores 1 [--at 15:kill-leader] -- --rate 60000 --seconds 600
```

## It runs the job, and every copy agrees

All at 60,000 operations a second.

| run | operations | failed | longest write pause | read back afterwards | digests | killed for memory |
| --- | --- | --- | --- | --- | --- | --- |
| 10 minutes | 35,994,374 | 0 | 697 ms | 2.4 million keys, right | agree | none; peak RSS 232 MB |
| leader killed, back after 5 s | 2,400,775 | 0 | 12 ms | 0.3 million, right | agree | none |
| all six killed, started after 2 s | 2,699,107 | 382, in flight at the kill | 4.4 s | all 27 million, right; gems conserved | agree | none |

After the last kill, all nodes served 2.6 s after they were started.

## Speed

**The 10-minute run did not hold the latency limits:** read p99 was 52 ms and write p99 72 ms. The median tenth of a second
had 2.3 ms and 6.1 ms, and 76% of them were within the limits. How much of the tail is the baseline's own cannot be told on
this machine, where the generator itself started operations 3 ms late at p99. A search at ordinary priority confirmed
20,885 a second, with the nodes at under half a core; its steps passed and failed with the machine's load more than with the rate.

Closed loops suffer less from that. Three nodes together made 206,867 a second. One server on the same 2 cores, 128
connections, no pipelining, 8 s after 8 s of warm-up from a cold start, alternately three times:

| `game` | operations a second | read p99 |
| --- | --- | --- |
| Lockstep, one node of the three, 256 MB | 60,228, 63,461, 52,301 | 4.8-6.2 ms |
| Kvrocks 2.14, 256 MB, synced | 234, 386, 238 | 4-6 s |
| the same without ranks and deep pages, for which it scans | 8,757, 10,736, 7,588 | 180-260 ms |
| Valkey 9.1, 2 I/O threads, 4 GB, nothing saved | 97,187, 115,206, 108,423 | 1.7-12 ms |

At 60,000 a second a node used 0.78 of a core: 0.51 on its main thread, 0.23 on RocksDB's reader threads and 0.03 on
compaction, with 60% of it all in the kernel.

## What it showed

- Under the bulk load, nodes fell far enough behind to leave `serving` for up to 0.35 s, three times in all.
- RSS reached 251 MB of the 256 just after loading. That is too little headroom.
- A thread for each waiting disk read costs almost a third of a node's CPU.

## Against 0.3.0

On a fresh machine the baseline builds only if CMake is given LLVM 19's `llvm-ar` and `llvm-ranlib`. In its checkout:

```sh
make packages
cmake --preset release -DCMAKE_AR=/usr/bin/llvm-ar-19 -DCMAKE_RANLIB=/usr/bin/llvm-ranlib-19 \
  -DCMAKE_{C,CXX}_COMPILER_AR=/usr/bin/llvm-ar-19 -DCMAKE_{C,CXX}_COMPILER_RANLIB=/usr/bin/llvm-ranlib-19
make build
```

The commands and machine are [the manual's](../docs/reference/performance.md), with `--rows p30 --binary BASELINE --generator build/lockstep`. The baseline ran once,
for 4 s, beside 0.3.0's three runs.

| one node of twelve at 30,000 a second | baseline | 0.3.0 |
| --- | --- | --- |
| read p99, ms | 4.9 | 1.2, 1.1, 1.5 |
| write p99 | 12.5 | 3.1, 3.0, 4.4 |
| µs of processor time an operation | 53 | 40, 37, 42 |

It kept the limits there, as it had not in two earlier runs, and we do not know why. Those were by `tools/standin.py`, with the second node on one core:
one beside an earlier build of 0.3.0, and one before on a like machine (in brackets).

| | baseline | the earlier build |
| --- | --- | --- |
| closed loop, 2 cores, data in memory: thousands a second | 57 (58) | 123, 106, 104 |
| one node of twelve at 30,000 a second: read p99, ms | 188 (54) | 1.1, 1.1, 1.3 |
| write p99 | 205 (73) | 2.8, 2.9, 3.5 |
| µs of processor time an operation | 46 (61) | 36, 37, 39 |
| peak RSS in 256 MB | 251 (251) | 228 at most |
| loading 300,000 players, s | 24 (26) | 15 |
