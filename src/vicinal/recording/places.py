"""A list of places, as a spreadsheet or a GIS tool exports it."""

import re
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from vicinal.core.errors import InputError
from vicinal.core.sensors.places import PLACES_MAX, Places
from vicinal.recording.list_columns import POSITION_NAMES
from vicinal.recording.positions import parse_position
from vicinal.recording.sensors import check_id
from vicinal.recording.tables.points import is_geojson, read_points
from vicinal.recording.tables.table import Mistakes, column_name, read_header, read_rows

_NAMES = {"place_id": ("place_id", "place", "id"), **POSITION_NAMES, "population": ("population",)}
"""The headings that each column may have, the preferred one first. The last column may be missing."""
_WHOLE = re.compile(r"(\d{1,10})(?:[.,]0{1,2})?|([1-9]\d{0,2}(?:[.,'\s]\d{3}){1,3})")
"""With any separator of thousands, since a count of people has no decimals."""
Unused = Callable[[Sequence[str]], None]
"""It is given the headings that mean nothing here, if there are any."""


def read_places(path: Path, encoding: str | None = None, on_unused: Unused = lambda _: None) -> Places:
    """The places in the file's order, with no districts yet. Raises `InputError`, naming every wrong row."""
    mistakes = Mistakes(path, "feature" if is_geojson(path) else "row")
    places: dict[str, tuple[int, tuple[float, float, int]]] = {}
    for row, (name, lat, lon, people) in _cells(path, encoding or "utf-8-sig", mistakes, on_unused):
        decimal_mark = "," if "," in lat + lon else "."
        try:
            check_id("place_id", name)
            if name in places:
                raise InputError(f"place_id {name!r} is already on {mistakes.unit} {places[name][0]}")
            places[name] = row, (*parse_position(lat, lon), _population(people, decimal_mark))
        except InputError as error:
            mistakes.add(row, error)
        if len(places) > PLACES_MAX:
            raise InputError(f"{path} lists over {PLACES_MAX:,} places; ask /v1/point for the others")
    mistakes.raise_any()
    return Places(tuple(places), *zip(*(figures for _, figures in places.values()), strict=True))


def _population(text: str, decimal_mark: str) -> int:
    if re.fullmatch(rf"[^{decimal_mark}]+[{decimal_mark}]\d{{3}}", text):
        raise InputError(
            f"population {text!r} could be thousands or decimals; write a whole number, in digits only"
        )
    if not (match := _WHOLE.fullmatch(text or "0")):
        raise InputError(f"population must be a whole number of people, or empty, not {text!r}")
    return int(re.sub(r"\D", "", match[1] or match[2]))


def _cells(
    path: Path, encoding: str, mistakes: Mistakes, on_unused: Unused
) -> Iterable[tuple[int, list[str]]]:
    if not is_geojson(path):
        header = read_header(path, [name for each in _NAMES.values() for name in each], encoding, enough=3)
        return read_rows(path, _chosen(path, header.names, on_unused), mistakes, header)
    features = read_points(path, encoding, mistakes)
    named = [(number, {column_name(key): cells[key] for key in cells}) for number, cells in features]
    chosen = _chosen(path, sorted({name for _, cells in named for name in cells}), on_unused) if named else []
    return [(number, [cells.get(name or "", "") for name in chosen]) for number, cells in named]


def _chosen(path: Path, names: Sequence[str], on_unused: Unused) -> list[str | None]:
    chosen = {column: next((name for name in each if name in names), None) for column, each in _NAMES.items()}
    if lacking := [column for column, name in chosen.items() if not name and column != "population"]:
        raise InputError(f"{path} has no column {lacking[0]!r}; its columns are {', '.join(names)}")
    if unused := [name for name in names if name and name not in chosen.values()]:
        on_unused(unused)
    return list(chosen.values())
