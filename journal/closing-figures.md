# The closing figures of 0.7.0

**56,000 pooled operations a second kept every limit for ten minutes, in three runs of three.** The goal was 75,000. Multiplexed, 110,000 missed over ten minutes, and the goal was 150,000.
The gain over 0.6.0 is mostly in the tail: an operation takes about as much processor time as it did.
This is one node of twelve on one machine, set up as in [Where the time goes](where-the-time-goes.md), and not a cluster. There were three sittings, and the host was quiet in each.

## Ten minutes

*New* is "Mend a link of the changelog" (84c3c267), and *old* is cd7822db (0.6.0). Each is from its own `make build` and has its own data, and both ran under the new one's generator and rig.
No reply was wrong, no operation failed, and the generator kept up. The old program's runs are short, for lack of time.

```sh
twelve="tools/headline.py --binary PROGRAM --generator NEW --dir DIR --cores 0-31 twelve --verify-sample 20"
$twelve --rows p20 --warm-up 20 --seconds 3                # loads
$twelve --rows p56 --warm-up 40 --seconds 40               # old
$twelve --rows p56 --warm-up 40 --seconds 600 --explain    # new; and m110
```

Every run after the loads is below, in order. Latencies are read/write, in ms. Steal was 0.0% in each, and all 32 cores together waited for the host for at most 15 s in a run.

| program | row | for | limits | seconds that missed | median | p99 | p99.9 | cores | µs an operation | disk read, ms | MB/s written | peak MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| old | p56 | 40 s | **missed** | 24 | 0.663/5.76 | 22.5/34.3 | 59.4/69.6 | 1.90 | 33.9 | 0.19 | 25 | 232 |
| new | p56 | 600 s | held | 5 | 0.291/4.35 | 1.82/6.85 | 3.49/11 | 1.80 | 32.1 | 0.20 | 25 | 235 |
| old | p56 | 40 s | **missed** | 28 | 0.631/5.76 | 45.1/55.3 | 81.9/87 | 1.89 | 33.8 | 0.19 | 56 | 231 |
| new | p56 | 600 s | held | 2 | 0.295/4.35 | 1.82/6.72 | 3.2/10.1 | 1.80 | 32.1 | 0.21 | 27 | 233 |
| old | p56 | 40 s | **missed** | 16 | 0.375/4.8 | 42.5/58.9 | 133/143 | 1.84 | 32.8 | 0.18 | 26 | 234 |
| new | m110 | 600 s | **missed** | 24 | 4.99/5.89 | 12.8/13.8 | **221/229** | 1.72 | 15.7 | 0.34 | 46 | 237 |
| new | p56 | 600 s | held | 1 | 0.287/4.29 | 1.81/6.72 | 3.23/9.98 | 1.78 | 31.8 | 0.21 | 26 | 237 |

