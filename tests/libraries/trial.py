"""Runs libraries side by side through faults, and compares what each was told with what the server holds."""

import subprocess
import threading
import time
from collections import Counter, defaultdict
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable, Iterator, Sequence

from harness import Client, Process, wait_until

from .installed import Library, libraries
from .servers import Lockstep, Servers

# These are the same in every driver.
PIPELINE_KEYS = 5
SCANNED_KEYS = 100

ONE_NODE = ["restart", "disconnect", "crash"]  # the events that need no second server


@dataclass
class Report:
    """One line from a driver."""

    time: float
    event: str
    worker: str
    attempt: str
    outcome: str
    detail: str


@dataclass
class Tally:
    """What became of one library's work during one kind of event."""

    swaps: int = 0
    pipelines: int = 0
    unguarded: int = 0  # swaps that ran although the key had changed, and so lost another's update
    vanished: int = 0  # confirmed swaps and pipelines that the server does not have
    doubled_swaps: int = 0  # those that ran twice, or ran although the program was told to try again
    doubled_pipelines: int = 0
    stale_reads: int = 0  # that missed their own worker's last write
    wrong_scans: int = 0
    heard_twice: int = 0
    longest_wait_s: float = 0
    stuck: set[str] = field(default_factory=set)  # workers that had not gone on when the trial gave up waiting
    errors: Counter[str] = field(default_factory=Counter)

    @property
    def hung_scans(self) -> int:
        """Those for which the driver replaced a client of GLIDE."""
        return self.errors["BrokenClient"]


class Driver:
    """A library at work. It keeps what the library reports, under the event that was going on."""

    def __init__(self, library: Library, servers: Servers, timeout_ms: int):
        self.name = library.name
        self.event = "calm"
        self.reports: list[Report] = []
        self.tallies: dict[str, Tally] = defaultdict(Tally)
        self._last_success: dict[str, float] = {}
        arguments = [servers.way, self.name, timeout_ms, *servers.ports]
        login = ["env", f"PASSWORD={servers.password}"] if servers.password else []
        command = ["setpriv", "--pdeathsig", "KILL", *login, *map(str, [*library.command, *arguments])]
        self._process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, errors="replace")
        self._reader = threading.Thread(target=self._read)
        self._reader.start()

    def idle_since(self, moment: float) -> set[str]:
        """The workers that have had no success since then."""
        workers = dict(self._last_success) or {"all": 0}
        return {worker for worker, last in workers.items() if last <= moment}

    def stop(self) -> None:
        self._process.kill()
        self._process.wait()
        self._reader.join()

    def _read(self) -> None:
        assert self._process.stdout
        for line in self._process.stdout:
            if line.endswith("\n"):
                worker, number, outcome, *detail = line.split()
                report = Report(time.monotonic(), self.event, worker, f"{worker}-{number}", outcome, " ".join(detail))
                self._note(report)

    def _note(self, report: Report) -> None:
        self.reports.append(report)
        tally = self.tallies[report.event]
        last = self._last_success.setdefault(report.worker, 0)
        if report.outcome == "failed":
            tally.errors[report.detail] += 1
        elif report.outcome in ("done", "discarded"):
            self._last_success[report.worker] = report.time
            tally.longest_wait_s = max(tally.longest_wait_s, report.time - last if last else 0)

    def check(self, client: Client) -> None:
        """Completes the tallies, once it has stopped."""
        told = {report.attempt: report for report in self.reports}

        def tally(attempt: str) -> Tally:
            return self.tallies[told[attempt].event if attempt in told else self.event]

        swaps, value = Counter[str](), 0
        for entry in client("LRANGE", f"{{{self.name}}}:swaps", 0, -1):
            attempt, written = entry.decode().split("=")
            swaps[attempt] += 1
            if swaps[attempt] > 1 or (attempt in told and told[attempt].outcome == "discarded"):
                tally(attempt).doubled_swaps += 1
            if swaps[attempt] == 1 and int(written) != value + 1:
                tally(attempt).unguarded += 1
            value = int(written)

        increments: dict[str, list[int]] = defaultdict(list)
        for key in range(PIPELINE_KEYS):
            words = client("HGETALL", f"{self.name}:increments:{key}")
            for attempt, count in zip(words[::2], words[1::2]):
                increments[attempt.decode()].append(int(count))
        for attempt, counts in increments.items():
            tally(attempt).doubled_pipelines += max(counts) > 1

        heard = Counter[str]()
        for report in self.reports:
            if report.outcome == "done":
                self._check_success(report, swaps, increments, heard)

    def _check_success(
        self, report: Report, swaps: Counter[str], increments: dict[str, list[int]], heard: Counter[str]
    ) -> None:
        tally = self.tallies[report.event]
        if report.worker.startswith("swap"):
            tally.swaps += 1
            tally.vanished += report.attempt not in swaps
        elif report.worker.startswith("pipeline"):
            tally.pipelines += 1
            tally.vanished += len(increments[report.attempt]) < PIPELINE_KEYS
        elif report.worker == "own":
            tally.stale_reads += int(report.detail) > 0
        elif report.worker == "scan":
            tally.wrong_scans += report.detail != str(SCANNED_KEYS)
        elif report.worker == "listen":
            heard[report.attempt] += 1
            tally.heard_twice += heard[report.attempt] > 1


