"""Errors of the uncalibrated field in holes cut at random, which tell two designs apart with little noise.

python -m benchmarks.estimator.holes substation:1 front:1 --set wind.CLARITY_MIN=1e9
"""

from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from benchmarks.estimator.runs import load
from benchmarks.estimator.trial import CHANNELS, arguments, configure
from vicinal.core.kinds import Kind
from vicinal.estimator.fit.whittle import Fitter
from vicinal.estimator.kriging.posterior import solve
from vicinal.estimator.model import Model

HOLES = (0.075, 2), (0.075, 12), (0.075, 40), (0.075, 60), (0.001, 20)
"""The share of the clusters in a hole, and its age."""


def trial(name: str, cache: Path, settings: list[str]) -> np.ndarray:
    """(kinds, holes, 4): the RMSE of sensors and of quarters of the hole, each with its score.

    A score is that of bounds in proportion to the modelled sd, widened until they hold 95%.
    """
    configure(settings)
    run = load(name, cache)
    run = replace(run, silent=np.zeros_like(run.silent))
    result = []
    for kind in Kind:
        model, random = Model(run.layout, kind), np.random.default_rng(0)
        geometry, fitter, found = model.geometry, Fitter(model.geometry), [[] for _ in HOLES]
        for step in range(len(run.mean)):
            model.observe(run.first + step, run.observations(step))
            if step < 80 or step % 12:
                continue
            values = model.members.scale.forward(run.mean[step, model.members.sensors].astype(float))
            kernel = fitter.fit(
                model.by_kernel.history, run.first + step, model.by_kernel.history.columns(values)
            )
            for errors, (share, age) in zip(found, HOLES, strict=True):
                count = len(geometry.clusters)
                centres = geometry.clusters.xy[random.choice(count, 1 if share > 0.01 else count // 50 + 1)]
                dark = geometry.cluster_tree.query(centres, max(1, int(share * count)))[1]
                targets = np.flatnonzero(np.isin(geometry.cluster, dark))
                field = solve(
                    geometry, model.by_kernel.history, kernel, run.first + step, values, targets, age
                )
                error, xy = values[targets] - field.mean, geometry.sites.xy[targets]
                quarter = (xy > np.median(xy, axis=0)) @ (1, 2)
                parts = [quarter == q for q in np.unique(quarter)]
                shared = [field.covariance[np.ix_(field.home[p], field.home[p])].mean() for p in parts]
                errors.append((error, field.variance, [error[p].mean() for p in parts], shared))
        result.append([summarise(*map(np.concatenate, zip(*errors, strict=True))) for errors in found])
    return np.array(result)


def summarise(*columns: np.ndarray) -> list[float]:
    figures = []
    for error, variance in zip(columns[::2], columns[1::2], strict=True):
        sd = np.sqrt(variance)
        half = sd * np.quantile(np.abs(error) / sd, 0.95)
        figures += [np.sqrt(np.mean(error**2)), np.mean(2 * half + 40 * np.maximum(np.abs(error) - half, 0))]
    return figures


def main() -> None:
    options = arguments(__doc__)
    with ProcessPoolExecutor(options.jobs) as pool:
        results = list(pool.map(partial(trial, cache=options.cache, settings=options.set), options.runs))
    scenarios = np.array([name.split(":")[0] for name in options.runs])
    logs = np.log(results)
    for scenario in dict.fromkeys(scenarios):
        for kind, holes in zip(CHANNELS, logs[scenarios == scenario].mean(axis=0), strict=False):
            each = np.exp(holes[:, 2]).round(3) if options.each else ""
            print(
                f"{scenario[:5]} {kind:5}",
                np.exp(holes.mean(axis=0)).round(4),
                each,
                end=" | " if not options.each else "\n",
            )
        print()
    print("all: sensor RMSE, score; quarter RMSE, score", np.exp(logs.mean(axis=(0, 1, 2))).round(4))


if __name__ == "__main__":
    main()
