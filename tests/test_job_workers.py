"""Real workers of Celery and RQ outlive the manual's rolling restart."""

import subprocess
from contextlib import ExitStack

import pytest

from harness import ROOT, Process, wait_until
from libraries.installed import pythons

COMMANDS = {
    "celery": [
        "-m",
        "celery",
        "--app",
        "jobs",
        "worker",
        "--concurrency",
        "1",
        "--without-gossip",
        "--without-mingle",
        "--hostname",
    ],
    "rq": ["-c", "from rq.cli import main; main()", "worker", "--config", "jobs", "--name"],
}


class Worker(Process):
    """It has a queue of its own, so that no other can do its jobs."""

    def __init__(self, directory, name, framework, python, ports):
        settings = [f"PYTHONPATH={ROOT}/tests/libraries", f"QUEUE={name}", f"PORTS={' '.join(map(str, ports))}"]
        self._python = ["env", *settings, python]
        self._framework = framework
        super().__init__([*self._python, *COMMANDS[framework], name], directory / f"{name}.log")

    def do_a_job(self, name):
        file = self.output_path.with_suffix(f".{name}")
        subprocess.run([*self._python, "-m", "jobs", self._framework, file], check=True, timeout=60)
        wait_until(lambda: file.exists() or not self.running, f"a job of {self.output_path}")
        assert self.running, self.output()[-3000:]


def waiters(cluster):
    return sum(int(node.client().info("clients")["blocked_clients"]) for node in cluster.nodes)


@pytest.mark.parametrize("way", ["plain", "sentinel"])
@pytest.mark.parametrize("framework", COMMANDS)
def test_idle_workers_outlive_a_rolling_restart(cluster, tmp_path, framework, way):
    if way == "plain":
        port_lists = [[node.port] for node in cluster.nodes]
    else:
        port_lists = [[node.sentinel_port for node in cluster.nodes]]
    with ExitStack() as running:
        workers = [
            running.enter_context(Worker(tmp_path, f"redis-py-{release}-at-{ports[0]}", framework, python, ports))
            for release, python in pythons().items()
            for ports in port_lists
        ]
        for worker in workers:
            worker.do_a_job("before")
        wait_until(lambda: waiters(cluster) == len(workers), "every worker to wait for a job")
        for member in cluster.members:
            assert member.stop() == 0
            member.start()
            cluster.wait_until_serving()
        for worker in workers:
            worker.do_a_job("after")
