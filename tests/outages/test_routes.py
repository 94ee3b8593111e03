import asyncio
import itertools
import re

import numpy as np
import pytest

from tests.admin.editing import decide
from tests.api.rig import START_S, Rig, W
from tests.outages.grid import Cell, Town, grid_city
from tests.web.town import Clock
from vicinal.api.routes import outages
from vicinal.client.survey import survey
from vicinal.core.sensors.city import City
from vicinal.core.timing import time_text
from vicinal.node.workers.publishers import Publishers
from vicinal.outages import tracker
from vicinal.publisher.publisher import Publisher
from vicinal.site.provisioning.create import create_site

BORDER = ["g22", "g23", "g32", "g33"]


def ids(outage):
    return sorted(each["id"] for each in outage["gateways"])


def repairs(outage):
    return [(each["id"], each["rank"], each["gain"], each["settles"]) for each in outage["gateways"]]


def test_an_outage_across_two_cells_is_one_on_every_node_and_outlives_its_late_data(town):
    rig = town.rig
    town.publish(2)
    town.publish(5, silent=BORDER[:3], deaf=BORDER[3:])
    rig.stop("n1")
    rig.cut.add("n1")
    [outage] = rig.client().outages()["open"]
    assert rig.get("/v1/outages", "n3")["open"] == [outage]
    assert (outage["start"], outage["districts"], ids(outage)) == (
        time_text(START_S + 20),
        ["east", "west"],
        BORDER,
    )
    assert [each["rank"] for each in outage["gateways"]] == [1, 2, 3, 4]
    assert [each["id"] for each in outage["gateways"] if each["link"] == "connected"] == ["g33"]
    assert {each["district"] for one in outage["gateways"] for each in one["settles"]} == {"east", "west"}
    assert "3 unreachable, 1 connected but hearing no sensor. Repair in this order" in outage["summary"]
    assert re.search(rb"vicinal_silent_gateways_connected\S+ 1.0", rig.raw("/metrics", "n2")[1])

    town.publish(4)
    for window in range(W + 2, W + 7):
        town.deliver_late(window)
    answer = rig.client().outages()
    [past] = answer["past"]
    assert (answer["open"], past["id"], past["end"], ids(past)) == (
        [],
        outage["id"],
        time_text(START_S + 70),
        BORDER,
    )
    assert [each["undecided_s"] for each in past["lost_verdicts"]] == [50, 50]
    assert rig.client().outage(past["id"]) == past
    assert rig.client().outage(past["id"], at=START_S + 60)["state"] == "open"


def test_a_past_outage_keeps_the_order_of_its_peak_on_every_node_after_late_data(town):
    rig, out = town.rig, [*BORDER, "g12", "g13", "g42"]
    town.publish(2)
    town.publish(5, silent=out)
    order = repairs(rig.get("/v1/outages", "n1")["open"][0])
    town.publish(2, silent=[name for name, *_ in order[:2]])
    town.publish(4)
    assert repairs(rig.get("/v1/outages", "n2")["past"][0]) == order
    for window in range(W + 2, W + 9):
        town.deliver_late(window)
    assert repairs(rig.get("/v1/outages", "n3")["past"][0]) == order
    assert [rank for _, rank, *_ in order] == [1, 2, 3, 4, 5, 6, 7]


def test_old_outages_are_found_across_pages_and_windows_that_were_filled_in(town, monkeypatch):
    monkeypatch.setattr(tracker, "PAGE_ENTRIES", 1)
    for gateway in ("g00", "g55", "g05"):
        town.publish(4, silent=[gateway])
        town.publish(4)
    town.publish(4, silent=["g50"])
    stopped, town.window = town.window, town.window + 21
    town.cells.clear()
    town.publish(1, silent=["g50"])
    for window in range(stopped + 1, town.window):
        for cell in town.cells:
            town.fill(cell, window)
    client = town.rig.client()
    answer = client.outages(START_S, limit=1)
    assert [ids(each) for each in answer["past"]] == [["g05"], ["g55"], ["g00"]]
    assert [each["start"] for each in answer["open"]] == [time_text(START_S + 240)]
    assert client.outages(state="open")["open"] == answer["open"]
    assert [ids(each) for each in client.outages(district="east")["past"]] == [["g55"]]
    assert [ids(each) for each in client.outages(START_S + 120, START_S + 200)["past"]] == [["g55"]]


def test_an_outage_beside_a_cell_that_cannot_be_read_is_marked_incomplete(town):
    west = next(cell.id for cell in town.rig.site.newest.cells if cell.districts == ("west",))
    for window in range(W - 3, W + 1):
        town.fill(west, window, ["g00", "g24"])
    answer = town.rig.get("/v1/outages")
    assert answer["unavailable"] == ["east"]
    assert {ids(each)[0]: each["complete"] for each in answer["open"]} == {"g00": True, "g24": False}


