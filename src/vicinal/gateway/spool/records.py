"""The spool's file format: checksummed records that can be found again after a torn write."""

import struct
import zlib
from collections.abc import Iterator
from typing import Any, Generic, TypeVar

import msgspec

from vicinal.core.reports.report import Outcome
from vicinal.gateway.clock import TimeBase

SEGMENT_WINDOWS = 360
"""One file has the reports of so many windows."""
T = TypeVar("T")
_HEADER = struct.Struct("<4sII")
"""The magic, the payload's length and its CRC-32."""


class ReportRecord(msgspec.Struct, array_like=True, frozen=True, tag=0):
    window: int
    origin: int
    """The `Clock.origin` that it was filed under."""
    trusted: bool
    report: bytes
    sheet: bytes
    """The readings, so that late ones can be added. A complete window's are in `RecentReadings`."""
    basis: TimeBase | None = None
    """If the clock had not been verified."""
    endings: tuple[int, ...] = ()
    """What `Sheet.endings` must be once its readings have left the disk."""


class OutcomeRecord(msgspec.Struct, array_like=True, frozen=True, tag=1):
    """The central tier's last word on the report at `offset` of the same file."""

    offset: int
    outcome: Outcome
    time_s: float


class VerifiedRecord(msgspec.Struct, array_like=True, frozen=True, tag=2):
    """The clock with this origin turned out to be right."""

    origin: int


class RefiledRecord(msgspec.Struct, array_like=True, frozen=True, tag=3):
    """The report at `offset` was misdated or outdated. Its readings are in other reports, if they fit any."""

    offset: int


class MisdatedRecord(msgspec.Struct, array_like=True, frozen=True, tag=4):
    """The clock of the report at `offset` was wrong, though it was proved; or else it was not after all."""

    offset: int
    misdated: bool = True


Record = ReportRecord | OutcomeRecord | VerifiedRecord | RefiledRecord | MisdatedRecord


class Framing(Generic[T]):
    """Each record starts with a magic, which ends in the format's version. The newest comes last."""

    def __init__(self, magics: tuple[bytes, ...], record_type: Any) -> None:
        self._magics, self._decode = magics, msgspec.msgpack.Decoder(record_type).decode

    def pack(self, record: T, magic: bytes = b"") -> bytes:
        payload = msgspec.msgpack.encode(record)
        return _HEADER.pack(magic or self._magics[-1], len(payload), zlib.crc32(payload)) + payload

    def unpack(self, data: bytes) -> Iterator[tuple[int, int, T | None]]:
        """Yields offset, size and record. The record is None for a stretch of damaged bytes."""
        offset = 0
        while offset < len(data):
            record, end = self._record_at(data, offset)
            if record is None:
                end = data.find(self._magics[-1][:-1], offset + 1)
                end = len(data) if end < 0 else end
            yield offset, end - offset, record
            offset = end

    def _record_at(self, data: bytes, offset: int) -> tuple[T | None, int]:
        start = offset + _HEADER.size
        if start > len(data):
            return None, start
        magic, size, checksum = _HEADER.unpack_from(data, offset)
        payload = memoryview(data)[start : start + size]
        if magic not in self._magics or not 0 < size == len(payload) or zlib.crc32(payload) != checksum:
            return None, start
        try:
            return self._decode(payload), start + size
        except msgspec.DecodeError:
            return None, start


def excess_bytes(damaged: bytes) -> int:
    """How much longer a damaged stretch is than its first record. That of a torn write is negative."""
    if len(damaged.rstrip(b"\0")) < _HEADER.size:
        return -1
    (_, size, checksum), payload = _HEADER.unpack_from(damaged), damaged[_HEADER.size :]
    return 0 if zlib.crc32(payload) == checksum else len(payload) - int(size)


UNNAMED_MAGIC = b"\xc1VS1"
"""Reports of version 1 name no site, so only the operator can say that they are this one's."""
MAGIC = b"\xc1VS4"
"""Version 1 lacks the basis and tag 3. Versions 1 and 2 lack tag 4. Sheets are deflated from version 4."""
_SPOOL: Framing[Record] = Framing((UNNAMED_MAGIC, b"\xc1VS2", b"\xc1VS3", MAGIC), Record)
pack, unpack = _SPOOL.pack, _SPOOL.unpack
