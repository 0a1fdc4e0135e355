"""--skip of an operation that decided which later writes found room, or their script."""

import hashlib
import itertools
import os

import pytest

from harness import PROGRAM, Error, lockstep, wait_until
from harness.releases import OUTDATED, set_program
from test_skipping import Afresh, incident_on, leave_proof, skip

EARN = "return redis.call('INCR', 'gold')"
SMALL_DISKS = {"node_flags": ["--disk", "64mb"]}


def fill(client):
    keys = itertools.count()
    wait_until(lambda: "OOM" in str(client.pipeline([("SET", next(keys), os.urandom(100_000)) for _ in range(10)])))


def flush_and_write(client):
    fill(client)
    wait_until(lambda: client("FLUSHALL"))
    wait_until(lambda: client("SET", "large", os.urandom(3_000_000)))
    client.pipeline([("INCR", "gold")] * 20)
    return "flushall"


def fill_and_be_refused(client):
    fill(client)
    keys = itertools.count()
    wait_until(lambda: client("DEL", next(keys)) and client("SETRANGE", "hog", 0, os.urandom(2_000_000)))
    wait_until(lambda: "OOM" in str(client.pipeline([("INCR", "gold"), ("DEL", "none"), ("GET", "gold")] * 20)))
    wait_until(lambda: client("DEL", "hog") >= 0)
    return "setrange"


def flush_scripts_and_send_one_again(client):
    wait_until(lambda: client("SCRIPT", "LOAD", EARN))
    wait_until(lambda: client("SCRIPT", "FLUSH"))
    wait_until(lambda: "NOSCRIPT" in str(client.ask("EVALSHA", hashlib.sha1(EARN.encode()).hexdigest(), 0)))
    wait_until(lambda: client("EVAL", EARN, 0))
    return "script flush"


def send_a_script_once_and_then_its_hash(client):
    script = "return redis.call('INCRBY', ARGV[1], 1)"
    wait_until(lambda: client("EVAL", script, 0, "oops"))
    wait_until(lambda: client("EVALSHA", hashlib.sha1(script.encode()).hexdigest(), 0, "gold"))
    return "eval"


def flush_functions_and_load_others(client):
    def load(number):
        source = f"#!lua name=l{number}\nredis.register_function('f{number}', function() {EARN} end) --{'x' * 200_000}"
        return client.ask("FUNCTION", "LOAD", "REPLACE", source)

    numbers = itertools.count()
    wait_until(lambda: "OOM" in str(load(next(numbers))))
    wait_until(lambda: client("FUNCTION", "FLUSH"))
    wait_until(lambda: not isinstance(load("new"), Error))
    wait_until(lambda: client("FCALL", "fnew", 0))
    return "function flush"


def use_up_the_share_of_scripts(client):
    """Loads scripts until EVAL keeps no more."""

    def is_not_kept(number):
        source = f"return {number} --{'x' * 20_000}"
        client("EVAL", source, 0)
        return client("SCRIPT", "EXISTS", hashlib.sha1(source.encode()).hexdigest()) == [0]

    numbers = itertools.count()
    wait_until(lambda: is_not_kept(next(numbers)))


def earn_by_hash_or_else_by_source(client):
    call = ("EVALSHA", hashlib.sha1(EARN.encode()).hexdigest(), 0)
    (reply,) = wait_until(lambda: isinstance(done := client.pipeline([["MULTI"], call, ["EXEC"]])[-1], list) and done)
    if isinstance(reply, Error):
        wait_until(lambda: client("EVAL", EARN, 0))


def delete_and_call_a_script_that_is_never_kept(client):
    use_up_the_share_of_scripts(client)
    wait_until(lambda: client("UNLINK", "none") == 0)
    for _ in range(3):
        earn_by_hash_or_else_by_source(client)
    return "unlink"


def flush_a_full_share_of_scripts_and_call_a_new_one(client):
    use_up_the_share_of_scripts(client)
    wait_until(lambda: client("SCRIPT", "FLUSH"))
    for _ in range(3):
        wait_until(lambda: client("EVAL", EARN, 0))
        earn_by_hash_or_else_by_source(client)
    return "script flush"


def flush_scripts_and_call_one_in_a_transaction(client):
    earn_by_hash_or_else_by_source(client)
    wait_until(lambda: client("SCRIPT", "FLUSH"))
    earn_by_hash_or_else_by_source(client)
    return "script flush"


def send_many_scripts_to_a_full_cluster_and_then_call_one(client):
    wait_until(lambda: client("UNLINK", "none") == 0)
    fill(client)
    for number in range(80):
        client.ask("EVAL", f"return {number} --{'x' * 20_000}", 0)
    wait_until(lambda: client("DEL", *range(100)) >= 0)
    wait_until(lambda: client("EVAL", EARN, 0))
    wait_until(lambda: client("EVALSHA", hashlib.sha1(EARN.encode()).hexdigest(), 0))
    return "unlink"


def load_a_script_and_call_it(client):
    digest = wait_until(lambda: client("SCRIPT", "LOAD", EARN))
    wait_until(lambda: client("EVALSHA", digest, 0))
    return "script load"


def fill_with_small_requests_and_be_refused(client):
    wait_until(lambda: client("UNLINK", "board") >= 0)
    wait_until(lambda: client("SET", "seed", "x" * 200_000))
    keys = itertools.count()
    wait_until(lambda: "OOM" in str(client.ask("COPY", "seed", next(keys))))
    wait_until(lambda: "OOM" in str(client.ask("INCR", "gold")))
    wait_until(lambda: client("DEL", *range(50)) >= 0)
    return "unlink"


