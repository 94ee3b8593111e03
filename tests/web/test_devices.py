"""Devices on hubs, in a real browser."""

import re

from playwright.sync_api import expect

from tests.outages.hubbed import groups_in, hubbed_town  # noqa: F401
from tests.web.town import visit
from vicinal.web import data


def test_an_outage_of_devices_and_a_device_are_shown_with_no_gateway(page, hubbed_town):  # noqa: F811
    town = hubbed_town
    town.publish(2)
    town.publish(5, deaf=groups_in(town.rig, "west"))
    visit(page, town.rig)
    page.get_by_role("link", name="38 devices silent").click()
    expect(page.locator("#evidence")).to_contain_text("west 38 devices silent")
    expect(page.locator("#gateways")).to_contain_text("No silent gateways")
    assert "group-" not in page.content()
    visit(page, town.rig, "#sensor=dev0&kind=pm25")
    expect(page.locator("#reading")).to_contain_text("west · all kinds here")
    expect(page.locator("#evidence")).to_contain_text("Estimated from")
    assert "group-" not in page.content()


def test_a_silent_device_is_reached_from_its_district_and_says_how_long_it_has_been_silent(page, hubbed_town):  # noqa: F811
    town = hubbed_town
    town.publish(2)
    town.publish(5, deaf=groups_in(town.rig, "isle"))
    visit(page, town.rig, "#district=isle&kind=pm25")
    expect(page.locator("#evidence")).to_contain_text("20 devices with readings missing")
    page.locator("#evidence").get_by_role("link", name="dev166").press("Enter")
    expect(page.locator("#reading")).to_contain_text(
        re.compile(r"No reading since .*, for 50 s.*This area is dark")
    )


def test_devices_that_are_not_yet_due_do_not_count_as_heard(page, hubbed_town, monkeypatch):  # noqa: F811
    monkeypatch.setattr(data, "due_shares", lambda *_: {("isle", "pm25"): 0.25})
    hubbed_town.publish(2)
    hubbed_town.publish(2, deaf=groups_in(hubbed_town.rig, "isle"))
    visit(page, hubbed_town.rig, "#district=isle&kind=pm25")
    for panel in "#reading", "#estimated":
        expect(page.locator(panel)).to_contain_text("0% heard, 75% overdue")


def test_an_outage_that_is_back_does_not_give_its_start_as_the_time_of_return(page, hubbed_town):  # noqa: F811
    hubbed_town.publish(2)
    hubbed_town.publish(5, deaf=groups_in(hubbed_town.rig, "isle"))
    hubbed_town.publish(1)
    visit(page, hubbed_town.rig)
    expect(page.locator("#outages")).to_contain_text("devices back after falling silent at")


def test_a_link_to_a_past_outage_opens_at_its_peak_and_a_part_of_an_id_finds_devices(page, hubbed_town):  # noqa: F811
    town = hubbed_town
    town.publish(2)
    town.publish(5, deaf=groups_in(town.rig, "isle"))
    town.unheard = ["dev166"]
    town.publish(3)
    town.unheard = ()
    town.publish(20)
    (outage,) = town.rig.get("/v1/outages")["past"]
    visit(page, town.rig, f"#outage={outage['id']}")
    expect(page.locator("#reading h2")).to_have_text("20 devices silent open")
    page.locator("#find input").fill("ev18")
    page.locator("#find input").press("Enter")
    expect(page.locator("#matches")).to_contain_text("dev185 PM2.5 sensor")
