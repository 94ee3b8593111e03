"""The estimator's learned state. It can be learned again, so a bad file only costs time."""

import logging
from pathlib import Path

from vicinal.core.errors import Unavailable, VicinalError
from vicinal.site.files import discard_drafts, make_folder, unwrap, wrap, write_atomic
from vicinal.storage.files import CellFiles

FORMAT = 1
_MAGIC = b"VICIMODL"

log = logging.getLogger(__name__)


def save(data_dir: Path, cell_id: str, state: bytes) -> None:
    """Stores the state. Raises `Unavailable` if the disk refuses, and then leaves the last one whole."""
    path = CellFiles(data_dir, cell_id).checkpoint
    try:
        make_folder(path.parent)
        discard_drafts(path)
        write_atomic(path, wrap(_MAGIC, FORMAT, state))
    except OSError as error:
        raise Unavailable(f"cannot write {path}: {error.strerror}") from error


def load(data_dir: Path, cell_id: str) -> bytes | None:
    path = CellFiles(data_dir, cell_id).checkpoint
    try:
        return bytes(unwrap(_MAGIC, FORMAT, path.read_bytes(), path))
    except FileNotFoundError:
        return None
    except (VicinalError, OSError) as error:
        log.warning("the estimator will learn afresh: %s", error)
        return None
