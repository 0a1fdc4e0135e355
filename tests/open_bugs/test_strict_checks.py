"""The trials of libraries and the history test, without the allowances that they make in `make test`."""

from dataclasses import replace

import pytest

from history.check import violations
from history.events import read_events
from history.model import History
from libraries.trial import ONE_NODE, failures_in_trial
from test_history import run_history

from . import expect, open_bug

AFTER_A_CRASH = ["restart", "crash", "disconnect"]


@open_bug("ioredis can hang after a node's crash, as it can with Valkey", rare=True)
@pytest.mark.parametrize("way, events", [("strict", AFTER_A_CRASH), ("sentinel", ["kill", "return", *AFTER_A_CRASH])])
def test_no_library_hangs_after_a_crash(tmp_path, way, events):
    where = failures_in_trial(tmp_path, way, events)
    assert where("unguarded") == where("vanished") == where("wrong_scans") == []
    assert {library for library, _ in where("stuck")} <= {"ioredis-5", "ioredis-6"}
    expect(not where("stuck"), where("stuck"))


@open_bug("Around a failover, some cluster clients stay with the dead node, hang in a scan, or scan wrongly")
def test_every_cluster_client_goes_on_and_scans_rightly_through_a_failover(tmp_path):
    where = failures_in_trial(tmp_path, "cluster", ["kill", "return", *ONE_NODE], patience_s=15)
    assert where("unguarded") == where("vanished") == []
    failures = {kind: where(kind) for kind in ("stuck", "wrong_scans", "hung_scans", "heard_twice")}
    expect(not any(failures.values()), failures)


@open_bug("On a busy machine replies come late, and a short lapse of a node puts reads in doubt", rare=True)
def test_a_history_needs_no_excuse(tmp_path):
    run_history(tmp_path)
    events = [*read_events(tmp_path / "run/record.jsonl"), *read_events(tmp_path / "run/faults.jsonl")]
    found = []
    for excuse, promise in (("stalled", "deadlines"), ("unserved", "true replies")):
        history = History([event for event in events if getattr(event, "kind", "") != excuse], faults_known=True)
        found += [replace(each, evidence=()) for each in violations(history) if each.promise == promise]
    expect(not found, found[:5])
