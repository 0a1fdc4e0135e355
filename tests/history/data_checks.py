"""The promises about what is stored and what reads see. A call's true moment lies between `sent` and `received`, and
every check takes the end that favours the cluster, so a slow recorder can hide a violation but not invent one."""

from bisect import bisect_left
from collections import defaultdict
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise
from typing import Iterator, Optional, Union

from .events import CONFLICT, OK, Call
from .model import Acknowledgements, History, Violation, grouped

STALENESS_S = 2
EARLY_S, LATE_S = 0.25, 2  # for a deadline to pass
ONCE_WINDOW = 1024


def copies_are_equal(history: History) -> Iterator[Violation]:
    if not history.finals:
        yield Violation("equal copies", "the record ends before the nodes were compared")
    for final in history.finals:
        if final.ledgers is None or not final.digest:
            yield Violation("recovery", f"{final.node} did not serve at the end")
        elif final.ledgers != history.ledgers:
            keys = [key for key, tokens in history.ledgers.items() if final.ledgers.get(key) != tokens]
            yield Violation("equal copies", f"{final.node} differs in {keys[:5]}")
    if len(digests := {final.digest: final.node for final in history.finals if final.digest}) > 1:
        yield Violation("equal copies", f"the last digests differ: {digests}")
    for first, *others in grouped(history.digests, lambda digest: digest.position).values():
        for other in others:
            if other.digest != first.digest:
                yield Violation("equal copies", "two digests for one position", (first, other))


def ledgers_hold_what_was_sent(history: History) -> Iterator[Violation]:
    for key, tokens in history.ledgers.items():
        for version, token in enumerate(tokens, 1):
            attempts = history.attempts.get(token, [])
            if not attempts or key not in attempts[0].keys:
                yield Violation("no invention", f"nobody appended {token!r} to {key}")
            elif history.version(key, token) != version:
                yield Violation("at most once", f"{token} is in {key} twice", tuple(attempts))


def writes_did_as_they_replied(history: History) -> Iterator[Violation]:
    for token, attempts in history.attempts.items():
        first, evidence = attempts[0], tuple(attempts)
        versions = [version for _, version in history.versions(first)]
        if 0 < len(versions) < len(first.keys):
            yield Violation("atomicity", f"{token} is in only one of its ledgers", evidence)
        for call in attempts:
            if call.outcome == OK and not versions:
                yield Violation("durability", f"{token} was acknowledged and is gone", (call,))
            elif call.outcome == OK and call.values != versions:
                yield Violation("true replies", f"{token} is at {versions}", (call,))
        if versions and all(call.without_effect or call.code in (CONFLICT, "STALESEQ") for call in attempts):
            yield Violation("refusals", f"{token} was refused and took effect", evidence)
        if versions and first.form == "excessive":
            yield Violation("atomicity", f"{token} passed the work limit and was not undone", evidence)
        if versions and first.form == "watch" and history.version(first.keys[0], first.basis) != versions[0] - 1:
            yield Violation("watch", f"{token} ran although its watched key had changed", evidence)


def _may_be_stale(history: History, call: Call, sent: dict[int, list[Call]]) -> bool:
    """`sent` has the calls of its id, by their numbers."""
    others = [other.sent for other in sent[call.once_seq] if other.code != "STALESEQ" and not other.without_effect]
    if others and history.may_have_purged(min(others), call.received):
        return True
    if call.once_until:
        return call.received > call.once_until - EARLY_S
    newer = (other for seq in range(call.once_seq + ONCE_WINDOW, max(sent) + 1) for other in sent.get(seq, []))
    return any(other.sent < call.received for other in newer)


def once_numbers_count_once(history: History) -> Iterator[Violation]:
    for calls in grouped((call for call in history.calls if call.once_id), lambda call: call.once_id).values():
        sent = grouped(calls, lambda call: call.once_seq)
        for call in calls:
            if call.kind == "reuse" and (call.outcome == OK or history.took_effect(call)):
                yield Violation("once", "a number was accepted for a second command", tuple(sent[call.once_seq]))
            if call.code == "STALESEQ" and not _may_be_stale(history, call, sent):
                yield Violation("once", "a number within its window or time was called stale", (call,))
            if call.once_until and call.code in (OK, "ERR") and call.sent > call.once_until + LATE_S:
                yield Violation("once", "a number was known or run past its time", (call,))


