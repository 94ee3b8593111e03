"""A gateway that no longer has a sensor speaks for it only where its present gateway cannot."""

from contextlib import closing
from dataclasses import replace

import msgspec
import numpy as np
import pytest

from tests.admin.editing import decide
from tests.gateway.mutants import ROSTER
from tests.publisher.samples import VALUES, WINDOW, reports_of
from vicinal.admin.dating import empty_edit
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.reports.report import FORMAT, decode_report, without_parts
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.node.messages import worker as jobs
from vicinal.node.workers.main import CellState
from vicinal.node.workers.remap import Remapper
from vicinal.publisher.publisher import Publisher
from vicinal.results import codec
from vicinal.site.plan import Contents, write_configuration
from vicinal.site.provisioning.create import create_site
from vicinal.site.rosters import Rosters
from vicinal.site.site import Site

FORMER = msgspec.structs.replace(ROSTER, gateway="former")
ORDERS = {
    "own first": lambda own, former: [own, former],
    "own last": lambda own, former: [former, own],
    "together": lambda own, former: [former + own],
    "around": lambda own, former: [former, own, former],
}


def built(folder, batches, traits=0, window=WINDOW, level=3, unjoined=None):
    """The block of a window of that `level`, after all the sensors have moved from `FORMER`."""
    columns = [np.array(each) for each in (ROSTER.kinds, ROSTER.lat, ROSTER.lon)]
    before, after = (
        replace(
            City.from_columns(ROSTER.sensors, [each.gateway] * 6, ["d"] * 6, *columns),
            traits=np.full(6, traits, np.uint32),
        )
        for each in (FORMER, ROSTER)
    )
    decide(site := create_site(folder / "site", before), WINDOW - 600, after)
    configuration = replace(site.of_cell(cell := site.newest.cells[0].id, site.newest.name), level=level)
    remapper, publisher = Remapper(site, Rosters(site), cell), Publisher(configuration.layout, [])
    publisher.configuration, publisher.site_level, encoded = configuration, site.level, None
    for batch in batches:
        own, relayed = remapper.reports(batch, configuration)
        encoded = publisher.build(window, encoded, own, [], relayed=relayed)
    assert not any(publisher.errors.values())
    assert unjoined in (None, set(publisher.unjoined))
    return codec.decode(*encoded)


def inflated(body, extra=5000):
    counts = np.full(6, extra, "<u4").tobytes()
    return msgspec.msgpack.encode(msgspec.structs.replace(decode_report(body), format=FORMAT, extra=counts))


def steady(roster, value, window=WINDOW, periods_s=None):
    readings = np.full((6, 10), value, np.float32)
    return Aggregator(roster, Timing(), DEFAULT_KINDS).close(window, readings, False, periods_s)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("claim", ["equal", "fuller", "fullest", "parts"])
def test_a_former_gateway_cannot_overrule_a_full_report(tmp_path, order, claim):
    former = [inflated(steady(FORMER, 60), {"equal": 0, "fullest": 2**32 - 1}.get(claim, 5000))]
    if claim == "parts":
        halves = (reports_of(tmp_path / str(at), range(at, at + 5), roster=FORMER) for at in (0, 5))
        former = [inflated(body) for [body] in halves]
    rows = built(tmp_path, ORDERS[order]([steady(ROSTER, 20)], former)).sensors
    assert rows.mean == pytest.approx([20] * 8) and rows.sd.any() == (claim != "equal")
    unrevised = order == "together" or (order, claim) == ("own first", "equal")
    assert set(rows.version) == {1 if unrevised else 2}


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("revised", [False, True])
def test_a_full_report_has_room_for_a_former_gateway_that_heard_more(tmp_path, order, revised):
    batches = ORDERS[order]([steady(ROSTER, 50)], [inflated(steady(FORMER, 45), 10)])
    rows = built(tmp_path, batches + [[inflated(steady(ROSTER, 52), 1)]] * revised).sensors
    assert rows.mean == pytest.approx([50] * 8) and (rows.mean - 0.67 * rows.sd < 45).all()
    rows = built(tmp_path / "later", [*batches, [inflated(steady(ROSTER, 45), 10)]]).sensors
    assert rows.mean == pytest.approx([45] * 8) and not rows.sd.any()


