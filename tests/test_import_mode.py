"""Import mode, as clients and operators meet it."""

import time

import pytest

from exporting import await_output
from harness import lockstep, wait_until
from harness.releases import PREVIOUS, release, set_program
from importing import cut_over, import_keys, start_following


def is_on(cluster):
    client = cluster.client(strict=True)
    return client.pipeline([("EXISTS", "any key"), ("CONFIG", "GET", "import-mode")])[1][1] == b"yes"


def test_only_an_import_source_finds_what_has_expired(make_cluster):
    cluster = make_cluster(logs=1, nodes=2)
    source, other = cluster.client(), cluster.nodes[1].client(strict=True)
    assert "not in import mode" in str(source.pipeline([("CLIENT", "IMPORT-SOURCE", "ON")]))
    source("CONFIG", "SET", "import-mode", "yes")
    source("CLIENT", "IMPORT-SOURCE", "ON")
    assert b" flags=I " in source("CLIENT", "INFO")
    source.pipeline([("SET", "gold", 100, "PX", 1), ("SET", "coal", 1, "PX", 1)])
    time.sleep(0.5)  # in which they would have been swept
    assert other.pipeline([("GET", "gold"), ("KEYS", "*"), ("DBSIZE",)]) == [None, [], 0]
    switched = [("INCR", "gold"), ("GET", "gold"), ("CLIENT", "IMPORT-SOURCE", "OFF"), ("GET", "gold")]
    assert source.pipeline(switched)[1::2] == [b"101", None]
    assert source.pipeline([("CLIENT", "IMPORT-SOURCE", "ON"), ("PERSIST", "gold")])[1] == 1
    assert other("GET", "gold") == b"101"

    cluster.nodes[1].restart()
    cluster.wait_until_serving()
    other = cluster.client(1)
    assert other.info("lockstep")["import_mode"] == "1" and cluster.status()["import_mode"]
    assert "import  mode is on" in lockstep("status", *cluster.admin_flags).stdout
    other("CONFIG", "SET", "import-mode", "no")
    wait_until(lambda: other.info("stats")["expired_keys"] == "1", "the sweep")
    assert "not in import mode" in str(source.pipeline([("SET", "late", 1)]))
    assert source.pipeline([("RESET",), ("GET", "late")])[1] is None
    cluster.agreed_digest()


