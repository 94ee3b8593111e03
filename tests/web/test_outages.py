"""Outages, the past and a resident's spot, in a real browser, on two cells with a node down."""

import re

import pytest
from playwright.sync_api import expect

from tests.admin.editing import decide
from tests.api.rig import START_S, Rig, W
from tests.api.samples import WITHOUT_S9
from tests.outages.lists import ADDRESS
from tests.web.halves import FEEDER, NAMES, SIZES, SPOT, lose
from tests.web.town import Story, find, grid_city, visit
from vicinal.core.timing import time_text

CENTRE_OF_LABEL = """(text) => {
  const label = [...document.querySelectorAll(".label > div")].find((it) => it.textContent.includes(text));
  const box = label?.getBoundingClientRect();
  return box?.width && [box.x + box.width / 2, box.y + box.height / 2];
}"""
"""Finds and measures a label in one step, since every update of the page replaces it."""


@pytest.mark.parametrize("size", SIZES)
def test_the_first_screen_says_what_is_estimated_and_near_with_figures_on_one_line(page, town, size):
    page.set_viewport_size(SIZES[size])
    town.publish(silent=["g21"])
    visit(page, town.rig)
    expect(page.locator("#answer")).to_contain_text(
        "1 district near a threshold · 1 district estimated, with 94% heard"
    )
    estimate = page.locator("#estimated a")
    expect(estimate).to_contain_text(
        re.compile(rf"{NAMES['west']}≈ 12.0 µg/m³94% heard Moderate11\.\d to 12\.\d")
    )
    expect(estimate).to_be_in_viewport(ratio=1)
    heights = page.locator(".line > :nth-child(2), .estimate > :nth-child(even)").evaluate_all(
        "all => all.map(each => each.firstChild.getClientRects?.().length ?? 1)"
    )
    assert set(heights) == {1}
    assert page.evaluate("document.documentElement.scrollWidth") <= SIZES[size]["width"]


def test_an_outage_shows_its_order_of_repair_and_later_opens_at_its_own_time(page, town):
    town.publish(2)
    town.publish(5, silent=FEEDER[:2], deaf=FEEDER[2:])
    [outage] = town.rig.get("/v1/outages")["open"]
    visit(page, town.rig)
    expect(page.locator("#outages")).to_contain_text("feeder F2")
    page.get_by_role("link", name="3 gateways out").first.click()
    expect(page.locator(".repair a")).to_have_text([each["id"] for each in outage["gateways"]])
    expect(page.locator(".repair", has_text="g23")).to_contain_text(
        re.compile(f"hears nothing.*{re.escape(ADDRESS)}")
    )
    expect(page.locator("#evidence")).to_contain_text(f"Settles smoke in {NAMES['west']}")
    expect(page.locator("#map .rank")).to_have_count(3)
    expect(page.locator("img")).to_have_count(0)

    town.publish(4)
    for window in range(W + 2, W + 7):
        town.deliver_late(window)
    expect(page.locator("#recent")).to_contain_text("3 gateways out for 50 s")
    page.goto("about:blank")
    page.goto(outage["link"])
    expect(page).to_have_url(re.compile(f"time={time_text(START_S + 70)}"))
    expect(page.locator("#link")).to_contain_text("The past, as known then")
    expect(page.locator("#legend")).to_contain_text(re.compile("66 exact6 estimated.*3 silent gateways"))
    expect(page.locator("#answer h2")).to_have_text("1 district undecided")
    page.get_by_label("Known now").check()
    expect(page.locator("#legend")).to_contain_text("72 exact0 estimated")
    expect(page.locator("#answer h2")).to_have_text("All clear")
    expect(page.locator("#evidence")).to_contain_text("At its peak")
    expect(page.locator(".repair a")).to_have_text([each["id"] for each in outage["gateways"]])


def test_the_past_has_its_dark_districts_and_its_notices_of_suspects(page, town):
    town.publish(2)
    town.publish(8, silent=[f"g{x}{y}" for x in range(3) for y in range(6)], faulty=["s531"])
    town.publish(16)
    visit(page, town.rig)
    expect(page.locator("#answer h2")).to_have_text("All clear")
    page.goto(f"{town.rig.url('n1')}/#time={time_text(START_S + 100)}")
    expect(page.locator("#risk .line.dark")).to_contain_text(NAMES["west"])
    expect(page.locator("#risk .line.notice")).to_contain_text(NAMES["east"])
    expect(page.locator("#answer h2")).to_have_text("1 district dark")


