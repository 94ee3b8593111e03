"""What stays and what goes, as the settings and the stores change."""

import shutil
from collections import Counter
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.admin.copies import edit
from tests.archive.keeper import CELL, Keeper, size_of, window_at
from tests.archive.lone import block, queried
from tests.archive.past import replayed
from tests.node.changing import city_of, rows_of
from vicinal.admin.dating import empty_edit
from vicinal.archive import archiver, documents, progress
from vicinal.archive.jobs import CellJobs
from vicinal.core.timing import DAY_S, HOUR_S, SPAN
from vicinal.replication.pack import packed
from vicinal.replication.store import StoredReport, Vote
from vicinal.site.auth.ca import Authority
from vicinal.site.plan import Contents, pack_configuration, write_packed
from vicinal.site.site import Site

OLD, OLDER = window_at(3), window_at(6)
WINDOWS = "SELECT count(DISTINCT window_start) FROM windows"


@pytest.fixture
def keeper(tmp_path, monkeypatch):
    return partial(Keeper, tmp_path, monkeypatch, (3, 6))


@pytest.mark.parametrize("before", [None, "UTC"])
@pytest.mark.parametrize("expires_first", [False, True])
def test_a_zone_that_is_named_while_windows_exist_keeps_its_hours(keeper, before, expires_first):
    with keeper(time_zone=before) as site:
        if expires_first:
            assert site.change(6, window_days=2).store.pointers[OLD // SPAN].expired
        site.change(window_days=2, time_zone="Asia/Kathmandu")
        assert not site.serial(OLD) and site.has_sums(OLD + 1)
        assert (site.files("a"), site.files("a", "sensor.tallies")) == (0, 2)


def test_windows_that_are_not_yet_deleted_come_back_with_a_longer_window_days(keeper):
    with keeper() as site:
        assert not site.change(6, window_days=2).serial(OLD)
        assert site.change(window_days=4).serial(OLD) and not site.serial(OLDER)
        assert site.files("a") == 1


@pytest.mark.parametrize("restarts", [False, True])
def test_an_added_mirror_is_filled_and_status_tells_of_it_until_then(keeper, tmp_path, restarts):
    with keeper() as site:
        site.shares.full[tmp_path / "b"] = 1000
        assert "being checked" in site.change(0.001, mirror_url=str(tmp_path / "b"), quiet_s=HOUR_S).status()
        assert "2 evicted periods are not yet in every store" in site.settle().status()
        if restarts:
            site.back_up("backup")
        site.shares.full.clear()
        assert not site.settle().status()
        for lost in "ab":
            shutil.rmtree(tmp_path / lost)
            assert site.serial(OLD) and site.serial(OLDER)
            assert site.settle().files(lost) == 2


def test_late_data_between_the_copy_and_the_move_follows_the_archive(keeper, tmp_path):
    with keeper() as site:
        shutil.copytree(tmp_path / "a", tmp_path / "b")
        site.revise(OLD)
        assert not site.settle().store.has_blocks(OLD // SPAN)
        assert "keep any former one" in site.change(0.001, url=str(tmp_path / "b")).status()
        assert site.serial(OLD) == 2
        assert not site.settle().status()
        shutil.rmtree(tmp_path / "a")
        site.revise(OLD)
        assert site.settle().serial(OLD) == 3 and site.files("b") == 2


@pytest.mark.parametrize("hot_days", [1, None])
def test_sql_does_not_go_back_to_the_copy_that_the_archive_moves_to(keeper, tmp_path, hot_days):
    with keeper(hot_days=hot_days) as site:
        shutil.copytree(tmp_path / "a", tmp_path / "b")
        site.commit([block(OLD + 2)])
        assert queried(site.settle().site, WINDOWS) == [(5,)]
        site.shares.full[tmp_path / "b"] = 0
        assert queried(site.change(url=str(tmp_path / "b")).site, WINDOWS) == [(5,)]
        site.shares.full.clear()
        site.settle().shares.down.add(tmp_path / "a")
        assert queried(site.site, WINDOWS) == [(5,)]


@pytest.mark.parametrize("stirred_by", ["restart", "late data"])
def test_nor_if_the_span_is_no_longer_quiet_and_status_waits_for_it(keeper, tmp_path, stirred_by):
    with keeper(hot_days=None) as site:
        shutil.copytree(tmp_path / "a", tmp_path / "b")
        site.commit([block(OLD + 2)])
        site.settle().change(quiet_s=HOUR_S)
        site.back_up("backup") if stirred_by == "restart" else site.revise(OLD)
        assert "keep any former one" in site.change(0.001, url=str(tmp_path / "b")).status()
        assert not site.settle().status()
        site.shares.down.add(tmp_path / "a")
        assert queried(site.site, WINDOWS) == [(5,)]


def test_nor_if_the_copy_is_from_before_the_upgrade(keeper, tmp_path):
    with keeper(hot_days=None, level=2) as site:
        path = shutil.copytree(tmp_path / "a", tmp_path / "b") / progress.name_of(CELL)
        written = documents.decode(path.read_bytes(), progress.CellProgress, path.name)
        path.write_bytes(documents.encode(replace(written, home=0)))
        site.commit([block(OLD + 2)])
        site.settle().change(quiet_s=HOUR_S)
        raised = replace(empty_edit(folder := Site.open(site.first), site.now_s), level=3)
        write_packed(site.first, pack_configuration(raised, Contents(), Authority.load(folder.path).sign))
        site.change().back_up("backup")
        assert "keep any former one" in site.change(0.001, url=str(tmp_path / "b")).status()
        assert queried(site.site, WINDOWS) == [(5,)]
        assert not site.settle().status()
        site.shares.down.add(tmp_path / "a")
        assert queried(site.site, WINDOWS) == [(5,)]


@pytest.mark.parametrize("level", [2, 3])
@pytest.mark.parametrize("applied_first", [False, True])
def test_nor_if_the_table_was_only_in_the_nodes_files(keeper, tmp_path, level, applied_first):
    with keeper(hot_days=None, level=level, applied=False) as site:
        path = shutil.copytree(tmp_path / "a", tmp_path / "b") / progress.name_of(CELL)
        site.commit([block(OLD + 2)])
        site.settle()
        if level == 2:
            written = documents.decode(path.read_bytes(), progress.CellProgress, path.name)
            path.write_bytes(documents.encode(replace(written, home=0)))
            raised = replace(empty_edit(folder := Site.open(site.first), site.now_s), level=3)
            packed = pack_configuration(raised, Contents(), Authority.load(folder.path).sign)
            write_packed(site.first, packed)
        if applied_first:
            assert not site.change().status()
        site.shares.full[tmp_path / "b"] = 0
        assert site.change(url=str(tmp_path / "b"), quiet_s=HOUR_S).status()
        assert queried(site.site, WINDOWS) == [(5,)]
        site.shares.full.clear()
        site.back_up("backup")
        assert not site.settle().status()
        site.shares.down.add(tmp_path / "a")
        assert queried(site.site, WINDOWS) == [(5,)]


@pytest.mark.parametrize("missed", ["layouts/*", "spans/*/*/*.sensors.parquet"])
def test_a_move_is_not_over_while_the_copy_lacks_an_object_of_a_span_that_is_on_disk(
    keeper, tmp_path, missed
):
    with keeper(hot_days=None) as site:
        site.change(quiet_s=HOUR_S)
        for path in (lacking := list(shutil.copytree(tmp_path / "a", tmp_path / "b").glob(missed))):
            path.unlink()
        assert not site.change(url=str(tmp_path / "b")).status()
        shutil.rmtree(tmp_path / "a")
        assert lacking and all(map(Path.exists, lacking)) and queried(site.site, WINDOWS) == [(4,)]


def test_sql_stays_with_the_former_store_while_the_copy_takes_only_the_progress(
    keeper, tmp_path, monkeypatch
):
    with keeper(hot_days=None) as site:
        shutil.copytree(tmp_path / "a", tmp_path / "b")
        site.commit([block(OLD + 2)])
        site.settle()
        monkeypatch.setattr(CellJobs, "upload", lambda *_: None)
        assert queried(site.change(url=str(tmp_path / "b")).site, WINDOWS) == [(5,)]


def test_sql_does_not_go_back_when_the_archive_returns_to_a_former_store(keeper, tmp_path):
    with keeper() as site:
        shutil.copytree(tmp_path / "a", tmp_path / "b")
        site.change(url=str(tmp_path / "b")).commit([block(OLD + 2)])
        assert queried(site.settle().site, WINDOWS) == [(5,)]
        site.shares.full[tmp_path / "a"] = 0
        assert queried(site.change(url=str(tmp_path / "a")).site, WINDOWS) == [(5,)]
        site.shares.full.clear()
        site.settle().shares.down.add(tmp_path / "b")
        assert queried(site.site, WINDOWS) == [(5,)]


def test_nothing_is_written_under_a_bare_mount_point(keeper, tmp_path):
    with keeper(hot_days=None) as site:
        site.stop()
        site.shares.unmounted.add(tmp_path / "a")
        (tmp_path / "a").rename(tmp_path / "away")
        site.start()
        site.commit([block(window_at(2))])
        assert "is not mounted" in site.settle().status() and not (tmp_path / "a").exists()
        site.shares.unmounted.clear()
        (tmp_path / "away").rename(tmp_path / "a")
        assert not site.settle().status() and queried(site.site, WINDOWS) == [(5,)]


def test_what_was_uploaded_to_a_stand_in_is_uploaded_again(keeper, tmp_path):
    with keeper(hot_days=None) as site:
        (tmp_path / "a").rename(tmp_path / "away")
        site.commit(block(window_at(age)) for age in range(7, 17))
        site.settle()
        (tmp_path / "a").rename(tmp_path / "hidden")
        (tmp_path / "away").rename(tmp_path / "a")
        assert queried(site.settle(20).site, WINDOWS) == [(14,)]


@pytest.mark.parametrize("down", "ab")
def test_one_stores_outage_is_told_and_holds_up_no_late_data(keeper, tmp_path, down):
    with keeper(mirror_url=str(tmp_path / "b")) as site:
        site.change(quiet_s=HOUR_S).shares.down.add(tmp_path / down)
        assert "it is down" in site.settle(20).status()
        site.revise(OLD)
        site.commit([block(window_at(0.01))])  # It ends the span of the two newest windows.
        assert site.change(quiet_s=8).store.has_blocks(OLD // SPAN)
        assert queried(site.site, WINDOWS) == [(4 + 2 * (down == "b"),)]
        assert site.files("a") == 2 + (down == "b"), "a revision waits for both"
        site.shares.down.clear()
        assert not site.settle().status() and not site.store.has_blocks(OLD // SPAN)
        assert site.files("a") == site.files("b") == 3


@pytest.mark.parametrize("restarts", [False, True])
def test_a_load_waits_for_a_mirror_that_calls_its_time_complete(keeper, tmp_path, restarts):
    with keeper(mirror_url=str(tmp_path / "b")) as site:
        site.shares.down.add(tmp_path / "b")
        site.settle(20).commit([block(window_at(5))])
        if restarts:
            site.back_up("backup")
        assert queried(site.settle().site, WINDOWS) == [(4,)]
        site.shares.down.clear()
        site.settle().shares.down.add(tmp_path / "a")
        assert queried(site.site, WINDOWS) == [(5,)]


def test_a_cell_that_the_archive_has_nothing_of_uploads_without_the_mirror(keeper, tmp_path):
    with keeper(url=None) as site:
        site.shares.down.add(tmp_path / "b")
        site.change(url=str(tmp_path / "a"), mirror_url=str(tmp_path / "b"), quiet_s=8)
        assert site.files("a") == 2


def test_the_windows_of_a_cells_only_span_are_deleted(tmp_path, monkeypatch):
    with Keeper(tmp_path, monkeypatch, (), window_days=2) as site:
        site.apply(site.first, recut=True)
        site.wait(3)
        assert (site.settle().files("a"), site.files("a", "hours.parquet")) == (0, 1)


@pytest.mark.parametrize("setting", ["window_days", "retention_days"])
def test_a_full_store_is_freed_by_a_shorter_period(keeper, tmp_path, setting):
    with keeper() as site:
        site.shares.full[tmp_path / "a"] = size_of(tmp_path / "a")
        site.commit([block(window_at(1.5))])
        assert "it is full" in site.settle().status()
        assert not site.change(**{setting: 2}).settle().status()
        assert site.files("a") == 1 and queried(site.site, WINDOWS) == [(1,)]
        assert site.has_sums(OLD // SPAN * SPAN) == (setting == "window_days")


def test_a_longer_lateness_fills_no_window_of_an_expired_span(keeper):
    with keeper(window_days=4) as site:
        site.change(lateness_days=9, window_days=10)
        spans = {first // SPAN for first, _ in site.run(site.replica.unfilled())}
        assert OLD // SPAN in spans and OLDER // SPAN not in spans


def test_reports_and_votes_of_an_expired_span_are_dropped(keeper):
    with keeper(window_days=4) as site:
        for window in (OLD, OLDER):
            site.run(site.replica.state.add_reports(packed([StoredReport.of(window, b"late")])))
            site.run(site.replica.state.adopt(Vote(window, 2, (1, "n1"))))
        state = site.settle().replica.state
        assert list(state.waiting) == list(state.votes) == list(site.run(site.store.pending())) == [OLD]
        assert state.waiting_reports == 1


@pytest.mark.parametrize("setting", ["window_days", "retention_days"])
def test_restored_nodes_do_not_delete_by_a_period_that_a_lost_change_lengthened(keeper, setting):
    with keeper(**{setting: 7}) as site:
        backup = site.back_up("backup")
        site.change(**{setting: None}).wait(2)
        site.restore(*backup)
        site.shares.down.add(site.root / "a")
        site.settle().shares.down.clear()
        assert site.settle().serial(OLDER) and f"{setting} is not in force" in site.status()
        assert not site.change(**{setting: 6}).settle().serial(OLDER) and not site.status()


@pytest.mark.parametrize(
    ("retires", "concludes"),
    [
        (False, False),
        (True, True),
        pytest.param(
            True, False, marks=pytest.mark.xfail(strict=True, reason="its past alerts need the span")
        ),
    ],
)
def test_the_last_span_before_a_recut_expires_like_any_other(keeper, retires, concludes):
    with keeper(window_days=2) as site:
        rows = rows_of(city := replayed()[0])
        renamed = {name: (row[0], f"new-{row[1]}", *row[2:]) for name, row in rows.items()}
        site.apply(site.first, sensors=lambda _: Contents(city_of(renamed) if retires else city))
        site.wait(1.1)  # Until then, a recut keeps the old districts for their late data.
        site.apply(site.first, recut=True)
        if concludes:
            last = site.settle(1).replica.config.end_window - 1
            site.commit([block(last, shift=20 - last)])  # That block is a checkpoint.
        site.wait(3)
        assert not site.settle().serial(window_at(0.1)) and not site.files("a")


def test_the_scrub_reaches_every_span_in_time_across_restarts(tmp_path, monkeypatch):
    checked, stub = Counter(), CellJobs.stub
    with Keeper(tmp_path, monkeypatch, range(2, 14)) as site:
        edit(site.first, quiet_s=DAY_S)
        site.change()
        monkeypatch.setattr(archiver, "SCRUB_S", 240)
        monkeypatch.setattr(
            CellJobs, "stub", lambda own, span, *a: checked.update([span]) or stub(own, span, *a)
        )
        for boot in range(3):
            site.back_up(f"backup{boot}")
            site.settle(130)
        assert checked.keys() == site.store.pointers.keys() and len(checked) == 12
