"""redis-py and redis-cli, unmodified; the ONCE wrapper for redis-py; and the example game."""

import json
import os
import random
import subprocess
import sys
import threading
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import redis

import lockstep_once
from harness import ROOT, Process, encode, free_port, wait_until
from harness.faults import kill_leader_and_each_node
from lockstep_once import GaveUp, Lockstep

pytestmark = pytest.mark.usefixtures("client")


def addresses(cluster):
    return [node.address for node in cluster.nodes]


def redis_cli(node, *arguments, stdin=b""):
    command = ["redis-cli", "-p", str(node.port), *arguments]
    return subprocess.run(command, input=stdin, capture_output=True, check=True, timeout=120).stdout.decode()


def during_faults(cluster, work, threads=6):
    """Calls `work` again and again on each thread. Returns all that it returned."""
    over = threading.Event()

    def repeat(seed):
        chance = random.Random(seed)
        return [work(chance) for _ in iter(over.is_set, True)]

    with ThreadPoolExecutor(threads) as pool:
        futures = [pool.submit(repeat, seed) for seed in range(threads)]
        try:
            kill_leader_and_each_node(cluster)
        finally:
            over.set()
        return [result for future in futures for result in future.result()]


def test_redis_py_pools_locks_and_watches(shared_cluster):
    clients = [redis.Redis(port=node.port, db=2, client_name="game") for node in shared_cluster.nodes]

    def add_watched(pipe):
        value = int(pipe.get("watched") or 0)
        pipe.multi()
        pipe.set("watched", value + 1)

    def work(client):
        for _ in range(20):
            client.transaction(add_watched, "watched")
            with client.lock("lock", timeout=60, sleep=0.002):
                client.set("locked", int(client.get("locked") or 0) + 1)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(work, 2 * clients))
    assert clients[0].execute_command("STRICT", "MGET", "watched", "locked") == [b"120", b"120"]
    assert clients[0].info()["role"] == "master"
    assert clients[0].client_info()["name"] == "game"
    assert {"get", "once"} <= clients[0].command().keys()
    assert clients[0].config_get("databases") == {"databases": "16"}


def test_redis_py_sends_a_long_pipeline_before_it_reads(shared_cluster):
    client, counter, key = redis.Redis(port=shared_cluster.nodes[0].port), "n" * 100, "k" * 100
    client.set(key, "v" * 200)
    pipe = client.pipeline(transaction=False)
    for _ in range(100_000):
        pipe.incr(counter).get(key)
    assert pipe.execute()[::2] == list(range(1, 100_001))


def test_redis_py_subscribes_on_another_node(shared_cluster):
    publisher, listener = (redis.Redis(port=node.port) for node in shared_cluster.nodes[:2])
    with listener.pubsub() as subscription:
        subscription.psubscribe("__keyevent@0__:expired", "chat.*")
        assert [subscription.get_message(timeout=10)["data"] for _ in range(2)] == [1, 2]
        publisher.config_set("notify-keyspace-events", "Ex")
        publisher.publish("chat.guild", "hello")
        publisher.set("session", "x", px=50)
        assert [subscription.get_message(timeout=10)["data"] for _ in range(2)] == [b"hello", b"session"]


def test_redis_py_in_cluster_mode_counts_each_key_once(shared_cluster):
    client = redis.RedisCluster(host="127.0.0.1", port=shared_cluster.nodes[0].cluster_port)
    keys = sorted(b"key%d" % i for i in range(60))
    assert all(client.set(key, key) for key in keys)
    assert sorted(client.scan_iter()) == sorted(client.keys(target_nodes=client.PRIMARIES)) == keys
    assert client.dbsize(target_nodes=client.PRIMARIES) == len(keys)


def test_redis_cli_and_its_tools(shared_cluster):
    node = shared_cluster.nodes[1]
    load = b"".join(encode("SET", f"key:{i}", "v" * (i % 100)) for i in range(50_000)) + b"RPUSH list a b c\r\n"
    assert "errors: 0, replies: 50001" in redis_cli(node, "--pipe", stdin=load)
    assert len(set(redis_cli(node, "--scan", "--pattern", "key:4999*").split())) == 11
    assert len(redis_cli(node, "KEYS", "*").split()) == 50_001
    assert "has 3 items" in redis_cli(node, "--bigkeys")
    assert redis_cli(node, "-3", stdin=b'HSET h "a b" 1\nHGETALL h\n').split("\n")[:2] == ["1", "a b 1"]
    assert "lockstep export" in redis_cli(node, "BGSAVE")


def test_the_wrapper_acts_as_redis_py(shared_cluster):
    client = Lockstep(addresses(shared_cluster), decode_responses=True)
    assert client.set("k", "v", nx=True) is True
    assert client.zadd("z", {"a": 1.5}) == 1
    assert client.zrange("z", 0, -1, withscores=True) == [("a", 1.5)]
    assert client.register_script("return redis.call('INCR', KEYS[1])")(keys=["n"]) == 1
    assert client.pipeline().hset("h", "f", 1).hgetall("h").execute() == [1, {"f": "1"}]
    assert client.blpop("empty", 0.01) is None
    with client.lock("lock", timeout=10):
        assert client.exists("lock")
    with pytest.raises(redis.ResponseError, match="WRONGTYPE"):
        client.incr("h")
    with pytest.raises(GaveUp):
        Lockstep([f"127.0.0.1:{free_port()}"], patience=0.1).incr("n")


