"""Keys expire on time while one replica's clocks jump, the wall clock and the monotonic one together."""

import time

import pytest

from harness import lockstep, wait_until
from harness.clocks import WrongClocks

HOUR_S = 3600


@pytest.mark.parametrize("error_s, followers", [(HOUR_S, 2), (-30, 2), (-30, 1)])
def test_a_jump_of_the_leaders_clocks_moves_no_deadline(make_cluster, tmp_path, error_s, followers):
    cluster, clocks = make_cluster(nodes=1, form=False), WrongClocks(tmp_path)
    for replica in cluster.logs:
        replica.command[:0] = clocks.wrapper(replica.directory)
    cluster.form()
    leader = cluster.leader()
    for follower in [replica for replica in cluster.logs if replica is not leader][followers:]:
        wait_until(lambda: all(log["state"] != "recovering" for log in cluster.status()["logs"]), "all to vote")
        follower.kill()
    with cluster.client() as client:
        client("SET", "login", 1, "EX", HOUR_S // 2)
        clocks.set_error(leader.directory, error_s)
        sent = time.time()
        client("SET", "lock", 1, "PX", 1000)
        acknowledged = time.time()
        assert sent + 0.75 <= client("PEXPIRETIME", "lock") / 1000 <= acknowledged + 1.25
        wait_until(lambda: client("EXISTS", "lock") == 0, "the lock to expire", 3)
        assert time.time() >= sent + 0.75
        assert HOUR_S // 2 - 30 < client("STRICT", "TTL", "login") < HOUR_S // 2
    assert "The clock of " + leader.address in lockstep("status", *cluster.admin_flags).stdout


def test_a_jump_that_no_third_clock_can_outvote_stops_writes_until_one_can(make_cluster, tmp_path):
    cluster, clocks = make_cluster(nodes=1, form=False), WrongClocks(tmp_path)
    for replica in cluster.logs:
        replica.command[:0] = clocks.wrapper(replica.directory)
    cluster.form()
    leader = cluster.leader()
    away = next(replica for replica in cluster.logs if replica is not leader)
    wait_until(lambda: all(log["state"] != "recovering" for log in cluster.status()["logs"]), "all to vote")
    away.kill()
    cluster.client()("SET", "login", 1, "EX", HOUR_S // 2)
    clocks.set_error(leader.directory, HOUR_S)
    time.sleep(3)
    refusal = cluster.client().ask("SET", "lock", 1, "PX", 1000)
    assert refusal != "OK" and refusal.prefix == "TRYAGAIN" and "clocks" in str(refusal)
    assert "Writes are refused, because the clocks" in lockstep("status", *cluster.admin_flags).stdout
    away.start()
    wait_until(lambda: cluster.client()("SET", "lock", 1, "PX", 1000), "a write")
    assert HOUR_S // 2 - 30 < cluster.client()("STRICT", "TTL", "login") < HOUR_S // 2


def test_a_step_back_of_a_nodes_clocks_stops_no_timer(make_cluster, tmp_path):
    cluster, clocks = make_cluster(logs=1, nodes=1, form=False), WrongClocks(tmp_path)
    node = cluster.nodes[0]
    node.command[:0] = clocks.wrapper(node.directory)
    clocks.set_error(node.directory, HOUR_S)
    cluster.form()
    with cluster.client() as client:
        clocks.set_error(node.directory, 0)
        for _ in range(6):  # until the timer is overdue, without setting an earlier one
            time.sleep(0.1)
            client.ask("PING")
        wait_until(lambda: client("SET", "visits", 1), "a write")
        cluster.logs[0].pause()
        assert client.ask("INCR", "visits").prefix in ("INDOUBT", "NOTRUN")
        cluster.logs[0].resume()
