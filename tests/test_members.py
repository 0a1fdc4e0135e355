"""Members as processes: which directory they run on, and which replicas they call."""

import itertools
import os
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import lockstep, wait_until
from harness.clocks import WrongClocks
from harness.cluster import Member
from harness.ports import free_port
from harness.resp import Error


def await_voters(cluster):
    wait_until(lambda: all(log["state"] in ("leader", "follower") for log in cluster.status()["logs"]), "voters")


def test_a_dropped_node_finds_the_log_where_it_has_moved(make_cluster):
    cluster = make_cluster(logs=1, nodes=3)
    old, port = cluster.logs[0], free_port()
    cluster.admin_flags[1] += f",127.0.0.1:{port}"
    new = Member(cluster, "log", "moved", port, ["--drop-absent-after-s", 5])
    cluster.logs.append(new)
    new.start()
    lockstep("replica", "add", new.address, *cluster.admin_flags, check=True)
    lockstep("replica", "remove", old.address, *cluster.admin_flags, check=True)
    old.kill()
    away = cluster.nodes[2]
    away.wait_for("serving")
    away.pause()
    wait_until(lambda: len(cluster.status()["nodes"]) == 2, "the node to be dropped")
    away.resume()
    wait_until(lambda: len(cluster.status()["nodes"]) == 3, "the node to join again")
    away.wait_for("serving")


def test_with_a_replica_down_the_only_node_restarts_but_a_copy_of_it_waits(make_cluster):
    cluster = make_cluster(nodes=1)
    node, down = cluster.nodes[0], next(log for log in cluster.logs if log is not cluster.leader())
    await_voters(cluster)
    down.kill()
    node.kill()
    node.start()
    node.wait_for("serving")
    node.kill()
    copy = node.copy_disk()
    node.directory.rename(node.directory.with_name("original"))
    copy.rename(node.directory)
    node.start()
    wait_until(lambda: "waiting to be admitted" in " ".join(cluster.status()["problems"]), "the copy to register")
    down.start()
    node.wait_for("serving")


def after_another_boot(tmp_path):
    (boot_id := tmp_path / "boot_id").write_text("another boot")
    mount = f'mount --bind {boot_id} /proc/sys/kernel/random/boot_id && exec "$@"'
    as_clone = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, "sh"]
    if subprocess.run([*as_clone, "true"], capture_output=True).returncode != 0:
        pytest.skip("no mount namespace can be made here")
    return as_clone


def test_with_a_replica_down_the_only_node_serves_after_a_clean_reboot(make_cluster, tmp_path):
    rebooted, cluster = after_another_boot(tmp_path), make_cluster(nodes=1)
    (node,) = cluster.nodes
    await_voters(cluster)
    next(log for log in cluster.logs if log is not cluster.leader()).kill()
    assert node.stop() == 0
    node.command[:0] = rebooted
    node.start()
    node.wait_for("serving")


def test_with_a_replica_down_a_clone_of_the_only_nodes_volume_waits_on_the_same_machine(make_cluster, tmp_path):
    def on_volume(image, directory):
        directory.mkdir(exist_ok=True)
        return ["unshare", "--mount", "sh", "-c", f'mount -o loop {image} {directory} && exec "$@"', "sh"]

    cluster, image, snapshot = make_cluster(nodes=1), tmp_path / "volume", tmp_path / "snapshot"
    (node,) = cluster.nodes
    assert node.stop() == 0
    subprocess.run(["/usr/sbin/mkfs.ext4", "-q", "-d", node.directory, image, "256M"], check=True)
    if subprocess.run([*on_volume(image, node.directory), "true"], capture_output=True).returncode != 0:
        pytest.skip("no volume can be mounted here")
    node.command[:0] = on_volume(image, node.directory)
    node.start()
    node.wait_for("serving")
    await_voters(cluster)
    down = next(log for log in cluster.logs if log is not cluster.leader())
    down.kill()
    node.pause()
    subprocess.run(["cp", "--sparse=always", image, snapshot], check=True)
    clone = cluster.add_node()
    clone.command[:0] = on_volume(snapshot, clone.directory)
    clone.start()
    time.sleep(2)
    assert clone.state() != "serving"
    down.start()
    clone.wait_for("serving")


def test_with_a_replica_down_a_clone_of_the_only_nodes_machine_waits(make_cluster, tmp_path):
    as_clone, cluster = after_another_boot(tmp_path), make_cluster(nodes=1)
    node, down = cluster.nodes[0], next(log for log in cluster.logs if log is not cluster.leader())
    await_voters(cluster)
    down.kill()
    node.kill()
    node.command[:0] = as_clone
    node.start()
    wait_until(lambda: "waiting to be admitted" in " ".join(cluster.status()["problems"]), "the clone to register")
    down.start()
    node.wait_for("serving")


