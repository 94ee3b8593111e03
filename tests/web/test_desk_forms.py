"""The desk's forms, in a real browser."""

from contextlib import closing

import pytest
from playwright.sync_api import expect

from tests.api.rig import Rig
from tests.desk.office import Provider, new_bundle, open_desk, serving, write_desk_settings


@pytest.fixture
def office(page, tmp_path):
    """The desk and its address. The page is signed on."""
    with Rig(tmp_path / "site") as rig, closing(Provider()) as provider:
        rig.publish(range(3))
        write_desk_settings(rig.site.path, tmp_path / "store", provider.url)
        desk = open_desk(new_bundle(rig.site.path, tmp_path), rig.client())
        page.set_extra_http_headers({"Authorization": f"Bearer {provider.token()}"})
        with serving(desk) as url:
            yield desk, url


def send(page, **fields):
    for name, text in fields.items():
        page.locator(f"#{name}").fill(text)
    page.get_by_role("button", name="Send").click()


def test_a_form_that_is_sent_again_after_back_makes_one_request_unless_it_has_changed(page, office):
    desk, url = office
    page.goto(f"{url}/mute?sensor_id=s10")
    for hours, entries in ("2", 1), ("2", 1), ("3", 2), ("3", 2):
        send(page, hours=hours, reason="A nest")
        expect(page.locator("#state")).to_be_visible()
        assert len(desk.entries()) == entries
        page.go_back()
    page.goto(f"{url}/mute?sensor_id=s10")
    send(page, hours="2", reason="A nest")
    expect(page.locator("#state")).to_be_visible()
    assert len(desk.entries()) == 3


def test_a_mistake_is_named_in_the_forms_own_words_and_makes_no_district(page, office):
    desk, url = office
    page.goto(f"{url}/mute?sensor_id=s10")
    send(page, reason="A nest")
    expect(page.get_by_role("alert")).to_contain_text("fill in Hours")
    page.goto(f"{url}/amend?sensor_id=s10&action=rescale&reason=Drift")
    send(page, **{"from": "2026-03-01T12:00", "to": "2026-03-01T10:00", "gain": ".8"})
    expect(page.get_by_role("alert")).to_have_text("To must be later than From")
    page.goto(f"{url}/device?sensor_id=s10&reason=Moved")
    send(page, district_id="Old Town")
    expect(page.get_by_role("alert")).to_contain_text("no district is called 'Old Town'")
    assert not desk.entries()
    send(page, district_id="D/1")
    expect(page.locator("#state")).to_be_visible()
    assert [each.act.rows[0].cells["district_id"] for each in desk.entries()] == ["d/1"]
