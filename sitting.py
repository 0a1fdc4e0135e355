"""One sitting: `prepare` in the new checkout, then `run` in each checkout by turns."""
import json, math, os, re, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TOP = Path.cwd().parent
TOOLS = TOP / "candidate/tools"
sys.path.insert(0, str(TOOLS))
from scenarios import families

TINY = os.environ.get("TINY")
DATA, OUT = TOP / "data", TOP / "out"
OUT.mkdir(exist_ok=True)
OLD, NEW = TOP / "start/build/lockstep", TOP / "candidate/build/lockstep"
os.environ["PATH"] += f":{TOP}/valkey/bin"
ROWS = list(dict.fromkeys(arm.row for arm in families.ARMS))
DIGITS = "0123456789abcdefghijklmnopqrstuvwxyz"

def cores(first, last):
    return ",".join(str(20 + c % 4 if TINY else c) for c in range(first, last + 1))

def sh(command, log, limit):
    with open(OUT / log, "a") as out:
        return subprocess.run(f"timeout -k 70 {limit} {command}", shell=True, stdout=out, stderr=out).returncode

def together(*jobs):
    with ThreadPoolExecutor(1 if TINY else 8) as pool:
        list(pool.map(lambda job: job(), jobs))

def family_lanes(who, binary, tag, system, width):
    def lane(i, variant):
        a = i * width
        rows = f"{'GETBIT' if TINY else ''}, {variant}$"
        sh(f"taskset -c {cores(a + 2, a + width - 1)} python3 {TOOLS}/suite.py --dir {DATA}/{who}/f{i} --port {7400 + 10 * i} --binary {binary} --generator {NEW}"
           f" --cores {cores(a, a + width - 1)} --replica-cores 0 --retain 128mb families --rounds 1 --systems {system} --rows '{rows}' --results {OUT}/{tag}.{i}.jsonl", f"{tag}.families", 190)
    together(*(lambda i=i, v=v: lane(i, v) for i, v in enumerate(families.VARIANTS)))

def headline(who, binary, tag, first, last, port, args, limit=100, generator=NEW, under=""):
    seconds = 1 if TINY else 3
    return sh(f"{under} python3 {TOOLS}/headline.py --dir {DATA}/{who} --port {port} --binary {binary} --generator {generator} --cores {cores(first, last)} --seconds {seconds} {args}", f"{tag}.rows", limit)

def family_figures(tag):
    """Each rate as two digits of base 36: 100 ln(rate / 20)."""
    records = {r["row"]: r for path in OUT.glob(f"{tag}.*.jsonl") for r in map(json.loads, path.read_text().splitlines())}
    text, notes = "", []
    for i, row in enumerate(ROWS):
        r = records.get(row)
        if not r or "error" in r or r["wrong"]["count"]:
            text += "!!" if r else "--"
            notes += [f"{i}:{(r.get('error') or r['wrong']['examples'][0])[-50:]}"] if r else []
            continue
        n = min(round(100 * math.log(max(r["result"]["achieved_rate"], 20) / 20)), 1295)
        text += DIGITS[n // 36] + DIGITS[n % 36]
        notes += [f"{i}F{r['result']['failed']}"] if r["result"]["failed"] else []
    steal = max((r["usage"][0]["stolen"] for r in records.values() if "usage" in r), default=0)
    return f"{text} {' '.join(notes)[:110]} st{steal:.1%}"

def row_figures(tag, brief=False):
    out = []
    for line in (OUT / f"{tag}.rows").read_text().splitlines():
        if m := re.match(r"\w+ (\S+) ([\d.]+)k (ok|MISS)?.*?p50 (\S+) p99 (\S+) .*? ([\d.]+)us .*steal ([\d.]+)% gen \S+(.*)", line):
            name, rate, held, p50, p99, us, steal, rest = m.groups()
            more = [f"{held} {p50} {p99}"] if held else []
            more = [] if brief else more + [us + "u"]
            out.append(" ".join([name, rate, *more, *([f"s{steal}"] if float(steal) >= 1 else [])]) + rest[:24])
        else:
            out.append("?" + line[-60:])
    return ";".join(out)

def prepare():
    began = time.time()
    make = "make -s quick-build -C "
    if not TINY:
        assert sh(make + str(TOP / "start"), "build", 600) == 0
    load = "--seconds 1 --warm-up 0 --replica-cores 0"
    def board():
        status = headline("start", OLD, "board", 26, 31, 7340, f"{load} --node-cores 3 ranks", 540, OLD, f"taskset -c {cores(29, 31)}")
        (OUT / "notes").open("a").write(f"board {status} {time.time() - began:.0f}s;")
        if status == 0:
            (OUT / "board-loaded").touch()
    with ThreadPoolExecutor() as pool:
        boarding = pool.submit(board)
        players = pool.submit(headline, "start", OLD, "players", 14, 25, 7320, f"{load} logins", 300, OLD, f"taskset -c {cores(16, 25)}")
        if not TINY:
            sh(f"micromamba create -y -q -p {TOP}/valkey -c conda-forge valkey-server=9.1", "build", 100)
            assert sh("nice " + make + str(TOP / "candidate"), "build", 600) == 0
        players.result()
        family_lanes("valkey", NEW, "valkey", "valkey", 5)
        for i in range(1 if TINY else 3):
            many = "--system valkey --server-args '--io-threads 8'"
            together(lambda: headline("valkey", NEW, f"valkey{i}", 0, 7, 7300, "--system valkey two tls saves"),
                     lambda: headline("valkey2", NEW, f"valkey{i}", 8, 25, 7320, f"{many} eight cold"))
            headline("valkey", NEW, f"valkey{i}", 0, 25, 7300, f"{many} sixteen")
        boarding.result()
    sh(f"cp -a {DATA}/start {DATA}/candidate", "build", 200)
    os.sync()
    (OUT / "notes").open("a").write(f"prepared {time.time() - began:.0f}s")

def run():
    who = Path.cwd().name
    binary = OLD if who == "start" else NEW
    turn = len(list(OUT.glob(f"{who}?.families")))
    tag = f"{who}{turn}"
    family_lanes(who, binary, tag, "lockstep", 6)
    together(lambda: headline(who, binary, tag, 0, 15, 7300, "two"), lambda: headline(who, binary, tag, 16, 31, 7320, "port tls logins"))
    headline(who, binary, tag, 0, 31, 7320, "eight sixteen cold saves", 130)
    if (OUT / "board-loaded").exists():
        headline(who, binary, tag, 0, 31, 7340, "ranks" + ("" if TINY else " --warm-up 15 --seconds 5"), 70)
    text = f"{family_figures(tag)}\n{row_figures(tag)}\n"
    third = (len(ROWS) + 2) // 3 * 2
    if who == "start":
        text += "V " + row_figures(f"valkey{0 if TINY else turn}", True) + "\n" + (OUT / "notes").read_text()
    else:
        text += "V " + family_figures("valkey")[turn * third : (turn + 1) * third + (150 if turn == 2 else 0)]
    print(text[:1950])

try:
    {"prepare": prepare, "run": run}[sys.argv[1]]()
except AssertionError:
    sys.exit((OUT / "build").read_text()[-1500:])
