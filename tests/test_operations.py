"""Watching a cluster, restarting it in use, and putting HAProxy in front."""

import itertools
import json
import os
import re
import shutil
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.client import HTTPConnection
from urllib.parse import urlencode

import pytest

from harness import PROGRAM, ROOT, Client, Error, Process, free_port, lockstep, wait_until
from harness.counting import Counting
from harness.faults import read_beside_a_write

MONITORING = ROOT / "packaging/monitoring"


@pytest.fixture
def unformed(make_cluster):
    cluster = make_cluster(form=False)
    for member in cluster.members:
        member.http_port = free_port()
        member.command += ["--http-listen", f"127.0.0.1:{member.http_port}"]
    return cluster


@pytest.fixture
def watched(unformed):
    unformed.form()
    return unformed


def fetch(port, path, method="GET"):
    connection = HTTPConnection("127.0.0.1", port, timeout=30)
    connection.request(method, path)
    response = connection.getresponse()
    return response.status, response.read().decode()


def wait_for_answer(member, status, text):
    wait_until(lambda: fetch(member.http_port, "/ready") == (status, text + "\n"), f"{member.name} to say {text}")


def metrics(member):
    lines = fetch(member.http_port, "/metrics")[1].splitlines()
    return {line.split()[0]: float(line.split()[1]) for line in lines if not line.startswith("#")}


def test_readiness_follows_the_state(unformed):
    log, node = unformed.logs[0], unformed.nodes[0]
    for member in unformed.members:
        member.start()
    wait_for_answer(log, 503, "empty")
    wait_for_answer(node, 503, "catching_up")
    lockstep("init", *unformed.admin_flags, check=True)
    for member in unformed.members:
        wait_for_answer(member, 200, "ready")
    for other in unformed.logs[1:]:
        other.kill()
    wait_for_answer(node, 503, "cut_off")
    wait_for_answer(log, 503, "no leader")


def test_metrics_show_latencies_commands_keys_and_fullness(watched):
    node = watched.nodes[0]
    client = node.client()
    client.pipeline([("SET", f"key:{number}", "x" * 1000, "EX", 1000) for number in range(30)])
    client("SET", "lasting", 1)
    for number in range(20):
        client.ask("INCR" if number < 2 else "GET", f"key:{number}")
    shown = {name.removeprefix("lockstep_node_"): value for name, value in metrics(node).items()}

    assert shown['command_calls_total{command="get"}'] == 18
    assert shown['command_failures_total{command="incr"}'] == 2
    assert shown['command_seconds_total{command="set"}'] > 0
    for kind, count in ("read", 18), ("write", 33):
        buckets = [value for name, value in shown.items() if name.startswith(f"{kind}_seconds_bucket")]
        assert buckets == sorted(buckets)
        assert shown[f'{kind}_seconds_bucket{{le="+Inf"}}'] == shown[f"{kind}_seconds_count"] == count
    assert (shown['keys{db="0"}'], shown['expiring_keys{db="0"}']) == (31, 30)
    assert 0 < shown["fullness_ratio"] == pytest.approx(shown["stored_bytes"] / shown["stored_limit_bytes"])


def test_metrics_count_and_cover_the_dashboard_and_alerts(watched):
    node = watched.nodes[0]
    before = metrics(node)
    node.client().pipeline([("INCR", "k")] * 100)
    after = metrics(node)
    assert after["lockstep_node_commands_processed_total"] - before["lockstep_node_commands_processed_total"] == 100
    assert after['lockstep_node_state{state="serving"}'] == 1
    assert sum(metrics(log)["lockstep_log_leads"] for log in watched.logs) == 1

    offered = {name.split("{")[0] for name in [*after, *metrics(watched.logs[0])]}
    for file in (MONITORING / "dashboard.json", MONITORING / "alerts.yml", ROOT / "docs/reference/monitoring.md"):
        assert set(re.findall(r"lockstep_(?:node|log)_\w+", file.read_text())) <= offered, file


