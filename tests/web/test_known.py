"""In a real browser, "Known then" has only what was published then, and "Known now" no old figure."""

import re

import pytest
from playwright.sync_api import expect

from tests.api.rig import START_S, W
from tests.web.halves import FEEDER, NAMES, SCHOOL, SPOT, WEST, Vague, halves, rule
from tests.web.town import pixels, reopen, visit
from vicinal.core.timing import time_text

LISTS = {
    "#answer": "undecided.*suspect sensors alone.*83% heard.*1 outage",
    "#risk": f"{SCHOOL} undecided.*West undecided.*notice.*since",
    "#further": "^$",
    "#estimated": "83% heard",
    "#outages": "feeder F2.*Repair first:g2",
    "#districts": "exact100%.*83%",
    "#gateways": "3 silent gatewaysg21g22g23",
    "#suspects": "2 suspect sensors.*s211silent",
    "#legend": "exact.*estimated.*1 suspect1 place3 silent gateways",
    "#recent": "^$",
    "#calm": "^$",
    "#map .leaflet-marker-pane": "smoke",
}
CHOICES = {
    "district=west": "83% heard.*7 windows.*Suspectss211",
    "district=east": f"7 windows.*Suspectss531.*at {SCHOOL}",
    "sensor=s221": "g22.*7 windows.*feederF2.*Estimated from 4 sensors",
    "sensor=s211": "Suspect since.*7 windows.*feederF2",
    "sensor=s531": "Suspect since.*7 windows.*feederF5",
    "gateway=g22": "order of repair.*6 estimated",
    SPOT: "cannot be called safe.*95% bound.*smoke undecided",
    f"place={SCHOOL}": "95% bound.*school.*7 windows",
}
LIVE_ONLY = re.compile(r"No backlog is known\.|Check for silence and drift")


def at(second, known="then"):
    return f"time={time_text(START_S + second)}&known={known}"


def dots_on(page):
    """The sensors as they are drawn. The past's controls take room, so the map is given one size first."""
    page.locator("#map").evaluate("map => Object.assign(map.style, { flex: 'none', height: '400px' })")
    expect(page.locator(".leaflet-dots-pane canvas")).to_have_css("height", "400px")
    page.get_by_role("button", name="Whole city").click()
    page.evaluate("new Promise((drawn) => requestAnimationFrame(() => requestAnimationFrame(drawn)))")
    return pixels(page, ".leaflet-dots-pane canvas")


def test_known_then_has_every_panel_as_it_was_live_though_late_data_brings_a_suspect(page, tmp_path, clock):
    rules = rule("smoke", 12.1), rule("school", 12.1, places=[SCHOOL])
    with halves(tmp_path, clock, *rules) as town:
        town.publish(2, faulty=["s211"])
        town.publish(5, silent=FEEDER, faulty=["s531"])
        [outage] = town.rig.get("/v1/outages")["open"]
        choices = CHOICES | {f"outage={outage['id']}": "3 gateways out open.*Order of repair"}
        visit(page, town.rig, "#district=west")
        for panel, sign in LISTS.items():
            expect(page.locator(panel)).to_contain_text(re.compile(sign))
        lists = {panel: page.locator(panel).text_content() for panel in LISTS}
        dots, panels = dots_on(page), {}
        for choice, sign in choices.items():
            page.goto(f"{town.rig.url('n1')}/#{choice}")
            expect(page.locator("#detail")).to_contain_text(re.compile(sign, re.DOTALL))
            panels[choice] = LIVE_ONLY.sub("", page.locator("#detail").text_content())

        town.publish(4)
        for window in range(W + 2, W + 7):
            town.deliver_late(window, faulty=["s221"])
        reopen(page, town.rig, f"#district=west&{at(70, 'now')}")
        expect(page.locator("#suspects")).to_contain_text("s221912.0")
        page.get_by_label("Known then").check()
        for panel, text in lists.items():
            expect(page.locator(panel)).to_have_text(text)
        assert dots_on(page) == dots
        for choice, text in panels.items():
            page.goto(f"{town.rig.url('n1')}/#{choice}&{at(70)}")
            expect(page.locator("#detail")).to_have_text(text)


def test_known_then_has_no_outage_that_was_yet_to_begin(page, town):
    town.publish(2)
    town.publish(5, silent=FEEDER)
    town.publish(5)
    [outage] = town.rig.get("/v1/outages")["past"]
    visit(page, town.rig, f"#outage={outage['id']}&{at(10)}")
    expect(page.locator("#reading")).to_have_text("OutageNo such outage was known at that time.")
    expect(page.locator("#evidence a, #map .rank")).to_have_count(0)
    page.get_by_label("Known now").check()
    expect(page.locator("#reading")).to_contain_text("3 gateways out ended")


