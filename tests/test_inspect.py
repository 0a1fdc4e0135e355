"""Checking the files of a stopped data node."""

from harness import lockstep


def test_inspect_names_a_damaged_table_and_changes_nothing(cluster):
    node = cluster.nodes[0]
    client = node.client()
    for number in range(200):
        client("SET", number, "x" * 100)
    assert "in use" in lockstep("inspect", "--dir", node.directory).stderr
    node.stop()
    sound = lockstep("inspect", "--dir", node.directory, "--files", check=True).stdout
    assert "checkpoint: position" in sound and "all checksums match" in sound

    table = max((path for path in node.directory.glob("store/*.table") if path.name in sound), key=lambda p: p.name)
    contents = bytearray(table.read_bytes())
    contents[10] ^= 1
    table.write_bytes(contents)
    damaged = lockstep("inspect", "--dir", node.directory)
    assert damaged.returncode == 1 and f"{table.name} is damaged at byte 0" in damaged.stdout
    assert table.read_bytes() == contents


def test_inspect_checks_a_copy_without_the_file_node_and_trusts_it_once_it_is_chosen(make_cluster):
    node = make_cluster(logs=1, nodes=1).nodes[0]
    node.stop()
    (node.directory / "node").unlink()
    assert lockstep("inspect", "--dir", node.directory).returncode == 1
    (node.directory / "chosen").write_text("0\n")
    assert "checkpoint: position" in lockstep("inspect", "--dir", node.directory, check=True).stdout
