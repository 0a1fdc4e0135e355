"""The change feed and exports resume where they can, and show nothing wrong."""

import time
from contextlib import suppress
from pathlib import Path

from exporting import await_output, exporter, feed, lines_of, trim_past
import pytest

from harness import PROGRAM, ROOT, Process, RedisServer, lockstep, wait_until
from harness.counting import Counting
from importing import addresses
from test_export_expiry import fill_beside_an_album
from test_export_faults import LOSE_REPLY, PASS, Gate, write

from . import expect, open_bug
from .clients import ask, insist, settle


@open_bug("A standby lacks a key for a while if the write that extends its deadline arrives late")
def test_a_standby_keeps_a_key_that_never_expired(make_cluster, tmp_path):
    cluster, (standby,) = make_cluster(logs=1, nodes=1), make_cluster(logs=1, nodes=1).nodes
    with exporter(cluster, standby.address, tmp_path) as export:
        wait_until(lambda: ask(cluster.nodes[0], "SET", "session", 1, "EX", 3) and ask(standby, "EXISTS", "session"))
        export.pause()
        assert insist(cluster.nodes[0], "PERSIST", "session")
        time.sleep(4)
        expect(insist(standby, "EXISTS", "session"), "it is gone")


@open_bug("An export ends if it must send a large key again to a standby that is full")
def test_a_full_standby_has_room_for_a_key_that_is_sent_again(make_cluster, tmp_path):
    cluster, standby = (make_cluster(logs=1, nodes=1, node_flags=["--disk", "256mb"]) for _ in range(2))
    client, target = cluster.client(), standby.client()
    with exporter(cluster, addresses(standby), tmp_path) as export:
        pictures = fill_beside_an_album(client, target, export)
        export.kill()  # so the next run cannot tell since when the standby has been in import mode
        write(client, "HPERSIST", "album", "FIELDS", 1, 0)
        wait_until(lambda: target("HLEN", "album") == 39)
        export.start()
        await_output(export, "following", 2)
        has_gone_on = export.stop() == 0
        assert has_gone_on or "OOM" in export.output()
    write(client, "DEL", *(f"picture:{number}" for number in range(pictures)))
    with exporter(cluster, addresses(standby), tmp_path, "again"):
        wait_until(lambda: target.ask("HLEN", "album") == 40)
    expect(has_gone_on, "it ended with OOM")


@open_bug("`changes --from` refuses a position that the log still has, if its directory first ran later")
def test_a_feed_starts_before_the_first_run_of_its_directory(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1, log_flags=["--retain", "4mb"])
    trim_past(cluster, 1)
    position = insist(cluster.nodes[0], "LOCKSTEP", "POSITION")
    insist(cluster.nodes[0], "SET", "later", 1)
    assert cluster.status()["first"] < position
    with feed(cluster, tmp_path, "feed", "--from", position) as changes:
        wait_until(lambda: lines_of(changes) or not changes.running, "a change")
        assert changes.running or "position" in changes.output()
        expect(changes.running, changes.output()[-300:])
        assert lines_of(changes)[0]["commands"] == [[0, "SET", "later", "1"]]


@open_bug("A follower with less memory than the nodes passes its --memory while it applies a large job")
def test_a_feed_keeps_to_its_memory(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1, node_flags=["--memory", "2gb"])
    job = "for i = 1, 400000 do redis.call('SET', i, string.rep('x', 100)) end redis.call('SET', 'last', 1)"
    with feed(cluster, tmp_path, "feed", "--memory", "64mb") as changes:
        await_output(changes, "printing")
        settle(cluster.nodes[0], "ONCE", "job", 1, "EVAL", job, 0)
        await_output(changes, '"last"')
        peak_kb = int(Path(f"/proc/{changes.pid}/status").read_text().split("VmHWM:")[1].split()[0])
        expect(peak_kb <= 64 << 10, f"{peak_kb} kB")


@open_bug(
    "An export sends large keys again whole if its target forgets its counts just as a reply is lost", steady=True
)
def test_a_lost_reply_and_a_reset_cost_no_copy_of_a_string(make_cluster, redis_server, tmp_path):
    cluster, gate, later = make_cluster(logs=1, nodes=1), Gate(redis_server.port), []
    insist(cluster.nodes[0], "SET", "names", "veteran")

    def lose_reply(transaction):
        if b"newcomer" not in transaction:
            return PASS
        redis_server.client()("CONFIG", "RESETSTAT")  # as a restart does
        gate.judge = lambda transaction: later.append(bytes(transaction)) or PASS
        return LOSE_REPLY

    with exporter(cluster, gate.address, tmp_path) as export:
        await_output(export, "following")
        gate.judge = lose_reply
        insist(cluster.nodes[0], "APPEND", "names", "newcomer")
        assert export.stop() == 0 and later
    expect(b"veteran" not in b"".join(later), "it was sent again")


@open_bug("A backup lacks the last writes while all nodes and a replica are down", rare=True)
def test_a_backup_needs_no_node_and_only_a_majority_of_replicas(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    command = [PROGRAM, "backup", *cluster.admin_flags, "--dir", tmp_path / "backup"]
    lockstep(*command[1:], check=True)
    next(log for log in cluster.logs if log is not cluster.leader()).kill()
    with Counting(lambda _: cluster.client()):
        cluster.nodes[0].kill()
    with Process(command, tmp_path / "backup.log") as backup:
        wait_until(lambda: not backup.running or "only while a data node" in backup.output())
        expect(not backup.running and backup.wait() == 0, backup.output())


@open_bug("Valkey 9.1 cannot read an exported stream that has a string of 16,378 bytes", steady=True)
def test_valkey_takes_a_stream_with_a_string_of_any_length(shared_cluster, client, tmp_path, monkeypatch):
    if not (valkey := ROOT / "build/valkey/bin/valkey-server").exists():
        pytest.skip("`make valkey-test` installs Valkey")
    monkeypatch.setenv("REDIS_SERVER", str(valkey))
    with RedisServer(tmp_path) as server:

        def arrives(length):
            client("XADD", length, "*", "field", "x" * length)
            asked = [("RESTORE", length, 0, client("DUMP", length)), ("XRANGE", length, "-", "+")]
            with suppress(OSError):
                return server.client().pipeline(asked) == ["OK", client(*asked[1])]

        assert arrives(16_377)
        expect(arrives(16_378), "it was refused, or Valkey has crashed")
