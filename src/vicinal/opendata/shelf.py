"""The folder or bucket that the open data lies in, and its record of the days that are written."""

import fcntl
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, date, datetime
from pathlib import Path, PurePosixPath
from typing import NamedTuple

import msgspec

from vicinal.archive.store import Bucket, Folder, Missing, ObjectStore
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.settings.archive_settings import S3
from vicinal.opendata.settings import PublishSettings
from vicinal.site import paths
from vicinal.site.files import check_format, make_folder

FORMAT = 1
RECORD, DAYS, PAGE = "published.json", "days", "page"
DAY_SUFFIXES = ".parquet", ".csv"
MEDIA = {
    ".css": "text/css",
    ".csv": "text/csv; charset=utf-8",
    ".geojson": "application/geo+json",
    ".html": "text/html; charset=utf-8",
    ".js": "text/javascript; charset=utf-8",
    ".json": "application/json",
    ".parquet": "application/vnd.apache.parquet",
    ".txt": "text/plain; charset=utf-8",
}
_DRAFT = re.compile(r"\..+\.[0-9a-f]{8}\.draft")
_DAY_FILE = re.compile(rf"(\d{{4}}-\d\d-\d\d)({'|'.join(map(re.escape, DAY_SUFFIXES))})")


class Written(NamedTuple):
    stamp: str
    """Empty while its files may be about to change."""
    sizes: tuple[int, ...]
    """In the order of `DAY_SUFFIXES`. A day with no rows has no files."""


class _Head(msgspec.Struct):
    format: int
    site: str


class _Record(_Head):
    days: dict[int, Written] = {}


def day_file(day_s: int, suffix: str) -> str:
    return f"{DAYS}/{datetime.fromtimestamp(day_s, UTC).date()}{suffix}"


class Shelf:
    """Every file is replaced whole. The record is written before any other, and never claims too much."""

    def __init__(self, store: ObjectStore, site: str) -> None:
        """`site` is any text that only this site has."""
        self._store, self._site = store, site
        self.days = self._recorded()
        self.save()
        for folder in "", f"{DAYS}/", f"{PAGE}/":
            for name in filter(_DRAFT.fullmatch, store.list(folder)):
                store.delete(folder + name)
        sizes = {f"{DAYS}/{name}": size for name, size in store.sizes(DAYS).items()}
        self.held = {day_s for name in sizes if (day_s := _day_of(name)) is not None}
        """The days that had any file at first."""
        for day_s in self.held | self.days.keys():
            found = tuple(sizes[name] for each in DAY_SUFFIXES if (name := day_file(day_s, each)) in sizes)
            if day_s not in self.days or found != self.days[day_s].sizes:
                self.days[day_s] = Written("", found)

    def _recorded(self) -> dict[int, Written]:
        url, names = self._store.url, [name for name in self._store.list("") if not name.startswith(".")]
        if RECORD not in names:
            if others := sorted(set(names) - {"lost+found"}):
                raise InputError(
                    f"{url} holds other files, such as {others[0]!r}; name a new or empty folder"
                )
            return {}
        data = self._store.get(RECORD)
        try:
            head = msgspec.json.decode(data, type=_Head)
            check_format(head.format, FORMAT, Path(url, RECORD))
            if head.site != self._site:
                raise InputError(f"{url} holds another site's open data; name a new or empty folder")
            return msgspec.json.decode(data, type=_Record).days
        except msgspec.DecodeError as error:
            raise InputError(
                f"{url}/{RECORD} is damaged ({error}); empty the folder, and run this again"
            ) from None

    def save(self) -> None:
        self.update(RECORD, msgspec.json.encode(_Record(FORMAT, self._site, dict(sorted(self.days.items())))))

    def whole_days(self) -> list[int]:
        return sorted(day_s for day_s, each in self.days.items() if len(each.sizes) == len(DAY_SUFFIXES))

    def get(self, name: str) -> bytes | None:
        with suppress(Missing):
            return self._store.get(name)
        return None

    def put(self, name: str, data: bytes) -> None:
        headers = {"Content-Type": MEDIA[PurePosixPath(name).suffix], "Cache-Control": "no-cache"}
        self._store.put(name, data, headers)

    def update(self, name: str, data: bytes) -> None:
        """Leaves a file alone if it is already right, so that caches and mirrors need not fetch it again."""
        if self.get(name) != data:
            self.put(name, data)

    def remove_day(self, day_s: int) -> None:
        for suffix in DAY_SUFFIXES:
            self._store.delete(day_file(day_s, suffix))

    def remove_page_files(self, but: set[str]) -> None:
        for name in {f"{PAGE}/{name}" for name in self._store.sizes(PAGE)} - but:
            self._store.delete(name)


def _day_of(name: str) -> int | None:
    with suppress(ValueError):
        if found := _DAY_FILE.fullmatch(name.removeprefix(f"{DAYS}/")):
            return int(datetime.combine(date.fromisoformat(found[1]), datetime.min.time(), UTC).timestamp())
    return None


@contextmanager
def opened(
    out: str, folder: Path, settings: PublishSettings, keys: str = paths.ARCHIVE_KEYS
) -> Iterator[ObjectStore]:
    """Keeps other runs on this machine out: of that folder, or for a bucket of all this site's."""
    if re.fullmatch(rf"{S3}[^/@?]+(/[^@?]*)?", out):
        store: ObjectStore = Bucket(out, settings.endpoint, settings.region, folder / keys, "publish")
        lock = folder / paths.AUTHORITY
    elif "://" in out or not out:
        raise InputError(
            f"--out is a folder or s3://BUCKET/PREFIX, whose server is `endpoint` in {paths.PUBLISH}"
        )
    else:
        make_folder(lock := Path(out).expanduser())
        store = Folder(lock)
    store.purpose, descriptor = "the open data's store", os.open(lock, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise Unavailable(f"another `vicinal publish` is still at work on {out}") from None
        yield store
    finally:
        os.close(descriptor)
