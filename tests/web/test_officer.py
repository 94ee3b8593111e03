"""A duty officer's questions, in a real browser: is anywhere over, how sure are we, and why."""

import re

import pytest
from playwright.sync_api import expect

from tests.api.rig import DARK, Rig, W
from tests.web.town import Story, find, grid_city, pixels, visit

HOT = {f"d{i}": 2.5 for i in range(3, 12)}


@pytest.fixture
def rig(tmp_path, clock):
    """Sixteen districts of two gateways."""
    with Rig(tmp_path / "site", city=grid_city(16, 8, 16)) as started:
        yield started


@pytest.fixture
def story(rig, clock):
    return Story(rig, clock)


def test_a_district_goes_from_undecided_to_an_alert_and_into_the_recent_past(page, rig, story):
    story.publish()
    visit(page, rig)
    answer, top = page.locator("#answer h2"), page.locator("#risk .line").first
    expect(answer).to_have_text("All clear")
    story.publish(silent=[DARK], pm25={"d0": 0.5})
    expect(answer).to_have_text("1 district undecided")
    expect(top).to_have_text(re.compile(r"d0 undecided12\.\d \(11\.\d to 13\.\d\)"))
    band, threshold = (top.locator(part).bounding_box() for part in (".band", ".threshold"))
    assert band["x"] < threshold["x"] < band["x"] + band["width"]
    story.publish(silent=[DARK], pm25={"d0": 1.7})
    expect(answer).to_have_text("1 district under a warning")
    story.publish(pm25={"d0": 2})
    expect(top).to_contain_text("d0 pending")
    story.publish(3, pm25={"d0": 2, "s1": 900})
    expect(answer).to_have_text("1 district on alert")
    expect(page).to_have_title("Alert – Vicinal")
    top.click()
    judged = page.locator("#reading .judged").first
    for fact in ("smoke alert", "95% bound", "Chance over", "Heard", "Suspectss1", "With them", "Opensince"):
        expect(judged).to_contain_text(fact)
    expect(page.locator("#key")).to_contain_text(re.compile(r"smoke 12\.8$"))
    story.publish()
    expect(top).to_contain_text("d0 clearing")
    story.publish(12)
    expect(answer).to_have_text("All clear")
    expect(page.locator("#recent")).to_contain_text("d0 smoke alert cleared")


def test_a_correction_of_a_cold_spell_says_which_side_it_was_on(page, rig, story):
    story.publish()
    record = {"type": "correction", "rule": "cold", "district": "d3", "now": "over", "summary": ""}
    record |= dict.fromkeys(("issued", "start", "end"), "2023-11-15T00:00:00Z")
    record["terms"] = {"kind": "temperature", "below": True}
    page.route("**/v1/alerts?state=past*", lambda route: route.fulfill(json={"past": [record]}))
    visit(page, rig)
    expect(page.locator("#recent li")).to_have_text(re.compile("d3 cold corrected: .* was under$"))


def test_hazards_come_before_dark_districts_and_labels_say_what_for(page, rig, story):
    story.publish(8, silent=range(24, 32), temperature=HOT)
    visit(page, rig)
    expect(page.locator("#answer h2")).to_have_text("9 districts on alert")
    expect(page.locator("#risk h3").first).to_contain_text("heat over 22 °C")
    expect(page.locator("#risk .line.alert")).to_have_count(9)
    expect(page.locator("#risk .line.dark")).to_have_count(4)
    expect(page.get_by_label("PM2.5")).to_be_checked()
    expect(page.locator(".label .alert").first).to_have_text(re.compile(r"▲ d\d+ heat22\.50 °C"))
    expect(page.locator("#answer")).to_contain_text("what to repair first")
    last = page.locator("#risk .line.dark").last
    last.focus()
    scrolled = page.locator("aside").evaluate("aside => aside.scrollTop")
    story.publish(silent=range(24, 32), temperature=HOT | {"d3": 2.75})
    expect(page.locator("#risk")).to_contain_text("22.75")
    expect(last).to_be_focused()
    assert page.locator("aside").evaluate("aside => aside.scrollTop") == scrolled


def test_every_silent_gateway_and_suspect_can_be_listed_and_a_gateway_has_a_panel(page, rig, story):
    story.publish()
    story.publish(6, silent=range(14), pm25={f"s{i}": 900 for i in (130, 139, 166, 175, 193, 220, 232, 253)})
    visit(page, rig)
    for panel, count in (("#gateways", 14), ("#suspects", 8)):
        page.locator(panel).get_by_role("button", name=f"Show all {count}").click()
        expect(page.locator(f"{panel} a")).to_have_count(count)
    page.locator("#gateways").get_by_role("link", name="g0", exact=True).click()
    for fact in ("g0 silent", "for 60 s", "A backlog of 12 reports", "its clock is wrong"):
        expect(page.locator("#reading")).to_contain_text(fact)
    expect(page.locator("#evidence a")).to_have_count(8)
    expect(page.locator("#map .chosen")).to_be_visible()
    page.locator("#suspects a").first.click()
    expect(page.locator("#reading")).to_contain_text(
        re.compile("Suspect since .* far from all its neighbours")
    )


