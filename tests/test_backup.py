"""Backups of a running cluster, and new clusters made from them."""

import ctypes
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack, contextmanager
from datetime import datetime, timezone

import pytest

from datasets import contents, fill
from harness import PROGRAM, Process, RedisServer, encode, lockstep, wait_until
from harness.counting import Counting
from harness.faults import kill_leader_and_each_node
from harness.process import build_library
from harness.releases import OUTDATED, form_with_outdated_nodes, release


@pytest.fixture
def restore(make_cluster):
    """Gives a new cluster, one of whose two nodes starts empty."""

    def run(backup, *flags):
        cluster = make_cluster(form=False, nodes=2)
        lockstep("restore", "--from", backup, "--dir", cluster.nodes[0].directory, *flags, check=True)
        for member in cluster.members:
            member.start()
        lockstep("init", *cluster.admin_flags, "--from", cluster.nodes[0].directory, check=True)
        cluster.wait_until_serving()
        return cluster

    return run


def refusal(*command):
    result = lockstep(*command)
    assert result.returncode == 1
    return result.stderr


def test_clusters_on_copies_of_one_restored_directory_do_not_mix(cluster, make_cluster, tmp_path):
    cluster.client()("SET", "gold", 0)
    lockstep("backup", *cluster.admin_flags, "--dir", tmp_path / "backup", check=True)
    real, trial = (make_cluster(form=False, logs=1, nodes=1) for _ in range(2))
    lockstep("restore", "--from", tmp_path / "backup", "--dir", tmp_path / "restored", check=True)
    for each in (real, trial):
        shutil.copytree(tmp_path / "restored", each.nodes[0].directory, dirs_exist_ok=True)
        for member in each.members:
            member.start()
        lockstep("init", *each.admin_flags, "--from", each.nodes[0].directory, check=True)
        each.wait_until_serving()
    lockstep("backup", *trial.admin_flags, "--dir", tmp_path / "later", check=True)
    assert "another cluster" in refusal("backup", *real.admin_flags, "--dir", tmp_path / "later")

    def joining(log, directory):
        node = trial.nodes[0]
        listen = ["--listen", node.address, "--peer-listen", node.peer_address]
        return refusal("node", "--dir", directory, *listen, *log.admin_flags)

    trial.nodes[0].stop()
    assert "belongs to cluster" in joining(real, trial.nodes[0].directory)
    assert "did not form on this restored data" in joining(cluster, tmp_path / "restored")
    assert "has used it since" in refusal("init", *trial.admin_flags, "--from", trial.nodes[0].directory)


def test_the_same_restore_again_replaces_a_restored_node_that_nobody_had_copied(cluster, make_cluster, tmp_path):
    cluster.client()("SET", "gold", 1)
    lockstep("backup", *cluster.admin_flags, "--dir", tmp_path / "backup", check=True)
    cluster.client()("INCR", "gold")
    earlier = cluster.status()["commit"]
    cluster.client()("INCR", "gold")
    lockstep("backup", *cluster.admin_flags, "--dir", tmp_path / "backup", check=True)
    new = make_cluster(form=False, logs=1, nodes=1)
    (node,) = new.nodes
    restore = ["restore", "--from", tmp_path / "backup", "--dir", node.directory]
    lockstep(*restore, check=True)
    for member in new.members:
        member.start()
    lockstep("init", *new.admin_flags, "--from", node.directory, check=True)
    wait_until(lambda: node.client().ask("ONCE", "id", 1, "INCR", "gold") == 4)
    node.kill()

    node.wipe()
    lockstep(*restore, "--position", earlier, check=True)
    node.start()
    assert node.wait() != 0
    node.wipe()
    lockstep(*restore, check=True)
    node.start()
    node.wait_for("serving")
    assert node.client()("GET", "gold") == b"4"


def following(cluster, backup):
    command = [PROGRAM, "backup", *cluster.admin_flags, "--dir", backup, "--follow"]
    return Process(command, backup.with_suffix(".log"))


def test_a_restored_cluster_has_everything_and_goes_on(cluster, restore, tmp_path):
    client = cluster.client()
    fill(client)
    sha = client("SCRIPT", "LOAD", "return 7")
    client("ONCE", "me", 1, "INCR", "once")
    lockstep("backup", *cluster.admin_flags, "--dir", tmp_path / "backup", check=True)
    digest = cluster.agreed_digest()
    client("SET", "later", 1)

    restored = restore(tmp_path / "backup")
    assert restored.agreed_digest() == digest
    again = restored.client(1)
    assert (again("EVALSHA", sha, 0), again("ONCE", "me", 1, "INCR", "once"), again("INCR", "once")) == (7, 1, 2)
    for member in restored.members:
        member.restart()
    restored.wait_until_serving()
    assert restored.client(0)("GET", "once") == b"2"

    lockstep("backup", *cluster.admin_flags, "--dir", tmp_path / "backup", check=True)
    assert restore(tmp_path / "backup").agreed_digest() == cluster.agreed_digest()
    assert "another cluster" in lockstep("backup", *restored.admin_flags, "--dir", tmp_path / "backup").stderr


