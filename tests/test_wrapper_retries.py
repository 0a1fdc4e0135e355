"""What the wrappers send and report when replies are lost, slow or refused. A scripted server stands for the nodes."""

import itertools
import json
import socketserver
import subprocess
import threading
import time
from contextlib import suppress

import pytest

from harness import ROOT, free_port
from libraries import installed
from lockstep_once import GaveUp, Lockstep

CLOSE = b""


def command_row(name, flag):
    return b"*10\r\n+%s\r\n:-2\r\n*1\r\n+%s\r\n:1\r\n:1\r\n:1\r\n" % (name, flag) + b"*0\r\n" * 4


TABLE = b"*2\r\n" + command_row(b"get", b"readonly") + command_row(b"mget", b"readonly")


class ScriptedNode(socketserver.ThreadingTCPServer):
    """`answer` gets the connection's number, from 0, and a request. It gives a reply, CLOSE, or None for the usual."""

    allow_reuse_address = daemon_threads = True

    def __init__(self, answer):
        super().__init__(("127.0.0.1", free_port()), None)
        self.answer, self.connections = answer, itertools.count()
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=(0.05,), daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def finish_request(self, client, _):
        number = next(self.connections)
        with client.makefile("rb") as lines, suppress(OSError):
            while head := lines.readline():
                words = [lines.read(int(lines.readline()[1:]) + 2)[:-2].decode() for _ in range(int(head[1:]))]
                reply = self.answer(number, words)
                if reply == CLOSE:
                    return
                client.sendall(reply or (TABLE if words == ["COMMAND"] else b"+OK\r\n"))


def run_node_js(node, expression, **options):
    program = f"""
        const {{ Lockstep }} = require({json.dumps(str(ROOT / "clients/node"))});
        const db = new Lockstep([{json.dumps(node.address)}], {json.dumps(options)});
        const sleep = require("node:timers/promises").setTimeout;
        const done = (result) => (console.log(JSON.stringify(result)), db.disconnect());
        ({expression}).then(done, (error) => done(error.constructor.name));
    """
    return json.loads(subprocess.check_output([*installed.node(), "-e", program], timeout=120))


def increment_in_python(node, **options):
    try:
        return Lockstep([node.address], **options).incr("gold")
    except GaveUp:
        return "GaveUp"


def increment_in_node_js(node, **options):
    return run_node_js(node, "db.incr('gold')", **options)


both_wrappers = pytest.mark.parametrize("increment", [increment_in_python, increment_in_node_js])


def after_a_lost_reply(answer):
    return ScriptedNode(lambda number, words: answer(number, words) if number else CLOSE if "ONCE" in words else None)


@both_wrappers
def test_a_node_that_takes_no_more_clients_is_passed_over(increment):
    def answer(number, words):
        return b"-ERR max number of clients reached\r\n" if number == 1 else b":1\r\n" if "ONCE" in words else None

    with after_a_lost_reply(answer) as node:
        assert increment(node) == 1


@both_wrappers
def test_a_refused_login_does_not_pass_for_the_reply_of_a_write_in_doubt(increment):
    def answer(_, words):
        return b"-WRONGPASS invalid username-password pair\r\n" if words[0].lower() == "auth" else None

    with after_a_lost_reply(answer) as node:
        assert increment(node, password="old") == "GaveUp"


@both_wrappers
def test_nor_does_a_rule_that_came_after_the_write_had_run(increment):
    def answer(_, words):
        if words[0] == "ONCE":
            return b"-ERR already used for another command\r\n" if "EXEC" in words else b"-NOPERM no permissions\r\n"

    with after_a_lost_reply(answer) as node:
        assert increment(node) == "GaveUp"


def test_a_read_of_no_keys_does_not_show_that_the_next_node_has_caught_up():
    def answer(_, words):
        if "MGET" in words:
            return b"-ERR wrong number of arguments\r\n"
        return {"ONCE": b":1\r\n", "STRICT": b"+new\r\n", "GET": b"+old\r\n"}.get(words[0])

    with after_a_lost_reply(answer) as node:
        client = Lockstep([node.address])
        assert [client.incr("gold"), client.mget([]), client.get("gold")] == [1, [], b"new"]


def test_writes_keep_their_order_when_some_are_retried_more_often_than_others():
    pushed = []

    def answer(number, words):
        if words[0] == "ONCE":
            pushed.extend(words[-1:] * (number >= 5))
            return b":1\r\n" if number >= 5 else CLOSE

    with ScriptedNode(answer) as node:
        burst = "const all = []; for (let i = 0; i < 60; i++) all.push(db.rpush('list', i)), await sleep(10);"
        assert run_node_js(node, f"(async () => {{ {burst} return Promise.all(all); }})()") == [1] * 60
    assert pushed == [str(number) for number in range(60)]


def test_a_burst_may_outlast_the_wait_for_one_reply():
    def answer(_, words):
        if words[0] == "ONCE":
            time.sleep(0.1)
            return b":1\r\n"

    with ScriptedNode(answer) as node:
        assert run_node_js(node, "Promise.all(Array.from({ length: 80 }, () => db.incr('gold')))") == [1] * 80
        assert next(node.connections) == 1


def test_a_burst_that_makes_headway_may_outlast_the_patience():
    def answer(number, words):
        if words[0] == "ONCE":
            time.sleep(0.1)
            return b":1\r\n" if int(words[2]) <= number + 1 else b"-NOTRUN overloaded\r\n"

    with ScriptedNode(answer) as node:
        burst = "Promise.all(Array.from({ length: 5 }, () => db.incr('gold')))"
        assert run_node_js(node, burst, patience=100) == [1] * 5


def test_the_option_of_automatic_pipelines_does_no_harm():
    with ScriptedNode(lambda _, words: b":1\r\n" if words[0] == "ONCE" else None) as node:
        assert increment_in_node_js(node, enableAutoPipelining=True) == 1


@pytest.mark.parametrize("order, mark", [(b"+ORDERED", b" (connect again)"), (b"-ERR CONSISTENCY takes STRICT", b"")])
def test_a_script_that_a_node_refuses_is_retried(order, mark):
    tries = itertools.count(1)

    def answer(_, words):
        if words[0] == "ONCE":
            return b"-TRYAGAIN overloaded%s\r\n" % mark if next(tries) % 4 else b":1\r\n"
        return order + b"\r\n" if words[0] == "CONSISTENCY" else None

    with ScriptedNode(answer) as node:
        assert Lockstep([node.address]).eval("return 1", 0) == run_node_js(node, "db.eval('return 1', 0)") == 1