@pytest.mark.parametrize("flag, size", [("--disk", "280mb"), ("--memory", "96mb")])
def test_status_names_a_small_node_until_it_is_larger(watched, flag, size):
    first, small = watched.nodes[0], watched.nodes[2]
    usual = list(small.command)
    for command, is_small in (([*usual, flag, size], True), (usual, False)):
        assert small.stop() == 0
        small.command = command
        small.start()
        small.wait_for("serving")
        wait_until(lambda: metrics(first)["lockstep_node_has_small_node"] == is_small, "the node to count")
        wait_until(lambda: len(watched.status()["problems"]) == is_small, "status to agree")
        for problem in watched.status()["problems"]:
            assert problem.startswith(f"{small.peer_address} has only {size[:-2]}") and f" of {flag}," in problem


@pytest.mark.parametrize("is_brief", [False, True], ids=["lasting", "until"])
def test_status_says_when_new_once_ids_are_refused(make_cluster, is_brief):
    cluster = make_cluster(logs=1, nodes=1, node_flags=["--disk", "32mb"])
    client = cluster.client()
    ids = itertools.count()
    once = ("ONCE", "UNTIL", int(time.time() + 600) * 1000) if is_brief else ("ONCE",)

    def is_refused():
        replies = client.pipeline([(*once, next(ids), 1, "SET", "receipt", "r" * 900, "GET") for _ in range(50)])
        return any(isinstance(reply, Error) and reply.prefix == "OOM" for reply in replies)

    assert not is_refused()
    assert 0 < int(client.info("lockstep")["once_ids_percent"]) < 50
    wait_until(lambda: cluster.status()["problems"] == [], "all to be well")
    assert any(is_refused() for _ in range(200))
    assert client.info("lockstep")["once_ids_percent"] == "100"
    (problem,) = cluster.status()["problems"]
    assert problem.startswith("ONCE ids have used up their share")


def test_the_leader_names_a_node_that_is_absent_until_it_is_removed(watched):
    def absent():
        shown = {name for log in watched.logs for name, value in metrics(log).items() if value == 1}
        return [name for name in shown if name.startswith("lockstep_log_node_absent")]

    node = watched.nodes[2]
    wait_until(lambda: absent() == [], "all nodes to report")
    node.kill()
    wait_until(lambda: absent() == [f'lockstep_log_node_absent{{address="{node.peer_address}"}}'], "its absence")
    lockstep("remove-node", node.peer_address, *watched.admin_flags, check=True)
    assert absent() == []


def test_the_replicas_tell_how_old_the_last_backup_is(watched, tmp_path):
    def backed_up_to():
        return min(metrics(log)["lockstep_log_backed_up_to_seconds"] for log in watched.logs)

    command, began = ["backup", *watched.admin_flags, "--dir", tmp_path / "backup"], time.time()
    assert backed_up_to() == 0
    lockstep(*command, check=True)
    assert began - 0.001 <= backed_up_to() <= time.time()
    with Process([PROGRAM, *command, "--follow"], tmp_path / "backup.log") as follower:
        wait_until(lambda: "following" in follower.output())
        later = time.time()
        wait_until(lambda: backed_up_to() > later, "the follower to report")


@pytest.mark.skipif(not shutil.which("prometheus"), reason="needs the package prometheus, which would start a service")
def test_prometheus_answers_every_query_and_raises_the_alerts(watched, tmp_path):
    config = (MONITORING / "prometheus.yml").read_text().replace("10s", "500ms")
    members = iter(watched.members)
    config = re.sub(r"10\.0\.0\.\d+:\d+", lambda _: f"127.0.0.1:{next(members).http_port}", config)
    (tmp_path / "prometheus.yml").write_text(config)
    rules = (MONITORING / "alerts.yml").read_text()
    (tmp_path / "alerts.yml").write_text(rules)
    port = free_port()
    flags = [f"--config.file={tmp_path}/prometheus.yml", f"--storage.tsdb.path={tmp_path}/series"]

    def query(expression):
        status, text = fetch(port, "/api/v1/query?" + urlencode({"query": expression}))
        return json.loads(text)["data"]["result"] if status == 200 else []

    def raised():
        return {alert["metric"]["alertname"].removeprefix("Lockstep") for alert in query("ALERTS")}

    panels = json.loads((MONITORING / "dashboard.json").read_text())["panels"]
    queries = [target["expr"].replace("$__rate_interval", "1m") for panel in panels for target in panel["targets"]]
    queries += [re.sub(" (==|<|>) ", r" \1 bool ", condition) for condition in re.findall("expr: (.*)", rules)]
    with Process(["prometheus", *flags, f"--web.listen-address=127.0.0.1:{port}"], tmp_path / "prometheus.log"):
        with Counting(lambda thread: watched.client(thread % 3)):
            for expression in queries:
                wait_until(lambda: query(expression), expression)
            wait_until(lambda: raised() <= {"WritesAreSlow", "HasNoBackup"}, "a sound cluster to raise nothing")
            wait_until(lambda: "HasNoBackup" in raised(), "the lack of a backup")
        for log in watched.logs[1:]:
            log.kill()
        watched.nodes[0].wait_for("cut_off")
        watched.client().pipeline([("GET", "k"), ("AUTH", "nobody", "nothing")] * 2000)
        outage = {"HasNoLeader", "ReplicaIsMissing", "MemberIsDown", "NodeIsNotServing", "CommandsAreRefused"}
        wait_until(lambda: raised() >= {*outage, "LoginsAreFailing"}, "the alerts of an outage")


