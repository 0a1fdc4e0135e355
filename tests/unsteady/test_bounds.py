"""No client may use up what others need, and no node may get in that is too small."""

import time
from contextlib import ExitStack, suppress

import pytest

from harness import wait_until
from open_bugs import expect
from open_bugs.clients import allow_many_connections, ask, figure, insist, settle, within

pytestmark = pytest.mark.unsteady


def test_closed_subscribers_give_up_their_places(make_cluster):
    allow_many_connections()
    (node,) = make_cluster(logs=1, nodes=1, node_flags=["--memory", "64mb"]).nodes
    admin = node.client()

    def lets_in():
        with suppress(ConnectionError):
            return ask(node, "PING") == "PONG"

    with ExitStack() as subscribers:
        for _ in range(figure(admin, "maxclients") - figure(admin, "connected_clients")):
            subscribers.enter_context(node.client())("SUBSCRIBE", "news")
        end = time.monotonic() + 60
        while admin("PUBLISH", "news", bytes(20_000)) and time.monotonic() < end:
            time.sleep(0.001)
        admin("CLIENT", "KILL", "TYPE", "pubsub")
        expect(within(30, lets_in), f"{figure(admin, 'connected_clients')} of {figure(admin, 'maxclients')} clients")


def test_no_subscriber_keeps_others_from_publishing(make_cluster):
    (node,) = make_cluster(logs=1, nodes=1).nodes
    subscriber, channel = node.client(), "c" * 200
    insist(node, "PUBLISH", channel, "news")
    for number in range(30):
        subscriber("PSUBSCRIBE", f"*[{'x' * 100_000}]{number}*")
    wait_until(lambda: ask(node, "PUBSUB", "NUMPAT") == 30, "the patterns to count")
    reply = settle(node, "PUBLISH", channel, "news")
    expect("patterns" not in str(reply), reply)
    assert reply == 0
