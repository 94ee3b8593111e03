"""The page, in a real browser, against real read services."""

import re

import msgspec
import numpy as np
import pytest
from playwright.sync_api import expect

from tests.api.rig import DARK, ODD_IDS, REMOTE, Rig, W
from tests.api.samples import KINDS, RING, edited_city
from tests.web.town import Story, find, grid_city, pixels, visit
from vicinal.api.feed import sse
from vicinal.api.query import coordinator
from vicinal.core.settings.configuration import District
from vicinal.site.auth.tokens import reader_token
from vicinal.site.cells import edited_cells
from vicinal.site.list_edit import ListEdit
from vicinal.site.plan import Contents, Header, write_configuration
from vicinal.site.settings import write_settings
from vicinal.site.site import Site

MARKUP = "<img src=x onerror=alert(1)><b class=injected>"


@pytest.fixture
def rig(tmp_path, clock):
    with Rig(tmp_path / "site") as started:
        started.publish(W)
        clock.set(W)
        yield started


def test_it_follows_an_outage_and_explains_each_sensor(page, rig):
    visit(page, rig)
    expect(page.locator("#legend")).to_contain_text("12 exact")
    expect(page.locator("#gateways")).to_have_text("No silent gateways")
    expect(page.locator("#truth-mode")).to_be_hidden()
    before = pixels(page, ".leaflet-dots-pane canvas")
    rig.publish(W + 1, silent=[DARK, REMOTE])
    expect(page.locator("#gateways")).to_contain_text("2 silent gateways")
    assert pixels(page, ".leaflet-dots-pane canvas") != before
    page.get_by_label("Status").check()
    expect(page.locator("#legend")).to_contain_text("24 exact6 estimated6 unknown")

    [row] = rig.get("/v1/sensors/s10?stat=avg")["results"]
    find(page, "s10")
    expect(page.locator("#reading")).to_contain_text(f"{row['mean']:.1f} µg/m³estimated")
    lo, hi = map(float, re.search(r"bound (\S+) to (\S+)", page.inner_text("#reading")).groups())
    assert row["lo"] - 0.1 <= lo <= row["lo"] and row["hi"] <= hi <= row["hi"] + 0.1
    expect(page.locator("#evidence a")).to_have_text(ODD_IDS[3::-1])
    find(page, "s13")
    expect(page.locator("#reading")).to_contain_text("Neither live neighbours nor past readings say enough")
    expect(page.locator(".figure")).to_have_count(0)
    find(page, "nobody")
    expect(page.locator("#matches")).to_contain_text("Nothing has that name")


def test_late_data_replaces_the_estimate_in_the_chart(page, rig, clock):
    rig.publish([W + 1, W + 2, W + 3], silent=[DARK])
    clock.set(W + 3)
    visit(page, rig)
    find(page, "s10")
    expect(page.locator("#reading")).to_contain_text("s10PM2.5")
    expect(page.locator("#chart-note")).to_have_text("4 windows")
    before = pixels(page, "#chart canvas")
    rig.publish([W + 1, W + 2])
    expect(page.locator("#chart-note")).to_have_text("4 windows, 2 revised by late data")
    expect(page.locator("#key")).to_contain_text("bound it replaced")
    expect(page.locator("#reading")).to_contain_text("µg/m³estimated")
    assert pixels(page, "#chart canvas") != before
    plot = page.locator(".u-over")
    plot.hover(position={"x": plot.bounding_box()["width"] * 0.6, "y": 20})
    expect(page.locator("#chart-note")).to_contain_text(re.compile(r"\(exact\), version 2; was \S+ \(\S+ to"))


def test_longer_histories(page, rig, clock):
    rig.publish(range(W + 1, W + 400))
    clock.set(W + 399)
    visit(page, rig)
    for span, note in (("10 min", "60 windows"), ("60 min", "360 windows"), ("24 h", "2 hours, 1 unknown")):
        page.get_by_label(span).check()
        expect(page.locator("#chart-note")).to_have_text(note)


