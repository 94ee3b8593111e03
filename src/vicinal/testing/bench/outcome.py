"""What the clients of a live run found, put together from their records."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec
import numpy as np

from vicinal.core.arrays import Ints
from vicinal.live.field import sensor_feed
from vicinal.live.field.feeder import Fed
from vicinal.live.scenario import Story
from vicinal.replay.scoreboard import Score
from vicinal.replay.scoring.verdict import EXAMPLES_MAX, PROMISES, coverage_broken
from vicinal.testing.bench import judge, light
from vicinal.testing.readers import load_generator, observer

T = TypeVar("T")
WAIT_S_MAX = 15.0
RETURN_S_MAX = 30.0
"""A window that closed during a stall is due this long after it."""
NORMAL_WAIT_S = 3.0
_WEIGHTED = ("coverage", "width", "mae")


class Spread(msgspec.Struct, frozen=True):
    """Percentiles of some times. Each is one of the times, so under 100 of them the p99 is the maximum."""

    count: int
    p50_s: float | None
    p99_s: float | None
    max_s: float | None

    @classmethod
    def of(cls, times_s: Sequence[float]) -> "Spread":
        if not len(times_s):
            return cls(0, None, None, None)
        return cls(len(times_s), *np.quantile(times_s, [0.5, 0.99, 1], method="higher").round(4).tolist())


class Reads(msgspec.Struct, frozen=True):
    latency: Spread
    refused: int
    failed: int


class Outcome(msgspec.Struct, frozen=True):
    wait_p50_s: float | None
    wait_p99_s: float | None
    wait_max_s: float | None
    """Until a cell's whole window had been read: the districts and then the sensors."""
    waits: dict[str, Spread]
    """`district`, `sensor`, and `outage_start`: the sensors in the first window of each outage.

    `after_stall` has the sensors in the windows that closed after a stall.
    """
    wait_by_window_s: list[float]
    recovered_s: float | None
    """From a resume or a reconnection until the last slow window was read. None if the run ended slow."""
    unheard_share: float
    """Of the sensors that were reported on time, those first published with no reading in."""
    coverage_min: float | None
    unknown_share: float | None
    """Of the averages that were not exact when first published."""
    unknown_by_reason: dict[str, int]
    """Of the sensors' averages. `overloaded` means for want of time."""
    scores: list[Score]
    results: int
    revised: int
    read_p99_s: float | None
    reads: dict[str, Reads]
    read_lag_s_max: float
    broken: list[str]


class Records(msgspec.Struct, frozen=True):
    """What one machine's clients found."""

    waits: list[observer.Wait]
    findings: list[judge.Findings]
    tallies: list[load_generator.Tally]

    @classmethod
    def load(cls, folder: Path) -> "Records":
        return cls(
            [wait for each in _load(folder, observer.WAITS, list[observer.Wait]) for wait in each],
            _load(folder, judge.FINDINGS, judge.Findings),
            _load(folder, load_generator.TALLY, load_generator.Tally),
        )


def gather(records: Sequence[Records], story: Story) -> Outcome:
    waits = [wait for each in records for wait in each.waits]
    findings = [found for each in records for found in each.findings]
    tallies = [tally for each in records for tally in each.tallies]
    scores = merge_scores(score for each in findings for score in each.report.scores)
    averages = [score for score in scores if score.stat == "avg" and score.subset == "all"]
    inexact = sum(score.estimates + score.unknown for score in averages)
    coverages = [s.coverage for s in scores if s.subset == "all" and s.coverage is not None]

    def timed(time_s: float | None) -> float:
        return observer.PATIENCE_S if time_s is None else time_s

    starts = {story.measured[0] + span[0] for span in (story.dark_span, story.late_span)}
    sensors = Spread.of([timed(wait.sensor_s) for wait in waits])
    by_window: dict[int, float] = {}
    for wait in waits:
        by_window[wait.window] = max(by_window.get(wait.window, 0.0), round(timed(wait.sensor_s), 3))
    latencies_s = {
        kind: [s for tally in tallies for s in tally.latencies_s[kind]] for kind in load_generator.MIX
    }
    closes_s = [(story.timing.close_s(wait.window), timed(wait.sensor_s)) for wait in waits]
    stall = story.stall_span_s
    resume_s = stall[1] if stall else story.reconnect_s
    after = {"after_stall": Spread.of([s for close_s, s in closes_s if close_s > stall[1]])} if stall else {}
    return Outcome(
        sensors.p50_s,
        sensors.p99_s,
        sensors.max_s,
        {
            "district": Spread.of([timed(wait.district_s) for wait in waits]),
            "sensor": sensors,
            "outage_start": Spread.of([timed(wait.sensor_s) for wait in waits if wait.window in starts]),
            **after,
        },
        [by_window[window] for window in sorted(by_window)],
        recovery_s(closes_s, resume_s) if resume_s else None,
        sum(each.unheard for each in findings) / max(1, sum(each.on_time for each in findings)),
        min(coverages, default=None),
        sum(score.unknown for score in averages) / inexact if inexact else None,
        dict(sum((Counter(each.unknown) for each in findings), Counter[str]())),
        averages,
        sum(each.report.results for each in findings),
        sum(each.revised for each in findings),
        Spread.of([s for each in latencies_s.values() for s in each]).p99_s,
        {
            kind: Reads(
                Spread.of(each),
                sum(tally.refused.get(kind, 0) for tally in tallies),
                sum(tally.failed.get(kind, 0) for tally in tallies),
            )
            for kind, each in latencies_s.items()
            if tallies
        },
        max((tally.lag_s_max for tally in tallies), default=0.0),
        _broken(count_overdue(closes_s, stall), findings, tallies, scores),
    )


