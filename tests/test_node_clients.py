"""Node.js clients and libraries, unmodified, and the ONCE wrapper for ioredis. The checks are in tests/node."""

import fcntl
import os
import subprocess
import time

import pytest

from harness import ROOT, wait_until
from harness.faults import kill_leader_and_each_node

SCRIPTS = ROOT / "tests/node"


@pytest.fixture(scope="module")
def run_script():
    with open(SCRIPTS / "package.json") as manifest:
        fcntl.flock(manifest, fcntl.LOCK_EX)  # other test processes may be installing too
        if not (SCRIPTS / "node_modules/.package-lock.json").exists():
            subprocess.run(["npm", "ci", "--ignore-scripts", "--no-audit", "--no-fund"], cwd=SCRIPTS, check=True)

    def run(name, cluster, faults=None):
        command = ["node", SCRIPTS / name, *(str(node.port) for node in cluster.nodes)]
        environment = {**os.environ, "NODE_PATH": str(SCRIPTS / "node_modules")}
        with subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as script:
            try:
                if faults:
                    assert script.stdout.readline() == b"ready\n"
                    faults(cluster)
                print(script.communicate(timeout=120)[0].decode())
            finally:
                script.kill()
        assert script.returncode == 0

    return run


def test_clients_and_libraries(cluster, run_script):
    run_script("libraries.js", cluster)


@pytest.mark.parametrize("script", ["bullmq.js", "redlock.js", "once.js"])
def test_through_a_failover_and_the_death_of_nodes(cluster, run_script, script):
    run_script(script, cluster, kill_leader_and_each_node)
    cluster.agreed_digest()


def test_the_wrapper_takes_rules_prefixes_and_callbacks(make_cluster, run_script, tmp_path):
    (tmp_path / "users").write_text("default admin root\nuser game on >pw ~game:* +@all\n")
    flags = ["--password-file", tmp_path / "users"]
    run_script("once_options.js", make_cluster(logs=1, nodes=1, node_flags=flags, client_options={"password": "root"}))


def test_the_wrapper_waits_on_a_live_node_and_leaves_a_silent_one(cluster, run_script):
    def silence_its_node(cluster):
        port = int(cluster.client()("STRICT", "GET", "port"))
        next(node for node in cluster.nodes if node.port == port).pause()

    run_script("once_silence.js", cluster, silence_its_node)


def test_cluster_mode_leaves_a_node_that_is_away_and_returns_to_it(cluster, run_script):
    def connections_by_library(node):
        lines = node.client()("CLIENT", "LIST").decode().splitlines()
        return {line.split("lib-name=")[1].split()[0] for line in lines if " cmd=exists " in line}

    def replace_a_node_and_kill_another(cluster):
        replaced, killed = cluster.nodes[1:]
        replaced.kill()
        wait_until(lambda: b":%d@" % replaced.port not in cluster.client()("CLUSTER", "NODES"))
        replaced.wipe()
        replaced.start()
        killed.kill()
        wait_until(lambda: connections_by_library(replaced) == {"ioredis", "node-redis"})
        wait_until(lambda: b":%d@" % killed.port not in cluster.client()("CLUSTER", "NODES"))

    run_script("cluster_mode.js", cluster, replace_a_node_and_kill_another)


def test_node_redis_in_cluster_mode_works_after_a_rolling_restart(cluster, run_script):
    def restart_each_node(cluster):
        for node in cluster.nodes:
            assert node.stop() == 0
            node.start()
            cluster.wait_until_serving()
            time.sleep(1.5)  # for the slots to be dealt anew
            wait_until(lambda: b"cmd=exists" in node.client()("CLIENT", "LIST"), "the library's return")

    run_script("rolling_restart.js", cluster, restart_each_node)


def test_a_long_wait_of_the_wrapper_outlasts_lost_connections(make_cluster, run_script):
    run_script("once_long_wait.js", make_cluster(logs=1, nodes=1))
