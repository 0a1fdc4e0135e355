#!/usr/bin/env python3
"""An experiment: runs headline.py while the node's settings take shuffled turns of 10 s, and says what came before each
stretch of slow reads. Figures add up over the runs that share STATE.

usage: tail_trace.py STATE SETTING,SETTING,... EVEN_MERGES HEADLINE_FLAGS...
"""
import array, collections, mmap, os, pickle, random, statistics, subprocess, sys, time

# completions, slices, replay limit, budget, KB of a disk turn, smooth lateness, us of a queue
SETTINGS = {"none": (0,0,0,0,0,0,0), "small": (1,1,1,0,0,0,0), "cpu": (0,0,0,1,0,0,0), "disk": (0,0,0,0,256,0,0),
            "late": (0,0,0,0,0,1,0), "queue": (0,0,0,0,0,0,2000), "all": (1,1,1,1,256,1,2000), "all-q": (1,1,1,1,256,1,0),
            "all+idle": (1,1,1,1,256,1,0), "all128": (1,1,1,1,128,1,2000), "all-s": (1,0,1,1,256,1,2000), "all-d": (1,1,1,1,0,1,2000)}
READ_EDGES = [0,.5,.75,1,1.5,2,2.5,3,4,5,7,10,20,50,100]
WRITE_EDGES = [0,6,7,8,9,10,12,15,20,50,100]
PATH = "/dev/shm/lockstep-tail-trace"
TURN = int(os.environ.get("TURN", 1000))
state, names, even = sys.argv[1], sys.argv[2].split(","), int(sys.argv[3])
random.shuffle(names)
with open(PATH, "w+b") as f:
    f.write(bytes(256 + 65536 * 192)); f.flush()
    cells = memoryview(mmap.mmap(f.fileno(), 0)).cast("I")
def choose(name): cells[:9] = array.array("I", (*SETTINGS[name][:7], name == "all+idle", even))
def bucket(at): return cells[64 + at % 65536 * 48:][:48]
def now(): return int(time.clock_gettime(time.CLOCK_BOOTTIME) * 100)
choose(names[0])
run = subprocess.Popen([os.path.dirname(__file__) + "/headline.py", *sys.argv[4:], "--seconds", str(len(names) * TURN // 100 + 1)])
while run.poll() is None and not any(bucket(now() - 5)[20:34]): time.sleep(0.01)
began = now()
for index, name in enumerate(names):
    choose(name)
    while run.poll() is None and now() < began + (index + 1) * TURN: time.sleep(0.01)
run.wait()
os.unlink(PATH)
fresh = [(name, even, [list(bucket(began + index * TURN + at)) for at in range(TURN)]) for index, name in enumerate(names)]
turns = (pickle.load(open(state, "rb")) if os.path.exists(state) else []) + fresh
pickle.dump(turns, open(state, "wb"))

def total(buckets, a, z): return [sum(b[i] for b in buckets) for i in range(a, z)]
def p99(bands, edges):
    left = sum(bands) * .99
    for i, n in enumerate(bands):
        if n and left <= n: return edges[i] + (edges[i + 1] - edges[i]) * left / n
        left -= n
    return 100
def row(title, some):
    buckets = [b for _, _, each in some for b in each]
    if not buckets: return
    seconds = [buckets[at:at + 100] for at in range(0, len(buckets), 100)]
    r = [p99(total(s, 20, 34), READ_EDGES) for s in seconds]; w = [p99(total(s, 36, 46), WRITE_EDGES) for s in seconds]
    each = " ".join(f"{p99(total(t, 20, 34), READ_EDGES):.1f}" for _, _, t in some) if len(some) <= 8 else ""
    print(f"{title} miss {sum(a > 5 or b > 20 for a, b in zip(r, w))}/{len(r)} r {statistics.median(r):.1f},{sorted(r)[len(r) * 9 // 10]:.1f}"
          f" w {statistics.median(w):.0f} bg {sum(total(buckets, 0, 3)) / len(r) / 1e6:.2f} [{each}]")
FLAGS = {"ckpt": lambda b: b[14], "write": lambda b: b[0] > 200, "merge": lambda b: b[1] > 200, "audit": lambda b: b[2] > 200,
         "late": lambda b: b[8] > 50, "sync": lambda b: b[6] > 2000, "rm": lambda b: b[7], "held": lambda b: b[13],
         "io": lambda b: sum(b[3:6]) > 3000, "cold": lambda b: b[9] > 4000, "turn": lambda b: max(b[10:12]) > 4000,
         "off": lambda b: b[12] > 2500, "slowW": lambda b: sum(b[44:46]) > 5}
def episodes(buckets):
    at = 2
    while at < len(buckets):
        if sum(buckets[at][29:34]) < 10: at += 1; continue
        end = at
        while any(sum(b[29:34]) >= 10 for b in buckets[end + 1:end + 4]): end += 1
        yield sum(total(buckets[at:end + 1], 29, 34)), end + 1 - at, [max(c) for c in zip(*buckets[at - 1:at + 2])]
        at = end + 1
def causes(title, some):
    found = [e for _, _, t in some for e in episodes(t) if e[0] >= 100]
    threes = [[max(c) for c in zip(*t[at:at + 3])] for _, _, t in some for at in range(0, len(t), 3)]
    if found: print(f"{title} {len(found)} onsets, % with/usual:", *(f"{n} {100 * sum(bool(f(e[2])) for e in found) // len(found)}/{100 * sum(bool(f(b)) for b in threes) // len(threes)}" for n, f in FLAGS.items()))
for name in SETTINGS: row(name, [t for t in turns if t[0] == name])
for value in (0, 1): row(f"even={value}", [t for t in turns if t[1] == value])
causes("no disk turns", [t for t in turns if not SETTINGS[t[0]][4]]); causes("all", [t for t in turns if t[0].startswith("all")])
worst = sorted(((e, name) for name, _, t in fresh for e in episodes(t)), reverse=True)
for (count, length, b), name in worst[:2] + [each for each in worst[2:] if each[1].startswith("all")][:3]:
    ms = lambda *at: "/".join(f"{b[i] / 1e3:.0f}" for i in at)
    print(f"{name} {count} {length}0ms cpu{ms(0,1,2)} io{ms(3,4,5)} sy{ms(6)} rm{ms(7)} L{b[8]} cold{ms(9)} turn{ms(10,11)} off{ms(12)} ck{b[14]} h{b[13]}")