def test_a_restored_node_takes_no_write_before_others_have_had_time_to_join(shared_cluster, make_cluster, tmp_path):
    lockstep("backup", *shared_cluster.admin_flags, "--dir", tmp_path / "backup", check=True)
    restored = make_cluster(form=False, logs=1, nodes=1)
    lockstep("restore", "--from", tmp_path / "backup", "--dir", restored.nodes[0].directory, check=True)
    for member in restored.members:
        member.start()
    began = time.monotonic()
    lockstep("init", *restored.admin_flags, "--from", restored.nodes[0].directory, check=True)
    restored.wait_until_serving()
    wait_until(lambda: restored.client().ask("SET", "gold", 1) == "OK")
    assert time.monotonic() - began >= 2


def test_status_asks_for_the_node_with_the_restored_data(shared_cluster, make_cluster, tmp_path):
    lockstep("backup", *shared_cluster.admin_flags, "--dir", tmp_path / "backup", check=True)
    restored = make_cluster(form=False, logs=1, nodes=1)
    lockstep("restore", "--from", tmp_path / "backup", "--dir", tmp_path / "restored", check=True)
    for member in restored.members:
        member.start()
    lockstep("init", *restored.admin_flags, "--from", tmp_path / "restored", check=True)
    wait_until(lambda: "start the node that has it" in lockstep("status", *restored.admin_flags).stdout)


def test_going_back_to_just_before_a_mistake(cluster, restore, tmp_path):
    client = cluster.client()
    backup = tmp_path / "backup"
    with following(cluster, backup) as follower:
        wait_until(lambda: "following" in follower.output())
        client("RPUSH", "steps", "by position")
        position = client("LOCKSTEP", "POSITION")
        cluster.leader().kill()
        cluster.leader()
        follower.restart()
        client("ONCE", "me", 1, "RPUSH", "steps", "by time")
        time.sleep(0.5)
        moment = datetime.now(timezone.utc).isoformat()
        time.sleep(0.5)
        client.pipeline([("RPUSH", "steps", "last"), ("FLUSHALL",), ("RPUSH", "steps", "too late")])
        wait_until(lambda: follower.output().count("following") == 2)
        assert follower.stop() == 0, follower.output()

    def steps(*flags):
        return restore(backup, *flags).client(1)("LRANGE", "steps", 0, -1)

    (mistake,) = re.findall(
        r"^(\S+) .*flushall$", lockstep("restore", "--from", backup, "--find", "FLUSHALL").stdout, re.M
    )
    assert steps("--before", mistake) == [b"by position", b"by time", b"last"]
    said = lockstep("restore", "--from", backup, "--before", mistake, "--rdb", tmp_path / "old.rdb", check=True).stdout
    assert f"as of the moment before {mistake} " in said
    assert steps("--time", moment) == [b"by position", b"by time"]
    assert steps("--position", position) == [b"by position"]
    assert steps() == [b"too late"]


def test_a_time_after_the_last_write_can_be_restored(cluster, tmp_path):
    backup, node = tmp_path / "backup", tmp_path / "node"
    command = ["restore", "--from", backup, "--dir", node, "--rdb", tmp_path / "dump.rdb", "--time"]

    def is_restored_with_no_later_entry():  # the cluster itself writes one now and then
        shutil.rmtree(node, ignore_errors=True)
        time.sleep(0.5)
        moment = datetime.now(timezone.utc).isoformat()
        position = wait_until(lambda: re.search(r"restored position (\d+)", lockstep(*command, moment).stdout))[1]
        return f" to {position} (" in refusal(*command, "2200-01-01T00:00:00Z")

    with following(cluster, backup) as follower:
        wait_until(lambda: "following" in follower.output())
        cluster.client()("SET", "gold", "plenty")
        wait_until(is_restored_with_no_later_entry)
        follower.kill()
    assert b"plenty" in (tmp_path / "dump.rdb").read_bytes()
    assert "outside the backup" in refusal(*command, datetime.now(timezone.utc).isoformat())


def test_a_subcommand_is_found_as_it_is_typed(shared_cluster, client, tmp_path):
    for command in (("PING",), ("FUNCTION", "FLUSH")):
        client(*command)
        assert back_up(shared_cluster, tmp_path / "backup").returncode == 0
    for name in ("FUNCTION FLUSH", "function|flush", "function"):
        assert len(skips_of(tmp_path / "backup", name)) == 2