@pytest.mark.parametrize("order", ORDERS)
def test_a_report_that_is_short_of_readings_gives_way_to_a_former_gateways_whole_one(tmp_path, order):
    own = msgspec.structs.replace(
        decode_report(steady(ROSTER, 58)), format=FORMAT, short=bytes(2), covariance=np.float32(1).tobytes()
    )
    batches = ORDERS[order]([msgspec.msgpack.encode(own)], [inflated(steady(FORMER, 49), 10)])
    rows = built(tmp_path, batches).sensors
    assert (rows.mean[0], rows.sd[0]) == (49, 0)


@pytest.mark.parametrize("order", ORDERS)
def test_nor_a_mean_of_a_longer_period(tmp_path, order):
    own, former = (steady(*each, WINDOW - 1, np.full(6, 600)) for each in ((ROSTER, 20), (FORMER, 60)))
    traits = Traits(600, ReadingType.MEAN_END).packed()
    block = built(tmp_path, ORDERS[order]([own], [inflated(former)]), traits, WINDOW - 1)
    assert block.means.mean == pytest.approx([20] * 8)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize(("until", "since"), [(4, 4), (10, 4), (10, 10)])
def test_what_only_the_former_gateway_heard_still_counts(tmp_path, order, until, since):
    former = reports_of(tmp_path / "a", range(2), range(2, until), roster=FORMER)
    own = reports_of(tmp_path / "b", range(since, 10))
    rows = built(tmp_path, ORDERS[order](own, former)).sensors
    assert rows.mean[:6] == pytest.approx(VALUES.mean(axis=1), rel=1e-5) and not rows.sd.any()


def test_the_same_readings_through_both_gateways_make_one_version(tmp_path):
    block = built(tmp_path, [[steady(FORMER, 20)], [steady(ROSTER, 20)], [steady(FORMER, 60)]])
    assert set(block.sensors.version) == {1}


@pytest.mark.parametrize("order", ORDERS)
def test_nor_can_it_overrule_one_for_a_window_from_before_the_upgrade(tmp_path, order):
    batches = ORDERS[order]([steady(ROSTER, 20)], [inflated(steady(FORMER, 60))])
    assert built(tmp_path, batches, level=2).sensors.mean == pytest.approx([20] * 8)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("level", [2, 3])
@pytest.mark.parametrize("old", ["", "own", "former", "own former"])
def test_two_gateways_halves_are_added_up_or_named(tmp_path, order, level, old):
    """An `old` gateway does not say which periods its half has."""
    halves = {
        "own": reports_of(tmp_path / "a", range(5, 7), range(7, 10)),
        "former": reports_of(tmp_path / "b", range(2), range(2, 4), roster=FORMER),
    }
    halves |= {name: list(map(without_parts, halves[name])) for name in old.split()}
    named = set(ROSTER.sensors if old else ())
    rows = built(tmp_path, ORDERS[order](**halves), level=level, unjoined=named).sensors
    assert set(rows.count) == {5 if old else 9}


def test_an_ended_cells_worker_adds_up_parts_once_a_later_plan_has_raised_the_level(tmp_path):
    columns = map(np.array, (ROSTER.kinds, ROSTER.lat, ROSTER.lon))
    city = City.from_columns(ROSTER.sensors, [ROSTER.gateway] * 6, ["d"] * 6, *columns)
    site, data = create_site(tmp_path / "site", city, level=2), tmp_path / "data"
    own = Site.open(site.path, data)
    with closing(CellState(own, "p1-c1", data, Rosters(own))) as worker:
        decide(site, WINDOW + 10, folder=data / "site", recut=True)
        finish = msgspec.structs.replace(empty_edit(site, 10 * WINDOW + 200), level=3)
        write_configuration(data / "site", finish, Contents())
        halves = reports_of(tmp_path / "a", range(5)) + reports_of(tmp_path / "b", range(5, 10))
        made = worker.handle(jobs.Build(WINDOW, None, halves, [], False))
    assert set(codec.decode(made.summary, made.detail).sensors.count) == {10}
