"""The index table: the words and the colour of each band of values. An operator may replace it."""

import re
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds, KindSpec
from vicinal.core.quantities.units import SAME, Conversion, conversion_of, fits
from vicinal.recording.sensors import any_kind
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


def read(path: Path, first: str = "", kinds: Kinds = DEFAULT_KINDS) -> Bands:
    """Each kind's indexes are in the file's order, but that the one named `first` leads.

    Bands are converted to their kind's unit.
    """
    mistakes, names = Mistakes(path), dict[str, str]()
    given = defaultdict[tuple[KindSpec, str, Conversion], list[Band]](list)
    for row, (index, kind, unit, start, words, colour) in read_rows(path, COLUMNS, mistakes):
        try:
            if (name := names.setdefault(_folded(index), index)) != index:
                raise InputError(f"the index {index!r} is spelled {name!r} above; spell each in one way")
            if not (kind and words):
                raise InputError("it needs a kind, and words")
            if not re.fullmatch(r"#[0-9A-Fa-f]{6}", colour):
                raise InputError(f"colour must be like #ff7e00, not {colour!r}")
            band = Band(parse_number("from", start), words, colour)
            if _is_for_other_sites(kind, unit, kinds):
                continue
            spec = any_kind(kind, kinds)
            bands = given[spec, index, conversion_of(spec, unit)]
            if bands and band.start <= bands[-1].start:
                raise InputError(f"from must be above that of the band before, {bands[-1].start:g}")
            bands.append(band)
        except InputError as error:
            mistakes.add(row, error)
    mistakes.raise_any()
    if first and _folded(first) not in names:
        listed = ", ".join(filter(None, names.values()))
        raise InputError(f"{paths.PUBLISH} names the index {first!r}, but there are {listed}")
    found: Bands = {}
    for (spec, index, conversion), bands in given.items():
        indexes = found.setdefault((spec.name, spec.unit), {})
        if index in indexes:
            raise InputError(f"{path} has the bands of {spec.name} for {index!r} in several units; use one")
        if conversion != SAME:
            scale, offset = conversion
            bands = [each._replace(start=round(scale * each.start + offset, 3)) for each in bands]
        indexes[index] = bands
    return {
        key: dict(sorted(indexes.items(), key=lambda each: not first or _folded(each[0]) != _folded(first)))
        for key, indexes in found.items()
    }


def _folded(name: str) -> str:
    return " ".join(name.casefold().split())


def _is_for_other_sites(kind: str, unit: str, kinds: Kinds) -> bool:
    """Whether it is a row like those of the usual table, whose kind this site lacks or has redefined."""
    usual, own = DEFAULT_KINDS.by_name.get(kind), kinds.by_name.get(kind)
    return usual is not None and usual.unit == unit and not (own and fits(own, unit))
