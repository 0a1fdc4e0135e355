"""The Helm chart is valid, and its pods make a cluster. `make chart-test` installs Helm, and names it in HELM."""

import os
import shutil
import subprocess
import sys

import pytest
import yaml

from chart.api import MEMBERS, Api
from harness import PROGRAM, ROOT, Process, lockstep, wait_until
from history import network

CHART = ROOT / "packaging/chart"
needs_helm = pytest.mark.skipif("HELM" not in os.environ, reason="`make chart-test` runs it")


def helm(*arguments):
    return subprocess.run([os.environ["HELM"], *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def files(*arguments):
    manifests = yaml.safe_load_all(helm("template", "game", CHART, *arguments))
    return next(each["data"] for each in manifests if each and each["kind"] == "ConfigMap")


@pytest.fixture
def api(tmp_path):
    with Api(tmp_path, files()) as api:
        yield api


def test_the_chart_is_of_this_release():
    version = lockstep("--version").stdout.strip()
    assert yaml.safe_load((CHART / "Chart.yaml").read_text())["appVersion"] == version
    assert yaml.safe_load((CHART / "values.yaml").read_text())["image"] == f"lockstep:{version}"


@needs_helm
@pytest.mark.parametrize("values", ["", "zoneLabel=,tlsSecret=tls,existingSecret=mine,log.settings.retain=1gb"])
def test_helm_finds_no_fault(values):
    assert "0 chart(s) failed" in helm("lint", "--strict", CHART, "--set", values)


@needs_helm
def test_the_program_takes_the_settings_of_every_value_that_the_manual_names(make_cluster, tmp_path):
    node = {"count": 5, "cpu": 0.5, "memoryMb": 1048576, "volumeGb": 4000, "storageClass": "fast"}
    log = {"count": 5, "storageClass": "fast", "settings": {"retain": "10gb", "drop-absent-after-s": 1000000}}
    values = {"image": "mine", "zoneLabel": "", "existingSecret": "mine", "tlsSecret": "tls", "log": log, "node": node}
    (tmp_path / "values.yaml").write_text(yaml.dump(values))
    settings = files("-f", tmp_path / "values.yaml", "--set", "node.settings.disk=180gb")["lockstep.conf"].splitlines()
    assert {"disk = 180gb", "memory = 1048576mb", "drop-absent-after-s = 1000000"} < set(settings)
    (tmp_path / "lockstep.conf").write_text("\n".join(settings[settings.index("[log]") :]))
    lockstep("status", "--config", tmp_path / "lockstep.conf", *make_cluster(logs=1, nodes=1).admin_flags)


@needs_helm
def test_by_default_five_replicas_keep_apart_from_the_nodes_and_every_pod_has_a_seccomp_profile():
    manifests = filter(None, yaml.safe_load_all(helm("template", "game", CHART)))
    specs = {each["metadata"]["name"]: each["spec"] for each in manifests if each["kind"] in ("StatefulSet", "Job")}
    assert specs["game-log"]["replicas"] == 5
    for name, other in (("game-log", "game-node"), ("game-node", "game-log")):
        apart = specs[name]["template"]["spec"]["affinity"]["podAntiAffinity"]
        (rule,) = apart["preferredDuringSchedulingIgnoredDuringExecution"]
        assert rule["podAffinityTerm"]["labelSelector"] == specs[other]["selector"]
    for spec in specs.values():
        assert spec["template"]["spec"]["securityContext"]["seccompProfile"] == {"type": "RuntimeDefault"}


@needs_helm
@pytest.mark.parametrize("kind, ports", [("log", [7000, 7001]), ("node", [6377, 6378, 6379, 7100, 7101, 26379])])
def test_a_pod_listens_on_ipv6_if_its_address_is_of_that(tmp_path, kind, ports):
    for name, text in (files() | {"lockstep": '#!/bin/sh\necho "$@"'}).items():
        (tmp_path / name).write_text(text.replace("/etc/lockstep/config", str(tmp_path)))
    (tmp_path / "lockstep").chmod(0o755)
    pod = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "POD": "pod", "DOMAIN": "test", "ZONE_LABEL": ""}
    for address, wanted in (("10.0.0.7", []), ("fd00::7", ports)):
        start = ["sh", tmp_path / "member.sh", "start", kind]
        words = subprocess.check_output(start, env=pod | {"POD_IP": address}, text=True).split()
        assert sorted(int(word.split("listen=[::]:")[1]) for word in words if "listen=" in word) == wanted


@needs_helm
def test_an_operation_to_skip_keeps_its_last_zero(tmp_path, capfd):
    (tmp_path / "values.yaml").write_text("node: {settings: {skip: '81234567.10'}}")
    assert "skip = 81234567.10\n" in files("-f", tmp_path / "values.yaml")["lockstep.conf"]
    (tmp_path / "values.yaml").write_text("node: {settings: {skip: 81234567.10}}")
    with pytest.raises(subprocess.CalledProcessError):
        files("-f", tmp_path / "values.yaml")
    assert "in quotes" in capfd.readouterr().err


@needs_helm
@pytest.mark.parametrize(
    "name, status, forms",
    [("game-form", {}, True), ("game-form-2", {"succeeded": 1}, False), ("other-form", {}, False)],
)
def test_an_upgrade_forms_the_cluster_only_if_the_install_has_failed_to(tmp_path, name, status, forms):
    """A value stands in for the Jobs that Helm would look up."""
    form = shutil.copytree(CHART, tmp_path / "chart") / "templates/form.yaml"
    form.write_text(form.read_text().replace('(lookup "batch/v1" "Job" .Release.Namespace "").items', ".Values.jobs"))
    (tmp_path / "jobs.yaml").write_text(yaml.dump({"jobs": [{"metadata": {"name": name}, "status": status}]}))
    rendered = helm("template", "game", tmp_path / "chart", "--is-upgrade", "-f", tmp_path / "jobs.yaml")
    assert ("name: game-form" in rendered) == forms


@needs_helm
def test_a_second_rendering_changes_no_secret(api):
    assert helm("template", "game", CHART) == helm("template", "game", CHART)
    assert api.run("secret") and api.run("secret")
    assert [len(value.split()[-1]) for value in api.secrets["game"].values()] == [64, 32]


@needs_helm
def test_an_upgrade_restarts_no_member_while_a_replica_is_down_and_then_one_at_a_time(api):
    manifests = filter(None, yaml.safe_load_all(helm("template", "game", CHART)))
    assert {each["spec"]["updateStrategy"]["type"] for each in manifests if each["kind"] == "StatefulSet"} == {
        "OnDelete"
    }
    api.states["game-log-1"] = ["gone"]
    assert not api.run("roll", looks_max=10) and not api.restarted
    api.states["game-log-1"] = ["ready"]
    assert api.run("roll")
    assert (api.restarted, api.most_away) == (MEMBERS, 1)


@needs_helm
def test_an_upgrade_begins_with_the_members_that_it_may_cure(api):
    api.states |= {"game-log-2": ["unready"], "game-node-1": ["crashing"], "game-node-2": ["crashing"]}
    assert api.run("roll")
    assert api.restarted[:3] == ["game-node-1", "game-node-2", "game-log-2"]


@needs_helm
def test_pods_form_a_cluster_that_survives_new_addresses_and_scaling(tmp_path):
    if not network.available():
        pytest.skip("network namespaces are not allowed here")
    command = [*network.PRIVATE, "--mount", sys.executable, "-m", "chart", tmp_path]
    manifests = helm("template", "game", CHART, "--namespace", "default")
    life = subprocess.run(command, input=manifests, text=True, cwd=ROOT / "tests")
    assert life.returncode == 0, "".join(f"--- {log.name}\n{log.read_text()}" for log in sorted(tmp_path.glob("*.log")))


@needs_helm
def test_the_backup_pod_makes_backups(make_cluster, tmp_path):
    manifests = filter(None, yaml.safe_load_all(helm("template", "game", CHART, "--set", "backup.volumeGb=50")))
    (pod,) = (each["spec"]["template"]["spec"] for each in manifests if each["metadata"]["name"] == "game-backup")
    flags = [word.replace("/var/lib/lockstep", str(tmp_path)) for word in pod["containers"][0]["command"][1:]]
    flags.remove("--config=/etc/lockstep/config/lockstep.conf")
    with Process([PROGRAM, *flags, *make_cluster(logs=1, nodes=1).admin_flags], tmp_path / "backup.log") as backup:
        wait_until(lambda: "following the log" in backup.output())
