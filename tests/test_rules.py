"""Users with rules in Redis's ACL notation get what Redis gives them."""

import hashlib

import pytest

from harness import Error, lockstep, wait_until

USERS = {
    "game": "on >pw ~game:* %R~config:* &news:* +@all -@dangerous -function|flush +sort",
    "reader": f"on #{hashlib.sha256(b'pw').hexdigest()} allkeys -@all +@read +eval +multi +exec -hgetall",
    "gone": "off >pw allkeys allcommands",
}


def write_users(path, users):
    path.write_text("default admin root\n" + "".join(f"user {name} {rules}\n" for name, rules in users.items()))


@pytest.fixture
def guarded(make_cluster, tmp_path):
    write_users(tmp_path / "users", USERS)
    cluster = make_cluster(node_flags=["--password-file", tmp_path / "users"], client_options={"password": "root"})
    wait_until(lambda: all(node.client().info("lockstep")["behaviour_version"] != "1" for node in cluster.nodes))
    return cluster


def as_user(client, name):
    client("AUTH", name, "pw")
    return client


def script(call):
    return ("EVAL", f"return redis.call({call})", 0)


REQUESTS = [
    *[("SET", key, 1) for key in ("game:a", "config:a", "secret")],
    *[("GET", key) for key in ("game:a", "config:a", "secret")],
    ("MGET", "game:a", "secret"),
    ("RENAME", "game:a", "secret"),
    ("ZUNIONSTORE", "game:z", 1, "secret"),
    ("XREAD", "STREAMS", "secret", 0),
    ("BLPOP", "secret", 0.01),
    ("WATCH", "secret"),
    ("HGETALL", "game:h"),
    ("RPUSH", "game:list", 1),
    ("SORT", "game:list"),
    ("SORT", "game:list", "GET", "secre*"),
    ("SORT", "game:list", "STORE", "secret"),
    *[("FLUSHALL",), ("FLUSHDB",), ("SWAPDB", 0, 1), ("KEYS", "game:a"), ("FUNCTION", "FLUSH")],
    ("CONFIG", "SET", "notify-keyspace-events", "KEA"),
    *[("PUBLISH", channel, "hi") for channel in ("news:1", "private")],
    *[("SUBSCRIBE", "private"), ("PSUBSCRIBE", "news:1*"), ("SSUBSCRIBE", "private")],
    ("EVAL", "return 1", 1, "secret"),
    *map(script, ["'INCR', 'game:n'", "'GET', 'config:a'", "'SET', 'config:a', 2", "'GET', 'secret'", "'FLUSHALL'"]),
    *map(script, ["'PUBLISH', 'private', 1", "'SORT', 'game:list', 'BY', 'secre*'"]),
    ("EVAL", "return redis.acl_check_cmd('GET', 'secret')", 0),
]


def outcomes(client):
    alone = [client.ask(*request) for request in REQUESTS]
    queued = [client.pipeline([("MULTI",), request, ("EXEC",)])[-1] for request in REQUESTS if request[0] != "WATCH"]
    replies = alone + [reply[0] if isinstance(reply, list) else reply for reply in queued]
    return [reply.prefix if isinstance(reply, Error) else reply for reply in replies]


def test_rules_hold_alone_and_in_transactions_and_scripts(guarded, redis_server):
    for name in "game", "reader":
        redis_server.client()("ACL", "SETUSER", name, *USERS[name].split())
        ours, theirs = (outcomes(as_user(server.client(), name)) for server in (guarded, redis_server))
        assert list(zip(REQUESTS * 2, ours)) == list(zip(REQUESTS * 2, theirs))
    guarded.agreed_digest()

    game = as_user(guarded.client(), "game")
    for prefix in ("STRICT",), ("ONCE", "id", 1):
        assert game.ask(*prefix, "GET", "secret").prefix == "NOPERM"
    assert game.ask("LOCKSTEP", "WATCH", "secret").prefix == "NOPERM"
    assert game.ask("AUTH", "gone", "pw").prefix == "WRONGPASS"


def test_categories_that_grant_or_deny_are_those_of_redis(client, redis_server):
    def categories(server):
        listed = [part for command in server("COMMAND") for part in command[9] or [command]]
        return {command[0]: set(command[6]) - {"@fast", "@slow"} for command in listed}

    ours, theirs = categories(client), categories(redis_server.client())
    theirs[b"wait"].add("@blocking")  # since Redis 7.2
    shared = {name for name in ours.keys() & theirs.keys() if not name.endswith(b"|help")}
    assert len(shared) > 250
    assert {name: (ours[name], theirs[name]) for name in shared if ours[name] != theirs[name]} == {}


def test_changed_rules_reach_open_connections(guarded, tmp_path):
    idle, subscriber = as_user(guarded.client(), "game"), as_user(guarded.client(), "game")
    subscriber("SUBSCRIBE", "news:1")
    write_users(tmp_path / "users", {"game": "on >pw ~other:* +get"})
    wait_until(lambda: isinstance(idle.ask("GET", "game:a"), Error))
    assert idle("GET", "other:a") is None
    with pytest.raises(ConnectionError):
        subscriber.read()


@pytest.mark.parametrize(
    "rules",
    ["on +@all", "on nopass", "on >pw +nosuch", "on >pw +@nosuch", "on >pw %W~a", "on >pw (+get)", "on hunter2"],
)
def test_a_bad_rule_is_refused_by_its_place(make_cluster, tmp_path, rules):
    write_users(tmp_path / "users", {"game": rules})
    node = make_cluster(form=False, nodes=1, node_flags=["--password-file", tmp_path / "users"]).nodes[0]
    result = lockstep(*node.command[1:])
    assert result.returncode == 1 and "line 2" in result.stderr and "hunter2" not in result.stderr
