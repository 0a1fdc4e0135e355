"""Mistakes that Redis-compatible servers are known for, and that random commands do not reach.

Every test also runs on a real Redis, which vouches for the expected values. On Lockstep the three connections go to
three nodes.
"""

import time

import pytest

from harness import Client, Error, encode, wait_until


@pytest.fixture(params=["lockstep", "redis"])
def clients(request):
    if request.param == "redis":
        server = request.getfixturevalue("redis_server")
        made = [server.client() for _ in range(3)]
    else:
        cluster = request.getfixturevalue("shared_cluster")
        made = [cluster.client(node, strict=True) for node in range(3)]
    made[0]("FLUSHALL")
    yield made
    for client in made:
        client.close()


def block(client, *command):
    """Returns once the command waits."""
    number = client("CLIENT", "ID")
    client.send(*command)
    with Client(client.socket.getpeername()[1]) as observer:
        wait_until(lambda: b" flags=b" in observer("CLIENT", "LIST", "ID", number), "the command to wait")


@pytest.mark.parametrize(
    "script, reply",
    [
        ("return {7 / 2, -7 / 2, tostring(7 / 2), 2^53}", [3, -3, b"3.5", 2**53]),
        ("return {1, nil, 3}", [1]),
        ("return {true, false, '1'}", [1, None, b"1"]),
        ("redis.call('SET', 'k', 12 / 4) return redis.call('INCR', 'k')", 4),
        ("redis.call('SET', 'k', 1e15) return redis.call('GET', 'k')", b"1000000000000000"),
        ("return redis.call('ZINCRBY', 'k', 5 / 4, 'm')", b"1.25"),
        ("return redis.call('ZINCRBY', 'k', -1 / 0, 'm')", b"-inf"),
        ("return type(redis.call('GET', 'k'))", b"boolean"),
        ("return redis.call('SET', 'k', 'v').ok", b"OK"),
        ("redis.setresp(3) redis.call('ZADD', 'k', 2.5, 'm') return redis.call('ZSCORE', 'k', 'm')", b"2.5"),
        ("return redis.pcall('EXPIRE', 'k', 1.5)", Error("ERR value is not an integer or out of range")),
    ],
)
def test_numbers_and_nulls_cross_into_and_out_of_scripts(clients, script, reply):
    assert clients[0].ask("EVAL", script, 0) == reply


def test_a_script_that_fails_keeps_its_earlier_writes(clients):
    assert isinstance(clients[0].ask("EVAL", "redis.call('SET', 'k', 'v') redis.call('INCR', 'k')", 0), Error)
    assert clients[1]("GET", "k") == b"v"


def test_random_draws_are_the_same_everywhere(clients):
    clients[0]("SADD", "pool", *range(600))
    draw = "for i = 1, 6 do redis.call('RPUSH', 'won', redis.call('SPOP', 'pool'), math.random(1000)) end"
    clients[1]("EVAL", draw, 0)
    won = clients[1]("LRANGE", "won", 0, -1)
    for client in clients:
        assert client("LRANGE", "won", 0, -1) == won
        assert client("SMISMEMBER", "pool", *won[::2]) == [0] * 6


@pytest.mark.parametrize("command", ["INCR k", "APPEND k 1", "SETRANGE k 0 1", "SET k 1 KEEPTTL", "INCRBYFLOAT k 1"])
def test_an_expired_key_starts_afresh(clients, command):
    clients[0]("SET", "k", 41, "PX", 50)
    time.sleep(0.1)
    clients[1](*command.split())
    assert clients[2].pipeline([("GET", "k"), ("TTL", "k")]) == [b"1", -1]


@pytest.mark.parametrize("watch_first, reply", [(True, None), (False, [1])])
def test_an_expiry_stops_a_transaction_only_after_the_watch(clients, watch_first, reply):
    def watch_it_alive():
        clients[0]("SET", "offer", 5, "PX", 500)
        return clients[1].pipeline([["UNWATCH"], ["WATCH", "offer"], ["EXISTS", "offer"]])[2] == 1

    wait_until(watch_it_alive)
    if not watch_first:
        clients[1]("UNWATCH")
    wait_until(lambda: clients[1]("EXISTS", "offer") == 0, "the key to expire")
    clients[1]("WATCH", "offer")
    assert clients[1].pipeline([["MULTI"], ["INCR", "sold"], ["EXEC"]])[2] == reply


@pytest.mark.parametrize(
    "waiter, feeders, reply",
    [
        ("BLPOP k 5", ["RPUSH j a", "RENAME j k"], [b"k", b"a"]),
        ("BLPOP k 5", ["RPUSH j a", "COPY j k"], [b"k", b"a"]),
        ("BLPOP k 5", ["RPUSH j 2 1", "SORT j STORE k"], [b"k", b"1"]),
        ("BLPOP k 5", ["SELECT 1", "RPUSH k a", "MOVE k 0"], [b"k", b"a"]),
        ("BLPOP k 5", ["SELECT 1", "RPUSH k a", "SWAPDB 0 1"], [b"k", b"a"]),
        ("BLPOP k 5", ["MULTI", "RPUSH k a", "DEL k", "EXEC", "RPUSH k b"], [b"k", b"b"]),
        ("BLPOP k 5", ["SET k v", "DEL k", "RPUSH k a"], [b"k", b"a"]),
        ("BLPOP k k 5", ["FLUSHALL", "LPUSH k a b"], [b"k", b"b"]),
        ("BZPOPMIN k 5", ["ZADD j 1 a", "ZUNIONSTORE k 1 j"], [b"k", b"a", b"1"]),
        ("BZPOPMIN k 5", ["GEOADD k 0 0 a"], [b"k", b"a", b"3377699720527872"]),
        ("XREAD BLOCK 5000 STREAMS k $", ["XADD j 1 a b", "RENAME j k"], [[b"k", [[b"1-0", [b"a", b"b"]]]]]),
    ],
)
def test_every_way_to_fill_a_key_wakes_its_waiter(clients, waiter, feeders, reply):
    block(clients[0], *waiter.split())
    for feeder in feeders:
        clients[1](*feeder.split())
    assert clients[0].read() == reply


def test_a_blocked_move_feeds_a_blocked_pop(clients):
    block(clients[0], "BLPOP", "matched", 5)
    block(clients[1], "BLMOVE", "waiting", "matched", "LEFT", "LEFT", 5)
    assert clients[2]("LPUSH", "waiting", "ticket") == 1
    assert (clients[1].read(), clients[0].read()) == (b"ticket", [b"matched", b"ticket"])
    assert clients[2]("EXISTS", "waiting", "matched") == 0


@pytest.mark.parametrize(
    "sent",
    [
        b"\r\n\r\n" + encode("ECHO", "a b"),
        b"*0\r\n*-1\r\n" + encode("ECHO", "a b"),
        b'  eChO \t "a\\x20b"  \n',
        b"\nECHO 'a b'\r\n",
    ],
)
def test_requests_survive_padding_and_any_split(clients, sent):
    for cut in range(len(sent)):
        clients[0].socket.sendall(sent[:cut])
        time.sleep(0.002)
        clients[0].socket.sendall(sent[cut:])
        assert clients[0].read() == b"a b"
