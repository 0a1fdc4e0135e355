"""No client may use up what others need, and no node may get in that is too small."""

from harness import wait_until

from . import expect, open_bug
from .clients import ask, insist, prefix, settle


@open_bug("Any writer can use up the room for ONCE ids, and no deletion gives it back", steady=True)
def test_a_new_once_id_has_room_in_an_emptied_cluster(make_cluster):
    (node,) = make_cluster(logs=1, nodes=1, node_flags=["--disk", "64mb"]).nodes
    for first in range(0, 200_000, 1000):
        with node.client() as client:
            replies = client.pipeline(("ONCE", name, 1, "SET", "key", 1) for name in range(first, first + 1000))
        if "ONCE ids" in str(replies[-1]):
            break
    insist(node, "FLUSHALL")
    reply = settle(node, "ONCE", "newcomer", 1, "SET", "key", 1)
    expect(prefix(reply) != "OOM", reply)
    assert reply == "OK"


@open_bug("One subscriber with megabytes of patterns gets other clients' PUBLISH refused", steady=True)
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