def test_the_http_port_shrugs_off_other_requests(watched):
    port = watched.nodes[0].http_port
    idle = [socket.create_connection(("127.0.0.1", port)) for _ in range(100)]
    assert fetch(port, "/ready?from=balancer", "HEAD") == (200, "")
    assert fetch(port, "/") == (404, "The pages are:\n/metrics\n/ready\n")
    assert fetch(port, "/ready", "POST")[0] == 405
    for request in (b"*1\r\n$4\r\nPING\r\n", b"GET /" + b"x" * 8187):
        with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
            connection.sendall(request)
            assert connection.recv(12) == b"HTTP/1.1 400"
    assert idle[0].recv(1) == b""


def test_a_node_out_of_descriptors_keeps_its_clients_and_its_files(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=1, log_flags=["--retain", "4mb"])
    node = cluster.nodes[0]
    node.command[:0] = ["prlimit", "--nofile=200"]
    cluster.form()
    early = node.client()
    with ExitStack() as crowd:
        for _ in range(300):
            crowd.enter_context(socket.create_connection(("127.0.0.1", node.port)))
        wait_until(lambda: "too many open files" in node.output())
        checkpoints = int(early.info("lockstep")["checkpoints"])
        for index in range(100):
            early("SET", index, os.urandom(100_000))
        wait_until(lambda: int(early.info("lockstep")["checkpoints"]) > checkpoints)
    assert wait_until(lambda: node.client()("DBSIZE")) == 100


def restart_when_safe(member):
    assert member.stop() == 0
    member.start()
    wait_for_answer(member, 200, "ready")


def test_replicas_restart_in_turn_and_no_client_notices(watched):
    with Counting(lambda thread: watched.client(thread % 3)) as counting:
        for log in watched.logs * 2:
            restart_when_safe(log)
            counting.wait_for_progress()
    assert (counting.errors, counting.lost_connections) == ([], 0)
    counting.check(watched.client())


@pytest.fixture
def haproxy_port(watched, tmp_path):
    """Runs the shipped configuration, with each port of the shipped node settings replaced by the cluster's own."""
    port = free_port()
    settings = (ROOT / "packaging/lockstep.conf").read_text().split("[node]")[1]
    shipped = dict(re.findall(r"^(\S*listen) = \S+:(\d+)", settings, re.MULTILINE))
    config = (ROOT / "packaging/haproxy.cfg").read_text().replace("127.0.0.1:6380", f"127.0.0.1:{port}")
    for index, node in enumerate(watched.nodes):
        for name, own in ("listen", node.port), ("strict-listen", node.strict_port):
            line = f"10.0.0.1{index}:{shipped.get(name)} port {shipped['http-listen']}"
            config = config.replace(line, f"127.0.0.1:{own} port {node.http_port}")
    assert "10.0.0." not in config
    (tmp_path / "haproxy.cfg").write_text(config.replace("maxconn 8000", "maxconn 100"))
    with Process(["/usr/sbin/haproxy", "-db", "-f", tmp_path / "haproxy.cfg"], tmp_path / "haproxy.log"):
        yield port