def test_a_mistake_in_a_transaction_of_many_entries_is_found_and_left_out(cluster, restore, tmp_path):
    client, backup = cluster.client(), tmp_path / "backup"
    client("SET", "gold", 7)
    assert back_up(cluster, backup).returncode == 0
    bulk = [("SET", f"save:{number}", os.urandom(1 << 20)) for number in range(18)]
    transaction = [("MULTI",), *bulk, ("FLUSHALL",), ("ONCE", "me", 1, "EXEC")]
    wait_until(lambda: isinstance(client.pipeline(transaction)[-1], list))
    assert back_up(cluster, backup).returncode == 0
    found = lockstep("restore", "--from", backup, "--find", "flushall", check=True).stdout
    first, *_ = re.findall(r"^(\S+) .*flushall  \(in a transaction of 19 commands", found, re.M)
    assert restore(backup, "--before", first).client()("GET", "gold") == b"7"


def test_following_misses_nothing_while_members_die(cluster, restore, tmp_path):
    with following(cluster, tmp_path / "backup") as follower:
        with Counting(lambda thread: cluster.client(thread % 3)) as load:
            wait_until(lambda: "following" in follower.output())
            kill_leader_and_each_node(cluster, 0.1)
            for member in cluster.members:
                member.kill()
            for member in cluster.members:
                member.start()
            load.wait_for_progress()
        digest = cluster.agreed_digest()
        assert follower.stop() == 0, follower.output()
    restored = restore(tmp_path / "backup")
    assert restored.agreed_digest() == digest
    load.check(restored.client())


def test_following_outlasts_what_the_log_retains(make_cluster, tmp_path):
    cluster = make_cluster(log_flags=["--retain", "4mb"])
    client = cluster.client()
    lockstep("backup", *cluster.admin_flags, "--dir", tmp_path / "left", check=True)
    with following(cluster, tmp_path / "backup") as follower:
        wait_until(lambda: "following" in follower.output())
        for turn in range(120):
            client("EVAL", "redis.call('SET', math.random(30), ARGV[1])", 0, bytes([turn]) * 100_000)
            time.sleep(0.04)
        assert follower.stop() == 0, follower.output()
    assert "start a new one" in lockstep("backup", *cluster.admin_flags, "--dir", tmp_path / "left").stderr

    (tmp_path / "redis").mkdir()
    outputs = ["--dir", tmp_path / "node", "--rdb", tmp_path / "redis/dump.rdb"]
    lockstep("restore", "--from", tmp_path / "backup", *outputs, check=True)
    with RedisServer(tmp_path / "redis") as redis:
        assert contents(redis.client()) == contents(client)


def test_refusals_name_their_cause(shared_cluster, client, tmp_path):
    def flip(path):
        data = bytearray(path.read_bytes())
        data[len(data) // 2] ^= 1
        path.write_bytes(data)

    backup = tmp_path / "backup"
    for value in ("in the snapshot", "in the log"):
        client("SET", "key", value)
        lockstep("backup", *shared_cluster.admin_flags, "--dir", backup, check=True)
    assert "is not a backup" in refusal("backup", *shared_cluster.admin_flags, "--dir", tmp_path)
    assert "is not a backup" in refusal("restore", "--from", tmp_path, "--dir", tmp_path / "a")
    assert "not empty" in refusal("restore", "--from", backup, "--dir", tmp_path)
    assert "outside the backup" in refusal("restore", "--from", backup, "--dir", tmp_path / "a", "--position", 10**9)
    assert "`lockstep restore`" in refusal("init", *shared_cluster.admin_flags, "--from", backup)
    assert "all checksums match" in lockstep("inspect", "--dir", backup, check=True).stdout
    flip(max(backup.glob("*.log")))
    assert "is damaged at byte" in refusal("inspect", "--dir", backup)
    assert "is damaged at byte" in refusal("restore", "--from", backup, "--dir", tmp_path / "a")
    flip(max((backup / "snapshot").iterdir(), key=lambda path: path.stat().st_size))
    assert re.search("damaged|checksum", refusal("restore", "--from", backup, "--dir", tmp_path / "b"))
    assert re.search("snapshot.*(damaged|checksum)", refusal("inspect", "--dir", backup))


def test_a_restore_can_leave_out_what_the_nodes_skipped(cluster, restore, tmp_path):
    backup, client = tmp_path / "backup", cluster.client()
    lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True)
    client.pipeline([("INCRBY", "n", 1), ("DECRBY", "n", 10), ("INCRBY", "n", 100)])
    client("INCRBY", "n", 1000)
    lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True)
    spot = lockstep("restore", "--from", backup, "--find", "decrby").stdout.splitlines()[1].split()[0]
    assert restore(backup, "--skip", spot).client()("GET", "n") == b"1101"


