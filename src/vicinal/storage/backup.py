"""Copies a running node's data, and puts a copy back. Both check every byte, and leave all or nothing."""

import hashlib
import os
import shutil
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged, InputError
from vicinal.replication.store import SPAN
from vicinal.site.auth.tokens import Access
from vicinal.site.files import SECRET, new_folder, seal, unseal, write_new
from vicinal.site.plan import keep_plans
from vicinal.site.site import Site
from vicinal.storage import checkpoint, history
from vicinal.storage.archive import Archive
from vicinal.storage.database import Database, File, connect, explained
from vicinal.storage.datadir import Stamp, check_stamp, read_stamp, write_stamp
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles
from vicinal.storage.serials import Span

FORMAT = 2
MANIFEST = "manifest"
_MAGIC = b"VICIBACK"

Progress = Callable[[Sequence[int], str], Iterable[int]]
"""Wraps one cell's spans, given the cell's id."""


class SavedSpan(msgspec.Struct, frozen=True):
    windows: int
    digest: int
    sha256: str


class SavedCell(msgspec.Struct, frozen=True):
    hot_sha256: str
    spans: dict[int, SavedSpan]

    @property
    def windows(self) -> int:
        return sum(span.windows for span in self.spans.values())


class Manifest(msgspec.Struct, frozen=True):
    stamp: Stamp
    taken_s: float
    """It holds all that the node had stored by then."""
    cells: dict[str, SavedCell]
    credentials: bytes = b""
    """The list in force, which may be newer than the bundle of the node that is restored. From format 2."""


def _quietly(spans: Sequence[int], _: str) -> Iterable[int]:
    return spans


def back_up(
    site: Site,
    node: str,
    data_dir: Path,
    out: Path,
    link_to: Path | None = None,
    progress: Progress = _quietly,
) -> Manifest:
    """Files that are unchanged and sound in the earlier backup `link_to` become hard links to it."""
    stamp = read_stamp(data_dir)
    if stamp is None:
        raise InputError(f"{data_dir} holds no node's data; name the node's folder with --data")
    check_stamp(data_dir, stamp, Stamp(site.id, site.node(node).name))
    earlier = _read_manifest(link_to, site).cells if link_to else {}
    manifest = Manifest(stamp, time.time(), {}, Access(site.path, data_dir).data)
    with new_folder(out) as draft:
        for cell in site.cells_of(node):
            source, target = CellFiles(data_dir, cell.id), CellFiles(draft, cell.id)
            if source.folder.exists():
                saved = earlier[cell.id].spans if cell.id in earlier else {}
                linkable = _Linkable(CellFiles(link_to or draft, cell.id), saved)
                manifest.cells[cell.id] = _back_up_cell(source, target, linkable, progress)
        keep_plans(site.configurations, draft)
        write_new(draft / MANIFEST, seal(_MAGIC, FORMAT, msgspec.json.encode(manifest)), SECRET)
    return manifest


def restore(site: Site, node: str, backup: Path, data_dir: Path, progress: Progress = _quietly) -> Manifest:
    """Into a new or empty folder, from any node's backup. Returns what it restored: the cells they share."""
    manifest = _read_manifest(backup, site)
    held = [cell.id for cell in site.cells_of(site.node(node).name)]
    cells = {cell: manifest.cells[cell] for cell in held if cell in manifest.cells}
    if not cells:
        raise InputError(f"{backup} is of node {manifest.stamp.node}, and has none of the cells of {node}")
    with new_folder(data_dir) as draft:
        for cell, saved in cells.items():
            source, target = CellFiles(backup, cell), CellFiles(draft, cell)
            _put_back(source.hot, target.hot, saved.hot_sha256)
            for number in progress(sorted(saved.spans), cell):
                _put_back(source.history(number), target.history(number), saved.spans[number].sha256)
            _copy_checkpoint(source, target)
            Disk(target).close()  # Builds the index, so that the node starts quickly.
        keep_plans(site.configurations, draft)
        if manifest.credentials:
            Access(site.path, draft).adopt(manifest.credentials)
        write_stamp(draft, Stamp(site.id, node))
    return msgspec.structs.replace(manifest, cells=cells)


class _Linkable(msgspec.Struct, frozen=True):
    files: CellFiles
    spans: dict[int, SavedSpan]

    def link(self, span: Span, target: File) -> SavedSpan | None:
        saved, path = self.spans.get(span.number), self.files.history(span.number).path
        with suppress(OSError):  # It is gone, or on another file system.
            if saved and saved.digest == span.digest and _sha256(path) == saved.sha256:
                target.path.parent.mkdir(exist_ok=True)
                os.link(path, target.path)
                return saved
        return None


def _back_up_cell(source: CellFiles, target: CellFiles, earlier: _Linkable, progress: Progress) -> SavedCell:
    # Reports go first: one that is dropped meanwhile was absorbed by a block that is copied later.
    _snapshot(source.hot, target.hot)
    with closing(Database(target.hot)) as copy:
        _blaming(source.hot, copy.verify)
    saved = SavedCell(_finish(target.hot), {})
    with closing(Archive(source.data_dir, source.cell)) as archive:
        for number in progress(sorted({*archive.spans(), *source.history_spans()}), source.cell):
            span = Span.empty(number).raised(archive.serials(number * SPAN, (number + 1) * SPAN))
            file, copied = source.history(number), target.history(number)
            if span.count or file.path.exists():  # Else retention has just deleted it.
                saved.spans[number] = earlier.link(span, copied) or _back_up_span(span, file, copied)
    _copy_checkpoint(source, target)
    return saved


def _back_up_span(expected: Span, source: File, target: File) -> SavedSpan:
    _snapshot(source, target)
    _blaming(source, lambda: history.verify(target, expected))
    with closing(Database(target)) as copy:
        found = history.survey(copy, expected.number)
    return SavedSpan(found.count, found.digest, _finish(target))


def _snapshot(source: File, target: File) -> None:
    """SQLite copies the whole file as of one instant, without holding up its writer."""
    target.path.parent.mkdir(parents=True, exist_ok=True)
    with (
        closing(Database(source)) as live,
        explained(target.path),
        closing(connect(target.path, "rwc")) as copy,
    ):
        live.connection.backup(copy)


def _blaming(source: File, verify_copy: Callable[[], None]) -> None:
    try:
        verify_copy()
    except Damaged as error:
        raise Damaged(f"{source.path} is damaged; back up another node, or wait for its repair") from error


def _finish(copy: File) -> str:
    copy.wal.unlink(missing_ok=True)
    copy.shm.unlink(missing_ok=True)
    return _sha256(copy.path)


def _put_back(source: File, target: File, sha256: str) -> None:
    target.path.parent.mkdir(parents=True, exist_ok=True)
    shutil.copyfile(source.path, target.path)
    if _sha256(target.path) != sha256:
        raise Damaged(f"{source.path} fails its checksum; use another backup")


def _copy_checkpoint(source: CellFiles, target: CellFiles) -> None:
    if state := checkpoint.load(source.data_dir, source.cell):
        checkpoint.save(target.data_dir, target.cell, state)


def _read_manifest(backup: Path, site: Site) -> Manifest:
    path = backup / MANIFEST
    if not path.is_file():
        raise InputError(f"{backup} is not a backup: it has no {MANIFEST}")
    manifest = msgspec.json.decode(unseal(_MAGIC, FORMAT, path.read_bytes(), path), type=Manifest)
    if manifest.stamp.site != site.id:
        raise InputError(f"{backup} is a backup of another site")
    return manifest


def _sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
