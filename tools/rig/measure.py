"""Runs `lockstep bench` against a deployment, with faults on a schedule, and gathers what everything used."""

import json
import re
import shlex
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from .member import Meter, Usage, pinned
from .systems import Deployment, RigError
from .timeline import Recorder, Second

SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGTERM, "pause": signal.SIGSTOP}
EVENT = re.compile(r"(\d+):((?:kill|stop|pause)-(?:leader|first|node|all)|send .+|scan|profile)")
PROGRESS = re.compile(r"running +(\d+) s:.* read p99 +([\d.]+) ms, write p99 +([\d.]+) ms")
PROFILE_S = 3
PROFILE_LINES = 30
FOUND_WRONG = 3


@dataclass
class Event:
    second: int
    action: str

    @staticmethod
    def parse(text: str) -> "Event":
        match = EVENT.fullmatch(text)
        if not match:
            raise ValueError(text)
        return Event(int(match[1]), match[2])


@dataclass
class Outcome:
    report: dict[str, Any]  # as `lockstep bench --json` writes it
    text: str
    usage: list[Usage]
    events: list[str]
    disk_mb: float
    timeline: list[Second]  # of the last trial

    @property
    def right(self) -> bool:
        return bool(self.report["wrong"]["count"] == 0)

    @property
    def figure(self) -> float:
        """Operations a second. At a set rate, 0 if that broke a limit."""
        result = self.report["result"]
        if not self.right or (result["offered_rate"] and not result["passed"]):
            return 0
        return float(result["offered_rate"] or result["achieved_rate"])

    def as_json(self) -> dict[str, Any]:
        usage = [asdict(each) for each in self.usage]
        more = {"events": self.events, "disk_mb": self.disk_mb, "figure": self.figure}
        return self.report | more | {"usage": usage, "timeline": [asdict(each) for each in self.timeline]}


def _fault(deployment: Deployment, action: str, down_s: float) -> str:
    how, whom = action.split("-")
    if whom == "leader":
        victims = [deployment.leader()]
    elif whom == "first":
        victims = deployment.nodes[:1]
    else:
        victims = deployment.members if whom == "all" else deployment.nodes[-1:]
    for member in victims:
        member.signal(SIGNALS[how])
    if how != "pause":
        for member in victims:
            member.reap()
    time.sleep(down_s)
    for member in victims:
        if how == "pause":
            member.signal(signal.SIGCONT)
        else:
            member.start()
    began = time.monotonic()
    deployment.await_serving()
    names = ", ".join(member.name for member in victims)
    return f"{how} {names} for {down_s:g} s; all nodes served {time.monotonic() - began:.2f} s after that"


def profile(pid: int, path: Path) -> str:
    """Time by thread and function. The samples stay in `path`, with their call chains."""
    subprocess.run(["perf", "record", "-qg", "-o", str(path), "-p", str(pid), "sleep", str(PROFILE_S)], check=True)
    command = ["perf", "report", "-q", "-i", str(path), "--no-children", "-g", "none", "--sort", "comm,sym"]
    return subprocess.run(command, capture_output=True, text=True).stdout


def _act(deployment: Deployment, event: Event, down_s: float) -> str:
    began = time.monotonic()
    if event.action == "profile":
        path = deployment.directory / "perf.data"
        lines = profile(deployment.nodes[0].pid, path).splitlines()[:PROFILE_LINES]
        news = "\n".join([f"the first node's profile, from {path}:", *(line.rstrip()[:150] for line in lines)])
    elif event.action == "scan":
        keys = subprocess.check_output(["redis-cli", "-p", str(deployment.ports[0]), "--scan"]).count(b"\n")
        news = f"a full SCAN found {keys} keys in {time.monotonic() - began:.1f} s"
    elif event.action.startswith("send "):
        reply = deployment.send(event.action.removeprefix("send "), timeout_s=600)
        news = f"{event.action[:80]} took {time.monotonic() - began:.3f} s: {reply[:80]!r}"
    else:
        news = _fault(deployment, event.action, down_s)
    return f"at {event.second} s: {news}"


def _bench_command(deployment: Deployment, verb: str, args: list[str]) -> list[str]:
    cores = deployment.spare_cores
    threads = ["--threads", str(len(cores))] if cores else []
    nodes = ["--nodes", deployment.endpoints, *deployment.login_flags]
    nodes += ["--tls-ca-file", str(deployment.certificate)] if deployment.setup.tls else []
    return pinned([deployment.setup.bench, "bench", verb, *nodes, *threads, *args], cores)


def prepare(deployment: Deployment, verb: str, args: list[str], quiet: bool = False) -> None:
    """Runs a bench verb for its effect on the data."""
    done = subprocess.run(_bench_command(deployment, verb, args), capture_output=quiet, errors="replace")
    deployment.check_alive()
    if done.returncode != 0:
        raise RigError(f"bench {verb} failed: {(done.stderr or 'see above')[-500:]}")


def measure(
    deployment: Deployment, args: list[str], events: list[Event], down_s: float = 5, quiet: bool = False
) -> Outcome:
    """Usage is that of the last trial's measured seconds, which the bench announces as they pass."""
    report = deployment.directory / "report.json"
    command = _bench_command(deployment, "run", ["--json", str(report), *args])
    generator = Meter()
    waiting = sorted(events, key=lambda event: event.second)
    acts: list[Future[str]] = []
    line = ""
    recorder: Recorder | None = None
    p99s_ms: list[tuple[float, float]] = []

    def sample(first: bool) -> None:
        for meter, pid in [(generator, bench.pid)] + [(each.meter, each.pid) for each in deployment.members]:
            if first:
                meter.reset()
            meter.sample(pid)

    with (
        ThreadPoolExecutor() as pool,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, errors="replace") as bench,
    ):
        assert bench.stdout and bench.stderr
        try:
            for line in bench.stderr:
                print("" if quiet else line, end="", file=sys.stderr, flush=True)
                deployment.check_alive()
                if start := re.search(r"measuring from Unix time ([\d.]+)", line):
                    timer = threading.Timer(float(start[1]) - time.time(), sample, [True])
                    timer.daemon = True
                    timer.start()
                    if recorder:
                        recorder.stop()
                    recorder, p99s_ms = Recorder(deployment, float(start[1])), []
                elif running := PROGRESS.search(line):
                    p99s_ms.append((float(running[2]), float(running[3])))
                    sample(False)
                    while waiting and waiting[0].second <= int(running[1]):
                        acts.append(pool.submit(_act, deployment, waiting.pop(0), down_s))
            text = bench.stdout.read()
            bench.wait()
        finally:
            bench.kill()
            timeline = recorder.stop()[: len(p99s_ms)] if recorder else []
    deployment.check_alive()
    if bench.returncode not in (0, FOUND_WRONG):
        raise RigError(f"{shlex.join(command)} ended with status {bench.returncode}: {line.strip()}")
    usage = [member.usage() for member in deployment.members] + [generator.usage("generator")]
    for second, p99s in zip(timeline, p99s_ms):
        second.read_p99_ms, second.write_p99_ms = p99s
    news = [act.result() for act in acts]
    return Outcome(json.loads(report.read_text()), text, usage, news, deployment.disk_mb(), timeline)
