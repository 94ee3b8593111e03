"""Six real nodes under load, upgraded and then emptied, one at a time."""

import subprocess

import pytest

from benchmarks.recovery.level_before import LEVEL_BEFORE, install_level_before
from vicinal.testing.chaos.run import Trial, run

pytestmark = [pytest.mark.live, pytest.mark.loaded, pytest.mark.alone]


def test_nobody_notices_an_upgrade_from_the_level_before_or_a_roll_on_empty_disks(tmp_path):
    if not (old := install_level_before(tmp_path / "old")):
        pytest.skip(f"needs Git, and commit {LEVEL_BEFORE} in this checkout's history")
    kinds, site = ("upgrade", "reimage"), tmp_path / "site"
    trial = Trial(16, 2, 1, 20, kinds, window_s=3, history=40, nodes=6, cells=2, old_release=old)
    verdict = run(trial, site, print)
    assert verdict.verdict == "pass", verdict.describe()
    assert verdict.kinds["upgrade"].faults == 8 and verdict.kinds["reimage"].faults >= 6
    assert verdict.evidence["reads during planned restarts"] > 1000
    assert verdict.evidence["messages during planned restarts"] > 0
    going_back = [*old, "central", site / "data/sites/n1", "--node", "n1", "--data", site / "data/nodes/n1"]
    refused = subprocess.run(going_back, capture_output=True, text=True, timeout=60)
    assert refused.returncode == 2 and "release" in refused.stderr
