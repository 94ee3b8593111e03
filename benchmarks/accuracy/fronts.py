"""How errors and bounds grow as a front passes silent sensors, against the same runs without it.

python -m benchmarks.accuracy.fronts FOLDER [--rounds 10] [--seed 16000] [--shard 1/4]

Time is from when the front's middle passes each sensor. "Leading" is the fifth that it reaches first.
Ratios are medians over runs, of the root mean square error and of the 95% bounds' mean width.
"""

import itertools
from copy import copy
from dataclasses import replace
from pathlib import Path

import numpy as np

from benchmarks.accuracy import batch
from benchmarks.accuracy.cases import BUILDERS, TIMING
from benchmarks.accuracy.tables import show
from benchmarks.accuracy.tape import play
from vicinal.core.quantities.kinds import Kind
from vicinal.recording.source import Source, window_range

GATEWAYS, MINUTES = 200, 30
EDGES_S = (-120, -60, -30, 0, 30, 60, 120, 300)
PASSING, GREW = slice(1, 5), 1.5
"""Errors grew if they were this much larger in these bands."""


def without_front(generator: str, source: Source) -> tuple[Source, np.ndarray]:
    """The same city and weather, and when the front would have passed each sensor."""
    if generator == "synth":
        front, places = source.world.front, source.world.xy_m @ (1, 1j)
        calm = replace(source, world=copy(source.world))
        calm.world.front = None
        time_s = np.arange(source.start_s, source.end_s, TIMING.window_s)
        ahead = front.passed(places[:, None], time_s.astype(float)) < 0.5
        return calm, source.start_s + TIMING.window_s * ahead.sum(axis=1)
    if generator == "heldout":
        (through, at_s, velocity, _), places = source.squall, source.town.xy_m @ (1, 1j)
        calm = replace(source, squall=None)
    else:
        front, places = source.physics[0].front, source.town.places
        through, at_s, velocity = front.place, front.time_s, front.velocity
        calm = replace(source, physics=[replace(each, front=None) for each in source.physics])
    return calm, source.start_s + at_s + ((places - through) / velocity).real


def run(path: Path, generator: str, seed: int) -> None:
    """Saves (with and without, all and leading, kinds, bands, [count, squared error, width, held])."""
    source = BUILDERS[generator]("front", GATEWAYS, MINUTES, seed)
    calm, passes_s = without_front(generator, source)
    sums = np.zeros((2, 2, len(Kind), len(EDGES_S) + 1, 4))
    for each, found in zip((source, calm), sums, strict=True):
        tape, _ = play(each, TIMING, window_range(each, TIMING), (0.95,))
        kept = tape.kept()
        kept = {
            name: column[(kept["scope"] == 0) & np.isfinite(kept["mean"])] for name, column in kept.items()
        }
        truth, low, high, passed_s = (
            kept["truth"],
            kept["lo"],
            kept["hi"],
            passes_s[tape.numbering.owner[kept["row"]]],
        )
        band = np.searchsorted(EDGES_S, (kept["window"] + 0.5) * TIMING.window_s - passed_s)
        terms = np.c_[
            np.ones(len(band)), (truth - kept["mean"]) ** 2, high - low, (low <= truth) & (truth <= high)
        ]
        for part, chosen in zip(found, (band >= 0, passed_s <= np.quantile(passed_s, 0.2)), strict=True):
            np.add.at(part, (kept["kind"][chosen], band[chosen]), terms[chosen])
    np.save(path, sums[..., 1:-1, :])


def report(folder: Path) -> None:
    runs = np.array([np.load(path) for path in folder.glob("*.npy")])
    means = runs / np.where(runs[..., :1] > 0, runs[..., :1], np.nan)
    ratios = means[:, 0] / means[:, 1]
    grew = np.nanmean(ratios[:, 0, :, PASSING, 1], axis=-1) > GREW**2
    bands = [f"{low} to {high} s" for low, high in itertools.pairwise(EDGES_S)]
    for part, name in enumerate(("All", "Leading")):
        rows = []
        for kind, growth in itertools.product(Kind, (True, False)):
            if (chosen := grew[:, kind] == growth).any():
                _, error, width, _ = np.nanmedian(ratios[chosen, part, kind], axis=0).T
                count, _, _, held = runs[chosen, 0, part, kind].sum(axis=0).T
                cells = map("{:.2f}, {:.2f}, {:.1%}".format, error**0.5, width, held / count)
                rows.append([kind.label, growth, chosen.sum(), *cells])
        show(f"{name}: error, width, held", ["Kind", "Errors grew", "Runs", *bands], rows)


if __name__ == "__main__":
    arguments = batch.parser(__doc__, rounds=10, seed=16_000).parse_args()
    batch.run_missing(run, [(generator,) for generator in BUILDERS], ".npy", arguments)
    report(arguments.folder)
