"""Reads `open-windows`, where release 0.2.0 saved the readings of long windows."""

from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.timing import Timing
from vicinal.gateway.spool.message_log import Readings
from vicinal.gateway.windowing.sheet import UNDATED, Sheet
from vicinal.site.files import unwrap
from vicinal.site.gateway_file import GatewayFile

NAME = "open-windows"
_MAGIC, _FORMAT = b"VICIOPEN", 1


class _Draft(msgspec.Struct, array_like=True):
    site: str
    origin: int
    timing: Timing
    sheets: list[tuple[int, int, bytes]]
    """Each with its roster's digest and its window."""


def read_draft(path: Path, file: GatewayFile) -> tuple[int, list[Readings]]:
    """The origin of its clock, and its readings as messages. Raises `OSError` or `VicinalError`."""
    draft = msgspec.msgpack.decode(unwrap(_MAGIC, _FORMAT, path.read_bytes(), path), type=_Draft)
    terms, messages = {term.roster.digest(): term for term in file.terms}, []
    for digest, window, data in (
        draft.sheets if (draft.site, draft.timing) == (file.site, file.timing) else []
    ):
        if (term := terms.get(digest)) is None:
            continue
        sheet = Sheet.from_bytes(data, (len(term.roster.sensors), file.timing.readings))
        for row, (sensor, code) in enumerate(zip(term.roster.sensors, term.roster.kinds, strict=True)):
            if not (pairs := [pair for pair in sheet.readings(row) if pair[0] != UNDATED]):
                continue
            if row in sheet.doubtful:  # Another value under one stamp makes it so again.
                pairs.append((pairs[0][0], np.nextafter(np.float32(pairs[0][1]), np.float32(np.pi)).item()))
            start_s, kind = file.timing.start_s(window), term.kinds[code].name
            readings = [(sensor, kind, start_s + stamp / 1000, value) for stamp, value in pairs]
            messages.append(Readings.of(max(each[2] for each in readings), readings, sheet.simulated))
    return draft.origin, messages
