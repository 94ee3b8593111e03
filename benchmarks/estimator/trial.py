"""Scores the estimator alone, on many runs at once.

python -m benchmarks.estimator.trial substation:1 front:1 --set methods.REFIT_S=20
"""

import argparse
import importlib
import json
import tempfile
import time
from ast import literal_eval
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.estimator.runs import Run, load
from vicinal.core.bounds.estimates import Estimates
from vicinal.core.quantities.kinds import LEQ
from vicinal.estimator.engine import Estimator

CONFIDENCES = np.array([0.8, 0.9, 0.95, 0.99])
KNOTS = slice(1, 5)
CHANNELS = ("temp", "pm25", "noise", "leq")


def energy_mean(level_db: np.ndarray) -> float:
    return 10 * np.log10(np.mean(10 ** (level_db / 10)))


def records(run: Run, step: int, estimates: Estimates):
    """For each scope: (channel, error, offsets, known, the score of the city-wide range)."""
    layout, rows = run.layout, estimates.rows
    truth = np.concatenate([run.mean[step], run.leq[step, layout.row_sensor[layout.owned :]]]).astype(float)
    channel = layout.row_channel[rows]
    charge = np.zeros(len(rows))
    for each in np.unique(channel):
        everyone = truth[layout.row_channel == each]
        if np.isfinite(everyone).any():
            low, high = np.nanquantile(everyone, [0.025, 0.975])
            own = truth[rows[channel == each]]
            charge[channel == each] = high - low + 40 * (np.maximum(low - own, 0) + np.maximum(own - high, 0))
    offsets = estimates.sd[:, None, None] * estimates.curves[estimates.shape][:, :, KNOTS]
    yield "sensor", channel, truth[rows] - estimates.mean, offsets, estimates.reason == 0, charge
    holes = []
    for hole in estimates.holes:
        which = layout.row_total[rows] == hole.total
        share = which.sum() / layout.total_size[hole.total]
        offsets = np.sqrt(hole.covariance.sum()) * estimates.curves[hole.shape][:, KNOTS] * share
        if layout.total_channel[hole.total] == LEQ:
            error = (energy_mean(truth[rows[which]]) - hole.leq) * share
        else:
            error, offsets = (
                (truth[rows[which]] - estimates.mean[which]).mean() * share,
                offsets / which.sum(),
            )
        error = np.nan if np.isnan(truth[rows[which]]).any() else np.nan_to_num(error)
        holes.append((channel[which][0], error, offsets, hole.reason == 0, np.median(charge[which]) * share))
    yield "district", *map(np.array, zip(*holes, strict=True))


def summarise(error, offsets, known, charge) -> dict:
    miss = np.maximum(-error[:, None] - offsets[:, 0], 0) + np.maximum(error[:, None] - offsets[:, 1], 0)
    score = np.where(known, offsets[:, :, 2].sum(axis=1) + 40 * miss[:, 2], charge)
    if not known.any():
        return {"score": score.mean(), "mae": np.nan, "coverage": [1.0] * 4, "unknown": 1.0}
    return {
        "score": score.mean(),
        "mae": np.abs(error[known]).mean(),
        "coverage": (miss[known] == 0).mean(axis=0).tolist(),
        "unknown": 1 - known.mean(),
    }


def configure(settings: list[str]) -> None:
    for setting in settings:
        target, value = setting.split("=")
        module, constant = target.rsplit(".", 1)
        module = importlib.import_module(f"vicinal.estimator.{module}")
        getattr(module, constant)
        value = literal_eval(value)
        setattr(module, constant, np.array(value) if isinstance(value, list) else value)
    threadpool_limits(1)


def trial(name: str, cache: Path, settings: list[str], kinds: list[int]) -> dict:
    configure(settings)
    run = load(name, cache)
    estimator, found, spent = Estimator(run.layout), defaultdict(list), []
    estimator._models = [model for model in estimator._models if model.members.channel in kinds]
    for step in range(np.flatnonzero(run.silent.any(axis=1))[-1] + 1):
        seen, started = run.observations(step), time.process_time()
        estimates = estimator.estimate(run.first + step, seen)
        estimated = time.process_time()
        estimator.observe(run.first + step, seen)
        estimator.learn()
        if len(estimates.rows):
            spent.append((estimated - started, time.process_time() - started))
            for scope, *columns in records(run, step, estimates):
                found[scope].append(columns)
    result = {"name": name, "seconds": np.mean(spent, axis=0).tolist(), "groups": {}}
    for scope, parts in found.items():
        channel, error, *rest = map(np.concatenate, zip(*parts, strict=True))
        for each in np.unique(channel):
            which = (
                (channel == each)
                & (np.isfinite(error) | ~rest[1] & (scope == "sensor"))
                & np.isfinite(rest[2])
            )
            result["groups"][f"{scope} {CHANNELS[each]}"] = summarise(error[which], *(x[which] for x in rest))
    return result


def report(results: list[dict], verbose: bool) -> None:
    """Scores are geometric means over runs. A margin is the least of coverage − confidence, in points."""
    by_scenario = defaultdict(list)
    for result in results:
        by_scenario[result["name"] if verbose else result["name"].split(":")[0]].append(result)
    for scenario, some in [*by_scenario.items(), ("all", results)]:
        margins = [
            {
                key: 100 * (np.array(group["coverage"]) - CONFIDENCES).min()
                for key, group in run["groups"].items()
            }
            for run in some
        ]
        missed = sum(any(margin < -2 for key, margin in run.items() if "leq" not in key) for run in margins)
        estimate_s, all_s = np.mean([run["seconds"] for run in some], axis=0)
        print(f"{scenario}: {missed}/{len(some)} runs miss; {1e3 * estimate_s:.0f}/{1e3 * all_s:.0f} ms")
        for scope in "sensor", "district":
            cells = []
            for key in sorted({key for run in some for key in run["groups"] if key.startswith(scope)}):
                groups = [run["groups"][key] for run in some if key in run["groups"]]
                score, mae = (np.exp(np.nanmean(np.log([g[x] for g in groups]))) for x in ("score", "mae"))
                low, _, high, _ = 100 * np.mean([g["coverage"] for g in groups], axis=0)
                worst = min(run.get(key, 100) for run in margins)
                unknown = 100 * np.mean([g["unknown"] for g in groups])
                cells.append(
                    f"{key.split()[1]} score {score:.4g} mae {mae:.3g} held {low:.0f}/{high:.1f} "
                    f"margin {worst:+.0f} unknown {unknown:.0f}"
                )
            print(f"  {scope[0]}", " | ".join(cells))


def arguments(description: str) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("runs", nargs="+", help="SCENARIO:SEED[:GATEWAYS[:MINUTES]] or FOLDER@WINDOW_S")
    parser.add_argument("--set", action="append", default=[], help="MODULE.CONSTANT=VALUE")
    parser.add_argument("--cache", type=Path, default=Path(tempfile.gettempdir()) / "vicinal-runs")
    parser.add_argument("--kinds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--jobs", type=int, default=8)
    parser.add_argument("--each", action="store_true", help="report each run, not each scenario")
    parser.add_argument("--json", type=Path)
    return parser.parse_args()


def main() -> None:
    options = arguments(__doc__)
    with ProcessPoolExecutor(options.jobs) as pool:
        results = list(
            pool.map(
                partial(trial, cache=options.cache, settings=options.set, kinds=options.kinds), options.runs
            )
        )
    report(results, options.each)
    if options.json:
        options.json.write_text(json.dumps(results))


if __name__ == "__main__":
    main()
