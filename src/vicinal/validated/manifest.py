"""Where the validated files lie in the desk's store.

A day's file is named by its content, and the manifest is written last. So a reader finds only days that are
whole, whenever the writer is killed.
"""

import hashlib
from datetime import UTC, datetime
from pathlib import Path

import msgspec

from vicinal.archive.store import Missing, ObjectStore
from vicinal.core.errors import Damaged
from vicinal.site.files import check_format

FORMAT = 1
FOLDER = "validated"
MANIFEST = "manifest.json"


class DayFile(msgspec.Struct, frozen=True):
    stamp: str
    """Of the hours and the amendments that it was made from."""
    name: str
    size: int


class _Head(msgspec.Struct, frozen=True):
    format: int


class Manifest(_Head, frozen=True):
    days: dict[int, DayFile]
    """By their starts, in Unix seconds."""
    amendments: list[str]
    """The keys of those in force, oldest first."""
    entries: list[str]
    """The names of all the log's entries that it has taken account of."""


def name_of(day_s: int, data: bytes) -> str:
    return f"{datetime.fromtimestamp(day_s, UTC).date()}-{hashlib.sha256(data).hexdigest()[:16]}.parquet"


def read(store: ObjectStore) -> Manifest | None:
    try:
        data = store.get(name := f"{FOLDER}/{MANIFEST}")
        check_format(msgspec.json.decode(data, type=_Head).format, FORMAT, Path(name))
        return msgspec.json.decode(data, type=Manifest)
    except Missing:
        return None
    except msgspec.DecodeError as error:
        raise Damaged(f"{store.url}/{name} is damaged ({error}); the desk makes it again") from None
