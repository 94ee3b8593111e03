"""Reads that are answered together give what each gives alone, and are confirmed after they arrive."""

import asyncio
import json
import random
import threading
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest

from tests.api.connecting import answer, connect, request, through_aiohttp
from tests.api.rig import DARK, Rig, W, until
from tests.site.cities import grid_city
from vicinal.api.http import admission
from vicinal.api.http.lane import Lane
from vicinal.api.query.local_replica import LocalReplica
from vicinal.api.query.requests import NewestPoints
from vicinal.api.routes import places
from vicinal.places.locator import Locator
from vicinal.site.site import Site

QUERIES = "", "stat=leq,sum&likely=true", "kind=pm25&confidence=0.8&view=first", "kind=noise&stat=avg"


@pytest.fixture(scope="module")
def cells(tmp_path_factory):
    site = tmp_path_factory.mktemp("lane") / "site"
    with Rig(site, nodes=5, city=grid_city(36, 9), sensors_max=70) as rig:
        rig.publish(W, silent=[DARK])
        yield rig


@pytest.fixture
def together(monkeypatch):
    """Sends some reads to the first node in one batch, and gives their answers."""

    def ask(rig, targets):
        begin, batches = Lane._begin, []

        def begin_when_whole(lane):
            if lane._queue.size == len(targets):
                batches.append(begin(lane))

        with held(begin_when_whole), ExitStack() as stack:
            connections = [stack.enter_context(connect(rig)) for _ in targets]
            for connection, target in zip(connections, targets, strict=True):
                connection.sendall(request(target))
            found = [answer(each.makefile("rb")) for each in connections]
        assert len(batches) == 1
        return found

    @contextmanager
    def held(begin):
        add = Lane.add

        def add_and_hold(lane, *given):
            lane._rounds.on_beginning = lambda: begin(lane)
            lanes.add(lane)
            add(lane, *given)

        lanes = set()
        with monkeypatch.context() as patch:
            patch.setattr(Lane, "add", add_and_hold)
            yield
        for lane in lanes:
            lane._rounds.on_beginning = lane._begin

    return ask


def mixed(rig, seed):
    chance, city, targets = random.Random(seed), rig.site.plans[0].city, []
    for _ in range(25):
        query, at = chance.choice(QUERIES), chance.randrange(len(city))
        lat, lon = (round(each.item(at) + chance.gauss(0, 0.002), 5) for each in (city.lat, city.lon))
        owners = f"sensors/{city.sensor_ids[at]}", f"districts/{chance.choice(city.district_ids)}"
        targets += [f"/v1/{owner}?{query}".rstrip("?") for owner in owners]
        targets += [f"/v1/point?lat={lat}&lon={lon}&{query}".rstrip("&")] * chance.randint(1, 2)
    return [*targets, "/v1/sensors/nowhere", "/v1/point?lat=-50&lon=-176", "/v1/sensors/x?confidence=2"]


@pytest.mark.parametrize(("alone_max", "level"), [(99, 4), (1, 4), (1, 3)])
def test_a_batch_across_cells_and_nodes_has_each_reads_own_answer(
    cells, together, monkeypatch, alone_max, level
):
    targets, passed_on, respond = mixed(cells, alone_max + level), [], LocalReplica.answer
    expected = [through_aiohttp(cells, target) for target in targets]

    def noted(replica, asked):
        if isinstance(asked, NewestPoints):
            passed_on.append(replica.cell)
        return respond(replica, asked)

    monkeypatch.setattr(LocalReplica, "answer", noted)
    monkeypatch.setattr(places, "CELLS_ALONE_MAX", alone_max)
    monkeypatch.setattr(places, "CROWD", 2)
    monkeypatch.setattr(Site, "level", level)
    assert together(cells, targets) == expected
    others = {cell.id for cell in cells.site.newest.cells if "n1" not in cell.replicas}
    assert bool(others & set(passed_on)) == ((alone_max, level) == (1, 4))


@pytest.mark.parametrize("target", ["/v1/sensors/s9", "/v1/districts/d%2F0", "/v1/point?lat=50.01&lon=5"])
def test_a_read_that_arrives_during_a_round_is_not_served_by_it(rig, target):
    def window_of(connection):
        return json.loads(answer(connection.makefile("rb"))[2])["results"][0]["window_start"]

    async def hold(_):
        voted.append(True)
        while not released.is_set():
            await asyncio.sleep(0.002)

    rig.publish(W)
    old, voted, released = rig.get(target)["results"][0]["window_start"], [], threading.Event()
    rig.protocols["n1"].before_answer = hold
    with connect(rig) as early, connect(rig) as late:
        early.sendall(request(target))
        until(lambda: len(voted) >= 2)
        for name in rig.names:  # No node is told of it.
            rig.run(rig.stores[name, rig.cell].commit([rig.value(rig.cell, W + 1, 1)]))
        late.sendall(request(target))
        until(lambda: len(voted) >= 4)
        released.set()
        assert window_of(late) > old and window_of(early) >= old


def test_each_read_of_a_batch_counts_against_the_limits(rig, together, monkeypatch):
    rig.publish(W)
    monkeypatch.setattr(admission, "READS_PER_S", 4.5)
    statuses = [status.split()[1] for status, _, _ in together(rig, ["/v1/sensors/s9"] * 10)]
    assert sorted(statuses) == [b"200"] * 4 + [b"429"] * 6


def test_a_spot_goes_to_the_cell_of_its_nearest_sensor():
    random = np.random.default_rng(0)
    sensors = {f"c{at}": random.normal(random.uniform(0, 9, 3), 1, (40, 3)) for at in range(9)}
    locator, spots = Locator(list(sensors), sensors.get), random.uniform(-5, 15, (500, 3))
    right = [
        min(sensors, key=lambda cell: np.linalg.norm(sensors[cell] - spot, axis=1).min()) for spot in spots
    ]
    locator.cells_of(spots[:1])
    locator.load_wanted()
    while None in (found := locator.cells_of(spots)):
        assert all(cell in (None, its) for cell, its in zip(found, right, strict=True))
        locator.load_wanted()
    assert found == right
