"""Small CSV tables, as spreadsheets save them."""

import codecs
import csv
import gzip
import math
import re
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from vicinal.core.errors import InputError

SEPARATORS = ",;\t|"
TITLE_ROWS_MAX = 30
MISTAKES_SHOWN = 20
OPEN_QUOTE = "a cell runs on over the next rows; remove its line breaks, or close the quote left open"
_AS_GEOJSON = "as GeoJSON or CSV, in WGS 84: `ogr2ogr -t_srs EPSG:4326 out.geojson FILE`"
NOT_TEXT = {
    **dict.fromkeys((".xlsx", ".xlsm", ".xls", ".ods"), 'a workbook; save its sheet as "CSV UTF-8"'),
    **dict.fromkeys((".zip", ".7z", ".bz2", ".xz", ".zst", ".tgz"), "compressed; unpack it, or use gzip"),
    **dict.fromkeys((".shp", ".dbf"), f"part of a shapefile; export it {_AS_GEOJSON}"),
    **dict.fromkeys((".kmz", ".fgb"), f"a GIS file; export it {_AS_GEOJSON}"),
    ".gpkg": f"a GeoPackage; export its layer {_AS_GEOJSON}",
    ".parquet": "Parquet, which only readings may be; save it as CSV",
}
"""What a file that is not text may be, by its suffix, and the remedy."""


class TableHeader(NamedTuple):
    names: list[str]  # as `column_name` gives them
    separator: str  # empty for Parquet
    lines: int  # up to and including the one with the names
    encoding: str = "utf-8-sig"
    written: Sequence[str] = ()  # the names as a text file has them

    def position(self, path: Path, name: str) -> int:
        wanted = column_name(name)
        if self.names.count(wanted) != 1:
            problem = "more than one" if wanted in self.names else "no"
            raise InputError(f"{path} has {problem} column {name!r}; its columns are {', '.join(self.names)}")
        return self.names.index(wanted)

    def holds_rows(self, cell: str, cells: int) -> bool:
        """Whether a cell has the shape of rows that a stray quote took in, and not of a long note.

        Its own row has so many `cells`, which are fewer than the header's if empty last ones are left out.
        """
        first, *rest = (line.count(self.separator) for line in re.split("[\r\n]", cell))
        widths = range(min(cells, len(self.names)), len(self.names) + 1)
        return bool(rest) and any(count + 1 in widths for count in (*rest, first + rest[-1]))


class Mistakes:
    """Collects a table's mistakes, so that one run names them all."""

    def __init__(self, path: Path, unit: str = "row") -> None:
        self.unit = unit
        self._path = path
        self._found: set[tuple[int, str]] = set()

    def add(self, row: int, problem: object) -> None:
        self._found.add((row, str(problem)))

    def by_row(self) -> dict[int, str]:
        return dict(sorted(self._found))

    def raise_any(self) -> None:
        lines = [
            f"{self._path} {self.unit} {row}: {text}" for row, text in sorted(self._found)[:MISTAKES_SHOWN]
        ]
        if len(self._found) > MISTAKES_SHOWN:
            lines.append(f"and {len(self._found) - MISTAKES_SHOWN} more mistakes")
        if lines:
            raise InputError("\n".join(lines))


def is_gzip(path: Path) -> bool:
    return path.suffix.lower() == ".gz"


@contextmanager
def text_lines(path: Path, encoding: str) -> Iterator[Iterator[str]]:
    try:
        codecs.lookup(encoding)
    except LookupError:
        raise InputError(f"there is no encoding {encoding!r}; Windows usually saves cp1252") from None
    try:
        with (gzip.open if is_gzip(path) else open)(path, "rt", encoding=encoding, newline="") as file:
            yield file
    except UnicodeError:
        raise not_utf8(path) if encoding == "utf-8-sig" else InputError(f"{path} is not {encoding}") from None
    except (FileNotFoundError, IsADirectoryError):
        raise InputError(f"there is no file {path}") from None
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise InputError(f"{path} is not a whole gzip file: {error}") from None
    except csv.Error as error:
        raise InputError(f"{path} is not valid CSV ({error}); look for a quote left open") from None


