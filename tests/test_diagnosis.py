"""What tells an operator why requests are slow, who was denied, which keys are hot, and which release runs where."""

import contextlib
import re
import ssl
import subprocess
import time
import urllib.request

import pytest

from harness import PROGRAM, free_port, lockstep, wait_until
from harness.certificates import make_certificate
from harness.releases import PREVIOUS, form_with_old_node_first, release, set_program
from harness.slow_disk import slow_syncs
from open_bugs.distance import Distance

USERS = "default admin root\nuser game on >pw ~game:* %R~config:* +@all -flushall\n"


@pytest.fixture
def make_watched(make_cluster, tmp_path):
    """The cluster has users and metrics, and is not formed."""

    def make(node_flags=(), **options):
        (tmp_path / "users").write_text(USERS)
        node_flags = ["--password-file", tmp_path / "users", *node_flags]
        cluster = make_cluster(form=False, node_flags=node_flags, client_options={"password": "root"}, **options)
        for member in cluster.members:
            member.http_port = free_port()
            member.command += ["--http-listen", f"127.0.0.1:{member.http_port}"]
        return cluster

    return make


def metrics(member):
    with urllib.request.urlopen(f"http://127.0.0.1:{member.http_port}/metrics", timeout=30) as page:
        pairs = re.findall(r"^lockstep_(?:node|log)_(\S+) (\S+)$", page.read().decode(), re.MULTILINE)
    return {name: float(value) for name, value in pairs}


def mean(shown, name):
    return shown[f"{name}_seconds_sum"] / shown[f"{name}_seconds_count"]


def as_game(node):
    client = node.client()
    client("AUTH", "game", "pw")
    return client


def restart_cold(node, *flags):
    assert node.stop() == 0
    node.command += flags
    node.start()
    node.wait_for("serving")


def await_line(node, pattern):
    return wait_until(lambda: re.search(pattern, node.output()), f"{node.name} to say {pattern}")


def test_a_slow_sync_shows_in_the_round_and_is_no_distance(make_watched):
    cluster = make_watched(logs=1, nodes=1)
    cluster.logs[0].command[:0] = slow_syncs(cluster.directory, 200)
    cluster.form()
    client = cluster.client()
    for _ in range(10):
        client("INCR", "k")
    shown = metrics(cluster.nodes[0])
    assert [shown[f"write_{stage}_seconds_count"] for stage in ("at_node", "round", "apply")] == [10, 10, 10]
    assert mean(shown, "write_round") >= 0.2 > mean(shown, "write_at_node") + mean(shown, "write_apply")
    assert mean(metrics(cluster.logs[0]), "sync") >= 0.2
    assert shown["slow_writes_total"] == 10


def test_a_distant_nodes_writes_are_not_slow_for_their_distance(make_watched):
    cluster = make_watched(logs=1, nodes=1)
    with contextlib.closing(Distance(0.2)) as distance:
        distance.separate(cluster.nodes[0], cluster.logs)
        cluster.form()
        client = cluster.client()
        for _ in range(10):
            client("INCR", "k")
        shown = metrics(cluster.nodes[0])
    assert min(mean(shown, "write"), shown["distance_seconds"]) >= 0.2
    assert shown["slow_writes_total"] < 5


def test_a_write_that_holds_up_apply_is_named_with_its_user_and_without_its_data(make_watched):
    cluster = make_watched(logs=1, nodes=1)
    cluster.form()
    node = cluster.nodes[0]
    node.client()("SET", "game:private-key", "private-value")
    restart_cold(node, "--read-delay-ms", 1300)
    as_game(node).ask("APPEND", "game:private-key", "private-value")
    await_line(node, r"""paused for \S+ s: one operation held up all the others; 'append' by user "game" took""")
    assert mean(metrics(node), "write_apply") >= 1.3
    assert "private" not in node.output()


def test_other_pauses_name_their_causes_and_a_stopped_follower_lags(make_watched):
    cluster = make_watched(nodes=1)
    cluster.form()
    node, leader, client = cluster.nodes[0], cluster.leader(), cluster.client()
    followers = [log for log in cluster.logs if log is not leader]

    def lags():
        shown = metrics(leader)
        return [shown[f'follower_lag_entries{{address="{log.address}"}}'] for log in followers]

    wait_until(lambda: lags() == [0, 0], "the followers to have all")
    followers[0].pause()
    wait_until(lambda: client.ask("INCR", "k") and lags()[0] >= 20 > lags()[1], "one follower to lag")
    followers[1].pause()
    client.ask("INCR", "k")
    await_line(node, "so far: no leader of the log answered")
    for log in followers:
        log.resume()
    await_line(node, r"were paused for \S+ s: no leader of the log answered")

    node.pause()
    time.sleep(1.5)
    node.resume()
    await_line(node, r"were paused for \S+ s: this process stood still")
    node.client()("CLIENT", "PAUSE", 1000, "WRITE")
    await_line(node, """paused for 1000 ms: 'client.pause' by user "default" at 127.0.0.1""")


