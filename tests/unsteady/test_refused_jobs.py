"""A valid job that is sent again after each refusal must come to an end on an idle cluster."""

import random
import time

import pytest

from open_bugs import expect
from open_bugs.clients import PASSING_ERRORS, ask, errors_in, fill, insist, prefix, within

pytestmark = pytest.mark.unsteady

REWRITE = "local value = string.rep('x', 1000) for i = 0, 149999 do redis.call('SET', 'fill:' .. i, value) end"
RECORD_MATCHES = """
for match = 1, 1000 do
    local scores = {}
    for place = 1, 20 do
        table.insert(scores, place)
        table.insert(scores, 'guest:' .. match .. ':' .. place)
    end
    redis.call('ZADD', 'board', 'XX', unpack(scores))
    redis.call('INCR', 'match:' .. match)
end
"""


def expect_cold_rewrite_to_run(make_cluster, commands, strict=False):
    (node,) = make_cluster(logs=1, nodes=1, node_flags=["--read-delay-ms", 1]).nodes
    fill(node, 400)
    replies = []

    def is_taken():
        with node.client(strict) as client:
            replies.append(client.pipeline(commands())[-1])
        return prefix(replies[-1]) not in ("TRYAGAIN", "NOTRUN")

    expect(within(30, is_taken), errors_in(replies))
    assert within(15, lambda: ask(node, "GET", "fill:0") == b"x" * 1000), replies[-1]


def test_a_cold_transaction_runs_on_the_strict_port(make_cluster):
    expect_cold_rewrite_to_run(make_cluster, lambda: [("MULTI",), ("EVAL", REWRITE, 0), ("EXEC",)], strict=True)


def test_a_cold_script_runs_though_it_is_given_the_time(make_cluster):
    expect_cold_rewrite_to_run(make_cluster, lambda: [("EVAL", REWRITE, 0, time.time_ns())])


def test_a_script_on_a_huge_board_comes_to_an_end(make_cluster):
    (node,) = make_cluster(logs=1, nodes=1, node_flags=["--memory", "64mb"]).nodes
    scores = random.Random("board")
    for first in range(0, 600_000, 2500):
        players = range(first, first + 2500)
        insist(node, "ZADD", "board", *(word for player in players for word in (scores.random(), f"player:{player}")))
    insist(node, "MSET", *(word for match in range(1, 1001) for word in (f"match:{match}", 0)))
    fill(node, 30)
    replies = []

    def has_ended():
        replies.append(ask(node, "ONCE", "referee", 1, "EVAL", RECORD_MATCHES, 0))
        return prefix(replies[-1]) not in PASSING_ERRORS

    expect(within(30, has_ended), errors_in(replies))
