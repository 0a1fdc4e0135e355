"""The promises about time, and that every call gets a proper answer."""

from dataclasses import replace
from typing import Iterator

from .data_checks import STALENESS_S
from .events import ABANDONED, CLOSED, CONFLICT, OK, REFUSALS, RESENDABLE, TIMEOUT, WITHOUT_EFFECT, Call, Span
from .model import History, Violation, grouped

WRITE_DEADLINE_S, OTHER_DEADLINE_S = 2, 5
CUT_OFF_S = 2
SILENCE_S = 0.25  # for a node to apply what it had received, and to notice that no more comes
EARLY_S, LATE_S = 0.25, 2
RECOVERY_S, VOTING_S = 15, 2


def _in_order(history: History, *kinds: str) -> list[Span]:
    return sorted((span for kind in kinds for span in history.spans.get(kind, [])), key=lambda span: span.start)


def _running_seconds(call: Call, stops: list[Span]) -> float:
    """How much of the call's wait neither its node nor the recorder is known to have been stopped."""
    seconds, reached = 0.0, call.sent
    for stop in stops:
        if stop.covers(call.node) and stop.start < call.received and stop.end > reached:
            seconds += max(0, stop.start - reached)
            reached = stop.end
    return seconds + max(0, call.received - reached)


def replies_come_in_time(history: History) -> Iterator[Violation]:
    stops = _in_order(history, "stalled", "paused" if history.faults_known else "silent")
    for call in (call for call in history.calls if call.kind not in ("take", "wait")):
        limit = WRITE_DEADLINE_S if call.writes else OTHER_DEADLINE_S
        if call.received - call.sent >= limit and (seconds := _running_seconds(call, stops)) >= limit:
            yield Violation("deadlines", f"no reply for {seconds:.3f} s", (call,))


def _may_share_doubt(history: History, read: Call, behind: list[Call]) -> bool:
    """A refusal of the read would speak for a write behind it too. So if that write was in the log when the log
    stopped, the read shares its doubt. A node that has been cut off for a while does not let it come to that."""
    stops = _in_order(history, "stalled", "paused")
    for cut in history.spans.get("cut_off", []):
        inside = cut.covers(read.node) and cut.start < read.sent and read.received < cut.end
        if inside and _running_seconds(replace(read, sent=cut.start, received=read.sent), stops) > SILENCE_S:
            return False
    return any(later.writes and later.in_doubt for later in behind)


def replies_are_proper(history: History) -> Iterator[Violation]:
    for pipeline in history.pipelines:
        for index, call in enumerate(pipeline):
            allowed = [OK, CONFLICT, CLOSED, TIMEOUT, ABANDONED, *REFUSALS]
            allowed += ["INDOUBT"] * (call.writes or _may_share_doubt(history, call, pipeline[index + 1 :]))
            allowed += ["STALESEQ"] * bool(call.once_id) + ["ERR"] * (call.kind == "reuse")
            allowed += ["OOM"] * (call.writes and "out of disk" in call.outcome)
            if call.code not in allowed:
                yield Violation("true replies", "a reply that this command cannot have", (call,))


def nodes_answer_before_closing(history: History) -> Iterator[Violation]:
    """But a node may close a connection that it has invited to resend, if no write of it can run any more."""
    invited: dict[int, float] = {}
    for call in (call for call in history.calls if call.code in RESENDABLE):
        invited[call.connection] = min(call.sent, invited.get(call.connection, call.sent))
    for call in (call for call in history.calls if call.outcome == CLOSED):
        alone = len(history.attempts.get(call.token, [])) <= 1
        if invited.get(call.connection, call.sent + 1) <= call.sent and not (alone and history.took_effect(call)):
            continue
        for alive in history.spans.get("alive", []):
            if alive.covers(call.node) and alive.start < call.opened and call.received < alive.end:
                yield Violation("no closing", "a living node closed in place of answering", (call, alive))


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
        if lease.code in WITHOUT_EFFECT and present:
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
