# The history run with `--full` was never full

Found by: an engineer (a model) who was making or reviewing the fixes since 0.3.0.

## How it showed

`--full --players 5000` on a `--disk` of 128mb passed, and its summary had not one `OOM` among 36,593 calls.

## The cause

The filler took any failure for a full cluster, also a killed or loading node. It then paused and deleted two pieces, so under faults it hardly gained. Nothing checked that it had got there.

## The fix

It frees room only after an `OOM`, and the faults begin only once it has met one. The same run then had 5,348 appends refused as full and 3,241 taken, and no violation.

## The runs

On three cores, beside compilers. None had a violation.

| flags | calls | slowest recovery |
| --- | --- | --- |
| `--seed 31 --cores 2 --players 40000 --cgroup-mb 128 --node-flags "--memory 128mb --disk 700mb"` | 61,791 | 7.9 s |
| `--seed 33 --wrong-clock` | 50,238 | 1.9 s |
| `--rounds 1 --seed 43 --wrong-clock` | 93,031 | 2.2 s |
| `--rounds 1 --seed 41 --cores 2 --players 20000 --cgroup-mb 64 --node-flags "--memory 64mb --disk 400mb"` | 113,946 | 6.4 s |
| `--seed 32 --players 5000 --full --node-flags "--memory 64mb --disk 128mb"` | 41,788 | 1.2 s |
| the same with `--rounds 1 --seed 42` | 111,043 | 2.1 s |
