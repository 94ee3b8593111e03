"""A heat plan on the map, in a real browser, on two cells with a node down."""

import re

import pytest
from playwright.sync_api import expect

from tests.api.rig import Rig
from tests.heat.muggy import Town, muggy_city
from tests.web.town import find, visit
from vicinal.core.timing import Timing

MIDNIGHT = 495_240
"""An hourly window that begins a day in UTC."""
PLAN = """
time_zone = "UTC"
default_rules = false

[[rules]]
name = "muggy-nights"
kind = "heat_index"
threshold = 30
hours = "00:00-02:00"
daily = "lowest"
days = 2
advice = "<b>Drink</b> & rest.\\n<img src=x>"

[[rules]]
name = "noon"
kind = "temperature"
threshold = 25
hours = "12:00-13:00"
"""


@pytest.fixture
def town(tmp_path, clock):
    rig = Rig(tmp_path / "site", city=muggy_city(6), sensors_max=120, timing=Timing(3600, 360))
    (rig.site.path / "alerts.toml").write_text(PLAN)
    with rig:
        rig.stop("n3")
        rig.cut.add("n3")
        yield Town(rig, clock, MIDNIGHT)


def test_an_alert_has_its_days_and_the_citys_advice_as_text_and_a_value_has_its_category(page, town):
    town.publish(26, 40, 2)  # Over the threshold of the rule that is off.
    visit(page, town.rig)
    expect(page.locator("#answer h2")).to_have_text("No alerts known")
    town.publish(24, 40, 1)
    page.reload()
    expect(page.locator("#answer h2")).to_have_text("All clear")
    town.publish(33.7, 67, 47)
    page.reload()
    expect(page.locator("#answer h2")).to_have_text("2 districts on alert")
    expect(page.locator("#risk h3")).to_have_text(
        "muggy-nights over 30 °C, lowest hour, 00:00-02:00, 2 days in a row"
    )
    expect(page.locator("#risk .advice")).to_have_text("<b>Drink</b> & rest.\n<img src=x>")
    page.locator("#risk .line").first.click()
    expect(page.locator("#reading")).to_contain_text(
        re.compile("Drink.*Heat index.*44.4 °Cexact Danger", re.DOTALL)
    )
    expect(page.locator("#legend")).to_contain_text("32.2Extreme caution39.4Danger")
    expect(page.locator("img")).to_have_count(0)
    find(page, "50.004, 5.002")
    expect(page.locator("#reading")).to_contain_text(
        re.compile("Heat index44.4 °C Danger, may be Extreme danger.*95% bound")
    )
    find(page, "west")
    expect(page.locator("#reading")).to_contain_text(re.compile("^west.*Heat index, 60 min", re.DOTALL))
