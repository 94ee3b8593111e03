"""Where a node notes how far retention has deleted."""

from pathlib import Path

from vicinal.core.errors import Damaged
from vicinal.site.files import unwrap, wrap, write_atomic

FORMAT = 1
_MAGIC = b"VICIFLOR"
_NAME = "deleted"


def read_floor(data_dir: Path) -> int:
    """The window before which history was deleted. It is zero if none was, or if the note is damaged."""
    path = data_dir / _NAME
    try:
        return int.from_bytes(unwrap(_MAGIC, FORMAT, path.read_bytes(), path))
    except (OSError, Damaged):
        return 0


def write_floor(data_dir: Path, window: int) -> None:
    if window:
        write_atomic(data_dir / _NAME, wrap(_MAGIC, FORMAT, window.to_bytes(8)))
    else:
        (data_dir / _NAME).unlink(missing_ok=True)