def test_later_scripts_are_told_the_time_that_they_were(shared_cluster, client, restore, tmp_path):
    backup, stamp = tmp_path / "backup", "redis.call('SET', KEYS[1], table.concat(redis.call('TIME'), '.'))"
    lockstep("backup", *shared_cluster.admin_flags, "--dir", backup, check=True)
    client.pipeline([("EVAL", stamp, 1, key) for key in range(50)])
    lockstep("backup", *shared_cluster.admin_flags, "--dir", backup, check=True)
    restored = restore(backup, *skips_of(backup, "eval")[:2]).client()
    assert restored("MGET", *range(50)) == [None, *client("MGET", *range(1, 50))]


@contextmanager
def losing_entries(cluster):
    """The log is rebuilt without what the block has written."""
    (log,), (node,) = cluster.logs, cluster.nodes
    node.stop()
    earlier = node.copy_disk()
    node.start()
    yield
    for member in cluster.members:
        member.kill()
    log.wipe()
    node.roll_back(earlier)
    for member in cluster.members:
        member.start()
    lockstep("rebuild", "--yes", *cluster.admin_flags, check=True)
    cluster.wait_until_serving()


def back_up_and_lose_entries(cluster, backup, writes=10):
    with losing_entries(cluster):
        for _ in range(2):
            for _ in range(writes):
                wait_until(lambda: cluster.nodes[0].client()("INCR", "before"))
            lockstep("backup", *cluster.admin_flags, "--dir", backup, check=True)


def set_last_time(backup, unix_ms):
    """It is the last field of `contents`, a varint of six bytes, before the checksum."""
    contents = (backup / "contents").read_bytes()[:-14]
    contents += bytes(unix_ms >> 7 * i & 127 | (128 if i < 5 else 0) for i in range(6))
    checksum = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
    checksum.restype = ctypes.c_uint64
    (backup / "contents").write_bytes(
        contents + checksum(contents, ctypes.c_size_t(len(contents))).to_bytes(8, "little")
    )


def end_of(backup):
    return int(re.search(r" to (\d+) ", lockstep("restore", "--from", backup, check=True).stdout)[1])


def test_another_history_is_noticed_though_its_entry_has_the_same_time(make_cluster, tmp_path):
    cluster, old, new = make_cluster(logs=1, nodes=1), tmp_path / "old", tmp_path / "new"
    back_up_and_lose_entries(cluster, old, writes=200)
    lockstep("backup", *cluster.admin_flags, "--dir", new, check=True)
    client, end = cluster.client(), end_of(old)
    wait_until(lambda: client.pipeline([("INCR", "after"), ("LOCKSTEP", "POSITION")])[1] > end)
    lockstep("backup", *cluster.admin_flags, "--dir", new, check=True)
    restored = lockstep("restore", "--from", new, "--position", end, "--dir", tmp_path / "node", check=True)
    moment = re.search(r"\((\S+)Z\)", restored.stdout)[1]
    set_last_time(old, round(1000 * datetime.fromisoformat(moment + "+00:00").timestamp()))
    assert moment in lockstep("restore", "--from", old).stdout
    assert "was rebuilt" in lockstep("backup", *cluster.admin_flags, "--dir", old).stderr


@pytest.mark.parametrize("writes_since", [0, 50])
def test_a_backup_is_not_extended_with_another_history(make_cluster, restore, tmp_path, writes_since):
    cluster, backup = make_cluster(logs=1, nodes=1), tmp_path / "backup"
    back_up_and_lose_entries(cluster, backup)
    for _ in range(writes_since):
        cluster.client()("INCR", "after")

    refused = lockstep("backup", *cluster.admin_flags, "--dir", backup)
    assert refused.returncode == 1 and "start a new one" in refused.stderr, refused.stdout
    assert restore(backup).client()("MGET", "before", "after") == [b"20", None]


def test_a_new_backup_of_an_idle_log_does_not_follow_it_into_another_history(make_cluster, restore, tmp_path):
    cluster, backup = make_cluster(logs=1, nodes=1), tmp_path / "backup"
    with ExitStack() as stack:
        with losing_entries(cluster):
            for _ in range(20):
                wait_until(lambda: cluster.nodes[0].client()("INCR", "before"))
            follower = stack.enter_context(following(cluster, backup))
            wait_until(lambda: "following" in follower.output())
            follower.pause()  # so that its patience does not run out
        client, end = cluster.client(), end_of(backup)
        wait_until(lambda: client.pipeline([("INCR", "after"), ("LOCKSTEP", "POSITION")])[1] > end + 10)
        follower.resume()
        assert follower.wait() == 1 and "rebuilt" in follower.output()
    assert restore(backup).client()("GET", "after") is None


