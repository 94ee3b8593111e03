"""The secrets that nodes have given a gateway for its datagrams, kept so that a restart needs no handshake.

The file is a cache, which is not synced: if it is lost, stale or damaged, the nodes give them again.
"""

from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged, TooNew
from vicinal.site.files import SECRET, unwrap, wrap
from vicinal.site.gateway_file import Secrets

NAME, FORMAT, _MAGIC = "datagram-secrets", 1, b"VICISCRT"


def read_secrets(data_dir: Path | None) -> Secrets | None:
    if data_dir:
        with suppress(OSError, Damaged, TooNew, msgspec.DecodeError):
            path = data_dir / NAME
            return msgspec.json.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=Secrets)
    return None


def keep_secrets(data_dir: Path | None, secrets: Secrets) -> None:
    if data_dir:
        with suppress(OSError):
            (path := data_dir / NAME).touch(SECRET)
            path.write_bytes(wrap(_MAGIC, FORMAT, msgspec.json.encode(secrets)))
