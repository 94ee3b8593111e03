"""Copies a running node's data, and puts a copy back. Both check every byte."""

import hashlib
import os
import re
import shutil
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged, InputError, VicinalError
from vicinal.core.timing import time_text
from vicinal.replication.store import SPAN
from vicinal.site import paths
from vicinal.site.auth.tokens import Access
from vicinal.site.files import SECRET, new_folder, unwrap, wrap, write_new
from vicinal.site.plan import copy_learned, keep_configurations, read_configurations
from vicinal.site.shared import keep_started, read_started
from vicinal.site.site import Site
from vicinal.storage import checkpoint, damage, history
from vicinal.storage.database import Database, File, connect, explained
from vicinal.storage.datadir import CELLS, STAMP, TIMELINE, Stamp, check_stamp, read_stamp, write_stamp
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles
from vicinal.storage.floor import read_floor, write_floor
from vicinal.storage.maintenance.restoration import note_restoration
from vicinal.storage.reader import BlockReader
from vicinal.storage.serials import Span

FORMAT = 3
"""One with no stubs is still written as format 2, which the release before can restore."""
MANIFEST = "manifest"
_MAGIC = b"VICIBACK"
SALVAGE_BYTES = 4096
_CURE = "unless a peer sends it, the node needs a fresh bundle"

Progress = Callable[[Sequence[int], str], Iterable[int]]
"""Wraps one cell's spans, given the cell's id."""


class SavedSpan(msgspec.Struct, frozen=True):
    windows: int
    digest: int
    sha256: str


class SavedCell(msgspec.Struct, frozen=True):
    hot_sha256: str
    spans: dict[int, SavedSpan]
    stubs_sha256: str = ""
    evicted_spans: int = 0
    """The backup has only their stubs."""

    @property
    def windows(self) -> int:
        return sum(span.windows for span in self.spans.values())


class Manifest(msgspec.Struct, frozen=True):
    """What a backup holds, with a checksum for each file."""

    stamp: Stamp
    taken_s: float
    """The backup holds all that the node had stored by this time."""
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
    """Copies a node's data to `out`. Sound files that are unchanged since `link_to` become hard links.

    That includes cells that have moved away and are not yet erased, since these may be the only good copy.
    """
    stamp = read_stamp(data_dir)
    if stamp is None:
        raise InputError(f"{data_dir} holds no node's data; name the node's folder with --data")
    check_stamp(data_dir, stamp, Stamp(site.id, site.node(node).name))
    _check_chain(site, data_dir)
    earlier = _read_manifest(link_to, site).cells if link_to else {}
    manifest = Manifest(stamp, time.time(), {}, Access(site.path, data_dir).data)
    with new_folder(out) as draft:
        for cell in site.membership.replicas:
            source, target = CellFiles(data_dir, cell), CellFiles(draft, cell)
            spans = earlier[cell].spans if cell in earlier else {}
            linkable = _Linkable(CellFiles(link_to or draft, cell), spans)
            if source.folder.exists() and (saved := _unless_erased(source, target, linkable, progress)):
                manifest.cells[cell] = saved
        keep_configurations(site.configurations, draft)
        _copy_started(data_dir, draft)
        _copy_timeline(data_dir, draft)
        copy_receipts(data_dir, draft)
        write_floor(draft, read_floor(data_dir))
        format_ = FORMAT if any(cell.stubs_sha256 for cell in manifest.cells.values()) else FORMAT - 1
        write_new(draft / MANIFEST, wrap(_MAGIC, format_, msgspec.json.encode(manifest)), SECRET)
    return manifest


def _check_chain(site: Site, data_dir: Path) -> None:
    """Raises `Damaged` if a configuration cannot be read, since the later ones' cells would be left out."""
    stored = [int(path.stem) for path in (data_dir / paths.LEARNED / paths.PLANS).glob("[0-9]*.plan")]
    stored += [int(m[1]) for path in data_dir.glob(f"{CELLS}/*") if (m := re.match(r"p(\d+)-", path.name))]
    site.extend(site.unread())
    if max(stored, default=0) > site.newest.number:
        path = paths.plan_file(data_dir / paths.LEARNED, site.newest.number + 1)
        raise Damaged(f"{path} is damaged or missing, so nothing is backed up: {_CURE}")