def test_the_wrapper_runs_a_script_with_the_rest_of_its_pipeline(shared_cluster):
    client = Lockstep(addresses(shared_cluster))
    client.script_flush()
    pay = client.register_script("return redis.call('DECRBY', KEYS[1], 3)")
    purchase = client.pipeline()
    pay(keys=["gold"], client=purchase)
    assert purchase.rpush("bag", "potion").execute() == [-3, 1]
    with pytest.raises(redis.DataError):
        client.pipeline().execute_command("SELECT", 1)


def test_wrappers_of_two_users_share_no_id(make_cluster, tmp_path):
    (tmp_path / "users").write_text("default admin root\nuser game on >pw ~game:* +@all\n")
    flags = ["--password-file", tmp_path / "users"]
    nodes = addresses(make_cluster(logs=1, nodes=1, node_flags=flags, client_options={"password": "root"}))
    assert Lockstep(nodes, password="root").incr("game:gold") == 1
    assert Lockstep(nodes, username="game", password="pw").incr("game:gold") == 2


def test_wrappers_whose_users_come_from_a_callback_keep_an_id_each(make_cluster, tmp_path):
    def connect(user):
        def log_in(connection):  # as a credential provider does, which this release of redis-py lacks
            connection.username, connection.password = user, "pw"
            connection.on_connect()

        return Lockstep(addresses(cluster), redis_connect_func=log_in)

    (tmp_path / "users").write_text("default admin root\nuser a on >pw ~g* +@all\nuser b on >pw ~g* +@all\n")
    flags = ["--password-file", tmp_path / "users"]
    cluster = make_cluster(logs=1, nodes=1, node_flags=flags, client_options={"password": "root"})
    assert [connect(user).incr("gold") for user in "abab"] == [1, 2, 3, 4]
    assert [connect(user).pipeline().incr("gold").execute() for user in "ab"] == [[5], [6]]
    assert len(lockstep_once._idle_ids[os.getpid(), (frozenset(addresses(cluster)), None)]) == 2


