"""`/readyz` fails for what is wrong with the node itself."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.api.rig import Protocol, Rig, W, small_city
from tests.replication.playing import play
from verification.simulation.disk import Platter
from verification.simulation.world import true_s
from vicinal.api.query.coordinator import Coordinator


def test_a_blank_node_is_not_ready_though_its_newest_window_is_confirmed(tmp_path, monkeypatch):
    async def status(protocol, original=Protocol.status):
        own = await original(protocol)
        return replace(own, cells=[replace(cell, blank=own.node == "n1") for cell in own.cells])

    monkeypatch.setattr(Protocol, "status", status)
    with Rig(tmp_path / "site") as rig:
        rig.publish(W)
        rig.get("/v1/districts")
        assert "yet to catch up" in rig.get("/readyz", expect=503)["detail"]
        rig.get("/readyz", "n2")


def test_a_disk_that_may_be_old_holds_up_a_rollout_until_it_has_caught_up(tmp_path, monkeypatch):
    async def status(protocol, original=Protocol.status):
        own = await original(protocol)
        return replace(own, cells=[replace(cell, caught_up=own.node != "n1") for cell in own.cells])

    monkeypatch.setattr(Protocol, "status", status)
    with Rig(tmp_path / "site") as rig:
        rig.publish(W)
        assert "yet to catch up" in rig.get("/readyz", expect=503)["detail"]
        rig.cut.add("n3")
        rig.get("/readyz")
        rig.get("/readyz?rollout=true", expect=503)
        rig.get("/readyz?rollout=true", "n2")


def test_a_node_that_may_not_know_its_cells_holds_up_a_rollout(tmp_path, monkeypatch):
    async def is_current(*_):
        return False

    with Rig(tmp_path / "site") as rig:
        rig.publish(W)
        rig.get("/readyz?rollout=true")
        monkeypatch.setattr(Coordinator, "is_current", is_current)
        assert "which cells" in rig.get("/readyz?rollout=true", expect=503)["detail"]


def test_a_node_stays_ready_when_one_of_its_cells_loses_its_other_replicas(tmp_path):
    with Rig(tmp_path / "site", nodes=6, city=small_city(10), sensors_max=12) as rig:
        rig.publish(W)
        survivor, *others = rig.site.newest.cells[0].replicas
        rig.cut.update(others)
        rig.get("/readyz", survivor)
        rig.cut.update(set(rig.names) - {survivor})
        rig.get("/readyz", survivor, expect=503)


@pytest.mark.parametrize("disk", ["sound", "empty", "restored"])
def test_only_an_empty_or_restored_disk_lacks_history_until_it_has_caught_up(disk):
    async def story(world, restarted, _, down):
        backup = restarted.platter.copy()
        await asyncio.sleep(20)
        down.crash()
        restarted.crash()
        if disk != "sound":
            restarted.platter, restarted.lost = Platter() if disk == "empty" else backup, True
        world.marks = {"restored_s": true_s() * (disk == "restored")}
        restarted.boot()
        await asyncio.sleep(30)
        assert restarted.replica.majority()
        assert restarted.replica.losses.lacks_history() == (disk != "sound")
        world.marks = {}
        down.boot()
        await asyncio.sleep(30)
        assert not restarted.replica.losses.lacks_history()

    play(story)


@pytest.mark.parametrize(("has_majority", "status"), [(True, 503), (False, 200)])
def test_a_node_that_serves_an_old_window_is_not_ready_unless_the_cell_has_lost_its_majority(
    tmp_path, monkeypatch, has_majority, status
):
    async def waiting(protocol, original=Protocol.status):
        own = await original(protocol)
        return replace(own, cells=[replace(cell, wait_s=60.0, majority=has_majority) for cell in own.cells])

    monkeypatch.setattr(Protocol, "status", waiting)
    with Rig(tmp_path / "site") as rig:
        rig.publish(W)
        assert ("old window" in rig.get("/readyz", expect=status).get("detail", "")) == has_majority
