"""Adds a fire to a run, so that one simulated city gives many. Either generator's kind may burn in either."""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from benchmarks.accuracy.varied import scenarios as varied
from benchmarks.estimator.runs import Run
from vicinal.core.kinds import Kind
from vicinal.synth.patterns import Air
from vicinal.synth.scenarios import releases
from vicinal.synth.streets import to_metres
from vicinal.synth.world import prevailing_air

OWN_KIND = 0.7
"""The share of fires that are like those of the run's own generator."""
IN_THE_MIDDLE = 0.3


def flammable(run: Run) -> Run:
    """Without the noise sensors, which a fire does not touch."""
    kept = np.flatnonzero(run.layout.city.kind != Kind.NOISE)
    layout = replace(run.layout, city=run.layout.city.take(kept), owned=len(kept))
    return Run(layout, run.first, run.mean[:, kept], run.leq[:, kept], run.silent[:, kept])


def outage(run: Run) -> np.ndarray:
    """The steps in which more is silent than ever must be."""
    silent = run.silent.sum(axis=1)
    return np.flatnonzero(silent > silent.min())


def with_fires(run: Run, name: str) -> Iterator[Run]:
    """Each begins among the silent sensors, in the first half of the outage."""
    scenario, seed, gateways, minutes = (int(x) if x.isdigit() else x for x in name.split(":"))
    city, random, dark = run.layout.city, np.random.default_rng(seed), outage(run)
    places, window_s = to_metres(city.lat, city.lon) @ (1, 1j), run.layout.timing.window_s
    time_s, share = window_s * (np.arange(len(run.mean)) + 0.5), run.silent[dark].mean(axis=0)
    hole, length_s = places[share >= share.max() / 2], time_s[dark[-1]] - time_s[dark[0]]
    is_varied = scenario.startswith("varied-")
    if is_varied:
        wind = varied.build(scenario.removeprefix("varied-"), gateways, minutes, seed).physics[0].wind
    while True:
        start_s, origin = time_s[dark[0]] + length_s * random.uniform(0.02, 0.5), complex(random.choice(hole))
        if random.random() < IN_THE_MIDDLE and np.abs(hole - hole.mean()).min() < 200:
            origin = complex(hole.mean())
        steady_m_s = 0j if scenario == "gaussian" else prevailing_air(seed).wind_m_s
        wind_m_s, mean = complex(wind.at(start_s)) if is_varied else steady_m_s, run.mean.copy()
        if wind_m_s and (random.random() < OWN_KIND) != is_varied:
            air, end_s = (
                Air(int(random.integers(1 << 31)), wind_m_s),
                start_s + length_s * random.uniform(0.5, 0.8),
            )
            for release in releases(random, origin, start_s, end_s):
                mine = city.kind == release.kind
                mean[:, mine] += release.amount(air, places[mine, None], time_s).T
        else:
            velocity, shape = varied.drift_and_shape(wind_m_s, random)
            for kind, release in varied.releases(
                list(varied.PEAKS), (shape, origin, start_s), velocity, random
            ).items():
                mean[:, city.kind == kind] += release.added(places[city.kind == kind], time_s)
        yield replace(run, mean=mean)
