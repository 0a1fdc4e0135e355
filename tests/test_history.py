"""The guarantees of the manual, as clients see them; and that the checker objects when they are broken."""

import itertools
import os
import subprocess
import sys
import time
from dataclasses import replace

import pytest

from harness import ROOT, Process, wait_until
from harness.cgroup import MemoryCgroup
from history.check import check_files, violations
from history.events import CLOSED, CONFLICT, OK, Call, Digest, Final, Span, read_events
from history.model import History

# HISTORY_FLAGS="--rounds 3 --seed 7" makes the run long; see `python3 -m history.run --help`.
FLAGS = os.environ.get("HISTORY_FLAGS", "").split()


def run_history(tmp_path, *flags):
    command = [sys.executable, "-m", "history.run", "--dir", tmp_path / "run", *flags]
    assert subprocess.run(["setpriv", "--pdeathsig", "KILL", *command], cwd=ROOT / "tests").returncode == 0


@pytest.mark.timeout(0 if FLAGS else 600)
def test_promises_hold_while_real_processes_fail(tmp_path):
    run_history(tmp_path, *FLAGS)


def some_faults(names):
    return "--rounds", "1", "--only", names


@pytest.mark.timeout(600)
def test_promises_hold_at_capacity_and_beside_a_wrong_clock(tmp_path):
    full = "--full", "--players", "5000", "--node-flags", "--memory 64mb --disk 128mb"
    run_history(
        tmp_path, *full, "--wrong-clock", *some_faults("kill_minority,kill_everything,pause_leader,node_forgets")
    )


@pytest.mark.timeout(600)
def test_promises_hold_for_deep_multiplexing_over_a_slow_log(tmp_path):
    run_history(tmp_path, "--sync-ms", "10", *some_faults("kill_minority,kill_everything,pause_leader,node_forgets"))


@pytest.mark.timeout(600)
def test_promises_hold_in_a_memory_cgroup(tmp_path):
    MemoryCgroup(1 << 30).remove()  # or the test is skipped
    if b"tmpfs" in subprocess.check_output(["stat", "--file-system", "--format=%T", tmp_path]):
        pytest.skip("files in memory would count against the cgroup")
    confined = "--cgroup-mb", "128", "--node-flags", "--memory 128mb --disk 700mb"
    run_history(tmp_path, *confined, *some_faults("kill_node,kill_in_checkpoint,node_forgets"))


def test_promises_hold_while_the_cluster_fills_and_empties(make_cluster, tmp_path):
    cluster = make_cluster(node_flags=["--disk", "128mb"])
    nodes, record = ",".join(node.address for node in cluster.nodes), tmp_path / "record.jsonl"
    command = ["env", "-C", ROOT / "tests", sys.executable, "-m", "history.record", "--nodes", nodes, "--out", record]
    with Process(command, tmp_path / "recorder.log") as recorder, cluster.client() as client:
        wait_until(lambda: "recording" in recorder.output(), "the recorder to start")
        ballast = (f"ballast{number}" for number in itertools.count())
        for turn in range(6):
            while "out of disk" not in str(client.ask("SET", next(ballast), os.urandom(200_000))):
                pass
            time.sleep(0.7)
            client.ask("DEL", f"ballast{2 * turn}", f"ballast{2 * turn + 1}")
        assert recorder.stop() == 0, recorder.output()
    assert check_files(record, None)
    bursts = History(read_events(record), faults_known=False).bursts
    assert any((first.code, then.code) == ("OOM", OK) for burst in bursts for first, then in itertools.pairwise(burst))


def call(kind, keys, sent, values=(), outcome=OK, node="A", took=0.01, connection=None, **more):
    timing = dict(opened=sent, sent=sent, received=sent + took, connection=connection or round(sent * 1000))
    return Call(kind, list(keys), outcome=outcome, values=list(values), node=node, **timing | more)


