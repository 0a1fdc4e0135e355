"""Checks a record against each promise in docs/reference/guarantees.md. Exits with 1 if one was broken."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path
from typing import Optional

from . import connection_checks, data_checks, delivery_checks, time_checks
from .events import OK, read_events
from .model import History, Violation, grouped

CHECKS = (
    data_checks.copies_are_equal,
    data_checks.ledgers_hold_what_was_sent,
    data_checks.writes_did_as_they_replied,
    data_checks.once_numbers_count_once,
    data_checks.reads_are_fresh,
    data_checks.connections_never_go_back,
    data_checks.one_order_explains_all,
    connection_checks.bursts_can_be_resent,
    connection_checks.no_write_follows_an_invitation,
    connection_checks.writers_get_only_notrun,
    connection_checks.nodes_answer_before_closing,
    delivery_checks.jobs_are_delivered_once,
    delivery_checks.messages_come_once_and_in_order,
    delivery_checks.subscribers_are_counted,
    time_checks.replies_come_in_time,
    time_checks.replies_are_proper,
    time_checks.cut_off_nodes_fall_silent,
    time_checks.recovery_is_quick,
    time_checks.keys_expire_on_time,
)
EXAMPLES, EVIDENCE_LINES = 3, 12


def violations(history: History) -> list[Violation]:
    found = [violation for check in CHECKS for violation in check(history)]
    for kind in ("append", "read", "listen"):
        if not history.answered(kind):
            found.append(Violation("progress", f"no {kind} was ever answered"))
    return found


def _print_summary(history: History) -> None:
    for kind, calls in grouped(history.calls, lambda call: call.kind).items():
        print(f"{kind}: {dict(Counter(call.code for call in calls).most_common())}")
    print(f"answered, by form: {dict(Counter(call.form for call in history.calls if call.outcome == OK))}")
    doubtful = [calls[0] for calls in history.attempts.values() if all(call.in_doubt for call in calls)]
    print(f"writes left in doubt: {len(doubtful)}, of which {sum(map(history.took_effect, doubtful))} took effect")
    resent = sum(sum(call.outcome == OK for call in calls) > 1 for calls in history.attempts.values())
    print(f"ONCE commands answered more than once: {resent}")
    barred = Counter(call.code for call in history.calls if call.barred and call.writes)
    print(f"writes sent behind a reply that invites a resend: {dict(barred)}")
    counts: Counter[str] = Counter()
    for alive in history.spans.get("alive", []):
        counts.update(json.loads(alive.note or "{}"))
    print(f"the nodes counted at least: {dict(counts)}")
    if history.faults_known:
        print(f"faults: {dict(Counter(span.note for span in history.spans.get('fault', [])))}")
        for kind in history.spans.keys() & {"recovery", "voting"}:
            slowest = max(history.spans[kind], key=lambda span: span.end - span.start)
            print(f"slowest {kind}: {slowest.end - slowest.start:.1f} s, after {slowest.note}")
    else:
        print("without --faults: cut-offs, restarts and recovery times are not judged, nor waits while INFO hung too")


def check_files(record: Path, faults: Optional[Path]) -> bool:
    """Prints what happened and what was wrong, and returns whether every promise held."""
    history = History([*read_events(record), *(read_events(faults) if faults else [])], faults is not None)
    _print_summary(history)
    found = violations(history)
    for promise, broken in grouped(found, lambda violation: violation.promise).items():
        print(f"BROKEN: {promise}, {len(broken)} times")
        for violation in broken[:EXAMPLES]:
            print(f"  {violation.what}", *violation.evidence[:EVIDENCE_LINES], sep="\n    ")
    print(f"{len(history.calls)} calls to {len(history.finals)} nodes: {len(found)} violations")
    return not found


def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m history.check", description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument(
        "--faults",
        type=Path,
        help='lines such as {"kind": "cut_off", "start": UNIX, "end": UNIX, "nodes": ["HOST:PORT"]}: see Span in '
        "events.py. They must include every time that a node was paused, without power or out of the recorder's reach",
    )
    options = parser.parse_args()
    sys.exit(0 if check_files(options.record, options.faults) else 1)


if __name__ == "__main__":
    main()