def test_denials_are_logged_at_a_bounded_rate_and_show_no_argument(make_watched):
    cluster = make_watched(logs=1, nodes=1)
    cluster.form()
    node = cluster.nodes[0]
    game, stranger = as_game(node), node.client(password=None)
    began = time.monotonic()
    stranger.pipeline([("AUTH", "private\nname", "private"), ("AUTH", "game", "private"), ("GET", "private")] * 500)
    game.pipeline([("FLUSHALL",), ("SET", "private", "private"), ("EVAL", "return redis.call('GET', 'private')", 0)])
    game.pipeline([("GET", "private")] * 997)
    said, periods = node.output(), 1 + (time.monotonic() - began) // 10
    for line in (
        r"a login as an unknown user from 127.0.0.1:\d+",
        r'a login as user "game" from 127.0.0.1:\d+',
        r"'get' to 127.0.0.1:\d+, which has not logged in",
        r"""'flushall' to user "game" at 127.0.0.1:\d+""",
        r"""'set' to user "game" at 127.0.0.1:\d+, for a key""",
        r"""a script's command to user "game" at 127.0.0.1:\d+, for a key""",
    ):
        assert re.search(f"warning denied {line}$", said, re.MULTILINE), line
    assert said.count("denied") <= 15 * periods
    assert "private" not in said
    assert metrics(node)["denied_commands_total"] == 1000


def test_the_days_left_follow_the_certificate(make_watched, tmp_path):
    certificate, key = make_certificate(tmp_path, "first")
    cluster = make_watched(logs=1, nodes=1, node_flags=["--tls-cert-file", certificate, "--tls-key-file", key])
    cluster.client_options["tls"] = ssl.create_default_context(cafile=certificate)
    cluster.form()
    assert metrics(cluster.nodes[0])["certificate_days_left"] == pytest.approx(30, abs=0.1)
    renewal = ["openssl", "req", "-x509", "-key", key, "-subj", "/CN=next", "-days", "90", "-out", tmp_path / "next"]
    subprocess.run(renewal, check=True)
    (tmp_path / "next").rename(certificate)
    wait_until(lambda: metrics(cluster.nodes[0])["certificate_days_left"] == pytest.approx(90, abs=0.1), "90 days")


def test_hot_keys_has_own_reads_and_all_writes_but_no_key_that_the_user_may_not_read(make_watched):
    cluster = make_watched(logs=1, nodes=2)
    cluster.form()
    there, here = cluster.client(0), cluster.client(1)
    turn = [("INCR", "bank:total")] * 9 + [("INCR", "game:score")] * 3 + [("GET", "game:elsewhere")] * 9
    for _ in range(10):
        there.pipeline(turn * 300)
        here.pipeline([("GET", "config:motd")] * 1500 + [("GET", "bank:rate")] * 1500)

    def listed(client, *count):
        return [(key, reads > 0, writes > 0) for key, reads, writes in client("LOCKSTEP", "HOTKEYS", *count)]

    assert listed(here, 1) == [(b"bank:total", False, True)]
    allowed = [(b"config:motd", True, False), (b"game:score", False, True)]
    assert sorted(listed(here)) == [(b"bank:rate", True, False), (b"bank:total", False, True), *allowed]
    assert sorted(listed(as_game(cluster.nodes[1]), 2)) == allowed


def test_frequencies_read_no_disk_and_other_reads_are_timed(make_watched):
    cluster = make_watched(logs=1, nodes=1, node_flags=["--cache", "1mb"])
    cluster.form()
    node, client, keys = cluster.nodes[0], cluster.client(), range(20_000)
    client.pipeline(("SET", key, ssl.RAND_bytes(500)) for key in keys)

    def misses_of(*command):
        before = metrics(node)
        replies = client.pipeline((*command, key) for key in keys)
        assert None not in replies
        after = metrics(node)
        return [after[name] - before[name] for name in ("cache_misses_total", "disk_read_seconds_count")]

    assert misses_of("OBJECT", "FREQ") == [0, 0]
    assert client.pipeline(("OBJECT", "FREQ", f"missing:{key}") for key in range(1000)).count(None) > 900
    assert min(misses_of("STRLEN")) > 1000


def test_status_shows_each_members_release(make_cluster):
    cluster = make_cluster(form=False, nodes=2)
    old = [cluster.logs[1], cluster.nodes[0]]
    set_program(release(PREVIOUS), *old)
    form_with_old_node_first(cluster, cluster.nodes[0])
    own = re.search(r"\d+\.\d+\.\d+", lockstep("--version", program=PROGRAM).stdout)[0]
    wanted = {getattr(each, "peer_address", each.address): PREVIOUS if each in old else own for each in cluster.members}

    def shown():
        status = cluster.status()
        return {member["address"]: member.get("release") for member in status["logs"] + status["nodes"]}

    wait_until(lambda: shown() == wanted, "all releases")
    text = lockstep("status", *cluster.admin_flags).stdout
    assert dict(re.findall(r"^(127\S+) .* (\d+\.\d+\.\d+)$", text, re.MULTILINE)) == wanted


def test_status_does_not_show_a_stopped_node_as_serving(make_cluster):
    cluster = make_cluster(logs=1, nodes=2)
    stopped = cluster.nodes[1]
    assert stopped.stop() == 0
    text = lockstep("status", *cluster.admin_flags).stdout
    assert re.search(rf"^{stopped.peer_address} +\S+ +(no answer|unreachable)", text, re.MULTILINE), text
    assert "All is well" not in text
