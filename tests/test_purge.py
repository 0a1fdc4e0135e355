"""`lockstep purge` on real processes, judged by what their files hold."""

import itertools
import os
import select
import subprocess
import time

from harness import PROGRAM, Process, lockstep, wait_until
from harness.releases import PREVIOUS, form_with_old_node_first, release, set_program
from harness.traces import make_secret, traces


def purge(cluster, **options):
    return lockstep("purge", *cluster.admin_flags, **options)


def left_on(members, secrets):
    return traces((member.directory for member in members), secrets)


def save_everywhere(cluster):
    for node in cluster.nodes:
        with node.client() as client:
            client("STRICT", "EXISTS", "any")
            client("LOCKSTEP", "DIGEST")  # which makes a checkpoint


def store_and_delete(cluster):
    secrets = {"value": make_secret()}
    with cluster.client() as client:
        client("SET", "email", secrets["value"])
        save_everywhere(cluster)
        client("DEL", "email")
    assert all(left_on([node], secrets) for node in cluster.nodes)
    return secrets


def fill(client, megabytes):
    for first in range(0, 100 * megabytes, 100):
        client.pipeline([("SET", f"save:{number}", os.urandom(10_000)) for number in range(first, first + 100)])


def test_no_kind_of_deleted_value_is_left_even_in_recycled_files(make_cluster):
    cluster = make_cluster(log_flags=["--retain", "32mb"])
    client, until = cluster.client(), int(time.time() + 3600) * 1000
    kinds = "name compressed piece field member element entry flushed expired reply brief"
    secrets = {kind: make_secret() for kind in kinds.split()}
    # The names of so many busy keys are saved when a node stops.
    busy = [secrets["name"] + b"%d" % number for number in range(1000)]
    client.pipeline([(command, key, 1) for command in ("SET", "INCRBY", "INCRBY", "INCRBY") for key in busy])
    client.pipeline([("RPUSH", "list", secrets["element"] + b"." * 1000)] * 3000)
    client.pipeline([("HSET", "hash", number, secrets["field"] if number % 2 else "-") for number in range(3000)])
    members = [b"%05d%s%d" % (n // 50, secrets["member"] if n // 50 % 2 else b"", n) for n in range(6000)]
    client.pipeline([("ZADD", "set", 0, member) for member in members])
    client("MSET", "compressed", b"." * 3000 + secrets["compressed"] * 9, "long", secrets["piece"] * 9000)
    client("XADD", "stream", "1-1", "email", secrets["entry"])
    client.pipeline([("SELECT", 1), ("SET", "flushed", secrets["flushed"]), ("SELECT", 0)])
    client("SET", "expired", secrets["expired"])
    resends = [("ONCE", "id", 1, "EVAL", "return ARGV[1]", 0, secrets["reply"])]
    resends += [("ONCE", "UNTIL", until, "id", 1, "EVAL", "return ARGV[1]", 0, secrets["brief"])]
    client.pipeline(resends)
    save_everywhere(cluster)
    for _ in range(8):  # so that segments and tables are written over
        fill(client, 5)
        client.pipeline([("SET", f"draft:{number}", secrets["field"] + os.urandom(9000)) for number in range(100)])
        save_everywhere(cluster)
    assert cluster.nodes[1].stop() == 0
    cluster.nodes[1].start()
    cluster.wait_until_serving()
    assert left_on(cluster.nodes[1:2], secrets).keys() == secrets.keys() and left_on(cluster.logs, secrets)
    assert cluster.nodes[1].directory / "hot" in left_on(cluster.nodes, secrets)["name"]

    client("DEL", "list", "compressed", *busy, *(f"draft:{number}" for number in range(100)))
    client("HDEL", "hash", *range(1, 3000, 2))
    client("ZREM", "set", *(member for member in members if secrets["member"] in member))
    client.pipeline([("SETRANGE", "long", 0, b"." * 24 * 9000), ("XDEL", "stream", "1-1"), ("PEXPIRE", "expired", 1)])
    client.pipeline([("SELECT", 1), ("FLUSHDB",), ("SELECT", 0)])
    time.sleep(0.3)
    digest = cluster.agreed_digest()
    purge(cluster, check=True)

    assert left_on(cluster.members, secrets) == {}
    assert [client.ask(*resend).prefix for resend in resends] == ["STALESEQ"] * 2
    for member in cluster.members:
        member.kill()
    for member in cluster.members:
        member.start()
    cluster.wait_until_serving()
    assert cluster.agreed_digest() == digest
    assert [node.client().info("lockstep")["snapshots_installed"] for node in cluster.nodes] == ["0"] * 3


def test_absent_members_are_named_and_are_purged_after_they_return(cluster):
    secrets = store_and_delete(cluster)
    request = ("ONCE", "id", 1, "INCR", "orders")
    cluster.client()(*request)
    node, replica = cluster.nodes[2], next(log for log in cluster.logs if log is not cluster.leader())
    node.pause()
    replica.kill()
    failed = purge(cluster)
    assert failed.returncode == 1 and "nothing was purged" in failed.stderr
    assert node.peer_address in failed.stderr and replica.address in failed.stderr
    assert cluster.client()(*request) == 1

    node.resume()
    replica.wipe()  # so it copies the old entries while the purge begins
    replica.start()
    cluster.add_node().start()
    purge(cluster, check=True)
    assert left_on(cluster.members, secrets) == {}


def test_it_outlasts_its_own_kill_and_those_of_members(cluster):
    fill(cluster.client(), 100)
    secrets = store_and_delete(cluster)
    digest, node = cluster.agreed_digest(), cluster.nodes[1]
    with Process([PROGRAM, "purge", *cluster.admin_flags], cluster.directory / "purge.log") as tool:
        wait_until(lambda: "replacing the store's files" in node.output(), "a merge to begin")
        wait_until(lambda: "replacing its files" in lockstep("status", *cluster.admin_flags).stdout, "its progress")
        tool.restart()
        wait_until(lambda: node.output().count("replacing the store's files") == 2, "the next merge to begin")
        node.restart()
        cluster.leader().restart()
        assert tool.wait(120) == 0, tool.output()
    assert left_on(cluster.members, secrets) == {}
    assert cluster.agreed_digest() == digest


def test_a_backup_that_follows_goes_on_and_keeps_what_it_had(cluster):
    backup = cluster.directory / "backup"
    command = [PROGRAM, "backup", "--follow", "--dir", backup, *cluster.admin_flags]
    with Process(command, cluster.directory / "backup.log") as follower:
        wait_until(lambda: "following the log" in follower.output(), "the backup to follow")
        secrets = store_and_delete(cluster)
        purge(cluster, check=True)
        assert cluster.status()["first"] > 1 and left_on(cluster.members, secrets) == {}
        cluster.client()("SET", "later", "write")
        assert follower.stop() == 0, follower.output()
    assert "later" in lockstep("restore", "--from", backup, "--find-key", "later", check=True).stdout
    assert traces([backup], secrets)


def test_a_feed_of_changes_is_waited_for_while_its_reader_is_busy(cluster):
    client = cluster.client()
    client("SET", "first", 1)
    command = [PROGRAM, "changes", "--dir", cluster.directory / "feed", *cluster.admin_flags]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as feed:
        try:
            wait_until(lambda: client("INCR", "first") and select.select([feed.stdout], [], [], 0.1)[0], "the feed")
            for _ in range(2):  # the first round fills the pipe
                client.pipeline([("SET", "large", "x" * 1000)] * 300)
                time.sleep(2)
            client("SET", "last", 1)
            with Process([PROGRAM, "purge", *cluster.admin_flags], cluster.directory / "purge.log") as purging:
                time.sleep(20)  # in which a purge ends that does not wait
                assert purging.running
                lines = list(itertools.takewhile(lambda line: b'"last"' not in line, feed.stdout))
                assert sum(b'"large"' in line for line in lines) == 600 and feed.poll() is None
        finally:
            feed.kill()


def test_a_cluster_with_a_node_of_the_last_release_is_refused(make_cluster):
    cluster = make_cluster(form=False, logs=1, nodes=2)
    set_program(release(PREVIOUS), cluster.nodes[0])
    form_with_old_node_first(cluster, cluster.nodes[0])
    failed = purge(cluster)
    assert failed.returncode == 1 and f"first upgrade {cluster.nodes[0].peer_address}" in failed.stderr
