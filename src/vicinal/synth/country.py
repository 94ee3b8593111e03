"""A synthetic national network of low-cost devices, which send slowly and each on its own clock."""

from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kind
from vicinal.core.sensors.city import City
from vicinal.core.sensors.grouping import grouped
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.timing import DAY_S, HOUR_S, Timing
from vicinal.recording.periods import Outage, Phase
from vicinal.recording.rows import Readings
from vicinal.recording.slots import by_window
from vicinal.recording.source import Frame, window_range
from vicinal.synth.city import numbered_names
from vicinal.synth.country_map import draw_map
from vicinal.synth.noise import key_of, lattice, mix, normal, uniform
from vicinal.synth.scenarios import DARK_FROM, DARK_UNTIL, span_s
from vicinal.synth.streets import to_degrees

NAME, MINUTES = "national", 60
KINDS = Kind.TEMPERATURE, Kind.PM25
DEVICES_MIN, DEVICES_MAX = 10, 1_000_000
MEAN_PERIOD_S, MEAN_SAMPLES = 300, 5
BATCH_READINGS = 500_000
SPELLS_S = 600, 2 * HOUR_S, DAY_S
"""Each device goes offline for spells of one of these lengths."""
HIGH_SHARE, HIGH_GAIN = 0.03, 1.8
"""So many dust sensors read so many times too high."""
_WARMTH = (250e3, 60_000, 2.5), (30e3, 9000, 0.7), (2500, 1500, 0.15)
_LOG_DUST = (180e3, 40_000, 0.45), (20e3, 10_000, 0.2), (2000, 1300, 0.12)
"""Patterns of the weather: their size in metres, life in seconds, and standard deviation."""


@dataclass(frozen=True)
class Network:
    """What a country's devices are like. Each measures temperature and PM2.5."""

    devices: int = 3000
    size_m: tuple[float, float] = (600e3, 800e3)
    rural: float = 0.2
    """The share that stands outside the towns."""
    periods_s: tuple[int, ...] = (60, 60, 145, 145, 300)
    """Each sends with one of these periods."""
    offset_c: float = 0.7
    log_gain: float = 0.2
    """The scales of thermometers' own offsets, and of dust sensors' own gains."""
    tail: float = 30.0
    """The degrees of freedom of both, which follow Student's t."""
    never_heard: float = 0.02
    offline: float = 0.04
    """The share that is offline at any time."""
    means: float = 0.0
    """The share that sends means of `MEAN_PERIOD_S` in place of samples."""
    cut_off: float = 0.0
    """The share, all adjacent, that a power cut silences."""
    hubs: bool = False
    """Whether the devices have no gateways."""


