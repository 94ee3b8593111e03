"""Sensors' history is the same from tiles as from blocks, whatever has become of those since."""

import asyncio
import random
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pytest

from tests.api.rig import START_S, W, until
from tests.archive.past import Past, replayed, value_at
from vicinal.api.history import long_series, scan, series, tiles
from vicinal.api.query.catalog import Catalog
from vicinal.api.query.requests import LongSeries, Series
from vicinal.api.rollups import builder, cache
from vicinal.api.rows import joined
from vicinal.core.timing import SPAN, Timing
from vicinal.replication.store import Value, digest_of
from vicinal.replication.timeline import Retraction
from vicinal.results import codec
from vicinal.results.block import View
from vicinal.results.selection import Selection
from vicinal.results.table import STATS
from vicinal.schema.arrow import table_of_fragment, table_of_json
from vicinal.storage.maintenance.retraction import retract
from vicinal.storage.store import SqliteStore


class History:
    """One node's store and cache, and what can happen to them."""

    def __init__(self, past, chance):
        self.past, self.chance, self.cell, self.serial = past, chance, past.cell, 1000
        self.catalog = Catalog(past.site, past.site.data_dir("n1"), reads_archive=True)

    @property
    def store(self):
        return self.past.stores["n1", self.cell]

    def some_windows(self, most):
        first = self.chance.choice(self.past.windows)
        return range(first, min(first + self.chance.randint(1, most), self.past.windows.stop))

    def revise(self):
        """Sometimes with other limits, which begin another run."""
        self.serial += 1
        values, widened = [], self.chance.random() < 0.3
        for window in self.some_windows(40)[:: self.chance.choice([1, 3])]:
            old = value_at(window, self.serial)
            block = codec.decode(old.summary, old.detail)
            if widened:
                block = replace(block, sensors=replace(block.sensors, limits=2 * block.sensors.limits))
            values.append(Value(window, self.serial, b"", *codec.encode(block)))
        self.past.run(self.store.commit(values))

    def tile_some(self):
        windows = self.some_windows(100)
        cache.build_tiles(self.catalog, self.cell, [w for w in windows if w // SPAN == windows[0] // SPAN])

    def tile_span(self):
        cache.build(self.catalog, self.cell, cache.SERIES, self.chance.choice(self.past.spans))

    def evict(self):
        span = self.chance.choice(self.past.spans[:-1])
        if span not in self.catalog.blocks(self.cell).evicted():
            jobs = self.past.jobs()
            self.past.run(self.store.evict(jobs.stub(span, jobs.upload(self.past.claim(span)), False, False)))

    def retract(self):
        """It keeps the tiles, as one that was being built meanwhile would be."""
        windows, files, folder = self.some_windows(50), self.store.files, self.catalog.data_dir / cache.FOLDER
        self.past.run(self.store.close())
        folder.mkdir(exist_ok=True)
        kept = folder.rename(folder.with_name("kept"))
        self.serial += 1
        retract(files, [Retraction(windows.start, windows.stop, self.serial)])
        kept.rename(folder)
        self.past.stores["n1", self.cell] = self.past.run(SqliteStore.open(self.catalog.data_dir, self.cell))

    def question(self):
        chance, windows = self.chance, self.some_windows(3 * SPAN)
        ids = tuple(chance.sample(replayed()[0].sensor_ids, chance.choice([1, 1, 3, 20])))
        stats = tuple(chance.sample(STATS, chance.randint(1, 3)))
        view, likely = chance.choice([View.READ, *View]), chance.random() < 0.5
        return (
            windows.start,
            windows.stop,
            "sensor",
            ids,
            Selection(chance.uniform(0.5, 0.999), (), stats, view, likely),
        )


@contextmanager
def without_tiles(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(cache.Cache, "tiles_of", lambda *_: [])
        patch.setattr(scan, "_from_archive", lambda *_: [])
        yield


def by_window(history, question):
    serials, loaded = history.catalog.blocks(history.cell).serials(*question[:2]), {}
    while windows := [window for window in serials if window not in loaded]:
        loaded |= series.load(history.catalog, history.cell, Series(*question), windows[:SPAN])
    return dict(sorted(loaded.items()))


def plain(table):
    return table.cast(pa.schema([(f.name, getattr(f.type, "value_type", f.type)) for f in table.schema]))


@pytest.mark.parametrize("seed", range(6))
def test_tiles_agree_with_blocks_through_revisions_evictions_and_retractions(tmp_path, monkeypatch, seed):
    chance, taken, rows = random.Random(seed), [], tiles.Tiles.rows
    monkeypatch.setattr(tiles, "TILE_VALUES", chance.choice([100, tiles.TILE_VALUES]))
    monkeypatch.setattr(tiles.Tiles, "rows", lambda *given: taken.append(1) or rows(*given))
    scan._recent.clear()
    with Past(tmp_path, 2 * SPAN + 100, Timing(70, 7)) as past:
        past.stop("n1")
        history, long_pages = History(past, chance), 0
        steps = ["revise"] * 5 + ["tile_some", "tile_span"] * 2 + ["retract"] * 2 + ["evict"]
        for step in ["tile_span", *chance.sample(steps, len(steps))]:
            getattr(history, step)()
            question = history.question()
            with without_tiles(monkeypatch):
                right = by_window(history, question)
            assert by_window(history, question) == right, step
            if not (found := long_series.load(history.catalog, past.cell, LongSeries(*question))):
                continue
            long_pages += 1
            covered = {window: each for window, each in right.items() if window < found[1]}
            assert found[0] == joined(fragment for _, fragment in covered.values())
            assert found[2] == digest_of((window, serial) for window, (serial, _) in covered.items())
            arrow, likely = (
                long_series.load(history.catalog, past.cell, LongSeries(*question, arrow=True)),
                question[-1].likely,
            )
            assert plain(table_of_fragment(arrow[0], likely)) == plain(table_of_json(found[0], likely))
    assert taken and long_pages


def test_windows_of_the_newest_span_get_tiles_and_a_day_comes_in_one_page(rig, monkeypatch):
    def files():
        return sorted(map(cache.tiles_named, (path.name for path in folder.glob("series-*"))))

    rig.stop(*rig.names)
    monkeypatch.setattr(builder, "CHECK_S", 0.2)
    folder, path = (
        cache.folder_of(Catalog(rig.site, rig.site.data_dir("n1")), rig.cell),
        "/v1/sensors/s9/history",
    )
    rig.publish(range(W, W + 2 * SPAN + 30))
    rig.start("n1")
    until(lambda: len(files()) == 3, 90)
    rig.publish(range(W + 2 * SPAN + 30, W + 2 * SPAN + 60), seed=1)
    until(lambda: len(files()) == 4, 90)
    rig.publish(W + 5, seed=2)
    page = rig.get(f"{path}?from={START_S}&stat=avg")
    assert page["next"] is None
    assert [row["version"] for row in page["results"]] == [1] * 5 + [2] + [1] * (2 * SPAN + 54)
    rig.publish(range(W + 2 * SPAN + 60, W + 3 * SPAN + 1))
    spans = rig.run(
        asyncio.to_thread(lambda: Catalog(rig.site, rig.site.data_dir("n1")).blocks(rig.cell).spans())
    )
    whole = [cache.Key(cache.SERIES, span, digest) for span, (_, digest) in spans.items()][:3]
    until(lambda: files() == whole, 90)


def test_a_long_page_that_the_peers_have_revised_is_not_served(rig):
    rig.publish(range(W, W + 20))
    rig.publish(W + 3, on=["n2", "n3"], seed=1)
    rows = rig.get(f"/v1/sensors/s9/history?from={START_S}&stat=avg")["results"]
    assert np.flatnonzero([row["version"] - 1 for row in rows]).tolist() == [3]
