# The closing figures of 0.7.0

**0.7.0 has a far shorter tail than 0.6.0, and takes the same processor time for a pooled operation.** The goals of 75,000 pooled and 150,000 multiplexed operations a second are not met.
This is one node of twelve on one machine, set up as in [Where the time goes](where-the-time-goes.md), and not a cluster.

## Against 0.6.0, by turns

*Old* is cd7822db (0.6.0). *New* is "Give the machine's units folders: run, admission, reads, once and skip" (a43a8d63). Each is from its own `make build` and has its own data, and both ran under the new one's generator and rig.
The host was quiet: it took at most 0.1% of the node's cores, and all 32 cores together waited for it for 11 s in 20 minutes.
No reply was wrong, no operation failed, and the generator kept up. One player in 20 was read back after each run.

```sh
twelve="tools/headline.py --binary PROGRAM --generator NEW --dir DIR --cores 0-31 twelve --verify-sample 20"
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
- **Valkey held 40,000 and missed 50,000,** and served at most 62,000 to 65,000. It had its default of one thread, so it used only one of the two cores; we did not try `--io-threads 2`. It has [held 50,000](where-the-time-goes.md#the-time-beside-the-limit) under three generator threads, and here it had ten.