class Country:
    """A source whose readings lie in [start_s, end_s), though `sent` answers for any time.

    The city lists every device's thermometer, and then every device's dust sensor.
    """

    def __init__(
        self, network: Network, minutes: float = MINUTES, seed: int = 0, start_s: int | None = None
    ) -> None:
        if not DEVICES_MIN <= (count := network.devices) <= DEVICES_MAX:
            raise InputError(
                f"a synthetic country has {DEVICES_MIN} to {DEVICES_MAX:,} devices, not {count:,}"
            )
        self.network, self._key = network, key_of(seed, "country")
        self.start_s, self.end_s = span_s(minutes, seed, start_s)
        rng = np.random.default_rng(self._key)
        self._map = draw_map(count, network.size_m, network.rural, rng)
        self._keys = mix(self._key, np.arange(count))
        self._is_mean = rng.random(count) < network.means
        self._period_s = np.where(self._is_mean, MEAN_PERIOD_S, rng.choice(network.periods_s, count))
        self._phase_s = np.where(self._is_mean, 0, rng.uniform(0, self._period_s).round(3))
        self._offset_c = network.offset_c * rng.standard_t(network.tail, count)
        self._gain = np.exp(network.log_gain * rng.standard_t(network.tail, count).clip(-8, 8))
        self._gain[rng.random(count) < HIGH_SHARE] *= HIGH_GAIN
        self._spell_s = rng.choice(SPELLS_S, count)
        self.never_heard: Bools = rng.random(count) < network.never_heard
        """For each device."""
        self.city = self._listed()
        distance_m = np.hypot(*(self._map.xy_m - self._map.xy_m[rng.integers(count)]).T)
        dark = self.city.names(np.argsort(distance_m)[: round(network.cut_off * count)])
        cut_s = [round(self.start_s + at * (self.end_s - self.start_s)) for at in (DARK_FROM, DARK_UNTIL)]
        self.outages = [Outage("sensor", name, cut_s[0], cut_s[1], False) for name in dark]
        self.phases = [Phase("outage", *cut_s)] if dark else []

    def values(self, devices: Ints, time_s: Floats) -> Floats:
        """(len(KINDS), n) float32: what each of these devices reads at its own time."""
        east, north = self._map.xy_m[devices].T

        def weather(name: str, patterns: tuple[tuple[float, float, float], ...]) -> Floats:
            return sum(
                (
                    sd * lattice(key_of(self._key, name, m), east / m, north / m, time_s / life_s)
                    for m, life_s, sd in patterns
                ),
                np.zeros(len(devices)),
            )

        keys, urban = mix(self._keys[devices], time_s.astype(np.int64)), self._map.urban[devices]
        day = np.cos(2 * np.pi * (time_s / DAY_S - 0.6))
        warmth = 14 + (4 - urban) * day + urban + weather("warmth", _WARMTH)
        dust = 10 * (1 + 0.4 * urban) * np.exp(weather("dust", _LOG_DUST) + 0.08 * normal(mix(keys, 1)))
        read = warmth + self._offset_c[devices] + 0.08 * normal(keys), dust * self._gain[devices]
        return np.round(read, 1).astype(np.float32)

    def sent(self, start_s: int, end_s: int) -> tuple[Readings, Bools]:
        """The readings that were taken in [start_s, end_s), by their stamps, and which of them are lost.

        A mean is stamped at the start of its period.
        """
        first, end = (np.ceil((at_s - self._phase_s) / self._period_s) for at_s in (start_s, end_s))
        counts = (end - first).astype(np.int64)
        devices = np.repeat(np.arange(len(counts)), counts)
        number = first[devices] + np.arange(len(devices)) - (counts.cumsum() - counts)[devices]
        time_s = self._phase_s[devices] + number * self._period_s[devices]
        order = np.argsort(time_s, kind="stable")
        devices, time_s = devices[order], time_s[order]
        values = self.values(devices, time_s)
        if (means := self._is_mean[devices]).any():
            moments_s = (np.arange(MEAN_SAMPLES) + 0.5) * MEAN_PERIOD_S / MEAN_SAMPLES
            samples = [self.values(devices[means], time_s[means] + each) for each in moments_s]
            values[:, means] = np.mean(samples, axis=0).round(2)
        sensors = devices[:, None] + self.network.devices * np.arange(len(KINDS))
        time_us = np.rint(1000 * time_s).astype(np.int64) * 1000
        lost = self._offline(devices, time_s).repeat(len(KINDS))
        return Readings(time_us.repeat(len(KINDS)), sensors.ravel(), values.T.ravel()), lost

    def batches(self) -> Iterator[tuple[Readings, Readings]]:
        """All the readings in order, each batch with those of them that are lost."""
        step_s = max(int(BATCH_READINGS / (len(KINDS) / self._period_s).sum()), 1)
        for start_s in range(self.start_s, self.end_s, step_s):
            rows, lost = self.sent(start_s, min(start_s + step_s, self.end_s))
            yield rows, Readings(rows.time_us[lost], rows.sensor[lost], rows.value[lost])

    def windows(self, timing: Timing) -> Iterator[Frame]:
        """Every window in order, as a recording of it would give them."""
        windows, batches = window_range(self, timing), list(self.batches())
        truths, drops = (
            by_window(map(self._filed, part), len(self.city), windows, timing)
            for part in zip(*batches, strict=True)
        )
        for window, truth, dropped in zip(windows, truths, drops, strict=True):
            yield Frame(window, truth, ~np.isnan(dropped))

    def _filed(self, rows: Readings) -> Readings:
        """A mean counts in the last second of its period."""
        is_mean = self._is_mean[rows.sensor % self.network.devices]
        return rows._replace(time_us=rows.time_us + np.where(is_mean, (MEAN_PERIOD_S - 1) * 1_000_000, 0))

    def _offline(self, devices: Ints, time_s: Floats) -> Bools:
        keys = mix(self._keys[devices], key_of("offline"))
        spell = (time_s / self._spell_s[devices] + uniform(keys)).astype(np.int64)
        return np.asarray(self.never_heard[devices] | (uniform(mix(keys, spell)) < self.network.offline))

    def _listed(self) -> City:
        count, each = self.network.devices, len(KINDS)
        names = ("dev", np.arange(count)), ("g", self._map.gateway), ("county", self._map.county)
        ids, gateways, counties = (numbered_names(*pair) * each for pair in names)
        lat, lon = np.tile(to_degrees(self._map.xy_m), each)
        traits = [
            Traits(period_s, ReadingType.MEAN_START if is_mean else ReadingType.SAMPLE).packed()
            for period_s, is_mean in zip(self._period_s.tolist(), self._is_mean.tolist(), strict=True)
        ]
        gateways = [""] * len(ids) if self.network.hubs else gateways
        city = grouped(City.from_columns(ids, gateways, counties, np.repeat(KINDS, count), lat, lon))
        return replace(city, traits=np.array(traits * each, np.uint32))
