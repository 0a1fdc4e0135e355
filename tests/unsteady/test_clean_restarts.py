"""Real libraries go through clean restarts of their node."""

import pytest

from libraries.trial import failures_in_trial

pytestmark = pytest.mark.unsteady


@pytest.mark.parametrize("way", ["strict", "sentinel", "cluster"])
def test_a_clean_restart_makes_no_library_repeat_a_write(tmp_path, way):
    where = failures_in_trial(tmp_path, way, ["restart", "restart"], patience_s=5)
    assert where("vanished") == where("doubled_pipelines") == where("doubled_swaps") == []
