"""One node leaves out a write that another has acknowledged, and an audit finds that."""

import re

import pytest

from harness import Cluster, wait_until
from harness.process import build_library

WRITE_UNLESS_MISREAD = (
    "EVAL",
    "if tonumber(ARGV[1]) ~= 0 then return redis.call('SET', 'gold', 'new') end",
    0,
    4711.25,
)


def drift(cluster: Cluster, wrong: int) -> None:
    cluster.nodes[wrong].command[:0] = ["env", f"LD_PRELOAD={build_library('drift', cluster.directory)}"]
    cluster.form()
    assert cluster.client(1 - wrong).pipeline([("SET", "gold", "old"), WRITE_UNLESS_MISREAD]) == ["OK", "OK"]


@pytest.mark.parametrize("wrong", [0, 1], ids=["first", "second"])
def test_of_two_nodes_the_right_one_keeps_its_copy_until_it_is_chosen(make_cluster, wrong):
    cluster = make_cluster(form=False, logs=1, nodes=2, log_flags=["--retain", "4mb"])
    drift(cluster, wrong)
    for node in cluster.nodes:
        node.wait_for("diverged")
    for node in cluster.nodes:  # which must not end the dispute
        node.restart()
        node.wait_for("diverged")
    for node in cluster.nodes:
        assert node.client().ask("STRICT", "GET", "gold").prefix == "LOADING"
        assert "copy of the data is wrong" not in node.output()

    chosen = cluster.nodes[1 - wrong]
    for node in cluster.nodes:
        node.kill()
    tie = int(re.findall(r"echo (\d+) > DIR/chosen", chosen.output())[-1])
    for stale in ("", "1\n"):  # as from an earlier tie
        (chosen.directory / "chosen").write_text(stale)
        chosen.start()
        assert chosen.wait() == 1 and "to choose this copy, write" in chosen.output().splitlines()[-1]
    (chosen.directory / "chosen").write_text(f"{tie}\n")
    cluster.nodes[wrong].roll_back(chosen.directory)
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_serving()
    assert [node.client()("STRICT", "GET", "gold") for node in cluster.nodes] == [b"new"] * 2


def test_of_three_nodes_the_wrong_one_replaces_its_copy(make_cluster):
    cluster = make_cluster(form=False, logs=1)
    drift(cluster, 0)
    wait_until(lambda: cluster.client(0).info("lockstep")["repairs"] == "1", "a repair")
    cluster.wait_until_serving()
    assert [node.client()("STRICT", "GET", "gold") for node in cluster.nodes] == [b"new"] * 3
    assert [node.client().info("lockstep")["repairs"] for node in cluster.nodes] == ["1", "0", "0"]
