"""Devices on hubs, in a real browser."""

from playwright.sync_api import expect

from tests.outages.hubbed import groups_in, hubbed_town  # noqa: F401
from tests.web.town import visit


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
