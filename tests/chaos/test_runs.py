"""Real processes, in real time."""

import json
import os
import subprocess

import psutil
import pytest

from benchmarks.recovery import backlog
from tests.ports import VICINAL

pytestmark = pytest.mark.live


def chaos(folder, *options):
    command = [*VICINAL, "chaos", "--json", "--gateways", "8", *options]
    return subprocess.run(command, capture_output=True, text=True, env=os.environ | {"TMPDIR": str(folder)})


@pytest.mark.loaded
def test_a_short_seeded_run_passes_and_leaves_nothing_behind(tmp_path):
    kinds = [f"--fault={kind}" for kind in ("isolate", "empty-disk", "duplicates", "pause")]
    done = chaos(tmp_path, "--minutes", "1", "--window", "3", "--history", "40", "--seed", "1", *kinds)
    assert done.stdout, done.stderr
    verdict = json.loads(done.stdout)
    assert (done.returncode, verdict["verdict"], verdict["violations"]) == (0, "pass", 0), (
        done.stdout + done.stderr
    )
    assert verdict["faults"] >= 2
    assert verdict["evidence"]["reads that owed an alert"] > verdict["evidence"]["reads of alerts"] / 2
    assert 0 < verdict["wait_max_s"] <= 15
    assert not list(tmp_path.iterdir())
    assert not [
        p for p in psutil.process_iter(["cmdline"]) if str(tmp_path) in " ".join(p.info["cmdline"] or ())
    ]
    assert not verdict["doubts"]


def test_an_unknown_fault_is_refused_by_name(tmp_path):
    done = chaos(tmp_path, "--fault", "meteor")
    assert done.returncode == 2
    assert "'meteor'" in done.stderr
    assert "kill" in done.stderr


@pytest.fixture(scope="module")
def reconnected(tmp_path_factory):
    return backlog.measure(tmp_path_factory.mktemp("backlog") / "site", gateways=8, hours=2, minutes=1.5)


@pytest.mark.alone
@pytest.mark.loaded
@pytest.mark.xdist_group("loaded")
def test_data_that_is_hours_late_revises_sensors_districts_and_hours(reconnected):
    assert reconnected.wrong_windows == 0
    pairs = list(zip(reconnected.hours_before, reconnected.hours_after, strict=True))
    assert all(after["version"] > before["version"] for before, after in pairs)
    whole = {after["id"] for before, after in pairs if (before["observed"], after["status"]) == (0, "exact")}
    assert len(whole) == 2


@pytest.mark.alone
@pytest.mark.loaded
@pytest.mark.xdist_group("loaded")
def test_gateways_that_all_reconnect_drain_their_backlogs_and_deadlines_hold(reconnected):
    assert reconnected.drain_s is not None
    assert reconnected.history.verdict == "pass", reconnected.history.describe()
    assert reconnected.history.evidence["deadlines"] == 9
