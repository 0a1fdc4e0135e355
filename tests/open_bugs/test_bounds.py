"""No client may use up what others need, and no node may get in that is too small."""

from . import expect, open_bug
from .clients import insist, prefix, settle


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
