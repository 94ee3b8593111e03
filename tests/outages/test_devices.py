"""Devices on hubs: their outages, and that no reader ever sees the name of a group."""

import re
from types import SimpleNamespace

import duckdb
import numpy as np
import pytest

from tests.api.rig import START_S
from tests.outages.hubbed import (
    groups_in,
)
from vicinal.api.routes import latest
from vicinal.archive.sql.lists import sensors_source
from vicinal.client.display import display
from vicinal.client.survey import survey
from vicinal.core.timing import Timing, time_text
from vicinal.replay.run import Replay
from vicinal.results.block import View
from vicinal.results.index import Index
from vicinal.synth.country import Country, Network


def test_silent_devices_are_counted_by_district_apart_from_the_gateways_among_them(hubbed_town):
    town = hubbed_town
    rig = town.rig
    town.publish(2)
    town.publish(5, silent=["g00", "g01"], deaf=groups_in(rig, "west"))
    poles, devices = rig.get("/v1/outages")["open"]
    assert [each["id"] for each in poles["gateways"]] == ["g00", "g01"] and not poles["devices"]
    assert devices["summary"] == "38 devices silent in west since 2023-11-15 00:00:20 UTC."
    assert not devices["gateways"] and not devices["hubs_silent"]
    assert re.search(rb"vicinal_silent_devices\S+ 38.0", rig.raw("/metrics")[1])
    town.publish(5)
    past = next(each for each in rig.get("/v1/outages")["past"] if each["id"] == devices["id"])
    assert past["summary"].startswith("The outage of 38 devices in west is over.")


def devices_of(rig, group):
    city = rig.site.newest.city
    return sorted(set(city.names(city.members[city.gateway_index[group]])))


@pytest.mark.parametrize("whole", [True, False])
def test_an_outage_counts_its_devices_though_their_groups_have_live_ones(hubbed_town, whole):
    town, rig = hubbed_town, hubbed_town.rig
    first, second = groups_in(rig, "moor")
    cut = devices_of(rig, first)[: 45 if whole else 30] + devices_of(rig, second)[:3]
    town.publish(3)
    town.unheard = [*cut, "dev180", "dev181"]
    town.publish(9, deaf=[first] * whole)
    [outage] = rig.get("/v1/outages")["open"]
    assert outage["summary"].startswith(f"{len(cut)} devices silent in moor since")
    town.unheard = cut[10:]
    town.publish(2)
    [later] = rig.get("/v1/outages")["open"]
    assert later["id"] == outage["id"] and later["summary"].endswith("and 10 back.")
    assert re.search(rb"vicinal_silent_devices\S+ %d.0" % (len(cut) - 10), rig.raw("/metrics")[1])
    town.unheard = cut[-5:]
    town.publish(5)
    [past] = (found := rig.get("/v1/outages"))["past"]
    assert not found["open"] and past["summary"].startswith(
        f"The outage of {len(cut)} devices in moor is over"
    )


def test_slow_devices_that_lose_messages_are_no_outage_even_after_missed_windows(hubbed_town):
    town = hubbed_town
    chance, names = np.random.default_rng(0), np.array([f"dev{n}" for n in range(206)])
    for turn in range(44):
        town.window += 18 * (turn == 30)
        town.unheard = names[(np.arange(206) % 9 != turn % 9) | (chance.random(206) < 0.1)]
        town.publish()
    assert not (found := town.rig.get("/v1/outages"))["open"] and not found["past"]


def test_if_no_hub_reports_there_is_one_outage_which_says_so(hubbed_town):
    town = hubbed_town
    rig = town.rig
    town.publish(2)
    town.publish(5, silent=groups_in(rig))
    [outage] = rig.get("/v1/outages")["open"]
    assert outage["summary"].startswith("No hub reports: 206 devices silent in cape, east, isle and 2 more")
    assert [(each["district"], each["silent"]) for each in outage["devices"]][:2] == [
        ("moor", 90),
        ("east", 38),
    ]
    town.publish(2, silent=groups_in(rig, "isle"))
    assert (
        "20 devices silent" in (said := rig.get("/v1/outages")["open"][0]["summary"]) and "186 back" in said
    )
    town.publish(5)
    assert rig.get(f"/v1/outages/{outage['id']}")["summary"].endswith("No hub reported.")


