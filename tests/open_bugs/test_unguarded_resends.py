"""A transaction that is sent again on another connection is guarded by the watch that it left behind."""

import socket

from . import expect, open_bug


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