def recovery_s(waits: Sequence[tuple[float, float]], resume_s: float) -> float | None:
    """`waits` are the close and the wait of each window of each cell."""
    slow = [(close_s, wait_s) for close_s, wait_s in waits if wait_s >= NORMAL_WAIT_S]
    if slow and max(slow)[0] == max(waits)[0]:
        return None
    return round(max([0.0, *(close_s + wait_s - resume_s for close_s, wait_s in slow)]), 3)


def count_overdue(waits: Sequence[tuple[float, float]], stall: tuple[float, float] | None) -> int:
    def due_s(close_s: float) -> float:
        stalled = stall and stall[0] - WAIT_S_MAX < close_s <= stall[1]
        return stall[1] + RETURN_S_MAX if stall and stalled else close_s + WAIT_S_MAX

    return sum(
        wait_s >= observer.PATIENCE_S or close_s + wait_s > due_s(close_s) for close_s, wait_s in waits
    )


def gather_fed(records: Path) -> Fed:
    parts = _load(records, sensor_feed.TALLY, Fed)
    return Fed(
        sum(part.datagrams for part in parts),
        sum(part.overdue for part in parts),
        max((part.lag_s_max for part in parts), default=0.0),
    )


def gather_stored(records: Path, story: Story) -> list[float]:
    """For each window, the time from its close until the light gateways' last report was acknowledged."""
    parts = _load(records, light.ACKS, light.Acks)
    delays_s = ([s for part in parts for s in part.get(window, ())] for window in story.measured)
    return [round(max(each, default=observer.PATIENCE_S), 3) for each in delays_s] if parts else []


def merge_scores(scores: Iterable[Score]) -> list[Score]:
    """Joins the cells' scores into the city's. An unknown keeps the charge of its own cell's range."""
    groups: dict[tuple[object, ...], list[Score]] = defaultdict(list)
    for score in scores:
        groups[score.confidence, score.phase, score.subset, score.scope, score.kind, score.stat].append(score)
    return [_merged(parts) for parts in groups.values()]


def _merged(parts: list[Score]) -> Score:
    estimates, unknown = (np.array([getattr(p, name) for p in parts]) for name in ("estimates", "unknown"))

    def mean(name: str, weights: Ints, power: int = 1) -> float | None:
        values = np.array([getattr(part, name) or 0.0 for part in parts]) ** power
        return float(np.average(values, weights=weights) ** (1 / power)) if weights.any() else None

    return msgspec.structs.replace(
        parts[0],
        estimates=int(estimates.sum()),
        unknown=int(unknown.sum()),
        no_truth=sum(part.no_truth for part in parts),
        rmse=mean("rmse", estimates, 2),
        **{name: mean(name, estimates) for name in _WEIGHTED},
        **{name: mean(name, estimates + unknown) for name in ("interval_score", "unknown_share")},
    )


def _broken(
    slow: int,
    findings: list[judge.Findings],
    tallies: list[load_generator.Tally],
    scores: list[Score],
) -> list[str]:
    """Coverage is promised for the whole city, and the rest for every result."""
    found = [part for each in findings for part in each.report.broken if part.promise != "coverage"]
    counts, examples = Counter[str](), defaultdict[str, list[str]](list)
    for part in found + coverage_broken(scores):
        counts[part.promise] += part.count
        examples[part.promise] += part.examples
    broken = [
        f"{PROMISES[promise]} ({count:,}): {'; '.join(examples[promise][:EXAMPLES_MAX])}"
        for promise, count in counts.items()
    ]
    if slow:
        broken.append(f"every window is published within {WAIT_S_MAX:.0f} s ({slow:,})")
    if went_back := sum(each.went_back for each in findings):
        broken.append(f"a version never goes back ({went_back:,})")
    wrong = sum((Counter(tally.wrong) for tally in tallies), Counter[str]())
    return broken + [f"every read is answered rightly ({count:,}): {what}" for what, count in wrong.items()]


def _load(records: Path, ending: str, kind: type[T]) -> list[T]:
    codec = msgspec.msgpack if ending.endswith("msgpack") else msgspec.json
    return [codec.decode(path.read_bytes(), type=kind) for path in sorted(records.glob(f"*.{ending}"))]
