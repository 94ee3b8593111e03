"""Replays smoke over five neighbouring devices, and a broken sensor, past the spots of `vicinal spots`.

Half begin at once, and half over five minutes. More hazards in one replay are easier to find, since they
sharpen the variogram.
"""

from collections import Counter

import typer

from tests.quality.hazards import LEVELS, Trial
from vicinal.core.timing import Timing
from vicinal.synth import scenarios
from vicinal.synth.country import Country, Network


def main(
    devices: int = 3000,
    gateways: int = typer.Option(0, help="In place of a country, a city of so many."),
    window: int = 60,
    haze: float = typer.Option(0.0, help="µg/m³ that every sensor reads more."),
    hazards: int = typer.Option(2, help="In each replay. Half are smoke."),
    first_seed: int = 1000,
    seeds: int = 20,
) -> None:
    found = {name: Counter[int]() for name in ("smoke", "broken", "elsewhere")}
    for seed in range(first_seed, first_seed + seeds):
        if gateways:
            source, timing = scenarios.build("calm", gateways, 22, seed), Timing(window, 1)
        else:
            source, timing = Country(Network(devices, hubs=True), 22, seed), Timing(window, window)
        trial = Trial(source, seed, hazards, haze)
        for name, levels in trial.run(timing).items():
            found[name].update(levels)
        print(
            f"seed {seed}: {len(trial.places):,} spots, of which {trial.undecided} are undecided in calm air"
        )
    for name, counts in found.items():
        print(f"{name}: {', '.join(f'{counts[at]:,} {level}' for at, level in enumerate(LEVELS))}")


if __name__ == "__main__":
    typer.run(main)