def test_it_carries_on_through_a_dead_node_and_a_cut_off_one(page, tmp_path, clock):
    with Rig(tmp_path / "site") as rig:
        rig.publish(W, silent=[DARK])
        visit(page, rig)
        find(page, "s10")
        expect(page.locator("#reading")).to_contain_text("s10PM2.5")
        expect(page.locator("#chart-note")).to_have_text("1 window")
        rig.stop("n1")
        rig.publish(W)
        rig.publish(W + 1, silent=[REMOTE])
        expect(page.locator("#link")).to_contain_text("node n2")
        expect(page.locator("#gateways a")).to_have_text(["g2"])
        expect(page.locator("#chart-note")).to_have_text("2 windows, 1 revised by late data")
        rig.start("n1")
        rig.cut.add("n2")
        rig.publish(W + 2, on=["n1", "n3"])
        clock.set(W + 2)
        # Its peers' read ports still answer, so n2 serves what they confirm.
        expect(page.locator("#link")).to_contain_text(re.compile(r"^Live · window to \d\d:\d\d:30"))
        expect(page.locator("#gateways")).to_have_text("No silent gateways")
        expect(page.locator("#stale")).to_be_hidden()


@pytest.mark.live
def test_it_leaves_a_node_that_has_stopped_speaking(page, rig, monkeypatch):
    write, port = sse.write, rig.site.node("n1").port
    visit(page, rig)

    async def unless_frozen(request, response, parts):
        if request.url.port != port:
            await write(request, response, parts)

    monkeypatch.setattr(sse, "write", unless_frozen)
    rig.publish(W + 1, silent=[DARK])
    expect(page.locator("#link")).to_contain_text("node n2")
    expect(page.locator("#gateways a")).to_have_text(["g1"])


@pytest.mark.live
def test_it_says_when_it_is_stale_and_recovers(page, rig, clock):
    visit(page, rig)
    expect(page.locator("#stale")).to_be_hidden()
    rig.stop(*rig.names)
    expect(page.locator("#stale")).to_contain_text("no central node answers")
    expect(page.locator("#answer")).to_contain_text("not an all-clear")
    clock.set(W + 30)
    rig.start(*rig.names)
    expect(page.locator("#stale")).to_contain_text(re.compile("a newer window is overdue.* [56] min ago"))
    Story(rig, clock, W + 31).publish()
    expect(page.locator("#stale")).to_be_hidden()
    expect(page.locator("#answer")).to_contain_text("All clear")
    rig.cut.update(rig.names)
    expect(page.locator("#stale")).to_contain_text("no central node answers")


def test_it_asks_for_a_token_and_takes_it_to_the_next_node(page, tmp_path, clock):
    with Rig(tmp_path / "site", secure=True) as rig:
        rig.publish(W)
        token = reader_token(rig.site.path)
        urls = []
        page.on("request", lambda request: urls.append(request.url))
        page.clock.install()
        page.goto(rig.url("n1"))
        expect(page.get_by_label("Reader token")).to_be_visible()
        page.clock.run_for(9000)
        expect(page.locator("#stale")).to_be_hidden()
        for typed in ("wrong", f" {token} "):
            page.get_by_label("Reader token").fill(typed)
            page.keyboard.press("Enter")
            expect(page.locator("#refused" if typed == "wrong" else "#districts table")).to_be_visible()
        rig.stop("n1")
        expect(page.locator("#link")).to_contain_text("node n2")
        assert not any(token in url for url in urls)


def test_it_moves_to_a_node_that_was_added_after_the_one_that_served_it_had_gone(page, rig, monkeypatch):
    urls = rig.site.reader_urls()
    known = urls[:2]
    monkeypatch.setattr(Site, "reader_urls", lambda _: known)
    visit(page, rig)
    known.append(urls[2])
    rig.stop("n1")
    expect(page.locator("#link")).to_contain_text("node n2")
    rig.start("n1")  # For the majority only.
    page.route(f"{urls[0]}/**", lambda route: route.abort())
    rig.stop("n2")
    expect(page.locator("#link")).to_contain_text("node n3")