def test_a_long_wait_outlasts_one_lost_connection_after_another(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    admin = cluster.client()
    popped = ThreadPoolExecutor().submit(Lockstep(addresses(cluster), patience=1.9).blpop, "jobs", 60)
    for _ in range(2):
        wait_until(lambda: popped.done() or b" cmd=ping " in admin("CLIENT", "LIST"), "a probe, after 2 s")
        admin("CLIENT", "KILL", "TYPE", "normal")
    admin("RPUSH", "jobs", "one")
    assert popped.result(60) == (b"jobs", b"one")


def test_a_signal_handler_may_write_at_any_line_of_another_write(shared_cluster):
    program = """if True:
        import sys
        import lockstep_once
        client, handler = (lockstep_once.Lockstep(sys.argv[1:]) for _ in range(2))
        def interrupt(frame, event, _):
            if frame.f_code.co_filename == lockstep_once.__file__:
                interrupt.count += 1
                assert handler.incr("signals") == interrupt.count
                return interrupt
        interrupt.count = 0
        client.incr("gold")
        sys.settrace(interrupt)
        assert client.incr("gold") == 2 and interrupt.count > 0
    """
    environment = {**os.environ, "PYTHONPATH": str(ROOT / "clients/python")}
    subprocess.run([sys.executable, "-c", program, *addresses(shared_cluster)], env=environment, check=True, timeout=60)


@pytest.mark.parametrize("fork", ["os.fork", "ctypes.PyDLL(None).fork"])
def test_a_child_with_its_ancestors_pid_uses_none_of_its_numbers(shared_cluster, fork):
    program = f"""if True:
        import ctypes, os, sys
        from lockstep_once import Lockstep
        os.getpid = lambda: 1
        Lockstep(sys.argv[1:]).incr("gold")
        for _ in range(2):
            if {fork}() == 0:
                Lockstep(sys.argv[1:]).incr("gold")
                os._exit(0)
            os.wait()
    """
    environment = {**os.environ, "PYTHONPATH": str(ROOT / "clients/python")}
    subprocess.run([sys.executable, "-c", program, *addresses(shared_cluster)], env=environment, check=True)
    assert shared_cluster.client()("STRICT", "GET", "gold") == b"3"


def test_the_wrapper_waits_on_a_live_node_and_leaves_a_silent_one(cluster):
    client = Lockstep(addresses(cluster))
    port = client.info("server")["tcp_port"]
    silent, other = sorted(cluster.nodes, key=lambda node: node.port != port)[:2]
    pool = ThreadPoolExecutor(2)
    try:
        popped = pool.submit(client.blpop, "jobs", 0)
        assert client.blpop("nothing", 7) is None
        silent.pause()
        read = pool.submit(client.xread, {"events": 0})
        wait_until(lambda: other.client()("ONCE", "test", 1, "RPUSH", "jobs", "one"))
        assert (popped.result(90), read.result(90)) == ((b"jobs", b"one"), [])
    finally:
        silent.kill()
        pool.shutdown(wait=False)


def test_the_wrapper_waits_for_a_long_read(shared_cluster, monkeypatch):
    send = redis.Connection.send_packed_command

    def send_keys_late(connection, command, *args, **options):
        if b"KEYS" not in b"".join(command):
            return send(connection, command, *args, **options)
        send(connection, [], *args, **options)  # which connects
        threading.Timer(1.5, send_if_open, [connection._sock, b"".join(command)]).start()

    def send_if_open(sock, data):
        with suppress(OSError):
            sock.sendall(data)

    monkeypatch.setattr(redis.Connection, "send_packed_command", send_keys_late)
    assert Lockstep(addresses(shared_cluster), patience=5, socket_timeout=1).keys("guild:*") == []


def test_the_wrapper_reads_past_dead_connections_to_every_node(shared_cluster, monkeypatch):
    client = Lockstep([shared_cluster.nodes[0].address] * 2, socket_timeout=1)
    client.get("absent")
    send, dead = redis.Connection.send_packed_command, set()
    for node in client._nodes:
        node.ping()
        dead |= {connection._sock for connection in node.connection_pool._available_connections}

    def send_unless_dead(connection, *args, **options):
        if connection._sock not in dead:
            send(connection, *args, **options)

    monkeypatch.setattr(redis.Connection, "send_packed_command", send_unless_dead)
    replies = []
    threading.Thread(target=lambda: replies.append(client.get("absent")), daemon=True).start()
    wait_until(lambda: replies == [None], "the reply")


def test_the_wrapper_counts_exactly_and_keeps_its_guard_while_nodes_die(cluster):
    client = Lockstep(addresses(cluster))
    changed, unchanged = client.pipeline(), client.pipeline()
    changed.watch("count")
    unchanged.watch("nothing")

    def increment(_):
        count = client.incr("count")
        assert int(client.get("count")) >= count
        return count

    counts = during_faults(cluster, increment)
    assert sorted(counts) == list(range(1, len(counts) + 1))
    changed.multi()
    with pytest.raises(redis.WatchError):
        changed.set("stolen", 1).execute()
    unchanged.multi()
    assert unchanged.exists("stolen").execute() == [0]


def test_the_example_game_neither_loses_nor_duplicates_an_item(cluster, tmp_path):
    port = free_port()
    service = ["env", f"PYTHONPATH={ROOT}/clients/python", sys.executable, ROOT / "clients/example/game.py"]

    def call(path, method="POST"):
        with urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{port}/{path}", method=method)) as reply:
            return json.load(reply)

    def trade(chance):
        giver, taker = chance.sample(players, 2)
        session = call(f"login?player={giver}")
        try:
            call(f"trade?token={session['token']}&item={chance.choice(session['items'] or ['none'])}&to={taker}")
        except urllib.error.HTTPError as error:
            assert error.code == 409
            return None
        return giver

    def all_items():
        return sorted(item for player in players for item in call(f"login?player={player}")["items"])

    players = ["ann", "bob", "cho"]
    with Process([*service, ",".join(addresses(cluster)), port], tmp_path / "game.log"):
        items = wait_until(all_items, "the service")
        givers = during_faults(cluster, trade)
        assert len(items) == 9 and all_items() == items
        assert call("leaderboard", "GET") == {player: givers.count(player) for player in players}


def test_the_wrapper_answers_a_read_of_no_keys_as_redis_py_does(shared_cluster):
    db = Lockstep(addresses(shared_cluster))
    assert db.mget([]) == []
    assert db.pipeline().mget([]).set("a", 1).mget([]).get("a").execute() == [[], True, [], b"1"]


def test_the_wrappers_pipeline_shows_its_state_as_redis_pys_does(shared_cluster):
    with Lockstep(addresses(shared_cluster)).client().pipeline() as pipe:
        assert (pipe.watching, pipe.explicit_transaction, pipe.command_stack) == (False, False, [])
        assert pipe.watch("shown") is True
        pipe.multi()
        pipe.set("shown", 1)
        assert (pipe.watching, pipe.explicit_transaction, len(pipe.command_stack)) == (True, True, 1)
        assert pipe.execute() == [True]
        assert (pipe.watching, pipe.explicit_transaction, pipe.unwatch()) == (False, False, True)


def test_the_wrappers_pipeline_leaves_a_dump_undecoded(shared_cluster):
    db = Lockstep(addresses(shared_cluster), decode_responses=True)
    replies = db.pipeline(transaction=False).set("dumped", 1).dump("dumped").mget("dumped").execute()
    assert replies == [True, db.dump("dumped"), ["1"]]
