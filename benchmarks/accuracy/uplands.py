"""Thermometers that were never heard, in countries with hills and valleys, or with heavy-tailed offsets.

python -m benchmarks.accuracy.uplands [--seed 7760000] [--runs 180]

Their errors last, so a run has only as many independent ones as it has such thermometers. They are judged
by themselves, which is stricter than the promise, and then with all the run's estimates.
"""

import argparse
import os

import numpy as np
from scipy.spatial import KDTree

from benchmarks.accuracy.cases import in_parallel
from benchmarks.accuracy.tables import show
from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.kinds import Kind
from vicinal.core.timing import Timing
from vicinal.replay.run import Replay
from vicinal.replay.scoring.verdict import COVERAGE_SLACK
from vicinal.replay.trial import score_replay
from vicinal.results.table import ResultStatus, sensor_values
from vicinal.synth.country import Country, Network

MINUTES = {10: 8, 60: 30, 300: 100}
"""By the window's length."""
CONFIDENCES = np.array([0.5, 0.8, 0.9, 0.95, 0.99])
LANDS = "hills", "valleys", "tails", "wild", "dales", "hamlets"
LAPSE_C_M = 0.0065


class Uplands(Country):
    """In `hills`, a few devices stand on slopes. In `valleys`, whole areas lie at heights of their own.

    So they do in the last two lands, where one of a few dales, or some of many hamlets, were never heard.
    """

    def __init__(self, seed: int) -> None:
        rng, land = np.random.default_rng(seed), LANDS[seed % len(LANDS)]
        network = Network(
            int(rng.choice([300, 600, 900])),
            (60e3, 80e3) if rng.random() < 0.5 else Network.size_m,
            offset_c=0.3,
            tail={"tails": 2.0, "wild": 1.2}.get(land, 10),
            never_heard=rng.choice([0.1, 0.2, 0.5]),
        )
        window_s = list(MINUTES)[seed // len(LANDS) % len(MINUTES)]
        self.timing = Timing(window_s, window_s)
        super().__init__(network, MINUTES[window_s], seed)
        xy_m, gateway = self.city.xy_m[: network.devices], self.city.gateway[: network.devices]
        waves = xy_m @ rng.normal(size=(2, 30)) / rng.choice([1e3, 5e3, 25e3]) + rng.uniform(0, 7, 30)
        relief = np.cos(waves).sum(axis=1) / np.sqrt(15)
        heights_m = {"hills": 900 * (relief - 0.8).clip(0), "valleys": 500 * np.floor(relief / 1.5)}
        self._height_m = heights_m.get(land, 0 * relief)
        if land in ("dales", "hamlets"):
            areas = int(rng.choice([4, 10, 30])) if land == "dales" else network.devices // 8
            area = KDTree(rng.choice(xy_m, areas, replace=False)).query(xy_m)[1]
            self._height_m = rng.uniform(0, 1800, areas)[area] + rng.exponential(50, len(area))
            self.never_heard = area < (1 if land == "dales" else areas * min(network.never_heard, 0.3))
        elif rng.random() < 0.3:
            self.never_heard = (rng.random(gateway.max() + 1) < min(network.never_heard, 0.3))[gateway]

    def values(self, devices: Ints, time_s: Floats) -> Floats:
        found = super().values(devices, time_s)
        found[0] = (found[0] - LAPSE_C_M * self._height_m[devices]).clip(-40, 60)
        return found


def held(seed: int) -> tuple[Floats, int, float]:
    """In the last window: the share held at each confidence, of how many, and their mean width at 0.95."""
    replay = Replay(country := Uplands(seed), country.timing, rules=())
    *_, last = (each for each in replay if each.frame)
    [layout], listed = replay.layouts, {name: at for at, name in enumerate(country.city.sensor_ids)}
    device = np.array([listed[name] for name in layout.city.sensor_ids])[layout.row_sensor]
    device %= country.network.devices
    truth = country.values(device, np.full(len(device), country.end_s - 1.0))[0]
    found = [sensor_values(layout, last.block.sensors, each) for each in CONFIDENCES]
    judged = country.never_heard[device] & (layout.row_channel == Kind.TEMPERATURE)
    judged &= found[0].status != ResultStatus.UNKNOWN
    if not judged.any():
        return np.ones(len(CONFIDENCES)), 0, np.nan
    shares = [((each.lo <= truth) & (truth <= each.hi))[judged].mean() for each in found]
    return np.array(shares), int(judged.sum()), float((found[3].hi - found[3].lo)[judged].mean())


def run_holds(seed: int) -> bool:
    country = Uplands(seed)
    report = score_replay(country, country.timing, tuple(CONFIDENCES.tolist()))
    return all(each.coverage >= each.confidence - COVERAGE_SLACK for each in report.pooled)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=7_760_000)
    parser.add_argument("--runs", type=int, default=180)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    options = parser.parse_args()
    seeds = np.arange(options.seed, options.seed + options.runs)
    runs = in_parallel(held, [(seed,) for seed in seeds.tolist()], options.jobs)
    shares, _, widths = map(np.array, zip(*runs, strict=True))
    holds, rows = (shares >= CONFIDENCES - COVERAGE_SLACK).all(axis=1), []
    for number, land in enumerate(LANDS):
        its = seeds % len(LANDS) == number
        width = np.exp(np.nanmean(np.log(widths[its])))
        rows.append([land, its.sum(), holds[its].sum(), f"{shares[its, 3].min():.1%}", f"{width:.3g}"])
    show("Never heard", ["Land", "Runs", "Hold from 0.5 to 0.99", "Least at 0.95", "Width, °C"], rows)
    print("Miss by themselves:", *(missed := seeds[~holds].tolist()))
    print("Of those, miss as runs:", *(seed for seed in missed if not run_holds(seed)))
