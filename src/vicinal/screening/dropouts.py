"""Finds sensors of one kind that have leapt to a value, and show no life there.

The buddy check would take a minute over them, or never tell them from clean air. An alert can clear in less.
So such a leap is not believed for what the rest of the town reads, which was never in the smoke. It needs a
live witness that came down too, or to be what those very sensors are likely to read in clean air.
"""

from collections.abc import Sequence

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.settings.rules import Rule
from vicinal.results.block import Cause
from vicinal.screening.buddy import DEAD, GROSS, QUORUM, BuddyCheck
from vicinal.screening.doubts import WHOLE_MIN
from vicinal.screening.memory import Memory
from vicinal.screening.persistence import repeat_chance

FALL = 2.0
"""In margins. One is enough for several sensors of a gateway at once."""
ZEROS_CHANCE, STILL_CHANCE = 0.1, 0.01
"""Neighbours that all leap to just nothing, or all leap and then stand still, must be this likely to."""
SLIP, SLIP_STEPS = 1 / 3, 4.0
"""For several that then stand still, a fall of so many margins and so many usual steps is enough."""
FLOOR_MAX_DB = 45.0
"""Few microphones' ranges begin higher, and those show their floor on any quiet night."""
UNDER_FLOOR = 0.25
"""For a site's own kind, a value is no floor if this share of the other sensors read lower."""
OVERSHOOT = 0.1
"""As such a kind comes out of a hazard, it and its witnesses may be this share of the fall from those."""
STILL_LOUD = 2 / 3
"""A microphone this share of a fall above its end is still in that noise. A lower one may hear a road."""


def before_leap(memory: Memory, sensors: Ints, values: Floats, window: int) -> Floats:
    """The higher of each one's two values before this one, since a leap may straddle two windows.

    A first repeat still has that of the value which it repeats. A late reading has NaN.
    """
    last = memory.value[sensors]
    again = (values == last) & (memory.repeats[sensors] == 0) & ~np.isin(values, DEAD)
    before = np.where(again, memory.former[sensors], np.fmax(last, memory.earlier[sensors]))
    return np.where(memory.window[sensors] < window, before, np.nan)


