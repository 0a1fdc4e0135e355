#!/usr/bin/env python3
"""EXPERIMENT: stalls.py 'COMMAND' WARM SECONDS SETTING  What goes on just before requests come late, in steps of 5 ms."""
import bisect, collections, glob, mmap, os, re, shlex, struct, subprocess, sys, time
here = os.path.dirname(os.path.abspath(__file__))
KNOBS, COUNTS = [m.split(", ") for m in re.findall(r"enum \w+ \{ (.*) \}", open(here + "/../src/common/base/knobs.h").read())]
flags, warm, seconds, setting = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
path = os.environ["LS_KNOBS"] = f"/dev/shm/knobs.{os.getpid()}"
with open(path, "wb") as f: f.write(bytes(32768))
f = open(path, "r+b"); m = mmap.mmap(f.fileno(), 0)
for k, v in ((w.split("=") + ["1"])[:2] for w in setting.split(",") if w != "none"): struct.pack_into("q", m, 8 * KNOBS.index(k), int(v))
at = lambda c, r: 8 * (64 + 32 * r + COUNTS.index(c))
run = subprocess.Popen(shlex.split(flags) + ["--warm-up", str(warm), "--seconds", str(seconds + 1)], stdout=subprocess.PIPE, text=True)
while struct.unpack_from("q", m, at("ops", 3))[0] < 100 and run.poll() is None: time.sleep(.1)
time.sleep(3)
for p in glob.glob("/proc/[0-9]*"):
    try:
        if b"node0" in open(p + "/cmdline", "rb").read() and path.encode() in open(p + "/environ", "rb").read():
            pid = p[6:]; tids = [pid] + [t.split("/")[-1] for t in glob.glob(p + "/task/*") if open(t + "/comm").read().startswith("clients")]
    except OSError: pass
stats = [os.open(f"/proc/{pid}/task/{t}/schedstat", os.O_RDONLY) for t in tids]
perf = subprocess.Popen(f"perf record -q -F 2000 -k CLOCK_MONOTONIC -o {path}.perf -p {pid} sleep {warm + seconds - 3}".split())
time.sleep(warm - 3)
raw, end = [], time.monotonic() + seconds
while (t := time.monotonic()) < end:
    raw.append((t, m[512:512 + 256 * 14], [os.pread(s, 99, 0) for s in stats]))
    for r in (0, 1): struct.pack_into("q", m, at("longest", r), 0)
    time.sleep(.0049)
print(run.communicate()[0].strip()[-200:]); perf.wait()
def parse(t, b, ss):
    rows = [struct.unpack_from("32q", b, 256 * r) for r in range(14)]
    d = {c: sum(r[i] for r in rows[3:]) for i, c in enumerate(COUNTS)} | {f"{c}{t}": rows[t][i] for i, c in enumerate(COUNTS) for t in (0, 1)}
    return d | {"t": t} | {f"wait{i}": int(s.split()[1]) / 1e3 for i, s in enumerate(ss)}
W = [parse(*r) for r in raw]
samples = []
for line in subprocess.run(f"perf script -i {path}.perf -F comm,tid,time,ip,sym".split(), capture_output=True, text=True, errors="replace").stdout.splitlines():
    if g := re.match(r"\s*(.*?)\s+(\d+)\s+([\d.]+):\s+\w+ (.*)", line):
        samples.append((float(g[3]), "L" if g[2] == pid else "C" if g[2] in tids else g[1].replace("store-", ""), re.sub(r"<.*|\(anonymous namespace\)::", "", g[4]).split("::")[-1][:16]))
samples.sort(); os.remove(path); os.remove(path + ".perf")
between = lambda a, b: samples[bisect.bisect(samples, (a,)):bisect.bisect(samples, (b,))]
episodes = []
for i in range(5, len(W)):
    if n := W[i]["slow"] - W[i - 1]["slow"]:
        if episodes and i - episodes[-1][1] < 8: episodes[-1][1:] = i, episodes[-1][2] + n
        else: episodes.append([i, i, n])
def show(a, b):
    x, y = W[a], W[b]; d = {k: y[k] - x[k] for k in x}; ms = d["t"] * 1e3
    others = collections.Counter(s[1] for s in between(x["t"], y["t"]) if s[1] not in "LC")
    return (f"{(d['ops'] + d['wops']) / ms:.0f}k w{d['wus'] / max(d['wops'], 1) / 1e3:.0f} ap{d['applied0'] / ms:.0f} q{max(w['waits0'] for w in W[a:b + 1])} i{d['idle0'] / ms / 10:.0f},{d['idle1'] / ms / 10:.0f} rq{d['wait0'] / ms / 10:.0f},{d['wait1'] / ms / 10:.0f}"
            f" T{max(w['longest0'] for w in W[a + 1:b + 1]) / 1e3:.0f},{max(w['longest1'] for w in W[a + 1:b + 1]) / 1e3:.0f} d{d['dus0'] / max(d['ddone0'], 1) / 1e3:.1f} " + ",".join(f"{k[:5]}{50 * v / ms:.0f}" for k, v in others.most_common(2)))
print(len(episodes), "episodes, late", sum(e[2] for e in episodes), "all:", show(0, len(W) - 1))
for a, b, n in sorted(sorted(episodes, key=lambda e: -e[2])[:int(os.environ.get("TOP", 11))]):
    top = collections.Counter(s[2] for s in between(W[a - 3]["t"], W[a]["t"]) if s[1] == "L").most_common(1)
    print(f"{W[a]['t'] - W[0]['t']:.1f}s {n} {(W[b]['t'] - W[a - 1]['t']) * 1e3:.0f}ms", show(a - 3, a), *(f"{k}={v}" for k, v in top if v > 4), "|", show(a - 1, b))