def test_replicas_that_were_killed_lead_with_one_node_of_three_but_not_from_old_disks(cluster, make_cluster, tmp_path):
    bystander, clocks = make_cluster(form=False, logs=1, nodes=0).logs[0], WrongClocks(tmp_path)
    bystander.command[:0] = clocks.wrapper(bystander.directory)
    clocks.set_error(bystander.directory, 3600)

    def all_answer():
        return all(log["state"] != "unreachable" for log in cluster.status()["logs"])

    def restart_within_the_lease():
        cluster.wait_until_serving()
        await_voters(cluster)
        killed, starts = time.monotonic(), bystander.output().count("is empty")
        for member in [*cluster.nodes[1:], *cluster.logs]:
            member.kill()
        with bystander:  # it must not take the others' mementos for expired
            wait_until(lambda: bystander.output().count("is empty") > starts, "the bystander to start")
        for log in cluster.logs:
            log.start()
        wait_until(all_answer, "the replicas to answer")
        if time.monotonic() - killed < 3:
            return True
        for node in cluster.nodes[1:]:
            node.start()
        return False

    for log in cluster.logs:
        log.pause()
    old = [log.copy_disk() for log in cluster.logs]
    for log in cluster.logs:
        log.resume()
    if not any(restart_within_the_lease() for _ in range(5)):
        pytest.skip("this machine is too busy to restart replicas well within the life of their mementos")
    cluster.leader()
    await_voters(cluster)
    for member in cluster.members:
        member.kill()
    for log, disk in zip(cluster.logs, old):
        log.roll_back(disk)
    for log in cluster.logs:
        log.start()
    time.sleep(2)
    assert cluster.status()["leader"] is None


def test_replicas_at_one_address_in_different_networks_keep_different_mementos(make_cluster):
    private = ["unshare", "--map-root-user", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    if subprocess.run([*private, "true"], capture_output=True).returncode != 0:
        pytest.skip("no network namespace can be made here")
    cluster = make_cluster(form=False, logs=1, nodes=0)
    cluster.logs.append(Member(cluster, "log", "twin", cluster.logs[0].port, []))
    files = set()
    for log in cluster.logs:
        log.command[:0] = private
        log.start()
        wait_until(lambda: "is empty" in log.output(), "the replica to start")
        files |= set(re.findall(r"/dev/shm/lockstep-\d+-[0-9a-f]{16}", Path(f"/proc/{log.pid}/maps").read_text()))
    assert len(files) == 2


def test_replicas_on_copied_directories_wait_for_the_mementos_of_the_originals(make_cluster):
    cluster = make_cluster(logs=1, nodes=1)
    log = cluster.logs[0]
    log.kill()
    copy = log.copy_disk()
    log.directory.rename(log.directory.with_name("original"))
    copy.rename(log.directory)
    clocks = WrongClocks(cluster.directory)
    clocks.set_error(log.directory, 10)  # so the memento on this machine has expired
    log.command[:0] = clocks.wrapper(log.directory)
    started = time.monotonic()
    log.start()
    cluster.leader()
    assert time.monotonic() - started > 8


def test_a_node_that_is_removed_answers_its_writes_before_it_stops(cluster):
    node = cluster.nodes[2]
    clients = [node.client() for _ in range(20)]

    def write_until_refused(client):
        """Returns how many writes surely ran, and how many may have."""
        for done in itertools.count():
            try:
                reply = client.ask("EVAL", "for i = 1, 8e5 do end return redis.call('INCR', 'runs')", 0)
            except OSError:
                return done, done
            if isinstance(reply, Error):
                return done, done + (reply.prefix == "INDOUBT")

    def runs():
        with cluster.client() as client:
            return int(client("STRICT", "GET", "runs") or 0)

    with ThreadPoolExecutor(len(clients)) as pool:
        counts = pool.map(write_until_refused, clients)
        wait_until(runs, "the writes to begin")
        node.pause()
        lockstep("remove-node", node.peer_address, *cluster.admin_flags, check=True)
        node.resume()
        least, most = map(sum, zip(*counts))
    assert least <= wait_until(runs, "a strict read") <= most
    assert node.wait() == 3 and "removed" in node.output()


def test_a_full_log_opens_though_the_only_node_with_the_data_has_new_sizes_to_log(make_cluster):
    cluster = make_cluster(log_flags=["--retain", "4mb"])
    holder, *others = cluster.nodes

    def write():
        with holder.client() as client:
            return client.ask("SET", "filler", os.urandom(1_000_000))

    others[0].kill()
    wait_until(lambda: write() and cluster.status()["first"] > 20, "the log to be trimmed")
    others[1].kill()
    others[1].wipe()
    wait_until(lambda: write() and "log is full" in " ".join(cluster.status()["problems"]), "the log to fill up")
    holder.kill()
    holder.command += ["--memory", "300mb"]
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_serving()
