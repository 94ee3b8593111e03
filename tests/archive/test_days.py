"""Compacted days give the same history and reports as spans do: in the cache, evicted, and expired."""

import zlib
from zoneinfo import ZoneInfo

import msgspec
import pytest

from tests.api.rig import until
from tests.archive.asking import answers, subjects
from tests.archive.past import MIDNIGHT_S, Past, value_at
from vicinal.api.query.catalog import Catalog
from vicinal.api.rollups import builder, cache, days
from vicinal.client.export import confirmed_cells
from vicinal.core.timing import DAY_S, SPAN, Timing
from vicinal.replication.store import Value
from vicinal.report.calendar import Calendar, DayParts
from vicinal.report.hours import HourReader
from vicinal.report.tables import SCOPES, figures_table
from vicinal.results import hour_table

WANTED = builder._wanted
ZONE = "Asia/Kolkata"
STEPS = "step=day", f"step=day&tz={ZONE}"
LOCAL_DAY = MIDNIGHT_S + 66_600, MIDNIGHT_S + 66_600 + DAY_S


def reported(past, start_s=MIDNIGHT_S, end_s=MIDNIGHT_S + 2 * DAY_S):
    client, calendar = past.client("n1"), Calendar(start_s, end_s, ZoneInfo(ZONE), DayParts())
    kinds = HourReader(client, confirmed_cells(client), calendar, 0.95).figures([], lambda: None)
    return {scope: figures_table(kinds, scope).to_pylist() for scope in SCOPES}


def everything(past):
    past.forget()
    return answers(past, STEPS), reported(past)


def compact(past):
    catalog = Catalog(past.site, past.site.data_dir("n1"), reads_archive=True)
    blocks = catalog.blocks(past.cell)
    for day in days.finished_days(past.site, blocks.spans(), blocks.evicted()):
        days.build(catalog, past.cell, day)
    assert not days.unarchived(catalog, past.cell)


@pytest.fixture
def past(tmp_path):
    with Past(tmp_path, 5 * SPAN, Timing(110, 11), time_zone=ZONE) as made:
        yield made


def test_compacted_days_change_no_answer_and_stand_in_for_their_spans(past, monkeypatch):
    before = everything(past)
    paths = [
        f"/v1/history?from={LOCAL_DAY[0]}&to={LOCAL_DAY[1]}&tz={ZONE}&{each}"
        for each in ("step=hour", f"step=day&{subjects()[1]}")
    ]
    day = list(map(past.rows, paths)), reported(past, *LOCAL_DAY)
    compact(past)
    assert len(list(past.site.data_dir("n1").glob(f"{cache.FOLDER}/*/day-*"))) == 8
    assert everything(past) == before

    past.evict(expired=True)
    with monkeypatch.context() as patch:  # The node moves them to the archive by itself.
        patch.setattr(builder, "_wanted", WANTED)
        patch.setattr(builder, "CHECK_S", 0.2)
        patch.setitem(builder.USUAL_SPANS, "district", 1)
        past.forget()
        until(lambda: len(list(past.store.glob("days/*/*.hours"))) == 2, 300)
    assert not list(past.site.data_dir("n1").glob(f"{cache.FOLDER}/*/day-*"))
    assert everything(past) == before
    for path in past.store.glob("spans/*/*/*.tallies"):
        path.unlink()
    assert (list(map(past.rows, paths)), reported(past, *LOCAL_DAY)) == day


def test_days_of_hours_that_the_last_release_compacted_are_not_built_again(past, monkeypatch):
    """0.4.0.dev2 wrote format 1, edition 2 and formula 1, without the last column."""
    stored, before = hour_table._stored, reported(past)
    with monkeypatch.context() as patch:
        patch.setattr(hour_table, "_stored", lambda table: msgspec.structs.astuple(stored(table))[:11])
        patch.setattr(days, "_head_of", lambda label, data: f"{label} 1.2 1 {zlib.crc32(data):x}".encode())
        compact(past)
    catalog = Catalog(past.site, past.site.data_dir("n1"), reads_archive=True)
    blocks, files = catalog.blocks(past.cell), days.DayFiles(catalog, past.cell)
    kept = list(map(files.hour_tables, days.finished_days(past.site, blocks.spans(), blocks.evicted())))
    assert len(kept) == 2 and all(kept)
    assert all(table.heard is None for each in kept for table in hour_table.decode(each))
    past.forget()
    assert reported(past) == before


def test_a_compacted_day_gives_way_to_damage_late_data_and_retention(past):
    past.evict()
    compact(past)
    sound, before = {path: path.read_bytes() for path in past.store.glob("days/*/*")}, everything(past)
    for path, data in sound.items():
        path.write_bytes(data[:-9] + bytes([data[-9] ^ 1]) + data[-8:])
    assert everything(past) == before
    compact(past)
    assert all(path.read_bytes() == data for path, data in sound.items() if path.suffix == ".hours")

    other = value_at(window := past.windows[900], shift=20)
    past.run(
        past.commit(past.cell, [Value(window, 50, other.used * 2, other.summary, other.detail)], past.names)
    )
    revised = everything(past)
    assert revised[0] != before[0] and revised[1] != before[1]
    past.evict()
    compact(past)
    assert len(list(past.store.glob("days/*/*"))) == 8
    assert everything(past) == revised

    past.jobs().delete_before(past.spans[1])
    assert len(list(past.store.glob("days/*/*"))) == 4


def test_hourly_windows_give_the_same_report_before_and_after_they_expire(tmp_path):
    with Past(tmp_path, SPAN + 9, Timing(3600, 360)) as past:
        before = reported(past)
        past.evict(expired=True)
        past.forget()
        for name, rows in reported(past).items():
            assert rows == [pytest.approx(row, abs=0.01) for row in before[name]]
