"""Whatever happens to the files, no wrong byte is returned, and the store can be opened and refilled."""

import asyncio
import pickle
import random
import shutil
import sqlite3
from contextlib import closing, suppress

import pytest

from tests.storage.contract import BASE, by_id, value_of
from tests.storage.filling import CELL, REPORTS, VALUES, VOTE, fill, recover
from vicinal.core.errors import Damaged, InputError, Unavailable
from vicinal.replication.pack import packed
from vicinal.replication.store import FOREVER, SPAN, Mended
from vicinal.storage import database, hot
from vicinal.storage.files import CellFiles
from vicinal.storage.reader import BlockReader
from vicinal.storage.store import SqliteStore


@pytest.fixture(scope="module")
def originals(tmp_path_factory):
    """A store that was closed, and one as a crash would leave it."""
    folder = tmp_path_factory.mktemp("originals")

    async def make():
        store = await fill(folder / "closed")
        shutil.copytree(folder / "closed", folder / "crashed")
        await store.close()

    asyncio.run(make())
    return folder


@pytest.fixture
def files(originals, tmp_path):
    shutil.copytree(originals / "closed", tmp_path / "data")
    return CellFiles(tmp_path / "data", CELL)


def spoil(path, chance):
    data = bytearray(path.read_bytes())
    page = chance.randrange(len(data)) // 4096 * 4096
    match chance.randrange(7):
        case 0:
            return path.unlink()
        case 1:
            del data[chance.choice([0, page, chance.randrange(len(data))]) :]
        case 2:
            data[page : page + 4096] = chance.choice([bytes(4096), chance.randbytes(4096)])
        case 3:
            data[chance.randrange(100)] ^= 1 << chance.randrange(8)
        case 4:
            data[min(page + chance.randrange(24), len(data) - 1)] ^= 1 << chance.randrange(8)
        case 5:
            data[4095 - chance.randrange(500)] ^= 1 << chance.randrange(8)
        case 6:
            for _ in range(20):
                data[chance.randrange(len(data))] ^= 1 << chance.randrange(8)
    return path.write_bytes(data)


@pytest.mark.parametrize("seed", [*range(80), 654, 2358])
def test_any_damage_to_any_file(originals, tmp_path, seed):
    chance = random.Random(seed)
    shutil.copytree(originals / chance.choice(["closed", "closed", "crashed"]), tmp_path / "data")
    spoil(chance.choice([p for p in sorted(tmp_path.rglob("*.db*")) if p.stat().st_size]), chance)
    with closing(BlockReader(tmp_path / "data", CELL)) as reader:
        for value in VALUES:
            with suppress(Damaged):
                assert reader.value(value.window) in (value, None)
        asyncio.run(recover(tmp_path / "data"))
        assert [reader.value(value.window) for value in VALUES] == VALUES


@pytest.mark.parametrize("seed", range(30))
def test_any_damage_under_a_running_store(originals, tmp_path, seed):
    chance = random.Random(seed)
    shutil.copytree(originals / "closed", tmp_path / "data")
    late = [value_of(BASE + 3, 3, 6000), value_of(BASE + SPAN + 9, 1, 6000)]

    async def scenario():
        store = await SqliteStore.open(tmp_path / "data", CELL)
        await asyncio.gather(store.commit(late[:1]), store.save_vote(VOTE))
        await asyncio.gather(store.value(BASE), store.reports(BASE))
        targets = [*tmp_path.rglob("*.db"), *tmp_path.rglob("*-wal")]
        spoil(chance.choice([path for path in sorted(targets) if path.stat().st_size]), chance)
        for attempt in range(3):
            try:
                await asyncio.gather(store.commit(VALUES + late), store.add_reports(packed(REPORTS)))
                await store.scrub(0, FOREVER)
                values = {await store.value(window) for window in await store.serials(0, FOREVER)}
                assert values == {*VALUES, *late} - {VALUES[3]}
                assert by_id(await store.reports(BASE + 30)) == by_id(REPORTS)
                assert await store.votes() in ([], [VOTE])
            except Damaged:
                assert attempt < 2
            await store.close()
            store = await SqliteStore.open(tmp_path / "data", CELL)
        await store.close()

    asyncio.run(scenario())


