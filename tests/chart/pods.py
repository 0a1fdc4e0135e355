"""Stands in for Kubernetes: each pod is its container's command in a network namespace, under a name in /etc/hosts.

Mounts are imitated by putting a directory before their paths, and the API by a `curl` that answers from files.
"""

import json
import os
import re
import subprocess
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import]

from harness import PROGRAM, Process
from history.network import Network

MOUNTED = re.compile(r"/etc/lockstep|/var/lib/lockstep|/var/run/secrets")


class Pod(Process):
    def __init__(self, release: "Release", name: str, spec: Any):
        self.name = name
        self.root = release.directory / name
        self.container = spec["containers"][0]
        self.address, enter = release.network.add_host()
        files = {f"/etc/lockstep/config/{key}": text for key, text in release.find("ConfigMap")["data"].items()}
        files |= {f"/etc/lockstep/secret/{key}": text for key, text in release.secrets.items()}
        files["/var/run/secrets/kubernetes.io/serviceaccount/token"] = "token"
        for path, text in files.items():
            write(Path(self.mounted(path)), self.mounted(text))
        fields = {"metadata.name": name, "spec.nodeName": f"machine-of-{name}", "status.podIP": self.address}
        environment = [
            f"{each['name']}={each['value'] if 'value' in each else fields[each['valueFrom']['fieldRef']['fieldPath']]}"
            for each in self.container.get("env", [])
        ]
        self._inside = [*enter, "env", f"PATH={release.directory}/bin:{os.environ['PATH']}", *environment]
        super().__init__([*self._inside, *map(self.mounted, self.container["command"])], self.root.with_suffix(".log"))

    def mounted(self, text: str) -> str:
        return MOUNTED.sub(lambda found: f"{self.root}{found[0]}", text)

    def execute(self, *command: str) -> "subprocess.CompletedProcess[str]":
        return subprocess.run([*self._inside, *map(self.mounted, command)], capture_output=True, text=True)

    def port(self, name: str) -> int:
        return next(int(port["containerPort"]) for port in self.container["ports"] if port["name"] == name)

    def passes(self, probe: str) -> bool:
        get = self.container[probe]["httpGet"]
        url = f"http://{self.address}:{self.port(get['port'])}{get['path']}"
        assert self.running, self.output()
        return subprocess.run(["curl", "--noproxy", "*", "-fs", url], capture_output=True).returncode == 0

    def terminate(self) -> None:
        assert self.stop() == 0, self.output()


def write(path: Path, text: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


class Release:
    """Only for a process that has a network and mounts of its own."""

    def __init__(self, directory: Path, manifests: str):
        self.directory = directory
        self.network = Network(directory)
        self.pods: dict[str, Pod] = {}
        self._objects: list[Any] = list(filter(None, yaml.safe_load_all(manifests)))
        self.secrets = {"secret": os.urandom(32).hex(), "passwords": f"default admin {os.urandom(16).hex()}"}
        write(directory / "hosts", "")
        subprocess.run(["mount", "--bind", directory / "hosts", "/etc/hosts"], check=True)
        write(directory / "bin/curl", f'#!/bin/sh\nfor url; do :; done\ncat "{directory}/${{url#https://*/}}"\n')
        # A container's processes end with its first.
        write(directory / "bin/lockstep", f'#!/bin/sh\nexec setpriv --pdeathsig KILL "{PROGRAM}" "$@"\n')
        for program in (directory / "bin").iterdir():
            program.chmod(0o755)

    def find(self, kind: str, name: str = "game") -> Any:
        return next(each for each in self._objects if (each["kind"], each["metadata"]["name"]) == (kind, name))

    def start(self, name: str) -> None:
        """At a new address each time. Its name is known only once it runs."""
        owner, _, number = name.rpartition("-")
        spec = self.find("StatefulSet", owner)["spec"]
        labels = {"topology.kubernetes.io/zone": f"zone{int(number) % 3}"}
        write(self.directory / f"api/v1/nodes/machine-of-{name}", json.dumps({"metadata": {"labels": labels}}))
        self.pods[name] = Pod(self, name, spec["template"]["spec"])
        self.pods[name].start()
        hosts = (f"{pod.address} {name}.{name.rpartition('-')[0]}.default.svc\n" for name, pod in self.pods.items())
        write(self.directory / "hosts", "".join(hosts))

    def scale_nodes(self, count: int) -> None:
        scale = {"spec": {"replicas": count} if count else {}}
        write(self.directory / "apis/apps/v1/namespaces/default/statefulsets/game-node/scale", json.dumps(scale))
