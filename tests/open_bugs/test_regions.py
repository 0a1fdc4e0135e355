"""What holds within a region must hold between regions too."""

import secrets
import time
from contextlib import closing

import pytest

from harness import lockstep, wait_until

from . import expect, open_bug
from .clients import bystanders
from .distance import Distance


@pytest.fixture
def distance(request):
    with closing(Distance(round_trip_s=getattr(request, "param", 0.15))) as made:
        yield made


def write_secrets(file, *lines):
    draft = file.with_name("draft")
    draft.touch(0o600)
    draft.write_text("".join(f"{line}\n" for line in lines))
    draft.rename(file)


@pytest.fixture
def secret_file(tmp_path):
    """With a secret, each new connection takes more round trips."""
    write_secrets(tmp_path / "secret", secrets.token_hex())
    return tmp_path / "secret"


@pytest.fixture
def scattered(make_cluster, distance, secret_file):
    """A cluster in which each member is far from every replica."""
    cluster = make_cluster(form=False, flags=["--secret-file", secret_file])
    for member in cluster.members:
        distance.separate(member, cluster.logs)
    cluster.form()
    time.sleep(8)
    return cluster


@pytest.mark.unsteady
def test_replicas_restart_unnoticed(make_cluster, distance, secret_file):
    cluster = make_cluster(form=False, flags=["--secret-file", secret_file])
    for zone, members in enumerate(zip(cluster.logs, cluster.nodes)):
        for member in members:
            member.command += ["--zone", f"zone{zone}"]
            distance.separate(member, [log for log in cluster.logs if log not in members])
    cluster.form()
    time.sleep(3)
    with bystanders(cluster.nodes * 4) as clients:
        for log in cluster.logs * 2:
            log.stop()
            time.sleep(2)
            log.start()
            wait_until(lambda: {each["state"] for each in cluster.status()["logs"]} == {"leader", "follower"})
            time.sleep(4)
    assert not clients.errors, clients


@pytest.mark.unsteady
def test_the_lead_moves_unnoticed(scattered):
    with bystanders(scattered.nodes) as clients:
        for index in (1, 2, 0):
            lockstep("replica", "lead", scattered.logs[index].address, *scattered.admin_flags, check=True)
            time.sleep(5)
    assert not clients.errors, clients


def errors_as_the_secret_changes(cluster, secret_file):
    with bystanders(cluster.nodes) as clients:
        for _ in range(3):
            old, new = secret_file.read_text().strip(), secrets.token_hex()
            for lines in ([old, new], [new, old], [new]):
                write_secrets(secret_file, *lines)
                time.sleep(3)
            time.sleep(3)
    return clients.errors


@pytest.mark.unsteady
def test_the_secret_changes_unnoticed(scattered, secret_file):
    assert not errors_as_the_secret_changes(scattered, secret_file)


@open_bug("Between very far zones, a change of the secret gives clients errors", rare=True)
@pytest.mark.parametrize("distance", [0.3], indirect=True)
def test_it_does_so_further_apart_too(scattered, secret_file):
    with bystanders(scattered.nodes) as clients:
        time.sleep(10)
    assert not clients.errors, clients
    errors = errors_as_the_secret_changes(scattered, secret_file)
    expect(not errors, errors)
