"""A run second by second: its latencies, beside what the first node, its disk and the machine did meanwhile."""

import math
import os
import re
import threading
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

from .member import Meter, Usage
from .systems import Deployment

SERVING_THREADS = ("main", "clients")
ACTIVE_CORES = 0.005  # a background thread that used less in a second did next to nothing
WORST_SECONDS = 5


@dataclass
class Second:
    usage: Usage
    counts: dict[str, float]  # how much each of `_counters` rose
    read_p99_ms: float = 0
    write_p99_ms: float = 0
    missed: bool = False

    def count(self, name: str) -> float:
        return self.counts.get(name, 0)

    def cores(self, thread: str) -> float:
        return self.usage.threads.get(thread, 0)

    @property
    def disk_read_ms(self) -> float:
        return self.count("device_read_ms") / max(self.count("device_reads"), 1)


def _device_counters(directory: Path) -> dict[str, float]:
    """Of the whole block device, so other programs' traffic counts too. A tmpfs has none."""
    device = directory.stat().st_dev
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if os.makedev(int(fields[0]), int(fields[1])) == device:
            reads, _, _, read_ms, _, _, sectors = map(int, fields[3:10])
            return {"device_reads": reads, "device_read_ms": read_ms, "device_written_mb": sectors * 512 / 1e6}
    return {}


