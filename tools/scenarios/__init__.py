"""The benchmarks that tools/suite.py runs. A row is one piece of work; its arms are compared with its first."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Data:
    """`steps` are `lockstep bench` command lines that make it. `@N` in one is the Unix time in N seconds."""

    name: str
    steps: tuple[str, ...] = ()
    kept: bool = True
    memory_mb: int = 0  # if set, Lockstep makes it with so much, which is quicker


@dataclass(frozen=True)
class Place:
    """One deployment, which serves all the arms that name it."""

    label: str
    data: Data
    system: str = "lockstep"
    nodes: int = 1
    node_cores: int = 2
    memory_mb: int = 256
    server_args: str = ""
    warming: str = ""  # a `lockstep bench` command line for after each start


@dataclass(frozen=True)
class Arm:
    row: str
    place: Place
    args: str  # of `lockstep bench run`
    label: str = ""
    events: tuple[str, ...] = ()
    before: str = ""  # a `lockstep bench` command line
    batch: int = 1  # operations that each round trip stands for
    searchable: bool = False  # by --search, where otherwise it runs a closed loop


NOTHING = Data("nothing", kept=False)
GAME = Data("game", ("load",))


def fill(operations: int, command: str) -> str:
    """A step that sends a command so many times."""
    flags = "--only custom --connections 16 --pipeline 64 --seconds 7200 --verify nothing"
    return f"run {flags} --operations {operations} --write '{command}'"
