"""The API, export, SQL and reports give the same hours and days, and they are those of the readings.

Each seed has two edits, a recut, a partner's ten-minute means and lost windows, at times of its own.
"""

import itertools
from collections import defaultdict
from dataclasses import replace
from datetime import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pytest

from tests.admin.editing import decide
from tests.api.rig import START_S, Rig
from tests.archive.asking import keyed
from tests.archive.past import configure, jobs_of, sql
from tests.publisher.town import make_publisher, reports
from vicinal.archive.archive import cells_of
from vicinal.archive.progress import Progress
from vicinal.client.export import Choice, Export, confirmed_cells
from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSettings
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import ReadingType, SensorRole, Traits
from vicinal.core.timing import DAY_S, FOREVER, HOUR_S, SPAN, Timing, time_text
from vicinal.replay.gateways import GatewayGroup, Shipment
from vicinal.replication.store import Claim, Value
from vicinal.report.calendar import Calendar, DayParts
from vicinal.report.hours import HourReader
from vicinal.report.tables import figures_table
from vicinal.results import codec
from vicinal.results.block import PeriodMeans
from vicinal.results.periods import windows_of
from vicinal.results.selection import Selection

TIMING, HOUR, ZONE = Timing(300, 60), 12, "Asia/Kolkata"
MIDNIGHT_S = START_S + 66_600
"""In that zone."""
WINDOWS = range(TIMING.window_at(MIDNIGHT_S), TIMING.window_at(MIDNIGHT_S + DAY_S))
SCOPES = "sensor", "district"
MEMBER, EVIDENCE, MEANS = Traits(), Traits(role=SensorRole.EVIDENCE), Traits(600, ReadingType.MEAN_START)


def devices(*names):
    return {(name, kind): ("park", MEMBER) for name in names for kind in ("temperature", "humidity")}


FIRST = {(f"{place}{at}", "pm25"): (place, MEMBER) for place in ("park", "quay") for at in range(3)}
FIRST |= {("partner", "pm25"): ("quay", MEANS), **devices("t0")}
SECOND = {key: row for key, row in FIRST.items() if key[0] != "quay0"} | devices("t1", "t2")
SECOND |= {(name, "pm25"): ("park", MEMBER) for name in ("park3", "park4")}
THIRD = SECOND | {("park0", "pm25"): ("quay", MEMBER), ("park1", "pm25"): ("park", EVIDENCE)}


def city_of(listed):
    (ids, kinds), (districts, traits) = zip(*listed, strict=True), zip(*listed.values(), strict=True)
    codes, north = [DEFAULT_KINDS.named(kind).code for kind in kinds], [sum(name.encode()) for name in ids]
    places = 50 + np.array(north) * 1e-5, np.full(len(ids), 5.0)
    city = City.from_columns(list(ids), ["g"] * len(ids), list(districts), np.array(codes), *places)
    return replace(city, traits=np.array([each.packed() for each in traits], np.uint32))


