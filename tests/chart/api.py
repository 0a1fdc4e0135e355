"""Stands in for the Kubernetes API, as far as the chart's Jobs use it, and runs their script against that."""

import json
import os
import re
import subprocess
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

MEMBERS = [f"game-{kind}-{number}" for kind in ("log", "node") for number in range(3)]
RESTART = ["leaving", "gone", "unready", "ready"]


class Api(HTTPServer):
    """Each pod has a list of states, and moves on to the next whenever it is listed."""

    timeout = 0.05

    def __init__(self, directory: Path, files: dict[str, str]):
        super().__init__(("127.0.0.1", 0), Handler)
        self.directory = directory
        self.states = {name: ["ready"] for name in MEMBERS}
        self.restarted: list[str] = []
        self.most_away = 0
        self.looks = 0
        self.secrets: dict[str, dict[str, str]] = {}
        for name, text in (files | {"token": "token"}).items():
            text = re.sub("/etc/lockstep/config|/var/run/secrets/kubernetes.io/serviceaccount", str(directory), text)
            text = text.replace("https://kubernetes.default.svc", f"http://127.0.0.1:{self.server_port}")
            (directory / name).write_text(text)

    def run(self, task: str, looks_max: int = 200) -> bool:
        """Whether the task succeeds before it has listed pods so often."""
        script = f"sleep() {{ :; }}; . {self.directory}/release.sh"
        environment = {"PATH": os.environ["PATH"], "NAMESPACE": "default", "RELEASE": "game"}
        self.looks = 0
        with subprocess.Popen(["sh", "-c", script, "sh", task], env=environment) as job:
            while job.poll() is None and self.looks < looks_max:
                self.handle_request()
            job.kill()
        return job.returncode == 0

    def answer(self, method: str, path: str, body: Any) -> tuple[int, Any]:
        if "/statefulsets/" in path:
            return 200, {
                "metadata": {"name": path.rpartition("/")[2], "generation": 2},
                "spec": {"replicas": 3, "minReadySeconds": 10},
                "status": {"observedGeneration": 2, "updateRevision": "new"},
            }
        if method == "GET":
            self.looks += 1
            pods = [self.look_at(name) for name in MEMBERS if path.rpartition("=")[2] in name]
            return 200, {"items": list(filter(None, pods))}
        if path.endswith("/secrets"):
            is_new = self.secrets.setdefault(body["metadata"]["name"], body["stringData"]) is body["stringData"]
            return 201 if is_new else 409, {}
        name = path.removesuffix("/eviction").rpartition("/")[2]
        assert method == "POST" or self.states[name] == ["crashing"], "a running pod must be evicted"
        self.restarted.append(name)
        self.states[name] = list(RESTART)
        self.most_away = max(self.most_away, sum(states != ["ready"] for states in self.states.values()))
        return 200, {}

    def look_at(self, name: str) -> Any:
        states = self.states[name]
        state = states.pop(0) if len(states) > 1 else states[0]
        revision = "new" if name in self.restarted and state != "leaving" else "old"
        long_ago = "2020-01-01T00:00:00Z"
        metadata = {"name": name, "uid": revision, "labels": {"controller-revision-hash": revision}}
        ready = {"type": "Ready", "status": str(state in ("ready", "leaving")), "lastTransitionTime": long_ago}
        container: Any = {"state": {"waiting" if state == "crashing" else "running": {}}}
        return state != "gone" and {
            "metadata": metadata | ({"deletionTimestamp": long_ago} if state == "leaving" else {}),
            "status": {"conditions": [ready], "containerStatuses": [container]},
        }


class Handler(BaseHTTPRequestHandler):
    server: Api

    def do_GET(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
        status, answer = self.server.answer(self.command, self.path, body)
        self.send_response_only(status)
        self.end_headers()
        self.wfile.write(json.dumps(answer).encode())

    do_POST = do_DELETE = do_GET
