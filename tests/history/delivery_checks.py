"""The promises about what is handed out: jobs to blocking pops, and messages to subscribers."""

from bisect import bisect_left
from itertools import pairwise
from typing import Iterator

from .events import OK
from .model import History, Violation, grouped

CENSUS_S, BEAT_S = 3, 0.5


def jobs_are_delivered_once(history: History) -> Iterator[Violation]:
    calls = (call for call in history.calls if call.kind in ("put", "take"))
    for queue, its_calls in grouped(calls, lambda call: call.keys[0]).items():
        puts = {call.basis: call for call in its_calls if call.kind == "put"}
        # The copies of a ONCE are one pop.
        pops = grouped((c for c in its_calls if c.kind == "take"), lambda call: call.once_id or id(call)).values()
        answers = [[call for call in copies if call.outcome == OK] for copies in pops]
        for first, *others in filter(None, answers):
            if any(other.values != first.values for other in others):
                yield Violation("once", "the copies of a pop got different replies", (first, *others))
        takes = [calls[0] for calls in answers if calls and calls[0].values]
        delivered = grouped(takes, lambda call: str(call.values[0]))
        for job, takers in delivered.items():
            if len(takers) > 1:
                yield Violation("delivery", f"{job} was delivered twice", tuple(takers))
            if job not in puts or puts[job].without_effect:
                yield Violation("delivery", f"{job} was delivered, and had been refused or never sent", tuple(takers))
        in_doubt = sum(not known and any(call.in_doubt for call in copies) for copies, known in zip(pops, answers))
        lost = [put for job, put in puts.items() if put.outcome == OK and job not in delivered]
        if len(lost) > in_doubt:
            what = f"{len(lost)} jobs of {queue} went to nobody, with {in_doubt} pops in doubt"
            yield Violation("delivery", what, tuple(lost))


def messages_come_once_and_in_order(history: History) -> Iterator[Violation]:
    for subscription in history.answered("listen"):
        for earlier, later in pairwise(subscription.values):
            if later <= earlier:
                yield Violation("messages", f"{subscription.node} published {later} after {earlier}")
            elif later > earlier + 1:
                yield Violation("messages", f"{subscription.node} published nothing between {earlier} and {later}")


def subscribers_are_counted(history: History) -> Iterator[Violation]:
    """The recorder has one subscriber on each node. Counts may lag by 3 s in which the log and the node are at work."""
    appends = grouped(history.answered("append"), lambda call: call.node)
    times = {node: sorted(c.sent for c in calls if c.received < c.sent + BEAT_S) for node, calls in appends.items()}

    def at_work(node: str, until: float) -> bool:
        sent = times.get(node, [])
        places = [bisect_left(sent, until - beat * BEAT_S) for beat in range(round(CENSUS_S / BEAT_S) + 2)]
        return len(set(places)) == len(places)

    subscriptions = [call for call in history.answered("listen") if call.values]
    for call in (call for call in history.answered("publish") if at_work(call.node, call.sent)):
        (number, count), since = call.values, call.sent - CENSUS_S
        heard = (each for each in subscriptions if each.sent < since and each.values[0] <= number <= each.values[-1])
        least = sum(at_work(each.node, call.sent) for each in heard)
        lives = (span for span in history.spans.get("alive", []) if span.start < call.received + BEAT_S)
        most = sum(span.end > since - BEAT_S for span in lives)  # a node's last process may count beside its new one
        if count < least or (history.faults_known and count > most):
            yield Violation("messages", f"a script counted {count} subscribers, not {least} to {most}", (call,))
