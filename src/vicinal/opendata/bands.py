"""The index table: the words and the colour of each band of values. An operator may replace it."""

import re
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from vicinal.core.errors import InputError
from vicinal.recording.tables.table import Mistakes, parse_number, read_rows
from vicinal.site import paths

COLUMNS = ["index", "kind", "unit", "from", "words", "colour"]


class Band(NamedTuple):
    """It reaches up to the next. The first also holds all that is below it."""

    start: float
    words: str
    colour: str


Bands = dict[tuple[str, str], dict[str, list[Band]]]
"""By kind and unit, and then by index. A kind that no index covers has its own under an empty name."""


def file_of(folder: Path) -> Path:
    own = folder / paths.BANDS
    return own if own.exists() else Path(__file__).with_name(paths.BANDS)


def read(path: Path, first: str = "") -> Bands:
    """Each kind's indexes are in the file's order, but that the one named `first` leads."""
    mistakes, found = Mistakes(path), defaultdict[tuple[str, str], dict[str, list[Band]]](dict)
    for row, (index, kind, unit, start, words, colour) in read_rows(path, COLUMNS, mistakes):
        bands = found[kind, unit].setdefault(index, [])
        try:
            band = Band(parse_number("from", start), words, colour)
            if not (kind and words):
                raise InputError("it needs a kind, and words")
            if not re.fullmatch(r"#[0-9A-Fa-f]{6}", colour):
                raise InputError(f"colour must be like #ff7e00, not {colour!r}")
            if bands and band.start <= bands[-1].start:
                raise InputError(f"from must be above that of the band before, {bands[-1].start:g}")
            bands.append(band)
        except InputError as error:
            mistakes.add(row, error)
    mistakes.raise_any()
    names = {name.casefold(): name for indexes in found.values() for name in indexes if name}
    if first and first.casefold() not in names:
        raise InputError(
            f"{paths.PUBLISH} names the index {first!r}, but there are {', '.join(names.values())}"
        )
    return {
        key: dict(
            sorted(indexes.items(), key=lambda each: not first or each[0].casefold() != first.casefold())
        )
        for key, indexes in found.items()
    }
