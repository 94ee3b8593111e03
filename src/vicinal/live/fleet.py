"""A mixed fleet for a synthetic city: evidence, slow sensors, means over periods, and humidity terms."""

from collections.abc import Collection
from dataclasses import replace

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import HUMIDITY, Kind
from vicinal.core.sensors.city import City
from vicinal.core.sensors.traits import ReadingType, SensorRole, Traits, mean_periods_s
from vicinal.core.settings.configuration import SensorCalibration
from vicinal.core.timing import HOUR_S, Timing
from vicinal.site.plan import Contents

GAIN, OFFSET, HUMIDITY_GAIN = 0.524, 5.75, -0.0862
"""The US EPA's correction of PurpleAir's PM2.5. Every device that has a hygrometer gets it."""
EVIDENCE_SHARE, SLOW_SHARE, CORRECTED_SHARE = 0.1, 0.1, 0.2
SLOW_WINDOWS = 2, 3, 12
GATEWAYS_FOR_EACH_WITH_MEANS = 5
MEAN_S_MIN = 60


def mixed(city: City, seed: int, timing: Timing, dark: Collection[str]) -> Contents:
    """Only the first district has slow members, so that the others can be exact. No mean is `dark`."""
    rng, size = np.random.default_rng([seed, 2]), len(city)
    evidence = rng.random(size) < EVIDENCE_SHARE
    slow = rng.random(size) < np.where(
        evidence, 0.5, SLOW_SHARE * (city.district == 0) * (city.kind != Kind.NOISE)
    )
    periods_s = rng.choice(SLOW_WINDOWS, size) * timing.window_s * slow
    traits = [Traits(int(p), role=SensorRole(e)) for p, e in zip(periods_s, evidence.tolist(), strict=True)]
    corrected = (city.kind == Kind.PM25) & (rng.random(size) < CORRECTED_SHARE)

    living = [own for name, own in zip(city.gateway_ids, city.members, strict=True) if name not in dark]
    for number, members in enumerate(living[::GATEWAYS_FOR_EACH_WITH_MEANS]):
        smoke, noise = (members[city.kind[members] == kind][-1] for kind in (Kind.PM25, Kind.NOISE))
        traits[smoke] = Traits(_short_mean_s(timing), ReadingType.MEAN_START, SensorRole(number > 0))
        traits[noise], corrected[smoke] = (
            Traits(HOUR_S, ReadingType.MEAN_END, SensorRole.EVIDENCE),
            number % 2,
        )

    city = replace(city, traits=np.array([each.packed() for each in traits], np.uint32))
    city = city.take(np.concatenate([np.arange(size), np.flatnonzero(corrected)]))
    city.kind[size:] = HUMIDITY
    terms = Kind.PM25.value, 0.0, GAIN, OFFSET, 0.0, HUMIDITY_GAIN
    return Contents(
        city, calibrations=tuple(SensorCalibration(n, *terms) for n in sorted(city.sensor_ids[size:]))
    )


def _short_mean_s(timing: Timing) -> int:
    for period_s in range(timing.window_s, HOUR_S, timing.window_s):
        if period_s >= MEAN_S_MIN and HOUR_S % period_s == 0:
            return period_s
    raise InputError(f"a mixed fleet needs a window that divides an hour, which {timing.window_s} s does not")


def humidity(keys: Ints, times_s: Ints) -> Floats:
    """(sensors, times), in percent."""
    return np.asarray(np.round(60 + 20 * np.sin(times_s / 600) + (keys % 100)[:, None] / 10, 1))


def uncorrected(city: City, truth: Floats) -> Floats:
    """What the devices read of the true values."""
    wet, sent = np.flatnonzero(city.kind == HUMIDITY), truth.astype(np.float64)
    smoke = [city.key_index[name, Kind.PM25] for name in city.names(wet)]
    sent[smoke] = (sent[smoke] - OFFSET - HUMIDITY_GAIN * sent[wet]) / GAIN
    return sent


def as_sampled(city: City, keys: Ints, times_s: Ints, truth: Floats) -> Floats:
    """What the devices send of the true values: uncorrected, and NaN where they take no sample."""
    sent, period_s = uncorrected(city, truth), city.period_s.clip(1)[:, None]
    due = (times_s + (keys % HOUR_S).astype(np.int64)[:, None]) % period_s == 0
    return np.where(due & (mean_periods_s(city.traits) == 0)[:, None], sent, np.nan).astype(np.float32)
