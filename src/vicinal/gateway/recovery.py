"""Brings back readings that are on disk but in no report that can be sent."""

import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from vicinal.core.errors import VicinalError
from vicinal.core.report import decode_report
from vicinal.core.timing import Timing
from vicinal.gateway.clock import Stamper, stamper_of
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.spool.spool import Entry
from vicinal.gateway.windowing.open_windows import OpenWindows
from vicinal.gateway.windowing.sheet import Sheet
from vicinal.site.files import unwrap, wrap

DRAFT = "open-windows"
_MAGIC, _FORMAT = b"VICIOPEN", 1


def place_withheld(core: GatewayCore) -> Iterator[Entry | None]:
    """Files again, under the verified clock, what a wrong one filed since the machine booted.

    Part of a backlog can look prompt by either clock. So most of a sensor's windows must agree on which
    stamped it, and a window is moved only if those on both sides of it agree too. It takes one report at
    each step, and yields it if new reports hold all its readings.
    """
    verdicts: defaultdict[tuple[int, int, int], _Verdicts] = defaultdict(_Verdicts)
    for entry, found in _withheld(core):
        if found:
            for row, stamper in found.stampers.items():
                verdicts[entry.origin, found.windows.digest, row].add(entry.window, stamper)
        yield None
    for entry, found in _withheld(core):
        if found is None:
            yield None if any(decode_report(entry.report).counts) else entry
            continue
        shifts_s = {}
        for row in found.stampers.keys() - found.sheet.doubtful:
            if stamper := verdicts[entry.origin, found.windows.digest, row].at(entry.window):
                shifts_s[row] = 0.0 if stamper == "own" else -found.ahead_s
        windows, now_s = found.windows, time.time()
        touched = windows.refile(entry.window, found.sheet, shifts_s, now_s)
        for window in sorted(touched & windows.buffer.changed.keys()):
            windows.report(window, now_s)
        yield entry if len(shifts_s) == len(found.stampers) else None


class _Verdicts:
    """Of one sensor's windows under one wrong clock."""

    def __init__(self) -> None:
        self._votes: Counter[Stamper | None] = Counter()
        self._by_window: dict[int, Stamper | None] = {}

    def add(self, window: int, stamper: Stamper | None) -> None:
        self._votes[stamper] += 1
        self._by_window[window] = stamper if self._by_window.get(window, stamper) == stamper else None

    def at(self, window: int) -> Stamper | None:
        stamper = self._by_window.get(window)
        agreed = stamper == "own" or all(
            self._by_window.get(window + step, stamper) == stamper for step in (-1, 1)
        )
        return stamper if agreed and 2 * self._votes[stamper] > self._votes.total() else None


class _Found(NamedTuple):
    windows: OpenWindows
    sheet: Sheet
    ahead_s: float
    stampers: dict[int, Stamper | None]
    """For each sensor that was heard, by this window alone."""


def _withheld(core: GatewayCore) -> Iterator[tuple[Entry, _Found | None]]:
    """Each withheld report, with its readings if the monotonic clock can say when they came."""
    clock = core.clock
    for entry, record in core.spool.withheld():
        if core.clock is not clock:
            return
        digest, found = decode_report(record.report).roster, None
        windows = next((each for each in core.lists if each.digest == digest), None)
        if windows and record.sheet and record.basis and record.basis.boot == clock.basis.boot:
            sheet, ahead_s = (
                Sheet.from_bytes(record.sheet, windows.shape),
                record.basis.origin_s - clock.basis.origin_s,
            )
            if (lags_s := sheet.lags_s) is not None:
                rows = np.flatnonzero(np.isfinite(sheet.values).any(axis=1)).tolist()
                found = _Found(
                    windows,
                    sheet,
                    ahead_s,
                    {row: stamper_of(lags_s[row, 0], lags_s[row, 1], ahead_s) for row in rows},
                )
        yield entry, found


class _Draft(msgspec.Struct, array_like=True):
    site: str
    origin: int
    timing: Timing
    sheets: list[tuple[int, int, bytes]]
    """Each with its roster's digest and its window."""


def draft_of(core: GatewayCore) -> bytes:
    """The readings that no report holds yet. With long windows they are too many to risk in memory."""
    sheets = [
        (each.digest, window, each.buffer.sheets[window].to_bytes())
        for each in core.lists
        for window in each.buffer.changed
    ]
    draft = _Draft(core.site, core.clock.origin, core.timing, sheets)
    return wrap(_MAGIC, _FORMAT, msgspec.msgpack.encode(draft))


def restore_draft(core: GatewayCore, path: Path, now_s: float) -> None:
    """Only what a right clock filed, or the present one, is taken up."""
    try:
        draft = msgspec.msgpack.decode(unwrap(_MAGIC, _FORMAT, path.read_bytes(), path), type=_Draft)
    except FileNotFoundError:
        return
    except (VicinalError, OSError) as error:
        core.notices.tell("draft", f"the open window's readings from before the restart are lost: {error}")
        return
    if draft.site == core.site and (
        core.spool.trusts(draft.origin) or abs(draft.origin - core.clock.origin) <= 1
    ):
        for digest, window, data in draft.sheets:
            for each in core.lists:
                if each.digest == digest and draft.timing == core.timing:
                    shifts_s = dict.fromkeys(range(each.shape[0]), 0.0)
                    each.refile(window, Sheet.from_bytes(data, each.shape), shifts_s, now_s)
