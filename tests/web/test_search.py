"""A resident's search for an address."""

import csv
import re
from urllib.parse import urlencode

import pytest
from playwright.sync_api import expect

from tests.outages.lists import write_list
from tests.web.halves import halves
from tests.web.town import find, visit

ADDRESSES = {
    f"s0{north}{slot}": f"{110 + 6 * north + slot} Main Street" for north in range(3) for slot in range(6)
}
ADDRESSES |= {
    "s222": "12 Main Street",
    "s311": "11 Main Street",
    "s551": "11 Main Street",
    "s401": "3 O'Neill Row",
}


def with_addresses(path):
    rows = list(csv.DictReader(write_list(path).read_text().splitlines()))
    with path.open("w", newline="") as file:
        (writer := csv.DictWriter(file, list(rows[0]))).writeheader()
        writer.writerows(row | {"address": ADDRESSES.get(row["sensor_id"], "")} for row in rows)
    return path


@pytest.fixture
def town(tmp_path, clock):
    with halves(tmp_path, clock, sensor_list=with_addresses) as started:
        started.publish()
        yield started


def test_an_address_is_found_however_it_is_punctuated_and_whole_numbers_come_first(town):
    def found(text):
        answer = town.rig.get(f"/map/find?{urlencode({'id': text})}")
        return [each["id"] for each in answer["matches"]]

    assert [found(text)[0] for text in ("12 Main St.", "Main Street, 12")] == ["s222"] * 2
    assert found("3 O\u2019Neill Row") == found("oneill") == ["s401"]
    assert found("11 Main Street")[:2] == ["s311", "s551"]


def test_an_address_leads_to_the_kind_on_show_and_a_long_list_says_that_there_is_more(page, town):
    visit(page, town.rig)
    find(page, "main")
    expect(page.locator("#matches li")).to_have_count(13)
    expect(page.locator("#matches li").first).to_contain_text("PM2.5 sensor")
    expect(page.locator("#matches li").last).to_contain_text("There are more")
    find(page, "12 Main Street")
    first = page.locator("#matches li").first
    expect(first).to_have_text("12 Main Street PM2.5 at this spotor its Noise sensor s222")
    first.get_by_role("link").first.click()
    expect(page.locator("#reading")).to_contain_text(re.compile("This spot.*PM2.512.0 µg/m³"))
    page.locator("#evidence").get_by_role("link", name="s222 Noise").click()
    page.get_by_role("link", name="all kinds here").click()
    expect(page.locator("#evidence")).to_contain_text("PM2.512.0 µg/m³")
