"""What the screen remembers of each sensor. All of it follows from committed blocks."""

import zlib
from dataclasses import dataclass
from functools import lru_cache
from hashlib import blake2b

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.kinds import CODES, Kinds
from vicinal.core.sensors.city import EARTH_RADIUS_M
from vicinal.core.settings.layout import Layout
from vicinal.estimator.snapshot import MOVED_M
from vicinal.results.block import Cause, Standing
from vicinal.results.columns import Column, pack, unpack
from vicinal.screening.buddy import KNEES
from vicinal.screening.persistence import HABIT_AT_FIRST, next_habit

NEVER = -(1 << 48)
STEP_RATE, PEAK_RATE = np.float32(0.1), np.float32(0.03)
SLOWING_MAX = 3
"""A gap between readings that is more than this many times the one before was an outage."""
WAIT_FADING, FIRST_ARRIVALS = np.float32(0.98), 3
"""What is left of a long wait after each arrival. Among so few arrivals, it need not have come twice."""
TOUCH = "arrived", "arrivals", "longest_wait", "second_wait"
"""The columns that a sensor keeps if it is moved."""


@dataclass
class Memory:
    """One entry for each sensor of the layout, as of the newest window in which it was heard."""

    window: Ints
    cadence: Ints
    """The windows between that one and the one before."""
    pace: Ints
    """The lesser of its last two cadences, since an outage makes one long."""
    longest: Ints
    """Its longest recent pause, which for one that sends in bursts is far more than its pace."""
    made_up: Bools
    value: Floats
    earlier: Floats
    """The value before that."""
    former: Floats
    """The higher of that and the one before it."""
    peak: Floats
    """Its highest value, fading toward the later ones."""
    floor: Floats
    """The lowest value that it has repeated while sound."""
    zeros: Floats
    """How many of its sound readings in clean air were just nothing, as a share. NaN if it has had none."""
    step: Floats
    """How far its mean usually moves from one window to the next."""
    repeats: Ints
    habit: Floats
    """How often it gave the same mean twice running, before its present run."""
    strikes: Ints
    cause: Ints
    since: Ints
    eased: Ints
    """The newest window in which a sound reading took strikes off."""
    doubt: Ints
    instead: Floats
    listed: Ints
    """The first window of which it was asked, heard or not."""
    count: Ints
    """The readings in that window."""
    scatter: Floats
    scatter_weight: Floats
    """Fading sums of its `scatter_shown`, and of one."""
    arrived: Ints
    """The window in which its newest reading reached the nodes, however old it was."""
    arrivals: Ints
    """In how many windows that has happened, up to one more than `FIRST_ARRIVALS`."""
    longest_wait: Floats
    second_wait: Floats
    """The two longest waits from one arrival to the next, in windows. They fade."""
    stated: Ints
    """The pace that the sensor list gives it, or zero. That replaces what its gaps suggest."""
    clean: Floats
    """Clean air reads less than this."""
    grows: Bools
    """Whether its readings scatter the more, the higher they are, as a concentration's do."""

    @classmethod
    def blank(cls, layout: Layout) -> "Memory":
        size, margins = len(layout.city), np.zeros(CODES, np.float32)
        grows = np.zeros(CODES, bool)
        for kind in layout.kinds:
            margins[kind.code], grows[kind.code] = kind.margin, kind.transform == "root"
        return cls(
            window=np.full(size, NEVER),
            cadence=np.zeros(size, np.int64),
            pace=np.zeros(size, np.int64),
            longest=np.zeros(size, np.int64),
            made_up=np.zeros(size, bool),
            value=np.full(size, np.nan, np.float32),
            earlier=np.full(size, np.nan, np.float32),
            former=np.full(size, np.nan, np.float32),
            peak=np.full(size, np.nan, np.float32),
            floor=np.full(size, np.nan, np.float32),
            zeros=np.full(size, np.nan, np.float32),
            step=first_steps(layout.kinds)[layout.city.kind],
            repeats=np.zeros(size, np.int32),
            habit=np.full(size, HABIT_AT_FIRST, np.float32),
            strikes=np.zeros(size, np.uint8),
            cause=np.zeros(size, np.uint8),
            since=np.zeros(size, np.int64),
            eased=np.zeros(size, np.int64),
            doubt=np.zeros(size, np.uint8),
            instead=np.full(size, np.nan, np.float32),
            listed=np.full(size, -NEVER),
            count=np.zeros(size, np.uint16),
            scatter=np.zeros(size, np.float32),
            scatter_weight=np.zeros(size, np.float32),
            arrived=np.full(size, NEVER),
            arrivals=np.zeros(size, np.uint8),
            longest_wait=np.zeros(size, np.float32),
            second_wait=np.zeros(size, np.float32),
            stated=-(-layout.city.period_s // layout.timing.window_s),
            clean=margins[layout.city.kind] / KNEES,
            grows=grows[layout.city.kind],
        )

    def observe(
        self,
        window: int,
        values: Floats,
        standing: Standing,
        made_up: Bools | bool = False,
        counts: Ints | None = None,
    ) -> None:
        """Takes any block, in any order. `values` is NaN where silent."""
        later = self.window < window
        new = later & (values == values)
        strikes, cause, since = standing.spread(len(values))
        # A silent sensor's standing is taken too, so that a replica that has just started learns of it.
        taken = new | later & ((cause > 0) | (self.cause == Cause.MUTED))
        np.copyto(self.eased, window, where=new & (strikes < self.strikes))
        for kept, now in ((self.strikes, strikes), (self.cause, cause), (self.since, since)):
            np.copyto(kept, now, where=taken)
        doubt, instead = standing.doubts(len(values))
        taken = new | later & (doubt > 0)
        self.doubt[taken], self.instead[taken] = doubt[taken], instead[taken]
        unheard = np.isnan(self.value[standing.sensor])
        self.value[standing.sensor[unheard]] = standing.last_read[unheard]
        move = np.abs(values - self.value)
        np.copyto(self.step, self.step + STEP_RATE * (move - self.step), where=new & (move == move))
        np.copyto(self.habit, next_habit(self.habit, self.repeats), where=new & (move > 0))
        np.copyto(self.repeats, (self.repeats + 1) * (move == 0), where=new)
        gap = window - self.window
        np.copyto(self.pace, np.where(self.cadence > 0, np.minimum(gap, self.cadence), gap), where=new)
        np.copyto(self.longest, np.maximum(gap, self.longest - 1), where=new & (self.window != NEVER))
        np.copyto(self.cadence, gap, where=new)
        np.copyto(self.made_up, made_up, where=new)
        if counts is not None:
            np.copyto(self.count, counts, where=new)
        self._note_extremes(values, new, cause == 0)
        np.fmax(self.value, self.earlier, out=self.former, where=new)
        np.copyto(self.earlier, self.value, where=new)
        np.copyto(self.value, values, where=new)
        np.minimum(self.listed, window, out=self.listed)
        np.copyto(self.window, window, where=new)
        self._take_stated()

    def observe_devices(self, window: int, at: Ints, values: Floats, counts: Ints, arrived: int) -> None:
        """Learns how the sensors `at` hubs scatter, and when they send. Call it before `observe`.

        The window's new readings `arrived` in that later or equal window.
        """
        at = at[(self.window[at] < window) & (counts[at] > 0)]
        shown = self.scatter_shown(at, values, counts)
        again, shown = at[shown == shown], shown[shown == shown]
        self.scatter[again] = (1 - STEP_RATE) * self.scatter[again] + shown
        self.scatter_weight[again] = (1 - STEP_RATE) * self.scatter_weight[again] + 1

        at = at[self.arrived[at] < arrived]
        # A first upload shows for how long the device keeps its readings.
        wait = arrived - np.where(self.arrivals[at] > 0, self.arrived[at], window)
        longest, second = WAIT_FADING * self.longest_wait[at], WAIT_FADING * self.second_wait[at]
        self.second_wait[at] = np.maximum(second, np.minimum(longest, wait))
        self.longest_wait[at] = np.maximum(longest, wait)
        self.arrived[at], self.arrivals[at] = arrived, np.minimum(self.arrivals[at], FIRST_ARRIVALS) + 1

    def unit(self, at: Ints, values: Floats) -> Floats:
        """What the scatter of these sensors is measured in, while they read these values."""
        return np.where(self.grows[at], np.abs(values) + np.maximum(self.clean[at], 1e-6), 1)

    def scatter_shown(self, at: Ints, values: Floats, counts: Ints) -> Floats:
        """The variance of one reading that these sensors' steps to their new values show. NaN for a first."""
        now, before = values[at], self.value[at]
        step = (now - before) / self.unit(at, np.maximum(np.abs(now), np.abs(before)))
        return np.asarray(step**2 / (1 / counts[at] + 1 / np.maximum(self.count[at], 1)))

    def last_touch(self, at: Ints) -> Ints:
        """The last window in which each of these sensors gave a sign of life."""
        return np.maximum(self.window[at], self.arrived[at])

    def usual_wait(self) -> Floats:
        """The windows that may pass between two arrivals. A wait that has come only once was an outage."""
        return np.where(self.arrivals <= FIRST_ARRIVALS, self.longest_wait, self.second_wait)

    def _note_extremes(self, values: Floats, new: Bools, sound: Bools) -> None:
        np.copyto(self.peak, np.fmax(values, self.peak + PEAK_RATE * (values - self.peak)), where=new)
        np.fmin(self.floor, values, out=self.floor, where=new & sound & (values == self.value))
        at = np.flatnonzero(new & sound & (np.abs(values) < self.clean))
        zero, share = values[at] == 0, self.zeros[at]
        self.zeros[at] = np.where(share == share, share + STEP_RATE * (zero - share), zero)

    def _take_stated(self) -> None:
        at = np.flatnonzero(self.stated)
        at = at[self.window[at] != NEVER]
        self.pace[at] = self.cadence[at] = self.longest[at] = self.stated[at]

    def between_readings(self, window: int) -> Bools:
        """The slow sensors whose next reading is not yet due."""
        is_slow = (self.pace > 1) & (self.pace < -NEVER)
        return np.asarray(is_slow & (window - self.window <= self.pace + self.pace // 4))

    def stands_for(self, window: int) -> Ints:
        """How many windows each sensor's reading in this one stands for. A first reading has only its own."""
        since_last = np.minimum(window - self.window, SLOWING_MAX * self.cadence)
        windows = np.where(self.window < window, since_last, self.pace)
        return np.where((windows > 0) & (windows < -NEVER), windows, 1)

    def newly_suspect(self, window: int, standing: Standing) -> Bools:
        """Which of the standing's sensors it is the first to call suspect."""
        at = standing.sensor
        return np.asarray((standing.cause > 0) & (self.cause[at] == 0) & (self.window[at] < window))

    def dump(self, layout: Layout) -> dict[str, Column]:
        return {
            name: pack(column)
            for name, column in (vars(self) | {"id": _ids(layout), "place": _places(layout)}).items()
            if name not in ("stated", "clean", "grows")
        }

    @classmethod
    def load(cls, layout: Layout, saved: dict[str, Column]) -> "Memory":
        """`saved` may be of another layout. A sensor that has moved keeps only `TOUCH`."""
        memory = cls.blank(layout)
        if not saved:
            return memory
        if "key" in saved:
            _, to, source = np.intersect1d(_keys(layout), unpack(saved["key"]), return_indices=True)
        else:
            _, to, source = np.intersect1d(_ids(layout), unpack(saved["id"]), return_indices=True)
            now = np.radians(_places(layout)[:, to])
            north, east = (now - np.radians(unpack(saved["place"])[:, source])) * EARTH_RADIUS_M
            stayed = np.hypot(north, east * np.cos(now[0])) <= MOVED_M
            for name in saved.keys() & TOUCH:
                getattr(memory, name)[to] = unpack(saved[name])[source]
            to, source = to[stayed], source[stayed]
        for name, column in vars(memory).items():
            if name in saved:  # Earlier releases kept less.
                column[to] = unpack(saved[name])[source]
        memory._take_stated()
        return memory


@lru_cache(maxsize=16)
def first_steps(kinds: Kinds) -> Floats:
    """(CODES,): the step that a sensor is taken to have until it has been heard."""
    steps = np.zeros(CODES, np.float32)
    for kind in kinds:
        steps[kind.code] = (kind.margin or (kind.high - kind.low) / 50) / 100
    return steps


def _places(layout: Layout) -> Floats:
    return np.array([layout.city.lat, layout.city.lon])


def _ids(layout: Layout) -> Ints:
    """A hash of each sensor's id and kind."""
    digests = (blake2b(name.encode(), digest_size=8).digest() for name in layout.city.sensor_ids)
    return np.asarray(np.frombuffer(b"".join(digests), "<u8") + layout.city.kind.astype(np.uint64))


def _keys(layout: Layout) -> Ints:
    """A hash of each sensor's id, kind and position, by which 0.2.0 saved them."""
    city = layout.city
    keys = np.fromiter(map(zlib.crc32, map(str.encode, city.sensor_ids)), np.uint64, len(city))
    for part in (city.kind, city.lat, city.lon):
        keys = keys * np.uint64(0x9E3779B97F4A7C15) + part.astype(np.float64).view(np.uint64)
    return keys