class Restored(msgspec.Struct, frozen=True):
    taken_s: float | None
    windows: dict[str, int]
    """By cell."""
    losses: list[str]
    """What was damaged or missing in the backup, and so has been left out."""


def restore(site: Site, node: str, backup: Path, data_dir: Path, progress: Progress = _quietly) -> Restored:
    """Fills a new or empty folder with all that is sound of the node's cells, from any node's backup."""
    losses: list[str] = []
    try:
        manifest = _read_manifest(backup, site)
    except Damaged as error:
        manifest = _listing(backup, site)
        losses.append(f"{error}, so files that are missing go unnamed, and the bundle's credentials apply")
    if unplanned := sorted(manifest.cells.keys() - site.membership.replicas.keys()):
        losses.append(f"the plan of cell {', '.join(unplanned)}, whose history is restored: {_CURE}")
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
            _copy_checkpoint(source, target)
            with closing(Disk(target)) as disk:  # Builds the index, so that the node starts quickly.
                windows[cell] = sum(span.count for span in disk.spans.values())
                losses += [_loss(site, source, disk.spans[number], saved.spans[number]) for number in unsound]
            shutil.rmtree(target.folder / damage.FOLDER, ignore_errors=True)  # The backup keeps them.
        keep_configurations(read_configurations(site.path), draft)
        losses += [f"{path} is damaged or missing: {_CURE}" for path in copy_learned(backup, draft)]
        _copy_started(backup, draft)
        _copy_timeline(backup, draft)
        copy_receipts(backup / paths.EARLIER_RECEIPTS, draft)
        write_floor(draft, read_floor(backup))
        note_restoration(draft, manifest.taken_s)
        if manifest.credentials:
            access = Access(site.path, draft)
            access.adopt(manifest.credentials)
            access.keep()
    return Restored(manifest.taken_s or None, windows, losses)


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


class _Linkable(msgspec.Struct, frozen=True):
    files: CellFiles
    spans: dict[int, SavedSpan]

    def link(self, span: Span, source: File, target: File) -> SavedSpan | None:
        """The same serials are not enough: after all replicas were restored, they may have other contents."""
        saved, earlier = self.spans.get(span.number), self.files.history(span.number)
        with suppress(OSError, VicinalError):  # It is gone, damaged, or on another file system.
            if saved and saved.digest == span.digest and _sha256(earlier.path) == saved.sha256:
                target.path.parent.mkdir(exist_ok=True)
                os.link(earlier.path, target.path)
                try:
                    same = history.checksums(target) == history.checksums(source)
                finally:
                    _drop_log(target)
                if same:
                    return saved
        target.path.unlink(missing_ok=True)
        return None


def _unless_erased(
    source: CellFiles, target: CellFiles, earlier: _Linkable, progress: Progress
) -> SavedCell | None:
    """Backs up a cell. None if the node has erased it meanwhile, which it does once three others hold it."""
    try:
        saved = _back_up_cell(source, target, earlier, progress)
        if source.folder.exists():
            return saved
    except (VicinalError, OSError):
        if source.folder.exists():
            raise
    shutil.rmtree(target.folder, ignore_errors=True)
    return None


def _back_up_cell(source: CellFiles, target: CellFiles, earlier: _Linkable, progress: Progress) -> SavedCell:
    # Reports go first: one that is dropped meanwhile was absorbed by a block that is copied later.
    _snapshot(source.hot, target.hot)
    with closing(Database(target.hot)) as copy:
        _blaming(source.hot, copy.verify)
    saved = SavedCell(_finish(target.hot), {})
    with closing(BlockReader(source.data_dir, source.cell)) as reader:
        for number in progress(sorted({*reader.spans(), *source.history_spans()}), source.cell):
            file, copied = source.history(number), target.history(number)
            try:
                if span := _on_disk(reader, file, number):
                    saved.spans[number] = earlier.link(span, file, copied) or _back_up_span(
                        span, file, copied
                    )
            except VicinalError:
                if _on_disk(reader, file, number):
                    raise
                copied.path.unlink(missing_ok=True)
    _copy_checkpoint(source, target)
    # Stubs go last: a file that has gone meanwhile has one by now.
    return _back_up_stubs(source, target, saved) if source.stubs.path.exists() else saved


