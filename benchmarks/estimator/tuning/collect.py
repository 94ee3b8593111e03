"""Runs the estimator, and keeps a sample of its errors with what it knew about each.

python -m benchmarks.estimator.tuning.collect ROWS [--rounds 120]

Nothing that is kept depends on the widths, so they can be fitted again without another run.
"""

import argparse
import os
import tempfile
from collections import defaultdict
from copy import deepcopy
from dataclasses import fields, replace
from pathlib import Path
from unittest.mock import patch

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy.cases import in_parallel
from benchmarks.estimator.runs import Run, load
from benchmarks.estimator.tuning.fires import flammable, outage, with_fires
from benchmarks.estimator.tuning.plan import FIRE, fires, names
from vicinal.core.kinds import LEQ
from vicinal.estimator import channel
from vicinal.estimator.answers import answer
from vicinal.estimator.engine import Estimator

ROWS = 400
"""For each run, channel and scope. A run that has fewer repeats them."""
WINDOWS, WINDOWS_IN_A_FIRE = 72, 24
SENSORS_EACH_WINDOW = 30


class Recorder:
    """Stands in for `answer`, which sees every doubt."""

    def __init__(self) -> None:
        self.truth = None
        self.rows = defaultdict(lambda: defaultdict(list))
        self._random = np.random.default_rng(0)

    def __call__(self, members, field, reason, districts, doubts):
        found = answer(members, field, reason, districts, doubts)
        if self.truth is None:
            return found
        truth = self.truth[members.channel == LEQ][members.sensors[field.targets]].astype(float)
        kept = self._random.permutation(np.flatnonzero(reason == 0))[:SENSORS_EACH_WINDOW]
        self._add(f"{members.channel}/0", doubts[0], truth - found.mean, np.ones(len(truth)), kept)
        error = [members.scale.total(truth[each.which], np.zeros(1)) - each.value for each in districts]
        size = members.district_size[[members.district[field.targets[each.which[0]]] for each in districts]]
        unit = np.array([len(each.which) if members.channel == LEQ else 1 for each in districts]) / size
        kept = np.flatnonzero([hole.reason == 0 for hole in found.holes])
        self._add(f"{members.channel}/1", doubts[1], np.array(error), unit, kept)
        return found

    def _add(self, key, doubt, error, unit, kept) -> None:
        """`unit` turns each result into that of a district's average."""
        columns = {each.name: getattr(doubt, each.name) for each in fields(doubt)} | {"error": error}
        for name, column in columns.items():
            scaled = column if name == "signs" else (column.T * unit).T
            self.rows[key][name].append(scaled[kept].astype(np.float32))

    def sample(self) -> dict[str, np.ndarray]:
        found = {}
        for key, parts in self.rows.items():
            columns = {name: np.concatenate(each) for name, each in parts.items()}
            if count := len(columns["error"]):
                chosen = np.resize(self._random.permutation(count), ROWS)
                found |= {f"{key}/{name}": column[chosen] for name, column in columns.items()}
        return found


def play(estimator: Estimator, run: Run, steps: range, windows: int, recorder: Recorder) -> None:
    """About so many `windows` of the whole outage are estimated and recorded."""
    dark = np.flatnonzero(run.silent.any(axis=1))
    stride = max(round(len(dark) / windows), 1)
    with patch.object(channel, "answer", recorder):
        for step in steps:
            seen = run.observations(step)
            if step in dark[stride // 2 :: stride]:
                recorder.truth = run.mean[step], run.leq[step]
                seen = replace(seen, suspect=estimator.estimate(run.first + step, seen).suspect)
                recorder.truth = None
            estimator.observe(run.first + step, seen)
            estimator.learn()


def collect(name: str, cache: Path, folder: Path) -> None:
    threadpool_limits(1)
    run, recorder = load(name, cache), Recorder()
    end = np.flatnonzero(run.silent.any(axis=1))[-1] + 1
    if fires(name):
        calm, before = flammable(run), Recorder()
        warm, start = Estimator(calm.layout), outage(calm)[0]
        play(warm, calm, range(start), WINDOWS_IN_A_FIRE, before)
        for number, burning in zip(range(fires(name)), with_fires(calm, name), strict=False):
            estimator, during = deepcopy((warm, before))
            play(estimator, burning, range(start, end), WINDOWS_IN_A_FIRE, during)
            np.savez(folder / f"{FIRE}{name}:{number}.npz", **during.sample())
    play(Estimator(run.layout), run, range(end), WINDOWS, recorder)
    np.savez(folder / f"{name}.npz", **recorder.sample())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="one file a run; runs already there are skipped")
    parser.add_argument("--rounds", type=int, default=120)
    parser.add_argument("--cache", type=Path, default=Path(tempfile.gettempdir()) / "vicinal-runs")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    waiting = [name for name in names(options.rounds) if not (options.folder / f"{name}.npz").exists()]
    in_parallel(collect, [(name, options.cache, options.folder) for name in waiting], options.jobs)
