"""Every reader of the validated view, after amendments that cross a recut, late data and a retraction."""

import csv
import io
import json
import math
import os
import subprocess
import sys
import threading
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import urlopen

import pyarrow.parquet as pq
import pytest

from tests.api.rig import START_S, small_city, until
from tests.archive.past import vicinal
from tests.desk.office import Provider, call, killed_at, new_bundle, open_desk, serving, write_desk_settings
from tests.opendata import sites
from tests.opendata.sites import DAY, END, FIRST, HOUR, SILENT, contents, key_of, take_back
from tests.quality.dead import dead
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.desk import jobs, reads
from vicinal.desk.jobs import Jobs
from vicinal.opendata import settings, shelf
from vicinal.opendata.publisher import Publisher
from vicinal.quality.source import Published
from vicinal.validated import currency, files, manifest
from vicinal.validated.files import ValidatedFiles

CITY = small_city()
DISTRICT_OF = {name: CITY.district_ids[at] for name, at in zip(CITY.sensor_ids, CITY.district, strict=True)}
END_S = START_S + 51 * HOUR_S
RETRACTED = FIRST + 46 * HOUR
UTC_DAYS, TOKYO_DAY = (START_S, START_S + DAY_S), START_S + 15 * HOUR_S
FIGURES = "mean", "lo", "hi"
PANDAS = Path(sys.prefix) / "pandas"


def during(first, end):
    return {"from": START_S + first * HOUR_S, "to": START_S + end * HOUR_S}


def values(*hours):
    return {"values": [{"time": START_S + hour * HOUR_S, "value": 50.5 + hour} for hour in hours]}


# The outage is in hours 10 to 12, the recut in hour 31, and the retraction from hour 46.
# s9 retires in hour 5. s8 and s11 are microphones.
AMENDMENTS = [
    {"action": "void", "sensor_id": "s10", **during(9, 33)},
    {"action": "replace", "sensor_id": "s10", "kind": "pm25", **values(8, 9)},
    {"action": "rescale", "sensor_id": "s13", "kind": "pm25", "gain": 3, **during(0, 51)},
    {"action": "rescale", "sensor_id": "s13", "kind": "pm25", "gain": 0.5, "offset": -1, **during(30, 40)},
    {"action": "replace", "sensor_id": "s13", "kind": "pm25", **values(10, 31)},
    {"action": "rescale", "sensor_id": "s11", "kind": "noise", "offset": 6, **during(2, 14)},
    {"action": "void", "sensor_id": "s9", **during(0, 3)},
    {"action": "void", "sensor_id": "s22", "kind": "pm25", **during(10, 49)},
    *({"action": "void", "sensor_id": f"s{at}", **during(20, 21)} for at in (24, 27, 30, 33)),
]


@pytest.fixture
def office(tmp_path):
    with sites.changing(tmp_path / "site") as rig, closing(Provider()) as provider:
        write_desk_settings(rig.site.path, tmp_path / "store", provider.url)
        file = rig.site.path / "desk.toml"
        file.write_text(f'open_data = "{tmp_path / "open"}"\nlicence = "CC0-1.0"\n{file.read_text()}')
        desk = open_desk(bundle := new_bundle(rig.site.path, tmp_path), sites.patient_client(rig))
        with serving(desk, own := Jobs(desk, bundle)) as url:

            def amend(body, key=None):
                status, answer = call(
                    f"{url}/v1/amendments", provider.token(), "POST", body | {"reason": "r"}, key
                )
                assert status == 202, answer

            def get(path, **query):
                return call(f"{url}{path}?{urlencode(query, doseq=True)}", provider.token())

            yield SimpleNamespace(
                rig=rig, desk=desk, jobs=own, amend=amend, get=get, url=url, out=tmp_path / "open"
            )


