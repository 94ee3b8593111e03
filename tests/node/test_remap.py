from dataclasses import replace

import msgspec
import numpy as np
import pytest

from tests.admin.editing import decide
from tests.gateway.street import check_report
from vicinal.core.quantities.kinds import Kind, Kinds
from vicinal.core.reports.report import decode_report, lower_triangle
from vicinal.core.reports.reportcheck import RosterFacts
from vicinal.core.reports.translation import translated
from vicinal.core.sensors.city import City
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.node.workers.remap import Remapper, in_range
from vicinal.site.provisioning.create import create_site
from vicinal.site.rosters import Rosters

TIMING, RANGES = Timing(), Kinds()


def roster_of(kinds):
    names = sorted(kinds)
    places = tuple(50 + int(name) / 1e4 for name in names)
    return Roster("g", tuple(names), tuple(Kind(kinds[name]) for name in names), places, places)


def figures(report, roster):
    """Everything that the report says, by (sensor, kind), or by a pair of those."""
    sensors = list(zip(roster.sensors, roster.kinds, strict=True))
    counts = dict(zip(sensors, np.frombuffer(report.counts, "<u2").tolist(), strict=True))
    noise = [sensor for sensor in sensors if sensor[1] == Kind.NOISE]
    part = [sensor for sensor in sensors if 0 < counts[sensor] < TIMING.readings]
    said = {("count", sensor): count for sensor, count in counts.items()}
    said |= {("suspect", sensors[at]): True for at in np.frombuffer(report.suspects, "<u2")}
    pairs = []
    for kind in Kind:
        own = [sensor for sensor in part if sensor[1] == kind]
        pairs += [("covariance", own[i], own[j]) for i, j in zip(*lower_triangle(len(own)), strict=True)]
    for keys, data in [
        ([("mean", sensor) for sensor in sensors], report.means),
        ([("leq", sensor) for sensor in noise], report.leqs),
        ([("sd", sensor) for sensor in part if sensor in noise], report.leq_sds),
        (pairs, report.covariance),
    ]:
        said |= zip(keys, np.frombuffer(data, "<f4").tolist(), strict=True)
    return {key: value for key, value in said.items() if counts[key[1]]}


@pytest.mark.parametrize("seed", range(60))
def test_sensors_that_stay_keep_every_figure_and_the_rest_are_silent(seed):
    random = np.random.default_rng(seed)
    kinds = {f"{at:02d}": int(random.integers(3)) for at in range(random.integers(1, 20))}
    later = {name: kind if random.random() < 0.8 else 2 - kind for name, kind in kinds.items()}
    later = {name: kind for name, kind in later.items() if random.random() < 0.7}
    old, new = roster_of(kinds), roster_of(later | {f"{at:03d}": at % 3 for at in random.integers(0, 199, 3)})
    readings = random.normal(40, 1, (len(kinds), TIMING.readings)).astype(np.float32)
    readings[random.random(readings.shape) < random.choice([0, 0.3, 1], (len(kinds), 1))] = np.nan
    readings[0, 0] = 40
    report = check_report(
        Aggregator(old, TIMING, RANGES).close(7, readings), RosterFacts.of(old), TIMING, RANGES
    )
    report = msgspec.structs.replace(report, suspects=b"\0\0")

    body = translated(report, old, new, TIMING.readings, RANGES)

    staying = set(zip(new.sensors, new.kinds, strict=True))
    expected = {key: value for key, value in figures(report, old).items() if staying.issuperset(key[1:])}
    assert figures(check_report(body, RosterFacts.of(new), TIMING, RANGES), new) == expected


@pytest.mark.parametrize("field", ["means", "leqs", "covariance", "leq_sds"])
@pytest.mark.parametrize("seed", range(10))
def test_a_figure_out_of_range_silences_only_its_own_sensor(field, seed):
    random = np.random.default_rng(seed)
    roster = roster_of({f"{at:02d}": at % 3 for at in range(12)})
    columns = np.array(roster.kinds), np.array(roster.lat), np.array(roster.lon)
    layout = Layout(City.from_columns(roster.sensors, ["g"] * 12, ["d"] * 12, *columns), 12)
    readings = random.uniform(20, 30, (12, TIMING.readings)).astype(np.float32)
    readings[:, 0] = np.nan
    sound = Aggregator(roster, TIMING, RANGES).close(7, readings)
    report, rank = decode_report(sound), int(random.integers(4))
    sensor, figures_of_field = 3 * rank + Kind.NOISE, np.frombuffer(getattr(report, field), "<f4").copy()
    diagonal = 2 * 10 + rank * (rank + 3) // 2
    figures_of_field[{"means": sensor, "covariance": diagonal}.get(field, rank)] = 1e9
    spoiled = msgspec.msgpack.encode(msgspec.structs.replace(report, **{field: figures_of_field.tobytes()}))
    check_report(spoiled, RosterFacts.of(roster), TIMING, RANGES)

    (same, mended), dropped = in_range([sound, spoiled], layout)
    counts = np.frombuffer(check_report(mended, RosterFacts.of(roster), TIMING, RANGES).counts, "<u2")
    assert (same, dropped, np.flatnonzero(counts == 0).tolist()) == (sound, {f"{sensor:02d}": 7}, [sensor])


@pytest.mark.parametrize(
    ("window", "period_s", "counts"), [(59, 0, False), (59, 600, False), (119, 600, True)]
)
@pytest.mark.parametrize("level", [2, 3])
def test_a_long_mean_that_is_taken_for_a_sample_or_overlaps_others_is_left_out_and_named(
    tmp_path, window, period_s, counts, level
):
    roster = roster_of({"00": 1, "01": 1})
    city = City.from_columns(
        roster.sensors, "gg", "dd", *map(np.array, (roster.kinds, roster.lat, roster.lon))
    )
    old, new = (
        replace(city, traits=np.array([0, Traits(each, ReadingType.MEAN_END).packed()], np.uint32))
        for each in (60, 600)
    )
    decide(site := create_site(tmp_path / "site", old), 30, new)
    periods_s = np.array([0, period_s]) if period_s else None
    body = Aggregator(roster, TIMING, RANGES).close(
        window, np.full((2, 10), 40, np.float32), False, periods_s
    )
    remapper = Remapper(site, Rosters(site), cell := site.newest.cells[0].id)
    [kept], _ = remapper.reports([body], replace(site.of_cell(cell, site.newest.name), level=level))
    assert np.frombuffer(decode_report(kept).counts, "<u2").tolist() == [10, 10 * counts]
    assert ("'01'" in remapper.problem()) != counts