def _stolen_s(cores: list[int]) -> float:
    """What the host took of one of these cores, on average."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines() if re.match(r"cpu\d", line)]
    return mean(int(row[8]) for row in rows if not cores or int(row[0][3:]) in cores) / os.sysconf("SC_CLK_TCK")


def _counters(deployment: Deployment) -> dict[str, float]:
    node = deployment.nodes[0]
    counters = _device_counters(node.directory) | {"stolen": _stolen_s(node.cores)}
    if deployment.setup.system == "lockstep":
        try:
            info = deployment.send("INFO lockstep", timeout_s=0.5)
        except OSError:  # it is down or overloaded, so what it counts meanwhile goes to a later second
            return counters
        counters |= {name: int(count) for name, count in re.findall(r"^(\w+):(\d+)\r", info, re.MULTILINE)}
    return counters


class Recorder:
    """Takes a sample each second from a Unix time on, until `stop`."""

    def __init__(self, deployment: Deployment, begins_at: float) -> None:
        self._seconds: list[Second] = []
        self._stopping = threading.Event()
        self._thread = threading.Thread(target=self._record, args=(deployment, begins_at), daemon=True)
        self._thread.start()

    def stop(self) -> list[Second]:
        self._stopping.set()
        self._thread.join()
        return self._seconds

    def _record(self, deployment: Deployment, due: float) -> None:
        if deployment.spare_cores:
            os.sched_setaffinity(0, deployment.spare_cores)  # of this thread alone
        meter = Meter()
        last: dict[str, float] = {}
        while not self._stopping.wait(due - time.time()):
            meter.sample(deployment.nodes[0].pid)
            usage, now = meter.lap("node"), _counters(deployment)
            if last:
                self._seconds.append(Second(usage, {name: now[name] - last.get(name, now[name]) for name in now}))
            last |= now
            due += 1


def rate(seconds: list[Second], counter: str) -> float:
    return mean(second.count(counter) for second in seconds)


def disk_read_ms(seconds: list[Second]) -> float:
    return rate(seconds, "device_read_ms") / max(rate(seconds, "device_reads"), 1)


def threads(seconds: list[Second]) -> dict[str, float]:
    """The cores that each used on average, the busiest first."""
    total = Counter[str]()
    for second in seconds:
        total.update(second.usage.threads)
    return {name: cores / len(seconds) for name, cores in total.most_common()}


def _conditions(seconds: list[Second]) -> dict[str, Callable[[Second], bool]]:
    usual_ms = median(second.disk_read_ms for second in seconds)
    return {
        "checkpoint": lambda second: second.count("checkpoints") > 0,
        "audit": lambda second: second.cores("audit") > ACTIVE_CORES,
        "spill": lambda second: second.cores("store-write") > ACTIVE_CORES and not second.count("checkpoints"),
        "merge": lambda second: second.cores("store-merge") > ACTIVE_CORES,
        "big-merge": lambda second: second.cores("store-merge") > 0.1,
        "slow-disk": lambda second: second.disk_read_ms > 1.5 * usual_ms,
        "steal": lambda second: second.count("stolen") > 0.02,
    }


def _figures(seconds: list[Second]) -> str:
    used = threads(seconds)
    background = (f"{name} {used.get(name, 0):.2f}" for name in ("store-merge", "store-write", "audit"))
    queued = mean(second.usage.queued.get(name, 0) for second in seconds for name in SERVING_THREADS)
    return (
        f"{sum(used.values()):.2f}c ({' '.join(background).replace('store-', '')}) queued {queued:.0%} "
        f"disk {rate(seconds, 'device_reads') / 1e3:.1f}k {disk_read_ms(seconds):.2f}ms "
        f"{rate(seconds, 'device_written_mb'):.0f}MB/s apply-wait {rate(seconds, 'apply_wait_us') / 1e6:.0%} "
        f"steal {rate(seconds, 'stolen'):.1%}"
    )


def _by_band(seconds: list[Second], title: str, figure: Callable[[Second], float], edges: list[float]) -> str:
    bands = []
    for least, bound in pairwise([0, *edges, math.inf]):
        if some := [second for second in seconds if least <= figure(second) < bound]:
            bands.append(f"{least:g}+ {sum(second.missed for second in some)}/{len(some)} {disk_read_ms(some):.2f}ms")
    return f"  by {title}: {', '.join(bands)}"


def explain(seconds: list[Second]) -> list[str]:
    """Lines that set the seconds that missed a limit beside the others. A band has its mean read time at the disk."""
    lines = []
    for name in SERVING_THREADS:
        queued = mean(second.usage.queued.get(name, 0) for second in seconds)
        lines.append(f"  {name}: runs {threads(seconds).get(name, 0):.2f}, waits for a core {queued:.2f}")
    conditions = _conditions(seconds)
    conditions["none"] = lambda second: not any(holds(second) for holds in list(conditions.values())[:-1])
    met = {name: list(filter(holds, seconds)) for name, holds in conditions.items()}
    shares = (f"{name} {sum(second.missed for second in some)}/{len(some)}" for name, some in met.items())
    lines.append(f"  missed/all seconds with: {', '.join(shares)}")
    lines.append(_by_band(seconds, "MB/s written", lambda second: second.count("device_written_mb"), [10, 25, 50, 100]))
    lines.append(_by_band(seconds, "cores", lambda second: second.usage.cores, [1.4, 1.6, 1.8, 1.9]))
    lines.append(_by_band(seconds, "write p99", lambda second: second.write_p99_ms, [10, 20, 50]))
    for title, missed in (("held", False), ("missed", True)):
        if some := [second for second in seconds if second.missed == missed]:
            lines.append(f"  {title}: {_figures(some)}")
    if places := Counter(at % 10 for at, second in enumerate(seconds) if second.missed):
        audits = Counter(at % 10 for at, second in enumerate(seconds) if conditions["audit"](second))
        cycle = (f"{places[place]}/{audits[place]}" for place in range(10))
        lines.append(f"  missed/audits by second of ten: {' '.join(cycle)}")
        minutes = (sum(second.missed for second in seconds[at:][:60]) for at in range(0, len(seconds), 60))
        lines.append(f"  missed by minute: {' '.join(map(str, minutes))}")
    worst = sorted((each for each in enumerate(seconds) if each[1].missed), key=lambda each: -each[1].read_p99_ms)
    for at, second in sorted(worst[:WORST_SECONDS], key=lambda each: each[0]):
        checkpoint = " checkpoint" if second.count("checkpoints") else ""
        lines.append(
            f"  {at + 1}s {second.read_p99_ms:.0f}/{second.write_p99_ms:.0f}ms {_figures([second])}{checkpoint}"
        )
    return lines
