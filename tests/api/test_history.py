"""Hours, days, rolling periods and the NowCast."""

import csv
import io
import itertools
import time
from datetime import UTC, datetime
from types import SimpleNamespace
from zoneinfo import ZoneInfo

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from tests.api.rig import DARK, ODD_IDS, PERIOD, START_S, Protocol, Rig, W, until
from tests.api.samples import DISTRICT, pick
from vicinal.api.history import pages, scan, series
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import Series, Tallies
from vicinal.api.rollups import builder, loader
from vicinal.api.rollups import cache as hourly
from vicinal.core.timing import Timing
from vicinal.replication.store import SPAN
from vicinal.results.periods import days_from
from vicinal.results.rollup_aqi import aqi
from vicinal.results.selection import Selection
from vicinal.results.table import SCHEMA
from vicinal.site.settings import write_settings

ALL = "stat=avg,sum,leq"


@pytest.fixture(scope="module")
def hours(tmp_path_factory):
    """An exact hour, one with a gateway dark for half of it, and ten minutes of a third."""
    with Rig(tmp_path_factory.mktemp("hours") / "site") as rig:
        rig.publish(range(W, W + 200))
        rig.publish(range(W + 200, W + 540), seed=1)
        rig.publish(range(W + 540, W + 780), silent=[DARK], seed=2)
        yield rig


@pytest.mark.parametrize("owner", [DISTRICT, "/v1/sensors/s8"])
def test_an_hour_is_made_of_its_windows(hours, owner):
    windows = hours.get(f"{owner}/history?{ALL}&from={START_S}&to={START_S + 3600}")["results"]
    rows = hours.get(f"{owner}/history?{ALL}&step=hour")["results"]
    for stat, combine in (
        ("avg", np.mean),
        ("sum", np.sum),
        ("leq", lambda levels: 10 * np.log10(np.mean(10 ** (levels / 10)))),
    ):
        exact, estimated, unfinished = pick(rows, kind="noise", stat=stat)
        means = np.array([row["mean"] for row in pick(windows, kind="noise", stat=stat)])
        assert exact["mean"] == exact["lo"] == exact["hi"] == pytest.approx(combine(means))
        assert (exact["window_end"], exact["status"], exact["version"]) == (
            "2023-11-15T01:00:00Z",
            "exact",
            PERIOD + 360,
        )
        assert estimated["lo"] < estimated["mean"] < estimated["hi"]
        assert (estimated["status"], estimated["observed"]) == ("partial", 0.75 if owner == DISTRICT else 0.5)
        assert (unfinished["status"], unfinished["reason"], unfinished["version"]) == (
            "unknown",
            "gaps",
            PERIOD + 60,
        )


def test_a_rolling_hour_ends_with_the_newest_window(hours):
    (row,) = hours.get(f"{DISTRICT}/rolling?kind=pm25&stat=avg")["results"]
    assert (row["window_start"], row["window_end"]) == ("2023-11-15T01:10:00Z", "2023-11-15T02:10:00Z")
    windows = hours.get(f"{DISTRICT}/history?kind=pm25&stat=avg")["results"]
    assert row["mean"] == pytest.approx(np.mean([each["mean"] for each in windows]))
    with hours.open(f"{DISTRICT}/rolling?kind=pm25&stat=avg&format=csv") as response:
        (line,) = csv.DictReader(io.StringIO(response.read().decode("utf-8-sig")))
    assert (line["window_end"], float(line["mean"])) == (row["window_end"], row["mean"])
    whole = hours.get(f"{DISTRICT}/history?step=hour&from={START_S + 3600}&to={START_S + 7200}")["results"]
    assert hours.get(f"{DISTRICT}/rolling?at={START_S + 7209}", "n2")["results"] == whole
    assert hours.get(f"{DISTRICT}/rolling?at={START_S + 9000}", expect=404)["error"] == "not_published"


def test_the_nowcast_weighs_whole_hours(hours):
    earlier, latest, _ = (
        hours.client().district_history("d/0", step="hour", kind="pm25", stat="avg")["mean"].to_pylist()
    )
    weight = min(earlier, latest) / max(earlier, latest)
    cast = hours.client().nowcast("d/0")
    assert cast["mean"] == pytest.approx((latest + weight * earlier) / (1 + weight))
    assert (cast["aqi"], cast["category"]) == aqi(cast["mean"])
    assert cast["aqi_lo"] <= cast["aqi"] <= cast["aqi_hi"]
    assert (cast["window_end"], cast["version"]) == ("2023-11-15T02:00:00Z", PERIOD + 720)
    assert hours.client().nowcast("d/0", at=START_S + 3600)["status"] == "unknown"


