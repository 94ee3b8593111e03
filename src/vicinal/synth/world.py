"""What every sensor of a synthetic city reads, at any second."""

import cmath
import zlib
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.quantities.kinds import Kind, Kinds
from vicinal.core.sensors.city import City
from vicinal.core.timing import DAY_S
from vicinal.synth.noise import Hashes, key_of, lattice, mix, normal, smooth_step, uniform, wander
from vicinal.synth.patterns import Air, Eddy, Points, bursts, eddies, puffs
from vicinal.synth.streets import main_road_distance_m, to_metres
from vicinal.synth.weather import Fault, Front, Release, Spell

KNOT_S = 5  # the air is evaluated this often, and interpolated between
BLOCK_READINGS = 100_000

_HEAT = (
    Eddy(9000, 7000, 0.5),
    Eddy(2800, 1900, 0.3),
    Eddy(900, 620, 0.22),
    Eddy(280, 210, 0.15),
    Eddy(90, 70, 0.08),
)
_CLOUD = Eddy(1500, 900, 0.9), Eddy(500, 400, 0.4)
_HAZE = Eddy(8000, 6000, 0.25), Eddy(2400, 1700, 0.15), Eddy(750, 540, 0.1), Eddy(230, 170, 0.07)
_TRAFFIC = Eddy(3000, 1500, 1.1), Eddy(800, 330, 1.0), Eddy(220, 80, 1.0)


class Spots(NamedTuple):
    """Some sensors of one kind. All but `keys` are shaped (sensors, 1)."""

    keys: Hashes
    where: Points
    road: Floats  # 1 on a main road, falling to 0 away from it

    def trait(self, name: str) -> Floats:
        """A standard normal that each sensor keeps for life."""
        return normal(mix(self.keys, key_of(name)))[:, None].astype(np.float64)

    def own(self, time_s: Floats, *parts: tuple[float, float]) -> Floats:
        """Each sensor's own fluctuation, from (time scale, deviation) parts. A scale of 0 is white."""
        total = np.zeros((len(self.keys), len(time_s)))
        for scale_s, deviation in parts:
            keys = mix(self.keys, key_of("own", float(scale_s)))
            white = scale_s == 0
            total += deviation * (
                normal(mix(keys[:, None], time_s.astype(np.int64)))
                if white
                else wander(keys, time_s, scale_s)
            )
        return total


def prevailing_air(seed: int) -> Air:
    rng = np.random.default_rng(key_of(seed, "air"))
    wind = cmath.rect(rng.uniform(1.2, 3.5), rng.uniform(0, 2 * np.pi))
    return Air(key_of(seed), wind, rng.uniform(0.8, 1.25), rng.uniform(1.1, 1.7), rng.uniform(0.8, 1.25))


