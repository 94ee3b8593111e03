"""Crashes, a full disk, a slow one, and years of history."""

import asyncio
import errno
import random
import resource
import shutil
import sqlite3
import subprocess
import sys
import threading
import time
from contextlib import closing, contextmanager
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace

from tests.site.cities import files_in, grid_city, vicinal
from tests.storage.contract import BASE, report_of, value_of
from tests.storage.using import use
from tests.storage.writer import CELL
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.replication.pack import packed
from vicinal.replication.store import FOREVER, SPAN, Mended, StoredReport, Vote, digest_of
from vicinal.replication.timeline import Retraction
from vicinal.site import locks, paths
from vicinal.site.auth import credentials
from vicinal.site.auth.tokens import Access, Role
from vicinal.site.cells import cut_cells
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.plan import Header, write_configuration
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.storage import checkpoint, database, hot, space
from vicinal.storage.database import Database
from vicinal.storage.datadir import Stamp, claim, write_stamp
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles
from vicinal.storage.maintenance.backup import back_up
from vicinal.storage.maintenance.labelling import label_files
from vicinal.storage.maintenance.restore import restore
from vicinal.storage.maintenance.retraction import retract
from vicinal.storage.reader import BlockReader
from vicinal.storage.store import SqliteStore


@contextmanager
def writer(folder):
    """Yields the windows that another process acknowledges. It is killed at the end, and the rest added."""
    command = [sys.executable, "-m", "tests.storage.writer", str(folder)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=Path(__file__).parents[2]) as process:
        acknowledged = []
        try:
            yield (
                acknowledged,
                lambda count: acknowledged.extend(int(process.stdout.readline()) for _ in range(count)),
            )
        finally:
            process.kill()
            acknowledged.extend(int(line) for line in process.stdout if line.endswith(b"\n"))


def assert_holds(folder, windows):
    async def scenario(store):
        await store.scrub(0, FOREVER)
        for window in windows:
            value = await store.value(window)
            assert value == value_of(window, value.serial, 9000) if value else await store.reports(window)
        assert store.problems == []

    use(folder, scenario)


def test_a_kill_at_any_moment_loses_nothing_and_readers_see_no_damage(tmp_path):
    chance, seen = random.Random(0), {}
    with closing(BlockReader(tmp_path, CELL)) as reader:
        assert (reader.extent(), reader.spans(), reader.value(BASE)) == (None, {}, None)
        for _ in range(8):
            with writer(tmp_path) as (acknowledged, wait):
                for _ in range(4):
                    wait(chance.randint(1, 4))
                    rows = reader.summaries(0, FOREVER)
                    assert all(summary == value_of(w, serial, 9000).summary for w, serial, summary in rows)
                    now = {window: serial for window, serial, _ in rows}
                    assert all(now[window] >= serial for window, serial in seen.items())
                    seen = now
                time.sleep(chance.random() * 0.02)
            assert_holds(tmp_path, acknowledged)
        assert reader.spans() == use(tmp_path, lambda store: store.spans())
        assert reader.extent() == use(tmp_path, lambda store: store.extent())


def test_a_disk_that_takes_no_more_refuses_and_then_recovers(tmp_path):
    async def scenario(store):
        await store.commit([value_of(BASE)])
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        writes = [
            lambda: store.add_reports(packed([report_of(BASE, 0, 90_000)])),
            lambda: store.save_vote(Vote(BASE, 2, value=value_of(BASE, 2, 90_000))),
            lambda: store.commit([value_of(BASE, 2, 90_000)]),
            lambda: store.commit([value_of(BASE + SPAN, 1, 90_000)]),
        ]
        resource.setrlimit(resource.RLIMIT_FSIZE, (50_000, limits[1]))
        try:
            outcomes = await asyncio.gather(*(write() for write in writes), return_exceptions=True)
            state = await store.pending(), await store.votes(), await store.serials(0, FOREVER)
            problems = store.problems
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        assert all(isinstance(outcome, Unavailable) for outcome in outcomes)
        assert state == ({}, [], {BASE: 1})
        assert problems
        await asyncio.gather(*(write() for write in writes))
        await store.scrub(0, FOREVER)
        assert await store.serials(0, FOREVER) == {BASE: 2, BASE + SPAN: 1}
        assert (await store.pending(), store.problems) == ({BASE: 1}, [])

    use(tmp_path, scenario)


