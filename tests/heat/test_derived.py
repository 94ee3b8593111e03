"""Heat index and humidex: their values, bounds, versions and verdicts."""

import msgspec
import numpy as np
import pytest

from benchmarks.accuracy.cases import Case
from benchmarks.heat import SLOPES, run
from tests.heat.muggy import KINDS, VECTORS, Cell, muggy_city
from tests.publisher.town import seen_by_reader
from vicinal.alerts.state import Level, Mark, Verdict, decode
from vicinal.core.bounds.spread import CONFIDENCES, NORMAL_CURVE
from vicinal.core.quantities.heat import FORMULAS, heat_index, humidex
from vicinal.core.quantities.kinds import DEFAULT_KINDS, DERIVED
from vicinal.core.settings.rules import DEFAULT_RULES, Rule
from vicinal.recording.places import read_places
from vicinal.results.block import View
from vicinal.results.derived import derived_offsets
from vicinal.results.table import place_values
from vicinal.site.places import located

MUGGY = Rule("muggy", "heat_index", 39.4, average_s=20, duration_s=20, clear_s=20)
WEST = [f"g{x}{y}" for x in range(2) for y in range(4)]


def west(cell, block, kind="heat_index"):
    return seen_by_reader(cell.layout, block)["district", "west", kind, "avg"]


def judged(block, rule="muggy"):
    """The west's verdict, its marks, and the level of its alert."""
    state = decode(block.summary.alerts)
    at = [(terms.name, name) for terms, name in state.index.keys(state.rules)].index((rule, "west"))
    levels = {track.key: track.level for track in state.tracks}
    return state.judged[at], Mark(state.marks[at]), levels.get((rule, "west"), Level.NONE)


def test_the_formulas_equal_metpys_and_thermofeels():
    temperature, humidity, *theirs = np.array(VECTORS["formulas"]).T
    assert heat_index(temperature, humidity) == pytest.approx(theirs[0], abs=1e-6)
    assert humidex(temperature, humidity) == pytest.approx(theirs[1], abs=1e-6)


@pytest.mark.parametrize("kind", DERIVED)
def test_any_possible_readings_give_a_value_in_the_kinds_range(kind):
    values = FORMULAS[kind](*np.meshgrid(np.linspace(-60, 70, 131), np.linspace(0, 105, 106)))
    assert KINDS.named(kind).low < values.min() < values.max() < KINDS.named(kind).high


@pytest.mark.parametrize("kind", DERIVED)
@pytest.mark.parametrize("correlation", [-1, 0, 1])
def test_a_bound_holds_however_the_errors_are_correlated_even_at_the_formulas_steps(kind, correlation):
    random = np.random.default_rng(0)
    means = np.array(np.meshgrid([3, 4.4, 4.5, 6, 25, 26, 27, 33, 42], [15, 50, 85])).reshape(2, -1)
    first, other = random.normal(size=(2, 20_000, 1))
    errors = np.array([first, 3 * (correlation * first + np.sqrt(1 - correlation**2) * other)])
    offsets = np.array([1, 3])[:, None, None, None] * np.tile(NORMAL_CURVE, (means.shape[1], 1, 1))
    bound = derived_offsets(KINDS, np.full(means.shape[1], KINDS.named(kind).code), means, offsets)
    error = (FORMULAS[kind](*(means[:, None] + errors)) - FORMULAS[kind](*means))[..., None]
    held = ((-bound[:, 0] <= error) & (error <= bound[:, 1])).mean(0)
    assert (held >= np.array(CONFIDENCES) - 0.015).all()


def test_real_estimates_keep_the_promise_where_the_two_errors_add_up():
    scores = run(Case("synth", "substation", 60, 12, 1), SLOPES["wet heat"])
    ours = [each for each in scores if each.kind in DERIVED and each.subset == "all"]
    assert len(ours) == 8
    assert all(each.coverage >= each.confidence - 0.02 for each in ours)


