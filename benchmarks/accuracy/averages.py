"""Coverage of 5-minute, hourly and daily averages, and of the NowCast, in long outages, as first published.

python -m benchmarks.accuracy.averages FOLDER [--hours 3] [--rounds 4] [--gateways 100] [--shard 1/4]

Spans end every 5 minutes.
`lossy` runs also lose a tenth of the readings, in bursts. "Gaps" hides up to a quarter of a span.
A run holds if it is within 2 points at every confidence.
"""

import itertools
import pickle
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.accuracy import batch
from benchmarks.accuracy.cases import BUILDERS, TIMING
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import CONFIDENCES
from vicinal.core.bounds.events import whole_rooms
from vicinal.core.quantities.channels import is_leq
from vicinal.core.timing import Timing
from vicinal.recording.source import Frame, Source
from vicinal.replay.run import Replay
from vicinal.replay.scoring.truth import ResultNumbering
from vicinal.results.rollup import Rolled, Tally
from vicinal.results.rollup_aqi import NOWCAST_HOURS, PM25, nowcast

SCENARIOS = {
    "synth": ("long", "front", "inside", "lossy"),
    "heldout": ("substation", "front", "plume", "lossy"),
    "varied": ("substation", "front", "streets-hole", "lossy"),
}
STEP_WINDOWS = 30
SPANS = {"5 min": 1, "hour": 12, "day": 288}
SENSORS_MAX = 400
CHANNELS = ("temperature", "pm25", "noise", "leq")


class Run(NamedTuple):
    """Its rows are the districts, and then some sensors."""

    channel: np.ndarray
    districts: int
    tallies: list[Tally]
    truth: np.ndarray
    """(steps, rows), with Leq as energy."""


@dataclass(frozen=True)
class Lossy:
    source: Source
    seed: int
    share: float = 0.1

    def __getattr__(self, name: str) -> object:
        return getattr(self.source, name)

    def windows(self, timing: Timing) -> Iterator[Frame]:
        rng, lost = np.random.default_rng(self.seed), np.zeros(len(self.source.city), bool)
        for frame in self.source.windows(timing):
            dropped = frame.dropped.copy()
            for slot in dropped.T:
                lost ^= rng.random(len(lost)) < np.where(lost, 0.27, 0.27 * self.share / (1 - self.share))
                slot |= lost
            yield frame._replace(dropped=dropped)


def source_of(generator: str, scenario: str, gateways: int, hours: int, seed: int) -> Source:
    """Outages last to the end of the run, and nothing comes late."""
    name = "substation" if scenario == "lossy" else scenario
    source = BUILDERS[generator](name, gateways, 60 * hours if name == "long" else 40, seed)
    end_s = source.start_s + 3600 * hours
    outages = [outage._replace(end_s=end_s, late=False) for outage in source.outages]
    source = replace(source, end_s=end_s, outages=outages)
    return Lossy(source, seed) if scenario == "lossy" else source


def record(path: Path, generator: str, scenario: str, gateways: int, hours: int, seed: int) -> None:
    source = source_of(generator, scenario, gateways, hours, seed)
    numbering = ResultNumbering(source.city, TIMING)
    layout, city = numbering.layout, source.city
    dark = np.isin(city.gateway, [city.gateway_index[outage.id] for outage in source.outages])
    among = np.flatnonzero(dark[layout.row_sensor] | (scenario == "lossy"))
    sensors = np.sort(np.random.default_rng(seed).permutation(among)[:SENSORS_MAX])
    rows = np.r_[numbering.sensor_rows : len(numbering), sensors]
    channel, tallies, truth = numbering.channel[rows], [], []
    firsts = (each for each in Replay(source, TIMING, layouts=[layout]) if each.frame is not None)
    while len(step := list(itertools.islice(firsts, STEP_WINDOWS))) == STEP_WINDOWS:
        of_districts = Tally.of_districts(layout, [each.block.summary.districts for each in step])
        of_sensors = Tally.of_sensors(layout, [each.block.sensors for each in step], sensors)
        tally = Tally.concatenate([of_districts, of_sensors])
        channels = np.r_[layout.published.channel, layout.row_channel[sensors]]
        tallies.append(tally.with_room(whole_rooms(layout.kinds)[channels]))
        values = np.array([numbering.truth(each.frame).value[rows] for each in step])
        values[:, is_leq(channel)] = 10 ** (values[:, is_leq(channel)] / 10)
        truth.append(values.mean(axis=0))
    path.write_bytes(pickle.dumps((channel, len(layout.total_size), tallies, np.array(truth))))


