"""Notes in a restored data folder which acknowledgements its backup may lack, and if no peer has them."""

import time
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged
from vicinal.site.files import unwrap, wrap, write_atomic
from vicinal.storage.damage import set_aside
from vicinal.storage.files import CellFiles

FORMAT = 1
NAME = "restored"
SLACK_S = 60.0
"""For the clocks of the machines that took the backup and restored it."""
_MAGIC = b"VICIREST"


def note_restoration(data_dir: Path, backup_taken_s: float) -> None:
    span_s = backup_taken_s - SLACK_S, time.time() + SLACK_S
    write_atomic(data_dir / NAME, wrap(_MAGIC, FORMAT, msgspec.json.encode(span_s)))


def read_restoration(data_dir: Path) -> tuple[float, float] | None:
    """The times of the backup and of the restore. A damaged note covers all time until it was written."""
    path = data_dir / NAME
    try:
        return msgspec.json.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=tuple[float, float])
    except FileNotFoundError:
        return None
    except Damaged:
        return 0.0, path.stat().st_mtime + SLACK_S


def restored_s(data_dir: Path) -> float:
    """When the folder was restored, or zero."""
    span_s = read_restoration(data_dir)
    return span_s[1] - SLACK_S if span_s else 0.0


def blank_mark(files: CellFiles) -> Path:
    """An empty file, which exists from when a replica finds that it lacks the past until it has caught up."""
    return files.folder / "blank"


def note_loss(files: CellFiles, nodes: list[str]) -> None:
    """Like damage, it is a problem until the operator deletes the note."""
    reason = (
        f"data may be lost, as a majority ({', '.join(nodes)}) started on empty or restored disks: what only "
        "they held is gone unless gateways send it again, and versions may have gone back"
    )
    set_aside(files.folder, [], reason)
