"""What every `replication.store.Store` must do. Subclass `StoreContract` and define `open`."""

import asyncio
import random
from collections import Counter
from contextlib import asynccontextmanager

import pytest

from vicinal.replication.pack import packed
from vicinal.replication.store import FOREVER, SPAN, StoredReport, Value, Vote, digest_of

BASE = 500_000 * SPAN


def value_of(window, serial=1, size=300):
    """The same bytes whenever it is asked for the same window and serial."""
    chance = random.Random(f"{window} {serial}")
    return Value(window, serial, chance.randbytes(8 * serial), chance.randbytes(60), chance.randbytes(size))


def report_of(window, number, size=80):
    return StoredReport.of(window, random.Random(f"{window} {number}").randbytes(size))


def by_id(reports):
    return sorted(reports, key=lambda report: report.id)


class Model:
    """The obvious store, in dictionaries."""

    def __init__(self):
        self.reports, self.votes, self.values = {}, {}, {}

    def random_write(self, store, chance):
        """Applies a write here, and returns the same one, not yet awaited, on the store."""
        window = BASE + chance.randrange(7) * SPAN + chance.choice([0, 1, 2, 100, SPAN - 1])
        serial = chance.randint(1, 4)
        reports = [report_of(window, chance.randrange(6)) for _ in range(chance.randrange(4))]
        match chance.randrange(6):
            case 0 | 1:
                self.reports |= {(window, report.id): report for report in reports}
                return store.add_reports(packed(reports))
            case 2:
                for report in reports:
                    self.reports.pop((window, report.id), None)
                return store.drop_reports(window, b"".join(report.id for report in reports))
            case 3:
                ballot = (chance.randrange(9), "boot")
                vote = Vote(window, serial, ballot, ballot, chance.choice([None, value_of(window, serial)]))
                self.votes[window, serial] = vote
                return store.save_vote(vote)
            case 4:
                self.votes = {
                    key: vote for key, vote in self.votes.items() if not (window, 0) < key <= (window, serial)
                }
                return store.drop_votes(window, serial)
        values = [value_of(window + shift, chance.randint(1, 4)) for shift in (0, 0, 1, SPAN)]
        for value in values:
            if value.serial > self.serials().get(value.window, 0):
                self.values[value.window] = value
        return store.commit(values)

    def serials(self, first=0, end=FOREVER):
        return {window: value.serial for window, value in self.values.items() if first <= window < end}

    async def compare(self, store, chance):
        pending = Counter(window for window, _ in self.reports)
        assert await store.pending() == pending
        ids = await store.report_ids()
        assert sorted((window, one) for window in ids for one in ids[window]) == sorted(self.reports)
        assert set(await store.reports(*pending)) == set(self.reports.values())
        for window in pending:
            assert by_id(await store.reports(window)) == by_id(
                r for r in self.reports.values() if r.window == window
            )
        assert {(vote.window, vote.serial): vote for vote in await store.votes()} == self.votes
        for window, value in self.values.items():
            assert await store.value(window) == value
        edges = [0, FOREVER, *(BASE + span * SPAN + at for span in range(9) for at in (-1, 0, 1, 2, 101))]
        for _ in range(30):
            first, end = chance.choice(edges), chance.choice(edges)
            assert await store.serials(first, end) == self.serials(first, end)
            assert store.digest(first, end) == digest_of(self.serials(first, end).items())
        spans = {w // SPAN: self.serials(w // SPAN * SPAN, (w // SPAN + 1) * SPAN) for w in self.values}
        assert await store.spans() == {n: (len(held), digest_of(held.items())) for n, held in spans.items()}
        assert await store.extent() == ((min(self.values), max(self.values)) if self.values else None)


class StoreContract:
    async def open(self, folder):
        """The store that lives in this folder, with whatever it held when it was closed."""
        raise NotImplementedError

    async def close(self, store):
        await store.close()

    @asynccontextmanager
    async def opened(self, folder):
        store = await self.open(folder)
        try:
            yield store
        finally:
            await self.close(store)

    def run(self, folder, scenario):
        async def main():
            async with self.opened(folder) as store:
                await scenario(store)

        asyncio.run(main())

    def test_a_new_store_is_empty(self, tmp_path):
        async def scenario(store):
            await Model().compare(store, random.Random(0))
            assert await store.value(BASE) is None
            assert await store.reports(BASE) == []

        self.run(tmp_path, scenario)

    def test_repeated_reports_count_once(self, tmp_path):
        async def scenario(store):
            reports = [report_of(BASE, number) for number in range(700)]
            await asyncio.gather(
                store.add_reports(packed(reports + reports[:5])), store.add_reports(packed(reports[3:9]))
            )
            await store.add_reports(packed(reports[:1]))
            assert await store.pending() == {BASE: 700}
            assert by_id(await store.reports(BASE)) == by_id(reports)
            await store.drop_reports(BASE, b"".join(report.id for report in reports * 2))
            assert await store.pending() == {}

        self.run(tmp_path, scenario)

    def test_a_lower_serial_never_replaces_a_higher(self, tmp_path):
        async def scenario(store):
            await store.commit([value_of(BASE, 3), value_of(BASE, 2)])
            await store.commit([value_of(BASE, 1)])
            assert await store.value(BASE) == value_of(BASE, 3)

        self.run(tmp_path, scenario)

    def test_a_write_happens_even_if_its_caller_is_cancelled(self, tmp_path):
        async def scenario(store):
            writes = [store.save_vote(Vote(BASE, 1, (5, "a"))), store.commit([value_of(BASE)])]
            tasks = [asyncio.ensure_future(write) for write in writes]
            await asyncio.sleep(0)
            for task in tasks:
                task.cancel()
            await store.add_reports(packed([report_of(BASE, 0)]))
            assert await store.votes() == [Vote(BASE, 1, (5, "a"))]
            assert await store.serials(0, FOREVER) == {BASE: 1}

        self.run(tmp_path, scenario)

    def test_a_digest_is_of_one_instant(self, tmp_path):
        windows = [BASE, BASE + 3 * SPAN + 7, BASE + 50 * SPAN]
        steps = [value_of(window, serial) for serial in range(1, 9) for window in windows]
        states = [{v.window: v.serial for v in steps[:count]} for count in range(len(steps) + 1)]
        order = {digest_of(state.items()): place for place, state in enumerate(states)}

        async def scenario(store):
            async def write():
                for value in steps:
                    await store.commit([value])

            writing, seen = asyncio.ensure_future(write()), []
            while not writing.done():
                seen.append(order[store.digest(0, FOREVER)])
                await asyncio.sleep(0.0002)
            await writing
            assert seen == sorted(seen)
            assert order[store.digest(0, FOREVER)] == len(steps)

        self.run(tmp_path, scenario)

    @pytest.mark.parametrize("seed", range(3))
    def test_concurrent_writes_act_in_order_and_outlast_reopening(self, tmp_path, seed):
        chance, model = random.Random(seed), Model()

        async def scenario(store):
            await model.compare(store, chance)
            for _ in range(4):
                await asyncio.gather(
                    *[model.random_write(store, chance) for _ in range(chance.randint(1, 40))]
                )
                await model.compare(store, chance)

        for _ in range(3):
            self.run(tmp_path, scenario)