def spans(run: Run, steps: int, gaps: bool) -> Iterator[tuple[Rolled, np.ndarray]]:
    """Each span's results, and their truth."""
    rng, leq = np.random.default_rng(0), is_leq(run.channel)
    for end in range(steps, len(run.tallies) + 1):
        tallies, truth = run.tallies[end - steps : end], run.truth[end - steps : end].mean(axis=0)
        if gaps:
            length = rng.integers(1, steps // 4 + 1)
            start = rng.choice([rng.integers(steps - length + 1), steps - length])
            del tallies[start : start + length]
        truth[leq] = 10 * np.log10(truth[leq])
        yield Tally.merge(tallies).roll(steps * STEP_WINDOWS, run.channel, TIMING.readings), truth


def nowcasts(run: Run) -> Iterator[tuple[Rolled, np.ndarray]]:
    """At each whole hour. Rows other than PM2.5 have no truth."""
    hours = list(spans(run, SPANS["hour"], gaps=False))[:: SPANS["hour"]]
    for end in range(NOWCAST_HOURS, len(hours) + 1):
        rolled, truths = zip(*reversed(hours[end - NOWCAST_HOURS : end]), strict=True)
        truth = np.where(run.channel == PM25.code, truths, np.nan)
        weights = (truth.min(axis=0) / truth.max(axis=0)).clip(0.5, 1) ** np.arange(NOWCAST_HOURS)[:, None]
        yield nowcast(rolled), (weights * truth).sum(axis=0) / weights.sum(axis=0)


def counts(run: Run, results: Iterator[tuple[Rolled, np.ndarray]]) -> np.ndarray:
    """(scopes, channels, 1 + confidences): the estimates, and how many held."""
    found = np.zeros((2, len(CHANNELS), 1 + len(CONFIDENCES)))
    scope = (np.arange(len(run.channel)) >= run.districts).astype(int)
    for rolled, truth in results:
        estimated = ~rolled.exact & np.isfinite(rolled.mean + truth)
        held = [(low <= truth) & (truth <= high) for low, high in map(rolled.bound, CONFIDENCES)]
        np.add.at(found, (scope, run.channel), (estimated & np.array([estimated, *held])).T)
    return found


def holds(found: np.ndarray) -> np.ndarray:
    return (found[..., 1:] >= found[..., :1] * (np.array(CONFIDENCES) - 0.02)).all(axis=-1)


def report(folder: Path) -> None:
    groups = defaultdict(list)
    for path in sorted(folder.glob("*.pickle")):
        run = Run(*pickle.loads(path.read_bytes()))
        for (span, steps), gaps in itertools.product(SPANS.items(), (False, True)):
            if len(run.tallies) >= steps >= 4 * gaps:
                groups[span + ", gaps" * gaps].append(counts(run, spans(run, steps, gaps)))
        if len(run.tallies) >= NOWCAST_HOURS * SPANS["hour"]:
            groups["NowCast"].append(counts(run, nowcasts(run)))
    for span, found in groups.items():
        runs, rows = np.array(found), []
        for (scope, name), (channel, label) in itertools.product(
            enumerate(("district", "sensor")), enumerate(CHANNELS)
        ):
            each = runs[:, scope, channel][runs[:, scope, channel, 0] > 0]
            if not len(each):
                continue
            pooled, worst = each[:, 1:].sum(0) / each[:, 0].sum(), (each[:, 1:] / each[:, :1]).min(0)
            shares = [f"{a:.1%} / {b:.1%}" for a, b in zip(pooled, worst, strict=True)]
            rows.append([name, label, f"{each[:, 0].sum():.0f}", *shares, f"{holds(each).sum()}/{len(each)}"])
        title = f"{span}: {holds(runs.sum(axis=(1, 2))).sum()} of {len(runs)} runs hold over all estimates"
        show(title + ". Pooled / worst run", ["Scope", "Kind", "Estimates", *CONFIDENCES, "Hold"], rows)


def main() -> None:
    parser = batch.parser(__doc__, rounds=4, seed=14_000)
    parser.add_argument("--hours", type=int, default=3)
    parser.add_argument("--gateways", type=int, default=100)
    arguments = parser.parse_args()
    size = arguments.gateways, arguments.hours
    scenarios = [(generator, name, *size) for generator, names in SCENARIOS.items() for name in names]
    batch.run_missing(record, scenarios, ".pickle", arguments)
    report(arguments.folder)


if __name__ == "__main__":
    main()