def test_an_outage_no_longer_blames_the_hubs_once_they_are_back(hubbed_town):
    town, rig = hubbed_town, hubbed_town.rig
    town.publish(2)
    town.publish(5, silent=groups_in(rig))
    town.publish(9, deaf=groups_in(rig, "isle"))
    [outage] = rig.get("/v1/outages")["open"]
    assert not outage["hubs_silent"] and outage["summary"].startswith("20 devices silent")


def test_no_reader_sees_the_name_of_a_group(hubbed_town):
    town = hubbed_town
    rig, client = town.rig, town.rig.client()
    town.publish(2)
    town.publish(5, silent=["g00", *groups_in(rig, "west", "isle")], faulty=["dev100"])
    cells, start = [cell.id for cell in rig.site.newest.cells], time_text(START_S + 60)
    [outage, *_] = [each["id"] for each in rig.get("/v1/outages")["open"] if each["devices"]]
    names = {"cell": cells, "start": [start], "id": ["dev0", "dev100", "west", outage]}
    names["name"] = [rig.get(f"/map/cells/{cell}/newest")["name"] for cell in cells]
    queries = ["", "format=csv", "format=geojson", "format=arrow", "q=group", "id=dev0&scope=sensor"]
    queries += [
        f"from={time_text(START_S)}&to={start}",
        "sensors=true",
        "silent=true",
        "view=first",
        "explain=true",
    ]
    seen = {}
    for route in [*rig.get("/openapi.json")["paths"], *MAP_ROUTES]:
        paths = [route] if route not in STORED_OR_ENDLESS else []
        for name, values in names.items():
            paths = list({path.replace(f"{{{name}}}", value) for path in paths for value in values})
        for path in (f"{path}?{query}" for path in paths for query in queries):
            if (answer := rig.raw(path))[0] == 200:
                seen[path] = answer[1]
    with rig.open(f"/v1/changes?scope=sensor&form=compact&from={start}") as events:
        seen["changes"] = next(line for line in events if b"silent_gateways" in line)
    found = survey(client.transport, rig.names)
    seen["status"] = repr([found, *map(repr, display(found))]).encode()
    seen["sql"] = repr(duckdb.from_arrow(sensors_source(rig.site)).fetchall()).encode()
    seen["sensors"] = repr(client.sensors().to_pylist()).encode()
    assert not [path for path, body in seen.items() if b"group-" in body]
    for path, known in {
        "/v1/sensors?": b'"gateway":null',
        "/v1/suspects?": b'"id":"dev100"',
        "/v1/status?": b'"gateway":"g00"',
        "/v1/gateways?": b'"id":"g00"',
        "/v1/sensors/dev0?explain=true": b'"gateways":[]',
        "status": b"58 devices silent",
    }.items():
        assert known in seen[path], path
    assert all(f"/map/cells/{cell}/shapes?" in seen and f"/v1/cells/{cell}?" in seen for cell in cells)
    assert sum("/frames/" in path for path in seen) >= len(cells)
    group = groups_in(rig)[0].replace("\x01", "%01")
    for path in f"/v1/sensors?gateway={group}", f"/v1/whatif?silent=gateway_id={group}":
        assert rig.raw(path)[0] == 404


MAP_ROUTES = "/map/site", "/map/find", "/map/cells/{cell}/shapes", "/map/cells/{cell}/frames/{name}"
STORED_OR_ENDLESS = "/v1/changes", "/v1/cells/{cell}/blocks"
"""The second gives blocks as they are stored."""


def test_an_estimate_counts_the_means_of_groups_that_it_used_and_names_none():
    country = Country(Network(1500, hubs=True), minutes=10)
    *_, last = replay = Replay(country, Timing(300, 300), rules=())
    entry = SimpleNamespace(index=Index(replay.layouts[0]), block=last.block)
    silent = country.city.names(np.flatnonzero(country.never_heard))
    found = [latest._neighbours([entry], name, View.READ) for name in silent]
    assert any(each.device_means for each in found if each) and not any(
        each.gateways for each in found if each
    )
