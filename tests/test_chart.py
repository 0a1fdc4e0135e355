"""The Helm chart is valid, and its pods make a cluster. `make chart-test` installs Helm, and names it in HELM."""

import os
import subprocess
import sys

import pytest
import yaml

from harness import ROOT, lockstep
from history import network

CHART = ROOT / "packaging/chart"
needs_helm = pytest.mark.skipif("HELM" not in os.environ, reason="`make chart-test` runs it")


def helm(*arguments):
    return subprocess.run([os.environ["HELM"], *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout


def test_the_chart_is_of_this_release():
    version = lockstep("--version").stdout.strip()
    assert yaml.safe_load((CHART / "Chart.yaml").read_text())["appVersion"] == version
    assert yaml.safe_load((CHART / "values.yaml").read_text())["image"] == f"lockstep:{version}"


@needs_helm
@pytest.mark.parametrize("values", ["", "zoneLabel=,tlsSecret=tls,existingSecret=mine,log.settings.retain=1gb"])
def test_helm_finds_no_fault(values):
    assert "0 chart(s) failed" in helm("lint", "--strict", CHART, "--set", values)


@needs_helm
def test_pods_form_a_cluster_that_survives_new_addresses_and_scaling(tmp_path):
    if not network.available():
        pytest.skip("network namespaces are not allowed here")
    command = [*network.PRIVATE, "--mount", sys.executable, "-m", "chart", tmp_path]
    manifests = helm("template", "game", CHART, "--namespace", "default")
    life = subprocess.run(command, input=manifests, text=True, cwd=ROOT / "tests")
    assert life.returncode == 0, "".join(f"--- {log.name}\n{log.read_text()}" for log in sorted(tmp_path.glob("*.log")))
