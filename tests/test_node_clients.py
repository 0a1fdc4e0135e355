"""Node.js clients and libraries, unmodified, and the ONCE wrapper for ioredis. The checks are in tests/node."""

import subprocess

import pytest

from harness import ROOT
from harness.faults import kill_leader_and_each_node
from libraries import installed

SCRIPTS = ROOT / "tests/node"


@pytest.fixture(scope="module")
def run_script():
    node_js = installed.node()

    def run(name, cluster, faults=None, timeout=120):
        command = [*node_js, SCRIPTS / name, *(str(node.port) for node in cluster.nodes)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as script:
            try:
                if faults:
                    assert script.stdout.readline() == b"ready\n"
                    faults(cluster)
                print(script.communicate(timeout=timeout)[0].decode())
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


def test_the_wrapper_waits_for_a_long_read(make_cluster, run_script):
    run_script("once_long_read.js", make_cluster(logs=1, nodes=1))


def test_ioredis_rebuilds_a_board_of_a_million_in_one_pipeline(cluster, run_script):
    run_script("board.js", cluster, timeout=300)


def test_a_long_wait_of_the_wrapper_outlasts_lost_connections(make_cluster, run_script):
    run_script("once_long_wait.js", make_cluster(logs=1, nodes=1))