def test_markup_in_ids_stays_text(page, tmp_path, clock):
    with Rig(tmp_path / "site", city=grid_city(6, 6, 12, lambda name: name + MARKUP)) as rig:
        Story(rig, clock).publish(
            4, silent=[DARK], temperature={"d2" + MARKUP: 2.5}, pm25={"s25" + MARKUP: 900}
        )
        visit(page, rig)
        page.locator("#risk .alert.line").click()
        expect(page.locator("#reading h2")).to_have_text(f"d2{MARKUP}")
        for selector in (
            "#reading .judged p >> nth=0",
            "#gateways",
            "#suspects",
            "#districts",
            ".label .alert",
        ):
            expect(page.locator(selector)).to_contain_text(MARKUP)
        find(page, "s10" + MARKUP)
        expect(page.locator("#evidence")).to_contain_text("s0" + MARKUP)
        expect(page).to_have_url(re.compile("at="))
        page.locator("#map").hover()
        expect(page.locator(".leaflet-tooltip")).to_contain_text("s10" + MARKUP)
        expect(page.locator("img, .injected")).to_have_count(0)


def test_ids_that_are_awkward_in_a_url_have_a_history(page, rig):
    visit(page, rig)
    for name in (name for name in ODD_IDS if "\n" not in name):
        find(page, name)
        expect(page.locator("#reading h2")).to_have_text(name)
        expect(page.locator("#reading > p .tag")).to_have_text("exact")
        expect(page.locator("#chart-note")).to_have_text("1 window")


def test_nine_sensors_on_a_phone(page, tmp_path, clock):
    page.set_viewport_size({"width": 375, "height": 700})
    with Rig(tmp_path / "site", city=grid_city(3, 3, 9)) as rig:
        rig.publish(W)
        visit(page, rig)
        find(page, "s1")
        expect(page).to_have_url(re.compile("at="))
        page.get_by_label("Close").click()
        page.locator("#map").click()
        expect(page).to_have_url(re.compile("sensor=s1"))
        assert page.evaluate("document.documentElement.scrollWidth") <= 375


def test_a_city_of_several_cells(page, tmp_path, clock):
    with Rig(tmp_path / "site", nodes=5, city=grid_city(24, 12, 96), sensors_max=100) as rig:
        assert len(rig.site.cells_of("n1")) < len(rig.site.plans[0].cells)
        rig.publish(W)
        visit(page, rig)
        expect(page.locator("#legend")).to_contain_text("192 exact")
        expect(page.locator("#districts a")).to_have_count(6)


def test_a_very_large_city_shows_districts_until_it_is_zoomed(page, tmp_path, clock):
    def inflated(route):
        route.fulfill(json=route.fetch().json() | {"sensors": 65_000})

    with Rig(tmp_path / "site", nodes=5, city=grid_city(24, 12, 96), sensors_max=100) as rig:
        rig.publish(W)
        page.route("**/shapes?*", inflated)
        urls = []
        page.on("request", lambda request: urls.append(request.url))
        page.goto(rig.url("n1"))
        expect(page.locator("#legend")).to_contain_text("Zoom in to see sensors")
        expect(page.locator("#districts a")).to_have_count(6)
        assert not any("/v1/cells/" in url or "sensors=true" in url for url in urls)
        for _ in range(3):
            page.get_by_label("Zoom in").click()
        expect(page.locator("#legend")).to_contain_text(re.compile(r"[1-9]\d* exact.*this part of the city"))


@pytest.mark.live
def test_the_other_cells_go_on_while_one_has_no_majority(page, tmp_path, clock):
    with Rig(tmp_path / "site", nodes=5, city=grid_city(24, 12, 96), sensors_max=100) as rig:
        rig.publish(W)
        visit(page, rig)
        cells = rig.site.plans[0].cells
        rig.cut.update(cells[0].replicas[:2])
        well = next(cell for cell in cells if len(set(cell.replicas) - rig.cut) >= 2)
        expect(page.locator("#stale")).to_be_visible()
        silent = well.gateways[0]
        rig.publish(W + 1, cell=well.id, silent=[rig.site.layout(well.id, None).city.gateway_index[silent]])
        expect(page.locator("#gateways a")).to_have_text([silent])


