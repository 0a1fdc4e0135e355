"""One server process, pinned and capped, and what it uses."""

import os
import signal
import subprocess
import time
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from .cgroup import MemoryGroup

MIB = 1 << 20
STOP_LIMIT_S = 60


@dataclass
class Usage:
    """Averages over a period, except that memory and kills are since the first start."""

    name: str
    cores: float
    kernel_cores: float
    threads: dict[str, float]
    queued: dict[str, float]  # the share of the time for which each thread waited for a core
    read_mb_s: float
    written_mb_s: float
    peak_rss_mb: float
    oom_kills: int
    stolen: float  # the share of this whole machine's time that its host took

    def __str__(self) -> str:
        threads = ", ".join(f"{name} {cores:.2f}" for name, cores in self.threads.items() if cores >= 0.01)
        return (
            f"{self.name:<9} {self.cores:5.2f} cores ({self.kernel_cores:.2f} kernel), peak RSS "
            f"{self.peak_rss_mb:4.0f} MB, disk {self.read_mb_s:.0f} MB/s in {self.written_mb_s:.0f} out"
            f"{f', KILLED FOR MEMORY {self.oom_kills} times' if self.oom_kills else ''}  [{threads}]"
        )


def _fields(path: Path) -> dict[str, str]:
    return dict(line.split(":", 1) for line in path.read_text().splitlines())


@dataclass
class Meter:
    """Adds up a process's counters from sample to sample, so the sums survive its restarts."""

    peak_rss_mb: float = 0
    _last: dict[tuple[int, str], float] = field(default_factory=dict)
    _sums: Counter[str] = field(default_factory=Counter)
    _began: float = 0
    _ended: float = 0

    def reset(self) -> None:
        self._last.clear()
        self._sums.clear()
        self._began = self._ended = 0

    def sample(self, pid: int) -> None:
        try:
            counters = self._read(pid)
        except (OSError, KeyError):  # it has just ended
            return
        first = self._began == 0
        self._ended = time.monotonic()
        self._began = self._began or self._ended
        for key, value in counters.items():
            self._sums[key[1]] += 0 if first else int(value - self._last.get(key, 0))
        self._last.update(counters)

    def _read(self, pid: int) -> dict[tuple[int, str], float]:
        process = Path(f"/proc/{pid}")
        self.peak_rss_mb = max(self.peak_rss_mb, int(_fields(process / "status")["VmHWM"].split()[0]) / 1024)
        io = _fields(process / "io")
        user_ticks, kernel_ticks = map(int, (process / "stat").read_text().rsplit(")", 1)[1].split()[11:13])
        stolen_ticks = int(Path("/proc/stat").read_text().split()[8])
        counters: dict[tuple[int, str], float] = {
            (pid, "read"): int(io["read_bytes"]),
            (pid, "written"): int(io["write_bytes"]),
            (pid, "kernel"): kernel_ticks * 1e9 / os.sysconf("SC_CLK_TCK"),
            (pid, "user"): user_ticks * 1e9 / os.sysconf("SC_CLK_TCK"),
            (0, "stolen"): stolen_ticks * 1e9 / os.sysconf("SC_CLK_TCK"),
        }
        for task in (process / "task").iterdir():
            try:
                name = (task / "comm").read_text().strip().rstrip("0123456789-:_")
                running_ns, queued_ns, _ = map(int, (task / "schedstat").read_text().split())
            except OSError:  # the thread has just ended
                continue
            name = "main" if task.name == process.name else name
            counters[int(task.name), f"thread {name}"] = running_ns
            counters[int(task.name), f"queued {name}"] = queued_ns
        return counters

    def lap(self, name: str) -> Usage:
        """Since the last call."""
        usage = self.usage(name)
        self._sums.clear()
        self._began = self._ended
        return usage

    def usage(self, name: str, oom_kills: int = 0) -> Usage:
        seconds = self._ended - self._began or 1
        rates = {key: total / seconds for key, total in self._sums.most_common()}
        threads = {key.removeprefix("thread "): ns / 1e9 for key, ns in rates.items() if key.startswith("thread ")}
        unseen = (rates.get("user", 0) + rates.get("kernel", 0)) / 1e9 - sum(threads.values())
        threads["short-lived"] = max(unseen, 0)  # those that ended between two samples
        return Usage(
            name=name,
            cores=sum(threads.values()),
            kernel_cores=rates.get("kernel", 0) / 1e9,
            threads=threads,
            queued={key.removeprefix("queued "): ns / 1e9 for key, ns in rates.items() if key.startswith("queued ")},
            read_mb_s=rates.get("read", 0) / MIB,
            written_mb_s=rates.get("written", 0) / MIB,
            peak_rss_mb=self.peak_rss_mb,
            oom_kills=oom_kills,
            stolen=rates.get("stolen", 0) / 1e9 / os.sysconf("SC_NPROCESSORS_ONLN"),
        )


def _uncache(directory: Path) -> None:
    """Pages that another process cached are not charged to the member, and would be memory beyond its cap."""
    for path in filter(Path.is_file, directory.rglob("*")):
        with path.open("rb") as file:
            os.fdatasync(file)  # dirty pages would stay
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def pinned(command: list[str], cores: list[int]) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *command] if cores else command


class Member:
    """Its output goes to `<directory>.log`. With `memory_mb` 0 it has no cap, and with no cores it is not pinned."""

    def __init__(self, directory: Path, command: list[str], cores: list[int], memory_mb: int) -> None:
        self.name = directory.name
        self.directory = directory
        self.cores = cores
        self.log = directory.with_suffix(".log")
        self.meter = Meter()
        self._group = MemoryGroup(f"standin-{os.getpid()}-{self.name}", memory_mb * MIB) if memory_mb else None
        self._command = pinned(self._group.wrap(command) if self._group else command, cores)
        self._process: subprocess.Popen[bytes] | None = None

    @property
    def pid(self) -> int:
        return self._process.pid if self._process else 0

    def start(self) -> None:
        self.directory.mkdir(parents=True, exist_ok=True)
        if self._group:
            _uncache(self.directory)
        with self.log.open("ab") as log:
            self._process = subprocess.Popen(self._command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def signal(self, number: signal.Signals) -> None:
        if self._process:
            self._process.send_signal(number)

    def reap(self) -> None:
        """Waits for it to end after a signal."""
        process, self._process = self._process, None
        if not process:
            return
        try:
            process.wait(STOP_LIMIT_S)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()

    def death(self) -> str | None:
        """How it ended, if it did so unasked."""
        process = self._process
        if not process or process.poll() is None:
            return None
        cause = "was killed for memory" if self.oom_kills() else f"ended with status {process.returncode}"
        tail = "\n  ".join(self.log.read_text(errors="replace").splitlines()[-5:])
        return f"{self.name} {cause}; {self.log} ends:\n  {tail}"

    def oom_kills(self) -> int:
        return self._group.oom_kills() if self._group else 0

    def usage(self) -> Usage:
        return self.meter.usage(self.name, self.oom_kills())

    def close(self) -> None:
        self.signal(signal.SIGCONT)
        self.signal(signal.SIGTERM)
        self.reap()
        if self._group:
            self._group.remove()
