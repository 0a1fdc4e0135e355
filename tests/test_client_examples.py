"""The examples for Python and Node.js in the guide work as they stand, but for the ports."""

import re
import subprocess

import pytest

from harness import ROOT
from libraries import installed

PAGE = (ROOT / "docs/guide/connect.md").read_text()
EXAMPLES = [found for found in re.findall(r"```(python|js)\n(.*?)```", PAGE, re.DOTALL) if "visits" in found[1]]


@pytest.mark.parametrize("language, text", EXAMPLES, ids=[text.split("\n")[0] for _, text in EXAMPLES])
def test_an_example_counts_a_visit(shared_cluster, client, language, text):
    for index, node in enumerate(shared_cluster.nodes):
        text = re.sub(rf"\b{6391 + index}\b", str(node.sentinel_port), text)
        text = re.sub(rf"\b{6394 + index}\b", str(node.cluster_port), text)
    if language == "python":
        commands = [[python, "-c", text] for python in installed.pythons().values()]
    else:
        commands = [[*installed.node(), "--input-type=module", "-e", text.replace('"redis"', '"redis6"')]]
    for visits, command in enumerate(commands, 1):
        output = subprocess.check_output(command, cwd=installed.NODE_PROJECT, text=True, timeout=60)
        assert output.split()[-1] == str(visits)
