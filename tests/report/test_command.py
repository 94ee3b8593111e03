"""`vicinal report` against read services: what it measures, what it writes, and what it refuses."""

from html.parser import HTMLParser

import numpy as np
import pytest

from tests.admin.editing import decide
from tests.api.rig import DARK, ODD_IDS, START_S, Rig, small_city
from tests.api.samples import WITHOUT_S9
from tests.archive.past import vicinal
from tests.report.running import report
from vicinal.core.sensors.places import Places
from vicinal.core.timing import Timing
from vicinal.site.plan import Contents


def numbers(rows, name, kind, *columns):
    [row] = (each for each in rows if (each["id"], each["kind"]) == (name, kind))
    return [float(row[column]) if row[column] else None for column in columns]


@pytest.fixture(scope="module")
def morning(tmp_path_factory):
    """Three cells, and a node down. A gateway is dark for a fifth of hour 2 and two thirds of hour 3."""
    listed = Contents(small_city(), places=Places(("<b>school",), (50.003,), (5.0,), (300,)))
    options = {"city": listed, "timing": Timing(60, 6), "sensors_max": 24}
    with Rig(tmp_path_factory.mktemp("morning") / "site", **options) as rig:
        windows = range(START_S // 60, START_S // 60 + 180)
        rig.publish(windows[:108])
        rig.publish(windows[108:160], silent=[DARK], seed=1)
        rig.publish(windows[160:], seed=2)
        assert len(rig.site.newest.cells) == 3
        rig.stop("n1")
        rig.cut.add("n1")
        yield rig


def test_only_readings_that_came_are_measured(morning, tmp_path):
    files, client = report(morning, tmp_path, 3), morning.client()
    members = small_city().sensor_ids[1:12:3]
    windows = client.history("sensor", members, START_S, START_S + 7200, stat="avg").to_pylist()
    read = [row for row in windows if row["status"] == "exact"]
    for scope, name, own in ("sensor", "s10", ["s10"]), ("district", "d/0", members):
        hours = [[r["mean"] for r in read if r["id"] in own and r["window_start"].hour == h] for h in (0, 1)]
        expected = [200 / 3, np.mean(list(map(np.mean, hours)))]
        served = client.history(scope, [name], START_S, step="hour", kind="pm25", stat="avg")
        expected += [np.mean(served[column]) for column in ("mean", "lo", "hi")]
        columns = "capture_percent", "mean_measured", "mean_estimated", "mean_at_least", "mean_at_most"
        found = numbers(files[f"{scope}s"], name, "pm25", *columns)
        assert found[:3] == pytest.approx(expected[:3]) and found[3:] == pytest.approx(expected[3:], abs=0.02)
        assert found[3] <= expected[3] < expected[4] <= found[4]
    served = client.place_history("<b>school", START_S, step="hour", kind="pm25", stat="avg")
    found = numbers(files["places"], "<b>school", "pm25", "capture_percent", "hours_unknown")
    assert found == [0, served["mean"].null_count]
    assert (len(files["sensors"]), len(files["districts"])) == (36, 9)


def test_users_text_stays_text_and_their_limits_apply(morning, tmp_path):
    (limits := tmp_path / "ours.csv").write_text("name,kind,statistic,limit\n=<script>x,pm25,hour,5\n")
    files = report(morning, tmp_path / "out", 3, "--limits", limits)
    assert {row["id"] for row in files["sensors"]} >= {*ODD_IDS, "'=1+1"} - {"=1+1"}
    assert {row["name"] for row in files["exceedances"]} == {"'=<script>x"}
    assert numbers(files["exceedances"], "s10", "pm25", "measured", "at_least", "at_most") == [2, 3, 3]
    page, tags, texts = HTMLParser(), set(), []
    page.handle_starttag, page.handle_data = lambda tag, _: tags.add(tag), texts.append
    page.feed((tmp_path / "out/report.html").read_text(encoding="utf-8"))
    assert "svg" in tags and not tags & {"script", "b"}
    assert {"=<script>x", "<b>school", "indicative"} <= set(map(str.strip, texts))


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (("--from", "2023-11-17"), "--from must be before --to"),
        (("--from", "2023-11-15T23:30"), "one whole hour"),
        (("--from", "2001-01-01"), "at most 20 years"),
        (("--from", "2020-01-01", "--to", "2021-01-01"), "no results are published"),
        (("--tz", "Mars"), "IANA time zone"),
        (("--lden-hours", "7,23,19"), "three rising hours"),
        (("--limits", "nowhere.csv"), "there is no file"),
        (("--out", __file__), "needs a folder"),
    ],
)
def test_a_mistake_is_named_and_writes_nothing(morning, tmp_path, options, message):
    usual = "--from", "2023-11-15", "--to", "2023-11-16", "--out", tmp_path / "out"
    done = vicinal("report", morning.site.path, *usual, *options)
    assert (done.returncode, list(tmp_path.iterdir())) == (2, []) and message in done.stderr


def test_it_replaces_an_earlier_report_but_no_list_of_the_same_name(morning, tmp_path):
    (ours := tmp_path / "sensors.csv").write_text("our list")
    done = vicinal("report", morning.site.path, "--from", START_S, "--to", START_S + 3600, "--out", tmp_path)
    assert "another folder" in done.stderr and ours.read_text() == "our list"
    (tmp_path / "limits-used.csv").touch()
    assert len(report(morning, tmp_path, 1)["sensors"]) == 36


def test_an_edit_and_a_recut_in_one_span_cost_no_hour(tmp_path):
    rig, first = Rig(tmp_path / "site", timing=Timing(60, 6)), START_S // 60
    decide(rig.site, first + 50, WITHOUT_S9)
    decide(rig.site, first + 80, recut=True)
    with rig:
        rig.publish(range(first, first + 80))
        rig.publish(range(first + 80, first + 180), seed=1)
        sensors = report(rig, tmp_path / "out", 3)["sensors"]
        hours = rig.client().sensor_history("s10", START_S, step="hour", stat="avg")["mean"]
    found = numbers(sensors, "s10", "pm25", "hours_measured", "mean_measured")
    assert found == pytest.approx([3, np.mean(hours)])
    assert numbers(sensors, "s9", "temperature", "hours_measured", "hours_unknown") == [1, 2]