def test_find_says_if_a_command_was_in_a_transaction(cluster, tmp_path):
    assert back_up(cluster, tmp_path / "backup").returncode == 0
    cluster.client().pipeline([["DEL", "alone"], ["MULTI"], ["INCR", "gold"], ["DEL", "within"], ["EXEC"]])
    assert back_up(cluster, tmp_path / "backup").returncode == 0
    lines = lockstep("restore", "--from", tmp_path / "backup", "--find", "del", check=True).stdout.splitlines()[1:]
    assert {("within" in line, "transaction of 2 commands" in line) for line in lines} == {(True, True), (False, False)}


def test_find_follows_a_select_in_a_transaction(cluster, tmp_path):
    assert back_up(cluster, tmp_path / "backup").returncode == 0
    cluster.client().pipeline([["MULTI"], ["FLUSHDB"], ["SELECT", 1], ["SELECT", 99], ["FLUSHDB"], ["EXEC"]])
    assert back_up(cluster, tmp_path / "backup").returncode == 0
    found = lockstep("restore", "--from", tmp_path / "backup", "--find", "flushdb", check=True).stdout
    assert re.findall(r" db (\d+) ", found)[:2] == ["0", "1"]
    cluster.client()("CONFIG", "SET", "databases", 100)
    cluster.client().pipeline([["MULTI"], ["SELECT", 99], ["FLUSHDB"], ["EXEC"]])
    assert back_up(cluster, tmp_path / "backup").returncode == 0
    assert " db 99 " in lockstep("restore", "--from", tmp_path / "backup", "--find", "flushdb", check=True).stdout


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write as another user")
def test_root_restores_for_the_user_whose_directory_it_is(shared_cluster, tmp_path):
    lockstep("backup", *shared_cluster.admin_flags, "--dir", tmp_path / "backup", check=True)
    (tmp_path / "node").mkdir()
    os.chown(tmp_path / "node", 12345, 12345)
    lockstep("restore", "--from", tmp_path / "backup", "--dir", tmp_path / "node", check=True)
    assert {path.stat().st_uid for path in (tmp_path / "node").rglob("*")} == {12345}


COUNT = "return #redis.call('ZRANGE', KEYS[1], 0, -1)"


def back_up(cluster, backup):
    return lockstep("backup", *cluster.admin_flags, "--dir", backup, program=cluster.admin_program)


def test_a_backup_gets_the_last_writes_of_nodes_that_are_all_lost(make_cluster, restore, tmp_path):
    cluster, backup = make_cluster(logs=1, nodes=1), tmp_path / "backup"
    assert back_up(cluster, backup).returncode == 0
    with Counting(lambda _: cluster.client()) as counting:
        cluster.nodes[0].kill()
    cluster.nodes[0].wipe()
    with Process([PROGRAM, "backup", *cluster.admin_flags, "--dir", backup], tmp_path / "backup.log") as last:
        wait_until(lambda: not last.running or "only while a data node runs" in last.output())
        cluster.nodes[0].start()
        assert last.wait() == 0
    counting.check(restore(backup).client())


def skips_of(backup, command):
    found = lockstep("restore", "--from", backup, "--find", command, check=True).stdout
    return [word for spot in re.findall(r"^\d+\.\d+", found, re.M) for word in ("--skip", spot)]


def fill_board(client):
    for start in range(0, 5000, 1000):
        client("ZADD", "board", *(word for i in range(start, start + 1000) for word in (i, f"player:{i}")))


@pytest.fixture
def backed_up_board(request, make_cluster, tmp_path):
    """A cluster with a sorted set that is too large to read within a small allowance, and its backup."""
    cluster = make_cluster(form=False, logs=1, nodes=2)
    if getattr(request, "param", "new") == OUTDATED:
        form_with_outdated_nodes(cluster)
        first = [release(OUTDATED), "backup", *cluster.admin_flags, "--dir", tmp_path / "backup"]
    else:
        cluster.form()
        first = [PROGRAM, "backup", *cluster.admin_flags, "--dir", tmp_path / "backup"]
    client = cluster.client()
    fill_board(client)
    subprocess.run(first, check=True, timeout=120)
    return cluster, tmp_path / "backup"


in_old_logs_too = pytest.mark.parametrize("backed_up_board", ["new", OUTDATED], indirect=True)


@in_old_logs_too
@pytest.mark.parametrize(
    "mistake, counted",
    [(("DEL", "board"), "board"), (("RENAME", "board", "archive"), "archive")],
    ids=["lost", "doubled"],
)
def test_skipping_a_mistake_leaves_each_later_write_once(backed_up_board, restore, mistake, counted):
    cluster, backup = backed_up_board
    cluster.client(0)(*mistake)
    cluster.client(1).pipeline([("EVAL", COUNT, 1, counted), *[("INCR", "gold")] * 200])
    gold = cluster.client()("STRICT", "GET", "gold")
    assert back_up(cluster, backup).returncode == 0
    restored = restore(backup, *skips_of(backup, mistake[0])).client()
    assert (restored("GET", "gold"), restored("ZCARD", "board")) == (gold, 5000)


