"""A reassuring word or colour needs the whole bound to support it, and each figure says what it is of."""

import re

import pytest
from playwright.sync_api import expect

from tests.api.rig import REMOTE, START_S, Rig
from tests.web.halves import EAST, FEEDER, SCHOOL, SIZES, SPOT, WEST, Vague, halves, lose, rule
from tests.web.town import Story, grid_city, visit
from vicinal.core.settings.rules import Rule
from vicinal.core.timing import time_text

GREY = 167, 173, 181
CANVAS_COLOURS = """canvas => {
  const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height), found = new Set();
  for (let i = 0; i < data.length; i += 4) if (data[i + 3] === 255) found.add(data.slice(i, i + 3).join());
  return [...found].map((each) => each.split(",").map(Number));
}"""


@pytest.fixture
def vague(tmp_path, clock):
    rules = rule("smoke", 55.5), rule("school", 55.5, places=[SCHOOL])
    with halves(tmp_path, clock, *rules, estimator=Vague) as town:
        town.publish()
        yield town


def test_nothing_in_a_dark_area_is_called_good_or_drawn_green(page, vague):
    vague.publish(8, silent=WEST + EAST[:-1])
    page.set_viewport_size(SIZES["phone"])
    for choice in (SPOT, f"place={SCHOOL}", "district=west", "sensor=s221"):
        visit(page, vague.rig, f"#{choice}")
        category = page.locator("#reading .category").first
        expect(category).to_have_text(re.compile("^may be (Hazardous|Very unhealthy)$"))
        expect(category.locator("i")).to_have_css("background-color", f"rgb{GREY}")
        expect(page.locator("#reading")).to_contain_text(re.compile(r"95% bound 0\.0 to \d{3}"))
        if choice.startswith(("point", "place")):
            expect(caution := page.locator("#reading .caution")).to_have_text(
                re.compile("This area is dark.*cannot be called safe")
            )
            expect(caution).to_be_in_viewport(ratio=1)
            expect(page.locator("#reading")).to_contain_text("smoke undecided")
    expect(page.locator("aside")).not_to_contain_text("Good")
    page.get_by_role("button", name="Whole city").click()
    expect(page.locator(".leaflet-overlay-pane path[fill='#a7adb5']")).to_have_count(2)
    colours = page.locator(".leaflet-dots-pane canvas").evaluate(CANVAS_COLOURS)
    assert list(GREY) in colours


@pytest.mark.parametrize(
    ("kind", "result", "words", "colour"),
    [
        ("pm25", (1, 0, 8), "Good", "own"),
        ("pm25", (8, 7, 10), "may be Moderate", "high"),
        ("pm25", (10, 3, 11), "Moderate", "own"),
        ("pm25", (20, 3, 60), "may be Unhealthy", "doubt"),
        ("pm25", (60, 3, 400), "Unhealthy, may be Hazardous", "own"),
        ("temperature", (15, -8, 18), "may be Freezing", "doubt"),
        ("temperature", (15, 5, 25), "Cold to Warm", "own"),
    ],
)
def test_words_and_colours_go_by_the_worst_that_the_bound_reaches(
    page, tmp_path, clock, kind, result, words, colour
):
    with halves(tmp_path, clock, rule("smoke", 55.5), rule("frost", -5, "temperature", below=True)) as town:
        town.publish()
        visit(page, town.rig)
        found = page.evaluate(
            """async ([kind, [mean, lo, hi]]) => {
              const { scale } = (await import("./map/files/text.js")).KINDS.get(kind);
              const high = scale.band(hi).colours[0];
              const colours = { own: scale.colour({ mean }), high, doubt: "#a7adb5" };
              return [scale.words({ mean, lo, hi }), scale.colour({ mean, lo, hi }), colours];
            }""",
            [kind, result],
        )
        assert found[:2] == [words, found[2][colour]]


def test_the_headline_gives_no_all_clear_while_a_district_is_unknown(page, tmp_path, clock, monkeypatch):
    monkeypatch.setattr(Story, "RULES", (Rule("smoke", "pm25", 55.5, average_s=300),))
    with Rig(tmp_path / "site", city=grid_city(6, 6, 12)) as rig:
        (story := Story(rig, clock)).publish(31)
        visit(page, rig)
        expect(page.locator("#answer h2")).to_have_text("All clear")
        story.publish(silent=[REMOTE])
        assert rig.get("/v1/alerts")["clear"]
        expect(page.locator("#answer h2")).to_have_text("1 district unknown")


