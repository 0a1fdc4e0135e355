#!/usr/bin/env python3
"""What one request costs a data node, in counts that are the same on a busy machine. It needs no cluster.

  ninja -C build/dev request_bench && tools/counts.py [--cases get,other-set] [--batches 1]

Further flags go to request_bench. Each row's profile is left beside the program, for callgrind_annotate.
"""
import argparse
import json
import os
import re
import shutil
import subprocess
from pathlib import Path
from typing import Any

# The same on every machine: bytes, ways and bytes in a line.
CACHES = ["--I1=32768,8,64", "--D1=32768,8,64", "--LL=1048576,16,64"]
COLUMNS = {
    "Ir": ("instructions", ",.0f"),
    "I1mr": ("code misses", ",.0f"),
    "D1m": ("data misses", ",.0f"),
    "allocations": ("allocations", ".2f"),
    "clock_reads": ("clock reads", ".2f"),
    "disk_reads": ("disk reads", ".2f"),
    "turns": ("turns", ".2f"),
    "ns": ("ns", ",.0f"),
}


def run_natively(command: list[str]) -> dict[str, dict[str, Any]]:
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    return {row["name"]: row for row in map(json.loads, output.splitlines())}


def run_under_callgrind(command: list[str], folder: Path) -> dict[str, dict[str, int]]:
    """Returns each row's totals, and leaves its profile in the folder under its name."""
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir()
    stripped = folder / "request_bench"
    subprocess.run(["objcopy", "--strip-debug", command[0], stripped], check=True)  # valgrind cannot read DWARF 5
    callgrind = ["valgrind", "-q", "--tool=callgrind", "--cache-sim=yes", *CACHES, "--instr-atstart=no"]
    callgrind += ["--collect-atstart=no", f"--callgrind-out-file={folder}/dump.%p"]
    jobs = ["--jobs", str(len(os.sched_getaffinity(0)))]
    subprocess.run([*callgrind, stripped, *command[1:], *jobs], check=True, stdout=subprocess.DEVNULL)
    totals = {}
    for dump in folder.glob("dump.*"):
        fields = dict(re.findall(r"^(desc: Trigger|events|totals): (.*)$", dump.read_text(), re.MULTILINE))
        if name := fields.get("desc: Trigger", "").partition("Client Request: ")[2]:
            totals[name] = dict(zip(fields["events"].split(), map(int, fields["totals"].split())))
            dump.rename(folder / name)
        else:
            dump.unlink()
    return totals


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bench", type=Path, default=Path("build/dev/request_bench"))
    parser.add_argument("--requests", type=int, default=1024, help="in each row")
    options, more = parser.parse_known_args()
    command = [str(options.bench), "--requests", str(options.requests), *more]
    rows = run_natively(command)
    folder = options.bench.parent / "counts"
    totals = run_under_callgrind(command, folder)

    print(f"| {'case':18} | batch |", " | ".join(f"{title:>6}" for title, _ in COLUMNS.values()), "|")
    print("| --- " * (len(COLUMNS) + 2) + "|")
    for name, row in rows.items():
        row |= {event: total / options.requests for event, total in totals[name].items()}
        row["D1m"] = row["D1mr"] + row["D1mw"]
        case, batch = name.split(".")
        cells = (f"{row[key]:{max(len(title), 6)}{form}}" for key, (title, form) in COLUMNS.items())
        print(f"| {case:18} | {batch:>5} |", " | ".join(cells), "|")
    print(f"\nBy function: callgrind_annotate [--inclusive=yes] {folder}/CASE.BATCH")


if __name__ == "__main__":
    main()
