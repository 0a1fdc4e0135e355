"""Fixtures for tests of real processes. They run build/lockstep, or the program that LOCKSTEP names."""

from contextlib import ExitStack, closing
from pathlib import Path
from typing import Any, Callable, Iterator

import pytest

from harness import Client, Cluster, RedisServer
from harness.slow_disk import slow_syncs


@pytest.fixture
def make_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Callable[..., Cluster]]:
    """Takes Cluster's arguments but the directory. With `form=False`, nothing is started."""
    with ExitStack() as clusters:

        def make(form: bool = True, **options: Any) -> Cluster:
            made = clusters.enter_context(closing(Cluster(tmp_path_factory.mktemp("cluster"), **options)))
            if form:
                made.form()
            return made

        yield make


@pytest.fixture
def make_slow_cluster(make_cluster: Callable[..., Cluster]) -> Callable[..., Cluster]:
    """Its log takes `round_ms` for a round, so that many requests of a pipeline are under way together."""

    def make(round_ms: int, **options: Any) -> Cluster:
        cluster = make_cluster(form=False, logs=1, **options)
        cluster.logs[0].command[:0] = slow_syncs(cluster.directory, round_ms)
        cluster.form()
        return cluster

    return make


@pytest.fixture
def cluster(make_cluster: Callable[..., Cluster]) -> Cluster:
    """Three replicas and three nodes, all serving, for this test alone."""
    return make_cluster()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """The same, for all the tests of a file that harm no process."""
    with closing(Cluster(tmp_path_factory.mktemp("cluster"))) as made:
        made.form()
        yield made


@pytest.fixture
def client(shared_cluster: Cluster) -> Iterator[Client]:
    """A connection to the shared cluster, which is emptied first."""
    with shared_cluster.client() as connection:
        connection("FLUSHALL")
        yield connection


@pytest.fixture
def redis_server(tmp_path: Path) -> Iterator[RedisServer]:
    server = RedisServer(tmp_path / "redis")
    with server:
        yield server