@in_old_logs_too
def test_skipping_a_write_that_bounced_leaves_those_behind_it_once(backed_up_board, restore):
    cluster, backup = backed_up_board
    mistake = ("EVAL", "redis.call('ZUNIONSTORE', 'oops', 1, 'board')", 0)
    cluster.client(1).pipeline([mistake, *[("INCR", "gold")] * 200])
    gold = cluster.client(1)("GET", "gold")
    assert back_up(cluster, backup).returncode == 0
    attempts = skips_of(backup, "eval")[1::2]
    assert len(attempts) > 1, "it did not bounce"
    restored = restore(backup, "--skip", ",".join(attempts)).client()
    assert (restored("GET", "gold"), restored("EXISTS", "oops")) == (gold, 0)


@in_old_logs_too
def test_skipping_a_fence_loses_no_write(backed_up_board, restore, tmp_path):
    cluster, backup = backed_up_board
    cluster.client()("EVAL", "redis.call('ZRANGE', 'board', 0, -1) redis.call('INCR', 'gold')", 0)
    assert back_up(cluster, backup).returncode == 0
    first, second = (int(spot.split(".")[0]) for spot in skips_of(backup, "eval")[1:4:2])
    skipped = 0
    for position in range(first + 1, second):
        directory, spot = tmp_path / f"without-{position}", f"{position}.0"
        if lockstep("restore", "--from", backup, "--dir", directory, "--skip", spot).returncode == 0:
            skipped += 1
            assert restore(backup, "--skip", spot).client()("GET", "gold") == b"1"
    assert skipped > 0


@in_old_logs_too
def test_skipping_keeps_the_write_before_those_that_were_refused_as_late(backed_up_board, restore):
    cluster, backup = backed_up_board
    cluster.client()("APPEND", "oops", "x")
    heavy = ("EVAL", "for i = 1, 20 do redis.call('ZRANGE', 'board', 0, -1) end return redis.call('INCR', 'gold')", 0)
    is_outdated = cluster.client().info("lockstep")["behaviour_version"] == "2"

    def runs_in_part():
        """That release refuses a pipeline for its length, and this one only if the log stalls."""
        with cluster.client() as client, ExitStack() as stall:
            client.socket.sendall(encode(*heavy) * 1000)
            replies = [client.read() for _ in range(3)]
            if not is_outdated:
                cluster.logs[0].pause()
                stall.callback(cluster.logs[0].resume)
            replies += [client.read() for _ in range(997)]
        cluster.wait_until_serving()
        return isinstance(replies[0], int) and "NOTRUN" in str(replies[-1])

    for _ in range(3):
        wait_until(runs_in_part)

    def back_up_at_rest():
        """A write that was in doubt may still land."""
        before = cluster.client()("STRICT", "GET", "gold")
        assert back_up(cluster, backup).returncode == 0
        return cluster.client()("STRICT", "GET", "gold") == before and before

    gold = wait_until(back_up_at_rest)
    assert restore(backup, *skips_of(backup, "append")).client()("MGET", "gold", "oops") == [gold, None]


@pytest.mark.parametrize("backed_up_board", [OUTDATED], indirect=True)
def test_skipping_tells_of_a_write_in_doubt_if_no_old_node_is_known_to_have_run_it(backed_up_board, restore, tmp_path):
    cluster, backup = backed_up_board
    cluster.client(0)("RENAME", "board", "archive")
    for node in cluster.nodes:
        node.restart()
    cluster.wait_until_serving()
    cluster.client(1).pipeline([("EVAL", COUNT, 1, "archive"), ("INCR", "gold")])
    gold = cluster.client(1)("GET", "gold")
    assert back_up(cluster, backup).returncode == 0
    skips = skips_of(backup, "rename")
    result = lockstep("restore", "--from", backup, "--dir", tmp_path / "node", *skips)
    if "could not be run here" in result.stderr:
        assert result.returncode == 1 and "writes may be lost or doubled" in result.stderr
    else:  # an audit came before the restart
        assert restore(backup, *skips).client()("GET", "gold") == gold