def not_utf8(path: Path) -> InputError:
    if what := NOT_TEXT.get(path.suffix.lower()):
        return InputError(f"{path} is {what}")
    return InputError(
        f'{path} is not UTF-8 text; save it as "CSV UTF-8". For a sensor list, `init` and `apply` also take '
        "--encoding cp1252, as Excel saves on Windows, or --encoding utf-16"
    )


def column_name(text: str) -> str:
    """A column's name in lower case, with underscores for spaces and hyphens."""
    return "_".join(text.lower().replace("-", " ").split())


def read_header(
    path: Path, wanted: Sequence[str], encoding: str = "utf-8-sig", enough: int = 0
) -> TableHeader:
    """The row near the top, and the separator, that give most of `wanted`. Rows above it are titles.

    It looks no further once it has them all, or `enough`.
    """
    keys = set(map(column_name, wanted))
    best, best_score = None, (0, 0)
    with text_lines(path, encoding) as lines:
        for number, line in enumerate(islice(lines, TITLE_ROWS_MAX + 1), 1):
            if "\0" in line:
                raise not_utf8(path)
            for separator in SEPARATORS:
                cells = next(csv.reader([line], delimiter=separator, skipinitialspace=True), [])
                names = [column_name(cell) for cell in cells]
                score = len(keys.intersection(names)), sum(map(bool, names))
                if score > best_score:
                    best, best_score = TableHeader(names, separator, number, encoding, cells), score
            if best_score[0] >= (enough or len(keys)):
                break
    if best is None:
        raise InputError(f"{path} is empty; its first row must name the columns")
    return best


def rows_around(path: Path, header: TableHeader) -> dict[int, list[str]]:
    """The rows above a text file's headings, and the one below them, by number."""
    if not header.separator:
        return {}
    with text_lines(path, header.encoding) as lines:
        return {
            row: next(csv.reader([line], delimiter=header.separator, skipinitialspace=True), [])
            for row, line in enumerate(islice(lines, header.lines + 1), 1)
            if row != header.lines
        }


def read_rows(
    path: Path, columns: Sequence[str | None], mistakes: Mistakes, header: TableHeader | None = None
) -> Iterator[tuple[int, list[str]]]:
    """Each filled row's number, as a spreadsheet shows it, and its stripped cells in `columns`.

    The cell of a column that is None is empty.
    """
    header = header or read_header(path, list(filter(None, columns)))
    positions = [header.position(path, name) if name else None for name in columns]
    width = len(header.names)
    with text_lines(path, header.encoding) as lines:
        for _ in range(header.lines):
            next(lines)
        reader = csv.reader(lines, delimiter=header.separator, skipinitialspace=True, strict=True)
        for row, cells in enumerate(reader, header.lines + 1):
            if any(header.holds_rows(cell, len(cells)) for cell in cells):
                mistakes.add(row, OPEN_QUOTE)
            elif len(cells) > width and "".join(cells[width:]).strip():
                mistakes.add(row, f"it has {len(cells)} cells, but the header names {width}")
            elif "".join(cells).strip():
                cells += [""] * (width - len(cells))
                yield row, ["" if at is None else cells[at].strip() for at in positions]


def write_rows(path: Path, columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with path.open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, lineterminator="\n")
        writer.writerow(columns)
        writer.writerows(rows)


def parse_number(column: str, text: str) -> float:
    """A finite number, with a decimal point or a decimal comma."""
    try:
        number = float(text.replace(",", ".").replace("−", "-"))
    except ValueError:
        number = math.nan
    if not math.isfinite(number):
        raise InputError(f"{column} must be a number, not {text!r}")
    return number
