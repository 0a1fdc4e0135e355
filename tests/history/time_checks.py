"""The promises about time, and that every call gets a proper answer."""

from bisect import bisect_right
from itertools import pairwise
from typing import Iterator

from .data_checks import EARLY_S, LATE_S, STALENESS_S
from .events import ABANDONED, CLOSED, CONFLICT, OK, REFUSALS, SETBACKS, TIMEOUT, Call, Span
from .model import History, Violation, grouped

WRITE_DEADLINE_S, OTHER_DEADLINE_S = 2, 5
CUT_OFF_S = 2
SILENCE_S = 0.35  # for a connection to notice that its write does not come back
RECOVERY_S, VOTING_S = 15, 2


def _in_order(history: History, *kinds: str) -> list[Span]:
    return sorted((span for kind in kinds for span in history.spans.get(kind, [])), key=lambda span: span.start)


def _running_seconds(node: str, start: float, end: float, stops: list[Span]) -> float:
    """How much of that time neither the node nor the recorder is known to have been stopped."""
    seconds, reached = 0.0, start
    for stop in stops:
        if stop.covers(node) and stop.start < end and stop.end > reached:
            seconds += max(0, stop.start - reached)
            reached = stop.end
    return seconds + max(0, end - reached)


def replies_come_in_time(history: History) -> Iterator[Violation]:
    """A call's time starts afresh with each headway on its connection, unless it had run out by then."""
    stops = _in_order(history, "stalled", "paused" if history.faults_known else "silent")
    for calls in history.connections.values():
        headway: list[float] = []
        for call in calls:
            is_timed = call.kind not in ("take", "wait") and call.form != "keys"
            limit = WRITE_DEADLINE_S if call.writes else OTHER_DEADLINE_S
            if is_timed and (not call.unread or call.outcome == TIMEOUT) and call.received - call.sent >= limit:
                times = [call.sent, *headway[bisect_right(headway, call.sent) :], call.received]
                seconds = max(_running_seconds(call.node, *wait, stops) for wait in pairwise(times))
                if seconds >= limit:
                    yield Violation("deadlines", f"no reply and no headway for {seconds:.3f} s", (call,))
            if call.code not in (*SETBACKS, CLOSED, TIMEOUT, ABANDONED):
                headway.append(call.received)


def _may_share_doubt(history: History, read: Call, ahead: list[Call], behind: list[Call]) -> bool:
    """Only if a write behind it has run or may have, and there was a fault: either neighbour is in doubt, or the node
    stopped serving. A connection that has waited for a silent log for a while does not let it come to that."""
    unanswered = [call for call in ahead if call.writes and call.in_doubt and call.received > read.sent]
    stops = _in_order(history, "stalled", "paused", "silent")
    lasting = [call for call in unanswered if _running_seconds(read.node, read.sent, call.received, stops) > SILENCE_S]
    for still in history.spans.get("still", []) if lasting else []:
        if still.covers(read.node) and still.start < read.sent and read.received < still.end:
            earlier = ahead[: ahead.index(lasting[0])]
            headway = max((call.received for call in earlier if call.code not in SETBACKS), default=0)
            if _running_seconds(read.node, max(still.start, lasting[0].sent, headway), read.sent, stops) > SILENCE_S:
                return False
    write = next((call for call in behind if call.writes), None)
    if write is None or write.sent >= read.received or write.code in REFUSALS:
        return False
    return write.in_doubt or bool(unanswered) or history.has_stopped_serving(read)


def _may_be_full(history: History, call: Call) -> bool:
    spans = history.spans.get("full", [])
    return any(span.start < call.received and call.sent < span.end for span in spans) or not history.faults_known


def _is_under_watch(earlier: list[Call]) -> bool:
    return any(call.form == "watching" and call.outcome == OK for call in earlier[-2:])


def _writes_around(calls: list[Call], index: int) -> list[Call]:
    ahead, behind = ([call for call in side if call.writes] for side in (calls[:index], calls[index + 1 :]))
    return ahead[-1:] + behind[:1]


def replies_are_proper(history: History) -> Iterator[Violation]:
    for calls in history.connections.values():
        for index, call in enumerate(calls):
            if call.code == "INDOUBT":
                proper = call.writes or _may_share_doubt(history, call, calls[:index], calls[index + 1 :])
            elif call.code == "OOM":
                adds = call.writes and call.kind != "renew" and (call.kind != "take" or "list" not in call.keys[0])
                proper = adds and "out of disk" in call.outcome and _may_be_full(history, call)
            elif call.code == "NOTRUN":
                proper = any(earlier.writes for earlier in calls[:index]) or _is_under_watch(calls[:index])
            elif call.code == "STALESEQ":
                proper = bool(call.once_id)
            elif call.code == "ERR":
                proper = call.kind == "reuse" or (call.form == "excessive" and "too much work" in call.outcome)
            else:
                proper = call.code in (OK, CONFLICT, CLOSED, TIMEOUT, ABANDONED, *REFUSALS)
            if not proper:
                yield Violation(
                    "true replies", "a reply that this command cannot have", (call, *_writes_around(calls, index))
                )


def cut_off_nodes_fall_silent(history: History) -> Iterator[Violation]:
    answered = [call for call in history.calls if call.outcome == OK and call.kind not in ("other", "listen", "wait")]
    answered = [call for call in answered if not call.once_id]
    for cut in history.spans.get("cut_off", []):
        for call in answered:
            allowed_until = cut.start if call.writes or call.strict else cut.start + CUT_OFF_S
            if allowed_until < call.sent and call.received < cut.end and cut.covers(call.node):
                yield Violation("cut off", f"answered what was sent {call.sent - cut.start:.3f} s in", (cut, call))


def recovery_is_quick(history: History) -> Iterator[Violation]:
    for kind, limit in (("recovery", RECOVERY_S), ("voting", VOTING_S)):
        for span in history.spans.get(kind, []):
            if span.end - span.start >= limit:
                yield Violation("recovery", f"it took {span.end - span.start:.1f} s", (span,))


def keys_expire_on_time(history: History) -> Iterator[Violation]:
    calls = (call for call in history.calls if call.kind in ("lease", "renew", "look"))
    for lease, *others in grouped(calls, lambda call: call.keys[0]).values():
        answered = [call for call in others if call.outcome == OK]
        present = [call for call in answered if call.values[0]]
        if lease.without_effect and present:
            yield Violation("refusals", "a refused key exists", (lease, present[0]))
        if lease.outcome != OK:
            continue
        last = next((call for call in present if call.kind == "renew"), lease)
        if not any(call.writes and call.in_doubt for call in others):
            for call in present:
                if call.sent > last.received + last.lifetime + LATE_S:
                    yield Violation("expiry", "a key outlived its deadline", (last, call))
        for gone in (call for call in answered if not call.values[0] and _must_see(call, lease)):
            if gone.received < last.sent + last.lifetime - EARLY_S:
                yield Violation("expiry", "a key went early", (last, gone))
            for call in present:
                if call.sent > gone.received:
                    yield Violation("expiry", "a key came back", (lease, gone, call))


def _must_see(call: Call, write: Call) -> bool:
    at_once = call.strict or call.writes or call.node == write.node
    return call.sent > write.received + (0 if at_once else STALENESS_S)
