"""Changes to single rows of a sensor list, and the file of `apply --changes`."""

from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from vicinal.core.errors import InputError
from vicinal.recording.list_columns import ALL_COLUMNS, ListFormat, choose_columns
from vicinal.recording.sensors import EMPTY, decimal_marks
from vicinal.recording.stated import TraitsParser
from vicinal.recording.tables.points import is_geojson, read_points
from vicinal.recording.tables.table import Mistakes, column_name, read_header, read_rows

ACTION = "action"
CLEAR = "-"
"""In a cell, it takes the value away."""
EMPTY_MARKS = EMPTY | {"<NA>", "NaN", "nan", "NaT", ".", "#NULL!", "N/A", "n/a", "null", "\\N"}
"""With those of pandas, SAS, Stata, SPSS and databases. `#N/A` is left out, as it marks a failed lookup."""


class RowChange(msgspec.Struct, frozen=True):
    """One row. A value that it leaves out or empty stays as it is."""

    cells: Mapping[str, str]
    """By the names in `ALL_COLUMNS`. It needs `sensor_id`. With no `kind` it is for every kind of that id."""
    action: str = ""
    """`add`, `change` or `retire`. With none, it adds the sensor unless that is listed."""
    labels: Mapping[str, str] = {}


class ChangesFile(NamedTuple):
    rows: dict[int, RowChange]
    """By their numbers in the file."""
    unreadable: dict[int, str]
    """What is wrong with each of the others."""
    unit: str
    unused: list[str]
    """Its columns that mean nothing."""


def read_changes(path: Path, form: ListFormat) -> ChangesFile:
    """Raises `InputError` only for what is wrong with the whole file."""
    mistakes = Mistakes(path, "feature" if is_geojson(path) else "row")
    if is_geojson(path):
        features = read_points(path, form.encoding, mistakes)
        written = list(dict.fromkeys(name for _, cells in features for name in cells))
    else:
        header = read_header(path, [*form.known_names(), ACTION, *form.labels], form.encoding)
        written = list(header.written)
    columns = choose_columns(path, written, form, calibrated=True)
    has_action = ACTION in columns.unused
    wanted = [*columns.chosen, *columns.labels.values(), ACTION if has_action else None]
    read = _picked(features, wanted) if is_geojson(path) else read_rows(path, wanted, mistakes, header)
    rows = {row: _blanked(cells) for row, cells in read}
    if not (rows or mistakes.by_row()):
        raise InputError(f"{path} has no changes under its headings")
    marks = decimal_marks(list(rows.items()))
    stated = {tuple(cells[len(ALL_COLUMNS) - 3 : len(ALL_COLUMNS)]) for cells in rows.values()}
    if not any(_restores_default(*each) for each in stated):
        columns = columns.with_traits(TraitsParser(stated).is_used)
    changes = {}
    for row, cells in rows.items():
        own = zip(ALL_COLUMNS, columns.chosen, cells, strict=False)
        given = {name: cell for name, chosen, cell in own if chosen and cell}
        labels = dict(zip(columns.labels, cells[len(ALL_COLUMNS) : -1], strict=True))
        if unclear := next(filter(None, map(marks.problem, given, given.values())), None):
            mistakes.add(row, unclear)
        else:
            changes[row] = RowChange(given, cells[-1], labels)
    unused = [name for name in columns.unused if name != ACTION]
    return ChangesFile(changes, mistakes.by_row(), mistakes.unit, unused)


def _blanked(cells: list[str]) -> list[str]:
    """Empties the cells that only mark an empty one. The first is the id, which may be any text."""
    return [cells[0], *("" if cell in EMPTY_MARKS else cell for cell in cells[1:])]


def _restores_default(period: str, reading_type: str, role: str) -> bool:
    """A whole list need not state these, but a change must."""
    return (
        CLEAR in (period, reading_type, role) or reading_type.lower() == "sample" or role.lower() == "member"
    )


def _picked(
    features: list[tuple[int, dict[str, str]]], wanted: list[str | None]
) -> Iterator[tuple[int, list[str]]]:
    for number, properties in features:
        cells = {column_name(name): value for name, value in properties.items()}
        yield number, [cells.get(name or "", "") for name in wanted]