def reads_are_fresh(history: History) -> Iterator[Violation]:
    made: dict[tuple[str, Optional[str]], list[tuple[int, Call]]] = defaultdict(list)
    for write in history.answered("append"):
        for key, version in history.versions(write):
            made[key, None].append((version, write))
            made[key, write.node].append((version, write))
    acknowledged = {where: Acknowledgements(versions) for where, versions in made.items()}
    for read in history.answered("read"):
        bounds = [("never stale", None, read.sent - STALENESS_S), ("own writes", read.node, read.sent)]
        if read.strict:
            bounds.append(("strict reads", None, read.sent))
        if read.local:
            is_first = history.connections[read.connection][0] is read
            bounds.append(("local reads", None, read.sent if is_first else read.opened))
        if starts := [s.start for s in history.spans.get("started", []) if s.start < read.sent and s.covers(read.node)]:
            bounds.append(("fresh after a restart", None, max(starts)))
        for key, token in zip(read.keys, read.values):
            seen = history.version(key, token)
            if seen is None or history.first_sent(token) > read.received:
                yield Violation("no invention", f"{token} was read but is not in {key}, or not yet", (read,))
                continue
            if seen < (history.version(key, read.basis) or 0):
                yield Violation("await", f"{key} was read at {seen}, before the awaited write", (read,))
            for promise, node, time in bounds:
                newest = acknowledged[key, node].newest_before(time) if (key, node) in acknowledged else None
                if newest and newest[0] > seen:
                    yield Violation(promise, f"{key} was read at {seen}, not {newest[0]}", (newest[1], read))


def _in_sent_order(history: History) -> Iterator[tuple[Call, Call]]:
    """Neighbours on a connection. A write in doubt is ordered only before the rest of its burst, and the writes that
    were sent while it was unanswered. A ONCE is not ordered at all, since another copy may be the one that ran."""
    for everything in history.connections.values():
        calls = [c for c in everything if not c.once_id and c.kind in ("append", "read") and any(history.versions(c))]
        last_answered: Optional[Call] = None
        last_write: Optional[Call] = None
        for earlier, call in zip([None, *calls], calls):
            if earlier and earlier.sent == call.sent:
                yield earlier, call
            if last_answered:
                yield last_answered, call
            if last_write and call.writes and call.sent < last_write.received:
                yield last_write, call
            last_answered = call if call.outcome == OK else last_answered
            last_write = call if call.writes else last_write


def connections_never_go_back(history: History) -> Iterator[Violation]:
    newest: dict[tuple[int, str], tuple[int, Call]] = {}
    for call in history.calls:
        for key, version in history.versions(call) if call.outcome == OK else ():
            before, earlier = newest.get((call.connection, key), (0, call))
            if not call.once_id and version - call.writes < before:
                yield Violation("order on a connection", f"{key} went from {before} to {version}", (earlier, call))
            if version >= before:
                newest[call.connection, key] = (version, call)


def one_order_explains_all(history: History) -> Iterator[Violation]:
    """There is one sequence of whole transactions that agrees with every ledger, every read and every connection,
    and in which writes and strict reads come after all that had been acknowledged when they were sent."""
    # A write is its token, a read its place in the record, and a moment a float.
    graph: TopologicalSorter[Union[str, int, float]] = TopologicalSorter()
    reads = {id(read): read for read in history.answered("read")}
    acknowledged = sorted(history.answered("append"), key=lambda call: call.received)
    times = [call.received for call in acknowledged]

    def follow_acknowledged(name: Union[str, int], sent: float) -> None:
        if count := bisect_left(times, sent):
            graph.add(name, times[count - 1])

    for earlier_time, time in pairwise(sorted(set(times))):
        graph.add(time, earlier_time)
    for call in acknowledged:
        graph.add(call.received, call.token)
    for tokens in history.ledgers.values():
        for earlier_token, token in pairwise(tokens):
            graph.add(token, earlier_token)
        for token in tokens:
            follow_acknowledged(token, history.first_sent(token))
    for name, read in reads.items():
        if read.strict:
            follow_acknowledged(name, read.sent)
        for key, version in history.versions(read):
            tokens = history.ledgers.get(key, [])
            graph.add(name, *tokens[max(version - 1, 0) : version])
            if version < len(tokens):
                graph.add(tokens[version], name)
    for earlier, later in _in_sent_order(history):
        graph.add(later.token or id(later), earlier.token or id(earlier))
    try:
        graph.prepare()
    except CycleError as error:
        cycle = [name for name in error.args[1] if not isinstance(name, float)]
        calls = [call for n in cycle for call in ([reads[n]] if n in reads else history.attempts.get(n, []))]
        yield Violation("one order", f"each of these {len(calls)} calls must come before the next", tuple(calls))