def agree(rows, expected):
    """Bounds may reach 1% further."""
    found = {}
    for row in rows:
        start = row["window_start"]
        row = row | {"window_start": datetime.fromisoformat(start) if isinstance(start, str) else start}
        found[key_of(row)] = None if row["mean"] in (None, "") else [float(row[each]) for each in FIGURES]
    assert len(found) == len(rows) and found.keys() == expected.keys()
    for key, value in expected.items():
        assert (found[key] is None) == (value is None), key
        if value:
            assert found[key][0] == pytest.approx(value[0], rel=1e-5), key
            assert found[key] == pytest.approx(value, abs=0.01 * (value[2] - value[1]) + 1e-3), key


def run(*arguments):
    done = vicinal(*arguments)
    assert done.returncode == 0, done.stderr
    return done.stdout


def by_pandas(served):
    """The hours, and the days of UTC and of Tokyo, by (start, scope, id, kind): mean and bound, or None."""
    assert PANDAS.is_dir(), "`make install` puts pandas there"
    hours = [
        dict(zip(("start_s", "scope", "id", "kind"), key, strict=True))
        | {name: row[name] for name in FIGURES}
        | {"district": DISTRICT_OF.get(key[2])}
        for key, row in served.items()
    ]
    given = json.dumps({"hours": hours, "amendments": AMENDMENTS, "days": [*UTC_DAYS, TOKYO_DAY]})
    program, paths = Path(__file__).with_name("by_pandas.py"), os.environ | {"PYTHONPATH": str(PANDAS)}
    found = json.loads(subprocess.check_output([sys.executable, program], input=given, env=paths, text=True))
    return [
        {tuple(row[:4]): None if math.isnan(row[4]) else row[4:] for row in found[name]}
        for name in ("hours", "days")
    ]


def starting(found, *starts_s):
    return {key: value for key, value in found.items() if key[0] in starts_s}


def from_csv(text):
    """Without the quote that keeps a spreadsheet from taking an id for a formula."""
    return [
        row | {"id": row["id"].removeprefix("'")} for row in csv.DictReader(io.StringIO(text, newline=""))
    ]


def check_open_data(out, hours):
    agree(list(sites.rows_in(out).values()), hours)
    paths = sorted(out.glob("days/*.csv"))
    agree([row for file in paths for row in from_csv(file.read_bytes().decode("utf-8-sig"))], hours)
    features = json.loads((out / "latest.geojson").read_bytes())["features"]
    last = {key: value for key, value in starting(hours, max(hours)[0]).items() if key[1] == "sensor"}
    agree([{"scope": "sensor"} | each["properties"] for each in features], last)


def check_desk(office, hours, days):
    for step, expected in ("hour", hours), ("day", starting(days, *UTC_DAYS)):
        answers = (
            office.get("/v1/validated", id=ids, step=step, **during(0, 48 if step == "day" else 51))[1]
            for ids in (CITY.sensor_ids, [])
        )
        agree([row for each in answers for row in each["results"]], expected)


def check_exports(site, out, hours, days):
    run("export", site, "--validated", "--out", out)
    agree(pq.read_table(out).to_pylist(), hours)
    by_day = "--step", "day", "--tz", "Asia/Tokyo", "--from", "2023-11-16", "--to", "2023-11-17"
    run("export", site, "--validated", "--out", out, *by_day)
    agree(pq.read_table(out).to_pylist(), starting(days, TOKYO_DAY))


def check_sql(site, hours):
    agree(from_csv(run("sql", site, "FROM validated")), hours)
    later = {key: value for key, value in hours.items() if key[0] >= START_S + DAY_S}
    agree(from_csv(run("sql", site, "FROM validated WHERE window_start >= '2023-11-16'")), later)


def check_reports(site, folder, days):
    for start_s in UTC_DAYS:
        first, end = (datetime.fromtimestamp(each, UTC).date() for each in (start_s, start_s + DAY_S))
        run("report", site, "--validated", "--from", first, "--to", end, "--out", out := folder / str(first))
        means = {
            (start_s, scope, row["id"], row["kind"]): row["mean_estimated"]
            for scope in ("sensor", "district")
            for row in from_csv((out / f"{scope}s.csv").read_bytes().decode("utf-8-sig"))
        }
        assert {key: float(mean) if mean else None for key, mean in means.items()} == {
            key: value and pytest.approx(value[0], abs=0.01) for key, value in starting(days, start_s).items()
        }