def test_a_districts_value_is_exact_once_both_kinds_are_and_each_change_has_a_new_version():
    cell = Cell.of()
    first = cell.publish(33.7, 67, silent=["g00"], s012=np.nan)
    row, east = west(cell, first), ("district", "east", "heat_index", "avg")
    parts = [west(cell, first, kind) for kind in ("temperature", "humidity")]
    assert (row["status"], row["version"], row["observed"]) == ("partial", 1, 27 / 32)
    for end in ("lo", "mean", "hi"):
        assert row[end] == pytest.approx(heat_index(*np.array([each[end] for each in parts])))

    second = cell.publisher.revise(first, cell.reports(cell.window, ["g00"]))
    assert [west(cell, second, kind)["version"] for kind in ("temperature", "heat_index")] == [1, 2]
    last = cell.publisher.revise(second, cell.reports(cell.window))
    row = west(cell, last)
    assert (row["status"], row["version"], row["lo"], row["hi"]) == ("exact", 3, row["mean"], row["mean"])
    assert (row["mean"], west(cell, last, "humidex")["mean"]) == pytest.approx((44.3564, 48.0191), abs=1e-4)
    assert seen_by_reader(cell.layout, last)[east] == seen_by_reader(cell.layout, first)[east]
    assert np.array_equal(last.summary.view(View.FIRST).offsets, first.summary.districts.offsets)
    assert {key[::3] for key in seen_by_reader(cell.layout, last) if key[2] in DERIVED} == {
        ("district", "avg")
    }


def test_it_is_unknown_where_either_kind_is():
    cell = Cell.of()
    cell.publisher.estimator.unknown_gateways = range(8)
    block = cell.publish(33, 60, **{f"s{name[1:]}{slot}": np.nan for name in WEST for slot in (2, 5)})
    assert west(cell, block, "temperature")["status"] == "exact"
    assert [west(cell, block)[name] for name in ("status", "mean", "reason")] == [
        "unknown",
        None,
        "no_neighbours",
    ]


def test_deriving_changes_no_other_result_or_verdict_and_no_unused_setting():
    cells = [Cell.of(*DEFAULT_RULES, kinds=kinds) for kinds in (DEFAULT_KINDS, KINDS)]
    plain, derived = blocks = [cell.publish(36, 60, 3, silent=["g00"], s110=69) for cell in cells]
    results = [seen_by_reader(cell.layout, block) for cell, block in zip(cells, blocks, strict=True)]
    assert results[0].items() < results[1].items()
    assert plain.summary.alerts == derived.summary.alerts
    assert b"derived" not in msgspec.msgpack.encode(DEFAULT_KINDS)


def test_a_rule_goes_by_the_average_of_the_results_and_not_by_the_result_of_the_averages():
    cell = Cell.of(MUGGY)
    blocks = [cell.publish(temperature, 60) for temperature in (30, 35.5)]
    verdict, *_ = judged(blocks[1])
    assert verdict["mean"] == pytest.approx(np.mean([west(cell, each)["mean"] for each in blocks]))
    assert heat_index(np.array(32.75), np.array(60)) < MUGGY.threshold
    assert (verdict["verdict"], verdict["lo"]) == (Verdict.OVER, verdict["hi"])


def test_an_alert_is_not_cleared_while_only_the_thermometers_are_heard():
    cell, dry = Cell.of(MUGGY), {f"s{name[1:]}{slot}": np.nan for name in WEST for slot in (2, 5)}
    assert judged(cell.publish(34, 67, 3))[2] == Level.ALERT
    verdict, marks, level = judged(cell.publish(28, 50, 12, **dry))
    assert (verdict["verdict"], Mark.LACKING in marks, level) == (Verdict.UNDER, True, Level.ALERT)
    assert judged(cell.publish(28, 50, 8))[2] == Level.NONE


def test_a_suspect_hygrometer_raises_a_notice_that_names_it_and_no_alert():
    block = Cell.of(MUGGY).publish(35, 44, 10, s112=104)
    verdict, _, level = judged(block)
    [notice] = [track.alert for track in decode(block.summary.alerts).tracks if track.alert]
    assert (verdict["verdict"], level) == (Verdict.UNDECIDED, Level.NONE)
    assert (notice.rule, notice.steps[0].known.suspects) == ("suspect:heat_index", ("s112",))


def test_a_place_has_them_too_and_a_rule_can_watch_it(tmp_path):
    (tmp_path / "places.csv").write_text("place_id,lat,lon\nhome,50.004,5.002\nfar,51,6\n")
    places = located(read_places(tmp_path / "places.csv", None), muggy_city())
    cell = Cell.of(msgspec.structs.replace(MUGGY, places=("home",)), places=places)
    block = cell.publish(38, 67, 3)
    values = place_values(cell.layout, block.places, 0.95)
    ends = np.array([values.lo, values.mean, values.hi]).reshape(3, -1, 2)
    temperature, _, humidity, index, _ = ends[:, :, places.index["home"]].T
    corners = heat_index(temperature, humidity)
    assert index[0] <= corners[0] < index[1] < corners[2] <= index[2]
    assert index - index[1] == pytest.approx(corners - corners[1], rel=0.05)
    assert np.isnan(ends[:, :, places.index["far"]]).all()
    assert judged(block, "muggy@home")[2] == Level.ALERT
