"""Import mode, as clients and operators meet it."""

import time

from harness import lockstep, wait_until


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