def test_long_ranges_come_in_pages_that_skip_the_empty_past(hours):
    page = hours.get("/v1/sensors/a%2Fb/history?from=0&to=32000000000&stat=avg")
    assert len(page["results"]) == 360
    assert hours.get(page["next"])["results"][0]["window_start"] == "2023-11-15T01:00:00Z"
    starts = hours.client().sensor_history("a/b", 0, stat="avg")["window_start"].to_pylist()
    assert [start.timestamp() for start in starts] == list(range(START_S, START_S + 7800, 10))
    assert hours.client().district_history("d/0", 0, step="day").num_rows == 6
    assert hours.client().district_history("d/0", 0, 100, step="hour").num_rows == 0


def test_cached_and_computed_hours_agree_to_the_bit_and_late_data_revises_both(rig):
    rig.publish(range(W, W + 361), silent=[DARK])
    rig.stop("n1")
    rig.start("n1")
    catalog = Catalog(rig.site, rig.site.data_dir("n1"))
    until(lambda: list(hourly.folder_of(catalog, rig.cell).glob("sensor-*")), 60)
    paths = [f"{owner}/history?{ALL}&step=hour" for owner in (DISTRICT, "/v1/sensors/s8")]
    before = [rig.get(path) for path in paths]
    assert before == [rig.get(path, "n2") for path in paths]
    rig.publish(range(W, W + 360))
    for path, old in zip(paths, before, strict=True):
        new = rig.get(path)
        assert new == rig.get(path, "n2")
        assert [(each["results"][0]["status"], each["results"][0]["version"]) for each in (old, new)] == [
            ("partial", PERIOD + 360),
            ("exact", PERIOD + 720),
        ]


