"""The map's lists of silent, weak and drifting devices, in a real browser."""

import asyncio
import os

import pytest
from playwright.sync_api import expect

from tests.api.rig import DARK, START_S, Rig, until
from tests.quality.dead import dead
from tests.quality.town import Town
from tests.site.cities import vicinal
from tests.web.town import visit
from vicinal.core.timing import Timing
from vicinal.quality.devices import Devices
from vicinal.web import devices

FIRST = START_S // 600


@pytest.fixture
def rig(tmp_path, clock):
    """A gateway and s13 have been silent for the last four hours of six, and a gateway for the first two."""
    with Rig(tmp_path / "site", timing=Timing(600, 60)) as started:
        started.publish(range(FIRST, FIRST + 12), silent=[3])
        with dead(started, "s13"):
            started.publish(range(FIRST + 12, FIRST + 36), silent=[DARK])
        clock.set(FIRST + 35, 600)
        yield started


def test_a_node_checks_only_when_asked_and_the_map_shows_what_the_command_does(page, rig):
    visit(page, rig, "#sensor=s10&kind=pm25")
    expect(page.locator("#health button")).to_be_visible()
    assert not any(node.site.path == rig.site.path for node in devices._checks)
    page.locator("#health button").click()
    for text in (
        "1 silent for 3 hoursSensorLast hour heards13",
        "2 more silent with their whole gateway",
        "s10g1",
        "2 more sent under 75%",
        "s1967%",
        "Of 12, drift cannot be told",
    ):
        expect(page.locator("#devices")).to_contain_text(text)
    expect(page.locator("#health")).to_contain_text("Week's capture33%")
    page.locator("#devices").get_by_role("link", name="s19").click()
    expect(page.locator("#health")).to_contain_text("Week's capture67%")


def test_a_new_site_has_no_weak_devices_and_none_that_are_silent_for_hours(page, tmp_path, clock):
    with Rig(tmp_path / "site", timing=Timing(600, 60)) as rig:
        rig.publish(range(FIRST, FIRST + 3), silent=range(6))
        with dead(rig, "s13"):
            rig.publish(range(FIRST + 3, FIRST + 6), seed=1)
        clock.set(FIRST + 5, 600)
        visit(page, rig, "#sensor=s10&kind=pm25")
        page.locator("#health button").click()
        for text in "0 silent for 3 hours", "1 never heard", "0 more sent under 75%":
            expect(page.locator("#devices")).to_contain_text(text)
        expect(page.locator("#health")).to_contain_text("Week's capture100%")
        expect(page.locator("#health")).not_to_contain_text("Last heard")


def test_drift_is_listed_by_its_size():
    town = Town.make(0)
    town.readings[50 * 24 :, [5, 6]] *= 1.3, 0.5
    found = devices._lists(Devices(town.network, town.days()).table(), 0, "pm25", "s5")
    assert [row["sensor_id"] for row in found["lists"]["drifting"]["rows"]] == ["s6", "s5"]
    assert [row["drift_reason"] for row in found["chosen"]] == ["moved"]


def test_many_readers_start_one_check_and_its_failure_is_told(rig, monkeypatch):
    started = []

    async def failing(site_path):
        started.append(site_path)
        await asyncio.sleep(0.2)
        raise ChildProcessError

    monkeypatch.setattr(devices, "_table_of", failing)
    until(lambda: rig.get("/map/devices?kind=pm25") == {"running": False, "failed": True, "found": None})
    assert len(started) == 1
    monkeypatch.setattr(devices, "SENSORS_MAX", 35)
    assert "run `vicinal devices`" in rig.get("/map/devices", expect=400)["detail"]


def test_a_node_with_only_its_own_bundle_can_check_a_site_that_needs_tokens(tmp_path):
    with Rig(tmp_path / "site", timing=Timing(600, 60), secure=True) as rig:
        rig.publish(FIRST)
        vicinal("bundle", rig.site.path, "--node", "n1", "--out", tmp_path / "n1")
        assert len(rig.run(devices._table_of(tmp_path / "n1"))) == 36


def test_a_check_is_not_lost_to_an_abort_during_the_interpreters_shutdown(tmp_path, monkeypatch):
    (tmp_path / "aborting.py").write_text(
        f"import atexit, os\nfrom {devices.CHILD} import main\n"
        "os.nice = lambda _: 0\natexit.register(os.abort)\nmain()\n"
    )
    with Rig(tmp_path / "site", timing=Timing(600, 60)) as rig:
        rig.publish(FIRST)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
        monkeypatch.setattr(devices, "CHILD", "aborting")
        assert len(rig.run(devices._table_of(rig.site.path))) == 36
