"""Coverage in towns of one kind, through one event among the silent sensors, as strong as the manual says.

python -m benchmarks.accuracy.unseen FOLDER [--rounds 4] [--seed 16000] [--strength 1] [--town usual]

The usual town has 48 gateways, and some fall silent for the last 10 of its 20 minutes. `TOWNS` has the
others. The sensors to a gateway, the place of the hole, and the event's place and time are drawn anew for
each run. A run holds over all estimates if it does at every confidence from 0.5 to 0.99.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from scipy.signal import lfilter

from benchmarks.accuracy import batch
from benchmarks.accuracy.cases import TIMING
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import ALL_CONFIDENCES, CONFIDENCES, KEPT_CONFIDENCE, play
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage, Phase
from vicinal.recording.source import Frame, Source, window_range
from vicinal.replay.scoreboard import Score
from vicinal.replay.scoring.verdict import COVERAGE_SLACK, ScoreReport, falls_short

EVENTS = {"fire": Kind.PM25, "heat": Kind.TEMPERATURE, "works": Kind.NOISE, "front": Kind.TEMPERATURE}
START_S, DARK_S = 1_750_032_000, 600
METRES_PER_DEGREE = 111_195


class Shape(NamedTuple):
    """One of each tuple but `holes` is drawn for a run."""

    columns: int = 8
    rows: int = 6
    holes: tuple[int, ...] = (1, 2, 3, 4, 6, 9, 12, 18, 24)
    """In gateways."""
    each: tuple[int, ...] = (8, 12, 17)
    """Sensors to a gateway."""
    block_m: tuple[int, ...] = (290,)
    paces: tuple[int, ...] = (1,)
    """Each sensor is heard in one of so many windows."""
    minutes: int = 20


TOWNS = {
    "usual": Shape(),
    "long": Shape(holes=(2, 6, 12, 24), minutes=50),
    "large": Shape(16, 12, holes=(40, 60, 80)),
    "small": Shape(4, 3, holes=(1, 2, 4, 6), each=(1, 4, 12), block_m=(50, 100, 200)),
    "sparse": Shape(holes=(1, 3, 6, 12, 24), each=(1, 2, 4), block_m=(300, 600, 1500, 4000), minutes=30),
    "slow": Shape(holes=(0, 0, 6), each=(1, 2, 8), block_m=(290, 1500), paces=(3, 12, 36), minutes=40),
}


@dataclass(frozen=True)
class Town:
    city: City
    truth: np.ndarray
    """(sensors, seconds)"""
    outages: list[Outage]
    pace: int
    phases: list[Phase] = field(default_factory=list)
    start_s: int = START_S

    @property
    def end_s(self) -> int:
        return self.start_s + self.truth.shape[1]

    def windows(self, timing: Timing) -> Iterator[Frame]:
        windows = window_range(self, timing)
        turn = np.random.default_rng(0).integers(self.pace, size=(len(self.city), 1))
        for window, truth in zip(windows, np.split(self.truth, len(windows), axis=1), strict=True):
            yield Frame(window, truth.copy(), np.zeros(truth.shape, bool) | (turn != window % self.pace))


def calm(kind: Kind, xy_m: np.ndarray, seconds: np.ndarray, rng: np.random.Generator) -> np.ndarray:
    """Waves that drift with the wind, and each sensor's bias and noise."""
    numbers = rng.normal(size=(60, 2)) / rng.uniform(200, 1500, (60, 1))
    shapes = np.exp(1j * (xy_m @ numbers.T + rng.uniform(0, 2 * np.pi, 60)))
    turns = np.exp(1j * np.outer(rng.normal(size=60) / 400 - 1.5 * numbers[:, 0], seconds))
    waves, bias = (shapes @ turns).real / np.sqrt(30), rng.normal(size=(len(xy_m), 1))
    white = rng.normal(size=waves.shape)
    if kind == Kind.NOISE:
        return 55 + 3 * bias + waves + lfilter([0.85], [1, -0.9], white)
    air = waves + 0.3 * bias + 0.2 * white
    return 12 * np.exp(0.1 * air) if kind == Kind.PM25 else 25 + 0.3 * air


def added(
    event: str, xy_m: np.ndarray, dark: np.ndarray, seconds: np.ndarray, rng: np.random.Generator
) -> np.ndarray:
    since_s = seconds - DARK_S - rng.uniform(20, 180)
    if event == "front":
        toward = xy_m.mean(axis=0) - xy_m[dark].mean(axis=0)
        along_m = xy_m @ toward / np.hypot(*toward)
        behind_m = rng.uniform(2, 6) * since_s - (along_m - along_m.min())[:, None]
        return rng.choice([-5, 5]) * (behind_m / 200).clip(0, 1)
    middle = xy_m[dark].mean(axis=0)
    at = middle + rng.choice([0, 0.5, 1]) * (rng.choice(xy_m[dark]) - middle)
    peak, width_m = {"fire": (300, 160), "heat": (7, 250), "works": (20, 150)}[event]
    shape = peak * np.exp(-0.5 * ((xy_m - at) ** 2).sum(axis=1) / width_m**2)[:, None]
    if event == "works":
        return shape * ((since_s >= 0) & (since_s < rng.choice([300, 600])))
    return shape * (since_s / 120).clip(0, 1)


