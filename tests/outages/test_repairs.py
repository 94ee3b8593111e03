import csv
from dataclasses import replace

import numpy as np
import pytest

from benchmarks.accuracy.cases import Case
from benchmarks.outages.order import run
from tests.outages.grid import Cell, grid_city, whole
from tests.publisher.town import WINDOW
from tests.replay.recordings import START_S, TIMING, make_source
from tests.replay.running import vicinal
from vicinal.core.quantities.kinds import Kinds
from vicinal.outages.repairs import CellWindow, order_of_repair
from vicinal.recording.writer import write_recording
from vicinal.site.cells import cut_cells, layout_of

PATCH = [f"g{x}{y}" for x in (1, 2, 3) for y in (1, 2, 3)]


def ranked(layouts, silent, gateways=None):
    cells = [CellWindow(layout, Cell(layout).publish(silent=silent)) for layout in layouts]
    return order_of_repair(cells, gateways or silent)


def test_real_repairs_in_its_order_narrow_the_bounds_more_than_in_the_obvious_orders():
    runs = [run(Case("synth", "substation", 80, 4, seed)) for seed in range(3)]
    gains = {order: sum(each[order] for each in runs) for order in runs[0]}
    assert gains["Vicinal"] > max(gains["Random"], gains["Most sensors"], gains["Deepest"])
    assert gains["Vicinal"] > 0.7 * gains["By trial"]


@pytest.mark.parametrize("cell_sensors", [1000, 120])
def test_each_gateway_comes_once_and_the_gains_add_up_to_the_whole_width(cell_sensors):
    city = grid_city()
    layouts = [layout_of(city, cell, TIMING, Kinds()) for cell in cut_cells(city, ["n"], 1, cell_sensors)]
    assert len(layouts) == 1 + (cell_sensors < len(city))
    order = ranked(layouts, PATCH)
    assert sorted(each.gateway for each in order) == PATCH
    assert sum(each.gain for each in order) == pytest.approx(1)


@pytest.mark.parametrize("cell_sensors", [1000, 120])
def test_very_many_gateways_go_by_their_shares_of_the_width(monkeypatch, cell_sensors):
    monkeypatch.setattr("vicinal.outages.repairs.ONE_BY_ONE_MAX", 3)
    monkeypatch.delattr(CellWindow, "rows")
    city = grid_city()
    layouts = [layout_of(city, cell, TIMING, Kinds()) for cell in cut_cells(city, ["n"], 1, cell_sensors)]
    gains = {each.gateway: each.gain for each in ranked(layouts, PATCH)}
    assert sorted(gains) == PATCH and sum(gains.values()) == pytest.approx(1)
    assert list(gains.values()) == sorted(gains.values(), reverse=True) and min(gains.values()) > 0
    some = [*PATCH[:3], PATCH[-1]]
    assert {each.gateway: each.gain for each in ranked(layouts, PATCH, some)} == {
        name: gains[name] for name in some
    }


def test_a_verdict_is_settled_by_one_repair_and_that_is_not_the_last():
    order = ranked([whole(grid_city())], PATCH)
    [at] = [at for at, each in enumerate(order) if ("smoke", "west") in each.settles]
    assert any(each.gateway < "g3" for each in order[at + 1 :])


def test_another_outage_in_the_same_district_keeps_its_share_of_the_width():
    [repair] = ranked([whole(grid_city())], ["g00", "g05", "g15"], ["g00"])
    assert 0 < repair.gain < 0.9


def test_districts_that_are_unknown_are_ranked_too():
    cell = Cell(layout := whole(grid_city()))
    for silent in (PATCH, layout.city.gateway_ids):
        block = cell.publisher.first(WINDOW, cell.reports(WINDOW, silent), [], overloaded=True)
        assert block.summary.districts.reason.all()
        gains = [each.gain for each in order_of_repair([CellWindow(layout, block)], silent)]
        assert np.sum(gains) == pytest.approx(1)


@pytest.fixture(scope="module")
def recording(tmp_path_factory):
    folder, source = tmp_path_factory.mktemp("repairs") / "city", make_source()
    write_recording(source, source.windows(TIMING), TIMING, folder)
    return folder


@pytest.mark.parametrize(("after_s", "silent"), [(55, ["g000", "g004"]), (10, [])])
def test_replay_ranks_what_was_silent_then_although_its_data_came_later(recording, tmp_path, after_s, silent):
    options = "--repairs", tmp_path / "order.csv", "--repairs-at", START_S + after_s
    done = vicinal("replay", recording, "--out", tmp_path / "out.parquet", *options)
    assert done.returncode == 0, done.stderr
    rows = list(csv.DictReader((tmp_path / "order.csv").read_text().splitlines()))
    assert [int(row["rank"]) for row in rows] == list(range(1, len(silent) + 1))
    assert sorted(row["gateway_id"] for row in rows) == silent


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["order.csv"], "give both"),
        (["order.csv", "--repairs-at", "2020-01-01T00:00:00Z"], "must lie in the recording"),
        (["outages.csv", "--repairs-at", START_S + 50], "part of the recording"),
    ],
)
def test_replay_refuses_bad_options_before_it_runs(recording, tmp_path, options, message):
    out = tmp_path / "out.parquet"
    done = vicinal("replay", recording, "--out", out, "--repairs", recording / options[0], *options[1:])
    assert (done.returncode, message in " ".join(done.stderr.split()), out.exists()) == (2, True, False)


def test_the_order_is_not_written_over_the_list_of_places(recording, tmp_path):
    places, listed = tmp_path / "places.csv", "place_id,lat,lon\nschool,53.3,-6.3\n"
    places.write_text(listed)
    done = vicinal(
        *("replay", recording, "--out", tmp_path / "out.parquet", "--places-out", tmp_path / "p.parquet"),
        *("--places", places, "--repairs", places, "--repairs-at", START_S + 50),
    )
    assert (done.returncode, places.read_text()) == (2, listed)


def test_tied_gateways_keep_their_order_through_each_windows_noise():
    layout, tied, rng = whole(grid_city()), ["g11", "g14", "g41", "g44"], np.random.default_rng(0)
    block, firsts = Cell(layout).publish(silent=tied), set()
    for _ in range(12):
        districts = block.summary.districts
        noise = rng.uniform(0.99, 1.01, (len(districts.mean), 1, 1))
        summary = replace(block.summary, districts=replace(districts, offsets=districts.offsets * noise))
        order = order_of_repair([CellWindow(layout, replace(block, summary=summary))], tied)
        firsts.add(tuple(each.gateway for each in order))
    assert len(firsts) == 1