def honest():
    """Each call is as close to breaking a promise as it may be. Ledgers are named by one letter."""
    once = dict(token="o", once_id="c", once_seq=1)
    ledgers = {"x": ["p", "m", "o", "w"], "y": ["m", "w", "d"], "z": ["q", "r"], "s": ["s"], "t": ["e", "f"]}
    ledgers |= {"u": ["h"], "v": list("01234567")}
    return {
        "push": call("append", "x", 10, [1], token="p"),
        "lagging": call("read", "x", 12, [""], node="B"),
        "own": call("read", "x", 10.02, ["p"]),
        "strict": call("read", "x", 10.03, ["p"], node="B", strict=True),
        "logged in": call("read", "x", 10.03, ["p"], node="B", local=True, connection=90, opened=9),
        "local": call("read", "x", 20.4, ["p"], node="B", local=True, connection=90, opened=9),
        "awaited": call("read", "x", 10.04, ["p"], node="B", basis="p"),
        "multi": call("append", "xy", 20, [2, 1], token="m", form="multi", took=1.99),
        "snapshot": call("read", "xy", 20.5, ["m", "m"], node="B", connection=1),
        "again": call("read", "x", 20.6, ["m"], node="B", connection=1),
        "once": call("append", "x", 30, outcome="INDOUBT", **once),
        "resent": call("append", "x", 31, [3], node="B", **once),
        "reuse": call("reuse", "x", 32, outcome="ERR", token="u", once_id="c", once_seq=1),
        "in time": call("other", "", 34.99, once_id="t", once_seq=1, once_until=33),
        "too late": call("other", "", 32.75, outcome="STALESEQ", once_id="t", once_seq=1, once_until=33),
        "purge": Span("purge", 35, 36),
        "purged": call("append", "x", 35.1, outcome="STALESEQ", **once),
        "watched": call("append", "xy", 40, [4, 2], token="w", form="watch", basis="o"),
        "doubt": call("append", "y", 50, outcome="INDOUBT", token="d"),
        "killed": call("append", "y", 55, outcome=CLOSED, token="k"),
        "alive": Span("alive", 1, 55, ["A"]),
        "first": call("append", "z", 60, [1], token="q"),
        "second": call("append", "z", 60, [2], token="r"),
        "third": call("append", "z", 60, outcome="NOTRUN", token="n"),
        "fourth": call("read", "z", 60, outcome="NOTRUN"),
        "restart": Span("started", 60, 60, ["B"]),
        "restarted": call("read", "z", 61, [""], node="B"),
        "cut": Span("cut_off", 70, 75, ["B"]),
        "still": Span("still", 70, 75, ["B"]),
        "before it": call("append", "y", 69.9, outcome="INDOUBT", node="B", token="a", connection=4, took=1.8),
        "between": call("read", "y", 70.34, outcome="INDOUBT", node="B", connection=4, took=1.4),
        "behind it": call("append", "y", 70.34, outcome="INDOUBT", node="B", connection=4, took=1.8, token="b"),
        "leased": call("read", "z", 71.99, ["r"], node="B"),
        "pause": Span("paused", 80, 86, ["A"]),
        "waited": call("read", "z", 81, ["r"], took=9.9),
        "lease": call("lease", "e", 100, ["OK"], lifetime=5),
        "gone": call("look", "e", 104.75, [0]),
        "other lease": call("lease", "f", 100.1, ["OK"], lifetime=5),
        "lingering": call("look", "f", 107.1, [1]),
        "job": call("put", "q", 108, basis="j"),
        "other job": call("put", "q", 108.1, basis="k"),
        "refused job": call("put", "q", 108.2, basis="l", outcome="TRYAGAIN"),
        "pop": call("take", "q", 108.3, ["j"], once_id="p", once_seq=1, took=6),
        "its copy": call("take", "q", 108.4, ["j"], once_id="p", once_seq=1),
        "pop in doubt": call("take", "q", 108.5, outcome="INDOUBT"),
        "subscription": call("listen", "", 109, [4, 5, 6]),
        "piece": call("append", "s", 132, [1], token="s", connection=2),
        "next piece": call("append", "s", 140, outcome="NOTRUN", token="t", connection=2),
        "its await": call("other", "", 141, outcome="TRYAGAIN", form="awaiting", connection=2),
        "its read": call("read", "s", 141.5, ["s"], connection=2),
        "last piece": call("append", "s", 142, outcome=CLOSED, token="v", connection=2),
        "its job": call("put", "q", 142, basis="m", outcome=CLOSED, connection=2),
        "alive again": Span("alive", 131, 150, ["A"]),
        "shared": call("append", "t", 143, outcome="INDOUBT", token="e", connection=3, took=1.8),
        "sharing": call("append", "t", 143.1, outcome="INDOUBT", token="f", connection=3, took=1.8),
        "full": Span("full", 160, 161),
        "no room": call("append", "t", 160.5, outcome="OOM out of disk", token="g"),
        "goes on": call("read", "t", 160.5, ["f"]),
        "ahead of it": call("read", "t", 171, ["f"]),
        "passed it": call("append", "u", 171, [1], token="h"),
        **{f"beat {n}": call("append", "v", 180 + n / 2, [n + 1], token=str(n)) for n in range(8)},
        "news": call("publish", "", 183.6, [5, 1]),
        "alive at last": Span("alive", 175, 185, ["A"]),
        "unread": call("read", "u", 190, ["h"], took=6, unread=True),
        "unread write": call("append", "u", 144, outcome="TRYAGAIN", token="i", unread=True, took=1),
        "refused meanwhile": call("read", "u", 144.5, outcome="LOADING"),
        "slow": call("read", "u", 200, ["h"], took=1.99),
        "behind slow": call("put", "r", 200, basis="n", outcome="TRYAGAIN", took=3.98),
        "last job": call("put", "p", 144.9, basis="o"),
        "waiter": call("take", "p", 145, outcome=CLOSED, took=1.9),
        "unserved": Span("unserved", 146.8, 146.95),
        "next waiter": call("take", "p", 147, ["o"]),
        "recovery": Span("recovery", 110, 124.9),
        "voting": Span("voting", 130, 131.9),
        "digest A": Digest("A", 7, "aa"),
        "digest B": Digest("B", 7, "aa"),
        "A": Final("A", ledgers, "ff"),
        "B": Final("B", ledgers, "ff"),
    }


