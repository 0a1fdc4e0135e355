"""A cluster that a user's request left crashing under an earlier release starts with this one."""

import pytest

from harness.process import PROGRAM
from harness.releases import form_with_outdated_nodes, set_program, upgrade_replicas


def test_info_in_a_script_under_rules(make_cluster, tmp_path):
    (tmp_path / "users").write_text("default admin root\nuser game on >pw ~* +@all\n")
    flags = ["--password-file", tmp_path / "users"]
    cluster = make_cluster(form=False, logs=1, nodes=2, node_flags=flags, client_options={"password": "root"})
    form_with_outdated_nodes(cluster)
    game = cluster.client()
    game("AUTH", "game", "pw")
    game("SET", "gold", 7)
    with pytest.raises(ConnectionError):
        game("EVAL", "redis.call('INCR', 'gold') return redis.call('INFO', 'server')", 0)
    assert all(node.wait() != 0 for node in cluster.nodes)

    upgrade_replicas(cluster)
    for node in cluster.nodes:
        set_program(PROGRAM, node)
        node.start()
    cluster.wait_until_serving()
    assert [node.client()("STRICT", "GET", "gold") for node in cluster.nodes] == [b"8"] * 2
    cluster.agreed_digest()