class Trial:
    """Each event befalls the node that the libraries use. `return` and `resume` undo the `kill` or `pause` before.

    After each, the trial waits up to `patience_s` for every worker to go on, unless the only server is away.
    """

    EVENTS = ("kill", "return", "crash", "restart", "pause", "resume", "disconnect")
    AWAY_S = 3

    def __init__(self, servers: Servers, libraries: Sequence[Library], timeout_ms: int = 0, patience_s: float = 60):
        self._servers = servers
        self._libraries = [library for library in libraries if servers.way in library.ways]
        self._timeout_ms = timeout_ms
        self._patience_s = patience_s
        self._fails_over = len(servers.ports) > 1
        self._victim: Process
        self.drivers: list[Driver] = []

    def run(self, events: Sequence[str]) -> dict[str, dict[str, Tally]]:
        """The tallies by library and event."""
        with self._servers.client() as client:
            wait_until(lambda: all(client("SET", f"scanned:{key}", 1) for key in range(SCANNED_KEYS)))
        try:
            for library in self._libraries:
                self.drivers.append(Driver(library, self._servers, self._timeout_ms))
            self._wait_for_workers(patience_s=60)
            for event in events:
                for driver in self.drivers:
                    driver.event = event
                self._cause(event)
                if self._fails_over or event not in ("kill", "pause"):
                    self._wait_for_workers(self._patience_s)
        finally:
            for driver in self.drivers:
                driver.stop()
        with self._servers.client() as client:
            for driver in self.drivers:
                driver.check(client)
        return {driver.name: dict(driver.tallies) for driver in self.drivers}

    def _cause(self, event: str) -> None:
        if event not in ("return", "resume"):
            self._victim = self._servers.in_use()
        victim = self._victim
        if event == "disconnect":
            port = next(port for port, node in self._servers.nodes.items() if node is victim)
            with Client(port, password=self._servers.password) as client:
                client("CLIENT", "KILL", "TYPE", "normal")
            return
        steps: dict[str, list[Callable[[], object]]] = {
            "kill": [victim.kill],
            "return": [victim.start],
            "crash": [victim.kill, victim.start],
            "restart": [victim.stop, victim.start],
            "pause": [victim.pause],
            "resume": [victim.resume],
        }
        for step in steps[event]:
            step()
        if event in ("kill", "pause"):
            self._servers.take_over_from(victim)
            time.sleep(self.AWAY_S)
            return
        self._servers.wait_until_whole()
        if event == "return":
            self._servers.hand_back(victim)
            self._servers.wait_until_whole()

    def _wait_for_workers(self, patience_s: float) -> None:
        time.sleep(1.5)  # A client may be moved only now.
        since = time.monotonic()
        with suppress(AssertionError):
            wait_until(lambda: not any(driver.idle_since(since) for driver in self.drivers), seconds=patience_s)
        for driver in self.drivers:
            driver.tallies[driver.event].stuck |= driver.idle_since(since)
        time.sleep(0.5)


def rows(results: dict[str, dict[str, Tally]]) -> Iterator[tuple[str, str, Tally]]:
    return ((library, event, tally) for library, tallies in results.items() for event, tally in tallies.items())


def failures_in_trial(
    directory: Path,
    way: str,
    events: Sequence[str],
    chosen: Callable[[str], bool] = lambda name: True,
    patience_s: float = 60,
    local_reads: bool = False,
) -> Callable[[str], list[tuple[str, str]]]:
    """Gives a function that names the libraries and events for which a field of the tally is not zero or empty."""
    with closing(Lockstep(directory, way, local_reads)) as servers:
        trial = Trial(servers, [library for library in libraries() if chosen(library.name)], patience_s=patience_s)
        results = trial.run(events)
    for library, event, tally in rows(results):
        print(library, event, tally)
    assert all(tallies["calm"].pipelines and not tallies["calm"].stuck for tallies in results.values())
    return lambda kind: [(library, event) for library, event, tally in rows(results) if getattr(tally, kind)]
