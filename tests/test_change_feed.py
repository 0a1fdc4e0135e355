"""`lockstep export --follow` and `lockstep changes`, with a real Redis at the other end."""

import random
import shutil
import threading
import time
from contextlib import suppress

import pytest

from datasets import LIBRARY, contents, fill
from differential import TEMPLATES, Generator
from exporting import await_output, exporter, feed, finish, lines_of, replay, trim_past, without_bookmark
from harness import RedisServer, lockstep, wait_until
from test_export_faults import IS_VALKEY, LOSE_REQUEST, PASS, Gate, await_target, write
from test_skipping import incident_on, skip
from importing import addresses, field_deadlines, held


def write_at_random(client, generator, count):
    for _ in range(count):
        command = generator.command(generator.random.choice(list(TEMPLATES)))
        if not command[0].startswith("FLUSH") or generator.random.random() < 0.1:
            in_script = generator.random.random() < 0.1
            client.ask(*(["EVAL", "return redis.call(unpack(ARGV))", 0] if in_script else []), *command)


def comparable(client):
    """Equal sketches may be encoded differently."""
    found = contents(client)
    for place, value in found.items():
        if place != "libraries" and isinstance(value[0], bytes) and value[0].startswith(b"HYLL"):
            client("SELECT", place[0])
            found[place] = client.ask("PFCOUNT", place[1]), value[1]
    return found


@pytest.mark.parametrize("seed", range(4))
def test_random_commands_have_the_same_effect_in_redis(cluster, redis_server, tmp_path, seed):
    client, target, generator = cluster.client(), redis_server.client(), Generator(seed, large=seed % 2 == 1)
    write_at_random(client, generator, 1500)
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        for number in range(8):
            write_at_random(client, generator, 400)
            cluster.client()("SET", "round", number)
            wait_until(lambda: redis_server.client()("GET", "round") == b"%d" % number, "the export")
            in_target = comparable(target)
            del in_target[0, redis_server.client()("KEYS", "lockstep:export:*")[0]]
            assert in_target == comparable(cluster.client(strict=True))
        assert "compared" not in export.output()
        redis_server.client()("DEL", "nothing")  # so that it compares every key
        finish(export)
        assert "will be compared" in export.output() and "could not be compared" not in export.output()
    with feed(cluster, tmp_path, "all", "--from", 0) as changes:
        await_output(changes, '"round","7"')
        finish(changes)
    target("FLUSHALL")
    replay(lines_of(changes), target)
    assert comparable(target) == comparable(cluster.client(strict=True))


def test_the_first_copy_has_every_kind_of_value(cluster, redis_server, tmp_path):
    client = cluster.client()
    fill(client)
    client("XGROUP", "CREATE", "jobs", "workers", 0, "MKSTREAM")
    for number in range(1, 7):
        client("XADD", "jobs", number, "n", number)
    client("XREADGROUP", "GROUP", "workers", "ann", "STREAMS", "jobs", ">")
    client("XTRIM", "jobs", "MAXLEN", 4)
    client("XDEL", "jobs", 4, 6)
    for command in "XGROUP CREATE back g 0 MKSTREAM; XADD back 5 f v; XREADGROUP GROUP g c STREAMS back >".split(";"):
        client(*command.split())
    client.pipeline([("XTRIM", "back", "MAXLEN", 0), ("XSETID", "back", 1), ("XADD", "back", 2, "f", "v")])
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        client("RESTORE", "restored", 0, client("DUMP", "jobs"))
        client("FUNCTION", "RESTORE", client("FUNCTION", "DUMP"), "REPLACE")
        finish(export)
    assert without_bookmark(redis_server.client()) == held(cluster)


def test_a_stream_arrives_with_a_string_of_any_length(cluster, redis_server, tmp_path):
    """Valkey 9.1.0 cannot read a dump of one that has this."""
    entry = ("XADD", "events", "*", "field", "x" * 16_378)
    cluster.client()(*entry)
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        cluster.client()(*entry)
        finish(export)
    assert without_bookmark(redis_server.client()) == held(cluster)