def test_the_last_of_the_disk_is_left_for_reading_and_deleting(tmp_path, monkeypatch):
    async def scenario(store):
        await store.commit([value_of(BASE), value_of(BASE + SPAN)])
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=1 << 40, free=1 << 30))
        await store.add_reports(packed([report_of(BASE, 0)]))
        assert "1,024 MiB free" in store.problems[0]
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=1 << 40, free=1 << 20))
        for write in (store.add_reports(packed([report_of(BASE, 1)])), store.commit([value_of(BASE + 1)])):
            with pytest.raises(Unavailable, match="full"):
                await write
        await store.drop_reports(BASE, report_of(BASE, 0).id)
        await store.prune(BASE + SPAN)
        assert (await store.pending(), await store.serials(0, FOREVER)) == ({}, {BASE + SPAN: 1})

    use(tmp_path, scenario)


def test_reads_pass_a_stuck_write_and_waiting_writes_share_a_transaction(tmp_path, monkeypatch):
    released, sizes, apply = threading.Event(), [], hot.apply

    def stuck(database, changes):
        sizes.append(len(changes))
        released.wait(30)
        return apply(database, changes)

    async def scenario(store):
        await store.commit([value_of(BASE)])
        monkeypatch.setattr(hot, "apply", stuck)
        writes = [asyncio.ensure_future(store.add_reports(packed([report_of(BASE, 0)])))]
        while not sizes:
            await asyncio.sleep(0.001)
        writes += [
            asyncio.ensure_future(store.add_reports(packed([report_of(BASE, n)]))) for n in range(1, 100)
        ]
        assert store.digest(0, FOREVER) == digest_of([(BASE, 1)])
        assert (await store.value(BASE), await store.reports(BASE)) == (value_of(BASE), [])
        assert not any(write.done() for write in writes)
        released.set()
        await asyncio.gather(*writes)
        assert sizes == [1, 99]

    use(tmp_path, scenario)


def test_long_history_keeps_few_files_open_and_can_be_pruned(tmp_path):
    windows = [BASE + span * SPAN for span in range(40)]

    async def scenario(store):
        with closing(BlockReader(tmp_path, CELL)) as reader:
            await store.commit([value_of(window) for window in windows])
            for window in windows:
                assert await store.value(window) == reader.value(window) == value_of(window)
            assert sum(file.path.startswith(str(tmp_path)) for file in psutil.Process().open_files()) < 40
            await store.prune(windows[38] + 5)
            assert await store.value(windows[37]) is reader.value(windows[37]) is None
            assert list(reader.serials(0, FOREVER)) == windows[38:]

    use(tmp_path, scenario)
    assert len(CellFiles(tmp_path, CELL).history_spans()) == 2
    assert use(tmp_path, lambda store: store.extent()) == (windows[38], windows[39])


