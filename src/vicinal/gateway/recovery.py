"""Brings back readings that are on disk but in no report that can be sent."""

import time
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.errors import VicinalError
from vicinal.core.report import decode_report
from vicinal.gateway.clock import correction_s
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.spool.spool import Entry
from vicinal.gateway.windowing.sheet import Sheet
from vicinal.site.files import seal, unseal

DRAFT = "open-windows"
_MAGIC, _FORMAT = b"VICIOPEN", 1


def place_withheld(core: GatewayCore) -> Iterator[Entry | None]:
    """Files again, under the verified clock, what a wrong one filed since the machine booted.

    It takes one report at each step, and yields it if the new reports hold all its readings.
    """
    clock = core.clock
    for entry, record in core.spool.withheld():
        if core.clock is not clock:
            return
        report = decode_report(record.report)
        windows = next((each for each in core.lists if each.digest == report.roster), None)
        if not any(report.counts):
            yield entry
            continue
        if not (windows and record.sheet and record.basis and record.basis.boot == clock.basis.boot):
            continue
        ahead_s = record.basis.origin_s - clock.basis.origin_s
        now_s = time.time()
        sheet = Sheet.from_bytes(record.sheet, windows.shape)
        rows = np.flatnonzero(np.isfinite(sheet.values).any(axis=1)).tolist()
        lags_s = np.full(windows.shape[0], np.nan) if sheet.lags_s is None else sheet.lags_s
        shifts_s = {row: s for row in rows if (s := correction_s(lags_s[row], ahead_s)) is not None}
        for window in sorted(
            windows.refile(record.window, sheet, shifts_s, now_s) & windows.buffer.changed.keys()
        ):
            windows.report(window, now_s)
        yield entry if len(shifts_s) == len(rows) else None


class _Draft(msgspec.Struct, array_like=True):
    site: str
    origin: int
    sheets: list[tuple[int, int, bytes]]
    """Each with its roster's digest and its window."""


def draft_of(core: GatewayCore) -> bytes:
    """The readings that no report holds yet. With long windows they are too many to risk in memory."""
    sheets = [
        (each.digest, window, each.buffer.sheets[window].to_bytes())
        for each in core.lists
        for window in each.buffer.changed
    ]
    return seal(_MAGIC, _FORMAT, msgspec.msgpack.encode(_Draft(core.site, core.clock.origin, sheets)))


def restore_draft(core: GatewayCore, path: Path, now_s: float) -> None:
    """Only what a right clock filed, or the present one, is taken up."""
    try:
        draft = msgspec.msgpack.decode(unseal(_MAGIC, _FORMAT, path.read_bytes(), path), type=_Draft)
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
                if each.digest == digest:
                    shifts_s = dict.fromkeys(range(each.shape[0]), 0.0)
                    each.refile(window, Sheet.from_bytes(data, each.shape), shifts_s, now_s)
