"""The page never shows an old value as live, or a doubtful district as safe."""

import contextlib
import re

import pytest
from playwright.sync_api import Error, expect

from tests.api.rig import DARK, Rig, W
from tests.web.town import Story, find, grid_city, visit
from vicinal.core.sensors.city import City
from vicinal.core.settings.rules import Rule
from vicinal.site.cells import edited_cells
from vicinal.site.list_edit import ListEdit
from vicinal.site.plan import Contents, Header, write_configuration
from vicinal.site.site import Site

SMOKE = {"average_s": 10, "duration_s": 30, "clear_s": 30}


@pytest.fixture
def rig(tmp_path, clock):
    """Three districts of two gateways."""
    with Rig(tmp_path / "site", city=grid_city(6, 6, 12)) as started:
        yield started


def edit_verdicts(page, change):
    def edited(route):
        with contextlib.suppress(Error):  # At the test's end the nodes stop before the page does.
            body = route.fetch().json()
            body["verdicts"] = [each | change(each) for each in body["verdicts"]]
            route.fulfill(json=body)

    page.route("**/v1/alerts/verdicts*", edited)


def test_a_dark_district_stays_dark_and_the_others_are_shown_against_their_nearest_rule(
    page, rig, clock, monkeypatch
):
    dense = Rule("dense", "pm25", 125.0, severity="extreme", **SMOKE)
    monkeypatch.setattr(Story, "RULES", (Rule("smoke", "pm25", 12.8, severity="moderate", **SMOKE), dense))
    (story := Story(rig, clock)).publish()
    story.publish(8, silent=[4, 5])
    edit_verdicts(page, lambda each: {"verdict": "undecided"} if each["district"] == "d2" else {})
    visit(page, rig, "#district=d1")
    expect(page.locator("#answer h2")).to_have_text("1 district dark")
    expect(page).to_have_title("Dark – Vicinal")
    expect(page.locator(".label .dark")).to_have_text("■ d2 dark")
    expect(page.locator("#reading .judged b").first).to_have_text("smoke")
    expect(page.locator("#risk .line.under")).to_have_text([re.compile("^d[01] 12.0")] * 2)
    expect(page.locator("#risk h3").first).to_contain_text("smoke")


def test_a_district_that_lacks_data_is_not_drawn_as_under(page, rig, clock):
    Story(rig, clock).publish()
    edit_verdicts(page, lambda each: {"lacking_data": each["district"] == "d1"})
    visit(page, rig, "#district=d1")
    expect(page.locator("#answer h2")).to_have_text("1 district undecided")
    expect(page.locator("#risk .line").first).to_contain_text("d1 undecided lacking data")
    expect(page.locator("#reading .line.under")).to_have_count(0)


def test_an_exercise_never_looks_like_a_real_alert(page, rig, clock):
    (story := Story(rig, clock)).publish(4, made_up=[0, 1], pm25={"d0": 2})
    visit(page, rig, "#district=d0")
    expect(page.locator("#answer h2")).to_have_text("Exercise: 1 district on alert")
    expect(page).to_have_title("Exercise: Alert – Vicinal")
    for place in ("#risk .line.alert", "#reading .line.alert", ".label .alert"):
        expect(page.locator(place)).to_contain_text("exercise")
    story.publish(4, made_up=[0, 1], pm25={"d0": 2, "d2": 1})
    expect(page.locator("#answer")).to_contain_text("1 district on alertExercise: 1 district on alert")
    expect(page).to_have_title("Alert – Vicinal")
    lines = page.locator("#risk .line.alert")
    expect(lines).to_have_text([re.compile(r"^d2 alert\d"), re.compile("^d0 alert exercise")])
    assert len(set(lines.evaluate_all("all => all.map(each => getComputedStyle(each).borderLeftColor)"))) == 2
    story.publish(4, pm25={"d2": 1})
    expect(page.locator("#recent li")).to_have_text([re.compile("d0 smoke alert withdrawn.* exercise$")])


