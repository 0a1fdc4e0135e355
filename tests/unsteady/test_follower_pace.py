"""Followers must keep up with a short log, and with overwrites, without being given time."""

import random
from contextlib import suppress

import pytest

from exporting import await_output, exporter, feed
from harness import wait_until
from test_change_feed import last

pytestmark = pytest.mark.unsteady


def test_a_killed_feed_resumes_whatever_the_sizes_of_the_writes(make_cluster, tmp_path):
    cluster = make_cluster(logs=1, nodes=1, log_flags=["--retain", "16mb"])
    client, flags = cluster.client(), []
    for _ in range(1500):
        client.ask("INCR", "visits")
    for number in range(8):
        with feed(cluster, tmp_path, f"run{number}", *flags) as changes:
            await_output(changes, "printing the writes")
            client.ask("SET", "picture", random.randbytes(1_200_000).hex())
            wait_until(lambda: client.ask("SET", f"end:{number}", 1) == "OK")
            await_output(changes, f'"end:{number}","1"]]}}\n')
            changes.kill()
        flags = ["--from", last(changes)]


def test_a_followers_store_is_merged_within_200_mb_of_overwrites(make_cluster, redis_server, tmp_path):
    cluster = make_cluster(logs=1, nodes=1, log_flags=["--retain", "32mb"])
    client, target, sizes = cluster.client(), redis_server.client(), []
    with exporter(cluster, redis_server.address, tmp_path) as export:
        await_output(export, "following")
        for number in range(50):  # 200 MB, over 20 MB of data
            client.pipeline([("SET", random.randrange(1000), random.randbytes(20_000)) for _ in range(200)])
            wait_until(lambda: client.ask("SET", "round", number) and target("GET", "round") == b"%d" % number)
            with suppress(FileNotFoundError):
                sizes.append(sum(file.stat().st_size for file in tmp_path.glob("follower/*/work-*/store/*")))
    assert min(sizes[-15:]) < 100 << 20, sizes
