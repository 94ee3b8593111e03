"""The secrets that nodes have given a gateway for its datagrams, kept so that a restart needs no handshake.

The file is a cache, which is not synced: if it is lost, stale or damaged, the nodes give them again.
"""

from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged, TooNew
from vicinal.site.files import SECRET, unwrap, wrap

NAME, FORMAT, _MAGIC = "datagram-secrets", 1, b"VICISCRT"


class Secret(msgspec.Struct, frozen=True):
    value: bytes
    serial: str
    """Of the certificate of the node that gave it."""


class _Kept(msgspec.Struct, frozen=True):
    sender: bytes
    """The Sender ID of the token that they are for."""
    by_node: dict[str, Secret]


def read_secrets(data_dir: Path | None, sender: bytes) -> dict[str, Secret]:
    if data_dir:
        with suppress(OSError, Damaged, TooNew, msgspec.DecodeError):
            path = data_dir / NAME
            kept = msgspec.json.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=_Kept)
            if kept.sender == sender:
                return kept.by_node
    return {}


def keep_secrets(data_dir: Path | None, sender: bytes, by_node: dict[str, Secret]) -> None:
    if data_dir:
        with suppress(OSError):
            (path := data_dir / NAME).touch(SECRET)
            path.write_bytes(wrap(_MAGIC, FORMAT, msgspec.json.encode(_Kept(sender, by_node))))
