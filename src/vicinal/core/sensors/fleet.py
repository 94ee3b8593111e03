"""Checks that what a sensor list states about its sensors fits together, and fits the site's windows."""

from collections.abc import Iterable
from contextlib import suppress

import numpy as np

from vicinal.core import levels
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import HUMIDITY
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import mean_periods_s
from vicinal.core.settings.configuration import SensorCalibration
from vicinal.core.timing import HOUR_S, Timing

LEVEL = 2
WINDOWS_S = 10, 15, 20, 30, 60, 120, 180, 300, 600
"""Those that `init` may propose. Longer ones would delay alerts."""
SHARE_IN_A_WINDOW = 0.9


def check_fleet(city: City, calibrations: Iterable[SensorCalibration], timing: Timing, level: int) -> None:
    if city.traits.any():
        levels.require(level, LEVEL, "stating a sensor's role, reading_period_s or reading_type")
        check_means(city, timing)
    if corrected := {(each.sensor, each.kind) for each in calibrations if each.humidity_gain}:
        levels.require(level, LEVEL, "correcting for humidity")
        _check_hygrometers(city, corrected)


def timing_for(city: City) -> Timing | None:
    """The shortest window in which most sensors read, as one period. None unless most state their periods."""
    stated_s = city.period_s[city.period_s > 0]
    if 2 * len(stated_s) <= len(city):
        return None
    usual_s = min(np.quantile(stated_s, SHARE_IN_A_WINDOW, method="lower"), WINDOWS_S[-1])
    longest = next(at for at, window_s in enumerate(WINDOWS_S) if window_s >= usual_s)
    for window_s in WINDOWS_S[longest::-1] if usual_s >= WINDOWS_S[0] else ():
        with suppress(InputError):
            check_means(city, timing := Timing(window_s, window_s))
            return timing
    return None


def check_means(city: City, timing: Timing) -> None:
    """A mean must be a whole part of a window, or whole windows that are a whole part of an hour."""
    stated_s, firsts = np.unique(mean_periods_s(city.traits), return_index=True)
    for period_s, sensor in zip(stated_s.tolist(), city.names(firsts), strict=True):
        within = period_s <= timing.window_s
        part_s, whole_s = (timing.period_s, timing.window_s) if within else (timing.window_s, HOUR_S)
        if period_s and (period_s % part_s or whole_s % period_s):
            part, whole = ("the site's period", "its window") if within else ("the site's window", "an hour")
            raise InputError(
                f"sensor {sensor!r} gives means of {period_s:,} s, but their period must be a multiple of "
                f"{part} ({part_s:,} s) and divide {whole} ({whole_s:,} s)"
            )


def _check_hygrometers(city: City, corrected: set[tuple[str, int]]) -> None:
    """A reading and its humidity must come in one report, and to one cell."""
    columns = city.gateway, city.district, mean_periods_s(city.traits)
    for sensor, kind in sorted(corrected):
        own, other = city.key_index[sensor, kind], city.key_index.get((sensor, HUMIDITY))
        if other is None:
            raise InputError(
                f"sensor {sensor!r} is corrected for humidity, so list it with the kind humidity too"
            )
        if any(column[own] != column[other] for column in columns):
            raise InputError(
                f"sensor {sensor!r} is corrected for humidity, so its humidity needs the same gateway and "
                "district; and if either is a mean, both must be, with one reading_period_s"
            )
