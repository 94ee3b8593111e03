"""Read services with a few days of results, and the open data that is made of them."""

import json
from contextlib import contextmanager

import pyarrow.parquet as pq
import pytest

from tests.admin.editing import decide, write
from tests.api.rig import DARK, REMOTE, START_S, Rig, small_city
from tests.archive.past import vicinal
from tests.node.changing import city_of, rows_of
from vicinal.admin.changes import work_out
from vicinal.admin.request import Request
from vicinal.api.routes import hours as hour_routes
from vicinal.core.sensors.labels import Labels
from vicinal.core.timing import Timing
from vicinal.opendata import settings, shelf
from vicinal.opendata.as_read import HoursAsRead
from vicinal.opendata.publisher import Publisher
from vicinal.quality.source import Published
from vicinal.replay.run import Replay
from vicinal.replication.store import Value
from vicinal.replication.timeline import Retraction
from vicinal.site.plan import Contents
from vicinal.storage.maintenance.retraction import retract

TIMING = Timing(900, 90)
"""A span then holds parts of several days."""
HOUR, DAY = 4, 96
FIRST = START_S // TIMING.window_s
EDIT, RECUT, END = FIRST + 5 * HOUR + 1, FIRST + DAY + 7 * HOUR + 2, FIRST + 2 * DAY + 3 * HOUR + 1
SILENT = range(FIRST + 10 * HOUR, FIRST + 12 * HOUR + 2)
FILES = [f"2023-11-{day}.{suffix}" for day in (15, 16, 17) for suffix in ("csv", "parquet")]


def labelled(city):
    cells = [(f"Street {at}", f"Owner {at}") for at in range(len(city))]
    return Contents(city, labels=Labels.of(city, ["street", "owner"], cells))


@contextmanager
def changing(path):
    """The first day has an outage, and an edit that retires s9 and moves s8. The second has a recut."""
    rig, rows = Rig(path, city=labelled(small_city()), timing=TIMING), rows_of(small_city())
    del rows["s9"]
    rows["s8"] = (*rows["s8"][:3], 50.0085, 5.0)
    edit = Request(lambda _: labelled(city_of(rows)))
    write(rig.site, EDIT, work_out(rig.site, edit, rig.site.shared, rig.site.shared, START_S))
    decide(rig.site, RECUT, recut=True)
    with rig:
        rig.publish(range(FIRST, SILENT.start))
        rig.publish(SILENT, silent=[DARK, REMOTE])
        rig.publish(range(SILENT.stop, RECUT), seed=1)
        rig.publish(range(RECUT, END), seed=2)
        rig.await_worker("n1")
        yield rig


def patient_client(rig):
    """The rig's nodes share one thread, so on busy cores all three can miss a probe while workers start."""
    return rig.client(timeout_s=120)


def keep_from(monkeypatch, oldest_s):
    async def oldest_served_s(node):
        return oldest_s

    monkeypatch.setattr(hour_routes, "oldest_served_s", oldest_served_s)


def take_back(rig, first, end):
    rig.stop(*rig.names)
    for key, store in list(rig.stores.items()):
        rig.run(rig.stores.pop(key).close())
        retract(store.files, [Retraction(first, end, 5)])
    rig.start(*rig.names)


def replay_into(rig, recording, serial=1):
    timing = rig.site.settings.timing
    run = Replay(recording, timing, layouts=[rig.site.layout(rig.cell, None)], rules=())
    values = [Value(each.window, serial, b"", each.summary, each.detail) for each in run]
    rig.run(rig.commit(rig.cell, values, rig.names))


def publish(rig, out):
    """As the command does, in this process."""
    folder, client = rig.site.path, patient_client(rig)
    chosen, source = settings.load(folder), Published(client)
    with shelf.opened(str(out), folder, chosen) as store:
        hours = HoursAsRead(client, source, chosen, folder)
        return Publisher(folder, chosen, source).publish(hours, store, lambda *_: None)


def run(folder, out, code=0):
    done = vicinal("publish", folder, "--out", out)
    assert done.returncode == code and "Traceback" not in done.stderr, done.stderr
    return done.stderr if code else done.stdout


def contents(out):
    return {str(path.relative_to(out)): path.read_bytes() for path in out.rglob("*") if path.is_file()}


def resources(out):
    return json.loads((out / "datapackage.json").read_bytes())["resources"]


def key_of(row):
    return row["window_start"].timestamp(), row["scope"], row["id"], row["kind"]


def rows_in(out):
    rows = pq.read_table(sorted(out.glob("days/*.parquet"))).to_pylist()
    by_key = {key_of(row): row for row in rows}
    assert len(by_key) == len(rows)
    return by_key


def served(rig, end_s):
    """The API's hours, in the statistic that the open data has."""
    client, found = patient_client(rig), {}
    for scope, ids in ("sensor", small_city().sensor_ids), ("district", ()):
        history = client.history(scope, ids, START_S, end_s, "hour", stat="avg,leq").to_pylist()
        found |= {key_of(row): row for row in history if (row["kind"] == "noise") == (row["stat"] == "leq")}
    return found


def check_against_api(rig, out, end_s):
    rows, expected = rows_in(out), served(rig, end_s)
    assert rows.keys() == expected.keys()
    for key, row in rows.items():
        theirs = expected[key]
        assert all(row[name] == theirs[name] for name in ("status", "stat", "unit", "suspect")), key
        if theirs["mean"] is None:
            assert row["mean"] is row["lo"] is row["hi"] is None
        else:
            assert row["mean"] == pytest.approx(theirs["mean"], rel=1e-6)
            slack = 0.01 * (theirs["hi"] - theirs["lo"])
            assert -1e-4 <= theirs["lo"] - row["lo"] <= slack + 1e-4
            assert -1e-4 <= row["hi"] - theirs["hi"] <= slack + 1e-4
    return rows
