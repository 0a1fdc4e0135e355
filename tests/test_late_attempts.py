"""An attempt of a wrapper or an import that ended in doubt may land after its next attempt has been turned down."""

import socket
import socketserver
import threading
from contextlib import suppress

import pytest

from harness import free_port, wait_until
from importing import start_following
from lockstep_once import Lockstep
from test_node_clients import run_script  # noqa: F401
from test_skipping_and_room import Afresh, fill

EARN = "return redis.call('INCR', 'gold')"


class Delayer(socketserver.ThreadingTCPServer):
    """Passes requests on to a node. The first that has `word` is kept back, and its connection closed."""

    allow_reuse_address = daemon_threads = True

    def __init__(self, node, word, on_reply=lambda reply: reply):
        super().__init__(("127.0.0.1", free_port()), None)
        self.node, self.word, self.on_reply, self.kept = node, word, on_reply, None
        self.port = self.server_address[1]
        self.address, self.nodes = f"127.0.0.1:{self.port}", [self]  # so it can stand for a cluster
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def land(self):
        with self.node.client() as client:
            client("SCRIPT", "LOAD", EARN)
            client.socket.sendall(self.kept)
            client.send("ECHO", "landed")
            while client.read() != b"landed":
                pass

    def finish_request(self, client, _):
        def pass_back():
            with suppress(OSError):
                while reply := node.recv(65536):
                    client.sendall(self.on_reply(reply))

        with socket.create_connection(("127.0.0.1", self.node.port)) as node, suppress(OSError):
            threading.Thread(target=pass_back, daemon=True).start()
            while request := client.recv(65536):
                if self.kept is None and self.word in request:
                    self.kept = request
                    break
                node.sendall(request)
            node.shutdown(socket.SHUT_RDWR)


def with_python(delayer, _):
    Lockstep([delayer.address], password="pw").register_script(EARN)()


def with_node(delayer, request):
    request.getfixturevalue("run_script")("once_script.js", delayer)


@pytest.mark.parametrize("lands_at_once", [False, True], ids=["after", "between"])
@pytest.mark.parametrize("earn", [with_python, with_node])
@pytest.mark.parametrize("rules", ["+@all", "+@all -@transaction"])
def test_a_script_that_was_not_loaded_runs_once(make_cluster, request, tmp_path, earn, lands_at_once, rules):
    def on_reply(reply):
        if lands_at_once and reply.startswith(b"-NOSCRIPT"):
            delayer.land()
        return reply

    (tmp_path / "users").write_text(f"user default on >pw ~* {rules}\n")
    flags = ["--password-file", tmp_path / "users"]
    (node,) = make_cluster(logs=1, nodes=1, node_flags=flags, client_options={"password": "pw"}).nodes
    with Delayer(node, b"EVALSHA", on_reply) as delayer:
        earn(delayer, request)
        delayer.land()
    assert node.client()("GET", "gold") == b"1"


def test_an_import_that_a_full_cluster_has_ended_applies_nothing_later(make_cluster, redis_server, tmp_path):
    def make_room(reply):
        if b"-OOM" in reply:
            wait_until(lambda: node.client()("DEL", *range(200)) >= 0)
        return reply

    (node,) = make_cluster(logs=1, nodes=1, node_flags=["--disk", "64mb"]).nodes
    with Delayer(node, b"gold", make_room) as delayer, start_following(redis_server, delayer, tmp_path) as importer:
        wait_until(lambda: "in step" in importer.output())
        fill(Afresh(node))
        redis_server.client().pipeline([("MULTI",), ("INCR", "gold"), ("INCR", "gold"), ("EXEC",)])
        assert importer.wait() == 1 and "OOM" in importer.output()
        delayer.land()
    assert node.client()("GET", "gold") is None
