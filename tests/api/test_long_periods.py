"""Months and years, and a period's lowest and highest hour."""

import csv

import numpy as np
import pytest

from tests.api.rig import DARK, PERIOD, START_S, Rig
from tests.api.samples import DISTRICT, pick
from tests.archive.past import vicinal
from vicinal.api.history import pages
from vicinal.core.timing import Timing

FIRST = START_S // 3600
DECEMBER = "from=2023-12-01&to=2024-01-01&tz=Europe/Berlin"


@pytest.fixture(scope="module")
def winter(tmp_path_factory):
    """Hourly windows from 15 November to 3 January. A gateway is dark for five hours of 10 December."""
    with Rig(tmp_path_factory.mktemp("winter") / "site", timing=Timing(3600, 360)) as rig:
        windows, dark = range(FIRST, FIRST + 1200), range(FIRST + 605, FIRST + 610)
        for seed in range(5):
            rig.publish([each for each in windows[seed::5] if each not in dark], seed=seed)
        rig.publish(dark, silent=[DARK])
        yield rig


def test_a_local_month_is_made_of_its_hours(winter):
    path = f"{DISTRICT}/history?{DECEMBER}&kind=noise"
    hours = winter.get(f"{path}&step=hour&stat=avg,leq")["results"]
    month = winter.get(f"{path}&step=month&stat=avg,min,max,leq_min,leq_max&likely=true")["results"]
    means = {stat: [row["mean"] for row in pick(hours, stat=stat)] for stat in ("avg", "leq")}
    assert {row["stat"]: row["mean"] for row in month} == {
        "avg": pytest.approx(np.mean(means["avg"])),
        "min": min(means["avg"]),
        "max": max(means["avg"]),
        "leq_min": min(means["leq"]),
        "leq_max": max(means["leq"]),
    }
    for row in month:
        assert (row["window_start"], row["window_end"]) == ("2023-11-30T23:00:00Z", "2023-12-31T23:00:00Z")
        assert (row["status"], row["version"]) == ("partial", PERIOD + 744)
        assert row["lo"] <= row["likely_lo"] <= row["mean"] <= row["likely_hi"] <= row["hi"]


def test_a_period_with_over_a_quarter_missing_is_unknown(winter):
    client = winter.client()
    months = client.sensor_history("s20", step="month", stat="avg,max")
    assert months["status"].to_pylist() == [*["unknown"] * 2, *["exact"] * 2, *["unknown"] * 2]
    years = client.sensor_history("s20", step="year", stat="avg").to_pylist()
    assert [(row["window_start"].year, row["reason"], row["version"] - PERIOD) for row in years] == [
        (2023, "gaps", 47 * 24),
        (2024, "gaps", 3 * 24),
    ]


def test_many_ids_come_the_same_in_batches(winter, monkeypatch):
    path = f"/v1/history?{DECEMBER}&step=month&stat=avg,max"
    whole = winter.get(path)
    monkeypatch.setattr(pages, "BATCH_HOURS", 744)
    assert winter.get(path) == whole and len(whole["results"]) == 3 * 3 * 2


def test_a_highest_hour_that_makes_no_sense_or_costs_too_much_is_refused(winter):
    assert "day, month or year" in winter.get(f"{DISTRICT}/history?stat=max&step=hour", expect=400)["detail"]
    assert "avg, sum, leq, not" in winter.get(f"{DISTRICT}?stat=max", expect=400)["detail"]
    many = "/v1/history?scope=sensor&step=year&stat=min" + "&id=s20" * 60
    assert "at most 56 ids" in winter.get(many, expect=400)["detail"]


def test_export_has_them_too(winter, tmp_path):
    options = "--step", "month", "--stat", "max", "--from", "2023-12-01", "--to", "2024-01-01"
    done = vicinal("export", winter.site.path, "--out", out := tmp_path / "out.csv", *options)
    assert done.returncode == 0, done.stderr
    rows = list(csv.DictReader(out.open(encoding="utf-8-sig")))
    assert ({row["stat"] for row in rows}, len(rows)) == ({"max"}, 36 + 9)
