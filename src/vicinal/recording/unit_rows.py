"""Reads the units that some publishers give in a row just above or below the headings, or in a title."""

import re
from itertools import pairwise
from pathlib import Path

from vicinal.core import headings
from vicinal.core.errors import InputError
from vicinal.core.kinds import DEFAULT_KINDS, KindSpec
from vicinal.core.units import SAME, conversion_of, fits, is_unit
from vicinal.recording.stated_zone import describes_times
from vicinal.recording.tables.table import TableHeader, rows_around

_FIGURE = re.compile(r"\s*[-+]?\d|(?!\W*(utc|gmt)).*\d:\d\d", re.IGNORECASE)


class UnitRows:
    def __init__(self, path: Path, header: TableHeader) -> None:
        self._path, self._header = path, header
        self.cells: dict[str, str] = {}
        """By column, those of rows of units."""
        self.numbers: list[int] = []
        """Of the rows that have units and no readings."""
        self._titles: dict[int, list[str]] = {}
        for number, row in rows_around(path, header).items():
            has_figures = any(_FIGURE.match(cell) and not headings.is_any_unit(cell) for cell in row)
            if row and number < header.lines and not (has_figures or "".join(row[2:]).strip()):
                self._titles[number] = row
            if not row or abs(number - header.lines) > 1 or headings.is_quantity(row[0]):
                continue
            cells = {name: cell for name, cell in zip(header.names, row, strict=False) if cell.strip()}
            if not has_figures and _is_of_units(row):
                self.cells |= cells
                self.numbers.append(number)
            elif len(row) == len(header.names):  # Elsewhere a letter may be a flag, and "50 ppb" a limit.
                self.cells |= {name: cell for name, cell in cells.items() if len(cell) > 1 and is_unit(cell)}

    def in_row(self, kind: KindSpec, column: str) -> str:
        return headings.unit_in_label(kind, self.cells.get(column, ""))

    def in_title(self, kind: KindSpec) -> str:
        """As in `Units, ppb` or `Ozone: ppm`. Raises `InputError` if it may or may not be this kind's."""
        found = {n: unit for n, row in self._titles.items() if (unit := _in_title(kind, " ".join(row)))}
        ways = {conversion_of(kind, unit) if fits(kind, unit) else None for unit in found.values()}
        for number, unit in found.items():
            # With a cell for each column, it may speak only of the one below it.
            in_place = number in self.numbers and len(self._titles[number]) == len(self._header.names) > 2
            is_others = in_place and not headings.is_key_heading(self._header.names[1])
            if ways != {SAME} and (len(ways) > 1 or None in ways or is_others):
                raise InputError(
                    f"{self._path} row {number}: {kind.name} may or may not be in {unit!r:.60}; "
                    "put its unit in its heading"
                )
        return next(iter(found.values()), "")


def _is_of_units(row: list[str]) -> bool:
    """Whether a cell is plainly a unit, or any may be and the first is no title's label."""
    units = {headings.unit_in_label(kind, cell) for kind in DEFAULT_KINDS for cell in row}
    if any(len(unit) > 1 and headings.is_any_unit(unit) and not _FIGURE.match(unit) for unit in units):
        return True
    has_label = headings.unit_subject(row[0]) != [] and not describes_times(row[0])
    return not has_label and any(units)


def _in_title(kind: KindSpec, title: str) -> str:
    words = re.split(r"[\s:=]+", title.strip("# "))
    text = " ".join(word for word in words if headings.unit_subject(word) != [])
    phrases = [*words, *map(" ".join, pairwise(words))]
    has_amount = any(_FIGURE.match(each) and headings.is_any_unit(each) for each in phrases)  # "50 ppb"
    if has_amount or len(title.strip()) == 1 or headings.is_other_quantity(kind.name, text):
        return ""
    is_meant = headings.stands_for(kind.name, text) or any(fits(kind, each) for each in (text, *phrases))
    return headings.unit_in_label(kind, text) if is_meant else ""