def test_all_readers_agree_with_pandas_on_the_raw_hours(office, tmp_path):
    rig, site, as_read = office.rig, office.rig.site.path, sites.served(office.rig, END_S)

    def followed(end_s):
        office.jobs.validate()
        office.jobs.publish()
        hours, days = by_pandas(sites.served(rig, end_s))
        check_open_data(office.out, hours)
        check_desk(office, hours, days)
        return hours, days

    for each in AMENDMENTS:
        office.amend(each)
    office.amend({"action": "void", "sensor_id": "s16", **during(0, 51)}, "mistake")
    office.jobs.validate()
    office.amend({"action": "undo", "key": "mistake"})
    first, _ = followed(END_S)
    assert sites.served(rig, END_S) == as_read

    rig.publish(SILENT[:HOUR], seed=3)
    take_back(rig, RETRACTED, END + DAY)
    hours, days = followed(START_S + 46 * HOUR_S)
    stored = contents(tmp_path / "store" / "validated") | contents(office.out)
    assert b"CC0-1.0" in stored["LICENCE.txt"] and not any(b"ana@" in each for each in stored.values())
    assert len(list((tmp_path / "store" / "validated").iterdir())) == 3
    run("publish", site, "--out", tmp_path / "by command")
    assert sites.rows_in(tmp_path / "by command") == sites.rows_in(office.out)
    check_exports(site, tmp_path / "hours.parquet", hours, days)
    check_sql(site, hours)
    check_reports(site, tmp_path, days)

    rig.serials.update({key: 1 << 30 for key in rig.serials if key[1] >= RETRACTED})
    rig.publish(range(RETRACTED, END), seed=4)
    again, _ = followed(END_S)
    for hour in 10, 47:  # Late data has changed the one, and the other was retracted. The void outlasts both.
        key = START_S + hour * HOUR_S, "sensor"
        assert again[*key, "s22", "pm25"] is None and again[*key, "s19", "pm25"] != first[*key, "s19", "pm25"]


def test_no_reader_gets_hours_that_lack_an_amendment_and_a_kill_leaves_whole_days(office, monkeypatch):
    book, store = office.desk.book, office.desk.book.store
    monkeypatch.setattr(reads, "PATIENCE_S", 0)

    def voided():
        rows = ValidatedFiles(book).hours(START_S, END_S)
        return sum(each == "void" for each in rows["amended"].to_pylist())

    with pytest.raises(Unavailable, match="have not been made"):
        voided()
    office.jobs.validate()
    early = ValidatedFiles(book)
    office.amend(AMENDMENTS[0])
    for step in 1, 3, 5, 7:  # After each day's file, after the manifest, and after a removal.
        assert step > 5 or office.get("/v1/validated", **during(0, 1))[0] == 503
        with killed_at(store, step if step < 7 else 1) as deaths:
            office.jobs.validate()
        assert deaths and (step < 5 or voided() == 24)
    office.jobs.validate()
    assert voided() == 24 and len(store.sizes(manifest.FOLDER)) == 4
    assert early.hours(START_S, END_S) == ValidatedFiles(book).hours(START_S, END_S)

    name = f"{manifest.FOLDER}/{manifest.read(store).days[START_S].name}"
    store.put(name, store.get(name)[:-1])
    with pytest.raises(Damaged):
        voided()
    office.jobs.validate()
    sites.keep_from(monkeypatch, START_S + DAY_S)
    office.jobs.validate()
    assert voided() == 9 and len(store.sizes(manifest.FOLDER)) == 3
    assert office.get("/v1/validated", step="day", tz="Asia/Kolkata", **during(0, 51))[0] == 400


