"""The tests' own client, against a real Redis."""

import pytest

from harness import Error, Set, Simple


def test_replies_keep_their_types(redis_server):
    old, new = redis_server.client(), redis_server.client(protocol=3)
    assert old.pipeline([("HSET", "h", "f", 1), ("SADD", "s", "m"), ("ZADD", "z", 1.5, "m")]) == [1, 1, 1]
    assert (old("HGETALL", "h"), new("HGETALL", "h")) == ([b"f", b"1"], {b"f": b"1"})
    assert (old("ZSCORE", "z", "m"), new("ZSCORE", "z", "m")) == (b"1.5", 1.5)
    assert old("GET", "absent") is new("GET", "absent") is None
    assert isinstance(new("SMEMBERS", "s"), Set) and isinstance(new("PING"), Simple)
    assert new.info("server")["tcp_port"] == str(redis_server.port)
    new.send("HGETALL", "h")
    assert new.read_raw() == b"%1\r\n$1\r\nf\r\n$1\r\n1\r\n"


def test_errors_and_closings_are_seen(redis_server):
    client = redis_server.client()
    assert client.ask("INCR").prefix == "ERR"
    with pytest.raises(Error, match="unknown command"):
        client("NONSENSE")
    redis_server.pause()
    client.socket.settimeout(0.5)
    with pytest.raises(TimeoutError):
        client("PING")
    redis_server.restart()
    client = redis_server.client()
    client("QUIT")
    with pytest.raises(ConnectionError):
        client.read()
