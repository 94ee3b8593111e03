"""A partner's sensor, in a real browser."""

from playwright.sync_api import expect

from tests.api.rig import Rig
from tests.gateway.pole import START
from tests.partners.pipeline import Pipeline, read_list
from tests.web.town import find, visit
from vicinal.core.timing import Timing
from vicinal.replication.store import Value
from vicinal.site.plan import Contents


def test_a_station_shows_its_role_and_its_last_measured_hour(page, clock, tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        line = Pipeline(tmp_path, patch, Timing())
        line.give(("ref", "pm25", START, 21.5))
    listed = read_list(tmp_path)
    with Rig(tmp_path / "site", city=Contents(listed.city, calibrations=listed.calibrations)) as rig:
        clock.set(max(line.blocks))
        values = [Value(window, 1, b"", *block) for window, block in sorted(line.blocks.items())]
        rig.run(rig.commit(rig.cell, values, rig.names))
        visit(page, rig)
        find(page, "ref")
        expect(page.locator("#evidence")).to_contain_text("21.5 µg/m³ (exact)")
        expect(page.locator("#evidence")).to_contain_text(
            "in no district's mean. It gives means over 60 min."
        )
