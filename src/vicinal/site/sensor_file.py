"""A configuration's sensor list on disk.

Format 1 is the list's columns, which must be decoded whole. Format 2, from level 2 on, is a `SensorTable`.
It may be a *patch*: only the gateways that differ from an earlier, whole list, which is its *base*. From
level 4, a small edit has no file at all: see `edited_list`.
"""

import mmap
import secrets
import shutil
import struct
import weakref
from collections import deque
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property
from itertools import starmap
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.errors import Damaged
from vicinal.core.sensors.city import City
from vicinal.site.files import ENVELOPE_BYTES, unwrap, version_of, wrap, wrapped_format
from vicinal.site.sensor_table import SensorTable, encode_table
from vicinal.site.sensors import StoredSensors

MAGIC, FORMAT = b"VICICITY", 2
PATCH_FROM_SENSORS = 100_000
"""A smaller list is stored whole, which keeps the order of its rows."""
PATCH_SHARE_MAX = 0.1
"""Of the gateways. Each patch holds all the changes since its base, so past this a new base is cheaper."""
MAPPED_FROM_BYTES = 4 << 20
FILES_KEPT = 4
_COLUMNS = {"gateway": "<i4", "district": "<i4", "kind": "u1", "lat": "<f8", "lon": "<f8"}
_PREFIX = struct.Struct(f"<{-ENVELOPE_BYTES % 8}xQ")
"""The table's size. It aligns the table in the file."""


@dataclass(frozen=True)
class Patch:
    """A list, given by how it differs from the last whole one."""

    city: City
    """The sensors of the gateways that are new or changed. They follow the others."""
    replaced: list[str]
    """Those gateways, and the ones that have gone."""


def encode_sensors(sensors: City | Patch, level: int) -> bytes:
    if isinstance(sensors, City) and level < 2:
        assert not sensors.traits.any()
        ids = {name: list(getattr(sensors, name)) for name in ("sensor_ids", "gateway_ids", "district_ids")}
        columns = {name: getattr(sensors, name).astype(kind).tobytes() for name, kind in _COLUMNS.items()}
        return wrap(MAGIC, 1, msgspec.msgpack.encode(ids | columns))
    city, replaced = (sensors, None) if isinstance(sensors, City) else (sensors.city, sensors.replaced)
    body = encode_table(city)
    body = b"".join([_PREFIX.pack(len(body)), body, msgspec.msgpack.encode(replaced)])
    return wrap(MAGIC, FORMAT, body)


_last_read: deque[StoredSensors] = deque(maxlen=FILES_KEPT)
"""These stay open. Any other stays open for as long as someone holds it."""


