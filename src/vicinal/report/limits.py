"""The table of limits that a report counts exceedances of."""

import codecs
import unicodedata
from collections.abc import Sequence
from pathlib import Path

import msgspec
import pyarrow as pa

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.recording.sensors import any_kind
from vicinal.recording.tables.table import NOT_TEXT, Mistakes, parse_number, read_header, read_rows
from vicinal.schema.csv import as_written
from vicinal.schema.text import one_of

FILE = "limits.csv"
COLUMNS = ("name", "kind", "unit", "statistic", "limit", "allowed")
OPTIONAL = ("unit", "allowed")
COUNTED = {"hour": "hours", "day": "days", "8h": "days"}
"""The statistics whose exceedances are counted, and in what."""
NOISE = ("lden", "lday", "levening", "lnight")
STATISTICS = ("mean", *COUNTED, *NOISE)
LIMITS_MAX = 200


class Limit(msgspec.Struct, frozen=True):
    name: str
    kind: str
    unit: str
    statistic: str
    limit: float
    allowed: int | None
    """How many exceedances. None unless they are counted."""


def default_limits(kinds: Kinds) -> list[Limit]:
    """The default limits that fit the site's kinds and units."""
    path = Path(__file__).with_name(FILE)
    return _read(path, kinds, Mistakes(path))


def read_limits(path: Path, kinds: Kinds) -> list[Limit]:
    limits = _read(path, kinds, mistakes := Mistakes(path))
    mistakes.raise_any()
    return limits


def _read(path: Path, kinds: Kinds, mistakes: Mistakes) -> list[Limit]:
    header, limits = read_header(path, COLUMNS, _encoding_of(path)), dict[tuple[str, str], Limit]()
    columns = [None if name in OPTIONAL and name not in header.names else name for name in COLUMNS]
    for row, cells in read_rows(path, columns, mistakes, header):
        try:
            limit = _limit(cells, kinds)
            if limits.setdefault((limit.kind, limit.name), limit) is not limit:
                raise InputError(f"{limit.kind} already has a limit named {limit.name!r}")
        except InputError as problem:
            mistakes.add(row, problem)
        if len(limits) > LIMITS_MAX:
            raise InputError(f"{path} has over {LIMITS_MAX} limits; split it between reports")
    return list(limits.values())


def _encoding_of(path: Path) -> str:
    """Units have letters outside ASCII, and Excel on Windows saves those in cp1252 unless told otherwise."""
    try:
        if path.is_file() and path.suffix.lower() not in (*NOT_TEXT, ".gz"):
            path.read_bytes().decode()
    except UnicodeError:
        return "utf-16" if path.read_bytes().startswith(codecs.BOM_UTF16_LE) else "cp1252"
    return "utf-8-sig"


def _plain(unit: str) -> str:
    """As a keyboard has it, such as ug/m3."""
    return unicodedata.normalize("NFKC", unit).lower().replace("μ", "u").replace("°", "")


def _limit(cells: Sequence[str], kinds: Kinds) -> Limit:
    name, kind, unit, statistic, limit, allowed = as_written(pa.array(cells)).to_pylist()
    spec = any_kind(kind, kinds)
    statistic = one_of("statistic", statistic.lower(), STATISTICS)
    times = parse_number("allowed", allowed or "0")
    if not name:
        raise InputError("give the limit a name")
    if _plain(unit) not in ("", _plain(spec.unit)):
        raise InputError(f"this site has {spec.name} in {spec.unit}, not {unit}; convert the limit")
    if statistic in NOISE and not spec.has_leq:
        raise InputError(f"{statistic} is for sound levels, which {spec.name} is not")
    if not 0 <= times < 1e9 or times % 1:
        raise InputError(f"allowed must be a whole number of times, not {allowed!r}")
    if times and statistic not in COUNTED:
        raise InputError(f"a period has only one {statistic}, so leave allowed empty")
    counted = int(times) if statistic in COUNTED else None
    return Limit(name, spec.name, spec.unit, statistic, parse_number("limit", limit), counted)