class Dropouts:
    """For these `sensors` of a layout. Other arrays have an entry for each of them."""

    def __init__(self, sensors: Ints, gateway: Ints, check: BuddyCheck, stops_dead: bool) -> None:
        """A kind that `stops_dead`, as rain does, may leap to its floor or to what a dead sensor reads."""
        self.sensors, self._gateway, self._check, self._stops_dead = sensors, gateway, check, stops_dead

    def find(self, memory: Memory, window: int, values: Floats, old: Bools, rules: Sequence[Rule]) -> Bools:
        """The `old` values are those of slow sensors between two readings. The `rules` are this kind's."""
        check, sensors = self._check, self.sensors
        dead, same = check.reads_dead(values), values == memory.value.take(sensors)
        if not (dead | same).any():
            return dead
        before, cause = before_leap(memory, sensors, values, window), memory.cause[sensors]
        # A suspect that comes down has more likely recovered.
        before[(cause > 0) & (values != 0)] = np.nan
        failed = (cause == Cause.SENTINEL) & (memory.since[sensors] <= window)
        failed &= np.isfinite(memory.instead[sensors])
        before[failed] = memory.instead[sensors[failed]]
        x, exact, heard = self._in_margins(values), np.isin(values, DEAD), values == values
        fall = self._in_margins(before) - x
        stopped = (dead | exact) & self._stops_dead
        zeroed = self._leapt(exact & ~stopped, np.abs(fall), failed)
        blocked = dead & ~exact & ~stopped & (failed | (fall > GROSS))
        still = same & (failed | (memory.repeats[sensors] > 0) | ~old & (memory.window[sensors] < window))
        sudden = (before - values > SLIP_STEPS * memory.step[sensors]) & (abs(values) > memory.clean[sensors])
        frozen = self._leapt(still & ~exact & ~stopped, fall, failed, np.where(sudden, SLIP, 1))
        if frozen.any() and self._stops_dead:
            frozen &= ~self._resting_unseen(memory, values, frozen, fall, rules)
        elif frozen.any():
            frozen &= ~self._resting(memory, values, frozen, fall, failed)
        if not (zeroed | blocked | frozen).any():
            return zeroed
        peers = heard & ~frozen if 2 * frozen.sum() < heard.sum() else heard
        chance = repeat_chance(memory.habit[sensors], still[peers].mean())
        frozen &= self._joint(frozen, chance.clip(2 * STILL_CHANCE)) < STILL_CHANCE
        others = np.flatnonzero(heard & ~(zeroed | blocked | frozen))
        zeros = np.fmax(memory.zeros[sensors], exact[others].sum() / (len(others) + QUORUM))
        revived = failed & self._has_stirred(memory) & ((zeros >= ZEROS_CHANCE) | (len(others) < QUORUM))
        usual = zeroed & (revived | (self._joint(zeroed & ~revived, zeros) >= ZEROS_CHANCE))
        if not len(others):
            return np.asarray(zeroed & ~usual)
        off = np.median(x[others]) - x
        usual &= np.abs(off) <= 1
        found = zeroed | frozen | blocked & (off > 1)
        if len(others) < QUORUM or not len(at := np.flatnonzero(found)):
            return np.asarray(found & ~usual)
        near, alive = check.neighbours.among(at, others), ~exact & ~failed & (~still | (chance >= 1))
        apart, half = np.abs(x[near] - x[at, None]), np.fmax(np.abs(fall[at, None]), 1) / 2
        beside, stayed = alive[near] & (apart <= 1), apart > FALL
        with_it = beside & (np.abs(fall[near]) >= half)
        fallen = with_it | beside & (self._in_margins(memory.peak[sensors[near]]) - x[near] >= half)
        # Smoke also wanders. So a fall at another time must be nearer than the smoke, or the commoner.
        at_once = (with_it | fallen & ~np.logical_or.accumulate(stayed, axis=1)).any(axis=1) & ~failed[at]
        vouched = at_once | (fallen.sum(axis=1) > stayed.sum(axis=1))
        found[at] = ~(vouched | usual[at] & ~stayed.any(axis=1))
        return np.asarray(found)

    def _resting(self, memory: Memory, values: Floats, leapt: Bools, fall: Floats, failed: Bools) -> Bools:
        """Those that `leapt` to their floor, with the town about as low and no witness left in the hazard.

        Sound stops so suddenly that a microphone may first meet its floor in a leap. If that is not believed
        then, a quiet night does not free it, but a neighbour that is believed does.
        """
        check, sensors, x = self._check, self.sensors, self._in_margins(values)
        known = leapt & (values == memory.floor[sensors])
        first = leapt & check.is_sound & (values <= FLOOR_MAX_DB)
        believed = (known | first) & (~failed | (memory.eased[sensors] == memory.window[sensors]))
        at = np.flatnonzero(first)
        first[at] = believed[at] | believed[check.neighbours.of(at)].any(axis=1)
        resting, others = known | first, np.flatnonzero((x == x) & ~leapt)
        if len(others) >= QUORUM and len(at := np.flatnonzero(resting)):
            town = np.median(x[others]) - x[at]
            nearby = x[check.neighbours.among(at, others)].max(axis=1) - x[at]
            resting[at] = town <= np.where(known[at] & check.is_sound, FALL, 1)
            resting[at] &= known[at] | (town >= -SLIP)
            resting[at] &= nearby <= np.fmax(FALL, STILL_LOUD * fall[at] if check.is_sound else 0.0)
        return np.asarray(resting)

    def _resting_unseen(
        self, memory: Memory, values: Floats, leapt: Bools, fall: Floats, rules: Sequence[Rule]
    ) -> Bools:
        """The same for a site's own kind, whose floor may be anywhere, and may be the hazard as in fog.

        Its `rules` say whether it is. With none, a leap away from the town is believed.
        """
        x, at, resting = self._in_margins(values), np.flatnonzero(leapt), leapt.copy()
        others = np.flatnonzero((x == x) & ~leapt)
        if len(others) < QUORUM or (rules and all(rule.below for rule in rules)):
            return resting
        low, slack = np.quantile(x[others], UNDER_FLOOR), np.fmax(FALL, OVERSHOOT * fall[at])
        under, nearby = low - x[at], x[self._check.neighbours.among(at, others)].max(axis=1) - low
        possible = (values == memory.floor[self.sensors])[at] | (under >= 0)
        sank = (2 * under >= fall[at]) & (not rules)
        resting[at] = possible & (sank | (np.maximum(under, nearby) <= slack))
        return resting | (values <= max((rule.threshold for rule in rules if rule.below), default=-np.inf))

    def _has_stirred(self, memory: Memory) -> Bools:
        """Whether its own value has changed since it turned suspect, and its last reading was sound."""
        at = self.sensors
        newest, run = memory.window[at], memory.repeats[at] * np.maximum(memory.longest[at], 1)
        return np.asarray((memory.eased[at] == newest) & (run < newest - memory.since[at]))

    def _in_margins(self, values: Floats) -> Floats:
        return np.asarray(self._check.compared(values) / self._check.margin)

    def _leapt(self, chosen: Bools, fall: Floats, failed: Bools, least: Floats | int = 1) -> Bools:
        """Those of the `chosen` that fell far or had `failed` before, and all that fell on their gateways."""

        def in_gateway(marked: Bools) -> Floats:
            return np.asarray(np.bincount(self._gateway, chosen & marked & ~failed)[self._gateway])

        far = (in_gateway(fall > FALL) > 0) & (fall > 0) | (in_gateway(fall > least) >= WHOLE_MIN)
        return chosen & (far | failed)

    def _joint(self, chosen: Bools, chance: Floats) -> Floats:
        """For each of the `chosen`, the product of its own `chance` and those of its chosen neighbours."""
        at, joint = np.flatnonzero(chosen), np.where(chosen, chance, 1.0)
        joint[at] *= joint[self._check.neighbours.of(at)].prod(axis=1)
        return joint