class Day(Rig):
    def __init__(self, folder, seed, **options):
        kinds = {"heat_index": KindSettings()}
        super().__init__(folder / "site", city=city_of(FIRST), timing=TIMING, kinds=kinds, **options)
        self.random, self.read = np.random.default_rng(seed), defaultdict(dict)
        changes = WINDOWS.start + HOUR * np.array([9, 11, 13]) + 2 * self.random.integers(1, 6, 3)
        self.lists = {0: FIRST, int(changes[0]): SECOND, int(changes[1]): THIRD}
        for first, listed in list(self.lists.items())[1:]:
            decide(self.site, first, city_of(listed))
        decide(self.site, int(changes[2]), recut=True)
        self.site = configure(self.site, url=str(folder / "store"), hot_days=0)

    def __enter__(self):
        self.start("n1")
        for name, windows in itertools.groupby(WINDOWS, lambda window: self.site.due(window).name):
            [cell] = self.site.plan_at((windows := list(windows))[0]).cells
            publisher = make_publisher(self.site.layout(cell.id, name))
            publisher.configuration = self.site.of_cell(cell.id, name)
            values = [self._built(publisher, each) for each in windows]
            for node in self.names:
                self.run(self.stores[node, cell.id].commit(values))
        return self

    def _built(self, publisher, window):
        layout = publisher.layout
        keys = [
            (name, layout.kinds[code].name)
            for name, code in zip(layout.city.sensor_ids, layout.city.kind, strict=True)
        ]
        values, partner = np.full(len(keys), np.nan, np.float32), keys.index(("partner", "pm25"))
        for row, key in enumerate(keys):
            lost = key[1] == "pm25" and self.random.random() < (0.2 if window // HOUR % 4 else 0.4)
            if not lost and (row != partner or window % 2):
                values[row] = 26 + window % HOUR + (sum(key[0].encode()) % 9 if key[1] == "pm25" else 0)
                for covered in range(window - (row == partner), window + 1):
                    self.read[covered][key] = values[row].item()
        mean, values[partner] = values[[partner]], np.nan
        heard = reports(layout, values[:, None].repeat(TIMING.readings, 1), window=window)
        block = codec.decode(*publisher.build(window, None, heard, []))
        if np.isfinite(mean).all():
            one = np.ones(1, np.uint32)
            block = replace(
                block, means=PeriodMeans(one * partner, one * 2, mean, mean * 0, one < 0, one, one)
            )
        return Value(window, 1, b"", *codec.encode(block))

    def listed(self, window):
        return self.lists[max(first for first in self.lists if first <= window)]

    def measured(self, start_s):
        """By scope and id, the mean of the hour's PM2.5 readings, if three quarters of them came."""
        due, first = defaultdict(list), TIMING.window_at(start_s)
        for window in range(first, first + HOUR):
            for key, (district, traits) in self.listed(window).items():
                whose = [("sensor", key[0]), *[("district", district)] * (traits != EVIDENCE)]
                for each in whose * (key[1] == "pm25"):
                    due[each].append(self.read[window].get(key, np.nan))
        enough = (key for key, own in due.items() if np.isfinite(own).sum() >= 0.75 * max(len(own), HOUR))
        return {key: np.nanmean(due[key]) for key in enough}

    def reported(self, start_s, end_s, column):
        client, calendar = self.client("n1"), Calendar(start_s, end_s, ZoneInfo(ZONE), DayParts())
        kinds = HourReader(client, confirmed_cells(client), calendar, 0.95).figures([], lambda: None)
        rows = ((scope, row) for scope in SCOPES for row in figures_table(kinds, scope).to_pylist())
        return {(scope, r["id"], r["kind"]): r[column] for scope, r in rows if r[column] is not None}

    def history(self, step, zone="UTC", hours=(0, 24)):
        start_s, end_s = (MIDNIGHT_S + at * HOUR_S for at in hours)
        ids = "".join(f"&id={name}" for name in sorted({name for name, _ in FIRST | THIRD}))
        path = f"/v1/history?from={start_s}&to={end_s}&stat=avg&step={step}&tz={zone}"
        rows = []
        for page in f"{path}&scope=district", f"{path}&scope=sensor{ids}":
            while page:
                answer = self.get(page)
                rows, page = rows + answer["results"], answer.get("next")
        return {key: row for key, row in keyed(rows).items() if key[0] >= time_text(MIDNIGHT_S)}

    def exported(self, step, ids=(), hours=(0, 24)):
        choice = Choice(SCOPES, Selection(stats=("avg",)), ids, step, ZONE, traits=True)
        export = Export(self.client("n1"), *(MIDNIGHT_S + at * HOUR_S for at in hours), choice)
        return pa.concat_tables(export.tables()).to_pylist()

    def client(self, *nodes):
        return super().client(*nodes, timeout_s=120)


@pytest.fixture(scope="module", params=[1, 2])
def day(request, tmp_path_factory):
    with Day(tmp_path_factory.mktemp("day"), request.param) as made:
        yield made


def of_pm25(figures):
    return {key[:2]: value for key, value in figures.items() if key[2] == "pm25"}


def hours_and_their_windows(day, *whose):
    """Each local hour's row, with the windows that it holds."""
    for key, row in day.history("hour", ZONE).items():
        if key[1:4] == whose:
            first = TIMING.window_at(datetime.fromisoformat(key[0]).timestamp())
            yield row, range(first, first + HOUR)


@pytest.mark.parametrize(("first", "end"), [(0, 24), (7, 9), (7, 12), (9, 10), (11, 12), (13, 14)])
def test_measured_hours_are_those_of_the_readings_by_the_list_of_their_time(day, first, end):
    hours = [day.measured(MIDNIGHT_S + at * HOUR_S) for at in range(first, end)]
    means = {key: np.mean([each[key] for each in hours if key in each]) for key in set().union(*hours)}
    found = day.reported(MIDNIGHT_S + first * HOUR_S, MIDNIGHT_S + end * HOUR_S, "mean_measured")
    assert of_pm25(found) == pytest.approx(means, abs=0.006)


def test_a_running_mean_is_the_same_wherever_the_report_begins(day):
    whole, *parts = (
        day.reported(MIDNIGHT_S + first * HOUR_S, MIDNIGHT_S + end * HOUR_S, "highest_8h_at_least")
        for first, end in [(0, 24), *itertools.pairwise(range(0, 25, 4))]
    )
    assert {key: max(each.get(key, -np.inf) for each in parts) for key in whole} == whole != {}


def test_a_half_hour_zone_has_the_means_that_its_hours_hold(day):
    hours = list(hours_and_their_windows(day, "sensor", "partner", "pm25"))
    for row, windows in hours:
        read = [day.read[each].get(("partner", "pm25"), np.nan) for each in windows]
        assert row["observed"] == pytest.approx(np.isfinite(read).mean(), abs=1e-3)
        assert row["observed"] < 0.75 or row["mean"] == pytest.approx(np.nanmean(read))
    assert len(hours) == 24


def test_a_derived_hour_is_the_mean_of_its_windows_though_the_district_grew(day):
    whose, windows = ("district", "park", "heat_index"), day.history("window")
    hours = list(hours_and_their_windows(day, *whose))
    for row, own in hours:
        mean = np.mean([windows[time_text(TIMING.start_s(each)), *whose, "avg"]["mean"] for each in own])
        assert (row["status"], row["lo"], row["hi"]) == ("exact", pytest.approx(mean), row["lo"])
    assert len(hours) == 24


def test_at_level_2_hours_keep_the_values_that_their_versions_had(tmp_path):
    with Day(tmp_path, 1, level=2) as day:
        assert not any(
            row["observed"] for row, _ in hours_and_their_windows(day, "sensor", "partner", "pm25")
        )
        whose, windows = ("district", "park", "heat_index"), day.history("window")
        row, own = list(hours_and_their_windows(day, *whose))[9]
        means = [windows[time_text(TIMING.start_s(each)), *whose, "avg"]["mean"] for each in own]
        sizes = [1 if day.listed(each) is FIRST else 3 for each in own]
        assert row["mean"] == pytest.approx(np.average(means, weights=sizes))


@pytest.mark.parametrize("step", ["hour", "day"])
def test_an_export_has_the_periods_of_the_api(day, step):
    rows = [row | {"window_start": time_text(row["window_start"].timestamp())} for row in day.exported(step)]
    ours, theirs = (
        {key: [row[name] for name in ("status", "mean", "lo", "hi", "version")] for key, row in each.items()}
        for each in (keyed(rows), day.history(step, ZONE))
    )
    assert ours == theirs


@pytest.mark.parametrize("hours", [(7, 12), (9, 10), (11, 14)])
def test_an_hour_of_the_api_or_an_export_is_the_same_whatever_period_is_asked_for(day, hours):
    starts = {time_text(MIDNIGHT_S + at * HOUR_S) for at in range(*hours)}
    whole = {key: row for key, row in day.history("hour", ZONE).items() if key[0] in starts}
    assert day.history("hour", ZONE, hours) == whole != {}
    rows = [row for row in day.exported("hour") if time_text(row["window_start"].timestamp()) in starts]
    assert sorted(map(str, day.exported("hour", hours=hours))) == sorted(map(str, rows))


@pytest.mark.parametrize(("step", "ids"), [("window", ()), ("window", ("quay0",)), ("hour", ("park1",))])
def test_an_export_has_the_traits_of_each_rows_time(day, step, ids):
    rows = [row for row in day.exported(step, ids) if row["scope"] == "sensor"]
    for row in rows:
        _, traits = day.listed(TIMING.window_at(row["window_start"].timestamp()))[row["id"], row["kind"]]
        assert (row["reading_period_s"], row["reading_type"], row["role"]) == traits.cells()
    assert rows


def test_a_report_has_the_hours_and_the_exact_days_of_the_api(day):
    found, hours = day.reported(MIDNIGHT_S, MIDNIGHT_S + DAY_S, "mean_estimated"), defaultdict(list)
    for key, row in day.history("hour", ZONE).items():
        hours[key[1:4]] += [row["mean"]] * (row["mean"] is not None)
    assert found == pytest.approx({k: np.mean(own) for k, own in hours.items() if len(own) >= 18}, abs=0.006)
    days = {
        key[1:4]: row["mean"] for key, row in day.history("day", ZONE).items() if row["status"] == "exact"
    }
    assert {key: found[key] for key in days} == pytest.approx(days, abs=0.006)
    assert ("district", "park", "heat_index") in days


def test_sql_has_the_hours_of_the_api(day):
    for cell in cells_of(day.site):
        jobs, (first, end) = jobs_of(day.site, cell), day.site.span(cell)
        spans = range(max(first, WINDOWS.start) // SPAN, (min(end, WINDOWS.stop) - 1) // SPAN + 1)
        for extent in ((span * SPAN, (span + 1) * SPAN) for span in spans):
            jobs.upload(Claim(cell, *extent, day.stores["n1", cell].digest(*extent)))
        jobs.publish(Progress([(spans.start, spans.stop)], [(spans.stop * SPAN, FOREVER)]))
    found = keyed(sql(day.site, "FROM hours WHERE stat = 'avg'"))
    assert {key: row for key, row in found.items() if key[0] >= time_text(MIDNIGHT_S)} == day.history("hour")


@pytest.mark.parametrize("timing", [Timing(1200, 100), Timing(3600, 300)])
def test_no_estimate_of_a_gateway_is_measured(tmp_path, timing):
    random, came = np.random.default_rng(0), []
    with Rig(tmp_path / "site", timing=timing) as rig:
        layout = rig.site.layout(rig.cell, None)
        city, publisher = layout.city, make_publisher(layout)
        gateways = GatewayGroup(
            {at: city.roster(at) for at in range(len(city.members))}, timing, layout.kinds
        )
        for window in range(*windows_of(timing, (START_S, START_S + HOUR_S))):
            came.append(readings := random.uniform(30, 45, (len(city), timing.readings)).astype(np.float32))
            readings[::2, 3 : 4 + window % 3] = np.nan
            shipped = [Shipment(at, window, 0.0, readings[own], {}) for at, own in enumerate(city.members)]
            block = publisher.build(window, None, [each.body for each in gateways.close(shipped)], [])
            rig.run(rig.commit(rig.cell, [Value(window, 1, b"", *block)], rig.names))
        client, calendar = (
            rig.client(timeout_s=120),
            Calendar(START_S, START_S + HOUR_S, ZoneInfo("UTC"), DayParts()),
        )
        kinds = HourReader(client, confirmed_cells(client), calendar, 0.95).figures([], lambda: None)
    every = np.hstack(came).astype(float)
    leq = 10 * np.log10(np.nanmean(10 ** (every / 10), 1))
    means = np.where(city.kind == layout.kinds.named("noise").code, leq, np.nanmean(every, 1))
    found = {row["id"]: row["mean_measured"] for row in figures_table(kinds, "sensor").to_pylist()}
    assert found == pytest.approx(dict(zip(city.sensor_ids, means, strict=True)), abs=1e-4)
