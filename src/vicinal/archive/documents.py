"""The archive's small JSON files. Each begins with the SHA-256 of its rest, and then its format."""

import hashlib
from pathlib import Path
from typing import TypeVar

import msgspec

from vicinal.core.errors import Damaged
from vicinal.site.files import check_format

FORMAT = 1
_HEAD = b'{"sha256":"%s",'
_HEAD_BYTES = len(_HEAD % bytes(64))

T = TypeVar("T")


class _Versioned(msgspec.Struct):
    format: int


def encode(document: msgspec.Struct) -> bytes:
    rest = b'"format":%d,' % FORMAT + msgspec.json.encode(document)[1:]
    return _head_of(rest) + rest


def decode(data: bytes, kind: type[T], name: str) -> T:
    if data[:_HEAD_BYTES] != _head_of(data[_HEAD_BYTES:]):
        raise Damaged(f"{name} fails its checksum")
    check_format(msgspec.json.decode(data, type=_Versioned).format, FORMAT, Path(name))
    try:
        return msgspec.json.decode(data, type=kind)
    except msgspec.ValidationError:
        raise Damaged(f"{name} is another kind of file") from None


def _head_of(rest: bytes) -> bytes:
    return _HEAD % hashlib.sha256(rest).hexdigest().encode()