def test_made_up_readings_are_shown_by_each_rules_own_verdict_and_give_no_all_clear(page, rig, clock):
    (story := Story(rig, clock)).publish(made_up=range(6))
    visit(page, rig, "#district=d0&kind=temperature")
    expect(page.locator("#answer")).to_contain_text(re.compile("^No alerts known.*3 districts are made up"))
    story.publish(made_up=range(6), pm25={"d0": 2})
    expect(page.locator("#reading .judged .line > :first-child")).to_have_text(
        ["smoke pending exercise", "heat under exercise"]
    )
    expect(page.locator(".line.undecided")).to_have_count(0)


def test_a_verdict_that_is_under_but_too_unsure_for_an_all_clear_is_undecided(page, rig, clock):
    Story(rig, clock).publish(silent=[0], pm25={"d0": -0.2})
    visit(page, rig, "#district=d0&kind=temperature")
    answers = (page.request.get(f"{rig.url('n1')}/v1/alerts{path}").json() for path in ("", "/verdicts"))
    alerts, verdicts = answers
    [smoke] = (each for each in verdicts["verdicts"] if (each["rule"], each["district"]) == ("smoke", "d0"))
    assert (smoke["verdict"], smoke["clear"], alerts["clear"], alerts["undecided"]) == (
        "under",
        False,
        False,
        ["d0"],
    )
    expect(page.locator("#answer h2")).to_have_text("1 district undecided")
    expect(page.locator("#detail .judged .line > :first-child")).to_have_text(
        [re.compile("^smoke undecided"), "heat under"]
    )


def test_a_dark_district_that_gets_a_warning_is_still_dark_and_its_value_an_estimate(
    page, rig, clock, monkeypatch
):
    monkeypatch.setattr(Story, "RULES", (Rule("smoke", "pm25", 11.9, districts=("d0",), **SMOKE),))
    (story := Story(rig, clock)).publish(pm25={"d0": -2})
    story.publish(8, silent=[0, 1])
    visit(page, rig)
    expect(page.locator("#answer")).to_contain_text("1 district under a warning1 district dark")
    expect(page.locator(".label .warning")).to_have_text("△ d0 smoke≈ 12.0 µg/m³■ dark")


def test_past_alerts_that_cannot_be_read_are_said_to_be_missing(page, rig, clock):
    (story := Story(rig, clock)).publish(4, pm25={"d0": 2})
    story.publish(8)
    refusal = {"status": 503, "json": {"error": "unavailable", "message": "no majority"}}
    page.route(past := "**/v1/alerts?state=past*", lambda route: route.fulfill(**refusal))
    visit(page, rig)
    expect(page.locator("#recent")).to_have_text(re.compile("^In the last dayPast alerts cannot be read"))
    page.unroute(past)
    expect(page.locator("#recent")).to_have_text(re.compile(r"^In the last day\S+ .*d0 smoke alert cleared"))
    expect(page.locator("#recent .problem")).to_have_count(0)
    page.route(past, lambda route: route.fulfill(json={"past": [], "unavailable": ["d0"]}))
    story.publish()
    expect(page.locator("#recent")).to_contain_text("The past alerts of 1 district cannot be read")


def test_a_twin_that_was_replaced_is_not_listed_as_an_alert_of_its_own(page, rig, clock):
    def with_twin(route):
        with contextlib.suppress(Error):
            body = route.fetch().json()
            twin = {"id": "twin", "state": "replaced"}
            body["past"] += [each | twin | {"replaced_by": each["id"]} for each in body["past"]]
            route.fulfill(json=body)

    (story := Story(rig, clock)).publish(4, pm25={"d0": 2})
    story.publish(8)
    page.route("**/v1/alerts?state=past*", with_twin)
    visit(page, rig)
    expect(page.locator("#recent li")).to_have_text([re.compile("d0 smoke alert cleared")])


def test_a_silent_gateways_last_notice_is_dated_and_not_shown_as_current(page, rig, clock):
    (story := Story(rig, clock)).publish()
    visit(page, rig, "#gateway=g0")
    expect(page.locator("#reading .problem")).to_contain_text("its clock is wrong")
    story.publish(silent=[0])
    expect(page.locator("#reading")).to_contain_text(
        re.compile("When it was last heard, at .*its clock is wrong")
    )
    expect(page.locator("#reading .problem")).to_have_count(0)


