"""Writes the order of repair at one moment of a replay."""

import codecs
from pathlib import Path

import pyarrow as pa

from vicinal.core.dates.zones import zone_of
from vicinal.core.errors import InputError
from vicinal.core.sensors.groups import pole_gateways
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import Timing, time_text
from vicinal.outages.repairs import CellWindow, order_of_repair
from vicinal.recording.folder import Recording
from vicinal.recording.source import window_range
from vicinal.replay.run import Publication
from vicinal.schema.csv import csv_head, csv_rows
from vicinal.schema.text import time_s

SCHEMA = pa.schema(
    {"rank": pa.int64(), "gateway_id": pa.string(), "gain": pa.float64(), "settles": pa.int64()}
)
RECORDING_TABLES = ("sensors", "readings", "outages", "drops", "phases")


class RepairsWriter:
    """Goes by the last window that had closed at that time, as it was first published."""

    def __init__(self, path: Path | None, at: str | None, recording: Recording, timing: Timing) -> None:
        """Checks the options, so that a mistake does not cost a whole replay."""
        if path is None or at is None:
            raise InputError("--repairs FILE.csv and --repairs-at TIME go together; give both")
        if path.is_dir() or not path.parent.is_dir() or path.suffix.lower() != ".csv":
            raise InputError(f"--repairs must name a .csv file in a folder that exists, not {path}")
        if path.resolve().parent == recording.path.resolve() and path.stem.lower() in RECORDING_TABLES:
            raise InputError(f"{path} is part of the recording; choose another name for --repairs")
        self._path, self._window = path, timing.window_at(time_s(at, "--repairs-at", zone_of("UTC"))) - 1
        if self._window not in (windows := window_range(recording, timing)):
            first, last = (time_text(timing.close_s(windows[end])) for end in (0, -1))
            raise InputError(f"--repairs-at must lie in the recording, from {first} to {last}, not {at}")
        self._cells: list[CellWindow] = []
        self._silent: set[str] = set()

    def add(self, layout: Layout, publication: Publication) -> None:
        if publication.window == self._window and publication.previous is None:
            self._cells.append(CellWindow(layout, publication.block))
            self._silent.update(
                layout.city.gateway_ids[at] for at in publication.block.summary.silent_gateways
            )

    def write(self) -> str:
        """Returns what to tell the user."""
        order = order_of_repair(self._cells, pole_gateways(self._silent))
        rows = [
            {
                "rank": rank,
                "gateway_id": each.gateway,
                "gain": round(each.gain, 4),
                "settles": len(each.settles),
            }
            for rank, each in enumerate(order, 1)
        ]
        text = csv_head(SCHEMA) + csv_rows(pa.Table.from_pylist(rows, SCHEMA))
        unmarked = text.removeprefix(codecs.BOM_UTF8)  # The mark trips up scripts, and ASCII needs none.
        self._path.write_bytes(unmarked if unmarked.isascii() else text)
        return f"Wrote {self._path}: the order of repair of {len(order):,} silent gateways"
