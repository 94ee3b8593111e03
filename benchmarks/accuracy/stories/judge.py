"""Replays a story through the production path, and scores its first-published estimates."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks.accuracy.stories.plots import STORIES
from benchmarks.accuracy.stories.town import Town
from benchmarks.accuracy.tape import ALL_CONFIDENCES, KEPT_CONFIDENCE
from vicinal.core.quantities.channels import is_leq
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import HOUR_S
from vicinal.replay.run import Replay
from vicinal.replay.scoreboard import interval_score
from vicinal.replay.scoring.verdict import COVERAGE_SLACK
from vicinal.results.block import Block
from vicinal.results.index import Index
from vicinal.results.rollup import Tally
from vicinal.results.table import ResultStatus, district_values, place_values, sensor_values


class Outcome(NamedTuple):
    estimates: int
    unknown: int
    held: list[float]
    """At each of `ALL_CONFIDENCES`."""
    score: float
    likely_score: float
    """Mean interval scores at 0.95."""

    @property
    def holds(self) -> bool:
        return bool((np.array(self.held) >= np.array(ALL_CONFIDENCES) - COVERAGE_SLACK).all())


def record(path: Path, story: str, seed: int) -> None:
    path.write_bytes(msgspec.json.encode(judge(STORIES[story](np.random.default_rng(seed)))))


def judge(town: Town) -> Outcome:
    replay = Replay(town, town.timing, rules=(), places=town.places)
    [layout], blocks = replay.layouts, [each.block for each in replay if each.frame]
    assert not any(replay.publishers[0].errors.values())
    truth, *ends = np.hstack(list((_hours if town.by_the_hour else _windows)(town, layout, blocks)))
    known = np.isfinite(ends[0])
    truth, bounds = truth[known], np.array(ends)[:, known].reshape(len(ends) // 2, 2, -1)
    if not known.any():
        return Outcome(0, len(known), [1.0] * len(ALL_CONFIDENCES), 0.0, 0.0)
    held = [float(np.mean((lo - 1e-4 <= truth) & (truth <= hi + 1e-4))) for lo, hi in bounds[:-1]]
    scored = bounds[[ALL_CONFIDENCES.index(KEPT_CONFIDENCE), -1]]
    scores = (float(interval_score(*each, truth, KEPT_CONFIDENCE).mean()) for each in scored)
    return Outcome(len(truth), len(known) - len(truth), held, *scores)


def _windows(town: Town, layout: Layout, blocks: list[Block]) -> Iterator[np.ndarray]:
    """For the results that are not exact: the truth, and the ends of each bound and the likely range."""
    spots = np.flatnonzero(~town.has_sensor)
    of_places = [_means(town.truth[spots], town, is_leq(channel)) for channel in layout.place_channels]
    truths = *_truths(town, layout), np.vstack(of_places)
    for step in range(int(town.judged_from_s) // town.timing.window_s, len(blocks)):
        scopes = blocks[step].sensors, blocks[step].summary.districts, blocks[step].places
        for values, rows, truth in zip(
            (sensor_values, district_values, place_values), scopes, truths, strict=True
        ):
            if rows is not None:
                found = [values(layout, rows, each) for each in ALL_CONFIDENCES]
                found.append(values(layout, rows.likely(), KEPT_CONFIDENCE))
                status, ends = found[0].status, [end for each in found for end in (each.lo, each.hi)]
                ends = np.where(status == ResultStatus.UNKNOWN, np.nan, ends)
                yield np.vstack([truth[:, step], ends])[:, status != ResultStatus.EXACT]


def _hours(town: Town, layout: Layout, blocks: list[Block]) -> Iterator[np.ndarray]:
    """The same for the sensors' hours."""
    length, rows = HOUR_S // town.timing.window_s, np.arange(len(layout.row_sensor))
    truth, leq = _truths(town, layout)[0], is_leq(layout.row_channel)
    for first in range(0, len(blocks), length):
        tally = Tally.of_sensors(layout, [each.sensors for each in blocks[first : first + length]], rows)
        tally = tally.with_room(Index(layout).gap_room("sensor", rows))
        hour, likely = (
            x.roll(length, layout.row_channel, town.timing.readings) for x in (tally, tally.likely())
        )
        true = _level(_summable(truth[:, first : first + length].T, leq).mean(axis=0), leq)
        yield np.vstack([true, *map(hour.bound, ALL_CONFIDENCES), likely.bound(KEPT_CONFIDENCE)])[
            :, ~hour.exact
        ]


def _truths(town: Town, layout: Layout) -> tuple[np.ndarray, np.ndarray]:
    """(rows, windows), for sensors and then districts."""
    spots = np.array([int(name[1:]) for name in layout.city.sensor_ids])[layout.row_sensor]
    leq = is_leq(layout.row_channel)[:, None]
    of_sensors = _means(town.truth[spots], town, leq)
    means = np.array([layout.total_sums(each) / layout.total_size for each in _summable(of_sensors, leq).T])
    return of_sensors, _level(means, is_leq(layout.total_channel)).T


def _means(readings: np.ndarray, town: Town, leq) -> np.ndarray:
    shape = len(readings), town.length_s // town.timing.window_s, town.timing.readings
    return _level(_summable(readings, leq).reshape(shape).mean(axis=2), leq)


def _summable(values: np.ndarray, leq) -> np.ndarray:
    return np.where(leq, 10 ** (values.clip(0, 200) / 10), values)


def _level(values: np.ndarray, leq) -> np.ndarray:
    return np.where(leq, 10 * np.log10(values.clip(1)), values)
