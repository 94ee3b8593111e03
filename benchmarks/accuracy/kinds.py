"""Coverage in towns of one kind that the bounds were not fitted to, through `vicinal replay` and `score`.

python -m benchmarks.accuracy.kinds FOLDER [--rounds 2] [--seed 15000] [--shard 1/4]

A town has 80 gateways of 17 sensors. It loses 2 or 20 gateways for 15 minutes, or a fifth of its readings.
"""

import itertools
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
from scipy.signal import lfilter
from scipy.special import expit

from benchmarks.accuracy import batch
from benchmarks.accuracy.averages import Lossy
from benchmarks.accuracy.cases import TIMING
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import CONFIDENCES
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.recording.periods import Outage
from vicinal.recording.source import Frame, window_range
from vicinal.recording.writer import write_recording
from vicinal.replay.scoreboard import Score
from vicinal.replay.scoring.verdict import ScoreReport, falls_short

START_S, SECONDS, DARK_S = 1_750_003_200, 1800, 900
DARK_GATEWAYS = {"small": 2, "large": 20, "radio": 0}
SCOPES = ("sensor", "district")
OWN_KINDS = """
kinds.co2 = { unit = "ppm", range = [0, 10000] }
kinds.wind = { unit = "m/s", range = [0, 75] }
kinds.vibration = { unit = "dB", range = [0, 140], averaging = "energy" }
"""