def ends_with(**changed):
    return {node: dict(ledgers={**honest()[node].ledgers, **changed}) for node in "AB"}


def broken(events):
    return {violation.promise for violation in violations(History(events.values(), faults_known=True))}


def test_the_checker_accepts_an_honest_history():
    assert broken(honest()) == set()


@pytest.mark.parametrize(
    "promise, changes",
    [
        ("durability", ends_with(z=["q"])),
        ("at most once", ends_with(y=["m", "w", "d", "d"])),
        ("at most once", ends_with(x=["p", "m", "o", "w", "o"])),
        ("no invention", ends_with(z=["q", "r", "?"])),
        ("no invention", {"leased": dict(values=["n"])}),
        ("no invention", {"own": dict(values=["m"])}),
        ("refusals", ends_with(z=["q", "r", "n"])),
        ("refusals", {"doubt": dict(outcome="CLUSTERDOWN")}),
        ("refusals", {"watched": dict(outcome=CONFLICT)}),
        ("refusals", {"other lease": dict(outcome="TRYAGAIN")}),
        ("true replies", {"resent": dict(values=[4])}),
        ("true replies", {"own": dict(outcome="INDOUBT")}),
        ("true replies", {"first": dict(outcome="OOM")}),
        ("true replies", {"behind it": dict(outcome="NOTRUN")}),
        (
            "true replies",
            {"before it": dict(connection=5)}
            | {"behind it": dict(outcome=OK, values=[3], sent=71, received=72.1), "between": dict(received=72)},
        ),
        ("true replies", {"still": dict(start=69.98)}),
        ("once", {"reuse": dict(outcome=OK)}),
        ("once", {"resent": dict(outcome="STALESEQ")}),
        ("once", {"in time": dict(sent=35.01, received=35.02)}),
        ("once", {"too late": dict(sent=32.73, received=32.74)}),
        ("once", {"purge": dict(start=35.2)}),
        ("once", {"purge": dict(start=28, end=29.9)}),
        ("once", {"purged": dict(once_seq=2)}),
        ("atomicity", {"doubt": dict(keys=["y", "z"])}),
        ("one order", {"snapshot": dict(values=["m", ""])}),
        ("one order", {"again": dict(keys=["y"], values=[""])}),
        ("one order", {"doubt": dict(sent=20, received=22, connection=20000)} | ends_with(y=["d", "m", "w"])),
        ("one order", ends_with(x=["m", "p", "o", "w"])),
        ("once", {"its copy": dict(values=[])}),
        ("delivery", {"its copy": dict(once_id="")}),
        ("delivery", {"pop in doubt": dict(outcome="CLUSTERDOWN")}),
        ("delivery", {"pop in doubt": dict(once_id="p", once_seq=1)}),
        ("delivery", {"pop in doubt": dict(outcome=OK, values=["l"])}),
        ("messages", {"subscription": dict(values=[1, 2, 2])}),
        ("messages", {"subscription": dict(values=[2, 1])}),
        ("messages", {"subscription": dict(values=[1, 2, 4])}),
        ("messages", {"news": dict(values=[5, 0])}),
        ("messages", {"news": dict(values=[5, 2])}),
        ("true replies", {"ahead of it": dict(outcome="ERR this node's copy is damaged", values=[])}),
        ("deadlines", {"unread": dict(unread=False)}),
        ("deadlines", {"unread": dict(outcome="timeout", values=[])}),
        ("watch", {"watched": dict(basis="m")}),
        ("never stale", {"lagging": dict(sent=12.02, received=12.03)}),
        ("own writes", {"own": dict(values=[""])}),
        ("strict reads", {"strict": dict(values=[""])}),
        ("local reads", {"logged in": dict(values=[""])}),
        ("local reads", {"local": dict(opened=22, sent=22.01, received=22.02)}),
        ("await", {"awaited": dict(values=[""])}),
        ("fresh after a restart", {"restart": dict(start=60.5)}),
        ("order on a connection", {"again": dict(values=["p"])}),
        ("order on a connection", {"first": dict(values=[2]), "second": dict(values=[1])} | ends_with(z=["r", "q"])),
        ("pipelines", {"third": dict(outcome="TRYAGAIN")}),
        ("pipelines", {"fourth": dict(outcome=OK, values=["r"])}),
        ("pipelines", {"last piece": dict(outcome=OK, values=[2])} | ends_with(s=["s", "v"])),
        ("pipelines", {"last piece": dict(outcome="INDOUBT")}),
        ("refusals", ends_with(s=["s", "v"])),
        ("refusals", ends_with(t=["e", "f", "g"])),
        ("delivery", {"pop in doubt": dict(outcome=OK, values=["m"])}),
        ("delivery", {"pop in doubt": dict(outcome=CLOSED, connection=108200)}),
        ("no closing", {"last piece": dict(sent=141.9, received=141.91)}),
        ("no closing", {"its await": dict(outcome="NOTRUN")}),
        ("pipelines", {"next piece": dict(outcome="LOADING")}),
        ("pipelines", {"sharing": dict(outcome="TRYAGAIN")} | ends_with(t=["e"])),
        ("true replies", {"full": dict(end=160.4)}),
        ("true replies", {"goes on": dict(outcome="OOM out of disk")}),
        ("true replies", {"own": dict(outcome="NOTRUN")}),
        ("atomicity", {"doubt": dict(form="excessive")}),
        ("one order", {"goes on": dict(values=["e"])} | ends_with(t=["f", "e"])),
        ("deadlines", {"multi": dict(received=22.01)}),
        ("deadlines", {"behind slow": dict(received=204)}),
        ("deadlines", {"slow": dict(received=202.01)}),
        ("deadlines", {"slow": dict(outcome="TRYAGAIN", values=[])}),
        ("no closing", {"waiter": dict(received=146.7)}),
        ("no closing", {"unserved": dict(start=144, end=144.9)}),
        ("no closing", {"unserved": dict(nodes=["B"])}),
        ("delivery", {"next waiter": dict(values=[])}),
        ("deadlines", {"waited": dict(received=91.1)}),
        ("deadlines", {"pause": dict(nodes=["B"])}),
        ("no closing", {"unread write": dict(outcome=CLOSED)}),
        ("no closing", {"alive": dict(end=56)}),
        ("cut off", {"leased": dict(sent=72.01, received=72.02)}),
        ("cut off", {"leased": dict(strict=True)}),
        ("cut off", {"leased": dict(kind="glance", keys=[], values=[], sent=72.01, received=72.02)}),
        ("cut off", {"cut": dict(start=39, nodes=[])}),
        ("expiry", {"gone": dict(sent=104.7, received=104.71)}),
        ("expiry", {"lingering": dict(sent=107.2, received=107.21)}),
        ("expiry", {"lingering": dict(keys=["e"], sent=105, received=105.01)}),
        ("recovery", {"recovery": dict(end=125.1)}),
        ("recovery", {"voting": dict(end=132.1)}),
        ("recovery", {"B": dict(ledgers=None)}),
        ("equal copies", {"B": dict(digest="fe")}),
        ("equal copies", {"B": ends_with(z=["q"])["B"]}),
        ("equal copies", {"digest B": dict(digest="ab")}),
    ],
)
def test_the_checker_objects_to_a_doctored_history(promise, changes):
    events = honest()
    events.update({name: replace(events[name], **fields) for name, fields in changes.items()})
    assert promise in broken(events)


@pytest.mark.parametrize("ahead_of, sent, received", [("before it", 69.9, 70.1), ("between", 70.34, 71.71)])
def test_only_headway_ahead_of_a_stuck_write_excuses_passing_a_read(ahead_of, sent, received):
    events = {}
    for name, event in honest().items():
        if name == ahead_of:
            events["headway"] = call("other", "", sent, node="B", connection=4, took=received - sent)
        events[name] = replace(event, start=69.98) if name == "still" else event
    assert ("true replies" in broken(events)) == (ahead_of == "between")


@pytest.mark.parametrize("unserved", "AB")
def test_a_read_between_writes_that_ran_may_be_in_doubt_only_if_its_node_stopped_serving(unserved):
    events = {
        "before it": call("append", "y", 1, [1], token="a", connection=1),
        "between": call("read", "y", 1, outcome="INDOUBT", connection=1, took=1),
        "behind it": call("append", "y", 1, [2], token="b", connection=1, took=1),
        "unserved": Span("unserved", 1.5, 3, [unserved]),
    }
    assert ("true replies" in broken(events)) == (unserved == "B")


def test_the_checker_objects_to_an_empty_history():
    assert broken({}) == {"progress", "equal copies"}
