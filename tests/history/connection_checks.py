"""The promises about refusals, and about when a connection may be closed. They make a library's resending safe."""

from typing import Iterator

from .events import CLOSED, CONFLICT, OK, REFUSALS, RESENDABLE, Call
from .model import History, Violation

WRITER_SPAN_S = 10  # only LOCKSTEP AWAIT can invite a resend after a write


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


def _has_written(call: Call) -> bool:
    return call.writes and (call.code == "INDOUBT" or (call.outcome == OK and bool(call.values)))


def writers_get_only_notrun(history: History) -> Iterator[Violation]:
    """The recorder uses the plain port, where that holds for good. LOCKSTEP AWAIT keeps its TRYAGAIN."""
    for calls in history.connections.values():
        write = None
        for call in calls:
            if write and call.code in RESENDABLE and call.form != "awaiting":
                yield Violation("pipelines", "a reply invites a resend on a connection that has written", (write, call))
            if _has_written(call):
                write = call


def nodes_answer_before_closing(history: History) -> Iterator[Violation]:
    """But a node may close a connection that it has invited to resend. Libraries resend on that too, so it may not
    while a write that ran could be of the same pipeline. And one that stops serving closes its blocking pops."""
    for calls in history.connections.values():
        if call := next((call for call in calls if call.outcome == CLOSED), None):
            ran = [each for each in calls if each.writes and each.outcome == OK and each.values]
            if call.barred and not (ran and call.received < ran[-1].sent + WRITER_SPAN_S):
                continue
            if history.closed_by_living_node(call) and not (call.dismissed and history.has_stopped_serving(call)):
                yield Violation("no closing", "a living node closed in place of answering", (*ran[-1:], call))
