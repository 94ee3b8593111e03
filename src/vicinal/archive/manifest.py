"""What one upload of a span consists of, and how its objects are named.

A span's folder holds `GENERATION.FILE` for each file. Objects never change: a span that late data has revised
is written again, under a higher generation.
"""

import hashlib
import re
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import NamedTuple

import msgspec

from vicinal.core.settings.configuration import Name
from vicinal.core.timing import SPAN, Timing

SPANS = "spans"
MANIFEST, HOURS_MANIFEST = "manifest.json", "hours-only.json"
"""The second takes the place of the first when the windows are to be deleted."""
SENSORS, CURVES, BLOCKS = "sensors.parquet", "curves.parquet", "blocks.parquet"
SUMMARIES, DISTRICTS, HOURS = "summaries.parquet", "districts.parquet", "hours.parquet"
RECORDS = "records"
RETRACTED = "retracted"
"""A file that only says that its generation has a retracted block."""
WINDOW_FILES = (SENSORS, CURVES, BLOCKS, SUMMARIES, DISTRICTS)
SCOPES = ("sensor", "district", "place")
_OBJECT = re.compile(r"(\d{10,})-([0-9a-f]{16})-([0-9a-f]{12})\.(.+)")

Range = tuple[int, int, int]
"""The start, size and CRC-32 of some bytes of a file."""


def tallies_file(scope: str) -> str:
    return f"{scope}.tallies"


class Generation(NamedTuple):
    number: int
    """The sum of the windows' serials."""
    digest: int
    """`digest_of` those serials."""
    tag: str
    """A hash of the files, so that two writers never put different bytes under one name."""

    def __str__(self) -> str:
        return f"{self.number:010}-{self.digest:016x}-{self.tag}"

    @classmethod
    def parse(cls, text: str) -> "Generation":
        number, digest, tag = text.split("-")
        return cls(int(number), int(digest, 16), tag)


def number_of(generation: str) -> int:
    return int(generation.partition("-")[0])


def parse_object(name: str) -> tuple[Generation, str] | None:
    """The generation and the file that an object in a span's folder is, if it is one."""
    found = _OBJECT.fullmatch(name)
    return (Generation.parse(name.partition(".")[0]), found[4]) if found else None


def cell_folder(cell: str) -> str:
    return f"{SPANS}/{cell}"


def span_folder(cell: str, span: int, timing: Timing) -> str:
    return f"{cell_folder(cell)}/{stamp(timing.start_s(span * SPAN))}"


def span_named(name: str, timing: Timing) -> int | None:
    """The span that has this folder within its cell's, if any has."""
    try:
        return timing.window_at(datetime.fromisoformat(name).timestamp()) // SPAN
    except ValueError:
        return None


def days_folder(cell: str) -> str:
    return f"days/{cell}"


def day_object(start_s: int, generations: Sequence[str], table: str) -> str:
    """A file of a compacted day, whose spans have these generations. Later ones give a higher name."""
    number = sum(map(number_of, generations))
    tag = hashlib.sha256("".join(generations).encode()).hexdigest()[:24]
    return f"{stamp(start_s)}.{number:010}-{tag}.{table}"


def stamp(time_s: int) -> str:
    return f"{datetime.fromtimestamp(time_s, UTC):%Y%m%dT%H%M%SZ}"


class File(msgspec.Struct, frozen=True):
    size: int
    sha256: str
    ranges: list[Range]
    """Of a Parquet file: each row group, and then the footer."""


class Part(msgspec.Struct, frozen=True, omit_defaults=True):
    """Consecutive blocks that were built under one configuration."""

    configuration: Name | None
    layout: str
    """The name of the object that lists its rows."""
    windows: list[int]
    serials: list[int]
    limits: bytes
    """`Rows.limits`, or nothing."""
    views: list[str]
    """Those in which some sensor's row differs from what was read."""
    with_means: list[int] = []
    """The windows whose blocks have `PeriodMeans`, which the table of sensors lacks."""
    origin: Name | None = None
    """From level 4: see `lost_changes.origin_of`."""


class Manifest(msgspec.Struct, frozen=True):
    """Describes one generation of a span. It is written last, so a generation that has one is whole."""

    site: str
    cell: str
    span: int
    generation: str
    fingerprint: str
    """The SHA-256 of the blocks, uncompressed."""
    parts: list[Part]
    hours_s: tuple[int, int]
    """The hours that `HOURS` has. Others reach into another span, and are summed from the tallies."""
    files: dict[str, File]

    @property
    def serials(self) -> dict[int, int]:
        return {
            w: serial for part in self.parts for w, serial in zip(part.windows, part.serials, strict=True)
        }

    @property
    def has_windows(self) -> bool:
        return BLOCKS in self.files

    @property
    def file_name(self) -> str:
        return MANIFEST if self.has_windows else HOURS_MANIFEST

    def without_windows(self) -> "Manifest":
        kept = {name: file for name, file in self.files.items() if name not in WINDOW_FILES}
        return msgspec.structs.replace(self, files=kept)
