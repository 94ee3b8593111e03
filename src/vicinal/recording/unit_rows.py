"""Reads the units that some publishers give in a row of their own, just above or below the headings."""

import re
from pathlib import Path

from vicinal.core.headings import is_any_unit, is_quantity
from vicinal.core.units import is_unit
from vicinal.recording.tables.table import TableHeader, rows_beside

_FIGURE = re.compile(r"\s*[-+]?\d|.*\d:\d\d")
_UNDER_TIMES = re.compile(r"\W*(units?|utc|gmt|ts|)\W*", re.IGNORECASE)
"""The first cell of a row of units."""


class UnitRows:
    def __init__(self, path: Path, header: TableHeader) -> None:
        self.units: dict[str, str] = {}
        """By column."""
        self.numbers: list[int] = []
        """Of the rows that have units and no readings."""
        for number, row in rows_beside(path, header).items():
            has_figures = any(_FIGURE.match(cell) and not is_any_unit(cell) for cell in row)
            if not row or is_quantity(row[0]) or (has_figures and len(row) != len(header.names)):
                continue  # A title, such as "O3 units, ppm" or "Limit, 50, ppb".
            sure = {cell for cell in row if len(cell) > 1 and is_unit(cell)}
            if not has_figures and (sure or _UNDER_TIMES.fullmatch(row[0])):
                # In any other row, a letter may be a flag or a name, and "50 ppb" a limit.
                sure.update(cell for cell in row if is_unit(cell) or is_any_unit(cell))
                self.numbers += [number] * bool(sure)
            self.units |= {name: cell for name, cell in zip(header.names, row, strict=False) if cell in sure}
