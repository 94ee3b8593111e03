"""Gives a cell a past: runs a story's history through the gateways' and the centre's logic, onto disk."""

import asyncio
import math
import time
from pathlib import Path

import numpy as np

from vicinal.estimator.engine import Estimator
from vicinal.estimator.intervals.habits import HOURS
from vicinal.gateway.windowing.aggregate import Aggregator
from vicinal.live.scenario import Scene, Story
from vicinal.publisher.publisher import Publisher
from vicinal.replication.store import Value
from vicinal.site.site import Site
from vicinal.storage import checkpoint
from vicinal.storage.store import SqliteStore

PACE_WINDOWS = 12
"""How many windows the pace is judged from, while warming."""
TRIAL_WINDOWS = 7
START_S = 3.0
SLACK = 1.3
AGED_NOISE = 0.05
"""As a share of the spread among sensors."""


class _Past:
    def __init__(self, site: Site, story: Story, cell_id: str) -> None:
        layout = site.layout(cell_id, None)
        self.publisher = Publisher(layout, site.shared.rules)
        self.publisher.configuration = site.of_cell(cell_id, None)
        self._city, self._own = layout.city, set(site.cell(cell_id).gateways)
        self._scene = Scene(story, layout.city, 0, 0)
        rosters = map(layout.city.roster, range(len(layout.city.gateway_ids)))
        self._aggregators = [Aggregator(roster, layout.timing, layout.kinds) for roster in rosters]

    def publish(self, window: int) -> Value:
        city, truth = self._city, self._scene.sampled(window)
        reports: list[bytes] = []
        halo: list[bytes] = []
        for gateway, aggregator, members in zip(
            city.gateway_ids, self._aggregators, city.members, strict=True
        ):
            if report := aggregator.close(window, truth[members]):
                (reports if gateway in self._own else halo).append(report)
        summary, detail = self.publisher.build(window, None, reports, halo)
        self.publisher.absorb(window, summary, detail, halo)
        self.publisher.learn()
        return Value(window, 1, b"", summary, detail)


def time_needed_s(site: Site, story: Story, cores: int) -> float:
    """How long warming every cell on this machine will take, judged by a trial of the largest."""
    if not story.history:
        return 0.0
    cells = site.plans[0].cells
    past, ends_s = _Past(site, story, max(cells, key=lambda cell: len(cell.gateways)).id), []
    for window in range(TRIAL_WINDOWS):
        past.publish(window)
        ends_s.append(time.perf_counter())
    pace_s = float(np.diff(ends_s)[-3:].mean())
    return (START_S + SLACK * pace_s * story.history) * math.ceil(len(cells) / cores)


def warm_cell(
    site_path: str, story: Story, cell_id: str, stores: list[str], checkpoints: list[str], deadline_s: float
) -> None:
    """Commits the blocks in the data folders `stores`, and saves the model in `checkpoints`.

    A machine that would miss the deadline leaves windows out, and the nodes fill those as unknown.
    """
    past, end = _Past(Site.open(site_path), story, cell_id), story.timing.window_at(story.live_s)
    values, began_s, window = [], [], end - story.history
    while window < end:
        began_s.append(time.time())
        values.append(past.publish(window))
        window = max(window + 1, end - _affordable(began_s, deadline_s))
    if story.aged:
        _age(past.publisher.estimator, story.seed)
    snapshot = past.publisher.snapshot()
    for folder in checkpoints:
        checkpoint.save(Path(folder), cell_id, snapshot)
    for folder in stores:
        asyncio.run(_commit(Path(folder), cell_id, values))
    print(f"{cell_id}: {len(values)} of {story.history} windows, {deadline_s - time.time():.1f} s to spare")
    for folder in checkpoints:
        record(Path(folder), cell_id).write_text(str(len(values)))


def _age(estimator: Estimator, seed: int) -> None:
    """Fills the habits' earlier hours with the oldest one's means, and some noise."""
    random = np.random.default_rng(seed)
    for habits in estimator.habits():
        if habits.hours:
            oldest = habits.hours[first := min(habits.hours)]
            spread = AGED_NOISE * np.nanstd(oldest, dtype=np.float64)
            for hour in range(first + len(habits.hours) - HOURS, first):
                habits.of_hour(hour)[:] = oldest + random.normal(0, spread, len(oldest))


def record(data_dir: Path, cell_id: str) -> Path:
    """Holds how many windows of history the cell was given."""
    return data_dir / f"warmed-{cell_id}.txt"


def _affordable(began_s: list[float], deadline_s: float) -> int:
    """How many more windows there is time for. The first few are slow, and do not count."""
    if len(began_s) < PACE_WINDOWS and time.time() < deadline_s:
        return 1 << 30
    pace_s = float(np.mean(np.diff([*began_s[-PACE_WINDOWS:], time.time()]))) + 1e-6
    return max(0, int((deadline_s - time.time()) / pace_s))


async def _commit(data_dir: Path, cell_id: str, values: list[Value]) -> None:
    store = await SqliteStore.open(data_dir, cell_id)
    try:
        await store.commit(values)
    finally:
        await store.close()