def test_every_skip_counts_and_must_name_an_operation(backed_up_board, restore, tmp_path):
    cluster, backup = backed_up_board
    for command in (("SET", "gold", 1), ("DEL", "board"), ("DEL", "gold")):
        cluster.client()(*command)
    assert back_up(cluster, backup).returncode == 0
    assert restore(backup, *skips_of(backup, "del")).client()("EXISTS", "gold", "board") == 2
    refused = lockstep("restore", "--from", backup, "--dir", tmp_path / "node", "--skip", "1.0")
    assert refused.returncode == 1 and "no operation 1.0" in refused.stderr


def test_following_goes_on_while_every_replica_is_replaced(make_cluster, tmp_path):
    cluster, backup = make_cluster(nodes=1), tmp_path / "backup"

    def reaches_a_new_write():
        position = wait_until(lambda: cluster.client().pipeline([("SET", "a", 1), ("LOCKSTEP", "POSITION")])[1])
        wait_until(lambda: end_of(backup) >= position)

    with following(cluster, backup) as follower:
        wait_until(lambda: "following" in follower.output())
        for old in cluster.logs[:3]:
            cluster.add_replica()
            lockstep("replica", "remove", old.address, *cluster.admin_flags, check=True)
            time.sleep(1)
            reaches_a_new_write()
            old.kill()
        reaches_a_new_write()
        assert follower.stop() == 0, follower.output()


def test_following_ends_with_an_error_when_the_log_is_gone(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    with following(cluster, tmp_path / "backup") as follower:
        wait_until(lambda: "following" in follower.output())
        cluster.logs[0].kill()
        assert follower.wait(120) == 1 and "no more entries" in follower.output()


@pytest.mark.parametrize("lost", ["snapshot/*", "*.log"])
def test_a_backup_that_has_lost_files_is_no_success(backed_up_board, lost):
    cluster, backup = backed_up_board
    for _ in range(2):  # so that the log's first file is not its last
        cluster.client()("INCR", "gold")
        assert back_up(cluster, backup).returncode == 0
    with following(cluster, backup) as follower:
        wait_until(lambda: "following" in follower.output())
        for path in sorted(backup.glob(lost))[: -1 if lost == "*.log" else None]:
            path.unlink()
        assert follower.wait() == 1 and "has been removed" in follower.output()
    refused = back_up(cluster, backup)
    assert refused.returncode == 1 and "can restore" not in refused.stdout


@pytest.mark.parametrize("first_is_killed", [False, True])
def test_two_exports_to_one_file_leave_it_whole_and_nothing_else(make_cluster, tmp_path, first_is_killed):
    cluster, folder = make_cluster(logs=1, nodes=2), tmp_path / "out"
    for key in range(60):
        cluster.client()("SET", key, os.urandom(1 << 20))
    command = ["export", *cluster.admin_flags, "--to", folder / "dump.rdb"]
    with Process([PROGRAM, *command], tmp_path / "first.log") as first:
        while first.running and not list(folder.glob("*.partial*")):
            pass
        first.kill() if first_is_killed else first.signal(signal.SIGSTOP)
        lockstep(*command, check=True)
        if not first_is_killed:
            first.resume()
            assert first.wait() == 0, first.output()
    assert os.listdir(folder) == ["dump.rdb"]
    assert "has 60 keys" in lockstep("import", "--check", "--from", folder / "dump.rdb").stdout


def test_an_export_replaces_nothing_but_a_file(shared_cluster, tmp_path):
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "file").touch(0o600)
    (tmp_path / "link").symlink_to("file")
    assert back_up(shared_cluster, tmp_path / "backup").returncode == 0
    for command in (
        ["export", *shared_cluster.admin_flags, "--to"],
        ["restore", "--from", tmp_path / "backup", "--dir", tmp_path / "node", "--rdb"],
    ):
        assert "name a file" in refusal(*command, tmp_path / "pipe")
        (tmp_path / "file").write_bytes(b"")
        lockstep(*command, tmp_path / "link", check=True)
        assert (tmp_path / "link").is_symlink() and (tmp_path / "file").read_bytes().startswith(b"REDIS")
        assert (tmp_path / "file").stat().st_mode & 0o777 == 0o600


