"""Where a node keeps its part in an unfinished change of plan."""

from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged
from vicinal.replication.reconfiguration.messages import AcceptorState
from vicinal.site import paths
from vicinal.site.files import make_folder, unwrap, wrap, write_atomic

FORMAT = 1
_MAGIC = b"VICISEAL"


def write_acceptor(data_dir: Path, state: AcceptorState) -> None:
    make_folder(_path(data_dir).parent)
    write_atomic(_path(data_dir), wrap(_MAGIC, FORMAT, msgspec.msgpack.encode(state)))


def read_acceptor(data_dir: Path) -> AcceptorState | None:
    try:
        body = unwrap(_MAGIC, FORMAT, _path(data_dir).read_bytes(), _path(data_dir))
    except (FileNotFoundError, Damaged):
        return None
    return msgspec.msgpack.decode(body, type=AcceptorState)


def _path(data_dir: Path) -> Path:
    return data_dir / paths.LEARNED / "seal"
