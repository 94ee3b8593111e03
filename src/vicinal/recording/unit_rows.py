"""Reads the units that some publishers give in a row just above or below the headings, or in a title."""

import re
from itertools import pairwise
from pathlib import Path

from vicinal.core.errors import InputError
from vicinal.core.hints import headings
from vicinal.core.hints.stated_zone import describes_times
from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSpec
from vicinal.core.quantities.units import SAME, conversion_of, fits, is_unit
from vicinal.recording.tables.table import TableHeader, rows_around

_FIGURE = re.compile(r"\s*[-+]?\d|(?!\W*(utc|gmt)).*\d:\d\d", re.IGNORECASE)
_ANY_KIND = frozenset({"data", "values", "readings", "gases", "concentrations"})


class UnitRows:
    def __init__(self, path: Path, header: TableHeader) -> None:
        self._path, self._header = path, header
        self.cells: dict[str, str] = {}
        """By column, those of rows of units."""
        self.numbers: list[int] = []
        """Of the rows that have units and no readings."""
        self._titles: dict[int, list[str]] = {}
        self.around = rows_around(path, header)
        for number, row in self.around.items():
            has_figures = any(_FIGURE.match(cell) and not headings.is_any_unit(cell) for cell in row)
            is_short = number < header.lines and not (has_figures or "".join(row[2:]).strip())
            lines_up = row and not (is_short or headings.is_quantity(row[0])) and self._lines_up(row)
            is_placed = row and abs(number - header.lines) == 1 and not headings.is_quantity(row[0])
            is_placed = is_placed or (lines_up and headings.unit_subject(row[0]) == [])
            if row and number < header.lines and not lines_up:
                self._titles[number] = row
            if not is_placed or (is_short and _is_label(row[0])):
                continue
            cells = {name: cell for name, cell in zip(header.names, row, strict=False) if cell.strip()}
            if not has_figures and _is_of_units(row):
                self.cells |= cells
                self.numbers.append(number)
            elif len(row) == len(header.names):  # Elsewhere a letter may be a flag, and "50 ppb" a limit.
                self.cells |= {name: cell for name, cell in cells.items() if len(cell) > 1 and is_unit(cell)}

    def _lines_up(self, row: list[str]) -> bool:
        """Whether it has units, and none above a column such as `lat`."""
        cells = zip(self._header.names, row, strict=False)
        return _is_of_units(row) and not any(headings.is_key_heading(n) and is_unit(c) for n, c in cells)

    def in_row(self, kind: KindSpec, column: str) -> str:
        cell = self.cells.get(column, "")
        return cell if is_unit(cell) else headings.unit_in_label(kind, cell)

    def in_title(self, kind: KindSpec, column: str) -> str:
        """As in `Units, ppb` or `Ozone: ppm`. Raises `InputError` if it may or may not be this kind's."""
        above = self._header.lines - 1 if self._header.names[1:2] == [column] else None
        found = {n: unit for n, row in self._titles.items() if (unit := _in_title(kind, row, n == above))}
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
    return not _is_label(row[0]) and any(units)


def _is_label(cell: str) -> bool:
    return headings.unit_subject(cell) != [] and not describes_times(cell)


def _is_amount(*texts: str) -> bool:
    """As "50 ppb" is, which says nothing of the readings."""
    return any(_FIGURE.match(each) and headings.is_any_unit(each) for each in texts)


def _in_title(kind: KindSpec, row: list[str], is_above: bool) -> str:
    """It must speak of units, of this kind or of any, or have a unit just above the kind's column."""
    label = "units" if len(row[0].split()) > 1 and headings.unit_subject(row[0]) == [] else row[0]
    words = re.split(r"[\s:=]+", " ".join([label, *row[1:]]).strip("# "))
    pairs = map(" ".join, pairwise(["", *words]))
    words = [word for word, pair in zip(words, pairs, strict=True) if not _is_amount(pair.strip(), word)] or [
        ""
    ]
    text = " ".join(word for word in words if headings.unit_subject(word) != [])
    text = "°F" if text.lower() == "imperial" else text
    phrases = [" ".join(words[at : at + count]) for at in range(len(words)) for count in (1, 2, 3)]
    if headings.is_other_quantity(kind.name, text):
        return ""
    is_named = any(headings.is_name_of(kind.name, each) for each in phrases)
    is_general = not _ANY_KIND.isdisjoint(headings.words_of(text)) or (
        any(headings.unit_subject(each) == [] for each in (words[0], *row))
        and (len(text) > 1 or words[0].lower() != "unit")  # "Unit F"
    )
    units = [each for each in (text, *phrases) if fits(kind, each)]
    units = [each for each in units if each.lower() != "kelvin" or text.endswith(each)]  # "Kelvin Way"
    if not units:
        name, _, last = text.rpartition(" ")
        return text if headings.is_name_of(kind.name, name) and headings.is_any_unit(last) else ""
    if not (is_named or is_general or (is_above and any(fits(kind, cell) for cell in row[1:]))):
        return ""
    is_own = all(conversion_of(kind, each) == SAME for each in units)
    return units[0] if is_own else headings.unit_in_label(kind, text)
