#!/usr/bin/env python3
"""lab.py TURN_MS SECONDS 'common;name:a=1,b=2;...' COMMAND...: runs the command with src/common/io/lab.h's trace on,
and sums up the last SECONDS of load. With `-` for the command, it sums up the trace in $LAB_FILE again."""

import array, fcntl, os, re, statistics, subprocess, sys, threading
from collections import defaultdict
from pathlib import Path

header = (Path(__file__).parent.parent / "src/common/io/lab.h").read_text()
names = lambda enum: re.findall(r"\w+", re.search(rf"enum {enum} {{(.*?)}}", header, re.S)[1])
KNOBS, COUNTS = names("Knob")[:-1], names("Count")[:-2]
DEFAULTS = dict(zip(KNOBS, re.findall(r"\d+", re.search(r"kDefaults = {(.*?)}", header)[1])))
turn_ms, seconds, spec, *command = sys.argv[1:]
common, *settings = spec.split(";")
parse = lambda text: dict(each.split("=") for each in text.split(",") if each)
path = os.environ.get("LAB_FILE", f"/dev/shm/lab-{os.getpid()}")
if command != ["-"]:
    os.mkfifo(path + ".pipe")
    pipe = os.open(path + ".pipe", os.O_RDWR)
    fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, 1 << 20)
    with open(path, "wb") as out:
        cat = subprocess.Popen(["taskset", "-c", "31", "cat"], stdin=pipe, stdout=out)
    table = " ".join(" ".join((DEFAULTS | parse(common) | parse(each)).values()) for each in settings)
    subprocess.run(command, env=os.environ | {"LAB": path + ".pipe", "LAB_TURN": turn_ms, "LAB_SETTINGS": table})
    cat.kill()
    os.unlink(path + ".pipe")
data = array.array("I", Path(path).read_bytes())
if "LAB_FILE" not in os.environ:
    os.unlink(path)
N, MAXES = len(COUNTS), [COUNTS.index(n) for n in ("disk_max", "turn_max", "g_lag", "lateness")]
buckets = defaultdict(lambda: [[0] * N for _ in range(3)])
setting_of = {}
for at in range(0, len(data) - 63, 64):
    r = data[at : at + N]
    old = buckets[r[0]][r[1]]
    new = [a + b for a, b in zip(old, r)]
    for i in MAXES:
        new[i] = max(old[i], r[i])
    buckets[r[0]][r[1]] = new
    setting_of[r[0]] = r[2]
last = max(b for b in buckets if buckets[b][2][COUNTS.index("g_due")]) - 40
span = range(last - int(seconds) * 200, last)


class Sum:
    def __init__(self, some):
        self.ms = 5 * len(some) or 1
        rows = [[buckets[b][role] for b in some] for role in range(3)]
        self.L, self.C, self.G = (dict(zip(COUNTS, map(sum, zip(*each)))) for each in rows)
        self.top = {COUNTS[i]: [max(r[i] for r in each) for each in rows] for i in MAXES}
        G = self.G
        self.ops = G["g_reads"] + G["g_writes"] or 1
        self.rate = self.ops / self.ms
        self.bad = 100 * (G["g_late"] + G["g_drop"]) / (G["g_due"] or 1)
        self.bg = (self.L["all_cpu"] - self.L["cpu"] - self.C["cpu"]) / self.ms / 1000
        self.us = (self.L["cpu"] + self.C["cpu"]) / self.ops
        self.idle = (self.L["idle"] + self.C["idle"]) / self.ms / 1000

    def brief(self):
        G, L = self.G, self.L
        return (f"bad {self.bad:.1f}% full {100 * per(G, 'g_full', 'g_due'):.0f}% r{per(G, 'g_read_us', 'g_reads'):.0f} w{per(G, 'g_write_us', 'g_writes'):.0f}"
                f"({per(L, 'write_log', 'writes'):.0f}+{per(L, 'write_apply', 'writes'):.0f}) {self.us:.1f}us bg{self.bg:.2f} idle{self.idle:.2f}")

    def thread(self, T):
        share = lambda n: f"{n.removeprefix('t_')}{T[n] / self.ms / 10:.0f}"
        often = lambda n: f"{n}{T[n] / self.ms:.1f}"
        return " ".join([*map(share, "cpu idle t_events t_posted t_alarms t_apply t_prompt t_send apply_wait".split()), "/ms",
            *map(often, "turns sleeps sends batches wakes disk_n submits apply_waits lent late_stints".split()),
            f"us/send{per(T, 't_send', 'sends'):.1f} gath{per(T, 'reply_wait', 'sends'):.0f} disk{per(T, 'disk_held', 'disk_n'):.0f}+{per(T, 'disk_took', 'disk_n'):.0f} mail{per(T, 'mail_wait', 'mail_n'):.0f}"])


def per(T, a, b):
    return T[a] / (T[b] or 1)


length = int(turn_ms) // 5
skip = min(length // 5, 40)
detail = os.environ.get("LAB_DETAIL", "0").split(",")
for number, name in enumerate(settings):
    turns = [range(t + skip, t + length) for t in span if t % length == 0 and t + length <= last and setting_of.get(t + length // 2) == number]
    whole = Sum([b for turn in turns for b in turn])
    windows = [Sum(turn[at : at + 4]) for turn in turns for at in range(0, len(turn) - 3, 4)]
    each = [Sum(turn) for turn in turns]
    rates = sorted(w.rate for w in windows)
    error = lambda values: statistics.stdev(values) / len(values) ** 0.5 if len(values) > 1 else 0
    print(f"{name or '-'}: {whole.rate:.1f}±{error([t.rate for t in each]):.1f}k q5,50={rates[len(rates) // 20]:.0f},{rates[len(rates) // 2]:.0f} {whole.brief()} ±{error([t.bad for t in each]):.1f}% late{statistics.mean(w.top['lateness'][0] for w in windows):.0f}")
    if str(number) not in detail:
        continue
    print(" L", whole.thread(whole.L))
    print(" C", whole.thread(whole.C))
    lost = lambda w: 2 - w.idle - (w.L["cpu"] + w.C["cpu"]) / w.ms / 1000 - w.bg
    kinds = {"gen": lambda w: w.top["g_lag"][2] > 3000, "turn": lambda w: max(w.top["turn_max"][:2]) > 4000, "disk": lambda w: max(w.top["disk_max"]) > 4000,
             "log": lambda w: per(w.L, "write_log", "writes") > 5000, "bg.3": lambda w: w.bg > 0.3, "bg.15": lambda w: w.bg > 0.15, "bg.05": lambda w: w.bg > 0.05, "calm": lambda w: True}
    groups = defaultdict(list)
    for w in windows:
        groups[next(k for k, holds in kinds.items() if holds(w))].append(w)
    mean = statistics.mean
    print(" share,rate,bad,us:", " ".join(f"{k} {100 * len(g) / len(windows):.0f}%,{mean(w.rate for w in g):.0f},{mean(w.bad for w in g):.1f},{mean(w.us for w in g):.1f}" for k in kinds if (g := groups[k])))
