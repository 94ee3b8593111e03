"""Puts a backup into a node's data folder, checking every byte and keeping whatever is sound."""

import os
import shutil
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged, InputError
from vicinal.core.timing import FOREVER, time_text
from vicinal.replication.store import SPAN
from vicinal.site import paths
from vicinal.site.auth.tokens import Access
from vicinal.site.files import new_folder
from vicinal.site.plan import copy_learned, keep_configurations, read_configurations
from vicinal.site.site import Site
from vicinal.storage import damage
from vicinal.storage.database import Database, File
from vicinal.storage.datadir import CELLS, Stamp, write_stamp
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles
from vicinal.storage.floor import read_floor, write_floor
from vicinal.storage.maintenance.copying import (
    CHAIN_REMEDY,
    Progress,
    copy_checkpoint,
    copy_departed,
    copy_receipts,
    copy_started,
    copy_summaries,
    copy_timeline,
    finish_copy,
    no_progress,
    salvage,
    sha256_of,
)
from vicinal.storage.maintenance.manifest import (
    Manifest,
    SavedCell,
    SavedSpan,
    read_manifest,
)
from vicinal.storage.maintenance.restoration import mark_blank, note_restoration
from vicinal.storage.serials import Span


class Restored(msgspec.Struct, frozen=True):
    taken_s: float | None
    windows: dict[str, int]
    """By cell."""
    losses: list[str]
    """What was damaged or missing in the backup, and so has been left out."""


def restore(
    site: Site, node: str, backup: Path, data_dir: Path, progress: Progress = no_progress
) -> Restored:
    """Fills a new or empty folder with all that is sound of the node's cells, from any node's backup."""
    losses: list[str] = []
    try:
        manifest = read_manifest(backup, site)
    except Damaged as error:
        manifest = _listing(backup, site)
        losses.append(f"{error}, so files that are missing go unnamed, and the bundle's credentials apply")
    if unplanned := sorted(manifest.cells.keys() - site.membership.replicas.keys()):
        losses.append(f"the plan of cell {', '.join(unplanned)}, whose history is restored: {CHAIN_REMEDY}")
    cells, windows = _cells_for(site, site.node(node).name, backup, manifest), {}
    with new_folder(data_dir) as draft:
        write_stamp(draft, Stamp(site.id, node))
        for cell in cells:
            source, target, saved = CellFiles(backup, cell), CellFiles(draft, cell), manifest.cells[cell]
            if not _put_back(source.hot, target, target.hot, saved.hot_sha256):
                losses.append(f"{source.hot.path} is damaged: reports that were waiting may be missing")
            unsound = [
                number
                for number in progress(sorted(saved.spans), cell)
                if not _put_back(
                    source.history(number), target, target.history(number), saved.spans[number].sha256
                )
            ]
            losses += _put_back_stubs(source, target, saved)
            copy_checkpoint(source, target)
            mark_blank(target, float(FOREVER))  # Even a cell that has ended may lack revisions.
            with closing(Disk(target)) as disk:  # Builds the index, so that the node starts quickly.
                windows[cell] = sum(span.count for span in disk.spans.values())
                losses += [_loss(site, source, disk.spans[number], saved.spans[number]) for number in unsound]
            shutil.rmtree(target.folder / damage.FOLDER, ignore_errors=True)  # The backup keeps them.
        keep_configurations(read_configurations(site.path), draft)
        changes = copy_learned(backup, draft)
        losses += [f"{path} is damaged or missing: {CHAIN_REMEDY}" for path in changes]
        copy_started(backup, draft)
        salvage(backup / paths.SHARES, draft / paths.SHARES)
        salvage(backup / paths.STOPPAGES, draft / paths.STOPPAGES)
        copy_departed(backup, draft)
        copy_timeline(backup, draft)
        copy_receipts(backup / paths.EARLIER_RECEIPTS, draft)
        write_floor(draft, read_floor(backup))
        for name, sha256 in (manifest.records or {}).items():
            if backup / name not in changes and not (
                (draft / name).exists() and sha256_of(draft / name) == sha256
            ):
                losses.append(
                    f"{backup / name} is damaged or missing: only a peer can give back what it held"
                )
        note_restoration(draft, manifest.taken_s)
        if manifest.credentials:
            access = Access(site.path, draft)
            access.adopt(manifest.credentials)
            access.keep()
        _hand_over(draft)
    return Restored(manifest.taken_s or None, windows, losses)


def _hand_over(draft: Path) -> None:
    """What root restores goes to the owner of the folder around it, since the node may not run as root."""
    owner = draft.parent.stat()
    if os.geteuid() == 0 != owner.st_uid:
        for path in sorted([draft, *draft.rglob("*")], reverse=True):
            with suppress(PermissionError):  # A share may not let root do it.
                os.chown(path, owner.st_uid, owner.st_gid, follow_symlinks=False)


def _cells_for(site: Site, node: str, backup: Path, manifest: Manifest) -> list[str]:
    """The cells of a backup that the node is given. Raises `InputError` if the backup is of no use to it.

    Nodes move cells by themselves, so neither the folder nor the backup need know what the node holds now. It
    therefore gets back all of its own backup, and a spare, which may have replaced any node, all of any.
    """
    membership = site.membership
    if node == manifest.stamp.node or node in membership.pool.spares:
        return list(manifest.cells)
    cells = [
        cell
        for cell in manifest.cells
        if cell not in membership.replicas
        or node in membership.replicas[cell] + membership.target(cell) + membership.pool.sources(cell)
    ]
    if not cells:
        raise InputError(
            f"{backup} is of node {manifest.stamp.node}, and has none of the cells of {node}; use a backup "
            f"of {node}, or a recent one of a node that shares a cell with it"
        )
    return cells


def _loss(site: Site, source: CellFiles, found: Span, saved: SavedSpan) -> str:
    start = time_text(site.settings.timing.start_s(found.number * SPAN))
    return (
        f"{source.history(found.number).path} is damaged or missing: {found.count} of its "
        f"{saved.windows} windows from {start} were restored"
    )


def _listing(backup: Path, site: Site) -> Manifest:
    """Stands in for a damaged manifest. Each file's rows still have their own checksums."""
    cells = {}
    for folder in (backup / CELLS).glob("*/"):
        spans = {number: SavedSpan(0, 0, "") for number in CellFiles(backup, folder.name).history_spans()}
        cells[folder.name] = SavedCell("", spans)
    return Manifest(Stamp(site.id, "unknown"), 0.0, cells)


def _put_back_stubs(source: CellFiles, target: CellFiles, saved: SavedCell) -> list[str]:
    """Returns the losses."""
    copy_summaries(source, target)
    expected = saved.stubs_sha256 or source.stubs.path.exists()
    if expected and not _put_back(source.stubs, target, target.stubs, saved.stubs_sha256):
        return [f"{source.stubs.path} is damaged or missing: only peers can say what else the archive has"]
    return []


def _put_back(source: File, cell: CellFiles, target: File, sha256: str) -> bool:
    """Copies a file back, and returns whether it was sound. If not, its sound rows are kept."""
    target.path.parent.mkdir(parents=True, exist_ok=True)
    try:
        salvage(source.path, target.path)
        with closing(Database(target)) as copy:
            if not sha256:
                copy.verify()
        if sha256 in ("", finish_copy(target)):
            return True
    except Damaged:
        pass
    damage.remake(target, cell.folder, "it fails its checksum")
    return False