def test_one_bad_row_costs_one_window_and_the_copy_is_kept(files):
    path = files.history(BASE // SPAN).path
    data = path.read_bytes().replace(VALUES[7].detail[-20:], bytes(20))
    path.write_bytes(data)
    with closing(BlockReader(files.data_dir, CELL)) as reader:
        assert len(reader.summaries(0, FOREVER)) == len(VALUES)
        with pytest.raises(Damaged):
            reader.value(VALUES[7].window)
        kept, problems = asyncio.run(recover(files.data_dir))
        assert reader.value(VALUES[7].window) == VALUES[7]
    assert kept == len(VALUES) - 1
    assert len(problems) == 1
    assert [copy.read_bytes() for copy in files.folder.glob("damaged/*/*.db")] == [data]


def test_a_file_that_was_cut_keeps_its_beginning(files):
    path = files.history(BASE // SPAN).path
    path.write_bytes(path.read_bytes()[: path.stat().st_size * 3 // 4])
    assert 15 <= asyncio.run(recover(files.data_dir))[0] < len(VALUES)


@pytest.mark.parametrize(
    "statement",
    [
        f"UPDATE summaries SET window = window + 100 WHERE window = {BASE}",
        f"UPDATE details SET serial = 3 WHERE window = {BASE}",
        f"UPDATE details SET detail = NULL WHERE window = {BASE}",
        f"DELETE FROM details WHERE window = {BASE}",
        f"DELETE FROM summaries WHERE window = {BASE}",
    ],
)
def test_a_changed_key_or_a_lost_row_is_damage(files, statement):
    with closing(sqlite3.connect(files.history(BASE // SPAN).path)) as connection, connection:
        connection.execute(statement)
    kept, problems = asyncio.run(recover(files.data_dir))
    assert (kept, len(problems)) == (len(VALUES) - 1, 1)


def test_a_renamed_column_is_damage(files):
    files.index.path.write_bytes(files.index.path.read_bytes().replace(b"count INTEGER", b"mount INTEGER"))
    kept, problems = asyncio.run(recover(files.data_dir))
    assert (kept, len(problems)) == (len(VALUES), 1)


def test_a_lost_index_loses_nothing(files):
    files.index.path.unlink()
    assert asyncio.run(recover(files.data_dir))[0] == len(VALUES)


@pytest.mark.parametrize("harm", ["delete", "delete log", "cut log", "delete all"])
@pytest.mark.parametrize("name", ["hot", "history"])
def test_a_write_to_a_file_that_has_gone_is_not_acknowledged(tmp_path, harm, name):
    files = CellFiles(tmp_path / "data", CELL)
    file = files.hot if name == "hot" else files.history(BASE // SPAN)

    async def scenario():
        store = await fill(files.data_dir)
        {
            "delete": file.path.unlink,
            "delete log": file.wal.unlink,
            "cut log": lambda: file.wal.write_bytes(b""),
            "delete all": lambda: shutil.rmtree(files.data_dir),
        }[harm]()
        with pytest.raises(Damaged):
            await (store.save_vote(VOTE) if name == "hot" else store.commit([value_of(BASE + 99)]))
        await store.close()
        assert (await recover(files.data_dir))[1]

    asyncio.run(scenario())


def test_a_newer_format_is_refused_and_left_alone(tmp_path, monkeypatch):
    async def scenario():
        with monkeypatch.context() as patch:
            patch.setattr(database, "FORMAT", database.FORMAT + 1)
            await (await fill(tmp_path)).close()
        before = CellFiles(tmp_path, CELL).hot.path.read_bytes()
        with pytest.raises(InputError, match="upgrade"):
            await SqliteStore.open(tmp_path, CELL)
        assert CellFiles(tmp_path, CELL).hot.path.read_bytes() == before

    asyncio.run(scenario())


def test_damage_keeps_its_meaning_on_the_way_from_a_read_worker(files):
    files.history(BASE // SPAN).path.write_bytes(b"")
    with closing(BlockReader(files.data_dir, CELL)) as reader, pytest.raises(Damaged) as met:
        reader.value(VALUES[0].window)
    received = pickle.loads(pickle.dumps(met.value))
    assert (type(received), str(received)) == (met.type, str(met.value))


@pytest.mark.parametrize("crc", ["1.5", "NULL", "x'00'", "-1", "1 << 62"])
def test_a_checksum_of_another_type_is_mended_when_peers_compare_it(files, crc):
    with closing(sqlite3.connect(files.history(BASE // SPAN).path)) as connection, connection:
        connection.execute(f"UPDATE summaries SET crc = {crc} WHERE window = {BASE}")

    async def compare():
        store = await SqliteStore.open(files.data_dir, CELL)
        try:
            with suppress(Mended):
                await store.checksums(BASE // SPAN)
            return await store.checksums(BASE // SPAN)
        finally:
            await store.close()

    assert sorted(asyncio.run(compare())) == list(range(BASE + 1, BASE + 20))


def test_reports_that_together_pass_the_limit_of_sqlite_are_no_damage(files):
    with closing(database.Database(files.hot)) as reports:
        reports.connection.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, 60_000)
        assert by_id(hot.reports(reports, BASE + 30)) == by_id(REPORTS)
        reports.connection.setlimit(sqlite3.SQLITE_LIMIT_LENGTH, 1000)
        with pytest.raises(Unavailable, match="too big"):
            hot.reports(reports, BASE + 30)


def test_a_history_file_that_can_only_be_read_is_remade_whole_at_the_next_write(files):
    async def write():
        store, revised = await SqliteStore.open(files.data_dir, CELL), value_of(BASE, 3)
        try:
            with closing(sqlite3.connect(files.history(BASE // SPAN).path)) as connection:
                connection.execute("PRAGMA journal_mode = DELETE").fetchall()
            with pytest.raises(Mended, match="its header is wrong"):
                await store.commit([revised])
            await store.commit([revised])
            assert [await store.value(value.window) for value in VALUES] == [revised, *VALUES[1:]]
        finally:
            await store.close()

    asyncio.run(write())