def test_kills_and_broken_connections_lose_and_double_nothing(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(log_flags=["--retain", "16mb"])
    trim_past(cluster, 1)
    client, target, chance = cluster.client(), redis_server.client(), random.Random(1)
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        for number in range(60):
            client.pipeline([("MULTI",), ("RPUSH", "a", number), ("RPUSH", "b", number), ("EXEC",)] * 20)
            time.sleep(chance.uniform(0, 0.15))
            lengths = target.pipeline([("MULTI",), ("LLEN", "a"), ("LLEN", "b"), ("EXEC",)])[-1]
            assert lengths[0] == lengths[1]
            if number % 10 == 5:
                export.kill()
                export.start()
                await_output(export, "following", 2 + number // 10)
            else:
                target("CLIENT", "KILL", "TYPE", "normal")
        finish(export)
    assert without_bookmark(target) == held(cluster)


def test_an_export_resumes_from_a_copy_that_is_newer_than_its_last_write(cluster, redis_server, tmp_path):
    client = cluster.client()
    for number in range(3):
        with exporter(cluster, redis_server.address, tmp_path, f"run{number}") as export:
            await_output(export, "following")
            client("RPUSH", "runs", number)
            for _ in range(5):
                client("DEL", "absent")
            finish(export)
    assert without_bookmark(redis_server.client()) == held(cluster)


@pytest.mark.parametrize("write", ["SELECT 20; SET gold 2", "SWAPDB 20 0", "MOVE gold 20", "COPY gold gold DB 20"])
def test_an_export_stops_before_a_database_that_the_target_lacks(make_cluster, tmp_path, write):
    cluster, standby = make_cluster(logs=1, nodes=1), make_cluster(logs=1, nodes=1)
    client, target = cluster.client(), standby.client()
    with exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(export, "following")
        for command in f"CONFIG SET databases 32; SET gold 1; {write}".split(";"):
            client(*command.split())
        assert export.wait() == 1 and "refused to select database 20" in export.output()
        assert target("GET", "gold") == b"1"
        target("CONFIG", "SET", "databases", 32)
        export.start()
        await_output(export, "following", 2)
        finish(export)
    without_bookmark(target)
    assert standby.agreed_digest() == cluster.agreed_digest()


def test_an_effect_that_is_too_large_for_a_standby_arrives_once_its_limit_is_raised(make_cluster, tmp_path):
    cluster, standby = make_cluster(logs=1, nodes=1), make_cluster(logs=1, nodes=1)
    client, target = cluster.client(), standby.client()
    client("SADD", "crowd", *range(50_000))
    pushes = "for i = 1, 3000 do redis.call('RPUSH', 'queue:' .. i % 2, i) end "
    with exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(export, "following")
        target("CONFIG", "SET", "work-limit-units", 1000)
        client.ask("EVAL", pushes + "redis.call('COPY', 'crowd', 'twin') " + pushes, 0)
        assert export.wait() == 1 and "too much work" in export.output()
        assert target("LLEN", "queue:0") == 0
        target("CONFIG", "SET", "work-limit-units", 1_000_000)
        client("SETBIT", "seen", 110_000_000, 1)
        client.ask("BITOP", "NOT", "unseen", "seen")
        export.start()
        await_output(export, "following", 2)
        finish(export)
    assert target("STRLEN", "unseen") > 12 << 20
    without_bookmark(target)
    assert standby.agreed_digest() == cluster.agreed_digest()


@pytest.mark.skipif(not IS_VALKEY, reason="REDIS_SERVER must name Valkey 9")
@pytest.mark.parametrize("killed", [False, True])
def test_a_large_new_key_arrives_at_once_but_a_large_push_to_an_old_one_does_not(make_cluster, tmp_path, killed):
    cluster, lengths, stuck = make_cluster(logs=1, nodes=1), set(), threading.Event()
    client, items = cluster.client(), [b"%01000d" % number for number in range(3000)]

    def measure(_transaction):
        lengths.add(server.client()("LLEN", "copy"))
        if killed and server.client()("KEYS", "*:staged"):
            stuck.set()
        return LOSE_REQUEST if stuck.is_set() else PASS

    write(client, "RPUSH", "list", *items)
    with RedisServer(tmp_path / "valkey", ["--client-query-buffer-limit", "1mb"]) as server:
        gate, target = Gate(server.port), server.client()
        with exporter(cluster, gate.address, tmp_path) as export:
            await_output(export, "following")
            gate.judge = measure
            write(client, "SORT", "list", "BY", "nosort", "STORE", "copy")
            if killed:
                assert stuck.wait(60)
                export.kill()
                killed = False
                stuck.clear()
                export.start()
                await_output(export, "following", 2)
            await_target(client, target)
            write(client, "RPUSH", "copy", *items)
            assert export.wait(60) == 1 and "hangs up on a large write" in export.output()
        assert lengths == {0, len(items)} and target("LRANGE", "copy", 0, -1) == items
        assert not target("KEYS", "*:staged")


def test_no_library_stays_from_an_earlier_copy(cluster, redis_server, tmp_path):
    client, target = cluster.client(), redis_server.client()
    client("FUNCTION", "LOAD", LIBRARY)
    client.pipeline([("SET", key, random.randbytes(100_000)) for key in range(120)])
    target("CONFIG", "SET", "maxmemory", "8mb")
    target("FUNCTION", "LOAD", LIBRARY)
    with exporter(cluster, redis_server.address, tmp_path) as export:
        assert export.wait() == 1 and "has function libraries" in export.output()
        target("FUNCTION", "FLUSH")
        export.start()
        assert export.wait() == 1 and "OOM" in export.output() and target("FUNCTION", "LIST")
        client("FUNCTION", "FLUSH")
        target("CONFIG", "SET", "maxmemory", 0)
        export.start()
        await_output(export, "following")
        finish(export)
    assert without_bookmark(target) == held(cluster)


def test_an_export_ends_the_one_before_it(cluster, redis_server, tmp_path):
    with exporter(cluster, redis_server.address, tmp_path, "old") as old:
        await_output(old, "following")
        old.pause()
        cluster.client()("RPUSH", "queue", "job")
        with exporter(cluster, redis_server.address, tmp_path) as new:
            await_output(new, "following")
            finish(new)
        old.resume()
        assert old.wait() == 1 and "another export has taken over" in old.output()
    assert redis_server.client()("LRANGE", "queue", 0, -1) == [b"job"]


def test_a_standby_gets_back_what_it_expired_while_the_export_was_behind(make_cluster, tmp_path):
    cluster, standby = make_cluster(), make_cluster(node_flags=["--memory", "64mb"])
    client = cluster.client()
    with exporter(cluster, addresses(standby), tmp_path) as export:
        await_output(export, "following")
        export.kill()
        client.pipeline(
            [
                *[("SADD", "party", "ann"), ("PEXPIRE", "party", 2000), ("SADD", "party", "bob"), ("PERSIST", "party")],
                *[("SET", "login", 1, "PX", 2000), ("RENAME", "login", "kept"), ("EXPIRE", "kept", 900)],
                *[("COPY", "kept", "copied"), ("SWAPDB", 0, 1)],
                *[("HSETEX", "seen", "PX", 2000, "FIELDS", 1, "ann", 1), ("HEXPIRE", "seen", 900, "FIELDS", 1, "ann")],
            ]
        )
        for number in range(20):  # more than the standby takes in one transaction
            client("ZADD", f"board:{number}", *(word for score in range(4000) for word in (score, f"player:{score}")))
        standby.client()("CONFIG", "SET", "work-limit-units", 50_000)
        time.sleep(2.5)
        standby.nodes[0].kill()
        export.start()
        await_output(export, "following", 2)
        finish(export)
    target = standby.client(1, strict=True)
    assert without_bookmark(target) == held(cluster)
    assert field_deadlines(target, "seen") == field_deadlines(client, "seen")


def test_a_target_that_is_not_the_exports_alone_is_refused(cluster, redis_server, tmp_path):
    target = redis_server.client()
    target("SET", "queue", "mine")
    with exporter(cluster, redis_server.address, tmp_path) as export:
        assert export.wait() == 1 and "Give an empty server" in export.output()
        assert target("KEYS", "*") == [b"queue"]
        target("FLUSHALL")
        export.start()
        await_output(export, "following")
        target("SET", "queue", "mine")
        cluster.client()("RPUSH", "queue", "job")
        assert export.wait() == 1 and 'failed RPUSH "queue": "WRONGTYPE' in export.output()
        export.start()
        assert export.wait() == 1 and "since an earlier run failed" in export.output()


def test_changes_carry_any_bytes_and_keep_a_transaction_on_one_line(cluster, tmp_path):
    with feed(cluster, tmp_path, "now") as changes:
        await_output(changes, "printing the writes")
        cluster.client().pipeline(
            [("MULTI",), ("SET", 'é"\n', b"\xff\x00"), ("SELECT", 2), ("INCR", "last"), ("EXEC",)]
        )
        await_output(changes, "last")
        finish(changes)
    wanted = [[0, "SET", 'é"\n', {"base64": "/wA="}], [2, "SET", "last", "1"]]
    assert [line["commands"] for line in lines_of(changes)] == [wanted]


def test_changes_resume_before_the_last_line_printed_until_the_log_is_trimmed(make_cluster, tmp_path):
    cluster = make_cluster(log_flags=["--retain", "16mb"])
    trim_past(cluster, 1)
    client = cluster.client()
    with feed(cluster, tmp_path, "first") as first:
        await_output(first, "printing the writes")
        for number in range(100):
            client("SET", "turn", f"t{number}")
        await_output(first, "t99")
        finish(first)
    middle = lines_of(first)[49]["position"]
    with feed(cluster, tmp_path, "second", "--from", middle) as second:
        await_output(second, "t99")
        finish(second)
    assert lines_of(second) == lines_of(first)[50:]

    elsewhere = lockstep("changes", "--log", cluster.log_list, "--dir", tmp_path / "other", "--from", middle)
    assert elsewhere.returncode == 1 and "takes a copy of the data from before them" in elsewhere.stderr
    trim_past(cluster, middle)
    late = lockstep("changes", "--log", cluster.log_list, "--dir", tmp_path / "follower", "--from", middle)
    assert late.returncode == 1 and "has been trimmed" in late.stderr and not late.stdout


def test_changes_give_a_restored_stream_its_pending_entries_that_are_gone(cluster, redis_server, tmp_path):
    client = cluster.client()
    client("XGROUP", "CREATE", "jobs", "workers", 0, "MKSTREAM")
    client.pipeline([("XADD", "jobs", number, "n", number) for number in range(1, 7)])
    client("XREADGROUP", "GROUP", "workers", "ann", "STREAMS", "jobs", ">")
    client.pipeline([("XTRIM", "jobs", "MAXLEN", 4), ("XDEL", "jobs", 4)])
    client.pipeline([("RESTORE", "restored", 0, client("DUMP", "jobs")), ("COPY", "restored", "twin")])
    client("XADD", "restored", 7, "n", "the last")
    with feed(cluster, tmp_path, "all", "--from", 0) as changes:
        await_output(changes, "the last")
        finish(changes)
    replay(lines_of(changes), redis_server.client())
    assert contents(redis_server.client()) == held(cluster)


def test_changes_refuse_a_position_that_a_rebuild_has_given_up(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    (log,), (node,) = cluster.logs, cluster.nodes

    def write(name, count):
        for number in range(count):
            wait_until(lambda: node.client().ask("SET", f"{name}:{number}", 1) == "OK")

    write("kept", 1)
    assert node.stop() == 0
    earlier = node.copy_disk()
    node.start()
    with feed(cluster, tmp_path, "before") as before:
        await_output(before, "printing the writes")
        write("old", 20)
        await_output(before, "old:19")
    for copy in tmp_path.glob("follower/*/copy-*"):  # as if it had been killed before it saved any
        shutil.rmtree(copy)
    for member in cluster.members:
        member.kill()
    log.wipe()
    node.roll_back(earlier)
    for member in cluster.members:
        member.start()
    wait_until(lambda: lockstep("rebuild", "--yes", *cluster.admin_flags).returncode == 0)
    cluster.wait_until_serving()
    with feed(cluster, tmp_path, "other") as other:  # another consumer, which leaves a copy of the new history
        await_output(other, "printing the writes")
        while not lines_of(other) or last(other) <= last(before):
            write("new", 100)
        finish(other)

    with feed(cluster, tmp_path, "late", "--from", last(before)) as late:
        assert late.wait(20) == 1 and "the log was rebuilt" in late.output() and not lines_of(late)
    write("newest", 1)
    with feed(cluster, tmp_path, "again", "--from", last(other)) as again:
        await_output(again, "newest")


def last(changes):
    return lines_of(changes)[-1]["position"]


def test_changes_resume_after_messages_have_filled_the_log(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1, log_flags=["--retain", "16mb"])
    client = cluster.client()

    def reached():
        return max((int(mark.name.split("-")[2]) for mark in tmp_path.glob("follower/*/printed-*")), default=None)

    with feed(cluster, tmp_path, "first") as first:
        await_output(first, "printing the writes")
        client("SET", "before", 1)
        await_output(first, "before")
        while cluster.status()["first"] <= last(first) + 1:
            client.pipeline([("PUBLISH", "news", random.randbytes(100_000)) for _ in range(15)])
            end = client("LOCKSTEP", "POSITION")
            wait_until(lambda: (reached() or end) >= end, "the feed")
        finish(first)
    client("SET", "after", 1)
    with feed(cluster, tmp_path, "second", "--from", last(first)) as second:
        await_output(second, '"after"')


def test_a_few_large_writes_after_many_small_ones_are_worth_a_saved_copy(make_cluster, tmp_path):
    """Or the log would leave the last copy behind, long before it left the consumer behind."""
    cluster = make_cluster(logs=1, nodes=1, log_flags=["--retain", "64mb"])
    client = cluster.client()
    for _ in range(1000):
        client.ask("INCR", "visits")
    with feed(cluster, tmp_path, "killed") as changes:
        await_output(changes, "printing the writes")
        for _ in range(20):
            client.ask("SET", "picture", random.randbytes(1_000_000))
        wait_until(lambda: client.ask("SET", "the end", 1) == "OK")
        await_output(changes, "the end")
        changes.kill()
    saved = max((int(copy.name.removeprefix("copy-")) for copy in tmp_path.glob("follower/*/copy-*")), default=0)
    assert sum(line["position"] > saved for line in lines_of(changes)) <= 12


def test_a_followers_store_keeps_up_with_overwrites(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(logs=1, nodes=1, log_flags=["--retain", "32mb"])
    client, target, sizes = cluster.client(), redis_server.client(), []
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        for number in range(100):  # each 4 MB, over 20 MB of data
            client.pipeline([("SET", random.randrange(1000), random.randbytes(20_000)) for _ in range(200)])
            wait_until(lambda: client.ask("SET", "round", number) and target("GET", "round") == b"%d" % number)
            with suppress(FileNotFoundError):
                sizes.append(sum(file.stat().st_size for file in tmp_path.glob("follower/*/work-*/store/*")))
            if number >= 35 and sizes[-1] < 50 << 20:
                return
    pytest.fail(f"the store keeps growing: {sizes}")


def test_many_short_runs_leave_few_copies(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1)
    for run in range(6):
        wait_until(lambda: cluster.client().ask("SET", f"run:{run}", 1) == "OK", "a write")
        with feed(cluster, tmp_path, f"feed-{run}", "--from", 1) as changes:
            await_output(changes, f"run:{run}")
            finish(changes)
    assert 1 <= len(list(tmp_path.glob("follower/*/copy-*"))) <= 2


def test_changes_refuse_a_position_of_another_cluster(make_cluster, tmp_path):
    old, new = (make_cluster(logs=1, nodes=1) for _ in range(2))
    with feed(old, tmp_path, "old") as changes:
        await_output(changes, "printing")
        old.client()("SET", "gold", 1)
        position = wait_until(lambda: lines_of(changes))[0]["position"]
    wait_until(lambda: new.client()("INCR", "gems") > position)
    with feed(new, tmp_path, "new", "--from", position) as changes:
        assert changes.wait(20) == 1 and "another cluster" in changes.output()


def test_nor_once_another_feed_of_a_restored_cluster_has_got_as_far(make_cluster, tmp_path):
    old, restored, unrelated = (make_cluster(form=form, logs=1, nodes=1) for form in (True, False, True))
    lockstep("backup", *old.admin_flags, "--dir", tmp_path / "backup", check=True)
    lockstep("restore", "--from", tmp_path / "backup", "--dir", restored.nodes[0].directory, check=True)
    for member in restored.members:
        member.start()
    lockstep("init", *restored.admin_flags, "--from", restored.nodes[0].directory, check=True)
    restored.wait_until_serving()
    position = 100
    for name, cluster in ("old", old), ("restored", restored), ("unrelated", unrelated):
        with feed(cluster, tmp_path, name) as changes:
            await_output(changes, "printing")
            client = cluster.client()
            wait_until(
                lambda: [client.ask("INCR", "n") for _ in range(50)] and client("LOCKSTEP", "POSITION") > position
            )
            wait_until(lambda: client.ask("SET", "last", 1) == "OK")
            await_output(changes, '"last"')
    with feed(restored, tmp_path, "late", "--from", position) as changes:
        assert changes.wait(20) == 1 and "another cluster" in changes.output()
    with feed(unrelated, tmp_path, "own", "--from", position) as changes:
        await_output(changes, '"last"')


@pytest.mark.parametrize("had_it", [True, False])
def test_changes_go_on_only_if_they_had_not_printed_what_is_now_skipped(make_cluster, tmp_path, had_it):
    incident = incident_on(None, make_cluster, tmp_path)
    cluster = incident.cluster
    with feed(cluster, tmp_path, "first") as changes:
        await_output(changes, "printing")
        if not had_it:
            finish(changes)
        spot = incident.crash(*cluster.nodes)
        position = int(spot.split(".")[0])
        wait_until(lambda: not had_it or (lines_of(changes) and last(changes) >= position))
        changes.kill()
    skip(spot, *cluster.nodes)
    cluster.wait_until_serving()
    wait_until(lambda: cluster.client().ask("SET", "later", 1) == "OK")
    with feed(cluster, tmp_path, "anew", "--skip", spot, "--from", position - 1) as changes:
        await_output(changes, '"later"')
    with feed(cluster, tmp_path, "resumed", "--skip", spot, "--from", position) as changes:
        wait_until(lambda: lines_of(changes) or not changes.running)
        assert ("is now skipped" in changes.output()) == had_it == (not lines_of(changes))


def test_changes_start_from_what_only_one_replica_retains(make_cluster, tmp_path):
    cluster = make_cluster(form=False, nodes=1, log_flags=["--retain", "4mb"])
    cluster.logs[0].command += ["--retain", "1gb"]
    cluster.form()
    lockstep("replica", "lead", cluster.logs[1].address, *cluster.admin_flags, check=True)
    wait_until(lambda: cluster.client().ask("SET", "early", 1) == "OK")
    trim_past(cluster, 10)
    for run in range(5):
        shutil.rmtree(tmp_path / "follower", ignore_errors=True)
        with feed(cluster, tmp_path, f"feed-{run}", "--from", 0) as changes:
            await_output(changes, '"early"')
