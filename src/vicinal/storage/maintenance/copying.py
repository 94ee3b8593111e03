"""The copying of files that a backup and a restore share."""

import hashlib
import os
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from vicinal.site import paths
from vicinal.site.shared import keep_started, read_started
from vicinal.storage import checkpoint
from vicinal.storage.database import File
from vicinal.storage.datadir import TIMELINE
from vicinal.storage.files import CellFiles

SALVAGE_BYTES = 4096
CHAIN_REMEDY = "unless a peer sends it, the node needs a fresh bundle"
Progress = Callable[[Sequence[int], str], Iterable[int]]
"""Wraps one cell's spans, given the cell's id."""


def no_progress(spans: Sequence[int], _: str) -> Iterable[int]:
    return spans


def copy_summaries(source: CellFiles, target: CellFiles) -> None:
    """Each has a checksum of its own, and a node fetches one that is lost from the archive."""
    for path in source.summaries(0).parent.glob("[0-9]*"):
        target.summaries(0).parent.mkdir(exist_ok=True)
        salvage(path, target.summaries(0).with_name(path.name))


def finish_copy(copy: File) -> str:
    drop_log(copy)
    return sha256_of(copy.path)


def drop_log(copy: File) -> None:
    copy.wal.unlink(missing_ok=True)
    copy.shm.unlink(missing_ok=True)


def copy_started(source: Path, target: Path) -> None:
    if started := read_started(source):
        keep_started(target, started)


def copy_timeline(source: Path, target: Path) -> None:
    salvage(source / TIMELINE, target / TIMELINE)


def copy_receipts(source: Path, target: Path) -> None:
    """Copies the webhooks' receipts. One that is lost or damaged costs only repeated messages."""
    for path in source.glob(paths.RECEIPTS.format("*")):
        (target / paths.EARLIER_RECEIPTS).mkdir(exist_ok=True)
        salvage(path, target / paths.EARLIER_RECEIPTS / path.name)


def copy_departed(source: Path, target: Path) -> None:
    if (source / paths.DEPARTED).exists():
        (target / paths.DEPARTED).parent.mkdir(exist_ok=True)
        salvage(source / paths.DEPARTED, target / paths.DEPARTED)


def salvage(source: Path, target: Path) -> None:
    """Copies a file, with zeros for what cannot be read. One that cannot be opened is left out."""
    try:
        file = source.open("rb")
    except OSError:
        return
    with file, target.open("wb") as copy:
        for at in range(0, os.fstat(file.fileno()).st_size, SALVAGE_BYTES):
            try:
                data = os.pread(file.fileno(), SALVAGE_BYTES, at)
            except OSError:
                data = bytes(SALVAGE_BYTES)
            copy.write(data)


def copy_checkpoint(source: CellFiles, target: CellFiles) -> None:
    if state := checkpoint.load(source.data_dir, source.cell):
        checkpoint.save(target.data_dir, target.cell, state)


def sha256_of(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
