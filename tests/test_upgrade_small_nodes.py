"""Values that 0.2.0 stored, when no limit followed `--memory`."""

import os

from harness import PROGRAM, wait_until
from harness.releases import release


def test_a_node_that_could_not_read_them_says_so_while_the_cluster_can_still_go_back(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=1, node_flags=["--memory", "64mb"])
    node = cluster.nodes[0]
    place = node.command.index(PROGRAM)
    node.command[place] = release("0.2.0")
    cluster.form()
    value = os.urandom(6 << 20)
    cluster.client()("HSET", "save", "blob", value)

    node.kill()
    node.command[place] = PROGRAM
    node.start()
    wait_until(lambda: "--memory 64mb is too little" in node.output())

    for program, memory in ((release("0.2.0"), "64mb"), (PROGRAM, "128mb")):
        node.kill()
        node.command[place] = program
        node.command[node.command.index("--memory") + 1] = memory
        node.start()
        cluster.wait_until_serving()
        assert cluster.client()("HGET", "save", "blob") == value
