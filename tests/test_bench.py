"""`lockstep bench` passes honest servers, and objects to data that is damaged behind its back."""

import json

from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import RedisServer, free_port, lockstep, wait_until

PLAYERS = 200
WRONG = 3
BRIEF = ("--seconds", 1, "--warm-up", 0, "--connections", 8, "--threads", 2)


def bench(verb, server, *flags, **options):
    return lockstep("bench", verb, "--nodes", getattr(server, "address", server), *flags, **options)


def report(server, tmp_path, *flags, name="report"):
    bench("run", server, *BRIEF, "--json", tmp_path / name, *flags, check=True)
    return json.loads((tmp_path / name).read_text())


@pytest.fixture
def loaded(redis_server):
    bench("load", redis_server, "--players", PLAYERS, check=True)
    return redis_server


@pytest.mark.parametrize(
    "flags",
    [
        (),
        ("--rate", 2000),
        ("--pipeline", 8, "--write-share", 0.5, "--write-as", "multi"),
        ("--write-share", 0.5, "--write-as", "script", "--after-write", "PING"),
        ("--multiplexed", "--rate", 5000, "--jump", 0.3, "--write-share", 0.4),
        ("--multiplexed", "--only", "trade_watch", "--pipeline", 16),
        ("--churn", 5, "--logins", 50, "--rate", 1000),
        ("--only", "trade_multi,trade_watch,trade_script", "--traders", 4, "--pipeline", 4),
        ("--lifetime", 1, "--write-share", 0.5, "--seconds", 3),
    ],
)
def test_an_honest_server_passes_again_and_again(loaded, tmp_path, flags):
    for _ in range(2):
        made = report(loaded, tmp_path, *flags)
        assert made["result"]["failed"] == 0
        assert made["result"]["writes"]["count"] > 0
        assert made["verification"]["passed"] and made["verification"]["reads"] > 0
    bench("verify", loaded, check=True)


@pytest.mark.parametrize(
    "damage, complaint",
    [
        (("SETRANGE", "save:7", 100, "x"), "save:7"),
        (("COPY", "session:8", "session:7", "REPLACE"), "session:7"),
        (("HDEL", "inventory:7", "item0"), "inventory:7"),
        (("HSET", "profile:7", "name", "v1"), "profile:7"),
        (("DEL", "wallet:7"), "wallet:7"),
        (("SADD", "friends:7", "stranger"), "friends:7"),
        (("ZREM", "guild:0", "p7"), "guild:0 member p7"),
        (("ZADD", "board", 1, "stranger"), "the board has"),
        (("HINCRBY", "inventory:7", "gems", 1), "gems is off by 1"),
    ],
)
def test_verify_objects_to_damage(loaded, damage, complaint):
    loaded.client()(*damage)
    done = bench("verify", loaded)
    assert done.returncode == WRONG
    assert complaint in done.stdout


# Each leaves data that looks right by itself, so only the record of what was acknowledged can tell.
@pytest.mark.parametrize(
    "only, key, script",
    [
        ("add_wallet", "wallet:7", "redis.call('INCRBY', KEYS[1], 1)"),
        ("add_counter", "counter:0", "redis.call('DECRBY', KEYS[1], 1)"),
        ("add_score", "board", "redis.call('ZINCRBY', KEYS[1], 1, 'p7')"),
        ("trade_multi", "inventory:7", "redis.call('HINCRBY', KEYS[1], 'gems', 1)"),
    ],
)
def test_a_run_objects_to_a_number_changed_behind_its_back(loaded, only, key, script):
    client = loaded.client()
    with ThreadPoolExecutor() as pool:
        running = pool.submit(bench, "run", loaded, *BRIEF, "--seconds", 3, "--only", only, "--cold-share", 1)
        while not running.done():
            client("EVAL", script, 1, key)
    assert running.result().returncode == WRONG
    assert key in running.result().stdout


@pytest.mark.parametrize("only", ["set_session", "set_save", "set_item", "push_message", "change_friend", "add_xp"])
def test_a_run_objects_to_a_node_that_lacks_its_writes(loaded, tmp_path, only):
    with RedisServer(tmp_path / "other") as other:
        bench("load", other, "--players", PLAYERS, check=True)
        done = bench("run", f"{loaded.address},{other.address}", *BRIEF, "--only", only)
    assert done.returncode == WRONG
    assert "verification FAILED" in done.stdout


@pytest.mark.parametrize("appendonly, status", [("yes", 0), ("no", WRONG)])
def test_a_crash_passes_only_if_no_acknowledged_write_is_lost(tmp_path, appendonly, status):
    with RedisServer(tmp_path, ["--appendonly", appendonly, "--appendfsync", "always"]) as server:
        bench("load", server, "--players", PLAYERS, check=True)
        server.client()("SAVE")
        with ThreadPoolExecutor() as pool:
            running = pool.submit(bench, "run", server, *BRIEF, "--seconds", 4, "--write-share", 0.5)
            wait_until(lambda: int(server.client()("GET", "counter:0")) > 10, "some writes")
            server.restart()
    assert running.result().returncode == status, running.result().stdout
    assert " 0 lost" not in running.result().stdout


def test_parts_share_one_job(redis_server, tmp_path):
    def part(index):
        crew = ("--part", index, "--parts", 3)
        bench("load", redis_server, "--players", 1000, "--name", "load", *crew, check=True)
        return report(
            redis_server, tmp_path, "--operations", 3000, "--seconds", 60, "--name", "run", *crew, name=f"{index}"
        )

    with ThreadPoolExecutor() as pool:
        reports = list(pool.map(part, range(3)))
    assert reports[0] == reports[1] == reports[2]
    assert sum(reports[0]["result"]["outcomes"].values()) == 3000
    assert reports[0]["verification"]["passed"]
    assert "choose a new --name" in bench("run", redis_server, "--name", "run", "--parts", 3).stderr


