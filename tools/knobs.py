#!/usr/bin/env python3
"""EXPERIMENT: knobs.py 'FLAGS OF headline.py' WARM SECONDS SETTING...  The settings take shuffled turns within one run."""
import glob, mmap, os, random, re, shlex, statistics as st, struct, subprocess, sys, time
here = os.path.dirname(os.path.abspath(__file__))
KNOBS, COUNTS = [m.split(", ") for m in re.findall(r"enum \w+ \{ (.*) \}", open(here + "/../src/common/base/knobs.h").read())]
flags, warm, seconds, settings = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4:]
path = os.environ["LS_KNOBS"] = f"/dev/shm/knobs.{os.getpid()}"
with open(path, "wb") as f: f.write(bytes(32768))
f = open(path, "r+b"); m = mmap.mmap(f.fileno(), 0)
struct.pack_into("q", m, 63 * 8, int(os.environ.get("QUEUE", 40)))
ON, SETTLE = float(os.environ.get("ON", .1)), float(os.environ.get("SETTLE", .02))
def put(setting):
    given = dict((w.split("=") + ["1"])[:2] for w in setting.split(",") if w != "none")
    assert set(given) <= set(KNOBS), given
    for i, k in enumerate(KNOBS): struct.pack_into("q", m, 8 * i, int(given.get(k, 0)))
def read():
    rows = [struct.unpack_from("32q", m, 8 * (64 + 32 * r)) for r in range(20)]
    d = {c: sum(r[i] for r in rows[3:]) for i, c in enumerate(COUNTS)}
    d |= {f"{c}{t}": rows[t][i] for i, c in enumerate(COUNTS) for t in (0, 1)}
    return d | {"t": time.monotonic(), "cpu": sum(int(open(p).read().split()[0]) for p in tasks) / 1e3}
tasks = []
put(settings[0])
run = subprocess.Popen(shlex.split(flags) + ["--warm-up", "1", "--seconds", str(warm + seconds + 1)], stdout=subprocess.PIPE, text=True)
while read()["ops"] < 100 and run.poll() is None: time.sleep(.1)
time.sleep(warm)
for p in glob.glob("/proc/[0-9]*"):
    try:
        if b"node0" in open(p + "/cmdline", "rb").read() and path.encode() in open(p + "/environ", "rb").read():
            tasks = [t + "/schedstat" for t in glob.glob(p + "/task/*") if t.endswith(p[5:]) or open(t + "/comm").read().startswith("clients")]
    except OSError: pass
got = {s: [] for s in settings}
end = time.monotonic() + seconds - len(settings) * (ON + SETTLE)
while time.monotonic() < end and run.poll() is None:
    for s in random.sample(settings, len(settings)):
        put(s); time.sleep(SETTLE); a = read(); time.sleep(ON); b = read()
        got[s].append({k: b[k] - a[k] for k in a})
put(settings[0])
print(run.communicate()[0].strip()[-int(os.environ.get("TAIL", 190)):]); os.remove(path)
print(f"n={len(got[s])} k/s+-se us r,w_ms late% idle0,1 turns0,1/ms loop% subm/ms")
for s, slots in got.items():
    slots = [d for d in slots if d["ops"] and d["wops"]]
    def mid(g):
        v = sorted(map(g, slots)); return st.mean(v[len(v) // 6: len(v) - len(v) // 6])
    n = lambda d: d["ops"] + d["wops"]
    rate = lambda d: n(d) / d["t"] / 1e3
    ms = lambda k: mid(lambda d: d[k] / d["t"] / 1e3)
    print(f"{s} {mid(rate):.1f}+-{st.stdev(map(rate, slots)) / len(slots) ** .5:.1f} {mid(lambda d: d['cpu'] / n(d)):.1f} {mid(lambda d: d['rus'] / d['ops'] / 1e3):.2f},{mid(lambda d: d['wus'] / d['wops'] / 1e3):.1f}"
          f" {100 * sum(d['slow'] + d['drops'] for d in slots) / sum(n(d) + d['drops'] for d in slots):.1f} {ms('idle0') / 10:.0f},{ms('idle1') / 10:.0f} {ms('turns0'):.1f},{ms('turns1'):.1f}"
          f" {mid(lambda d: 100 * d['sends0'] / (d['sends0'] + d['sends1'])):.0f} {ms('submits0'):.1f},{ms('submits1'):.1f}")
print("per ms:", *(f"{k}={ms(k + '0'):.1f},{ms(k + '1'):.1f}" for k in ("sleeps", "bells", "timers", "dreads", "moved")))
