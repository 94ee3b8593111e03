"""Says what a stamp means, for sensors that give means under any of a gateway's terms. Decisions only.

A mean counts only if its sensor had one period and type for all the time that it covers. So no two of a
sensor's means overlap, whenever its list is edited.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from vicinal.core.sensors.schedule import Term
from vicinal.core.sensors.traits import STAMP_SLACK, ReadingType, Traits, period_ends_s
from vicinal.core.timing import Timing
from vicinal.gateway.windowing.arrivals import SLACK_S


class Place(NamedTuple):
    """When a reading is filed, and the seconds that it is a mean over, which are none for a sample."""

    filed_s: float
    period_s: int = 0

    def counted_from(self, start_s: float) -> tuple[int, int]:
        """As a sheet has it: its milliseconds after a window's start, and its period."""
        return round(1000 * (self.filed_s - start_s)), self.period_s


def has_ended(place: Place, came_s: float, timing: Timing) -> bool:
    """A mean is filed a period of the site before its end. Its sender may be as early as its stamp."""
    early_s = min(timing.period_s, place.period_s * STAMP_SLACK) + SLACK_S
    return not place.period_s or place.filed_s + timing.period_s <= came_s + early_s


class Meanings(NamedTuple):
    """All that one stamp may stand for."""

    whole: list[Place]
    cut: list[Place]
    """Means in whose periods the sensor's period or type changed."""
    at_edge: bool
    """Whether it is at the edge of any period that the sensor then had."""


class _Run(NamedTuple):
    start_s: float
    traits: Traits


class MeanDating:
    def __init__(self, terms: Sequence[Term], timing: Timing) -> None:
        self._period_s, runs = timing.period_s, defaultdict[str, list[_Run]](list)
        for term in terms if any(term.roster.traits for term in terms) else ():
            roster = term.roster
            given = map(Traits.unpacked, roster.traits or [0] * len(roster.sensors))
            for sensor, code, traits in zip(roster.sensors, roster.kinds, given, strict=True):
                own, stated = (
                    runs[f"{sensor}/{term.kinds[code].name}"],
                    Traits(traits.period_s if traits.reading_type else 0, traits.reading_type),
                )
                if not own or own[-1].traits != stated:
                    own.append(_Run(timing.start_s(term.first_window) if own else -math.inf, stated))
        self._runs = {name: own for name, own in runs.items() if len(own) > 1 or own[0].traits.period_s}
        self.names = {*self._runs, *(name.rpartition("/")[0] for name in self._runs)}
        """Each as `ID/KIND` and as its id."""
        self.changed_s = {name: own[1].start_s for name, own in runs.items() if len(own) > 1}
        """When each sensor's period or type first changed."""
        self.last_change_s = max((own[-1].start_s for own in runs.values() if len(own) > 1), default=0.0)

    def misread_stamp_s(self, name: str, filed_s: float, known_s: float) -> float | None:
        """For a reading that was filed with only the changes up to `known_s` known.

        Returns its stamp if a later change gives that another meaning.
        """
        runs = self._runs.get(name, [])
        if len(known := [run for run in runs if run.start_s <= known_s]) == len(runs):
            return None
        start_s, (period_s, reading_type, _) = known[-1]
        stamp_s = filed_s + self._period_s if period_s else filed_s
        if reading_type is ReadingType.MEAN_START:
            stamp_s -= period_s
        is_right = filed_s < start_s or self.meanings(name, stamp_s)[:2] == ([Place(filed_s, period_s)], [])
        return None if is_right else stamp_s

    def meanings(self, name: str, stamp_s: float) -> Meanings:
        """`name` is `ID/KIND`."""
        whole, cut, at_edge = [], [], False
        runs = self._runs.get(name, [_Run(-math.inf, Traits())])
        for (start_s, traits), end_s in zip(
            runs, [*(run.start_s for run in runs[1:]), math.inf], strict=True
        ):
            if not traits.period_s:
                if start_s <= stamp_s < end_s:
                    whole.append(Place(stamp_s))
                continue
            until_s = float(period_ends_s(np.array(traits.packed()), np.array(stamp_s)))
            from_s, place = until_s - traits.period_s, Place(until_s - self._period_s, traits.period_s)
            at_edge |= start_s <= until_s and from_s <= end_s
            if start_s <= from_s and until_s <= end_s:
                whole.append(place)
            elif start_s < until_s and from_s < end_s:
                cut.append(place)
        return Meanings(whole, cut, at_edge)
