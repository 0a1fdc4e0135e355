"""A record, indexed for the checks."""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, replace
from itertools import accumulate
from typing import Callable, Hashable, Iterable, Iterator, Optional, TypeVar

from .events import CLOSED, OK, RESENDABLE, Call, Digest, Event, Final, Span

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)


@dataclass
class Violation:
    promise: str
    what: str
    evidence: tuple[Event, ...] = ()


def grouped(items: Iterable[T], key: Callable[[T], K]) -> dict[K, list[T]]:
    groups: dict[K, list[T]] = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def _with_bars(calls: Iterable[Call]) -> Iterator[Call]:
    invited: set[int] = set()
    for call in calls:
        yield replace(call, barred=True) if call.connection in invited else call
        if call.code in RESENDABLE:
            invited.add(call.connection)


def _newer(best: tuple[int, Call], other: tuple[int, Call]) -> tuple[int, Call]:
    return other if other[0] > best[0] else best


class Acknowledgements:
    """Those of one ledger, to find the newest version that had been acknowledged by some time."""

    def __init__(self, versions: Iterable[tuple[int, Call]]):
        ordered = sorted(versions, key=lambda pair: pair[1].received)
        self._times = [call.received for _, call in ordered]
        self._newest = list(accumulate(ordered, _newer))

    def newest_before(self, time: float) -> Optional[tuple[int, Call]]:
        count = bisect_left(self._times, time)
        return self._newest[count - 1] if count else None


class History:
    def __init__(self, events: Iterable[Event], faults_known: bool):
        """`faults_known`: every pause of a node is among the events, so no other silence is excused."""
        every = list(events)
        self.faults_known = faults_known
        self.spans = grouped((event for event in every if isinstance(event, Span)), lambda span: span.kind)
        self.calls = [
            replace(call, dismissed=True) if call.kind == "take" and self.closed_by_living_node(call) else call
            for call in _with_bars(event for event in every if isinstance(event, Call))
        ]
        self.digests = [event for event in every if isinstance(event, Digest)]
        self.finals = [event for event in every if isinstance(event, Final)]
        self.ledgers: dict[str, list[str]] = next((final.ledgers for final in self.finals if final.ledgers), {})
        self.attempts = grouped((call for call in self.calls if call.token), lambda call: call.token)
        self.connections = grouped(self.calls, lambda call: call.connection)
        self.bursts = list(grouped(self.calls, lambda call: (call.connection, call.sent)).values())
        self._versions = {
            (key, token): version for key, tokens in self.ledgers.items() for version, token in enumerate(tokens, 1)
        }

    def closed_by_living_node(self, call: Call) -> bool:
        return call.outcome == CLOSED and any(
            alive.covers(call.node) and alive.start < call.opened and call.received < alive.end
            for alive in self.spans.get("alive", [])
        )

    def has_stopped_serving(self, call: Call) -> bool:
        return any(
            span.covers(call.node) and span.start < call.received and call.sent < span.end
            for span in self.spans.get("unserved", [])
        )

    def may_have_purged(self, start: float, end: float) -> bool:
        return any(span.start < end and start < span.end for span in self.spans.get("purge", []))

    def version(self, key: str, token: str) -> Optional[int]:
        """The ledger's length once the token was appended, or None if it never was."""
        return self._versions.get((key, token)) if token else 0

    def versions(self, call: Call) -> Iterator[tuple[str, int]]:
        """What an answered read saw, or what an append made. Tokens that are in no ledger are left out."""
        tokens = [call.token] * len(call.keys) if call.token else call.values if call.kind == "read" else []
        for key, token in zip(call.keys, tokens):
            if (version := self.version(key, token)) is not None:
                yield key, version

    def took_effect(self, call: Call) -> bool:
        return bool(call.token) and any(self.versions(call))

    def first_sent(self, token: str) -> float:
        return min((call.sent for call in self.attempts.get(token, [])), default=0)

    def answered(self, kind: str) -> list[Call]:
        return [call for call in self.calls if call.kind == kind and call.outcome == OK]