def test_the_time_control_steps_and_stays_while_new_windows_come(page, town):
    town.publish(silent=FEEDER)
    town.publish(2)
    visit(page, town.rig, "#district=west")
    expect(page.locator("#link")).to_contain_text(":30")
    for second in (20, 10):
        page.get_by_label("Earlier window").click()
        expect(page).to_have_url(re.compile(f"time={time_text(START_S + second)}"))
    town.publish()
    expect(page.locator("#reading")).to_contain_text("83% heard")
    page.get_by_label("Time to show").fill("2020-01-01T12:00:05")
    expect(page.locator("#answer h2")).to_have_text("Nothing was published then")
    expect(page.locator("#districts a")).to_have_count(0)
    page.get_by_role("button", name="Back to live").click()
    expect(page.locator("#link")).to_contain_text(re.compile("^Live .*:40"))
    expect(page.get_by_label("Earlier window")).to_be_focused()


def test_a_resident_gets_a_spots_value_or_an_honest_unknown(page, town):
    town.publish()
    page.set_viewport_size(SIZES["phone"])
    page.context.grant_permissions(["geolocation"])
    page.context.set_geolocation({"latitude": 50.004, "longitude": 5.002})
    visit(page, town.rig)
    reading = page.locator("#reading")
    page.get_by_role("button", name="My location").click()
    expect(reading).to_contain_text(
        re.compile(f"50.004, 5.002 · {NAMES['west']}.*12.0 µg/m³ may be Unhealthy.*95% bound")
    )
    expect(page.locator(".figure")).to_be_in_viewport(ratio=1)
    find(page, "48,85° N 2,35° W")
    expect(reading).to_contain_text(re.compile("48.85, -2.35.*unknown No sensor with a value stands near"))
    find(page, "153, 6")
    expect(page.locator("#matches")).to_contain_text("latitude and then the longitude")
    page.keyboard.press("Escape")
    page.get_by_role("button", name="Whole city").click()
    page.locator("#map").click(position={"x": 187, "y": 60})
    expect(page).to_have_url(re.compile(r"point=50\.01\d+,5\.01"))


def test_part_of_a_name_finds_districts_places_and_addresses(page, town):
    town.publish()
    visit(page, town.rig)
    find(page, "sao joao")
    expect(page.locator("#reading h2")).to_have_text(NAMES["east"])
    find(page, "cafe street 43")
    page.locator("#evidence").get_by_role("link", name="s430 Temperature").click()
    expect(page.locator("#reading h2")).to_have_text("s430")
    expect(page.locator("#evidence")).to_contain_text("feederF4")
    page.get_by_label("PM2.5").check()
    find(page, "saint")
    expect(page.locator("#matches a")).to_have_count(2)
    page.locator("#matches a").last.click()
    expect(page.locator("#reading")).to_contain_text(re.compile("Saint Anne's School.*12.0 µg/m³"))
    expect(page.locator("#map .chosen")).to_be_visible()


def test_a_label_opens_its_district_and_a_dark_one_starts_with_its_value_and_chart(page, town):
    town.publish()
    town.publish(8, silent=[f"g{x}{y}" for x in (1, 2) for y in range(6)])
    visit(page, town.rig, "#district=east")
    expect(page.locator("#reading h2")).to_have_text(NAMES["east"])
    expect(page.locator("#outages a").first).to_be_visible()
    page.mouse.click(*page.wait_for_function(CENTRE_OF_LABEL, arg="Kevin").json_value())
    expect(page.locator("#reading h2")).to_have_text(NAMES["west"])
    expect(page.locator("#chart-note")).to_have_text("9 windows")
    tops = [
        page.locator(f"#detail {part}").first.bounding_box()["y"] for part in (".figure", "#chart", ".judged")
    ]
    assert tops == sorted(tops)


def test_the_rest_of_the_city_stays_live_while_one_cell_has_stopped(page, town):
    town.publish()
    visit(page, town.rig)
    expect(page.locator("#districts a")).to_have_count(2)
    town.clock.set(W + 5)
    town.fill(next(cell.id for cell in town.rig.site.newest.cells if "west" in cell.districts), W + 5)
    page.reload()
    expect(page.locator("#stale")).to_contain_text(f"{NAMES['east']}. The rest is live")
    expect(page.locator("#districts a")).to_have_text([NAMES["west"]])
    expect(page.locator("#answer")).to_contain_text("not an all-clear")


