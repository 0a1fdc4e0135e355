"""The promises about refusals, and about when a connection may be closed. They make a library's resending safe."""

from typing import Iterator

from .events import CLOSED, CONFLICT, OK, REFUSALS, RESENDABLE, Call
from .ledgers import LOUD_TIMES, TOKEN_BYTES
from .model import History, Violation

PIPELINE_SPAN_S = 2
SPOOL_SHARE = 1 / 16 * 3 / 4


def bursts_can_be_resent(history: History) -> Iterator[Violation]:
    for burst in (burst for burst in history.bursts if len(burst) > 1):
        refused = next((index for index, call in enumerate(burst) if call.code in REFUSALS), len(burst))
        if any(call.outcome == OK or history.took_effect(call) for call in burst[refused:]):
            yield Violation("pipelines", "a command ran behind a refusal", tuple(burst))
        if any(call.code in RESENDABLE for call in burst) and any(map(history.took_effect, burst)):
            yield Violation("pipelines", "a write ran, and another reply invites a resend", tuple(burst))


def no_write_follows_an_invitation(history: History) -> Iterator[Violation]:
    """Any later bytes may be the tail of the pipeline that is being sent again. The other checks see to it that such a
    write had no effect even if it got no reply."""
    for call in (call for call in history.calls if call.barred and call.writes):
        ran = call.outcome == OK and bool(call.values)  # a blocking pop may time out
        if ran or call.code in ("INDOUBT", "OOM", CONFLICT):
            invitation = next(each for each in history.connections[call.connection] if each.code in RESENDABLE)
            yield Violation("pipelines", "a write was taken behind a reply that invites a resend", (invitation, call))


def _may_have_missed_an_invitation(history: History, calls: list[Call]) -> bool:
    """A close with requests unread is a reset, which takes the unread replies with it."""
    node, start, end = calls[0].node, calls[0].sent, calls[-1].received
    refusing = any(c.code in RESENDABLE and c.node == node and start < c.received < end for c in history.calls)
    return refusing and not any(map(history.took_effect, calls))


def _may_have_filled_the_spool(history: History, closed: Call) -> bool:
    """A client that does not read is closed once the unread replies pass a stated share of the node's disk."""
    loud = (call for call in history.calls if call.form == "loud" and call.node == closed.node)
    unread = sum(call.sent < closed.received and call.received > closed.sent for call in loud)
    limits = (int(span.note) for span in history.spans.get("disk", []) if span.covers(closed.node))
    return any(unread * LOUD_TIMES * TOKEN_BYTES > limit * SPOOL_SHARE for limit in limits if limit)


def nodes_answer_before_closing(history: History) -> Iterator[Violation]:
    """But a node may close a connection that it has invited to resend. Libraries resend on that too, so it may not
    while a write that ran could be of the same pipeline."""
    for calls in history.connections.values():
        if call := next((call for call in calls if call.outcome == CLOSED), None):
            ran = [each for each in calls if each.writes and each.outcome == OK and each.values]
            if call.barred and not (ran and call.received < ran[-1].sent + PIPELINE_SPAN_S):
                continue
            if call.unread and (
                _may_have_missed_an_invitation(history, calls) or _may_have_filled_the_spool(history, call)
            ):
                continue
            for alive in history.spans.get("alive", []):
                if alive.covers(call.node) and alive.start < call.opened and call.received < alive.end:
                    yield Violation("no closing", "a living node closed in place of answering", (*ran[-1:], call))