def _on_disk(blocks: BlockReader, file: File, number: int) -> Span | None:
    """What a history file must hold, or None if it has been evicted or deleted."""
    local = next((each.local for each in blocks.held(number * SPAN, (number + 1) * SPAN)), Span.empty(number))
    return local if local.count or file.path.exists() else None


def _back_up_stubs(source: CellFiles, target: CellFiles, saved: SavedCell) -> SavedCell:
    _snapshot(source.stubs, target.stubs)
    with closing(Database(target.stubs)) as copy:
        _blaming(source.stubs, copy.verify)
        evicted = len(copy.select("stubs"))
    _copy_summaries(source, target)
    return msgspec.structs.replace(saved, stubs_sha256=_finish(target.stubs), evicted_spans=evicted)


def _put_back_stubs(source: CellFiles, target: CellFiles, saved: SavedCell) -> list[str]:
    """Returns the losses."""
    _copy_summaries(source, target)
    expected = saved.stubs_sha256 or source.stubs.path.exists()
    if expected and not _put_back(source.stubs, target, target.stubs, saved.stubs_sha256):
        return [f"{source.stubs.path} is damaged or missing: only peers can say what else the archive has"]
    return []


def _copy_summaries(source: CellFiles, target: CellFiles) -> None:
    """Each has a checksum of its own, and a node fetches one that is lost from the archive."""
    for path in source.summaries(0).parent.glob("[0-9]*"):
        target.summaries(0).parent.mkdir(exist_ok=True)
        _salvage(path, target.summaries(0).with_name(path.name))


def _back_up_span(expected: Span, source: File, target: File) -> SavedSpan:
    _snapshot(source, target)
    _blaming(source, lambda: history.verify(target, expected))
    with closing(Database(target)) as copy:
        found = history.survey(copy, expected.number)
    return SavedSpan(found.count, found.digest, _finish(target))


def _snapshot(source: File, target: File) -> None:
    """Copies a database as of one instant, without holding up its writer."""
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
    _drop_log(copy)
    return _sha256(copy.path)


def _drop_log(copy: File) -> None:
    copy.wal.unlink(missing_ok=True)
    copy.shm.unlink(missing_ok=True)


def _put_back(source: File, cell: CellFiles, target: File, sha256: str) -> bool:
    """Copies a file back, and returns whether it was sound. If not, its sound rows are kept."""
    target.path.parent.mkdir(parents=True, exist_ok=True)
    try:
        _salvage(source.path, target.path)
        with closing(Database(target)) as copy:
            if not sha256:
                copy.verify()
        if sha256 in ("", _finish(target)):
            return True
    except Damaged:
        pass
    damage.remake(target, cell.folder, "it fails its checksum")
    return False


def _copy_started(source: Path, target: Path) -> None:
    if started := read_started(source):
        keep_started(target, started)


def _copy_timeline(source: Path, target: Path) -> None:
    _salvage(source / TIMELINE, target / TIMELINE)


def copy_receipts(source: Path, target: Path) -> None:
    """One that is lost or damaged costs only repeated messages."""
    for path in source.glob(paths.RECEIPTS.format("*")):
        (target / paths.EARLIER_RECEIPTS).mkdir(exist_ok=True)
        _salvage(path, target / paths.EARLIER_RECEIPTS / path.name)


def _salvage(source: Path, target: Path) -> None:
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


def _copy_checkpoint(source: CellFiles, target: CellFiles) -> None:
    if state := checkpoint.load(source.data_dir, source.cell):
        checkpoint.save(target.data_dir, target.cell, state)


def _read_manifest(backup: Path, site: Site) -> Manifest:
    path = backup / MANIFEST
    if not path.exists() and ((backup / STAMP).exists() or not (backup / CELLS).is_dir()):
        raise InputError(f"{backup} is not a backup: it has no {MANIFEST}")
    try:
        data = path.read_bytes()
    except OSError as error:
        raise Damaged(f"{path} cannot be read ({error.strerror})") from None
    manifest = msgspec.json.decode(unwrap(_MAGIC, FORMAT, data, path), type=Manifest)
    if manifest.stamp.site != site.id:
        raise InputError(f"{backup} is a backup of another site")
    return manifest


def _sha256(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