class World:
    """A reading depends only on the seed, the events, the time, and the sensor's id, kind and position."""

    def __init__(
        self,
        city: City,
        seed: int = 0,
        front: Front | None = None,
        sources: Sequence[Release | Spell] = (),
        faults: Sequence[Fault] = (),
    ) -> None:
        self.city = city
        self.air = prevailing_air(seed)
        self.front, self.sources, self.faults = front, sources, faults
        names = np.fromiter((zlib.crc32(name.encode()) for name in city.sensor_ids), np.uint32, len(city))
        self.keys = mix(self.air.key, names)
        self.xy_m = to_metres(city.lat, city.lon)

    def readings(self, sensors: Ints, start_s: int, seconds: int) -> Floats:
        """(len(sensors), seconds) float32: one reading a second from `start_s`."""
        sensors = np.asarray(sensors, np.intp)
        time_s = np.arange(start_s, start_s + seconds, dtype=np.float64)
        values = np.empty((len(sensors), seconds), np.float32)
        if not values.size:
            return values
        step = max(1, BLOCK_READINGS // max(seconds, 2 * KNOT_S))
        for kind in Kind:
            rows = np.flatnonzero(self.city.kind[sensors] == kind)
            for first in range(0, len(rows), step):
                block = rows[first : first + step]
                xy_m = self.xy_m[sensors[block]]
                road = np.exp(-main_road_distance_m(xy_m) / 45)[:, None]
                spots = Spots(self.keys[sensors[block]], xy_m[:, :1] + 1j * xy_m[:, 1:], road)
                values[block] = np.clip(self.sense(kind, spots, time_s), *Kinds().of(kind))
        for fault in self.faults:
            self._misread(fault, values, np.flatnonzero(sensors == fault.sensor), time_s)
        return values

    def sense(self, kind: Kind, spots: Spots, time_s: Floats) -> Floats:
        """(sensors, times), at the resolution that the instruments report."""
        knots_s = KNOT_S * np.arange(time_s[0] // KNOT_S, time_s[-1] // KNOT_S + 2)
        before = ((time_s - knots_s[0]) // KNOT_S).astype(np.intp)
        share = time_s % KNOT_S / KNOT_S
        slow = (self._temperature, self._pm25, self._noise)[kind](spots, knots_s)
        for source in self.sources:
            if source.kind == kind:
                slow += source.amount(self.air, spots.where, knots_s)
        value: Floats = slow[:, before] * (1 - share) + slow[:, before + 1] * share
        bias, gain = spots.trait("bias"), spots.trait("gain")
        if kind == Kind.TEMPERATURE:
            value += 0.4 * bias + 0.03 * gain * (value - 20) + spots.own(time_s, (0, 0.02), (9, 0.05))
            return np.asarray(np.round(value, 2))
        if kind == Kind.PM25:
            value *= np.exp(0.15 * gain + spots.own(time_s, (6, 0.05)) * (1 + spots.road))
            return np.asarray(np.round(value + 0.8 * bias + spots.own(time_s, (0, 0.35)), 1))
        value += spots.own(time_s, (0, 0.6), (4, 1.5)) * (1 + 0.5 * spots.road)
        value = 10 * np.log10(10 ** (value / 10) + bursts(self.air.key, spots.where, time_s))
        return np.asarray(np.round(value + bias + 0.02 * gain * (value - 55), 1))

    def _temperature(self, spots: Spots, time_s: Floats) -> Floats:
        """The day's cycle, heat islands, eddies, and sunshine between clouds on exposed housings."""
        sun = np.maximum(np.cos(2 * np.pi * (time_s / DAY_S - 0.52)), 0) * np.exp(0.5 * spots.trait("sun"))

        def weather(air: Air) -> Floats:
            clear = smooth_step(0.6 + 0.5 * eddies("cloud", air, _CLOUD, spots.where, time_s))
            return np.asarray(eddies("heat", air, _HEAT, spots.where, time_s) + 0.6 * sun * clear)

        terrain = self._terrain("heat", spots)
        day = 20 + (4.5 - 0.4 * terrain) * np.cos(2 * np.pi * (time_s / DAY_S - 0.63))
        value = day + 0.8 * terrain + 0.4 * spots.road + spots.own(time_s, (70, 0.05), (9000, 0.1))
        return np.asarray(value + self._across_front(spots, time_s, weather, lambda front: front.warming_c))

    def _pm25(self, spots: Spots, time_s: Floats) -> Floats:
        """Log-normal haze, raised by traffic beside main roads, with puffs of smoke on top."""
        log_haze = self._across_front(
            spots,
            time_s,
            lambda air: eddies("haze", air, _HAZE, spots.where, time_s),
            lambda front: float(np.log(front.smoke_factor)),
        )
        log_haze += 0.2 * self._terrain("haze", spots) + spots.own(time_s, (50, 0.04), (9000, 0.04))
        smoke = self._across_front(spots, time_s, lambda air: puffs(air, spots.where, time_s), lambda _: 0)
        return np.asarray(9 * np.exp(log_haze) * (1 + (0.2 + 0.5 * spots.road) * _rush(time_s)) + smoke)

    def _noise(self, spots: Spots, time_s: Floats) -> Floats:
        """The hum of traffic, which does not ride the wind, and pulses with the lights on main roads."""
        value = 45 + 13 * spots.road + 2.5 * self._terrain("hum", spots) + 8 * _rush(time_s)
        value += eddies("traffic", Air(self.air.key, 0j, stretch=1), _TRAFFIC, spots.where, time_s)
        wave = lattice(key_of(self.air.key, "lights"), spots.where.real / 900, spots.where.imag / 900)
        value += 1.5 * spots.road * np.sin(2 * np.pi * (time_s % 90 / 90 + 0.5 * wave))
        if self.front:
            value += self.front.louder_db * self.front.passed(spots.where, time_s) * (1 - 0.6 * spots.road)
        return np.asarray(value + spots.own(time_s, (30, 0.8), (9000, 0.4)))

    def _terrain(self, name: str, spots: Spots) -> Floats:
        """A fixed map with a variance near 1."""
        east, north = spots.where.real, spots.where.imag
        wide, fine = (lattice(key_of(self.air.key, name, m), east / m, north / m) for m in (2700, 450))
        return np.asarray(0.85 * wide + 0.5 * fine, np.float64)

    def _across_front(
        self, spots: Spots, time_s: Floats, field: Callable[[Air], Floats], step: Callable[[Front], float]
    ) -> Floats:
        """`field` of the air ahead of the front, blending into `field` of the air behind it plus `step`."""
        if self.front is None or not (passed := self.front.passed(spots.where, time_s)).any():
            return field(self.air)
        ahead = 0 if (passed == 1).all() else (1 - passed) * field(self.air)
        return np.asarray(ahead + passed * (field(self.front.behind) + step(self.front)))

    def _misread(self, fault: Fault, values: Floats, rows: Ints, time_s: Floats) -> None:
        if not len(rows):
            return
        during = (fault.start_s <= time_s) & (time_s < fault.end_s)
        if fault.stuck_at is not None:
            values[rows] = np.where(during, fault.stuck_at, values[rows])
            return
        draw = uniform(mix(key_of(self.air.key, "spike", fault.sensor), (time_s // 3).astype(np.int64)))
        spiked = values[rows] + np.round(fault.spike * (0.3 + 7 * draw), 1) * (during & (draw < 0.1))
        values[rows] = np.clip(spiked, *Kinds().of(int(self.city.kind[fault.sensor])))


def _rush(time_s: Floats) -> Floats:
    """Traffic from about 0 at night to 1 in the morning and evening peaks."""
    turn = 2 * np.pi * time_s / DAY_S
    return np.asarray(0.55 - 0.35 * np.cos(turn - 0.4) - 0.22 * np.cos(2 * turn - 0.9))
