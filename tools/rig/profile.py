"""Sums up a `perf record -g` file, by thread and by stage. Kernel time goes by the kind of call."""

import re
import subprocess
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

# The first that matches a call chain names it. One io_uring_enter does many of these, so its own name says little.
KERNEL_WORK = {
    "disk": re.compile(r"io_read|io_write|iomap|blk_|nvme|virtblk|ext4|xfs|fsync"),
    "send": re.compile(r"sendmsg|sendto|tcp_write|io_send"),
    "recv": re.compile(r"recvmsg|recvfrom|io_recv|sock_read"),
    "sched": re.compile(r"schedule|futex|eventfd|try_to_wake"),
    "fault": re.compile(r"page_fault"),
}
SYSTEM_CALL = re.compile(r"sys_(?!call)(\w+)")
KERNEL_ADDRESS = re.compile(r"ffff[0-9a-f]{12}")
LEAST_THREAD_SHARE = 0.02
THREADS_SHOWN = 4  # of one name

# By a function's namespace, so inlined code counts for its caller. The rest is mostly copying and allocating.
NAMESPACE = re.compile(r"lockstep::(\w+)::")
STAGES = {
    "requests": ("resp", "server"),
    "commands": ("commands", "keyspace", "types", "tree", "streams", "script"),
    "apply": ("machine", "node"),
    "cache": ("cache",),
    "loop+log": ("io", "feed", "wire"),
    "disk-reads": ("store",),
}
KERNEL_STAGES = {"K:disk": "disk-reads", "K:send": "sockets", "K:recv": "sockets", "K:sched": "scheduler"}
SERVING_THREADS = ("loop", "clients", "store-read")  # the others write checkpoints and merge


class Sample(NamedTuple):
    thread: str
    place: str
    stage: str


def _kernel_work(chain: str) -> str:
    for name, pattern in KERNEL_WORK.items():
        if pattern.search(chain):
            return name
    call = SYSTEM_CALL.search(chain)
    return call[1] if call else "other"


def _short_name(symbol: str) -> str:
    """The class and function, without namespaces, template arguments or the suffixes of clones."""
    name, nested = symbol.replace("(anonymous namespace)::", ""), 1
    while nested:
        name, nested = re.subn(r"<[^<>]*>|\([^()]*\)", "", name)
    parts = name.partition(".")[0].split("::")
    return ":".join(part.strip("_") for part in parts[-2:] if part != "lockstep")


def _stage(thread: str, place: str, symbol: str) -> str:
    if not thread.startswith(SERVING_THREADS):
        return "background"
    if place.startswith("K:"):
        return KERNEL_STAGES.get(place, "other-kernel")
    namespace = NAMESPACE.search(symbol)
    return next((stage for stage, names in STAGES.items() if namespace and namespace[1] in names), "libraries")


def read_samples(path: Path, pid: int) -> list[Sample]:
    command = ["perf", "script", "-i", str(path), "-F", "comm,tid,ip,sym"]
    text = subprocess.run(command, capture_output=True, errors="replace", check=True).stdout
    samples = []
    for sample in filter(str.strip, text.split("\n\n")):
        head, *lines = sample.strip().splitlines()
        name, tid = head.rsplit(None, 1)
        frames = [line.strip().partition(" ") for line in lines] or [("", "", "[unknown]")]
        kernel = " ".join(symbol for address, _, symbol in frames if KERNEL_ADDRESS.fullmatch(address))
        place = f"K:{_kernel_work(kernel)}" if kernel else _short_name(frames[0][2])
        thread = "loop" if int(tid) == pid else f"{name} {tid}"
        samples.append(Sample(thread, place, _stage(thread, place, frames[0][2])))
    return samples


def by_stage(samples: list[Sample], cost_us: float) -> str:
    """Each stage's part of what an operation costs."""
    stages = Counter(sample.stage for sample in samples).most_common()
    return "  us: " + " ".join(f"{stage}={cost_us * count / len(samples):.1f}" for stage, count in stages)


def by_thread(samples: list[Sample], cores: float, entries: int) -> list[str]:
    """A line for each name of thread: their parts of the process's `cores`, then percentages of their time."""
    threads: dict[str, Counter[str]] = defaultdict(Counter)
    for sample in samples:
        threads[sample.thread][sample.place] += 1
    total = len(samples)
    kinds: dict[str, list[Counter[str]]] = defaultdict(list)
    for name, places in sorted(threads.items(), key=lambda each: -each[1].total()):
        kinds[name.rstrip("0123456789 -")].append(places)
    lines = []
    for name, alike in kinds.items():
        places = sum(alike, Counter[str]())
        if places.total() < LEAST_THREAD_SHARE * total:
            continue
        busy = "+".join(f"{cores * each.total() / total:.2f}" for each in alike[:THREADS_SHOWN])
        kernel = sum(count for place, count in places.items() if place.startswith("K:")) / places.total()
        top = " ".join(f"{place}={100 * count / places.total():.1f}" for place, count in places.most_common(entries))
        lines.append(f"  {name} {busy} cores, {kernel:.0%} kernel: {top}")
    return lines
