"""Every reader of the validated view, after amendments that cross a recut, late data and a retraction."""

import csv
import io
from contextlib import closing
from datetime import datetime
from types import SimpleNamespace
from urllib.parse import urlencode

import pyarrow.parquet as pq
import pytest

from tests.api.rig import START_S, small_city, until
from tests.archive.past import vicinal
from tests.desk.office import Provider, call, killed_at, new_bundle, open_desk, serving, write_desk_settings
from tests.opendata import sites
from tests.opendata.sites import DAY, END, FIRST, HOUR, SILENT, contents, key_of, take_back
from tests.validated import by_hand
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.desk import jobs, reads
from vicinal.desk.jobs import Jobs
from vicinal.validated import manifest
from vicinal.validated.files import ValidatedFiles

CITY = small_city()
DISTRICT_OF = {name: CITY.district_ids[at] for name, at in zip(CITY.sensor_ids, CITY.district, strict=True)}
END_S = START_S + 51 * HOUR_S


def during(first, end):
    return {"from": START_S + first * HOUR_S, "to": START_S + end * HOUR_S}


def values(*hours):
    return {"values": [{"time": START_S + hour * HOUR_S, "value": 50.5 + hour} for hour in hours]}


# The outage is in hours 10 to 12, and the recut in hour 31. s9 retires in hour 5. s8 and s11 are microphones.
AMENDMENTS = [
    {"action": "void", "sensor_id": "s10", **during(9, 33)},
    {"action": "replace", "sensor_id": "s10", "kind": "pm25", **values(8, 9)},
    {"action": "rescale", "sensor_id": "s13", "kind": "pm25", "gain": 3, **during(0, 51)},
    {"action": "rescale", "sensor_id": "s13", "kind": "pm25", "gain": 0.5, "offset": -1, **during(30, 40)},
    {"action": "replace", "sensor_id": "s13", "kind": "pm25", **values(10, 31)},
    {"action": "rescale", "sensor_id": "s11", "kind": "noise", "offset": 6, **during(2, 14)},
    {"action": "void", "sensor_id": "s9", **during(0, 3)},
    *({"action": "void", "sensor_id": f"s{at}", **during(20, 21)} for at in (24, 27, 30, 33)),
]


@pytest.fixture
def office(tmp_path):
    with sites.changing(tmp_path / "site") as rig, closing(Provider()) as provider:
        write_desk_settings(rig.site.path, tmp_path / "store", provider.url)
        file = rig.site.path / "desk.toml"
        file.write_text(f'open_data = "{tmp_path / "open"}"\nlicence = "CC0-1.0"\n{file.read_text()}')
        desk = open_desk(bundle := new_bundle(rig.site.path, tmp_path), rig.client())
        with serving(desk, own := Jobs(desk, bundle)) as url:

            def amend(body, key=None):
                status, answer = call(
                    f"{url}/v1/amendments", provider.token(), "POST", body | {"reason": "r"}, key
                )
                assert status == 202, answer

            def get(path, **query):
                return call(f"{url}{path}?{urlencode(query, doseq=True)}", provider.token())

            yield SimpleNamespace(rig=rig, desk=desk, jobs=own, amend=amend, get=get, out=tmp_path / "open")


def agree(rows, expected):
    """Bounds may reach 1% further."""
    found = {}
    for row in rows:
        start = row["window_start"]
        row = row | {"window_start": datetime.fromisoformat(start) if isinstance(start, str) else start}
        found[key_of(row)] = (
            None if row["mean"] in (None, "") else [float(row[each]) for each in by_hand.FIGURES]
        )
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


def test_all_readers_agree_with_the_raw_hours_amended_by_hand(office, tmp_path):
    rig, site, as_read = office.rig, office.rig.site.path, sites.served(office.rig, END_S)
    for each in AMENDMENTS:
        office.amend(each)
    office.amend({"action": "void", "sensor_id": "s16", **during(0, 51)}, "mistake")
    office.jobs.validate()
    office.amend({"action": "undo", "key": "mistake"})
    office.jobs.validate()
    office.jobs.publish()
    agree(list(sites.rows_in(office.out).values()), by_hand.hours(as_read, AMENDMENTS, DISTRICT_OF))
    assert sites.served(rig, END_S) == as_read

    rig.publish(SILENT[:HOUR], seed=3)
    take_back(rig, FIRST + 2 * DAY - 2 * HOUR, END + DAY)
    office.jobs.validate()
    office.jobs.publish()
    expected = by_hand.hours(sites.served(rig, START_S + 46 * HOUR_S), AMENDMENTS, DISTRICT_OF)
    agree(list(sites.rows_in(office.out).values()), expected)
    stored = contents(tmp_path / "store" / "validated") | contents(office.out)
    assert b"CC0-1.0" in stored["LICENCE.txt"] and not any(b"ana@" in each for each in stored.values())
    assert len(list((tmp_path / "store" / "validated").iterdir())) == 3

    run("publish", site, "--out", tmp_path / "by command")
    assert sites.rows_in(tmp_path / "by command") == sites.rows_in(office.out)
    run("export", site, "--validated", "--out", out := tmp_path / "hours.parquet")
    agree(pq.read_table(out).to_pylist(), expected)
    by_day = "--step", "day", "--tz", "Asia/Tokyo", "--from", "2023-11-16", "--to", "2023-11-17"
    run("export", site, "--validated", "--out", out, *by_day)
    agree(pq.read_table(out).to_pylist(), by_hand.day(expected, START_S + 15 * HOUR_S))

    query = "FROM validated WHERE window_start >= '2023-11-16' AND (id LIKE 's__' OR scope = 'district')"
    rows = list(csv.DictReader(io.StringIO(run("sql", site, query))))
    later = {key: value for key, value in expected.items() if key[0] >= START_S + DAY_S}
    agree(rows, {key: later[key] for key in later if key[1] == "district" or key[2] in CITY.sensor_ids[10:]})

    for ids, scope in (["s10", "s13"], "sensor"), ([], "district"):
        answer = office.get("/v1/validated", id=ids, **during(0, 51))[1]
        wanted = {key: value for key, value in expected.items() if key[1] == scope and key[2] in (ids or key)}
        agree(answer["results"], wanted)

    run(
        "report",
        site,
        "--validated",
        "--from",
        "2023-11-15",
        "--to",
        "2023-11-16",
        "--out",
        tmp_path / "report",
    )
    days = by_hand.day(expected, START_S)
    for scope in "sensor", "district":
        text = (tmp_path / "report" / f"{scope}s.csv").read_text(encoding="utf-8-sig")
        means = {
            (row["id"].removeprefix("'"), row["kind"]): row["mean_estimated"]
            for row in csv.DictReader(io.StringIO(text))
        }
        theirs = {
            key[2:]: value and pytest.approx(value[0], abs=0.01)
            for key, value in days.items()
            if key[1] == scope
        }
        assert {key: float(mean) if mean else None for key, mean in means.items()} == theirs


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


def test_the_desk_lists_silent_devices(office):
    assert office.get("/v1/devices")[0] == 503
    office.rig.publish(range(END, END + 3 * HOUR), silent=[1])
    office.jobs.check_devices()
    silent = office.get("/v1/devices", silent_hours=2, kind="pm25")[1]["devices"]
    assert [each["sensor_id"] for each in silent] == [" ", "s10"]
    assert office.get("/v1/devices", silent_hours=24)[1]["devices"] == []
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