def test_an_outage_keeps_its_id_through_a_recut_and_one_that_ends_there_is_closed(tmp_path, monkeypatch):
    clock, rig = Clock(monkeypatch), Rig(tmp_path / "site", city=grid_city())
    decide(rig.site, W + 5, sensors_max=120)
    with rig:
        (town := Town(rig, clock)).publish(5, silent=[*BORDER, "g00"])
        going_on, ending = rig.get("/v1/outages")["open"]
        for reported in range(1, 7):
            town.publish(silent=BORDER)
            listed = [each["id"] for each in rig.get("/v1/outages?state=open")["open"]]
            assert listed == [going_on["id"]] + [ending["id"]] * (reported < 4)
        assert len(town.cells) == 3
        assert rig.get(f"/v1/outages/{going_on['id']}")["gateways"][0]["rank"] == 1
        [past] = rig.get("/v1/outages")["past"]
        assert (past["id"], past["end"]) == (ending["id"], time_text(START_S + 50))


def test_a_node_that_read_during_a_gap_agrees_with_the_others_once_its_blocks_are_decided(town):
    town.publish(2)
    stalled, town.cells, town.window = town.cells, {}, W + 11
    town.publish(2)
    assert town.rig.get("/v1/outages", "n1")["past"] == []
    town.cells = stalled
    for window, cell in itertools.product(range(W + 2, W + 12), stalled):
        town.fill(cell, window, ["g00"] * (window < W + 7))
    first, second = (town.rig.get("/v1/outages", node)["past"] for node in ("n1", "n2"))
    assert first == second != []


def test_a_window_that_is_filled_in_under_an_earlier_list_has_no_record(tmp_path):
    site = create_site(tmp_path / "site", grid_city())
    decide(site, W + 5, grid_city(each=5))
    publishers = Publishers(site, site.newest.cells[0].id, W, lambda each: Publisher(each.layout, ()))
    records = []
    for window in W, W + 9, W + 1:
        publisher = publishers.for_first_block(window)
        block = publisher.first(window, Cell(publisher.layout).reports(window, ["g00"]), [])
        publisher.absorb_block(block, [])
        records.append(bool(block.summary.outages))
    assert records == [True, True, False]


def test_a_list_ranks_the_outages_of_every_cell(tmp_path, monkeypatch):
    city = grid_city(side=12, each=3)
    district = [f"d{(gateway // 12) // 3}{(gateway % 12) // 3}" for gateway in np.arange(len(city)) // 3]
    gateways = [f"g{gateway:03}" for gateway in np.arange(len(city)) // 3]
    sensors = [f"s{sensor}" for sensor in range(len(city))]
    city, clock = (
        City.from_columns(sensors, gateways, district, city.kind, city.lat, city.lon),
        Clock(monkeypatch),
    )
    with Rig(tmp_path / "site", city=city, sensors_max=27) as rig:
        assert len(rig.site.newest.cells) == 16
        pairs = [f"g{36 * east + 3 * north + at:03}" for east, north, at in np.ndindex(4, 4, 2)]
        Town(rig, clock).publish(4, silent=pairs)
        listed = rig.get("/v1/outages")["open"]
    assert [[gateway["rank"] for gateway in each["gateways"]] for each in listed] == [[1, 2]] * 16


def test_a_slow_page_of_past_outages_ends_early_and_a_lone_gateway_has_its_gain_singly(town, monkeypatch):
    monkeypatch.setattr(outages, "PAGE_S", 0)
    for silent in (["g54", "g55"], ["g00"]):
        town.publish(4, silent=silent)
        town.publish(4)
    [lone] = town.rig.get("/v1/outages")["past"]
    assert repairs(lone) == [("g00", 1, None, [])]
    assert town.rig.get(f"/v1/outages/{lone['id']}")["gateways"][0]["gain"] == 1
    assert [ids(each) for each in town.rig.client().outages(START_S)["past"]] == [["g00"], ["g54", "g55"]]


def test_bad_requests_are_refused(town):
    town.publish(1)
    for query, status in {
        "?state=some": 400,
        "?from=soon": 400,
        "?limit=0": 400,
        "?district=north": 404,
        f"?at={START_S + 9000}": 404,
        "/nonsense": 404,
        f"/{W}-00000000": 404,
        "/999999999999-0": 404,
    }.items():
        town.rig.get(f"/v1/outages{query}", expect=status)


@pytest.mark.parametrize("path", ["/v1/outages", "/v1/outages/1-0"])
def test_a_site_at_level_1_says_how_to_get_outages(tmp_path, path):
    with Rig(tmp_path / "site", level=1) as rig:
        assert "vicinal upgrade" in rig.get(path, expect=400)["detail"]


def test_status_names_silent_gateways_without_waiting_for_a_slow_order_of_repair(town, monkeypatch):
    async def slow_order(*_):
        await asyncio.sleep(20)
        return []

    town.publish(2)
    town.publish(5, silent=BORDER)
    town.rig.await_worker("n1")
    transport = town.rig.client().transport
    assert len(survey(transport, town.rig.names).outages) == 1
    monkeypatch.setattr("vicinal.api.outages.ranking.Ranker.order", slow_order)
    monkeypatch.setattr("vicinal.client.survey.OUTAGES_S", 0.1)
    found = survey(transport, town.rig.names)
    assert (found.outages, [each.gateway for each in found.silent_gateways]) == (None, BORDER)


def test_an_outage_that_is_too_large_to_rank_is_listed_all_the_same(town, monkeypatch):
    monkeypatch.setattr("vicinal.api.outages.ranking.RANKED_MAX", len(BORDER) - 1)
    town.publish(2)
    town.publish(5, silent=BORDER)
    [outage] = town.rig.client().outages()["open"]
    assert ids(outage) == BORDER and not any(each["rank"] for each in outage["gateways"])
