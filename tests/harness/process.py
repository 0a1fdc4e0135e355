"""One process under a test's control."""

import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable, Optional, Sequence, TypeVar

from .resp import Error

ROOT = Path(__file__).resolve().parents[2]
PROGRAM = Path(os.environ.get("LOCKSTEP", ROOT / "build/lockstep")).resolve()

T = TypeVar("T")


def wait_until(condition: Callable[[], Optional[T]], what: str = "a condition", seconds: float = 60) -> T:
    """The first true value of `condition`. A failed connection or an error reply counts as not yet."""
    deadline = time.monotonic() + seconds
    while True:
        last: object
        try:
            last = value = condition()
            if value:
                return value
        except (OSError, Error) as error:
            last = error
        assert time.monotonic() < deadline, f"waited {seconds} s for {what}; last: {last!r}"
        time.sleep(0.02)


def lockstep(
    *arguments: object, check: bool = False, timeout: float = 120, program: Path = PROGRAM
) -> "subprocess.CompletedProcess[str]":
    """Runs the program to its end."""
    command = [str(word) for word in (program, *arguments)]
    result = subprocess.run(command, capture_output=True, text=True, errors="replace", timeout=timeout)
    assert not check or result.returncode == 0, f"{command} gave {result.returncode}: {result.stdout}{result.stderr}"
    return result


def build_library(name: str, directory: Path) -> Path:
    """Compiles the harness's file of that name for LD_PRELOAD, unless `directory` has it already."""
    library = directory / f"{name}.so"
    if not library.exists():
        subprocess.run(["g++", "-shared", "-fPIC", Path(__file__).with_name(f"{name}.cc"), "-o", library], check=True)
    return library


class Process:
    """`command` may be changed between starts. Its output is appended to `output_path`."""

    def __init__(self, command: Sequence[object], output_path: Path):
        self.command = list(command)
        self.output_path = output_path
        self._child: Optional["subprocess.Popen[bytes]"] = None

    def start(self) -> None:
        assert not self.running, f"{self.output_path.stem} is running already"
        # It dies with the test run, however that ends; start it from a thread that lasts as long as it should.
        command = ["setpriv", "--pdeathsig", "KILL", *map(str, self.command)]
        with self.output_path.open("ab") as output:
            self._child = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    @property
    def pid(self) -> int:
        assert self._child
        return self._child.pid

    @property
    def running(self) -> bool:
        return self._child is not None and self._child.poll() is None

    @property
    def unseen_exit(self) -> Optional[int]:
        """Its status, if it ended by itself and nobody has waited for that."""
        return self._child.poll() if self._child else None

    def output(self) -> str:
        return self.output_path.read_text(errors="replace") if self.output_path.exists() else ""

    def signal(self, number: int) -> None:
        assert self._child
        self._child.send_signal(number)

    def wait(self, seconds: float = 60) -> int:
        assert self._child
        status = self._child.wait(seconds)
        self._child = None
        return status

    def stop(self) -> int:
        self.signal(signal.SIGTERM)
        self.resume()
        return self.wait()

    def kill(self) -> None:
        """Does nothing if it is not running."""
        if self.running:
            self.signal(signal.SIGKILL)
            self.wait()

    def restart(self) -> None:
        self.kill()
        self.start()

    def pause(self) -> None:
        self.signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self) -> None:
        self.signal(signal.SIGCONT)

    def resident_bytes(self) -> int:
        return int(Path(f"/proc/{self.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")

    def peak_mb(self) -> int:
        """The most memory that it has had since it started."""
        return int(Path(f"/proc/{self.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10

    def __enter__(self) -> "Process":
        self.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