def test_nodes_restart_and_die_behind_haproxy(watched, haproxy_port):
    with Counting(lambda _: Client(haproxy_port)) as counting:
        assert all(metrics(node)["lockstep_node_connected_clients"] > 0 for node in watched.nodes)
        for node in watched.nodes:
            restart_when_safe(node)
            counting.wait_for_progress()
        watched.nodes[0].kill()
        counting.wait_for_progress()
    assert "INDOUBT" not in counting.errors
    counting.check(Client(haproxy_port))
    watched.agreed_digest()


def test_a_pool_behind_haproxy_sees_its_own_writes(watched, haproxy_port):
    nodes = {node.client().info("server")["run_id"]: node for node in watched.nodes}
    pool = {}
    while len(pool) < 2:
        client = wait_until(lambda: Client(haproxy_port))
        pool[nodes[client.info("server")["run_id"]]] = client
    (_, writer), (readers_node, reader) = pool.items()
    for number in range(20):
        assert read_beside_a_write(writer, reader, readers_node, f"session:{number}") == b"written"


def test_nodes_are_added_and_all_the_first_ones_removed_under_load(make_cluster):
    cluster = make_cluster(nodes=2)
    in_use = list(cluster.nodes)
    with Counting(lambda thread: in_use[thread % 2].client()) as counting:
        for place in range(2):
            old, new = in_use[place], cluster.add_node()
            new.start()
            new.wait_for("serving")
            in_use[place] = new
            assert old.stop() == 0
            wait_until(lambda: lockstep("remove-node", old.peer_address, *cluster.admin_flags).returncode == 0)
            counting.wait_for_progress()
    assert {node["address"] for node in cluster.status()["nodes"]} == {node.peer_address for node in in_use}
    counting.check(in_use[0].client())
    cluster.agreed_digest()


def test_a_crash_between_the_slices_of_an_operation_names_it(make_cluster):
    """The script sleeps at each link of a cold chain, for 10 s in all, and the node's loop goes on meanwhile."""
    cluster = make_cluster(nodes=1, node_flags=["--read-delay-ms", "200"])
    (node,) = cluster.nodes
    node.client()("MSET", *(word for link in range(60) for word in (link, link + 1)))
    node.client()("LOCKSTEP", "DIGEST")  # makes a checkpoint
    node.restart()
    cluster.wait_until_serving()
    node.client()("RPUSH", "done", "earlier")
    walk = "local key = 0 while key do for i = 1, 20000 do end key = redis.call('GET', key) end"
    node.client().send("EVAL", f"redis.call('RPUSH', 'done', 'poison') {walk}", 0)
    wait_until(lambda: node.client().info("lockstep")["apply_suspensions"] == "1")
    node.signal(signal.SIGABRT)
    node.wait()
    node.command += ["--skip", re.findall(r"give --skip (\S+)", node.output())[0]]
    node.start()
    wait_until(lambda: node.client().info("lockstep")["apply_suspensions"] == "1")
    os.kill(int(re.findall(r"process (\d+) tries", node.output())[0]), signal.SIGABRT)
    cluster.wait_until_serving()
    assert node.client()("LRANGE", "done", 0, -1) == [b"earlier"]


def test_no_command_believes_a_stranger_when_its_own_replicas_are_down(make_cluster, tmp_path):
    down, stranger = make_cluster(form=False, nodes=0), make_cluster(logs=1, nodes=2)
    mixed = ["--log", f"{down.log_list},{stranger.log_list}"]
    assert json.loads(lockstep("status", "--json", *mixed).stdout)["leader"] is None
    with ThreadPoolExecutor() as pool:
        commands = (
            ["status"],
            ["backup", "--dir", tmp_path / "backup"],
            ["export", "--to", tmp_path / "dump.rdb"],
            ["remove-node", stranger.nodes[0].peer_address, "--force"],
        )
        for result in pool.map(lambda command: lockstep(*command, *mixed), commands):
            assert result.returncode == 1 and f"give --log {stranger.log_list}" in result.stdout + result.stderr
    assert not (tmp_path / "backup").exists() and not (tmp_path / "dump.rdb").exists()
    assert stranger.nodes[0].client()("SET", "key", 1)
