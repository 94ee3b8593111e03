"""Coverage in towns of one kind, through one event among the silent sensors, as strong as the manual says.

python -m benchmarks.accuracy.unseen FOLDER [--rounds 4] [--seed 16000] [--strength 1]

Each town has 48 gateways, and some fall silent for the last 10 of its 20 minutes. The sensors to a gateway,
the place of the hole, and the event's place and time are drawn anew for each run.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import numpy as np
from scipy.signal import lfilter

from benchmarks.accuracy import batch
from benchmarks.accuracy.cases import TIMING
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import play
from vicinal.core.city import City
from vicinal.core.kinds import Kind
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage, Phase
from vicinal.recording.source import Frame, window_range
from vicinal.replay.scoreboard import Score
from vicinal.replay.scoring.verdict import COVERAGE_SLACK, ScoreReport, falls_short

EVENTS = {"fire": Kind.PM25, "heat": Kind.TEMPERATURE, "works": Kind.NOISE, "front": Kind.TEMPERATURE}
HOLES = (1, 2, 3, 4, 6, 9, 12, 18, 24)
"""In gateways."""
COLUMNS, ROWS, BLOCK_M = 8, 6, 290
START_S, DARK_S, SECONDS = 1_750_032_000, 600, np.arange(1200)
METRES_PER_DEGREE = 111_195


@dataclass(frozen=True)
class Town:
    city: City
    truth: np.ndarray
    """(sensors, seconds)"""
    outages: list[Outage]
    phases: list[Phase] = field(default_factory=list)
    start_s: int = START_S
    end_s: int = START_S + len(SECONDS)

    def windows(self, timing: Timing) -> Iterator[Frame]:
        windows = window_range(self, timing)
        for window, truth in zip(windows, np.split(self.truth, len(windows), axis=1), strict=True):
            yield Frame(window, truth.copy(), np.zeros(truth.shape, bool))


def calm(kind: Kind, xy_m: np.ndarray, rng: np.random.Generator) -> np.ndarray:
    """Waves that drift with the wind, and each sensor's bias and noise."""
    numbers = rng.normal(size=(60, 2)) / rng.uniform(200, 1500, (60, 1))
    shapes = np.exp(1j * (xy_m @ numbers.T + rng.uniform(0, 2 * np.pi, 60)))
    turns = np.exp(1j * np.outer(rng.normal(size=60) / 400 - 1.5 * numbers[:, 0], SECONDS))
    waves, bias = (shapes @ turns).real / np.sqrt(30), rng.normal(size=(len(xy_m), 1))
    white = rng.normal(size=waves.shape)
    if kind == Kind.NOISE:
        return 55 + 3 * bias + waves + lfilter([0.85], [1, -0.9], white)
    air = waves + 0.3 * bias + 0.2 * white
    return 12 * np.exp(0.1 * air) if kind == Kind.PM25 else 25 + 0.3 * air


def added(event: str, xy_m: np.ndarray, dark: np.ndarray, rng: np.random.Generator) -> np.ndarray:
    since_s = SECONDS - DARK_S - rng.uniform(20, 180)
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


def town(event: str, gateways: int, strength: float, seed: int) -> Town:
    rng, blocks = np.random.default_rng(seed), np.stack(np.divmod(np.arange(COLUMNS * ROWS), ROWS), axis=1)
    gateway = np.arange(len(blocks)).repeat(rng.choice([8, 12, 17]))
    xy_m = (blocks[gateway] + rng.random((len(gateway), 2))) * BLOCK_M
    place = rng.random(2)
    if event == "front":
        place[rng.integers(2)] = rng.integers(2)
    silent = np.hypot(*(blocks - place * blocks.max(axis=0)).T).argsort()[:gateways]
    city = City.from_columns(
        [f"s{number:04}" for number in range(len(gateway))],
        [f"g{number:02}" for number in gateway],
        [f"d{number}" for number in (blocks[gateway] >= (COLUMNS / 2, ROWS / 2)) @ (1, 2)],
        np.full(len(gateway), EVENTS[event]),
        *(xy_m[:, ::-1] / METRES_PER_DEGREE).T,
    )
    truth = calm(EVENTS[event], xy_m, rng) + strength * added(event, xy_m, np.isin(gateway, silent), rng)
    outages = [Outage("gateway", f"g{each:02}", START_S + DARK_S, Town.end_s, False) for each in silent]
    return Town(city, truth.astype(np.float32), outages)


def record(path: Path, event: str, gateways: int, strength: float, seed: int) -> None:
    tape, _ = play(town(event, gateways, strength, seed), TIMING)
    path.write_bytes(msgspec.json.encode([s for s in tape.scores() if (s.phase, s.subset) == (None, "all")]))


def report(folder: Path) -> None:
    groups, misses = defaultdict(list), []
    for path in sorted(folder.glob("*.json")):
        scores = msgspec.json.decode(path.read_bytes(), type=list[Score])
        pooled = ScoreReport(0, 0, scores, []).pooled
        holds = all(each.coverage >= each.confidence - COVERAGE_SLACK for each in pooled)
        unknown = sum(s.unknown for s in scores) / sum(s.unknown + s.estimates for s in scores)
        groups[path.stem.split("-")[0]].append((holds, not any(map(falls_short, scores)), unknown))
        if not holds:
            misses.append([path.stem, *(f"{each.coverage:.1%}" for each in pooled)])
    rows = [
        [event, len(runs), *np.sum(runs, axis=0, dtype=int)[:2], f"{np.mean(runs, axis=0)[2]:.1%}"]
        for event, runs in groups.items()
    ]
    show("Runs that hold", ["Event", "Runs", "Over all estimates", "Each scope", "Unknown"], rows)
    show("Runs that miss over all estimates", ["Run", 0.8, 0.9, 0.95, 0.99], misses)


if __name__ == "__main__":
    parser = batch.parser(__doc__, rounds=4, seed=16_000)
    parser.add_argument("--strength", type=float, default=1.0, help="of the event, over that in the manual")
    arguments = parser.parse_args()
    scenarios = [(event, size, arguments.strength) for event in EVENTS for size in HOLES]
    batch.run_missing(record, scenarios, ".json", arguments)
    report(arguments.folder)