def flush_functions_and_load_a_newer_library(client):
    def load(*names):
        functions = [f"redis.register_function('{name}', function() {EARN} end)" for name in names]
        return "#!lua name=shop\n" + "\n".join(functions)

    wait_until(lambda: client("FUNCTION", "LOAD", "REPLACE", load("old")))
    wait_until(lambda: client("FUNCTION", "FLUSH"))
    for _ in range(2):  # the second gets the first's reply
        wait_until(lambda: "not found" in str(client.ask("ONCE", "shopper", 1, "FCALL", "old", 0)))
    wait_until(lambda: client("ONCE", "admin", 1, "FUNCTION", "LOAD", load("old", "new")))
    for _ in range(3):
        wait_until(lambda: client("FCALL", "new", 0))
    return "function flush"


STORIES = [
    flush_and_write,
    fill_and_be_refused,
    flush_scripts_and_send_one_again,
    flush_functions_and_load_others,
    send_a_script_once_and_then_its_hash,
    delete_and_call_a_script_that_is_never_kept,
    flush_a_full_share_of_scripts_and_call_a_new_one,
    flush_scripts_and_call_one_in_a_transaction,
    send_many_scripts_to_a_full_cluster_and_then_call_one,
    load_a_script_and_call_it,
    flush_functions_and_load_a_newer_library,
]


def play(story, incident, with_proof=False):
    """Returns what to skip, and the gold."""
    client = Afresh(incident.cluster)
    mistake = story(client)
    if with_proof:
        leave_proof(client)
    gold = wait_until(lambda: client("INCR", "gold"))
    return incident.find(mistake), b"%d" % gold


def start_restored(cluster):
    for member in cluster.members:
        member.start()
    lockstep("init", *cluster.admin_flags, "--from", cluster.nodes[0].directory, check=True)
    cluster.wait_until_serving()
    return cluster.client()


@pytest.mark.parametrize("story", STORIES)
def test_what_nodes_of_0_4_0_have_skipped_replays_and_restores_alike(make_cluster, tmp_path, story):
    """They skipped any operation, and gave the writes behind it the fates that their notices showed."""
    incident = incident_on("0.4.0", make_cluster, tmp_path, **SMALL_DISKS)
    cluster = incident.cluster
    spots, gold = play(story, incident)
    incident.roll_back(*cluster.nodes)
    skip(spots, *cluster.nodes)
    incident.expect(5000, gold)
    digest = cluster.agreed_digest()

    incident.roll_back(cluster.nodes[0])
    assert cluster.nodes[1].stop() == 0
    cluster.admin_program = PROGRAM
    set_program(PROGRAM, *cluster.nodes)
    for node in cluster.nodes:
        node.start()
    incident.expect(5000, gold)

    incident.back_up()
    restored = make_cluster(form=False, logs=1, nodes=1)
    lockstep("restore", "--from", incident.backup, "--dir", restored.nodes[0].directory, "--skip", spots, check=True)
    start_restored(restored)
    assert restored.agreed_digest() == digest


@pytest.mark.parametrize(
    "story, version",
    [
        *itertools.product(STORIES, [None]),
        *itertools.product([*STORIES[:3], flush_scripts_and_call_one_in_a_transaction], [OUTDATED]),
    ],
)
def test_a_restore_gives_each_later_write_the_fate_that_it_had(make_cluster, tmp_path, story, version):
    incident = incident_on(version, make_cluster, tmp_path, **SMALL_DISKS)
    spots, gold = play(story, incident, with_proof=version is not None)
    restored = make_cluster(form=False, logs=1, nodes=1)
    directory = restored.nodes[0].directory
    lockstep("restore", "--from", incident.backup, "--dir", directory, "--skip", spots, check=True)
    assert start_restored(restored).pipeline([("ZCARD", "board"), ("GET", "gold")]) == [5000, gold]


def skip_an_eval_and_be_refused(incident):
    """Old nodes did not keep its script, so the next call by its hash was refused, and sent again."""
    client = Afresh(incident.cluster)
    wait_until(lambda: client("EVAL", EARN, 0))
    spots = incident.find("eval")
    incident.roll_back(*incident.cluster.nodes)
    skip(spots, *incident.cluster.nodes)
    incident.cluster.wait_until_serving()
    wait_until(lambda: "NOSCRIPT" in str(client.ask("EVALSHA", hashlib.sha1(EARN.encode()).hexdigest(), 0)))
    return spots, wait_until(lambda: client("EVAL", EARN, 0))


def test_a_restore_agrees_with_old_nodes_that_skipped_an_eval(make_cluster, tmp_path):
    incident = incident_on(OUTDATED, make_cluster, tmp_path)
    spots, gold = skip_an_eval_and_be_refused(incident)
    incident.back_up()
    restored = make_cluster(form=False, logs=1, nodes=1)
    result = lockstep("restore", "--from", incident.backup, "--dir", restored.nodes[0].directory, "--skip", spots)
    assert result.returncode == 1 and "the result is exact" in result.stderr
    assert start_restored(restored)("GET", "gold") == b"%d" % gold


@pytest.mark.parametrize("story", [flush_scripts_and_send_one_again, fill_and_be_refused])
def test_a_restore_claims_no_success_if_an_old_log_does_not_show_what_was_refused(make_cluster, tmp_path, story):
    """An audit may happen to prove that the nodes ran the operation. Then the result must be exact."""
    incident = incident_on(OUTDATED, make_cluster, tmp_path, **SMALL_DISKS)
    spots, gold = play(story, incident)
    restored = make_cluster(form=False, logs=1, nodes=1)
    result = lockstep("restore", "--from", incident.backup, "--dir", restored.nodes[0].directory, "--skip", spots)
    if result.returncode == 0:
        assert start_restored(restored)("GET", "gold") == gold
    else:
        assert result.returncode == 1 and "writes may be lost or doubled" in result.stderr
