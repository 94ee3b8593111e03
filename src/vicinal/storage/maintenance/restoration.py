"""Notes in a restored data folder which acknowledgements its backup may lack, and if no peer has them."""

import math
import os
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged
from vicinal.replication.reconfiguration.messages import Disk
from vicinal.site.files import sync, unwrap, wrap, write_atomic
from vicinal.storage.damage import set_aside
from vicinal.storage.datadir import write_disk
from vicinal.storage.files import CellFiles

FORMAT = 1
NAME = "restored"
SLACK_S = 60.0
"""For the clocks of the machines that took the backup and restored it."""
BLANK, BLANK_FORMAT = "blank", 2
SHOWN, SHOWN_FORMAT = "peers", 1
MENDED, MENDED_FORMAT = "mended", 1
_MAGIC, _BLANK_MAGIC, _SHOWN_MAGIC, _MENDED_MAGIC = b"VICIREST", b"VICIBLNK", b"VICIPEER", b"VICIMEND"


def note_restoration(data_dir: Path, backup_taken_s: float) -> None:
    span_s = backup_taken_s - SLACK_S, time.time() + SLACK_S
    write_atomic(data_dir / NAME, wrap(_MAGIC, FORMAT, msgspec.json.encode(span_s)))
    write_disk(data_dir, Disk.LOST)


def is_restored(data_dir: Path) -> bool:
    return os.access(data_dir / NAME, os.F_OK)


def read_restoration(data_dir: Path) -> tuple[float, float] | None:
    """The times of the backup and of the restore. A damaged note covers all time until it was written."""
    path = data_dir / NAME
    try:
        return msgspec.json.decode(unwrap(_MAGIC, FORMAT, path.read_bytes(), path), type=tuple[float, float])
    except FileNotFoundError:
        return None
    except Damaged:
        return 0.0, path.stat().st_mtime + SLACK_S


def backed_up_s(data_dir: Path) -> float:
    """When the backup was taken from which the folder was restored, or zero."""
    span_s = read_restoration(data_dir)
    return span_s[0] + SLACK_S if span_s else 0.0


def restored_s(data_dir: Path) -> float:
    """When the folder was restored, or zero."""
    span_s = read_restoration(data_dir)
    return span_s[1] - SLACK_S if span_s else 0.0


def mark_blank(files: CellFiles, since_s: float | None) -> None:
    """The mark exists from when a replica starts on an empty or restored disk until it has caught up."""
    if since_s is None:
        (files.folder / BLANK).unlink(missing_ok=True)
        sync(files.folder)
    else:
        write_atomic(files.folder / BLANK, wrap(_BLANK_MAGIC, BLANK_FORMAT, msgspec.json.encode(since_s)))


def blank_s(files: CellFiles) -> float | None:
    """The time in the mark, if there is one. It is infinite if that is damaged, or empty as 0.3.1's are."""
    path = files.folder / BLANK
    try:
        return msgspec.json.decode(unwrap(_BLANK_MAGIC, BLANK_FORMAT, path.read_bytes(), path), type=float)
    except FileNotFoundError:
        return None
    except (Damaged, OSError):
        return math.inf


def mark_mended(files: CellFiles, restored_s: float) -> None:
    """The replica has caught up since the restore at this time, though it may have no later window."""
    write_atomic(files.folder / MENDED, wrap(_MENDED_MAGIC, MENDED_FORMAT, msgspec.json.encode(restored_s)))


def is_mended(files: CellFiles, restored_s: float) -> bool:
    path = files.folder / MENDED
    with suppress(Damaged, OSError):
        body = unwrap(_MENDED_MAGIC, MENDED_FORMAT, path.read_bytes(), path)
        return msgspec.json.decode(body, type=float) == restored_s
    return False


def keep_shown(files: CellFiles, shown: dict[str, tuple[str, int]]) -> None:
    """Saves what a replica has seen its peers hold."""
    write_atomic(files.folder / SHOWN, wrap(_SHOWN_MAGIC, SHOWN_FORMAT, msgspec.json.encode(shown)))


def read_shown(files: CellFiles) -> dict[str, tuple[str, int]]:
    path = files.folder / SHOWN
    with suppress(Damaged, OSError):
        body = unwrap(_SHOWN_MAGIC, SHOWN_FORMAT, path.read_bytes(), path)
        return msgspec.json.decode(body, type=dict[str, tuple[str, int]])
    return {}


def note_loss(files: CellFiles, nodes: list[str]) -> None:
    """Like damage, it is a problem until the operator deletes the note."""
    reason = (
        f"data may be lost, as a majority ({', '.join(nodes)}) started on empty or older disks: what only "
        "they held is gone unless gateways send it again, or the archive has it"
    )
    set_aside(files.folder, [], reason)
