"""A site that release 0.1.0 made and ran is upgraded under load, while its gateways stay on that release."""

import contextlib
import dataclasses
import itertools
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.ports import TURNS
from vicinal.live.schedule import sleep_until
from vicinal.site.provisioning.port_allocation import loopback_addresses
from vicinal.testing.chaos.checkers import checker
from vicinal.testing.chaos.cluster import VICINAL, Field
from vicinal.testing.chaos.history import FAULTS, Fault, add_fault, sent_by
from vicinal.testing.readers.log import Ask

pytestmark = [pytest.mark.live, pytest.mark.loaded]
RELEASE = "08ca50a"
HERE = Path(__file__).parent


@pytest.fixture
def released(tmp_path):
    """The environment in which Python imports the release."""
    archive = tmp_path / "released.tar"
    command = ["git", "-C", HERE.parents[1], "archive", "--output", archive, RELEASE, "src"]
    if not shutil.which("git") or subprocess.run(command, capture_output=True).returncode:
        pytest.skip(f"this copy has no git history to take {RELEASE} from")
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    return os.environ | {"PYTHONPATH": str(tmp_path / "src")}


def test_an_upgrade_under_load_loses_nothing(tmp_path, released):
    site, backup = tmp_path / "site", tmp_path / "backup"
    command = [sys.executable, "-P", HERE / "released_city.py", site, f"http://{loopback_addresses(1)[0]}/"]
    command += map(str, itertools.islice(TURNS, 100))
    stopped_s = {}
    with contextlib.ExitStack() as stack:
        old = stack.enter_context(
            subprocess.Popen(command, env=released, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )
        stack.callback(old.kill)
        new = stack.enter_context(Field(site, float(old.stdout.readline()), tmp_path / "new"))
        (new.data / "nodes").symlink_to(site / "data" / "nodes")
        new.start_readers(40)

        def stop(*nodes):
            print(*nodes, file=old.stdin, flush=True)
            assert old.stdout.readline() == "stopped\n"
            stopped_s.update(dict.fromkeys(nodes, time.time()))

        sleep_until(new.story.at_s(6))
        subprocess.run([*VICINAL, "backup", site, "--node", "n3", "--out", backup], env=released, check=True)
        first_s = time.time()
        stop("n1")
        new.start_node("n1")
        sleep_until(new.story.at_s(10) + 0.1)
        began_s = time.time()
        stop("n2", "n3")
        shutil.rmtree(site / "data" / "nodes" / "n3")
        subprocess.run([*VICINAL, "restore", site, "--node", "n3", backup], check=True)
        new.start_nodes(["n2", "n3"])
        end_s, faults = time.time(), new.records / FAULTS
        add_fault(faults, Fault("one upgraded", first_s, began_s, ("n1",)))
        add_fault(faults, Fault("all upgraded", began_s, end_s, majority=False, may_acknowledge=True))
        old.stdin.close()
        new.finish()
        assert (old.wait(), new.unasked_endings()) == (0, [])

    history = checker.load(site, [new.records, site / "data" / "records"], faults)
    # The release gave no warnings, kept no first versions, and had no route for points.
    upgraded = history.story.timing.window_at(end_s)
    reads = [read for read in history.reads if read.ask is not Ask.FIRST or read.windows[0] >= upgraded]
    reads = [r for r in reads if r.ask is not Ask.POINT or r.status != 404 or r.asked_s > stopped_s[r.node]]
    verdict = checker.check(dataclasses.replace(history, rules=(), reads=reads))
    assert verdict.verdict == "pass", verdict.describe()
    assert verdict.evidence["hours and days"] and verdict.evidence["alerts owed"]
    assert {each.time_s > end_s for each in history.received} == {False, True}
    spooled = [each for name in new.gateways for each in sent_by(name, site / "data" / "gateways" / name)]
    assert {each.report for each in spooled} >= {each.report for each in history.sent}
