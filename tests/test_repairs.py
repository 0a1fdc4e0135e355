"""Finding the writes to some keys in a backup, and getting those keys back while the cluster serves."""

import os
import re
import subprocess

import pytest

from harness import PROGRAM, ROOT, lockstep, wait_until

BAD_TRADE = "redis.call('INCRBY', KEYS[2], ARGV[1]) return redis.call('INCRBY', KEYS[1], ARGV[1])"


@pytest.fixture
def game(make_cluster, tmp_path):
    (tmp_path / "passwords").write_text("default admin open-sesame\ngame read-write let-me-play\n")
    flags = ["--password-file", tmp_path / "passwords"]
    cluster = make_cluster(logs=1, nodes=1, node_flags=flags, client_options={"password": "open-sesame"})
    wait_until(lambda: cluster.client().info("lockstep")["behaviour_version"] == "6")
    return cluster


def back_up(cluster, tmp_path):
    lockstep("backup", *cluster.admin_flags, "--dir", tmp_path / "backup", check=True)


def writes_to(tmp_path, *flags):
    said = lockstep(
        "restore", "--from", tmp_path / "backup", "--scratch-dir", tmp_path, "--find-key", *flags, check=True
    )
    assert not list(tmp_path.glob("lockstep-restore*"))
    return [line.split("  ", 2)[2] for line in said.stdout.splitlines() if re.match(r"\d+\.\d+  ", line)]


def test_the_guide_repairs_two_players_and_no_other(game, tmp_path):
    admin, player = game.client(), game.client()
    player("AUTH", "game", "let-me-play")
    player("MSET", "wallet:ann", 100, "wallet:bob", 100, "wallet:cid", 100)
    admin("FUNCTION", "LOAD", "#!lua name=shop\nredis.register_function('price', function() return 1 end)")
    back_up(game, tmp_path)
    player("RPUSH", "bag:ann:1", "sword")
    player("EVALSHA", player("SCRIPT", "LOAD", BAD_TRADE), 2, "wallet:ann", "wallet:bob", 50)
    player.pipeline([("DEL", "bag:ann:1"), ("INCR", "wallet:cid")])
    admin("FUNCTION", "LOAD", "REPLACE", "#!lua name=shop\nredis.register_function('price', function() return 2 end)")
    back_up(game, tmp_path)

    page = (ROOT / "docs/guide/repair-players.md").read_text()
    page = page.replace("BACKUP", "backup").replace("10.0.0.10:6379", game.nodes[0].address)
    find, get, put = re.findall(r"```sh\n(.*?)```", page, re.DOTALL)

    def run(script):
        script = script.replace("lockstep ", f"{os.path.abspath(PROGRAM)} ")
        return subprocess.check_output(["sh", "-ec", script], cwd=tmp_path, text=True, timeout=120)

    (line,) = run(find).splitlines()
    assert re.fullmatch(r'[\d.]+  \S+Z  "game"  db 0  evalsha "\w{40}" "2" "wallet:ann" "wallet:bob" "50"', line)
    run(get.replace("81234.2", line.split()[0]))
    run(put)
    assert admin("MGET", "wallet:ann", "wallet:bob", "wallet:cid") == [b"100", b"100", b"101"]
    assert (admin("LRANGE", "bag:ann:1", 0, -1), admin("FCALL", "price", 0)) == ([b"sword"], 2)
    assert sorted(path.name for path in tmp_path.glob("old.rdb*")) == ["old.rdb"]


def test_only_writes_that_changed_a_matching_key_are_listed(game, tmp_path):
    client = game.client()
    client.pipeline([("SET", "a", 1), ("SET", "brief", 1, "PX", 1500)])
    back_up(game, tmp_path)
    client.pipeline([("SETNX", "a", 2), ("LPUSH", "a", "x"), ("COPY", "a", "c"), ("SET", "c", "a"), ("DEL", "b")])
    client.pipeline([("MULTI",), ("INCR", "n"), ("RENAME", "a", "z"), ("EXEC",)])
    client("ONCE", "UNTIL", 2**47, "key", 1, "SET", "b", b'\xff"\n')
    client("ONCE", "UNTIL", 2**47, "key", 1, "SET", "b", b'\xff"\n')
    client("EVAL", "redis.call('SELECT', 3) return redis.call('SET', 'a', 1)", 0)
    wait_until(lambda: client.info("stats")["expired_keys"] == "1")
    client("FLUSHDB")
    back_up(game, tmp_path)
    assert writes_to(tmp_path, "[ab]", "brief") == [
        '"default"  db 0  incr "n" ; rename "a" "z"',
        r'"default"  db 0  set "b" "' + "\\xff" + r'\"\n"',
        """"default"  db 0  eval "redis.call(\\'SELECT\\', 3) return redis.call(\\'SET\\', \\'a\\', 1)" "0\"""",
        '"default"  db 0  flushdb',
    ]


def test_a_key_in_the_midst_of_a_large_write_is_found(game, tmp_path):
    client = game.client()
    back_up(game, tmp_path)
    fill = "for i = 1, 30000 do redis.call('SET', ARGV[1] .. i, string.rep('x', 400)) end"
    client("EVAL", fill, 0, "one:")
    client("EVAL", fill, 0, "other:")
    back_up(game, tmp_path)
    (line,) = writes_to(tmp_path, "one:9000")
    assert line.endswith('"one:"')


@pytest.mark.parametrize("flags", ["--match a", "--find set --find-key a", "--before 7"])
def test_flags_that_cannot_work_together_are_refused(flags):
    assert lockstep("restore", "--from", "backup", *flags.split()).returncode == 2
