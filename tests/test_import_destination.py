"""An import writes to one history of one cluster, goes by its clock, and makes no loop with an export."""

import time

import pytest

from exporting import await_output, exporter, finish
from harness import PROGRAM, Process, RedisServer, lockstep, wait_until
from harness.clocks import WrongClocks
from importing import addresses, cut_over, start_following
from test_backup import losing_entries


def test_an_import_does_not_go_on_in_another_cluster(make_cluster, redis_server, tmp_path):
    ours, other = (make_cluster(logs=1, nodes=1) for _ in range(2))
    source, both = redis_server.client(), f"{addresses(ours)},{addresses(other)}"
    source("CONFIG", "SET", "repl-diskless-sync-delay", 0)
    command = [PROGRAM, "import", "--from", redis_server.address, "--to", both, "--follow", "--scratch-dir", tmp_path]
    with Process(command, tmp_path / "import.log") as importer:
        await_output(importer, "following")
        ours.nodes[0].kill()
        source("SET", "gold", 1)
        wait_until(lambda: "is not a node of cluster" in importer.output() or other.client()("DBSIZE"))
        ours.nodes[0].start()
        cut_over(importer)
    assert (ours.client()("DBSIZE"), other.client()("DBSIZE")) == (1, 0)


def test_nor_in_a_history_that_has_lost_its_writes(make_cluster, redis_server, tmp_path):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    with start_following(redis_server, cluster, tmp_path) as importer:
        await_output(importer, "following")
        with losing_entries(cluster):
            source("SET", "gold", 1)
            wait_until(lambda: source("WAIT", 1, 100))
        assert not cluster.client()("EXISTS", "gold")
        assert importer.stop() == 1 and "has lost writes" in importer.output()


@pytest.mark.parametrize("first", ["export", "import"])
def test_a_source_to_which_the_cluster_is_exported_is_refused(make_cluster, redis_server, tmp_path, first):
    cluster, source = make_cluster(logs=1, nodes=1), redis_server.client()
    steps = [
        lambda: exporter(cluster, redis_server.address, tmp_path),
        lambda: start_following(redis_server, cluster, tmp_path, "--flush"),
    ][:: 1 if first == "export" else -1]
    with steps[0]() as earlier:
        await_output(earlier, "following")
        with steps[1]() as later:
            export, importer = (earlier, later) if first == "export" else (later, earlier)
            assert importer.wait(10) == 1 and "would go round" in importer.output()
            await_output(export, "following")
            finish(export)
    source("DEL", *source("KEYS", "lockstep:export:*"))
    lockstep("import", "--from", redis_server.address, "--to", addresses(cluster), "--flush", check=True)


def test_a_nodes_wrong_clock_expires_no_key_of_an_import(make_cluster, redis_server, tmp_path):
    cluster, clocks = make_cluster(logs=1, nodes=1), WrongClocks(tmp_path)
    (node,) = cluster.nodes
    node.stop()
    node.command[:0] = clocks.wrapper(node.directory)
    clocks.set_error(node.directory, 7200)
    node.start()
    cluster.wait_until_serving()
    redis_server.client().pipeline([("SET", "session", 1, "EX", 3600), ("SAVE",)])
    lockstep("import", "--from", redis_server.directory / "dump.rdb", "--to", node.address, "--replace", check=True)
    assert cluster.client()("EXISTS", "session")


@pytest.mark.parametrize("error_s", [-7200, 7200])
def test_nor_does_its_own_if_the_source_tells_only_lifetimes(shared_cluster, client, tmp_path, error_s):
    clocks = WrongClocks(tmp_path)
    wrapper = clocks.wrapper(tmp_path / "import")
    clocks.set_error(tmp_path / "import", error_s)
    with RedisServer(tmp_path / "redis", ["--rename-command", "PEXPIRETIME", "HIDDEN"]) as server:  # as before Redis 7
        source = server.client()
        source.pipeline([("CONFIG", "SET", "repl-diskless-sync-delay", 0), ("RPUSH", "list", 1)])
        command = [*wrapper, PROGRAM, "import", "--from", server.address, "--to", addresses(shared_cluster), "--follow"]
        with Process([*command, "--scratch-dir", tmp_path], tmp_path / "import.log") as importer:
            await_output(importer, "following")
            source.pipeline([("MULTI",), ("SORT", "list", "STORE", "top"), ("EXPIRE", "top", 3600), ("EXEC",)])
            cut_over(importer)
    assert abs(client("STRICT", "EXPIRETIME", "top") - time.time() - 3600) < 600