def test_find_forgives_case_and_spaces(page, rig, story):
    story.publish()
    visit(page, rig)
    for typed, title in (("g17 ", "g17 reporting"), ("D5", "d5"), (" S200", "s200")):
        find(page, typed)
        expect(page.locator("#reading h2")).to_have_text(title)
    expect(page.get_by_label("Noise")).to_be_checked()
    expect(page.locator("#map .chosen")).to_be_in_viewport()
    page.get_by_label("Temperature").check()
    expect(page.locator("#map .chosen")).to_have_count(0)
    expect(page.locator("#detail")).to_be_hidden()


def test_a_gateways_panel_asks_again_if_no_node_gave_its_status(page, rig, story):
    story.publish(silent=[0])
    page.route("**/v1/status*", lambda route: route.abort())
    visit(page, rig, "#gateway=g0")
    expect(page.locator("#reading")).to_contain_text("No node has told of its backlog")
    page.unroute_all()
    expect(page.locator("#reading")).to_contain_text("A backlog of 12 reports")


def test_the_keyboard_reaches_a_dark_sensor_and_its_chart_and_comes_back(page, rig, story):
    def tab_to(target):
        expect(target).to_be_visible()
        for _ in range(100):
            if target.evaluate("target => target === document.activeElement"):
                return
            page.keyboard.press("Tab")
        pytest.fail("the Tab key never reaches it")

    story.publish(3, silent=[DARK])
    visit(page, rig)
    for target in (page.locator("#gateways a"), page.locator("#evidence a", has_text="s10")):
        tab_to(target)
        page.keyboard.press("Enter")
    expect(page.locator("#reading h2")).to_have_text("s10")
    expect(page.locator("#chart-note")).to_have_text("3 windows")
    tab_to(page.locator("#chart"))
    page.keyboard.press("ArrowLeft")
    expect(page.locator("#chart-note")).to_contain_text(
        re.compile(r":30: 12\.0 \(10\.0 to 14\.0\), version 1")
    )
    page.keyboard.press("ArrowLeft")
    expect(page.locator("#chart-note")).to_contain_text(":20: 12.0")
    page.keyboard.press("Escape")
    expect(page.locator("#detail")).to_be_hidden()
    expect(page.locator("#gateways a")).to_be_focused()


def test_a_phone_shows_the_answer_at_once_and_a_choice_in_view(page, rig, story):
    page.set_viewport_size({"width": 375, "height": 667})
    story.publish(silent=[DARK], pm25={"d0": 1.7})
    visit(page, rig)
    expect(page.locator("#answer h2")).to_be_in_viewport(ratio=1)
    expect(page.locator("#risk .line").first).to_contain_text(" to ")
    expect(page.locator("#risk .line").first).to_be_in_viewport(ratio=1)
    page.locator("#districts a").last.click()
    expect(page.locator(".figure")).to_be_in_viewport(ratio=1)
    assert page.evaluate("document.documentElement.scrollWidth") <= 375


def test_an_alerts_link_opens_its_district_and_a_reload_keeps_the_view(page, rig, story):
    story.publish(4, temperature={"d7": 2.5})
    [alert] = rig.get("/v1/alerts")["open"]
    page.goto(alert["link"])
    expect(page.locator("#reading")).to_contain_text("d7heat alert")
    expect(page.get_by_label("Temperature")).to_be_checked()
    page.get_by_label("Status").check()
    page.get_by_label("60 min").check()
    page.get_by_label("Zoom in").click()
    expect(page).to_have_url(re.compile("district=d7.*mode=status&span=long&at="))
    expect(page.locator("#legend")).to_contain_text("256 exact")
    address, scale = page.url, page.inner_text(".leaflet-control-scale")
    page.reload()
    expect(page.locator("#chart-note")).to_have_text("4 windows")
    expect(page.locator(".leaflet-control-scale")).to_have_text(scale)
    expect(page.locator("#legend")).to_contain_text("256 exact")
    assert page.url == address
    zoomed = pixels(page, ".leaflet-dots-pane canvas")
    page.get_by_role("button", name="Whole city").click()
    expect(page).not_to_have_url(re.compile("at="))
    assert pixels(page, ".leaflet-dots-pane canvas") != zoomed


def test_a_new_sites_day_has_its_hours_and_says_why_it_is_empty(page, rig, clock):
    rig.publish(W)
    visit(page, rig, "#district=d0&span=day")
    expect(page.locator("#chart-note")).to_contain_text("No hour has enough readings yet")