def test_known_then_has_only_the_open_alerts_in_a_window_that_was_published_later(page, tmp_path, clock):
    with halves(tmp_path, clock, rule("smoke", 11)) as town:
        town.publish(8)
        town.window += 40
        town.publish(2)
        for cell in town.cells:
            town.fill(cell, W + 45)
        reopen(page, town.rig, f"#gateway=g22&{at(460)}")
        expect(page.locator("#answer h2")).to_have_text("2 districts on alert")
        expect(page.locator("#answer")).to_contain_text("No fresh verdict for 2 districts")
        expect(page.locator("#stale")).to_contain_text("Nothing was known then of 2 districts")
        expect(page.locator("#reading h2")).to_have_text("g22 not known")
        expect(page.locator("#districts a")).to_have_count(0)
        for choice in ("district=west", "sensor=s221", SPOT, f"place={SCHOOL}"):
            reopen(page, town.rig, f"#{choice}&{at(460)}")
            expect(page.locator("#reading")).to_contain_text("Nothing was published for it at that time")
        page.get_by_label("Known now").check()
        expect(page.locator("#districts a")).to_have_count(2)
        expect(page.locator("#answer h2")).to_have_text("2 districts on alert")


def miss(town, windows, **faults):
    """The nodes return, and fill in the windows that they missed before they publish a live one."""
    for cell in town.cells.values():
        cell.publisher.outages.published = town.window + windows
    town.publish(windows, **faults)


def test_known_then_has_no_alert_from_missed_windows_that_were_filled_in_first(page, tmp_path, clock):
    with halves(tmp_path, clock, rule("smoke", 11)) as town:
        town.publish()
        miss(town, 6)
        town.publish()
        reopen(page, town.rig, f"#{at(60)}")
        expect(page.locator("#answer")).to_contain_text("No fresh verdict for 2 districts")
        expect(page.locator("#answer h2")).not_to_contain_text("on alert")
        page.get_by_label("Known now").check()
        expect(page.locator("#answer")).not_to_contain_text("No fresh verdict")


def test_known_now_keeps_an_open_alert_that_late_data_bears_out(page, tmp_path, clock):
    with halves(tmp_path, clock, rule("smoke", 11), estimator=Vague) as town:
        town.publish(6)
        town.publish(2, silent=WEST)
        town.publish()
        town.deliver_late(W + 7)
        visit(page, town.rig, f"#district=west&{at(80, 'now')}")
        expect(page.locator("#detail .judged")).to_contain_text("It was undecided at the time")
        expect(page.locator("#answer h2")).to_have_text("2 districts on alert")


@pytest.mark.parametrize("choice", ["district=west", "sensor=s221", f"place={SCHOOL}"])
def test_known_then_charts_no_window_that_was_published_later(page, town, choice):
    town.publish(2)
    town.window += 3
    town.publish(2)
    for cell in town.cells:
        for window in range(W + 2, W + 5):
            town.fill(cell, window)
    visit(page, town.rig, f"#{choice}&{at(60)}")
    expect(page.locator("#chart-note")).to_have_text("3 windows, without 3 published later")
    page.get_by_label("Known now").check()
    expect(page.locator("#chart-note")).to_have_text("6 windows")


def test_known_now_gives_a_verdict_that_stands_its_new_figures(page, tmp_path, clock):
    with halves(tmp_path, clock, rule("smoke", 12.05, average_s=60)) as town:
        town.publish(2)
        town.publish(6, silent=FEEDER)
        town.publish()
        town.deliver_late(W + 7)
        visit(page, town.rig, f"#district=west&{at(80)}")
        expect(judged := page.locator("#detail .judged")).to_contain_text(re.compile("undecided.*Heard83%"))
        page.get_by_label("Known now").check()
        expect(page.locator("#reading")).to_contain_text("100% heard")
        expect(judged).to_contain_text(re.compile("undecided.*Heard86%.*These figures include late data"))
        town.deliver_late(W + 6)
        expect(judged).to_contain_text("Heard89%")


def test_known_now_marks_what_late_data_does_not_revise(page, town):
    town.publish(2)
    town.publish(8, silent=[f"g{x}{y}" for x in range(3) for y in range(6)])
    for window in range(W + 2, W + 10):
        town.deliver_late(window)
    town.publish()
    visit(page, town.rig, f"#place={SCHOOL}&{at(100, 'now')}")
    expect(page.locator("#answer h2")).to_have_text("1 district dark at the time")
    expect(page.locator("#risk .line.dark")).to_contain_text(f"{NAMES['west']} dark at the time")
    expect(page.locator("#reading")).to_contain_text("This is the estimate of the time")


def test_known_then_charts_no_hour_that_had_yet_to_end(page, town):
    town.publish(3)
    visit(page, town.rig, f"#district=west&span=day&{at(10)}")
    expect(page.locator("#chart-note")).to_contain_text("0 hours")


@pytest.mark.parametrize("choice", ["district=west", SPOT])
def test_a_time_before_the_site_began_is_refused_in_words(page, town, choice):
    town.publish()
    reopen(page, town.rig, f"#{choice}&time=2020-01-01T00:00:00Z")
    expect(page.locator("#reading p")).to_have_text("Nothing was published for it at that time.")
