"""The API and SQL give the same results, whether blocks are on the disk, evicted or expired."""

import msgspec
import pytest

from tests.archive.asking import RANGE, STATS, answers, keyed, subjects
from tests.archive.past import MIDNIGHT_S, Past, replayed, sql, value_at, vicinal
from vicinal.archive.progress import Progress
from vicinal.core.timing import FOREVER, SPAN, Timing, time_text
from vicinal.replication.store import MORE_TO_LOAD, Value


@pytest.mark.parametrize("window_s", [70, 3600])
def test_answers_stay_the_same_to_the_bit_and_sql_agrees(tmp_path, window_s):
    periods = "step=hour", "step=hour&tz=Asia/Kolkata", "step=day&tz=Australia/Adelaide"
    with Past(tmp_path, SPAN + 200, Timing(window_s, window_s // 10)) as past:
        whole = [f"/v1/windows/{window * window_s}?view=screened" for window in past.windows[:500:170]]
        windows, hours = answers(past, ["step=window"]), answers(past, periods)
        cities = list(map(past.get, whole))
        assert {row["status"] for rows in windows.values() for row in rows} == {"exact", "partial", "unknown"}
        assert len({str(rows) for rows in windows.values()}) == len(windows), "each view differs"

        past.evict()
        past.forget()
        assert answers(past, ["step=window"]) == windows
        assert answers(past, periods) == hours
        assert list(map(past.get, whole)) == cities
        until = time_text(past.windows.stop * window_s)
        for view, step in (("windows", "window"), ("hours", "hour")):
            served = [
                row
                for whose in subjects()
                for row in past.rows(f"/v1/history?{whose}&{RANGE}&{STATS}&step={step}")
            ]
            query = f"SELECT * FROM {view} WHERE id IN {tuple({row['id'] for row in served})}"
            assert keyed(sql(past.site, query)) == keyed(
                [row for row in served if row["window_end"] <= until]
            )
        summed = keyed(sql(past.site, query))

        past.evict(expired=True)
        past.forget()
        assert len(list(past.store.rglob("*.sensors.parquet"))) == 1
        assert answers(past, periods) == hours
        assert keyed(sql(past.site, query)) == summed
        kept = time_text(past.spans[-1] * SPAN * window_s)
        left = {path: [row for row in rows if row["window_start"] >= kept] for path, rows in windows.items()}
        assert answers(past, ["step=window"]) == left
        assert past.raw(whole[0])[0] == 404
        assert sql(past.site, "SELECT min(window_start) AS first FROM windows") == [{"first": kept}]


def test_hours_of_a_quarter_hour_zone_outlive_windows_only_if_it_is_the_sites(tmp_path):
    path = f"/v1/history?{subjects()[1]}&{RANGE}&step=hour&tz="
    with Past(tmp_path, SPAN + 9, time_zone="Asia/Kathmandu") as past:
        before = {zone: past.rows(path + zone) for zone in ("UTC", "Asia/Kathmandu", "Asia/Kolkata")}
        past.evict()
        past.forget()
        assert {zone: past.rows(path + zone) for zone in before} == before
        past.evict(expired=True)
        assert "time zone" in past.get(path + before.popitem()[0], expect=400)["detail"]
        assert {zone: past.rows(path + zone) for zone in before} == before


def test_a_revision_of_an_evicted_span_is_served_at_once_and_is_in_sql_only_once(tmp_path):
    with Past(tmp_path, SPAN + 9) as past:
        window = past.windows[7]
        other = value_at(window, shift=20)
        revision = Value(window, 50, other.used * 2, other.summary, other.detail)
        count = "SELECT count(*) AS rows, count(DISTINCT (window_start, id, kind, stat)) AS keys FROM windows"
        past.evict(summaries=True)
        (before,), stale = sql(past.site, count), answers(past, ["step=window", "step=hour"])
        past.run(past.commit(past.cell, [revision], past.names))
        mixed = answers(past, ["step=window", "step=hour"])
        assert all(mixed[path] != stale[path] for path in stale)
        past.upload()
        assert len(list(past.store.rglob("*.manifest.json"))) == 3
        assert sql(past.site, count) == [before] == [dict.fromkeys(before, before["rows"])]
        past.evict()
        past.forget()
        assert len(list(past.store.rglob("*.manifest.json"))) == 2
        assert answers(past, ["step=window", "step=hour"]) == mixed
        assert past.jobs().blocks.value(window) == revision


def test_a_window_that_was_read_before_it_expired_is_gone_too(tmp_path):
    with Past(tmp_path, SPAN + 1) as past:
        path = f"/v1/sensors/{replayed()[0].sensor_ids[0]}?at={MIDNIGHT_S}"
        assert past.raw(path)[0] == 200
        past.evict(expired=True)
        assert past.raw(path)[0] == 404


def test_sql_says_how_far_it_reaches_joins_sensors_and_names_mistakes(tmp_path):
    with Past(tmp_path, SPAN) as past:
        assert "check the url" in vicinal("sql", past.site.path, "FROM hours").stderr
        past.jobs().publish(Progress([], [(0, FOREVER)]))
        empty = vicinal("sql", past.site.path, "-- Ids, n=all\nSELECT id FROM hours")
        assert (empty.stdout, "not yet complete" in empty.stderr) == ("id\n", True)
        past.upload()
        until = time_text(MIDNIGHT_S + 3600)
        done = vicinal(
            "sql", past.site.path, "SELECT *, '=1+1' AS text, -1 AS number, [1, 2] AS list FROM archive"
        )
        assert done.stdout == f'complete_until,text,number,list\n"{until}","\'=1+1",-1,"[1, 2]"\n'
        assert until in done.stderr
        joined = (
            "SELECT count(*) AS n FROM hours JOIN sensors USING (id, kind) WHERE stat = 'avg' AND lat > -90"
        )
        assert sql(past.site, joined) == [{"n": str(len(replayed()[0]))}]
        named = "SELECT DISTINCT id, population FROM hours JOIN places USING (id) WHERE scope = 'place'"
        assert sql(past.site, f"{named} ORDER BY id") == [{"id": name, "population": "0"} for name in "pq"]
        wrong = vicinal("sql", past.site.path, "SELECT nothing FROM windows")
        assert (wrong.returncode, wrong.stdout, "Traceback" in wrong.stderr) == (2, "", False)
        assert "the query is empty" in vicinal("sql", past.site.path, "--json").stderr


def test_a_span_in_which_a_load_was_stopped_keeps_its_windows(tmp_path):
    with Past(tmp_path, 5) as past:
        expired = []
        for window, used in enumerate([MORE_TO_LOAD * 2, b"the last"], past.windows.stop):
            past.run(
                past.commit(past.cell, [msgspec.structs.replace(value_at(window), used=used)], past.names)
            )
            ((span, pointer),) = past.upload().items()
            expired.append(past.jobs().stub(span, pointer, False, expired=True).pointer.expired)
        assert expired == [False, True]
