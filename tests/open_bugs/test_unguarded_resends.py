"""A transaction that is sent again on another connection is guarded by the watch that it left behind."""

import socket
import time

from harness import wait_until
from harness.releases import PEERS, form_with_old_node_first, release, set_program

from . import expect, open_bug
from .clients import figure, prefix


@open_bug("A watched transaction runs twice if a proxy drops its reply and then closes in good order", steady=True)
def test_a_resend_does_not_run_after_a_proxy_has_dropped_the_reply(make_cluster):
    (node,) = make_cluster(nodes=1, logs=1).nodes
    for key in range(5):  # a node that was held up meanwhile leaves all its watches behind
        purchase = [("MULTI",), ("INCR", key), ("EXEC",)]
        with node.client(strict=True) as proxy:
            proxy.pipeline([("WATCH", key), *purchase])
            proxy.socket.shutdown(socket.SHUT_WR)
            assert proxy.socket.recv(1) == b""
        reply = node.client(strict=True).pipeline(purchase)[-1]
        expect(reply != [2], reply)


def upgrading_from(version, make_cluster):
    cluster = make_cluster(form=False, nodes=2, logs=1)
    old, new = cluster.nodes
    set_program(release(version), old)
    form_with_old_node_first(cluster, old)
    wait_until(lambda: figure(new.client(), "behaviour_version") == PEERS[version], "its behaviour")
    return old, new


def expect_discard(node, *command):
    reply = node.client(strict=True).pipeline([("MULTI",), command, ("EXEC",)])[-1]
    expect(prefix(reply) == "EXECABORT", reply)


@open_bug(
    "While a node of 0.5.0 is a member, a watch left behind does not guard a key that a script names", steady=True
)
def test_a_key_that_a_script_names_is_guarded_during_an_upgrade(make_cluster):
    _, new = upgrading_from("0.5.0", make_cluster)
    with new.client(strict=True) as watcher:
        watcher("WATCH", "gold")
        watcher("SET", "gold", 0)
    expect_discard(new, "EVAL", "return redis.call('INCR', 'gold')", 0)


@open_bug("The strict port of a node of 0.4.0 guards no transaction that is sent again")
def test_a_resend_to_a_node_of_0_4_0_is_guarded(make_cluster):
    old, new = upgrading_from("0.4.0", make_cluster)
    with new.client(strict=True) as watcher:
        watcher("WATCH", "gold")
        watcher("SET", "gold", 0)
    expect_discard(old, "INCR", "gold")


@open_bug("While a node of 0.5.0 is a member, a watch that has outlasted its minute does not guard again")
def test_a_watch_is_left_behind_twice_during_an_upgrade(make_cluster):
    _, new = upgrading_from("0.5.0", make_cluster)
    with new.client(strict=True) as watcher:
        watcher("WATCH", "gold")
        new.pause()
        time.sleep(2)
        new.resume()
        time.sleep(63)
        watcher("SET", "gold", 0)
    expect_discard(new, "INCR", "gold")
