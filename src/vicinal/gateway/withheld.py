"""What the operator is told of withheld reports, and what a retraction means for the spool."""

import time
import zlib

from vicinal.core.reports.report import WITHHELD_PERIODS_MAX, Withheld
from vicinal.core.timing import Timing
from vicinal.gateway.clock import TOLERANCE_S, TimeBase
from vicinal.gateway.clock_history import ClockHistory, Ended
from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.segment import is_misdated
from vicinal.gateway.spool.spool import Spool
from vicinal.gateway.windowing.quarantine import CONTESTED, UNDATED

RETRACTIONS_MAX = 64
_PSEUDO_ORIGINS = 10**6
Retraction = tuple[int, int, int]


def name_of(origin: int) -> str:
    return f"{zlib.crc32(str(origin).encode()):08x}"[:6]


def periods_of(spool: Spool, history: ClockHistory, timing: Timing) -> dict[int, Withheld]:
    """By origin, one for each clock. Those that need only the operator's word come first."""
    periods = {}
    for origin, count in spool.releasable().items():
        first, last = spool.extent(origin)
        cause, ahead_s, needs_shift = _cause(history, origin)
        times = timing.start_s(first), timing.close_s(last)
        if not needs_shift and cause != Withheld.PRESENT and last > timing.window_at(time.time()) + 1:
            cause, needs_shift = "they are stamped in the future", True
        periods[origin] = Withheld(name_of(origin), *times, count, cause, ahead_s, needs_shift)
    return dict(sorted(periods.items(), key=lambda pair: pair[1].needs_shift)[:WITHHELD_PERIODS_MAX])


def _cause(history: ClockHistory, origin: int) -> tuple[str, float | None, bool]:
    """Why, the clock's error if it was measured, and whether the times are known to be in doubt."""
    present, ended = history.present, history.named(origin)
    if abs(origin - present.origin) <= 1:
        return Withheld.PRESENT, present.error_s or None, bool(present.error_s)
    if 0 <= UNDATED - origin < _PSEUDO_ORIGINS:
        return "messages with no time, which may have waited, are dated by their arrival", None, True
    if 0 <= CONTESTED - origin < _PSEUDO_ORIGINS:
        return "either of two of its clocks may have stamped them", None, True
    ahead_s = ended.error_s if ended and ended.error_s else None
    if is_misdated(origin) or (ended and ended.basis.epoch < 0):
        return "their windows were retracted", ahead_s, True
    if ahead_s and abs(ahead_s) > TOLERANCE_S:
        return "the clock was wrong", ahead_s, True
    return "no node confirmed the clock" if ended else "their clock or site is not known", ahead_s, False


class Retractions:
    """Follows each of the operator's retractions once."""

    def __init__(self, spool: Spool, history: ClockHistory, notices: Notices, timing: Timing) -> None:
        self._spool, self._history, self._timing = spool, history, timing
        self._memo: Memo[list[Retraction]] = Memo(spool.data_dir / "retractions", list[Retraction], notices)
        self._followed = self._memo.read() or []
        self._begun: list[Retraction] = []
        """Those that have been followed but for the `_unreadable` files."""
        self._unreadable: set[str] = set()

    def follow(self, retractions: tuple[Retraction, ...], now_s: float) -> bool:
        """The nodes must agree with the present clock. Returns whether any was new.

        What a clock with the present time filed in those windows is sent again. The rest is withheld.
        """
        if not self._unreadable.issubset(self._spool.unreadable()):
            self._begun = []
        if not (new := [each for each in retractions if each not in self._followed + self._begun]):
            return False
        present = self._history.present.basis
        for _, first, end in new:
            windows = range(first, end)
            self._spool.resend_windows(windows, present.keeps_time_with)
            for origin, (earliest, latest) in self._spool.trusted_in(windows).items():
                if not present.keeps_time_with(origin):
                    self._withhold(origin, range(earliest, latest + 1))
        self._history.save(now_s)
        self._unreadable = set(self._spool.unreadable())
        if self._unreadable:
            self._begun += new
        else:
            self._followed = [*self._followed, *new][-RETRACTIONS_MAX:]
            self._memo.write(self._followed)
        return True

    def _withhold(self, origin: int, windows: range) -> None:
        history, timing = self._history, self._timing
        known = history.named(origin)
        basis = (known.basis if known else TimeBase(f"{origin} retracted", 0.0)).aside
        basis = basis._replace(since_s=timing.start_s(windows.start), left_s=None)
        ended = Ended(basis, timing.start_s(windows.stop), basis.ahead_of(history.present.basis) or 0.0)
        ended.caught_up = known.caught_up if known else set()
        history.ended.insert(history.ended.index(known) if known else 0, ended)
        self._spool.withhold(origin, windows, basis, timing.readings, delivered=True)
