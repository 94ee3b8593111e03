"""From a node's measurements to the causes that it names, and the nodes that are replaced for their disks."""

import asyncio
import errno
import os
import re
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from verification.simulation.loop import VirtualLoop
from vicinal.node.cell import HeldCell
from vicinal.node.cluster.failure_detector import FailureDetector
from vicinal.node.diagnosis import causes
from vicinal.node.diagnosis.disk import DiskProbe
from vicinal.node.messages.cluster import News
from vicinal.schema.vitals import Cause, DiskVitals, LinkVitals, Vitals
from vicinal.site.healing import Observation, next_step
from vicinal.site.membership import Membership
from vicinal.site.pool import Pool

ROOT = Path(__file__).parents[2]
NODES = ("n1", "n2", "n3", "n4", "n5")
MEMBERSHIP = Membership(
    NODES, {"c": NODES[:3]}, ("c",), Pool(spares=NODES[3:], replace_after_s=20, registrars=NODES)
)


def run(story):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(story())


def link(**measured):
    return Vitals(links=[LinkVitals("n2", True, **measured), LinkVitals("n3", True)])


@pytest.mark.parametrize(
    ("vitals", "named"),
    [
        (Vitals(), {}),
        (
            Vitals(DiskVitals(is_low=True, is_full=True, error="No space"), is_overloaded=True),
            {"disk_full": True},
        ),
        (Vitals(DiskVitals(error="Read-only file system")), {"disk_failed": True}),
        (Vitals(DiskVitals(is_low=True), is_overloaded=True), {"disk_low": True, "cpu_short": True}),
        (Vitals(DiskVitals(sync_s=0.5)), {"disk_slow": False}),
        (Vitals(DiskVitals(sync_s=0.5), wait_s=8), {"disk_slow": True}),
        (Vitals(DiskVitals(sync_s=1.5), lag_s=0.1, is_overloaded=True), {"disk_slow": True}),
        (Vitals(DiskVitals(sync_s=0.2), slower_in="disk"), {"disk_slow": True}),
        (Vitals(DiskVitals(sync_s=0.2), lag_s=0.1, slower_in="disk"), {"cpu_short": True}),
        (Vitals(is_overloaded=True), {"cpu_short": True}),
        (link(silent_s=12, loss=0.9, lossy_s=9), {"link_cut": False}),
        (link(loss=0.3, lossy_s=12, full_s=10), {"link_lossy": True}),
        (link(loss=0.3, lossy_s=3), {}),
        (link(loss=0.1, lossy_s=9, full_s=12, round_trip_s=2), {"link_narrow": True}),
        (link(silent_s=12, queued_s=9), {"link_narrow": True}),
        (link(queued_s=20, round_trip_s=1), {"link_slow": False}),
        (link(full_s=4, round_trip_s=0.15), {}),
        (link(round_trip_s=0.8), {"link_slow": False}),
    ],
)
def test_the_cause_is_named_and_is_a_problem_if_it_does_harm(vitals, named):
    assert {each.cause: each.is_problem for each in causes.diagnose(vitals)} == named


def test_every_cause_has_a_row_a_shipped_rule_with_its_remedy_and_a_line_in_the_manual():
    rules, manual = (
        (ROOT / each).read_text() for each in ("deploy/prometheus/rules.yml", "docs/monitoring.md")
    )
    rows = [*causes.DISK, *causes.LINK, causes.CPU]
    assert [row.cause for row in sorted(rows, key=lambda row: list(Cause).index(row.cause))] == list(Cause)
    for row in rows:
        rule = re.search(rf'vicinal_cause{{cause="{row.cause}"}}.*?summary: (.*?)\n', rules, re.DOTALL)
        assert rule and row.remedy in rule[1] and f"`{row.cause}`" in manual


def test_the_probe_finds_a_disk_that_fails_fills_or_hangs_and_then_its_repair(tmp_path, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, "Input/output error")

    async def story():
        running = asyncio.create_task((probe := DiskProbe(tmp_path)).run())

        async def named(module, name, broken):
            with monkeypatch.context() as patch:
                patch.setattr(module, name, broken)
                await asyncio.sleep(15)
                return probe.vitals().can_write(), [
                    each.cause for each in causes.diagnose(Vitals(probe.vitals()))
                ]

        def usage(free):
            return lambda _: SimpleNamespace(total=1 << 40, free=free)

        monkeypatch.setattr(shutil, "disk_usage", usage(1 << 39))
        monkeypatch.setattr(os, "fsync", lambda _: None)
        assert await named(os, "fsync", fail) == (False, ["disk_failed"])
        assert await named(shutil, "disk_usage", usage(1 << 20)) == (False, ["disk_full"])
        assert await named(shutil, "disk_usage", usage(1 << 30)) == (True, ["disk_low"])
        assert await named(os, "fsync", os.fsync) == (True, [])
        assert await named(asyncio, "to_thread", lambda *_: asyncio.Event().wait()) == (
            False,
            ["disk_failed"],
        )
        running.cancel()

    run(story)


def replicas_after(seconds, unable, silent=(), strained=()):
    """The replicas that each node which answers would ask for."""

    def news(node):
        return News(0, None, None, caught_up=("c",), can_write=node not in unable)

    async def story():
        loop, answering = asyncio.get_running_loop(), [node for node in NODES if node not in silent]
        detectors = {node: FailureDetector(node, lambda node=node: news(node)) for node in answering}
        for _ in range(seconds):
            await asyncio.sleep(1)
            for detector in detectors.values():
                for node in answering:
                    detector.hear(node, loop.time(), news(node))
                detector.look(MEMBERSHIP)
        seen = (
            Observation(each.running(), *each.look(MEMBERSHIP), strained=strained)
            for each in detectors.values()
        )
        return {next_step(MEMBERSHIP, each).replicas["c"] for each in seen}

    return run(story)


def test_all_agree_to_replace_a_node_that_cannot_write_once_the_delay_is_over():
    assert replicas_after(18, unable=["n1"]) == {NODES[:3]}
    assert replicas_after(24, unable=["n1"]) == {("n4", "n2", "n3")}


def test_a_sound_spare_is_chosen_and_a_strained_one_only_if_there_is_no_other():
    assert replicas_after(24, unable=["n4"], silent=["n1"]) == {("n5", "n2", "n3")}
    assert replicas_after(24, unable=[], silent=["n1"], strained=["n4"]) == {("n5", "n2", "n3")}
    assert replicas_after(24, unable=["n5"], silent=["n1"], strained=["n4"]) == {("n4", "n2", "n3")}


@pytest.mark.parametrize("unable", [NODES[:2], NODES[:3], NODES])
def test_a_fault_of_several_disks_at_once_replaces_none(unable):
    assert replicas_after(60, unable) == {NODES[:3]}


def test_an_ended_cells_last_samples_do_not_make_its_node_slow():
    replica = SimpleNamespace(pace=SimpleNamespace(slow_part=lambda: "disk"))
    for publishes, part in (True, "disk"), (False, ""):
        cell = SimpleNamespace(_boot=(None, replica, None), _publishes=lambda publishes=publishes: publishes)
        assert HeldCell.slower_in(cell) == part
