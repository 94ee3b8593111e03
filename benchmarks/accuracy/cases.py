"""Which runs make up a campaign, and how they are shared between processes and machines."""

import argparse
import multiprocessing
import os
from collections.abc import Callable, Iterable
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.accuracy import national
from benchmarks.accuracy.heldout import scenarios as heldout
from benchmarks.accuracy.varied import scenarios as varied
from vicinal.core.timing import Timing
from vicinal.recording.source import Source, window_range
from vicinal.synth import scenarios as synth

TIMING = Timing()
SCENARIOS = {
    "synth": [name for name in synth.SCENARIOS if name != "calm"],
    "heldout": list(heldout.SCENARIOS),
    "varied": list(varied.SCENARIOS),
}
BUILDERS = {"synth": synth.build, "heldout": heldout.build, "varied": varied.build}
NATIONAL = "national"
GENERATORS = [*SCENARIOS, NATIONAL]
ROUND_GATEWAYS = (200, 200, 400, 800, 100, 100, 400, 100, 60, 100, 60, 200, 100, 60, 100)
"""A round runs every scenario once, on a city of this size."""
ROUNDS = 10
FIRES = ("inside", "plume", "upwind")
STRENGTHS = (3, 1, 1 / 3, 1)
"""Each fire is run again for each round, at these strengths in turn."""
FIRE_SEEDS = 5000
CUT_ROUND = 6
"""Its cities are cut into cells, which see each other only through their halos."""
COMPARED_ROUNDS = 4
COMPARED_WINDOWS = 12
MINUTES = {"long": 180, "heat": 60, "smoke": 60, "blackout": 40}
GATEWAYS_MAX = {"long": 60, "heat": 200, "smoke": 200, "gaussian": 200, "radio": 400}


class Case(NamedTuple):
    generator: str
    scenario: str
    gateways: int
    """Devices, in a national network."""
    minutes: int
    seed: int
    compared: bool = False
    """Whether the peers run on it too."""
    cut: bool = False
    strength: float = 1.0
    """Of its fire, over the generator's own."""
    window_s: int = 0
    """Of a national network, whose period it is too."""

    @property
    def timing(self) -> Timing:
        return Timing(self.window_s, self.window_s) if self.window_s else TIMING

    @property
    def name(self) -> str:
        return "-".join(map(str, self[:5]))

    def source(self) -> Source:
        build = national.build if self.generator == NATIONAL else BUILDERS[self.generator]
        source = build(self.scenario, self.gateways, self.minutes, self.seed)
        return source if self.strength == 1 else _stronger(self.generator, source, self.strength)


def _stronger(generator: str, source: Source, factor: float) -> Source:
    if generator == "heldout":
        fire = source.fire
        return replace(source, fire=fire._replace(smoke=factor * fire.smoke, heat=factor * fire.heat))
    if generator == "varied":
        physics = [
            replace(each, releases=tuple(replace(one, peak=factor * one.peak) for one in each.releases))
            for each in source.physics
        ]
        return replace(source, physics=physics)
    source.world.sources = [each._replace(peak=factor * each.peak) for each in source.world.sources]
    return source


def plan(generator: str, first_seed: int, rounds: int) -> list[Case]:
    """Every run has a seed, and so a city and weather, of its own."""
    if generator == NATIONAL:
        return _national_plan(first_seed, rounds)
    names, cases = SCENARIOS[generator], []
    for number in range(rounds):
        for name in names:
            gateways = min(ROUND_GATEWAYS[number % len(ROUND_GATEWAYS)], GATEWAYS_MAX.get(name, 800))
            seed, compared = first_seed + len(cases), number < COMPARED_ROUNDS or name == "gaussian"
            cases.append(
                Case(generator, name, gateways, MINUTES.get(name, 30), seed, compared, number == CUT_ROUND)
            )
    fires = [case for case in cases if case.scenario in FIRES]
    for place, case in enumerate(fires):
        strength = STRENGTHS[place * rounds // len(fires) % len(STRENGTHS)]
        cases.append(case._replace(seed=case.seed + FIRE_SEEDS, compared=False, strength=strength))
    return cases


def _national_plan(first_seed: int, rounds: int) -> list[Case]:
    """In any three rounds, each scenario has each length of window."""
    cases = []
    for number in range(rounds):
        devices = national.ROUND_DEVICES[number % len(national.ROUND_DEVICES)]
        for place, name in enumerate(national.SCENARIOS):
            window_s = national.WINDOWS_S[(number + place) % len(national.WINDOWS_S)]
            minutes, seed = national.minutes(name, window_s), first_seed + len(cases)
            cut = number == CUT_ROUND
            cases.append(Case(NATIONAL, name, devices, minutes, seed, cut=cut, window_s=window_s))
    return cases


def compared_windows(case: Case, source: Source) -> list[int]:
    """Evenly spaced through the time with outages, from a random offset."""
    first = TIMING.window_at(min(outage.start_s for outage in source.outages))
    end = min(TIMING.window_at(max(each.end_s for each in source.outages)), window_range(source, TIMING).stop)
    shares = (np.arange(COMPARED_WINDOWS) + np.random.default_rng(case.seed).random()) / COMPARED_WINDOWS
    return np.unique((first + shares * (end - first)).astype(int)).tolist()


def parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="one file a run; runs already there are skipped")
    parser.add_argument("--generator", choices=GENERATORS, help="only this one")
    parser.add_argument("--seed", type=int, default=10_000, help="of the first run")
    parser.add_argument("--rounds", type=int, default=ROUNDS, help="runs of each scenario")
    parser.add_argument("--scenarios", help="only these, separated by commas")
    parser.add_argument("--shard", default="1/1", help="K/N: only the Kth of N equal shares")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    return parser


def chosen(arguments: argparse.Namespace, suffix: str) -> list[tuple[Case, Path]]:
    """This shard's runs that have no file yet, the longest first."""
    generators = [arguments.generator] if arguments.generator else GENERATORS
    cases = [case for generator in generators for case in plan(generator, arguments.seed, arguments.rounds)]
    if arguments.scenarios:
        cases = [case for case in cases if case.scenario in arguments.scenarios.split(",")]
    cases.sort(key=lambda case: -(case.gateways + 100) * case.minutes)
    shard, shards = map(int, arguments.shard.split("/"))
    arguments.folder.mkdir(parents=True, exist_ok=True)
    files = [(case, arguments.folder / (case.name + suffix)) for case in cases[shard - 1 :: shards]]
    return [(case, path) for case, path in files if not path.exists()]


def in_parallel(work: Callable, tasks: Iterable[tuple], jobs: int) -> list:
    with multiprocessing.get_context("spawn").Pool(jobs) as pool:
        return pool.starmap(work, tasks, chunksize=1)
