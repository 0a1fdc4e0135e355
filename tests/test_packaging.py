"""The program runs the main job once it is installed, from the package or by `make install`'s script."""

import re
import shlex
import subprocess

import pytest

from harness import PROGRAM, ROOT, Process, free_port, wait_until


def run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, cwd="/").stdout


def from_package(root):
    run(ROOT / "packaging/make-deb", PROGRAM, root.parent)
    (package,) = root.parent.glob("lockstep_*.deb")
    assert run("dpkg-deb", "--field", package, "Version") == run(PROGRAM, "--version")
    run("dpkg-deb", "--extract", package, root)
    return "/usr"


def from_source(root):
    run(ROOT / "packaging/install-files", PROGRAM, root, "/usr/local")
    return "/usr/local"


def test_the_program_needs_only_the_c_library():
    assert set(re.findall(r"(lib[\w+]+)\.so", run("ldd", PROGRAM))) == {"libc", "libm"}


def test_installing_again_keeps_the_settings(tmp_path):
    from_source(tmp_path)
    (tmp_path / "etc/lockstep/lockstep.conf").write_text("mine")
    from_source(tmp_path)
    assert (tmp_path / "etc/lockstep/lockstep.conf").read_text() == "mine"


@pytest.mark.parametrize("install", [from_package, from_source])
def test_the_units_commands_run_a_cluster(install, tmp_path):
    root = tmp_path / "root"
    prefix = install(root)
    program, config = f"{root}{prefix}/bin/lockstep", root / "etc/lockstep/lockstep.conf"
    ports = {port: free_port() for port in set(re.findall(r":(\d+)", config.read_text()))}
    settings = re.sub(r":(\d+)", lambda found: f":{ports[found[1]]}", config.read_text())
    config.write_text(settings.replace("= /var/", f"= {root}/var/"))

    def service(name):
        unit = (root / prefix[1:] / f"lib/systemd/system/lockstep-{name}.service").read_text()
        command = shlex.split(re.search("ExecStart=(.*)", unit)[1])
        return Process([f"{root}{word}" if word.startswith("/") else word for word in command], tmp_path / name)

    with service("log") as log, service("node") as node:
        run(program, "init", "--config", config)
        wait_until(lambda: '"serving"' in run(program, "status", "--json", "--config", config))
        job = ["--nodes", f"127.0.0.1:{ports['6379']}", "--players", "2000"]
        run(program, "bench", "load", *job)
        run(program, "bench", "run", *job, "--seconds", "1", "--warm-up", "0")
        with service("backup") as backup:
            wait_until(lambda: "following the log" in backup.output())
            assert backup.stop() == 0
        assert (node.stop(), log.stop()) == (0, 0)