def test_a_places_rule_is_the_places_and_not_its_districts(page, tmp_path, clock):
    with halves(tmp_path, clock, rule("school", 0.5, places=[SCHOOL])) as town:
        town.publish(8)
        visit(page, town.rig, "#district=east")
        expect(page.locator("#answer h2")).to_have_text("1 place on alert")
        expect(page.locator(".label .alert")).to_have_text(f"▲ {SCHOOL} school≈ 12.0 µg/m³")
        expect(page.locator("#reading .judged")).to_contain_text(f"school at {SCHOOL} alert")
        expect(line := page.locator("#risk .line")).to_contain_text(f"{SCHOOL} alert")
        line.click()
        expect(page.locator("#reading h2")).to_have_text(SCHOOL)
        expect(page.locator("#reading .judged")).to_contain_text("school alert")
        expect(page.locator("#key")).to_contain_text("school 0.5")


def test_an_open_outage_stays_greyed_while_its_cell_cannot_be_read(page, town):
    town.publish(2)
    town.publish(5, silent=FEEDER)
    visit(page, town.rig)
    expect(page.locator("#outages li")).to_contain_text("3 gateways out")
    page.route(
        "**/v1/outages?*", lambda route: route.fulfill(json={"open": [], "past": [], "unavailable": ["west"]})
    )
    town.publish(silent=FEEDER)
    expect(page.locator("#outages")).to_contain_text("The outages of 1 district cannot be read just now")
    expect(page.locator("#outages .unconfirmed")).to_contain_text("3 gateways out as last seen")
    page.unroute_all()
    town.publish(silent=FEEDER)
    expect(page.locator("#outages .problem, #outages .unconfirmed")).to_have_count(0)


def test_a_page_that_is_opened_while_a_cell_is_lost_says_that_its_outages_cannot_be_read(
    page, town, monkeypatch
):
    town.publish(7, silent=FEEDER)
    lose(town, monkeypatch, "west")
    visit(page, town.rig)
    expect(page.locator("#outages")).to_contain_text("The outages of 1 district cannot be read just now")


def test_labels_say_which_average_they_give(page, tmp_path, clock):
    with halves(tmp_path, clock, rule("smoke", 11, average_s=60, districts=["west"])) as town:
        town.publish(12)
        visit(page, town.rig)
        expect(page.locator(".label .alert")).to_contain_text("12.0 µg/m³60 s average")
        expect(page.locator("#legend")).to_contain_text("PM2.5, µg/m³10 s average")


def test_a_threshold_is_drawn_whenever_the_axis_holds_it_even_if_the_verdicts_come_last(
    page, tmp_path, clock
):
    with halves(tmp_path, clock, rule("smoke", 13), rule("dense", 20), rule("far", 900)) as town:
        town.publish(3)
        held = []
        page.route(re.compile(r"/verdicts\?"), lambda route: held.append(route))
        visit(page, town.rig, f"#district=west&time={time_text(START_S + 20)}")
        expect(page.locator("#chart-note")).to_have_text("2 windows")
        page.wait_for_timeout(1500)  # For the panel's last reload.
        page.unroute_all()
        expect(page.locator("#key")).to_contain_text("smoke 13dense 20far 900, off the chart")


def test_an_alert_and_undecided_rules_leave_the_estimated_districts_on_the_first_screen(
    page, tmp_path, clock
):
    undecided = (rule(f"smoke{each}", 12.1, warn=False) for each in range(6))
    with halves(tmp_path, clock, rule("heat", 15, "temperature"), *undecided) as town:
        town.publish(8, silent=[*FEEDER, "g41", "g42"])
        page.set_viewport_size(SIZES["desktop"])
        visit(page, town.rig)
        expect(page.locator("#answer h2")).to_have_text("2 districts on alert")
        expect(page.locator("#estimated a").last).to_be_in_viewport(ratio=1)
        expect(page.locator("aside .line.undecided")).to_have_count(6)
        page.set_viewport_size(SIZES["phone"])
        page.reload()
        expect(page.locator("#risk .line.alert")).to_have_count(2)
        assert page.locator("#map").bounding_box()["y"] < 1.1 * SIZES["phone"]["height"]


def test_a_phones_sheet_leaves_the_tapped_spot_in_view(page, town):
    town.publish()
    page.set_viewport_size(SIZES["phone"])
    visit(page, town.rig)
    page.locator("#map").click(position={"x": 187, "y": 290})
    expect(page.locator("#detail .figure")).to_be_visible()
    expect(page.locator("#map .chosen")).to_be_in_viewport(ratio=1)
    ring, sheet = page.evaluate(
        "['#map .chosen', '#detail'].map((each) => document.querySelector(each).getBoundingClientRect())"
    )
    assert ring["bottom"] < sheet["top"]


def test_a_refused_location_asks_for_no_click_on_a_map_without_streets(page, town):
    town.publish()
    visit(page, town.rig)
    page.evaluate("() => { navigator.geolocation.getCurrentPosition = (_, refuse) => refuse() }")
    page.get_by_role("button", name="My location").click()
    expect(page.locator("#matches")).to_have_text(
        re.compile(r"Search for an address, a district or coordinates\.$")
    )
