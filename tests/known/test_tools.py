"""What is still wrong with --skip."""

import hashlib
import itertools

import pytest

from harness import wait_until
from test_skipping import incident_on, upgrade
from test_skipping_and_room import EARN, SMALL_DISKS, earn_by_hash_or_else_by_source, fill, play


def fill_with_small_requests_and_be_refused(client):
    wait_until(lambda: client("UNLINK", "board") >= 0)
    wait_until(lambda: client("SET", "seed", "x" * 200_000))
    keys = itertools.count()
    wait_until(lambda: "OOM" in str(client.ask("COPY", "seed", next(keys))))
    wait_until(lambda: "OOM" in str(client.ask("INCR", "gold")))
    wait_until(lambda: client("DEL", *range(50)) >= 0)
    return "unlink"


@pytest.mark.xfail(reason="a log of 0.3.0 does not say which writes were refused, nor that it was full", strict=False)
def test_nodes_apply_no_refused_write_when_they_skip_in_an_old_log(make_cluster, tmp_path):
    incident = incident_on("0.3.0", make_cluster, tmp_path, **SMALL_DISKS)
    spots, gold = play(fill_with_small_requests_and_be_refused, incident)
    nodes = incident.cluster.nodes
    upgrade(*nodes)
    incident.skip(spots, *nodes)
    wait_until(lambda: not nodes[0].running or nodes[0].state() == "serving")
    if nodes[0].running:
        incident.expect(5000, gold)
    else:
        assert [node.wait() for node in nodes] == [1, 1]


def flush_scripts_and_call_one_in_a_transaction(client):
    earn_by_hash_or_else_by_source(client)
    wait_until(lambda: client("SCRIPT", "FLUSH"))
    earn_by_hash_or_else_by_source(client)
    return "script flush"


@pytest.mark.xfail(reason="the log does not say which commands of a transaction got NOSCRIPT", strict=False)
def test_nodes_run_no_script_that_a_transaction_had_lacked(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path, **SMALL_DISKS)
    spots, gold = play(flush_scripts_and_call_one_in_a_transaction, incident)
    incident.skip(spots, *incident.cluster.nodes)
    incident.expect(5000, gold)


def send_many_scripts_to_a_full_cluster_and_then_call_one(client):
    wait_until(lambda: client("UNLINK", "none") == 0)
    fill(client)
    for number in range(80):
        client.ask("EVAL", f"return {number} --{'x' * 20_000}", 0)
    wait_until(lambda: client("DEL", *range(100)) >= 0)
    wait_until(lambda: client("EVAL", EARN, 0))
    wait_until(lambda: client("EVALSHA", hashlib.sha1(EARN.encode()).hexdigest(), 0))
    return "unlink"


@pytest.mark.xfail(reason="a replay keeps the scripts that a full cluster did not, and then has no room", strict=False)
def test_nodes_lose_no_call_of_a_script_that_came_after_the_cluster_was_full(make_cluster, tmp_path):
    incident = incident_on(None, make_cluster, tmp_path, **SMALL_DISKS)
    spots, gold = play(send_many_scripts_to_a_full_cluster_and_then_call_one, incident)
    incident.skip(spots, *incident.cluster.nodes)
    incident.expect(5000, gold)