def test_the_demo_shows_the_truth(page, tmp_path, clock):
    rig = Rig(tmp_path / "site")
    write_settings(rig.site.path, msgspec.structs.replace(rig.site.settings, simulated=True))
    (rig.site.path / "truth").mkdir()
    (1000 + np.arange(36, dtype="<f4")).tofile(rig.site.path / "truth" / f"{W}.f32")
    with rig:
        rig.publish(W, silent=[DARK])
        visit(page, rig)
        expect(page.locator("#reading")).to_contain_text("truth 1005.5")
        find(page, "s10")
        expect(page.locator("#reading")).to_contain_text("truth 1010.0")
        page.get_by_label("Truth").check()
        expect(page.locator("#legend")).to_contain_text("2 of 2 bounds miss the truth")


def test_it_follows_an_edit_that_moves_rows_adds_kinds_and_names_a_district(page, tmp_path, clock):
    rig, city = Rig(tmp_path / "site"), edited_city()
    site = rig.site
    cells = edited_cells(site.newest.cells, site.newest, ListEdit.of(site.newest.sensors, city), 1000)
    settings = msgspec.structs.replace(site.shared, kinds=KINDS)
    header = Header(site.id, site.settings.timing, 2, W + 1, cells, edit=True, settings=settings)
    write_configuration(site.path, header, Contents(city, {}, None, {"d/0": District("Old Port", [[RING]])}))
    rig.site = Site.open(site.path)
    with rig:
        rig.publish(W)
        visit(page, rig, "#sensor=s9&kind=temperature")
        expect(page.locator("#legend")).to_contain_text("12 exact")
        rig.publish(W + 1)
        expect(page.locator("#legend")).to_contain_text("11 exact")
        page.get_by_label("Humidity").check()
        expect(page.locator("#reading")).to_contain_text(re.compile(r"s9Humidity.*Old Port.*\d %exact"))
        find(page, "old port")
        expect(page.locator("#reading h2")).to_have_text("Old Port")
        shapes = rig.get(f"/map/cells/{rig.cell}/shapes")
        assert shapes["districts"][0]["rings"] == [[[lat, lon] for lon, lat in RING]]


def test_an_old_pointer_from_a_cache_does_not_take_it_back(page, rig):
    old = rig.get(f"/map/cells/{rig.cell}/newest")
    rig.publish(W + 1, silent=[DARK])
    visit(page, rig)
    expect(page.locator("#gateways a")).to_have_text(["g1"])
    page.route("**/newest?*", lambda route: route.fulfill(json=old), times=2)
    frames = []
    page.on("request", lambda request: "/frames/" in request.url and frames.append(request.url))
    rig.publish(W + 2, silent=[REMOTE])
    expect(page.locator("#gateways a")).to_have_text(["g2"])
    assert not any(old["name"] in url for url in frames)


def test_it_stays_live_with_one_node_down_and_another_just_restarted(page, rig, clock, monkeypatch):
    monkeypatch.setattr(coordinator, "FLOOR_S", 0.0)
    rig.publish(W + 1, silent=[DARK])
    rig.cut.add("n3")
    rig.trusted["n2"] = W + 2
    story = Story(rig, clock, W + 2)
    story.publish(4, silent=[DARK], temperature={"d/2": 2.5})
    visit(page, rig, "#sensor=s10")
    expect(page.locator("#answer h2")).to_have_text("1 district on alert")
    expect(page.locator("#chart-note")).to_have_text("4 windows. Older results cannot be confirmed just now")
    story.publish(temperature={"d/2": 2.5})
    expect(page.locator("#gateways")).to_have_text("No silent gateways")
    expect(page.locator("#stale")).to_be_hidden()