def town(shape: Shape, event: str, gateways: int, strength: float, seed: int) -> Town:
    rng, seconds = np.random.default_rng(seed), np.arange(60 * shape.minutes)
    blocks = np.stack(np.divmod(np.arange(shape.columns * shape.rows), shape.rows), axis=1)
    gateway = np.arange(len(blocks)).repeat(rng.choice(shape.each))
    xy_m = (blocks[gateway] + rng.random((len(gateway), 2))) * rng.choice(shape.block_m)
    place = rng.random(2)
    if event == "front":
        place[rng.integers(2)] = rng.integers(2)
    nearest = np.hypot(*(blocks - place * blocks.max(axis=0)).T).argsort()
    city = City.from_columns(
        [f"s{number:04}" for number in range(len(gateway))],
        [f"g{number:03}" for number in gateway],
        [f"d{number}" for number in (blocks[gateway] >= (shape.columns / 2, shape.rows / 2)) @ (1, 2)],
        np.full(len(gateway), EVENTS[event]),
        *(xy_m[:, ::-1] / METRES_PER_DEGREE).T,
    )
    truth, stage = calm(EVENTS[event], xy_m, seconds, rng), np.isin(gateway, nearest[: max(gateways, 1)])
    truth += strength * added(event, xy_m, stage, seconds, rng)
    span_s = START_S + DARK_S, START_S + len(seconds)
    outages = [Outage("gateway", f"g{each:03}", *span_s, False) for each in nearest[:gateways]]
    return Town(city, truth.astype(np.float32), outages, int(rng.choice(shape.paces)))


def record(path: Path, name: str, event: str, gateways: int, strength: float, seed: int) -> None:
    score(path, town(TOWNS[name], event, gateways, strength, seed))


def score(path: Path, source: Source) -> None:
    tape, _ = play(source, TIMING, confidences=ALL_CONFIDENCES)
    path.write_bytes(msgspec.json.encode([s for s in tape.scores() if (s.phase, s.subset) == (None, "all")]))


def report(folder: Path) -> None:
    groups, misses = defaultdict(list), []
    for path in sorted(folder.glob("*.json")):
        scores = msgspec.json.decode(path.read_bytes(), type=list[Score])
        pooled = ScoreReport(0, 0, scores, []).pooled
        holds = all(each.coverage >= each.confidence - COVERAGE_SLACK for each in pooled)
        each_holds = not any(falls_short(each) for each in scores if each.confidence in CONFIDENCES)
        unknown = sum(s.unknown for s in scores) / sum(s.unknown + s.estimates for s in scores)
        usual = {
            s.scope: s.interval_score for s in scores if (s.confidence, s.stat) == (KEPT_CONFIDENCE, "avg")
        }
        logs = np.log([usual.get(scope) or np.nan for scope in ("sensor", "district")])
        groups[tuple(path.stem.split("-")[:2])].append((holds, each_holds, unknown, *logs))
        if not holds:
            misses.append([path.stem, *(f"{each.coverage:.1%}" for each in pooled)])
    rows = []
    for key, runs in groups.items():
        held, (unknown, *logs) = np.array(runs)[:, :2].sum(axis=0, dtype=int), np.nanmean(runs, axis=0)[2:]
        rows.append([*key, len(runs), *held, f"{unknown:.1%}", *(f"{each:.3g}" for each in np.exp(logs))])
    head = ["Town", "Event", "Runs", "Over all estimates", "Each scope, from 0.8", "Unknown"]
    show("Runs that hold", [*head, "Sensors' score", "Districts' score"], rows)
    show("Runs that miss over all estimates", ["Run", *ALL_CONFIDENCES], misses)


if __name__ == "__main__":
    parser = batch.parser(__doc__, rounds=4, seed=16_000)
    parser.add_argument("--strength", type=float, default=1.0, help="of the event, over that in the manual")
    parser.add_argument("--town", choices=TOWNS, action="append", help="only this one; may be repeated")
    arguments = parser.parse_args()
    for name in arguments.town or TOWNS:
        scenarios = [
            (name, event, size, arguments.strength) for event in EVENTS for size in TOWNS[name].holes
        ]
        batch.run_missing(record, scenarios, ".json", arguments)
    report(arguments.folder)
