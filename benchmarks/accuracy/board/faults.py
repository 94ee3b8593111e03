"""Faults of sensors that can raise a false warning, or hold back a real alert, in a town of 36 gateways."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from benchmarks.accuracy.stories.plots import QUICK
from benchmarks.accuracy.stories.town import Town
from vicinal.alerts.state import LEVELS, decode
from vicinal.replay.run import Replay

WINDOWS, FROM_S = 240, 600
WARNING, ALERT = 1, 2


def _wrong_scale(town: Town) -> None:
    """Four adjacent gateways send ten times their dust."""
    town.truth[town.patch(4)] *= np.where(town.time_s < FROM_S, 1, 10)


def _sun(town: Town) -> None:
    """The air is near 33 °C, and within ten minutes a third of the thermometers read 4 to 10 °C more."""
    sunlit = town.scattered(len(town.truth) // 3)
    town.truth += 33 - town.truth.mean()
    risen = ((town.time_s - FROM_S) / 600).clip(0, 1)
    town.truth[sunlit] += np.outer(town.rng.uniform(4, 10, sunlit.sum()), risen)


def _smoke(town: Town) -> None:
    town.truth += 70 * ((town.time_s - FROM_S) / 600).clip(0, 1)


def _clogged(town: Town) -> None:
    """Smoke comes, and a third of the sensors stay near their floor."""
    _smoke(town)
    clogged = town.scattered(len(town.truth) // 3)
    town.truth[clogged] = town.rng.uniform(0.4, 0.9, town.truth[clogged].shape)


class Fault(NamedTuple):
    figure: str
    kind: str
    change: Callable[[Town], None]
    hazard: Callable[[Town], None] | None = None
    """The same air with sound sensors, if it is over."""


FAULTS = {
    "scale": Fault("Minutes of false warning, of 30: gateways on the wrong scale", "pm25", _wrong_scale),
    "sun": Fault("Minutes of false warning, of 30: thermometers in the sun", "temperature", _sun),
    "clogged": Fault("Minutes by which clogged sensors delay an alert", "pm25", _clogged, _smoke),
}


def minutes_lost(name: str, seed: int) -> float:
    """In which some district has a false warning or alert, or by which districts' alerts come later."""
    fault = FAULTS[name]
    found = _levels(fault.kind, fault.change, seed)
    if fault.hazard is None:
        return float((found >= WARNING).any(axis=1).sum()) * QUICK.window_s / 60
    late = (_levels(fault.kind, fault.hazard, seed) == ALERT).sum(axis=0) - (found == ALERT).sum(axis=0)
    return float(late.mean()) * QUICK.window_s / 60


def _levels(kind: str, change: Callable[[Town], None], seed: int) -> np.ndarray:
    """(windows, districts): the highest level under any rule."""
    town = Town(np.random.default_rng(seed), kind, 6, 12, QUICK, WINDOWS)
    change(town)
    districts = list(town.city.district_ids)
    found = np.zeros((WINDOWS, len(districts)), int)
    for row, block in zip(found, (each.block for each in Replay(town, QUICK) if each.frame), strict=True):
        for track in decode(block.summary.alerts).tracks:
            place = districts.index(track.district)
            row[place] = max(row[place], LEVELS.index(track.level))
    return found