class SensorFile:
    """Every configuration that keeps the list shares this object. Any thread may use it."""

    def __init__(self, path: Path, base: "SensorFile | None", unstored: bytes | None = None) -> None:
        """Only a patch has a `base`. `unstored` is what the file would hold."""
        self.path, self.base, self._unstored = path, base, unstored
        self.copies: Path | None = None
        """Where to map a copy from. A mapped file that is overwritten in place would end the process."""
        self._opened: Callable[[], StoredSensors | None] = lambda: None
        self._mapped: dict[Path, tuple[int, int, int]] = {}
        """The `version_of` each file that is mapped for it."""
        self._is_patchable = False
        """Known once it has been opened."""

    def open(self) -> StoredSensors:
        """Raises `Damaged` or `OSError`. Call it for each question: it is quick once the file is open."""
        if (sensors := self._opened()) is None or any(starmap(_is_overwritten, self._mapped.items())):
            try:
                sensors, self._mapped = self._read()
            except FileNotFoundError:
                raise Damaged(f"{self.path} is missing") from None
            self._opened = weakref.ref(sensors)
            if self._unstored is None:
                _last_read.append(sensors)
        return sensors

    @cached_property
    def city(self) -> City:
        return self.open().whole()

    @property
    def stored(self) -> "SensorFile":
        """As for an `EditedList`."""
        return self

    def patch_for(self, city: City, gateways: Collection[str]) -> Patch | None:
        """The next list, which differs from this one in these gateways. None if it is best stored whole."""
        replaced = sorted(self.open().replaced.union(gateways))
        small = len(replaced) <= PATCH_SHARE_MAX * len(city.gateway_ids)
        if self._is_patchable and small and len(city) >= PATCH_FROM_SENSORS:
            return Patch(city.take(city.of_gateways(replaced)), replaced)
        return None

    def source_of(self, gateways: Collection[str]) -> "SensorFile":
        """Its base, if that has just the same sensors for these gateways."""
        return self.base if self.base and self.open().replaced.isdisjoint(gateways) else self

    def changed_since(self, earlier: object) -> set[str] | None:
        """The gateways that differ from those of an earlier list. None if that would take reading them."""
        return set() if earlier is self else None

    def check(self) -> None:
        """Raises `Damaged` or `OSError`."""
        _unwrapped(self.path, self.path.stat().st_size >= MAPPED_FROM_BYTES)

    def _contents(self) -> tuple[int, memoryview, dict[Path, tuple[int, int, int]]]:
        """The format, the body, and the version of the file itself if that is mapped."""
        if (data := self._unstored) is not None:
            return *_opened(memoryview(data), self.path), {}
        if (version := version_of(self.path))[2] < MAPPED_FROM_BYTES:
            return *_unwrapped(self.path, mapped=False), {}
        if self.copies:
            with suppress(Damaged, OSError, ValueError):  # As on a full disk.
                return *_mapped_copy(self.path, self.copies), {}
        return *_unwrapped(self.path, mapped=True), {self.path: version}

    def _read(self) -> tuple[StoredSensors, dict[Path, tuple[int, int, int]]]:
        format_, body, mapped = self._contents()
        self._is_patchable = format_ > 1
        if format_ == 1:
            stored = msgspec.msgpack.decode(body)
            stored |= {name: np.frombuffer(stored[name], kind) for name, kind in _COLUMNS.items()}
            return StoredSensors(SensorTable(encode_table(City(**stored)))), {}
        end = _PREFIX.size + _PREFIX.unpack_from(body)[0]
        table = SensorTable(body[_PREFIX.size : end])
        if self.base is None:
            return StoredSensors(table), mapped
        sensors = StoredSensors(table, self.base.open(), msgspec.msgpack.decode(body[end:], type=list[str]))
        return sensors, mapped | self.base._mapped


def _unwrapped(path: Path, mapped: bool) -> tuple[int, memoryview]:
    with path.open("rb") as file:
        data = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) if mapped else file.read()
    contents = _opened(memoryview(data), path)
    if isinstance(data, mmap.mmap):
        data.madvise(mmap.MADV_DONTNEED)  # The checksum has touched every page.
    return contents


def _opened(data: memoryview, path: Path) -> tuple[int, memoryview]:
    """The format and the body."""
    body = unwrap(MAGIC, FORMAT, data, path)
    return wrapped_format(data), body


def _mapped_copy(path: Path, folder: Path) -> tuple[int, memoryview]:
    """The copy is named by its checksum, so that a node's processes share one."""
    with path.open("rb") as file:
        copy = folder / f"{path.stem}-{file.read(ENVELOPE_BYTES).hex()}"
    with suppress(Damaged, OSError, ValueError):
        return _unwrapped(copy, mapped=True)
    folder.mkdir(mode=0o700, exist_ok=True)
    draft = folder / secrets.token_hex(8)
    try:
        contents = _unwrapped(shutil.copyfile(path, draft), mapped=True)
        draft.replace(copy)
    finally:
        draft.unlink(missing_ok=True)
    return contents


def _is_overwritten(path: Path, mapped: tuple[int, int, int]) -> bool:
    """Whether it has changed in place, as when a bundle is copied over it. Only that affects a mapping."""
    try:
        return (now := version_of(path))[0] == mapped[0] and now != mapped
    except OSError:
        return False