def test_the_cache_spares_the_blocks_and_damage_to_it_changes_no_answer(hours, tmp_path, monkeypatch):
    catalog, piece = Catalog(hours.site, hours.site.data_dir("n3")), (W + SPAN, W + 2 * SPAN)
    catalog.blocks(hours.cell)
    catalog.data_dir = tmp_path
    pieces = [piece, (piece[0], piece[0] + 180), (piece[0] + 180, piece[1])]
    monkeypatch.setattr(loader, "JOB_S", 1000)
    question = Tallies([[piece]], "sensor", {0: "s8"}, Selection(stats=("avg", "leq")))
    computed = loader.load(catalog, hours.cell, question, pieces)
    monkeypatch.setattr(hourly.tallies, "CHUNK_TALLIES", 32)
    hourly.build(catalog, hours.cell, "sensor", piece[0] // SPAN)
    with monkeypatch.context() as patch:
        patch.setattr(loader._Loader, "_from_blocks", None)
        assert loader.load(catalog, hours.cell, question, pieces) == computed
    (file,) = (tmp_path / "hourly").glob("*/*")
    whole, chance = file.read_bytes(), np.random.default_rng(0)
    flips = [*range(60), *chance.choice(len(whole), 60).tolist()]
    flipped = [whole[:at] + bytes([whole[at] ^ 1 << at % 8]) + whole[at + 1 :] for at in flips]
    for damaged in [*flipped, b"", whole[:5], whole[:100], bytes(len(whole)), chance.bytes(len(whole))]:
        file.write_bytes(damaged)
        assert loader.load(catalog, hours.cell, question, pieces) == computed
    assert not file.exists()


def test_the_cache_by_sensor_spares_the_blocks_and_damage_to_it_changes_no_answer(
    hours, tmp_path, monkeypatch
):
    catalog, windows = (
        Catalog(hours.site, hours.site.data_dir("n3")),
        list(range(W + SPAN + 9, W + SPAN + 99)),
    )
    catalog.blocks(hours.cell)
    catalog.data_dir = tmp_path
    question = Series(0, 0, "sensor", ("s20", "s8"), Selection(stats=("avg", "leq"), likely=True))
    computed = series.load(catalog, hours.cell, question, windows)
    hourly.build(catalog, hours.cell, hourly.SERIES, windows[0] // SPAN)
    with monkeypatch.context() as patch:
        patch.setattr(scan, "PackedSensors", None)
        assert series.load(catalog, hours.cell, question, windows) == computed != {}
    (file,) = (tmp_path / "hourly").glob("*/*")
    whole = file.read_bytes()
    for at in range(0, len(whole), len(whole) // 40):
        file.write_bytes(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        assert series.load(catalog, hours.cell, question, windows) == computed


def test_a_damaged_cache_is_built_again(tmp_path, monkeypatch):
    monkeypatch.setattr(builder, "CHECK_S", 0.2)
    with Rig(tmp_path / "site") as rig:
        rig.stop("n2", "n3")
        rig.publish(range(W + 200, W + 361))
        folder = hourly.folder_of(Catalog(rig.site, rig.site.data_dir("n1")), rig.cell)
        (file,) = until(lambda: list(folder.glob("district-*")), 60)
        sound, answer = file.read_bytes(), rig.get(f"{DISTRICT}/history?step=hour")
        file.write_bytes(bytes(len(sound)))
        assert rig.get(f"{DISTRICT}/history?step=hour") == answer
        until(lambda: file.exists() and file.read_bytes() == sound, 60)


@pytest.mark.parametrize(
    ("free_gb", "sensors", "kept"),
    [
        (720.1, [40_000], 1000),
        (720.1, [30_000, 50_000], 500),
        (720.1, [40_000, 0], 75),
        (10, [40_000], 75),
        (10, [36], 5000),
        (1, [36], 0),
    ],
)
def test_the_newest_spans_are_kept_by_sensor_as_far_as_the_free_disk_allows(
    tmp_path, monkeypatch, free_gb, sensors, kept
):
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(total=1e12, free=int(free_gb * 1e9)))
    cells = [SimpleNamespace(sensors=each) for each in sensors]
    site = SimpleNamespace(newest=SimpleNamespace(places=()), cells_of=lambda _: cells)
    node = SimpleNamespace(site=site, name="n1", data_dir=tmp_path)
    keys = builder._keys(node, dict.fromkeys(range(5000), (360, 1)), {})
    assert [key.span for key in keys if key.table == hourly.SERIES] == list(range(5000 - kept, 5000))


def test_many_districts_come_in_one_request(hours, monkeypatch):
    monkeypatch.setattr(pages, "PAGE_PIECES", 900)
    client, order = hours.client(), [(name, "ascending") for name in ("window_start", "id", "kind", "stat")]

    def in_order(table):
        return table.cast(
            pa.schema([(f.name, getattr(f.type, "value_type", f.type)) for f in SCHEMA])
        ).sort_by(order)

    for step in ("window", "hour", "day"):
        singly = [client.district_history(name, 0, step=step) for name in ("d/0", "d/1", "d/2")]
        assert in_order(client.history(start=0, step=step)) == in_order(pa.concat_tables(singly))
        singly = [client.sensor_history(name, START_S + 7000, step=step) for name in ODD_IDS]
        assert in_order(client.history("sensor", ODD_IDS, START_S + 7000, step=step)) == in_order(
            pa.concat_tables(singly)
        )
    assert "export" in hours.get("/v1/history?scope=sensor", expect=400)["detail"]
    assert hours.get("/v1/history?id=d%2F0&id=nowhere", expect=404)["error"] == "not_found"


def test_csv_holds_every_page_and_times_may_be_in_milliseconds(hours):
    path = (
        f"/v1/sensors/%3D1%2B1/history?stat=avg&format=csv&from={START_S * 1000}&to={(START_S + 7500) * 1000}"
    )
    with hours.open(path) as response:
        assert response.getheader("Content-Type") == "text/csv; charset=utf-8"
        rows = list(csv.DictReader(io.StringIO(response.read().decode("utf-8-sig"))))
    served = hours.client().sensor_history("=1+1", START_S, START_S + 7500, stat="avg")
    assert [float(row["mean"]) for row in rows] == served["mean"].to_pylist()
    assert (len(rows), {row["id"] for row in rows}) == (750, {"'=1+1"})


@pytest.mark.parametrize(
    ("zone", "date", "lengths"),
    [
        ("Europe/Dublin", (2023, 10, 28), [24, 25, 24]),
        ("Europe/Dublin", (2023, 3, 25), [24, 23, 24]),
        ("America/Santiago", (2023, 9, 2), [24, 23, 24]),
        ("America/Havana", (2023, 11, 4), [24, 25, 24]),
        ("Australia/Lord_Howe", (2023, 4, 1), [24, 24.5, 24]),
        ("Pacific/Apia", (2011, 12, 28), [24, 24, 24]),
    ],
)
def test_local_days_neither_double_nor_lose_an_hour(zone, date, lengths):
    days = list(
        itertools.islice(days_from(datetime(*date, 12, tzinfo=ZoneInfo(zone)).timestamp(), ZoneInfo(zone)), 3)
    )
    assert [(end - start) / 3600 for start, end in days] == lengths
    assert all(one[1] == next_[0] for one, next_ in itertools.pairwise(days))


def test_a_day_of_25_hours_holds_25_hours_of_windows(tmp_path):
    with Rig(tmp_path / "site", timing=Timing(600, 60)) as rig:
        first = int(datetime(2023, 10, 27, 23, tzinfo=UTC).timestamp()) // 600
        rig.publish(range(first, first + 6 * 73))
        rows = rig.get(f"{DISTRICT}/history?step=day&tz=Europe/Dublin&kind=pm25&stat=sum")["results"]
        assert [(row["window_start"][5:16], row["version"], row["status"]) for row in rows] == [
            ("10-27T23:00", PERIOD + 144, "exact"),
            ("10-28T23:00", PERIOD + 150, "exact"),
            ("10-30T00:00", PERIOD + 144, "exact"),
        ]
        assert rows[1]["mean"] == pytest.approx(rows[0]["mean"] * 25 / 24)
        (day,) = rig.get(f"{DISTRICT}/rolling?period=day&kind=pm25&stat=sum")["results"]
        assert day == rows[2]


@pytest.mark.parametrize(
    ("zone", "day", "hours"),
    [
        ("Asia/Kolkata", 29, 24),
        ("Asia/Kathmandu", 29, 24),
        ("America/St_Johns", 29, 24),
        ("Australia/Lord_Howe", 1, 23),
    ],
)
def test_the_hours_of_any_zone_make_up_its_day(tmp_path, zone, day, hours):
    with Rig(tmp_path / "site", timing=Timing(900, 90)) as rig:
        first = int(datetime(2023, 10, day, tzinfo=UTC).timestamp()) // 900 - 60
        rig.publish(range(first, first + 200))
        path = (
            f"{DISTRICT}/history?tz={zone}&kind=pm25&stat=sum&from=2023-10-{day:02}&to=2023-10-{day + 1:02}"
        )
        (whole,), parts = (rig.get(f"{path}&step={step}")["results"] for step in ("day", "hour"))
    assert len(parts) == hours
    assert (parts[0]["window_start"], parts[-1]["window_end"]) == (whole["window_start"], whole["window_end"])
    assert sum(part["mean"] for part in parts) == pytest.approx(whole["mean"])


def test_a_step_that_is_shorter_than_the_window_is_refused(tmp_path):
    with Rig(tmp_path / "site", timing=Timing(7200, 720)) as rig:
        rig.publish(range(START_S // 7200, START_S // 7200 + 12))
        for path in "history?step=hour", "rolling?period=hour", "nowcast":
            assert "7200 s" in rig.get(f"{DISTRICT}/{path}", expect=400)["detail"]
        assert {row["status"] for row in rig.get(f"{DISTRICT}/history?step=day")["results"]} == {"exact"}


def test_an_hour_that_is_no_whole_number_of_windows_gives_the_times_that_it_holds(tmp_path):
    with Rig(tmp_path / "site", timing=Timing(2400, 240)) as rig:
        rig.publish(range(START_S // 2400, START_S // 2400 + 3))
        rows = rig.get(f"{DISTRICT}/history?step=hour&kind=pm25&stat=avg")["results"]
        assert [(row["window_start"][11:16], row["window_end"][11:16]) for row in rows] == [
            ("00:00", "01:20"),
            ("01:20", "02:00"),
        ]


def test_a_period_that_retention_has_cut_into_is_not_served(tmp_path):
    rig = Rig(tmp_path / "site", timing=Timing(3600, 60))
    write_settings(rig.site.path, replace(rig.site.settings, lateness_days=1, retention_days=3))
    with rig:
        now = int(time.time()) // 3600
        rig.publish(range(now - 5 * 24, now))
        days = rig.client().district_history("d/0", step="day")["window_start"].to_pylist()
        assert now - 72 < min(days).timestamp() / 3600 < now - 45


def test_a_period_that_an_earlier_retention_cut_into_is_not_served(tmp_path, monkeypatch):
    status = Protocol.status

    async def after_a_deletion(self):
        return replace(await status(self), deleted_before=W + 360)

    monkeypatch.setattr(Protocol, "status", after_a_deletion)
    with Rig(tmp_path / "site") as rig:
        rig.publish([W + 360])
        path = f"/v1/districts/d%2F0/history?from={START_S}&to={START_S + 86400}&step="
        assert rig.get(path + "hour")["results"] and not rig.get(path + "day")["results"]
