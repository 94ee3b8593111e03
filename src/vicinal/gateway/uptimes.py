"""Measures a leap that this gateway cannot, by the uptime of a node's machine that stayed on."""

from pathlib import Path
from typing import NamedTuple

from vicinal.core.report import Receipt
from vicinal.gateway.clock import RETRACTED_S_MIN, TOLERANCE_S, Basis
from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import Notices

SIGHTINGS_MAX = 48


class _Sighting(NamedTuple):
    """A node's machine, while one of this gateway's clocks agreed with that node."""

    basis: Basis
    machine: str
    booted_s: float
    """When it was booted, by the time that the node then kept."""


class Uptimes:
    def __init__(self, data_dir: Path, notices: Notices) -> None:
        self._memo: Memo[list[_Sighting]] = Memo(data_dir / "uptimes", list[_Sighting], notices)
        self._sightings = self._memo.read() or []
        """Oldest first."""

    def hear(self, basis: Basis, receipt: Receipt, now_s: float) -> None:
        """Takes a receipt that came while this clock was proved."""
        if receipt.uptime and abs(now_s - receipt.now_s) <= TOLERANCE_S:
            machine, uptime_s = receipt.uptime
            if machine not in self._seen_by(basis):
                self._sightings.append(_Sighting(basis, machine, receipt.now_s - uptime_s))
                del self._sightings[:-SIGHTINGS_MAX]
                self._memo.write(self._sightings)

    def leaps_s(self, present: Basis) -> dict[int, float]:
        """By origin: how far earlier clocks were ahead of a time that came before, and is back."""
        leaps_s = {}
        for machine, booted_s in self._seen_by(present).items():
            kept_before = False
            for each in (each for each in self._sightings if each.machine == machine):
                ahead_s = each.booted_s - booted_s
                kept_before |= abs(ahead_s) <= 2 * TOLERANCE_S
                if kept_before and ahead_s >= RETRACTED_S_MIN:
                    leaps_s[each.basis.name] = ahead_s
        return leaps_s

    def _seen_by(self, basis: Basis) -> dict[str, float]:
        """Origins are rounded, so the names of one clock can differ by one."""
        name = basis.name
        return {each.machine: each.booted_s for each in self._sightings if abs(each.basis.name - name) <= 1}
