"""Recordings reduced to window means, cached on disk, so that the estimator can be run on them directly."""

import os
import pickle
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.accuracy.varied import scenarios as varied
from vicinal.core.bounds.estimates import Observations
from vicinal.core.quantities.kinds import Kind
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing
from vicinal.recording.folder import Recording
from vicinal.recording.source import Source
from vicinal.synth.scenarios import build


@dataclass
class Run:
    """Arrays are (windows, sensors). Gateways impute nothing here, and no data comes late."""

    layout: Layout
    first: int
    mean: np.ndarray
    leq: np.ndarray
    silent: np.ndarray

    def observations(self, step: int) -> Observations:
        silent = self.silent[step] | np.isnan(self.mean[step])
        return Observations(
            np.where(silent, 0, self.layout.timing.readings),
            np.where(silent, np.nan, self.mean[step]),
            np.zeros(len(silent)),
            np.where(silent, np.nan, self.leq[step]),
            np.zeros(len(silent), bool),
        )


def reduce(source: Source, timing: Timing) -> Run:
    city, windows, means, leqs, silent = source.city, [], [], [], []
    for frame in source.windows(timing):
        windows.append(frame.window)
        means.append(frame.truth.mean(axis=1))
        energy = 10 ** (np.where(city.kind[:, None] == Kind.NOISE, frame.truth, np.nan) / 10)
        leqs.append(10 * np.log10(energy.mean(axis=1)))
        silent.append(frame.dropped.all(axis=1))
    run = Run(Layout(city, len(city), timing), windows[0], np.array(means), np.array(leqs), np.array(silent))
    start_s = np.array(windows) * timing.window_s
    for outage in source.outages:
        by_gateway = outage.target == "gateway"
        sensors = (
            city.members[city.gateway_index[outage.id]] if by_gateway else [city.sensor_index[outage.id]]
        )
        run.silent[np.ix_((start_s >= outage.start_s) & (start_s < outage.end_s), sensors)] = True
    return run


def load(name: str, cache: Path) -> Run:
    """`name` is [varied-]SCENARIO:SEED[:GATEWAYS[:MINUTES]], or FOLDER@WINDOW_S for a recording."""
    path = cache / (Path(name).name + ".pickle")
    if not path.exists():
        if "@" in name:
            folder, window_s = name.split("@")
            run = reduce(Recording.open(Path(folder)), Timing(int(window_s), int(window_s)))
        else:
            scenario, *numbers = name.split(":")
            settings = dict(zip(("seed", "gateways", "minutes"), map(int, numbers), strict=False))
            builder = varied.build if scenario.startswith("varied-") else build
            run = reduce(builder(scenario.removeprefix("varied-"), **settings), Timing())
        cache.mkdir(parents=True, exist_ok=True)
        draft = path.with_suffix(f".{os.getpid()}.tmp")  # others may be reading the cache
        draft.write_bytes(pickle.dumps(run))
        draft.replace(path)
    return pickle.loads(path.read_bytes())
