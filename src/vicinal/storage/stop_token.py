"""The file in which a replica keeps the token of its last clean stop."""

import msgspec

from vicinal.core.errors import VicinalError
from vicinal.replication.interfaces import StopToken
from vicinal.site.files import unwrap, wrap, write_atomic
from vicinal.storage.files import CellFiles

NAME, FORMAT = "token", 1
_MAGIC = b"VICISTOP"


def keep_token(files: CellFiles, token: StopToken) -> None:
    write_atomic(files.folder / NAME, wrap(_MAGIC, FORMAT, msgspec.msgpack.encode(token)))


def read_token(files: CellFiles) -> StopToken | None:
    """The token of the last clean stop. Only the peer that holds it knows if it has been used since."""
    path = files.folder / NAME
    try:
        return msgspec.msgpack.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=StopToken)
    except (VicinalError, OSError):
        return None
