"""Scores `vicinal air` at reference stations that it was not given, and the drift flag on injected steps.

Each FOLDER is a recording whose stations have the role `evidence`.
"""

import itertools
from pathlib import Path

import numpy as np
import typer
from scipy.spatial.distance import cdist

from vicinal.core.quantities.kinds import Kind
from vicinal.quality.air import AirTable
from vicinal.quality.correction import Stations
from vicinal.quality.days import HOURS, Day, Network
from vicinal.quality.devices import DRIFTING
from vicinal.quality.drift import DriftCheck
from vicinal.quality.neighbours import SAME_SPOT_M
from vicinal.quality.source import Recorded

DRAWS = 20


def main(folders: list[Path], teachers: int = 3, seed: int = 0) -> None:
    for folder in folders:
        source = Recorded(folder)
        days = list(source.days(None))
        print(f"{folder.name}:")
        score_air(source.network, days, teachers, np.random.default_rng(seed))
        score_drift(source.network, days)


def score_air(network: Network, days: list[Day], teachers: int, rng: np.random.Generator) -> None:
    pm25 = network.kind == Kind.PM25
    stations, sensors = (np.flatnonzero(pm25 & each) for each in (network.is_evidence, ~network.is_evidence))
    apart_m = cdist(network.xyz_m(sensors), network.xyz_m(stations))
    beside = np.where(apart_m.min(axis=1) <= SAME_SPOT_M, stations[apart_m.argmin(axis=1)], -1)
    hours, first_s, found = np.concatenate([day.mean for day in days]), days[0].start_s, []
    choices = list(itertools.combinations(np.unique(beside[beside >= 0]).tolist(), teachers))
    for chosen in rng.permutation(choices)[:DRAWS]:
        air = AirTable(Stations.of(network, np.isin(np.arange(len(network)), chosen)), {}, ())
        untaught = cdist(network.xyz_m(sensors), network.xyz_m(chosen)).min(axis=1) > SAME_SPOT_M
        truth_of = np.full(len(network), -1)
        truth_of[sensors[untaught]] = beside[untaught]
        for table in map(air.day, days):
            station = truth_of[network.rows_of(Kind.PM25, table["sensor_id"])]
            hour = (table["time"].to_numpy().astype(int) - first_s) // 3600
            rows = [table[name].to_numpy() for name in ("reading", "air_mean", "air_lo", "air_hi")]
            found.append(np.array([hours[hour, station].clip(0), *rows])[:, station >= 0])
    found = np.hstack(found)
    truth, read, value, low, high = found[:, ~np.isnan(found).any(axis=0)]
    inside = (low <= truth) & (truth <= high)
    score = high - low + 40 * ((low - truth).clip(0) + (truth - high).clip(0))
    raw, corrected = (np.sqrt(np.mean((each - truth) ** 2)) for each in (read, value))
    worst = [inside[each >= np.quantile(each, 0.9)].mean() for each in (read, truth)]
    print(
        f"  {len(truth):,} hours; RMSE {raw:.1f} as read, {corrected:.2f} corrected; score {score.mean():.1f}"
    )
    print(f"  held {inside.mean():.1%}; worst tenth, {worst[0]:.1%} by reading, {worst[1]:.1%} by station")


def score_drift(network: Network, days: list[Day]) -> None:
    rows = np.flatnonzero((network.kind == Kind.PM25) & ~network.is_evidence)
    readings = np.array([day.mean[:, rows] for day in days])

    def reasons(values: np.ndarray) -> np.ndarray:
        """(days, sensors)"""
        check = DriftCheck(network.kinds[Kind.PM25], network.xyz_m(rows))
        return np.array([check.add(day, day) or check.result().reason for day in values])

    real = reasons(readings)
    flagged = np.isin(real, DRIFTING)
    untold = np.mean(real[30:] == "unlike_neighbours")
    print(
        f"  as recorded: {flagged[30:].mean():.1%} of sensors' days flagged, {untold:.1%} too unlike to tell"
    )
    for gain in (0.7, 1.3, 0.85, 1.15):
        waits = []
        for day, sensor in itertools.product((90, 150), range(len(rows))):
            heard = np.count_nonzero(~np.isnan(readings[day : day + 30, :, sensor])) > 0.7 * 30 * HOURS
            if heard and not flagged[day - 1 : day + 30, sensor].any():
                stepped = readings[day - 70 : day + 30].copy()
                stepped[70:, :, sensor] *= gain
                hits = np.flatnonzero(np.isin(reasons(stepped)[70:, sensor], DRIFTING))
                waits.append(hits[0] + 1 if len(hits) else np.nan)
        print(
            f"  gain {gain}: {np.isfinite(waits).sum()}/{len(waits)} found, in {np.nanmedian(waits):.0f} days"
        )


if __name__ == "__main__":
    typer.run(main)