- **We chose 56,000 beforehand,** since 60,000 had held only in one run of 15 s. So it is a rate that holds, and may not be the highest.
- **Checkpoints no longer mark the seconds that miss.** One of the 179 seconds with a checkpoint missed, where 48 of 60 did on 0.6.0 at 50,000. The worst of all 1,800 seconds had p99s of 25/33 ms.
- **An earlier ten minutes at this rate [missed in 22 seconds](where-the-time-goes.md#the-ten-minutes-at-56000).** The host was busier then (46 s of waiting). We credit the host with the difference, and not the program.
- **Processor time is about 5% lower here,** by medians. But the runs differ in length, the old program had backlogs, and the pairs at 50,000 below overlap. We claim no gain.
- **Short runs misled us about 110,000 multiplexed.** It had held in six runs of six, of 20 to 25 s. Over ten minutes its p99 held, and its p99.9 passed the limit of 200 ms.
  The five worst seconds had p99s of 197 to 393 ms. In them a disk read took 0.58 to 0.89 ms, against the usual 0.34, and the node used only 1.6 to 1.9 cores. Eight of the nine seconds with a slow disk missed.
  That points at the disk and not the processor, though a backlog also deepens the disk's queue. We ran no lower rate for ten minutes.

## Against the baseline, by turns

[The baseline](baseline.md) (cdd0bf3) ran beside "List what is left of an export's faults" (bee6c4d4), which has the same source as the new program above. The row is `--rows p30 --warm-up 25 --seconds 20`.

| 30,000 pooled | limits | seconds of 20 that missed | read median, ms | read p99, ms | write p99, ms | operations that failed | µs an operation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the baseline | never held | 20, 20, 20 | 6,357, 178, 8,389 | **10,093, 6,488, 10,093** | **10,093, 6,554, 10,093** | **109,096,** 0, **181,954** | 47.6, 46.0, 53.2 |
| 0.7.0 | held each time | 0, 0, 0 | 0.19, 0.21, 0.20 | 1.4, 1.5, 1.5 | 5.1, 5.4, 5.3 | 0 | 44.2, 45.9, 44.8 |

No reply was wrong on either side. The baseline served about the offered rate, behind a backlog of seconds, so its latencies say only that 30,000 is at or past its limit. It held 10,000 in the 3 s that ended its load.
It used under 1.5 cores, and we did not trace what held it back. It once [kept the limits at 30,000](baseline.md#against-030), for 4 s.

Today's rig cannot load the baseline as it loads other builds. Through both nodes, the small one fell behind and answered `LOADING`. Through that node alone, it was killed for memory.
So we loaded it through that node alone, with `--no-cgroup`. Its timed runs were in the cgroup of 256 MB.

## Against 0.6.0, by turns

This was the first sitting. Here *new* is "Give the machine's units folders: run, admission, reads, once and skip" (a43a8d63). The method is the same, with runs of equal length.
The host took at most 0.1% of the node's cores, and all 32 cores together waited for it for 11 s in 20 minutes.
No reply was wrong, no operation failed, and the generator kept up. One player in 20 was read back after each run.

```sh
$twelve --rows p20 --warm-up 10 --seconds 3           # loads
$twelve --rows p50,m110 --warm-up 22 --seconds 20     # old, new, old, new, old, new
```

| clients | program | limits | seconds of 20 that missed | read p99, ms | write p99, ms | µs an operation |
| --- | --- | --- | --- | --- | --- | --- |
| 50,000 pooled | old | held once | 4, 10, 5 | **23, 20,** 4.9 | **35, 28,** 17 | 35.7, 36.5, 34.9 |
| | new | held each time | 0, 0, 0 | 1.8, 1.7, 1.7 | 6.5, 6.1, 6.0 | 35.3, 35.3, 35.0 |
| 110,000 multiplexed | old | never held | 17, 14, 7 | **92, 53, 46** | **96, 55, 47** | 16.6, 16.1, 15.9 |
| | new | held each time | 0, 1, 2 | 8.8, 10.8, 10.5 | 9.6, 11.6, 11.4 | 14.9, 16.2, 15.5 |

The tails' ranges are far apart, and those of processor time overlap, so we claim only the first.
The pairs are not quite alike: the new program had run at 30,000 just before each of its turns, though the members were restarted in between.
The short warm-up may also hurt the old program more. After 40 s of it, in [an earlier sitting](where-the-time-goes.md#after-the-speed-work-of-070), its read p99 at 50,000 was 2.8 and 3.1 ms on a quiet host, against the new one's 1.7 and 1.8.

## Latency against rate

[The plot](../docs/reference/latency.svg) has those pooled runs, and more from between the pairs. The rig's lines are kept in order, less the cores by thread:
[0.7.0](plots/closing/0.7.0.txt), [0.6.0](plots/closing/0.6.0.txt), [Valkey](plots/closing/valkey.txt) and [the prototype](plots/closing/prototype.txt).
Only the 3 s at 20,000 that end a load are left out, since the loads ran side by side. In those, the new program missed (15 and 24 ms) and the old one held.

```sh
$twelve --rows p30 --warm-up 20 --seconds 15            # new, three times
$twelve --rows p40,p56,p60 --warm-up 22 --seconds 15    # new; later p56,p65,p70; and p56 for the old
$twelve --rows p30,p40 --warm-up 15 --seconds 10        # old
$twelve --system valkey --rows p30,p40,p50,p56,p60,p65,p75 --seconds 8
$twelve --system prototype --prototype DIR --rows p30,p50,p60,p75,p90,p100,p110 --warm-up 8 --seconds 8

cd journal/plots/closing
../../../tools/plot.py load ../../../docs/reference/latency.svg "Lockstep 0.7.0=0.7.0.txt" "Lockstep 0.6.0=0.6.0.txt" \
  "Valkey 9.1, unsaved=valkey.txt" prototype=prototype.txt
```

- **The edge is the processor.** The new program held 60,000 on 1.87 cores, and missed 65,000 on 1.94. Each is one run of 15 s, and 60,000 has [missed three times of three](where-the-time-goes.md#after-lending-cores-and-fewer-merges) on a busier host.
- **The prototype is at least 1.8 times as fast.** It held 110,000 on 1.70 cores, and we tried nothing higher. At 60,000 it takes 22 µs an operation, and we take 31.
- **Its tail is also lower when there is time to spare:** a read p99 of 0.3 ms at 30,000, against our 1.4 to 1.5. The medians are 0.13 and 0.20. We did not find out what that one read in a hundred waits for.
- **Valkey held 40,000 and missed 50,000,** and served at most 62,000 to 65,000. It had its default of one thread, so it used only one of the two cores. It has [held 50,000](where-the-time-goes.md#the-time-beside-the-limit) under three generator threads, and here it had ten.
  With `--io-threads 2`, in the baseline's sitting, its read p99 was 0.46 ms at 40,000, 2.8 at 50,000 and 178 at 60,000. Offered 75,000 and 90,000, it served 65,000 on both cores.