def test_a_rules_terms_are_not_rounded_and_the_title_tells_of_a_pending_district(
    page, rig, clock, monkeypatch
):
    monkeypatch.setattr(
        Story, "RULES", (Rule("smoke", "pm25", 12.8, average_s=150, duration_s=600, confidence=0.999),)
    )
    Story(rig, clock).publish(16, pm25={"d0": 5})
    visit(page, rig, "#district=d0")
    expect(page.locator("#reading .judged")).to_contain_text(re.compile(r"150 s average99\.9% bound"))
    expect(page).to_have_title("Past a threshold – Vicinal")


@pytest.mark.live
def test_setting_the_browsers_clock_changes_nothing(page, rig, clock):
    def set_clock(by_ms):
        page.evaluate(f"() => {{ const now = Date.now; Date.now = () => now() + {by_ms} }}")
        page.wait_for_timeout(1500)

    Story(rig, clock).publish()
    visit(page, rig)
    set_clock(600_000)
    expect(page.locator("#answer h2")).to_have_text("All clear")
    expect(page.locator("#stale")).to_be_hidden()
    rig.stop(*rig.names)
    expect(page.locator("#stale")).to_be_visible()
    set_clock(-1_200_000)
    assert page.inner_text("#link").startswith("Not live") and "All clear" not in page.inner_text("#answer")


def test_a_tooltip_and_the_rings_of_an_estimate_follow_the_newest_window(page, rig, clock):
    (story := Story(rig, clock)).publish(silent=[DARK])
    visit(page, rig)
    find(page, "s10")
    rings, tip = page.locator(".leaflet-pointers-pane path"), page.locator(".leaflet-tooltip")
    expect(page.locator("#evidence")).to_contain_text("ringed on the map")
    expect(page).to_have_url(re.compile("at="))
    expect(rings.nth(1)).to_be_attached()
    page.locator("#map").hover()
    expect(tip).to_contain_text("s10: ≈ 12.0")
    story.publish(pm25={"d0": 0.5})
    expect(tip).to_contain_text("s10: 12.5")
    expect(rings).to_have_count(1)


def test_the_chart_has_the_estimate_that_was_replaced_before_the_page_opened(page, rig, clock):
    rig.publish(W, silent=[DARK])
    rig.publish([W, W + 1])
    visit(page, rig, "#sensor=s10")
    expect(page.locator("#key")).to_contain_text("bound it replaced")


def test_an_edit_retires_a_chosen_sensor_and_widens_the_whole_city(page, tmp_path, clock):
    rig = Rig(tmp_path / "site", city=(old := grid_city(6, 6, 12)))
    names, lat = ["new", *old.sensor_ids[1:]], old.lat.copy()
    lat[0] -= 0.05
    owners = (
        [old.gateway_ids[each] for each in old.gateway],
        [old.district_ids[each] for each in old.district],
    )
    site, city = rig.site, City.from_columns(names, *owners, old.kind, lat, old.lon)
    cells = edited_cells(site.newest.cells, site.newest, ListEdit.of(site.newest.sensors, city), 1000)
    header = Header(site.id, site.settings.timing, 2, W + 1, cells, edit=True, settings=site.shared)
    write_configuration(site.path, header, Contents(city, {old.sensor_ids[0]: owners[1][0]}))
    rig.site = Site.open(site.path)
    with rig:
        rig.publish(W)
        visit(page, rig, f"#sensor={old.sensor_ids[0]}&kind=temperature")
        expect(page.locator("#reading > p .tag")).to_have_text("exact")
        page.get_by_role("button", name="Whole city").click()
        scale = page.inner_text(".leaflet-control-scale")
        rig.publish(W + 1)
        expect(page.locator("#reading")).to_contain_text(
            re.compile(r"retiredIts last Temperature was .* ago")
        )
        page.get_by_role("button", name="Whole city").click()
        expect(page.locator(".leaflet-control-scale")).not_to_have_text(scale)
