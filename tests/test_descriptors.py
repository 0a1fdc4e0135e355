"""Connections never take the descriptors that a growing store needs."""

import os
import socket
from contextlib import ExitStack

from harness import wait_until


def test_a_store_grows_beside_all_the_connections_that_its_node_takes(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=1, log_flags=["--retain", "4mb"], node_flags=["--memory", "64mb"])
    node = cluster.nodes[0]
    node.command[:0] = ["prlimit", "--nofile=256"]
    cluster.form()
    early = [node.client() for _ in range(20)]  # one that is refused for a slow disk takes no more writes
    with ExitStack() as crowd:
        for _ in range(300):
            crowd.enter_context(socket.create_connection(("127.0.0.1", node.port))).sendall(b"PING\r\n")
        wait_until(lambda: "too many open files" in node.output())
        for batch in range(200):
            pairs = [word for key in range(50) for word in (f"{batch}:{key}", os.urandom(20_000))]
            while early[-1].ask("MSET", *pairs) != "OK":
                crowd.enter_context(early.pop())
    assert early[-1]("DBSIZE") == 200 * 50
