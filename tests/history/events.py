"""What a record holds: one JSON object a line. Times are Unix seconds, all read from the recorder's clock.

The data is a set of ledgers: lists and strings to which each write appends a token of its own. So the final contents
give the order of all writes to a key, and the last token that a read saw says which version it got.
"""

import json
import time
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any, Iterable, Optional, Union

RESENDABLE = ("LOADING", "CLUSTERDOWN", "TRYAGAIN")
REFUSALS = (*RESENDABLE, "NOTRUN")
SETBACKS = (*REFUSALS, "OOM", "INDOUBT", "STALESEQ")  # every other reply is headway
# Outcomes other than an error's text. A call is CLOSED by the other side, and ABANDONED by the recorder on purpose.
OK, CONFLICT, CLOSED, TIMEOUT, ABANDONED = "ok", "conflict", "closed", "timeout", "abandoned"

_EPOCH = time.time() - time.monotonic()


def now() -> float:
    return _EPOCH + time.monotonic()


@dataclass(slots=True)
class Call:
    """A command or a transaction. Those of a connection are recorded in the order sent. Those that left together are a
    *burst*, and share `sent`; a pipeline is one burst or several.

    kind    values
    append  the length of each ledger afterwards, in tokens
    reuse   (an append under a ONCE number that another command has used)
    read    the last token of each ledger, or ""
    lease   (sets a key, or a hash's field, that lives for `lifetime`)
    renew   whether the key was there to be given a new `lifetime`
    look    whether the key was there
    put     (adds the job `basis` to a queue)
    take    the job that a blocking pop got, if it got one
    publish the next number, which it sent to the subscribers, and how many those were said to be
    listen  the numbers that one subscription got
    glance  (PING, or a read of no ledger)
    wait    how many other nodes have applied the connection's writes
    other   (a command of which only the deadline and the error matter)
    """

    kind: str
    keys: list[str]
    token: str = ""
    # Or multi, script, watching (WATCH), watch (its EXEC), awaiting (LOCKSTEP AWAIT), await (a read behind it),
    # cached, field, or as in ledgers.py.
    form: str = "plain"
    # For watch: the last token read under WATCH. For await: a token that the node is said to have applied.
    basis: str = ""
    once_id: str = ""
    once_seq: int = 0
    once_until: float = 0  # its time, if it is a ONCE UNTIL
    strict: bool = False
    local: bool = False  # it went to the strict port, from a user with `local-reads`
    lifetime: float = 0
    unread: bool = False  # its client left replies unread for a while, so it has no deadline
    node: str = ""
    connection: int = 0
    opened: float = 0  # when the connection was asked for
    sent: float = 0
    received: float = 0
    outcome: str = ""
    values: list[Any] = field(default_factory=list)
    barred: bool = False  # set by History: it was sent behind a reply that invites a resend
    dismissed: bool = False  # set by History: it is a blocking pop, and a node that lived on has closed it

    @property
    def code(self) -> str:
        return self.outcome.split(" ", 1)[0]

    @property
    def writes(self) -> bool:
        return self.kind in ("append", "reuse", "lease", "renew", "put", "take", "publish")

    @property
    def in_doubt(self) -> bool:
        return self.code in ("INDOUBT", CLOSED, TIMEOUT, ABANDONED) and not self.without_effect

    @property
    def without_effect(self) -> bool:
        is_barred_write = self.writes and self.barred and self.outcome != OK
        return self.code in (*REFUSALS, "OOM") or is_barred_write or self.dismissed


@dataclass(slots=True)
class Span:
    """Something that held from `start` to `end` for `nodes`, or for all nodes if there are none.

    From the recorder:
      alive      one connection to the node stayed open and was answered, so its process lived; `note` has its counts
      silent     the node owed an answer to INFO
      still      by INFO, the node applied nothing
      unserved   by INFO, the node found itself out of service at some moment within
      stalled    the recorder itself did not run
    From whoever made the faults:
      paused     the node did not run. This may be longer than the truth
      cut_off    nothing from a majority of replicas could reach the node. This may be shorter than the truth
      started    the node's process was started, no earlier than `start`
      recovery   from the end of a fault until the nodes took writes and reads again
      voting     from a replica's start on an old or empty disk until it could vote
      full       the cluster may have been full
      purge      a purge may have begun, which ends the replies that ONCE had kept
      fault      only names what was done, in `note`
    """

    kind: str
    start: float
    end: float
    nodes: list[str] = field(default_factory=list)
    note: str = ""

    def covers(self, node: str) -> bool:
        return not self.nodes or node in self.nodes


@dataclass(slots=True)
class Digest:
    node: str
    position: int
    digest: str


@dataclass(slots=True)
class Final:
    """A node's ledgers and digest after writes have stopped. No ledgers if it would not give them."""

    node: str
    ledgers: Optional[dict[str, list[str]]]
    digest: str


Event = Union[Call, Span, Digest, Final]
_TYPES = {kind.__name__: kind for kind in (Call, Span, Digest, Final)}


class Writer:
    def __init__(self, path: Path):
        self._file = path.open("w")

    def add(self, event: Event) -> None:
        values = {each.name: getattr(event, each.name) for each in fields(event)}
        self._file.write(json.dumps({"type": type(event).__name__, **values}, separators=(",", ":")) + "\n")

    def close(self) -> None:
        self._file.close()


def read_events(path: Path) -> Iterable[Event]:
    with path.open() as lines:
        for line in filter(str.strip, lines):
            values = json.loads(line)
            yield _TYPES[values.pop("type", "Span")](**values)