def test_settled_windows_cost_little_more_than_their_blocks(tmp_path):
    sensors, windows = 10_000, range(BASE, BASE + 120)

    async def scenario(store):
        for window in windows:
            reports = [report_of(window, number, 600) for number in range(sensors // 50)]
            value = value_of(window, 1, 6 * sensors)
            await asyncio.gather(
                store.add_reports(packed(reports)), store.save_vote(Vote(window, 1, value=value))
            )
            await store.commit([value])
            await asyncio.gather(
                store.drop_reports(window, b"".join(r.id for r in reports)), store.drop_votes(window, 1)
            )
        await store.commit([value_of(window, 2, 6 * sensors) for window in windows])

    use(tmp_path, scenario)
    assert sum(path.stat().st_size for path in tmp_path.rglob("*.db*")) < 6.6 * sensors * len(windows)


def test_the_space_of_a_backlog_is_given_back(tmp_path, monkeypatch):
    monkeypatch.setattr(hot, "FREE_PAGES_KEPT", 50)

    async def scenario(store):
        backlog = {
            BASE + at: [report_of(BASE + at, number, 2000) for number in range(100)] for at in range(20)
        }
        await asyncio.gather(*map(store.add_reports, map(packed, backlog.values())))
        for window, reports in backlog.items():
            await store.drop_reports(window, b"".join(report.id for report in reports))

    use(tmp_path, scenario)
    assert CellFiles(tmp_path, CELL).hot.path.stat().st_size < 300_000


def test_a_data_folder_has_one_owner(tmp_path, monkeypatch):
    monkeypatch.setattr(locks, "PATIENCE_S", 0.0)
    with claim(tmp_path, "site", "n1"), pytest.raises(InputError, match="in use"):
        claim(tmp_path, "site", "n1")
    with pytest.raises(InputError, match="another site"):
        claim(tmp_path, "other", "n1")
    with pytest.raises(InputError, match="node n1, not n2"):
        claim(tmp_path, "site", "n2")
    (tmp_path / "stamp").write_bytes(b"")
    claim(tmp_path, "site", "n1").close()
    with pytest.raises(InputError, match="in use"):
        use(tmp_path, lambda _: SqliteStore.open(tmp_path, CELL))


def test_a_damaged_checkpoint_is_no_checkpoint(tmp_path):
    assert checkpoint.load(tmp_path, CELL) is None
    checkpoint.save(tmp_path, CELL, b"state")
    assert checkpoint.load(tmp_path, CELL) == b"state"
    path = CellFiles(tmp_path, CELL).checkpoint
    path.write_bytes(path.read_bytes()[:-1])
    assert checkpoint.load(tmp_path, CELL) is None


def test_a_backup_taken_under_writes_restores_all_that_was_acknowledged(tmp_path):
    site = create_site(tmp_path / "site", grid_city(4))
    data, first, second = site.data_dir("n1"), tmp_path / "first", tmp_path / "second"
    with claim(data, site.id, "n1"), writer(data) as (acknowledged, wait):
        checkpoint.save(data, CELL, b"state")
        wait(60)
        back_up(site, "n1", data, first)
        wait(10)
        promised = list(acknowledged)
        back_up(site, "n1", data, second, link_to=first)
    assert CellFiles(second, CELL).history(BASE // SPAN).path.stat().st_nlink == 2
    assert "windows" in vicinal("restore", site.path, second, "--node", "n2")
    with claim(site.data_dir("n2"), site.id, "n2"):
        assert_holds(site.data_dir("n2"), promised)
    assert checkpoint.load(site.data_dir("n2"), CELL) == b"state"
    assert "not an empty folder" in vicinal("restore", site.path, second, "--node", "n2", code=2)
    assert "windows" in vicinal("backup", site.path, "--node", "n2", "--out", tmp_path / "third")


def test_a_restored_node_keeps_the_credentials_that_came_after_its_bundle(tmp_path):
    site = create_site(tmp_path / "site", grid_city(4))
    bundle, data = Site.open(shutil.copytree(site.path, tmp_path / "bundle")), tmp_path / "data"
    revoked = GatewayFile.load(site.path, "g0").token
    credentials.rotate(site, Role.GATEWAY, "g0", overlap_s=0)
    with claim(data, site.id, "n1"):
        use(data, lambda store: store.commit([value_of(BASE)]))
    running = Access(bundle.path, data)
    running.adopt((site.path / paths.GRANTS).read_bytes())
    running.keep()
    back_up(bundle, "n1", data, tmp_path / "backup")
    restore(bundle, "n1", tmp_path / "backup", tmp_path / "restored")
    access = Access(bundle.path, tmp_path / "restored")
    assert access.gateway(f"Bearer {GatewayFile.load(site.path, 'g0').token}") == "g0"
    assert access.gateway(f"Bearer {revoked}") is None


def test_damage_stops_a_backup_and_leaves_nothing(tmp_path):
    site, other = (create_site(tmp_path / name, grid_city(4)) for name in ("site", "other"))
    data, backup = site.data_dir("n1"), tmp_path / "backup"
    with pytest.raises(InputError, match="no node's data"):
        back_up(site, "n1", data, backup)
    with claim(data, site.id, "n1"):
        use(data, lambda store: store.commit([value_of(BASE)]))
    back_up(site, "n1", data, backup)
    with pytest.raises(InputError, match="another site"):
        restore(other, "n1", backup, tmp_path / "out/new")
    for folder in (data, backup):
        path = CellFiles(folder, CELL).history(BASE // SPAN).path
        path.write_bytes(path.read_bytes().replace(value_of(BASE).detail[:8], bytes(8)))
    with pytest.raises(Damaged, match="another node"):
        back_up(site, "n1", data, tmp_path / "out/new", link_to=backup)
    assert files_in(tmp_path / "out") == set()


@pytest.mark.parametrize("harm", ["a row", "a file", "the manifest"])
def test_a_restore_keeps_all_that_is_sound_and_names_the_rest(tmp_path, harm):
    site = create_site(tmp_path / "site", grid_city(4))
    data, backup = site.data_dir("n1"), tmp_path / "backup"
    values = [value_of(window) for window in (BASE, BASE + 1, BASE + SPAN)]
    with claim(data, site.id, "n1"):
        use(data, lambda store: store.commit(values))
    back_up(site, "n1", data, backup)
    path = (
        backup / "manifest" if harm == "the manifest" else CellFiles(backup, CELL).history(BASE // SPAN).path
    )
    if harm == "a file":
        path.unlink()
    else:
        path.write_bytes(
            path.read_bytes().replace(values[0].detail[:8], bytes(8)).replace(b"cells", b"calls")
        )
    assert f"Not restored: {path}" in vicinal("restore", site.path, backup, "--node", "n2")
    with closing(BlockReader(site.data_dir("n2"), CELL)) as reader:
        restored = [reader.value(value.window) for value in values]
    gone = {"a row": 1, "a file": 2, "the manifest": 0}[harm]
    assert restored == [None] * gone + values[gone:]


def test_the_files_of_another_site_are_set_aside_whole(tmp_path):
    for name in ("real", "trial"):
        with claim(tmp_path / name, name, "n1"):
            use(tmp_path / name, lambda store: store.commit([value_of(BASE)]))
            use(
                tmp_path / name,
                lambda store: store.add_reports(packed([StoredReport.of(BASE + 1, b"made up")])),
            )
    checkpoint.save(tmp_path / "trial", CELL, b"state")
    shutil.rmtree(tmp_path / "real/cells")
    shutil.copytree(tmp_path / "trial/cells", tmp_path / "real/cells")

    async def look(store):
        assert (await store.extent(), await store.pending()) == (None, {})
        assert all("belongs to another site" in problem for problem in store.problems)
        assert len(store.problems) == 3

    use(tmp_path / "real", look)
    assert checkpoint.load(tmp_path / "real", CELL) is None


def test_damage_to_one_hour_lowers_only_its_windows_until_they_are_committed_again(tmp_path):
    values = [value_of(window, 2) for window in (BASE, BASE + 1, BASE + SPAN)]
    use(tmp_path, lambda store: store.commit(values))

    async def scenario(store):
        with closing(sqlite3.connect(CellFiles(tmp_path, CELL).history(BASE // SPAN).path)) as file, file:
            file.execute("UPDATE details SET crc = crc + 1 WHERE window = ?", (BASE,))
        for outcome in await asyncio.gather(store.value(BASE), store.value(BASE), return_exceptions=True):
            assert isinstance(outcome, Mended)
        assert (store.lost, len(store.problems)) == ({BASE: 2}, 1)
        assert await store.serials(0, FOREVER) == {BASE + 1: 2, BASE + SPAN: 2}
        await store.commit([value_of(BASE, 1)])
        assert store.lost == {BASE: 2}
        await store.commit(values)
        assert (store.lost, await store.value(BASE)) == ({}, values[0])

    use(tmp_path, scenario)


def test_a_file_of_format_2_is_marked_as_newer_by_its_first_write(tmp_path, monkeypatch):
    old, new = report_of(BASE, 0), [report_of(BASE, number) for number in range(1, 4)]
    with monkeypatch.context() as patch:
        patch.setattr(database, "FORMAT", 2)
        use(tmp_path, lambda store: store.add_reports(packed([old])))

    async def add(store):
        await store.add_reports(packed([old, *new]))
        assert await store.reports(BASE) in ([old, *new], [*new, old])

    use(tmp_path, add)
    monkeypatch.setattr(database, "FORMAT", 2)
    with pytest.raises(InputError, match="format 3"):
        database.Database(CellFiles(tmp_path, CELL).hot)


def test_a_retraction_takes_out_only_its_windows_and_keeps_their_files(tmp_path):
    kept = [value_of(BASE), value_of(BASE + 3, 1001), value_of(BASE + 2 * SPAN)]
    void = [value_of(BASE + 1), value_of(BASE + SPAN, 7)]
    use(tmp_path, lambda store: store.commit(kept + void))
    use(
        tmp_path,
        lambda store: store.add_reports(
            packed([StoredReport.of(BASE, b"late"), StoredReport.of(BASE + 2, b"early")])
        ),
    )
    for _ in range(2):
        retract(CellFiles(tmp_path, CELL), [Retraction(BASE + 1, BASE + SPAN + 1, 1000)])

    async def look(store):
        assert [await store.value(window) for window in await store.serials(0, FOREVER)] == kept
        assert (await store.pending(), store.problems) == ({BASE: 1}, [])

    use(tmp_path, look)
    copies = CellFiles(tmp_path, CELL).folder.glob("retracted/1000/*/*.db")
    assert any(void[0].detail[:100] in path.read_bytes() for path in copies)


def test_a_second_leap_within_a_retraction_keeps_no_report_of_the_future(tmp_path):
    files, first = CellFiles(tmp_path, CELL), Retraction(BASE, BASE + SPAN, 1000)
    late, early = StoredReport.of(BASE + 1, b"late"), StoredReport.of(BASE + 9, b"early")
    use(tmp_path, lambda store: store.commit([value_of(BASE)]))
    retract(files, [first])
    use(tmp_path, lambda store: store.add_reports(packed([late, early])))
    retract(files, [Retraction(BASE + 5, BASE + 20, 2000)], [first])

    async def look(store):
        assert await store.pending() == {late.window: 1}

    use(tmp_path, look)


def test_an_old_sqlite_is_refused_by_name(tmp_path, monkeypatch):
    monkeypatch.setattr(database.sqlite3, "sqlite_version_info", (3, 31, 1))
    with pytest.raises(InputError, match=r"3\.32"):
        database.connect(tmp_path / "x.db", "rwc")


def test_files_that_name_no_site_are_taken_as_a_nodes_own_only_at_its_upgrade(tmp_path):
    real, trial = tmp_path / "real", tmp_path / "trial"
    for folder, serial in ((real, 1), (trial, 2)):
        use(folder, lambda store, serial=serial: store.commit([value_of(BASE, serial)]))
    write_stamp(real, Stamp("real", "n1"))

    def serials():
        with claim(real, "real", "n1"):
            label_files(real)
            return use(real, lambda store: store.serials(0, FOREVER))

    assert serials() == serials() == {BASE: 1}
    shutil.rmtree(real / "cells")
    shutil.copytree(trial / "cells", real / "cells")
    assert serials() == {}


@pytest.mark.parametrize("suffix", ["plan", "city"])
def test_a_damaged_plan_in_a_backup_is_named_and_stops_no_restore(tmp_path, suffix):
    site = create_site(tmp_path / "site", grid_city(4))
    data, backup, first = site.data_dir("n1"), tmp_path / "backup", site.newest
    with claim(data, site.id, "n1"):
        use(data, lambda store: store.commit([value_of(BASE)]))
    write_configuration(
        data / paths.LEARNED, Header(site.id, first.timing, 2, 9, first.cells, edit=True), first.city
    )
    back_up(Site.open(site.path, data), "n1", data, backup)
    path = backup / paths.LEARNED / paths.PLANS / f"000002.{suffix}"
    path.write_bytes(path.read_bytes()[:-1])
    assert f"Not restored: {path}" in vicinal("restore", site.path, backup, "--node", "n2")
    with closing(BlockReader(site.data_dir("n2"), CELL)) as reader:
        assert reader.value(BASE) == value_of(BASE)


def test_a_folder_that_lost_its_stamp_before_its_files_named_the_site_keeps_them(tmp_path):
    use(tmp_path, lambda store: store.commit([value_of(BASE)]))
    with claim(tmp_path, "site", "n1"):
        label_files(tmp_path)
        with closing(BlockReader(tmp_path, CELL)) as reader:
            assert reader.value(BASE) == value_of(BASE)


def backed_up(tmp_path, values):
    site = create_site(tmp_path / "site", grid_city(4))
    with claim(data := site.data_dir("n1"), site.id, "n1"):
        use(data, lambda store: store.commit(values))
    back_up(site, "n1", data, tmp_path / "backup")
    return site, tmp_path / "backup"


@pytest.mark.parametrize(
    "name", ["manifest", "timeline", "deleted", f"cells/{CELL}/history/{BASE // SPAN}.db"]
)
@pytest.mark.parametrize("harm", ["unreadable", "missing"])
def test_one_file_that_cannot_be_read_costs_a_restore_only_that_file(tmp_path, name, harm):
    site, backup = backed_up(tmp_path, values := [value_of(BASE), value_of(BASE + SPAN)])
    (backup / name).unlink(missing_ok=True)
    if harm == "unreadable":
        (backup / name).mkdir()
    printed = vicinal("restore", site.path, backup, "--node", "n2")
    assert (f"Not restored: {backup / name}" in printed) == (name not in ("timeline", "deleted"))
    with closing(BlockReader(site.data_dir("n2"), CELL)) as reader:
        assert reader.value(BASE + SPAN) == values[1]


def test_a_cell_whose_plan_the_backup_has_lost_is_restored_and_named(tmp_path):
    site = create_site(tmp_path / "site", grid_city(4))
    data, first = site.data_dir("n1"), site.newest
    cells = cut_cells(first.city, first.cells[0].replicas, 2)
    with claim(data, site.id, "n1"):
        use(data, lambda store: store.commit([value_of(BASE)]))
        with closing(Disk(CellFiles(data, "p2-c1"))) as disk:
            disk.commit([value_of(BASE + 9)])
    write_configuration(data / paths.LEARNED, Header(site.id, first.timing, 2, BASE + 9, cells), first.city)
    back_up(Site.open(site.path, data), "n1", data, backup := tmp_path / "backup")
    (backup / paths.LEARNED / paths.PLANS / "000002.plan").unlink()
    assert "Not restored: the plan of cell p2-c1" in vicinal("restore", site.path, backup, "--node", "n2")
    with closing(BlockReader(site.data_dir("n2"), "p2-c1")) as reader:
        assert reader.value(BASE + 9) == value_of(BASE + 9)


def test_a_backup_links_no_file_that_has_the_same_serials_but_other_contents(tmp_path):
    same, other = value_of(BASE + SPAN), replace(value_of(BASE), detail=b"revised otherwise")
    site, earlier = backed_up(tmp_path, [value_of(BASE), same])
    with claim(data := tmp_path / "restored", site.id, "n1"):
        use(data, lambda store: store.commit([other, same]))
    back_up(site, "n1", data, later := tmp_path / "later", link_to=earlier)
    links = [CellFiles(later, CELL).history(w // SPAN).path.stat().st_nlink for w in (BASE, BASE + SPAN)]
    restore(site, "n2", later, site.data_dir("n2"))
    with closing(BlockReader(site.data_dir("n2"), CELL)) as reader:
        assert (reader.value(BASE), links) == (other, [1, 2])


@contextmanager
def wholly_full(monkeypatch):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=1 << 40, free=0))
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)


def test_a_disk_that_is_too_full_to_open_a_file_for_writing_is_called_full(tmp_path, monkeypatch):
    use(tmp_path, lambda store: store.commit([value_of(BASE)]))
    with wholly_full(monkeypatch), closing(Database(CellFiles(tmp_path, CELL).index, writable=True)) as index:
        with pytest.raises(Unavailable, match="is full"):
            index.relabel()
        assert index.select("spans")


def test_history_can_be_read_from_a_wholly_full_disk(tmp_path, monkeypatch):
    use(tmp_path, lambda store: store.commit([value_of(BASE)]))
    with wholly_full(monkeypatch), closing(BlockReader(tmp_path, CELL)) as reader:
        assert (reader.serials(0, FOREVER), reader.value(BASE)) == ({BASE: 1}, value_of(BASE))


def test_a_reader_of_a_full_disk_sees_what_was_written_while_there_was_room(tmp_path, monkeypatch):
    use(tmp_path, lambda store: store.commit([value_of(BASE)]))
    with closing(BlockReader(tmp_path, CELL)) as reader:
        for serial in (1, 2, 3):
            with monkeypatch.context() as patches, wholly_full(patches):
                assert reader.value(BASE) == value_of(BASE, serial)
            use(tmp_path, lambda store, serial=serial: store.commit([value_of(BASE, serial + 1)]))


def test_a_node_keeps_room_in_which_to_start_on_a_disk_that_another_program_has_filled(tmp_path, monkeypatch):
    for _ in range(2):
        space.tend_ballast(ballast := tmp_path / "ballast")
        assert ballast.stat().st_size == space.BALLAST_BYTES
    for _ in range(2):
        with wholly_full(monkeypatch):
            space.tend_ballast(ballast)
        assert not ballast.exists()


def test_a_replica_can_start_on_a_wholly_full_disk(tmp_path, monkeypatch):
    with closing(BlockReader(tmp_path, CELL)) as reader, closing(Disk(CellFiles(tmp_path, CELL))) as disk:
        disk.commit([value_of(BASE)])
        assert reader.value(BASE)  # As in a node, it outlasts the writer.
    with monkeypatch.context() as patches, wholly_full(patches):
        disk = Disk(CellFiles(tmp_path, CELL))
        assert disk.spans[BASE // SPAN].serials() == {BASE: 1}
    with closing(disk):
        disk.commit([value_of(BASE + 1)])
    with closing(BlockReader(tmp_path, CELL)) as reader:
        assert [reader.value(BASE), reader.value(BASE + 1)] == [value_of(BASE), value_of(BASE + 1)]


def test_a_replica_that_was_killed_can_start_on_a_wholly_full_disk(tmp_path, monkeypatch):
    with closing(Disk(CellFiles(tmp_path / "running", CELL))) as disk:
        disk.commit([value_of(BASE)])
        shutil.copytree(tmp_path / "running", tmp_path / "killed")
    killed, connect = tmp_path / "killed", database.connect

    def unless_it_needs_room(path, mode):
        """Unlike in `wholly_full`, there is room in memory."""
        if path.is_relative_to(killed) and "immutable" not in mode:
            raise OSError(errno.ENOSPC, "No space left on device")
        return connect(path, mode)

    with closing(BlockReader(killed, CELL)) as reader:
        with monkeypatch.context() as patches:
            patches.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(total=1 << 40, free=0))
            patches.setattr(database, "connect", unless_it_needs_room)
            disk = Disk(CellFiles(killed, CELL))
            assert (disk.spans[BASE // SPAN].serials(), reader.value(BASE)) == ({BASE: 1}, value_of(BASE))
        with closing(disk):
            disk.commit([value_of(BASE + 1)])
        assert [reader.value(BASE), reader.value(BASE + 1)] == [value_of(BASE), value_of(BASE + 1)]


def test_a_replica_that_started_on_a_wholly_full_disk_reads_the_reports_that_it_stores_later(
    tmp_path, monkeypatch
):
    use(tmp_path, lambda store: store.commit([value_of(BASE)]))
    report = StoredReport.of(BASE, b"late")

    async def story():
        with monkeypatch.context() as patches, wholly_full(patches):
            store = await SqliteStore.open(tmp_path, CELL)
            assert not await store.report_ids()
        try:
            await store.add_reports(packed([report]))
            return await store.reports(BASE)
        finally:
            await store.close()

    assert asyncio.run(story()) == [report]