def test_readers_fail_once_the_desk_has_stopped_and_the_nodes_have_more(office, monkeypatch):
    monkeypatch.setattr(reads, "PATIENCE_S", 0)
    monkeypatch.setattr(files, "PATIENCE_S", 0)
    office.jobs.validate()
    monkeypatch.setattr(currency, "TRUSTED_S", 0)
    site = office.rig.site.path
    assert ValidatedFiles.open(site).stamps
    office.rig.publish(range(END, END + HOUR))
    with pytest.raises(Unavailable, match="behind the nodes"):
        ValidatedFiles.open(site)
    assert [office.get("/v1/validated", **during(0, end))[0] for end in (48, 52)] == [200, 503]
    monkeypatch.setattr(currency, "TRUSTED_S", 3600)
    assert ValidatedFiles.open(site).stamps


def test_a_void_during_a_run_of_publish_leaves_the_open_data_once_it_is_undone(office):
    def publish(hours):
        folder, chosen = office.rig.site.path, settings.PublishSettings()
        with shelf.opened(str(office.out), folder, chosen) as store:
            Publisher(folder, chosen, Published(office.desk.client)).publish(hours, store, lambda *_: None)
        return sites.rows_in(office.out)[START_S + 9 * HOUR_S, "sensor", "s10", "pm25"]["amended"]

    office.jobs.validate()
    early = ValidatedFiles(office.desk.book)
    office.amend(AMENDMENTS[0], "mistake")
    office.jobs.validate()
    assert publish(early) == "void"
    office.amend({"action": "undo", "key": "mistake"})
    office.jobs.validate()
    assert publish(ValidatedFiles(office.desk.book)) is None


def test_a_job_that_keeps_failing_is_unhealthy_until_it_succeeds(monkeypatch):
    monkeypatch.setattr(jobs, "FAILING_S", 0.05)
    monkeypatch.setattr(jobs, "RETRY_S", 0.01)
    mended = threading.Event()

    def work():
        if not mended.is_set():
            raise Unavailable("no node answers")

    (job := jobs.Job("the files", work, 3600)).start()
    until(lambda: job.is_unhealthy)
    assert not job.keeps_up
    mended.set()
    until(lambda: job.keeps_up)


def test_the_desks_probe_names_a_job_that_keeps_failing(office, monkeypatch):
    assert urlopen(f"{office.url}/healthz").status == 200
    monkeypatch.setattr(jobs.Job, "is_unhealthy", property(lambda job: job.what == "the open data"))
    with pytest.raises(HTTPError, match="503") as refusal:
        urlopen(f"{office.url}/healthz")
    assert b"the open data" in refusal.value.read()


def test_the_desk_lists_silent_devices_apart_from_silent_gateways(office):
    assert office.get("/v1/devices")[0] == 503
    with dead(office.rig, "s19"), dead(office.rig, "s20"):
        office.rig.publish(range(END, END + 3 * HOUR), silent=[1])
    office.jobs.check_devices()
    for hours, devices, gateways in (2, ["s19"], ["g1"]), (24, [], []), (1e300, [], []):
        found = office.get("/v1/devices", silent_hours=hours, kind="pm25")[1]
        assert ([each["sensor_id"] for each in found["devices"]], found["silent_gateways"]) == (
            devices,
            gateways,
        )
    assert (
        len(office.get("/v1/devices")[1]["devices"]) == 35 and office.get("/v1/devices", silent=1)[0] == 400
    )


def test_a_job_runs_when_it_is_woken_and_outlives_a_failure(monkeypatch, caplog):
    monkeypatch.setattr(jobs, "RETRY_S", 0.01)
    rounds = []

    def work():
        rounds.append(None)
        if len(rounds) < 3:
            raise Unavailable("no node answers")

    (job := jobs.Job("the files", work, 3600)).start()
    until(lambda: len(rounds) == 3)
    job.wake()
    until(lambda: len(rounds) == 4)
    assert caplog.text.count("no node answers") == 1