def test_commands_of_ones_own(redis_server):
    own = (*BRIEF, "--only", "custom")
    bench(
        "run", redis_server, *own, "--seconds", 60, "--operations", 500, "--write", "SET k{next} {bytes:30}", check=True
    )
    assert redis_server.client()("DBSIZE") == 500
    bench("run", redis_server, *own, "--read", "GET k{any:500} => {bytes:30} | GET x{skew:9} => nil", check=True)
    assert bench("run", redis_server, *own, "--read", "GET k{any:1000} => {bytes:30}").returncode == WRONG


def test_a_stall_counts_against_every_operation_that_was_due(tmp_path):
    with RedisServer(tmp_path, ["--enable-debug-command", "yes"]) as server:
        made = report(server, tmp_path, "--only", "custom", "--read", "DEBUG SLEEP 0.01", "--rate", 200)
    assert made["result"]["reads"]["p90_ms"] > 300  # each one alone takes 10 ms
    assert not made["result"]["passed"]


def test_multiplexed_requests_share_all_the_connections_and_no_more(loaded, tmp_path):
    only = ("--only", "custom", "--write", "EVAL return(1) 0 ; CLIENT SETNAME used", "--verify", "nothing")
    client = loaded.client()
    with ThreadPoolExecutor() as pool:
        running = pool.submit(report, loaded, tmp_path, "--multiplexed", "--rate", 500, "--seconds", 3, *only)
        most = 0
        while not running.done():
            most = max(most, client("CLIENT", "LIST").count(b"name=used"))
    assert most == 8
    assert running.result()["result"]["failed"] == 0


def test_one_node_of_many_gets_its_own_operations_and_the_others_writes(cluster, tmp_path):
    first, second = (node.address for node in cluster.nodes[:2])
    bench("load", first, "--players", 1000, check=True)
    flags = ("--one-of", 5, "--rate", 1000, "--write-share", 0.25, "--operations", 4000, "--seconds", 60)
    result = report(f"{first},{second}", tmp_path, *flags, "--seed", 1)["result"]
    counts = [result["nodes"][node][side]["count"] for node in (first, second) for side in ("reads", "writes")]
    assert counts == pytest.approx([1500, 500, 0, 2000], rel=0.2)
    assert result["writes"]["count"] == counts[1]


def test_a_node_that_stands_for_many_has_their_connections_for_watches(cluster, tmp_path):
    first, second = cluster.nodes[:2]
    bench("load", first, "--players", PLAYERS, check=True)
    report(f"{first.address},{second.address}", tmp_path, "--one-of", 12, "--rate", 100, "--verify", "nothing")
    assert int(second.client().info()["total_connections_received"]) >= 11 * 16


def test_failures_are_counted_by_their_error(redis_server, tmp_path):
    redis_server.client()("CONFIG", "SET", "maxmemory", 1)
    flags = ("--only", "custom", "--write", "SET k v", "--operations", 100, "--seconds", 60, "--verify", "nothing")
    assert report(redis_server, tmp_path, *flags)["result"]["failures"] == {"OOM": 100}


def test_passwords(tmp_path):
    (tmp_path / "password").write_bytes(b"sesame\r\n")
    with RedisServer(tmp_path, ["--requirepass", "sesame"]) as server:
        assert "NOAUTH" in bench("load", server, "--players", PLAYERS).stderr
        bench("load", server, "--players", PLAYERS, "--password-file", tmp_path / "password", check=True)
        (tmp_path / "users").write_text("# users\ngame read-write other\ndefault admin sesame\n")
        bench("verify", server, "--password-file", tmp_path / "users", check=True)


def test_refusals_name_their_cause(redis_server):
    def refusal(verb, *flags, server=redis_server):
        done = bench(verb, server, *flags)
        assert done.returncode == 1
        return done.stderr

    assert "bench load` first" in refusal("run")
    assert "is not serving" in refusal("run", "--patience", 0.2, server=f"127.0.0.1:{free_port()}")
    client = redis_server.client()
    client("MSET", *(f"session:of-{number}" for number in range(10_000)))
    for key in ["board", "wallet:7000001"]:
        client("SET", key, "mine")
        assert f'overwrite the key "{key}"' in refusal("load", "--players", PLAYERS)
        assert client("GETDEL", key) == b"mine" and client("DBSIZE") == 5000
    bench("load", redis_server, "--players", PLAYERS, check=True)
    assert "other bench data" in refusal("load", "--players", 2 * PLAYERS)
    assert "only 200 are loaded" in refusal("run", "--players", 201)
    assert '"rnak"' in refusal("run", "--only", "rnak")
    assert "closing brace" in refusal("run", "--read", "GET k{any:x}")


def test_a_cluster_passes_with_its_leader_killed(cluster, tmp_path):
    nodes = ",".join(node.address for node in cluster.nodes)
    bench("load", nodes, "--players", 1000, check=True)
    with ThreadPoolExecutor() as pool:
        running = pool.submit(report, nodes, tmp_path, "--rate", 3000, "--seconds", 4, "--write-share", 0.4, "--strict")
        wait_until(lambda: int(cluster.client()("GET", "counter:0")) > 20, "some writes")
        cluster.leader().kill()
    assert running.result()["verification"]["digest"]
    assert running.result()["result"]["visibility"]["count"] > 0
    bench("verify", nodes, check=True)