def test_a_full_disk_ends_each_tool(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    assert back_up(cluster, tmp_path / "whole").returncode == 0
    for key in range(8):
        cluster.client()("SET", key, os.urandom(1 << 20))
    assert back_up(cluster, tmp_path / "whole").returncode == 0
    for command in (
        ["backup", *cluster.admin_flags, "--dir", tmp_path / "backup"],
        ["export", *cluster.admin_flags, "--to", tmp_path / "dump.rdb"],
        ["restore", "--from", tmp_path / "whole", "--dir", tmp_path / "node"],
    ):
        with Process(["prlimit", "--fsize=524288", PROGRAM, *command], tmp_path / f"{command[0]}.log") as tool:
            assert tool.wait() == 1 and "too large" in tool.output()


def test_a_node_refuses_what_a_restore_left_unfinished(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    assert back_up(cluster, tmp_path / "backup").returncode == 0
    cluster.client()("SET", "save", os.urandom(1 << 20))
    assert back_up(cluster, tmp_path / "backup").returncode == 0
    command = [PROGRAM, "restore", "--from", tmp_path / "backup", "--dir", tmp_path / "node"]
    assert subprocess.run(["prlimit", "--fsize=524288", *command], capture_output=True).returncode == 1

    node = cluster.nodes[0]
    node.stop()
    assert "has not finished" in refusal("inspect", "--dir", tmp_path / "node")
    listen = ["--listen", node.address, "--peer-listen", node.peer_address]
    assert "has not finished" in refusal("node", "--dir", tmp_path / "node", *listen, *cluster.admin_flags)


def test_a_follower_that_is_stopped_while_the_log_is_down_says_how_far_it_got(cluster, tmp_path):
    with following(cluster, tmp_path / "backup") as follower:
        wait_until(lambda: "following" in follower.output())
        for replica in cluster.logs:
            replica.kill()
        follower.signal(signal.SIGTERM)
        assert follower.wait(60) == 1
        assert re.search(r"stopping.*the backup has positions? \d+", follower.output())


def test_a_backup_does_not_go_by_a_leader_that_no_majority_confirms(cluster, tmp_path):
    assert back_up(cluster, tmp_path / "backup").returncode == 0
    leader = cluster.leader()
    for replica in cluster.logs:  # for all that the backup can tell, these have gone on behind a cut
        if replica is not leader:
            replica.kill()
    assert "no leader" in refusal("backup", *cluster.admin_flags, "--dir", tmp_path / "backup")


@pytest.mark.parametrize("damage", ["emptied", "rotated", "flipped"])
def test_a_following_backup_that_was_damaged_is_no_success(make_cluster, tmp_path, damage):
    cluster, backup = make_cluster(logs=1, nodes=1), tmp_path / "backup"
    cluster.client()("SET", "gold", 1)
    with following(cluster, backup) as follower:
        wait_until(lambda: "following" in follower.output())
        cluster.client()("SET", "gold", 2)
        wait_until(lambda: any(path.stat().st_size for path in backup.glob("*.log")))
        path = max(backup.rglob("*.table" if damage == "flipped" else "*.log"))
        saved = path.read_bytes()
        if damage == "rotated":
            path.rename(tmp_path / "rotated")
        path.write_bytes(bytes([saved[0] ^ 1]) + saved[1:] if damage == "flipped" else b"")
        assert follower.wait() == 1
        assert "can restore" not in follower.output()


@pytest.mark.parametrize("files", ["*.table", "*.log"])
def test_a_following_backup_outlasts_one_bad_read(make_cluster, tmp_path, files):
    cluster, backup = make_cluster(logs=1, nodes=1), tmp_path / "backup"
    cluster.client()("SET", "gold", 1)
    with following(cluster, backup) as follower:
        wait_until(lambda: "following" in follower.output())
        cluster.client()("SET", "gems", 1)
        path = wait_until(lambda: max((path for path in backup.rglob(files) if path.stat().st_size), default=None))
        time.sleep(0 if files == "*.table" else 1)  # until the backup lists those entries
        with path.open("r+b", buffering=0) as file:
            first = file.read(32)
            os.pwrite(file.fileno(), bytes(len(first)), 0)
            wait_until(lambda: "checking it again" in follower.output() or not follower.running)
            os.pwrite(file.fileno(), first, 0)
        assert follower.running and follower.stop() == 0, follower.output()


def test_a_first_backup_whose_log_file_could_not_grow_can_be_run_again(make_cluster, tmp_path):
    cluster, backup = make_cluster(logs=1, nodes=1), tmp_path / "backup"
    cluster.client()("SET", "gold", 1)
    command = [PROGRAM, "backup", *cluster.admin_flags, "--dir", backup]
    assert subprocess.run(["prlimit", "--fsize=0", *command], capture_output=True).returncode == 1
    settings = [f"LD_PRELOAD={build_library('failed_append', tmp_path)}"]
    with Process(["env", *settings, *command], tmp_path / "first.out") as first:
        wait_until(lambda: cluster.client()("SET", "save", os.urandom(1 << 20)) and not first.running)
        assert first.wait() == 1 and "No space" in first.output()
    assert back_up(cluster, backup).returncode == 0


def test_a_new_file_system_counts_as_empty(shared_cluster, tmp_path):
    for name in "backup", "node":
        (tmp_path / name / "lost+found").mkdir(parents=True)
    lockstep("backup", *shared_cluster.admin_flags, "--dir", tmp_path / "backup", check=True)
    lockstep("restore", "--from", tmp_path / "backup", "--dir", tmp_path / "node", check=True)