def test_streets_come_from_the_server_that_the_site_names_and_a_mistake_costs_only_them(page, town):
    town.publish()
    settings, tiles = town.rig.site.path / "map.toml", f"{town.rig.url('n2')}/tiles"
    settings.write_text(f'tiles = "{tiles}/{{z}}/{{x}}/{{y}}.png"\nattribution = "<b>Ours</b>"')
    with page.expect_request(f"{tiles}/**"):
        visit(page, town.rig)
    expect(page.locator("#credit")).to_have_text("<b>Ours</b>")
    settings.write_text('tiles = "https://tiles.example; script-src *"')
    page.reload()
    expect(page.locator("#legend")).to_contain_text("exact")
    assert "map.toml: tiles must be like" in town.rig.get("/v1/status")["warnings"][-1]


def test_an_open_outage_counts_only_the_gateways_that_are_still_out(page, town):
    town.publish(2)
    town.publish(5, silent=FEEDER)
    town.publish(silent=FEEDER[:1])
    [outage] = town.rig.get("/v1/outages")["open"]
    visit(page, town.rig)
    expect(page.locator("#outages")).to_contain_text("1 of 3 gateways out")
    page.get_by_role("link", name="1 of 3 gateways out").click()
    expect(page.locator("#map .rank")).to_have_text(["1"])
    town.publish()
    expect(page.locator("#outages")).to_contain_text("3 gateways back")
    page.goto(f"{town.rig.url('n1')}/#outage={outage['id']}&time={time_text(START_S + 10)}&known=now")
    expect(page.locator("#reading")).to_contain_text("It began later")


def test_a_page_that_is_opened_while_a_cell_is_lost_has_the_rest_of_the_map(page, town, monkeypatch):
    town.publish(silent=["g44"])
    lose(town, monkeypatch, "east")
    visit(page, town.rig, "#gateway=g44&at=50.006,5.01,14")
    expect(page.locator("#stale")).to_contain_text(f"{NAMES['east']}. The rest is live")
    expect(page.locator("#districts a")).to_have_text([NAMES["west"]])
    expect(page.locator("#reading h2")).to_have_text("g44 not known")
    expect(page.locator("#gateways")).to_contain_text("Not known")


def test_an_open_spot_gives_up_its_value_when_its_cell_is_lost(page, town, monkeypatch):
    town.publish()
    visit(page, town.rig, f"#{SPOT}")
    expect(page.locator("#reading")).to_contain_text("12.0 µg/m³")
    lose(town, monkeypatch, "west")
    town.publish()
    expect(page.locator("#reading")).to_contain_text("Not known just now")
    expect(page.locator("#detail")).not_to_contain_text("µg/m³")


def test_a_spot_has_its_districts_alert_live_and_as_known_then(page, tmp_path, clock):
    with Rig(tmp_path / "site", city=grid_city(6, 6, 36)) as rig:
        (story := Story(rig, clock)).publish(8, pm25={"d0": 3})
        visit(page, rig, "#point=50.002,5.003")
        expect(judged := page.locator("#reading .judged")).to_contain_text(re.compile("smoke.*Open"))
        story.publish(12)
        expect(judged).to_have_count(0)
        page.goto(f"{rig.url('n1')}/#point=50.002,5.003&time={time_text(START_S + 80)}")
        expect(judged).to_contain_text(re.compile("smoke.*Open"))


def test_part_of_a_gateways_id_finds_it(town):
    matches = town.rig.get("/map/find?id=g3")["matches"]
    assert [each["id"] for each in matches] == [f"g3{north}" for north in range(6)]


def test_a_label_that_many_sensors_share_finds_more_than_one(town):
    assert len(town.rig.get("/map/find?id=F2")["matches"]) > 1


def test_a_retired_sensor_is_found_at_a_time_when_it_existed(tmp_path):
    decide((rig := Rig(tmp_path / "site")).site, W + 1, WITHOUT_S9)
    with rig:
        rig.publish([W, W + 1])
        assert rig.get(f"/map/find?id=s9&at={START_S + 10}")["found"]
        assert not rig.get("/map/find?id=s9")["found"]
