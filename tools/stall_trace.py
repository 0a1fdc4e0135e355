#!/usr/bin/env python3
"""TEMPORARY. stall_trace.py DIR SECONDS: what late entries waited for, in the last seconds of a trace."""
import struct, sys
from collections import Counter, defaultdict
from itertools import accumulate
from pathlib import Path
N = "turn entry arrive pump wait congested held read fwrite fread sync remove batch full submit merge room stored fit own".split()
def load(p):
    d = defaultdict(list)
    raw = p.read_bytes()
    for end, us, k, th, a, b in struct.iter_unpack("<qIHHII", raw[: len(raw) // 24 * 24]):
        d[N[k]].append((end - us, end, us, th, a, b))
    return d
nodes = [d for d in map(load, sorted(Path(sys.argv[1]).iterdir(), key=lambda p: int(p.name))) if len(d["entry"]) > 3000][-2:]
S = int(sys.argv[2])
def q(v, f): return sorted(v)[int(len(v) * f)] / 1e3 if v else 0
def dist(v): return f"{q(v,.5):.1f}/{q(v,.99):.1f}/{max(v,default=0)/1e3:.0f}"
for n, d in enumerate(nodes):
    per = Counter()
    for p, e in zip(d["entry"], d["entry"][1:]): per[e[1] // 10**6] += e[5] - p[5]
    usual = sorted(per.values())[len(per) // 2]
    t1 = max(s for s, c in per.items() if c > usual * .8) * 10**6
    t0 = t1 - S * 10**6
    d = defaultdict(list, {k: [e for e in v if t0 <= e[1] < t1] for k, v in d.items()})
    lag = [e[2] for e in d["entry"]]
    held = " ".join(f"held{w} {len(v)}x {sum(v)/1e3:.0f}ms" for w in (1, 2, 3) if (v := [e[2] for e in d["held"] if e[4] == w]))
    print(f"n{n} lag {dist(lag)} arrive {dist([e[2] for e in d['arrive']])} {held} cong {len(d['congested'])}x {sum(e[2] for e in d['congested'])/1e3:.0f}ms pump {sum(e[2] for e in d['pump'])/S/1e4:.0f}%")
    if n: break
    G = 50
    size = (t1 - t0) // G + 1
    def mask(v):
        m = bytearray(size)
        for e in v:
            i, j = max(0, (e[0] - t0) // G), (e[1] - t0) // G
            m[i:j] = b"\1" * (j - i)
        return m
    M = {k: mask(d[k]) for k in "pump wait congested fwrite fread sync remove read".split()}
    M["wait"] = bytes(w and not p for w, p in zip(M["wait"], M["pump"]))
    M["ckpt"] = mask(e for e in d["batch"] if e[5]); M["spill"] = mask(e for e in d["batch"] if not e[5])
    M["long"] = mask(e for e in d["turn"] if e[3] == 0 and e[2] > 5000)
    C = {k: [0, *accumulate(m)] for k, m in M.items()}
    def share(a, b): 
        i, j = max(0, (a - t0) // G), (b - t0) // G
        return {k: c[j] - c[i] for k, c in C.items()}, max(j - i, 1)
    def show(s, n): return " ".join(f"{k[:5]}{100*v/n:.0f}" for k, v in s.items() if v > n * .02)
    print("all:", show(*share(t0, t1 - 1)))
    arrived = {e[4]: e[1] for e in d["arrive"]}
    late = [e for e in d["entry"] if e[2] > 15000 and e[4] in arrived]
    tot, cnt, pre = Counter(), 0, 0
    for e in late:
        s, k = share(arrived[e[4]], e[1]); tot.update(s); cnt += k; pre += (arrived[e[4]] - e[0]) // G
    if late: print(f"late {100*len(late)/len(lag):.1f}% pre-arrival {100*pre/(pre+cnt):.0f}%:", show(tot, cnt))
    eps = []
    for e in late:
        if eps and e[0] < eps[-1][-1][1]: eps[-1].append(e)
        else: eps.append([e])
    for ep in sorted(eps, key=len)[::-1][: int(sys.argv[3]) if len(sys.argv) > 3 else 3]:
        top = max(ep, key=lambda e: e[2]); a = ep[0][0]
        print(f" @{(a-t0)/1e6:.2f} {(ep[-1][1]-a)/1e3:.0f}ms top{top[2]/1e3:.0f} rise:", show(*share(a, top[1])))
    print("episodes", len(eps), "| ms", " ".join(f"{k} {len(d[k])}x {dist([e[2] for e in d[k]])}" for k in "wait read fwrite fread sync remove submit fit full".split() if d[k]))
    for name, v in (("loop", [e for e in d["turn"] if e[3] == 0 and e[2] > 5000]), ("others", [e for e in d["turn"] if e[3] and e[2] > 5000])):
        if v: print(f"{name} turns>5ms {len(v)}x {dist([e[2] for e in v])} cpu{100*sum(e[4] for e in v)/sum(e[2] for e in v):.0f}% phase{dict(Counter(e[5] for e in v))}")
    mb = lambda v: f"{sum(e[4] for e in v)/S/1e6:.1f}"
    print(f"MB/s items ckpt {mb(e for e in d['batch'] if e[5])} spill {mb(e for e in d['batch'] if not e[5])} stored {mb(d['stored'])} ({len(d['stored'])}x) wrote {mb(d['fwrite'])} read {mb(d['fread'])} runs {q([e[5] for e in d['stored']],.5)*1e3:.0f} max-unsaved {q([e[5] for e in d['room']],.5)/1e3:.0f} cache {q([e[2] for e in d['room']],.5):.0f}")
    print("merges", " ".join(f"{e[4]}>{e[5]}" for e in d["merge"][-10:]))
