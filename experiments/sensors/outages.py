"""The uncalibrated field in real outages, scored by sensor and by district.

python -m experiments.sensors.outages substation:5000:200:30 varied-scattered:8001:100:30+road

Each run has its own outage, two more holes and two scattered outages, each seen at six ages. `+road` adds
noise whose size differs between gateways, and which a gateway's sensors partly share.
"""

import copy
import zlib
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.estimator.runs import load
from benchmarks.estimator.trial import arguments, configure
from vicinal.core.kinds import Kind
from vicinal.estimator.fit.whittle import Fitter
from vicinal.estimator.history import History
from vicinal.estimator.kriging.districts import totals
from vicinal.estimator.kriging.posterior import solve
from vicinal.estimator.model import Model
from vicinal.estimator.screening import Screen

AGES = np.array([0.04, 0.15, 0.3, 0.5, 0.7, 0.95])
"""As shares of the run's outage."""
TAILS = {"sensor": 0.0125, "district": 0.01}


def with_roads(values: np.ndarray, model: Model, random: np.random.Generator) -> np.ndarray:
    gateway = np.unique(model.members.gateway, return_inverse=True)[1]
    count, sensors, even = gateway.max() + 1, len(gateway), random.random() < 0.5
    size = (
        np.exp(random.normal(0, random.uniform(0.4, 0.9), count))
        if even
        else np.where(random.random(count) < 0.25, 2.5, 0.4)
    )
    size = size[gateway] * np.exp(random.normal(0, random.uniform(0, 0.5), sensors))
    size *= np.median(np.abs(values[30:60] - values[10:40])) * random.uniform(0.5, 1.5)
    memory, shared = random.choice([0, 0.5, 0.9]), random.uniform(0.1, 0.7)
    wave = random.normal(0, random.uniform(0.1, 1), (count, 2))[gateway]
    phase = (model.geometry.sites.xy[:sensors] * wave).sum(axis=1)

    def draw() -> np.ndarray:
        street = sum(random.normal(size=count)[gateway] * turn(phase) for turn in (np.cos, np.sin))
        return np.sqrt(shared) * street + np.sqrt(1 - shared) * random.normal(size=sensors)

    states = [draw()]
    for _ in values:
        states.append(memory * states[-1] + np.sqrt(1 - memory**2) * draw())
    return values + size * np.array(states[1:])


def errors(model: Model, field, truth: np.ndarray) -> dict[str, np.ndarray]:
    """For each scope, (4, n): the error, the same in deviations, and the deviations below and above."""
    members, scale, sd = model.members, model.members.scale, np.sqrt(field.variance)
    mean, districts = scale.backward(field.mean), []
    sides = [(scale.backward(field.mean + z * sd) - mean) / z for z in (-2.5, 2.5)]
    for total in totals(members, model.geometry, field):
        size = members.district_size[members.district[field.targets[total.which[0]]]]
        error, spread = (
            (truth[total.which].sum() - total.value) / size,
            np.sqrt(total.covariance.sum()) / size,
        )
        districts.append((error, error / spread, spread, spread))
    sensors = [truth - mean, (scale.forward(truth) - field.mean) / sd, *sides]
    return {"sensor": np.array(sensors), "district": np.array(districts).T}


def trial(job: tuple[str, int], cache: Path, settings: list[str]) -> list[tuple[tuple, np.ndarray]]:
    configure(settings)
    (name, kind), random = job, np.random.default_rng(0)
    run = load(name.split("+")[0], cache)
    model = Model(run.layout, Kind(kind))
    geometry, members, count = model.geometry, model.members, len(model.geometry.clusters)
    values, silent = (
        members.scale.forward(run.mean[:, members.sensors].astype(float)),
        run.silent[:, members.sensors],
    )
    if name.endswith("+road"):
        values = with_roads(values, model, np.random.default_rng(zlib.crc32(name.encode()) + kind))
    first, last = np.flatnonzero(silent.mean(axis=1) > 0.6 * silent.mean(axis=1).max())[[0, -1]]
    steps = np.unique(first + (AGES * (last - first)).astype(int))
    outages = [("scattered" if "scattered" in name else "hole", silent[steps[2]])]
    for centre in geometry.clusters.xy[random.integers(count, size=2)]:
        near = geometry.cluster_tree.query(centre, max(2, int(0.075 * count)))[1]
        outages.append(("hole", np.isin(geometry.cluster, near)))
    for _ in range(2):
        some = random.choice(count, np.clip(count // 20, 1, 20), replace=False)
        outages.append(("scattered", np.isin(geometry.cluster, some)))

    whole, fitter, found = History(geometry), Fitter(geometry), defaultdict(list)
    screen, histories = Screen(geometry, Kind(kind), run.layout.timing.window_s), []
    for step in range(steps[-1] + 1):
        window, now = run.first + step, screen.advance(values[step], np.zeros(geometry.sensors, bool))
        if step == first:
            histories = [copy.deepcopy(whole, {id(geometry): geometry}) for _ in outages]
        kernel = fitter.fit(whole, window, whole.columns(now)) if step in steps else None
        whole.add(window, now)
        for number, (history, (shape, dark)) in enumerate(zip(histories, outages, strict=False)):
            if kernel:
                field = solve(geometry, history, kernel, window, now, np.flatnonzero(dark))
                faulty = np.isnan(now[dark]) & ("faulty" in name)
                truth = members.scale.backward(np.where(faulty, field.mean, values[step, dark]))
                for scope, columns in errors(model, field, truth).items():
                    found[scope, shape, kind, number].append(columns)
            history.add(window, np.where(dark, np.nan, now))
    return [(key[:3], np.hstack(parts)) for key, parts in found.items()]


def main() -> None:
    options, groups = arguments(__doc__), defaultdict(list)
    jobs = [(name, kind) for name in options.runs for kind in options.kinds]
    with ProcessPoolExecutor(options.jobs) as pool:
        for found in pool.map(partial(trial, cache=options.cache, settings=options.set), jobs):
            for key, columns in found:
                groups[key].append(columns)
    for (scope, shape, kind), outages in sorted(groups.items()):
        pooled = np.concatenate([np.resize(z[:: max(1, len(z) // 600)], 1200) for _, z, _, _ in outages])
        low, high = np.quantile(pooled, [TAILS[scope], 1 - TAILS[scope]])
        figures = []
        for error, z, below, above in outages:
            miss = (error - high * above).clip(0) + (low * below - error).clip(0)
            score = np.mean(high * above - low * below + 40 * miss)
            figures.append((np.abs(error).mean(), score, np.quantile(np.abs(z), 0.9) / 1.645))
        (mae, score, need), spread = np.exp(np.log(figures).mean(axis=0)), np.log(figures)[:, 2].std()
        print(f"{scope:8} {shape:9} {Kind(kind).label:11} MAE {mae:.4g} score {score:.4g}", end=" ")
        print(f"need {need:.2f} spread {spread:.3f}")


if __name__ == "__main__":
    main()