def test_a_blocked_reader_is_woken_when_a_late_write_revives_its_stream(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    source, reader = cluster.client(), cluster.client()
    source.pipeline([("CONFIG", "SET", "import-mode", "yes"), ("CLIENT", "IMPORT-SOURCE", "ON")])
    for number, revival in enumerate([("PERSIST", "news"), ("EXPIRE", "news", 100)], 1):
        source.pipeline([("XADD", "news", f"{number}-0", "a", "b"), ("PEXPIREAT", "news", 1)])
        reader.send("XREAD", "BLOCK", 5000, "STREAMS", "news", f"{number}-0")
        wait_until(lambda: source.info("clients")["blocked_clients"] == "1")
        source("XADD", "news", f"{number}-1", "a", "b")
        time.sleep(0.3)  # in which the reader looks, and finds nothing
        start = time.monotonic()
        source(*revival)
        assert reader.read() == [[b"news", [[b"%d-1" % number, [b"a", b"b"]]]]]
        assert time.monotonic() - start < 3


@pytest.mark.parametrize("end", ["cut-over", "lost source", "kill, and a file", "kill, and a cut-over"])
def test_the_mode_ends_with_the_import_or_with_the_next(make_cluster, redis_server, tmp_path, end):
    cluster = make_cluster(logs=1, nodes=1)
    with start_following(redis_server, cluster, tmp_path) as importer:
        await_output(importer, "following")
        assert is_on(cluster)
        if end == "cut-over":
            cut_over(importer)
        elif end == "lost source":
            redis_server.client()("CLIENT", "KILL", "TYPE", "replica")
            assert importer.wait() == 1
    assert is_on(cluster) == end.startswith("kill")
    if end == "kill, and a file":
        assert import_keys(cluster, tmp_path, ["gold"]).returncode == 0
    elif end == "kill, and a cut-over":
        with start_following(redis_server, cluster, redis_server.directory) as importer:
            await_output(importer, "following")
            cut_over(importer)
    assert not is_on(cluster)


def test_an_import_writes_nothing_once_the_mode_is_off(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    with start_following(redis_server, cluster, tmp_path) as importer:
        await_output(importer, "following")
        cluster.client()("CONFIG", "SET", "import-mode", "no")
        redis_server.client()("SET", "late", 1)
        assert importer.wait() == 1 and "import mode was turned off" in importer.output()
    assert cluster.client()("DBSIZE") == 0


@pytest.mark.parametrize("flush", ["FLUSHALL", "FLUSHDB"])
def test_an_import_fails_once_another_client_has_emptied_the_cluster(make_cluster, redis_server, tmp_path, flush):
    cluster = make_cluster(logs=1, nodes=1)
    redis_server.client()("SET", "gold", 1)
    with start_following(redis_server, cluster, tmp_path) as importer:
        await_output(importer, "following")
        cluster.client().pipeline([("SELECT", 1), ("SET", "own", 1), ("FLUSHDB",)])
        assert is_on(cluster)
        cluster.client()(flush)
        assert importer.stop() == 1 and "another client's flush" in importer.output()


@pytest.mark.parametrize("upheaval", [("FLUSHDB",), ("SWAPDB", 5, 6), ("SWAPDB", 7, 5)])
def test_an_import_fails_once_another_client_has_flushed_or_moved_some_of_its_keys(
    make_cluster, redis_server, tmp_path, upheaval
):
    cluster = make_cluster(logs=1, nodes=1)
    source = redis_server.client()
    source.pipeline([("SET", "gold", 1), ("SET", "moved", 1)])
    with start_following(redis_server, cluster, tmp_path) as importer:
        await_output(importer, "following")
        source.pipeline([("MOVE", "moved", 4), ("SWAPDB", 4, 5)])
        client = cluster.client()
        client("SELECT", 5)
        wait_until(lambda: client("GET", "moved") == b"1")
        cluster.client().pipeline([("SELECT", 4), ("SET", "own", 1), ("SWAPDB", 4, 3), ("SELECT", 3), ("FLUSHDB",)])
        assert is_on(cluster)
        client(*upheaval)
        assert importer.stop() == 1 and "another client's flush" in importer.output()


def test_an_import_notices_a_flush_although_the_mode_is_on_again(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    redis_server.client()("SET", "gold", 1)
    with start_following(redis_server, cluster, tmp_path) as importer:
        await_output(importer, "following")
        cluster.client().pipeline([("FLUSHDB",), ("CONFIG", "SET", "import-mode", "yes")])  # as another shard's does
        assert importer.stop() == 1 and "another client's flush" in importer.output()


def test_an_import_notices_a_flush_that_came_while_the_mode_was_off(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    redis_server.client()("SET", "gold", 1)
    with start_following(redis_server, cluster, tmp_path) as importer:
        await_output(importer, "following")
        steps = [("CONFIG", "SET", "import-mode", "no"), ("FLUSHDB",), ("CONFIG", "SET", "import-mode", "yes")]
        cluster.client().pipeline(steps)
        assert importer.stop() == 1 and "another client's flush" in importer.output()


def test_an_import_does_not_build_on_overdue_keys_that_another_has_left(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    cluster.client().pipeline([("CONFIG", "SET", "import-mode", "yes"), ("SET", "gold", 100, "PX", 1)])
    wait_until(lambda: cluster.client()("DBSIZE") == 0)
    with start_following(redis_server, cluster, tmp_path) as importer:
        assert importer.wait() == 1 and "has 1 keys already" in importer.output()


def test_following_is_refused_until_every_node_has_the_mode(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(form=False, logs=1, nodes=1)
    set_program(release(PREVIOUS), *cluster.nodes)
    cluster.form()
    redis_server.client()("SET", "gold", 1)
    with start_following(redis_server, cluster, tmp_path) as importer:
        assert importer.wait() == 1 and "Upgrade every node" in importer.output()
    assert cluster.client()("DBSIZE") == 0
    assert import_keys(cluster, tmp_path, ["gold"]).returncode == 0


def test_the_mode_is_for_administrators(make_cluster, redis_server, tmp_path):
    (tmp_path / "users").write_text("default admin pw\ngame read-write pw\n")
    (tmp_path / "password").write_text("pw\n")
    flags = ["--password-file", tmp_path / "users"]
    cluster = make_cluster(logs=1, nodes=1, node_flags=flags, client_options={"password": "pw"})
    asked = [("AUTH", "game", "pw"), ("CONFIG", "SET", "import-mode", "yes"), ("CLIENT", "IMPORT-SOURCE", "ON")]
    assert str(cluster.client().pipeline(asked)).count("NOPERM") == 2
    login = ["--user", "game", "--password-file", tmp_path / "password"]
    with start_following(redis_server, cluster, tmp_path, *login) as importer:
        assert importer.wait() == 1 and "for administrators" in importer.output()


def test_a_restored_cluster_has_the_mode_and_the_keys_that_were_overdue(make_cluster, tmp_path):
    cluster, restored = make_cluster(logs=1, nodes=1), make_cluster(form=False, logs=1, nodes=1)
    backup, directory = tmp_path / "backup", restored.nodes[0].directory
    source, as_source = cluster.client(), ("CLIENT", "IMPORT-SOURCE", "ON")
    source.pipeline([("CONFIG", "SET", "import-mode", "yes"), as_source, ("SET", "gold", 100, "PXAT", 5)])
    for _ in range(2):  # the second adds to the first from the log
        source("INCR", "gold")
        lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True)
    lockstep("restore", "--from", backup, "--dir", directory, check=True)
    for member in restored.members:
        member.start()
    lockstep("init", *restored.admin_flags, "--from", directory, check=True)
    restored.wait_until_serving()
    assert restored.client().pipeline([("GET", "gold"), as_source, ("GET", "gold")]) == [None, "OK", b"102"]