class Town:
    """A source. Each kind's method gives (sensors, seconds)."""

    start_s, end_s, phases = START_S, START_S + SECONDS, ()

    def __init__(self, kind: str, loss: str, seed: int) -> None:
        self.rng = rng = np.random.default_rng(seed)
        gateway, self.time_s = np.repeat(np.arange(80), 17), np.arange(SECONDS)
        masts = 290 * (np.arange(80) % 10 + 1j * (np.arange(80) // 10))
        self.place = masts[gateway] + rng.uniform(-145, 145, (len(gateway), 2)) @ (1, 1j)
        self.breeze = rng.uniform(0.5, 4) * np.exp(2j * np.pi * rng.random())
        self.city = City.from_columns(
            [f"s{each:04}" for each in range(len(gateway))],
            [f"g{each:02}" for each in gateway],
            [f"d{each}" for each in (gateway % 10 >= 5) + 2 * (gateway >= 40)],
            np.zeros(len(gateway)),
            47.2 + self.place.imag / 111_200,
            15.6 + self.place.real / 75_550,
        )
        dark = np.argsort(np.abs(masts - rng.choice(self.place)))[: DARK_GATEWAYS[loss]]
        self.outages = [
            Outage("gateway", f"g{each:02}", START_S + DARK_S, self.end_s, False) for each in dark
        ]
        self.readings = getattr(self, kind)().astype(np.float32)

    def windows(self, timing: Timing) -> Iterator[Frame]:
        truths = np.split(self.readings, SECONDS // timing.window_s, axis=1)
        for window, truth in zip(window_range(self, timing), truths, strict=True):
            yield Frame(window, truth, np.zeros(truth.shape, bool))

    def humidity(self) -> np.ndarray:
        """A shower's edge crosses the town during the outage, and sensors saturate behind it."""
        ahead_m = ((self.place - self.place.mean()) * abs(self.breeze) / self.breeze).real[:, None]
        wet = expit((6 * (self.time_s - self.rng.uniform(1000, 1600)) - ahead_m) / 250)
        level = self.rng.uniform(55, 85) + 3 * self._waves(300, 2000) + 22 * wet
        return np.round(level + 2 * self._own() + 0.4 * self._flicker(20), 1).clip(0, 100)

    def pm10(self) -> np.ndarray:
        """Haze, and dust that gusts lift from bare ground."""
        dust = np.exp(1.2 * self._waves(80, 300, 0)) * (self._waves(150, 600, 2) - 0.8).clip(0)
        level = 22 * np.exp(0.3 * self._waves(400, 2500) + 0.15 * self._own()) + 40 * dust
        return self.rng.poisson(level)

    def no2(self) -> np.ndarray:
        """Exhaust beside roads. Electrochemical cells are noisy, and read below zero."""
        return (
            14 * np.exp(0.35 * self._waves(400, 2000))
            + self._exhaust()
            + 6 * self._own()
            + 4 * self._flicker(3)
        )

    def ozone(self) -> np.ndarray:
        """It rises through the morning, and exhaust eats it down to nothing."""
        level = 45 + self.time_s / 120 + 7 * self._waves(800, 4000) - 0.8 * self._exhaust()
        return (level + 4 * self._own() + 2 * self._flicker(5)).clip(0)

    def co2(self) -> np.ndarray:
        """Puffs, which lean far upward although the site has not said so."""
        return (
            420
            + 15 * np.exp(self._waves(150, 900))
            + self._exhaust()
            + 12 * self._own()
            + 3 * self._flicker(8)
        )

    def wind(self) -> np.ndarray:
        """Gusts, and cups that stall."""
        eddies = self._waves(60, 800, 1) + 1j * self._waves(60, 800, 1)
        speed = (
            np.abs(1 + 0.45 * eddies + 0.2 * self._flicker(4)) * abs(self.breeze) * np.exp(0.35 * self._own())
        )
        return np.where(speed < 0.4, 0, np.round(speed, 1))

    def vibration(self) -> np.ndarray:
        """Traffic, and lorries that shake one pole for a few seconds."""
        jolts = self.rng.pareto(1.5, (len(self.place), SECONDS)) * (self._flicker(3) > 2.3)
        return 50 + 10 * np.log10(1 + self._exhaust() + 30 * jolts) + 2 * self._own() + self._flicker(2)

    def pm25(self) -> np.ndarray:
        """Air so clean that most sensors sit at their floor."""
        level = self.rng.uniform(-2.5, 0) + 1.2 * self._waves(200, 1500) + 0.4 * self._own()
        return (level + 0.3 * self._flicker(1)).clip(0)

    def _waves(self, least_m: float, most_m: float, pace: float = 1) -> np.ndarray:
        """Of unit variance. They ride the breeze at this `pace`."""
        rng, count = self.rng, 80
        wave = rng.normal(size=(count, 2)) @ (1, 1j) / rng.uniform(least_m, most_m, count)
        turn = -pace * (wave.conj() * self.breeze).real + rng.normal(size=count) / 400
        shape = np.exp(1j * (np.outer(self.place, wave.conj()).real + rng.uniform(0, 2 * np.pi, count)))
        return (shape @ np.exp(1j * np.outer(turn, self.time_s))).real * (2 / count) ** 0.5

    def _exhaust(self) -> np.ndarray:
        """From a grid of roads, in pulses."""
        away_m = np.minimum(np.abs(self.place.real % 700 - 350), np.abs(self.place.imag % 900 - 450))
        return 30 * np.exp(-away_m[:, None] / 60 + 0.6 * self._waves(100, 500, 2) + 0.3 * self._flicker(15))

    def _own(self) -> np.ndarray:
        return self.rng.normal(size=(len(self.place), 1))

    def _flicker(self, memory_s: float) -> np.ndarray:
        kept = np.exp(-1 / memory_s)
        return lfilter([(1 - kept**2) ** 0.5], [1, -kept], self.rng.normal(size=(len(self.place), SECONDS)))


KINDS = ("humidity", "pm10", "no2", "ozone", "co2", "wind", "vibration", "pm25")


def run(path: Path, kind: str, loss: str, seed: int) -> None:
    town = Town(kind, loss, seed)
    source, reports = Lossy(town, seed, 0.2) if loss == "radio" else town, []
    with tempfile.TemporaryDirectory() as name:
        folder, out, vicinal = (
            Path(name, "town"),
            Path(name, "out.parquet"),
            [sys.executable, "-m", "vicinal"],
        )
        write_recording(source, source.windows(TIMING), TIMING, folder)
        sensors = folder / "sensors.csv"
        sensors.write_text(sensors.read_text().replace("temperature", kind))
        (folder / "kinds.toml").write_text(OWN_KINDS)
        for confidence in map(str, CONFIDENCES):
            replay = [*vicinal, "replay", folder, "--out", out, "--confidence", confidence]
            subprocess.run(replay, check=True, capture_output=True)
            scored = subprocess.run(
                [*vicinal, "score", folder, out, "--json"], capture_output=True, check=False
            )
            reports.append(msgspec.json.decode(scored.stdout, type=ScoreReport))
    path.write_bytes(msgspec.json.encode(reports))


def report(folder: Path) -> None:
    groups = defaultdict(list)
    for path in sorted(folder.glob("*.json")):
        groups[tuple(path.name.split("-")[:2])].append(
            msgspec.json.decode(path.read_bytes(), type=list[ScoreReport])
        )
    rows = []
    for names, runs in groups.items():
        reports = [each for run in runs for each in run]
        pooled = sum(
            all(p.coverage >= p.confidence - 0.02 for each in run for p in each.pooled) for run in runs
        )
        apart = sum(not any(falls_short(score) for each in run for score in _whole(each)) for run in runs)
        scores = [score for each in reports for score in _whole(each)]
        worst = [", ".join(_worst(scores, scope, level) for scope in SCOPES) for level in CONFIDENCES]
        broken = {broken.promise for each in reports for broken in each.broken} - {"coverage"}
        unknown = max(score.unknown_share for score in scores)
        rows.append([*names, len(runs), pooled, apart, *worst, f"{unknown:.1%}", ", ".join(broken)])
    heads = ["Kind", "Loss", "Runs", "Hold over all", "Hold apart", *CONFIDENCES, "Unknown", "Also broken"]
    show("The worst run's coverage, for sensors and districts", heads, rows)


def _worst(scores: list[Score], scope: str, confidence: float) -> str:
    held = [each.coverage for each in scores if (each.scope, each.confidence) == (scope, confidence)]
    return f"{min(held, default=np.nan):.3f}"


def _whole(report: ScoreReport) -> list[Score]:
    return [each for each in report.scores if each.phase is None and each.subset == "all" and each.estimates]


def main() -> None:
    arguments = batch.parser(__doc__, rounds=2, seed=15_000).parse_args()
    batch.run_missing(run, list(itertools.product(KINDS, DARK_GATEWAYS)), ".json", arguments)
    report(arguments.folder)


if __name__ == "__main__":
    main()
