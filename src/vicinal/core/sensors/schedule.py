"""A gateway's own part of each configuration, so that it files a reading under that of its window."""

from bisect import bisect_right
from collections.abc import Sequence

import msgspec

from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.roster import Roster

LIST_LEAD_WINDOWS = 2
"""How far ahead a new list applies. Gateways get their rosters with a receipt, once a window."""


class Term(msgspec.Struct, frozen=True):
    """What holds from `first_window` until the next term. The first term also covers all before it."""

    first_window: int
    roster: Roster
    kinds: Kinds
    lateness_days: int


class Schedule(msgspec.Struct, frozen=True):
    """The terms that can still get readings, oldest first. The last ones may not have begun."""

    number: int
    """The newest configuration that changed any gateway's terms, or a calibration."""
    terms: tuple[Term, ...]


def place_of(window: int, terms: Sequence[Term]) -> int:
    """Which of the terms a window is in."""
    return bisect_right(terms, window, lo=1, key=lambda term: term.first_window) - 1
