"""Seeded random commands get the same replies, and publish the same events, as on a real Redis.

DIFFERENTIAL_SEEDS=FIRST-LAST tries more seeds, and REDIS_SERVER another reference.
"""

import os
import re

import pytest

from differential import (
    LEFT_OUT,
    TEMPLATES,
    TEMPLATES_OF_REDIS_8,
    TEMPLATES_OF_VALKEY,
    Comparison,
    Damaged,
    Generator,
    has_one_reply,
    watch_agrees,
)
from harness import ROOT, RedisServer, encode

FIRST, LAST = map(int, os.environ.get("DIFFERENTIAL_SEEDS", "0-11").split("-"))
EPISODES_PER_SEED = 1500
EPISODES_PER_RESTART = 250
DATA_GROUPS = {"bitmap", "generic", "geo", "hash", "hyperloglog", "list", "set", "sorted-set", "stream", "string"}
READ_WHOLE = {
    "string": "GET {}",
    "hash": "HGETALL {}",
    "list": "LRANGE {} 0 -1",
    "set": "SMEMBERS {}",
    "zset": "ZRANGE {} 0 -1 WITHSCORES",
    "stream": "XINFO STREAM {} FULL COUNT 0",
}


@pytest.fixture
def reference(tmp_path):
    # Redis ends a blocking command's wait on a tick.
    server = RedisServer(tmp_path / "redis", ["--hz", 500, "--notify-keyspace-events", "EA"])
    with server:
        yield server


def listen(client):
    client("PSUBSCRIBE", "__keyevent@*")
    return client


def events_heard(listener, publisher):
    publisher("PUBLISH", "__keyevent@end", "")
    heard = []
    while (event := listener.read()[2:])[0] != b"__keyevent@end":
        if not event[0].endswith(b"xgroup-createconsumer"):  # 7.0 publishes it at other moments
            heard.append(event)
    return heard


def episode(generator, families):
    """Commands for one connection: mostly one, or a script, or a transaction whose watched key may have changed."""
    commands = [generator.command(generator.random.choice(families)) for _ in range(4)]
    plain = list(filter(has_one_reply, commands))
    chance = generator.random.random()
    if chance > 0.2 or not plain:
        return commands[:1]
    if chance > 0.1:
        # Redis 7.0 refuses blocking commands in scripts, and words a wrong number of arguments differently there.
        usable = not plain[0][0].startswith(("BL", "BR", "BZ", "XREAD")) and not isinstance(plain[0], Damaged)
        return [["EVAL", "return redis.pcall(unpack(ARGV))", "0", *plain[0]]] if usable else plain[:1]
    watched = len(plain[0]) > 1 and watch_agrees(plain[0])
    watch = [["WATCH", plain[0][1]], plain[0]] if watched else []
    return [*watch, ["MULTI"], *plain[generator.random.randrange(2) :], ["EXEC"]]


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_random_commands_agree_with_redis(shared_cluster, reference, seed):
    names = list(TEMPLATES)
    families = ["generic", *(names[(3 * seed + offset) % len(names)] for offset in range(3))]
    compare(shared_cluster, reference, seed, TEMPLATES, families)


@pytest.mark.skipif("valkey" not in os.environ.get("REDIS_SERVER", ""), reason="REDIS_SERVER must name Valkey 9.1")
@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_newer_commands_agree_with_valkey(shared_cluster, reference, seed):
    compare(shared_cluster, reference, seed, TEMPLATES_OF_VALKEY, ["generic", "hash", "hash", "hash", "geo"])


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_newer_commands_agree_with_redis_8(shared_cluster, reference, seed):
    if reference.client()("COMMAND", "INFO", "DELEX") == [None]:
        pytest.skip("REDIS_SERVER must name Redis 8.8, such as conda-forge's redis-server")
    readers = {**READ_WHOLE, "stream": "XRANGE {} - +"}  # its XINFO has further fields
    compare(shared_cluster, reference, seed, TEMPLATES_OF_REDIS_8, ["string", "stream", "stream", "stream"], readers)


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_deep_pipelines_over_a_slow_log_agree_with_redis(make_slow_cluster, reference, seed):
    names, protocol = list(TEMPLATES), 2 + seed % 2
    families = ["generic", *(names[(3 * seed + offset) % len(names)] for offset in range(3))]
    cluster = make_slow_cluster(round_ms=2, nodes=1, node_flags=["--cache", "1mb"] if seed % 3 == 0 else [])
    generator, comparison = Generator(seed, seed % 4 >= 2, TEMPLATES), Comparison(reference.client(protocol=protocol))
    client = cluster.client(strict=seed % 5 == 0, protocol=protocol)
    for _ in range(EPISODES_PER_SEED // 100):
        commands = [each for _ in range(100) for each in episode(generator, families) if "nosort" not in each]
        commands.insert(0, ["SELECT", str(generator.random.randrange(2))])
        client.socket.sendall(b"".join(encode(*command) for command in commands))
        for command in commands:
            difference = comparison.difference(client, command, was_sent=True)
            assert difference is None, difference
    counts = client.info("lockstep")
    assert int(counts["passed_reads"]) > int(counts["repeated_reads"]) > 0


def compare(shared_cluster, reference, seed, templates, families, readers=READ_WHOLE):
    protocol, large, cold = 2 + seed % 2, seed % 4 >= 2, seed % 3 == 0
    generator = Generator(seed, large, templates)
    ours = [shared_cluster.client(node, strict=True, protocol=protocol) for node in range(3)]
    ours[0]("FLUSHALL")
    ours[0]("CONFIG", "SET", "notify-keyspace-events", "EA")
    our_listener, their_listener = listen(shared_cluster.client(0)), listen(reference.client())
    comparison = Comparison(reference.client(protocol=protocol))

    for number in range(1, EPISODES_PER_SEED + 1):
        if cold and number % EPISODES_PER_RESTART == 0:
            shared_cluster.nodes[2].stop()  # it comes back with everything on disk
            shared_cluster.nodes[2].start()
            shared_cluster.nodes[2].wait_for("serving")
            ours[2] = shared_cluster.client(2, strict=True, protocol=protocol)
        client = generator.random.choice(ours)
        commands = episode(generator, families)
        for command in commands:
            difference = comparison.difference(client, command)
            assert difference is None, f"episode {number}, {str(commands)[:200]}: {difference}"

    assert events_heard(our_listener, ours[0]) == events_heard(their_listener, reference.client())
    for key in map(bytes.decode, ours[0]("KEYS", "*")):
        template = "PFCOUNT {}" if key.startswith("hyperloglog") else readers[ours[0]("TYPE", key)]
        for command in (template.format(key).split(), ["PEXPIRETIME", key], ["DBSIZE"]):
            assert comparison.difference(generator.random.choice(ours), command) is None
    shared_cluster.agreed_digest()


def test_every_command_on_data_has_a_template():
    documented = set()
    for section in (ROOT / "docs/reference/commands.md").read_text().split("\n## ")[1:]:
        if section.split()[0] in DATA_GROUPS:
            documented.update(re.findall(r"^\| `(\w+)", section, re.MULTILINE))
    texts = [*TEMPLATES.values(), *TEMPLATES_OF_VALKEY.values(), *TEMPLATES_OF_REDIS_8.values()]
    tried = {line.split()[0] for text in texts for line in re.split(r"[;\n]", text) if line.strip()}
    assert documented - tried == {name.upper() for name in LEFT_OUT} & documented
