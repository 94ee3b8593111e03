"""Copies a running node's data, and checks every byte."""

import os
import re
import shutil
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path

import msgspec

from vicinal.core.errors import Damaged, InputError, VicinalError
from vicinal.replication.store import SPAN
from vicinal.site import paths
from vicinal.site.auth.tokens import Access
from vicinal.site.files import new_folder
from vicinal.site.plan import keep_configurations
from vicinal.site.site import Site
from vicinal.storage import history
from vicinal.storage.database import Database, File, connect, explained
from vicinal.storage.datadir import CELLS, Stamp, check_stamp, read_stamp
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
    drop_log,
    finish_copy,
    no_progress,
    salvage,
    sha256_of,
)
from vicinal.storage.maintenance.manifest import (
    RECORDS_LEVEL,
    Manifest,
    SavedCell,
    SavedSpan,
    read_manifest,
    write_manifest,
)
from vicinal.storage.reader import BlockReader
from vicinal.storage.serials import Span


def back_up(
    site: Site,
    node: str,
    data_dir: Path,
    out: Path,
    link_to: Path | None = None,
    progress: Progress = no_progress,
) -> Manifest:
    """Copies a node's data to `out`. Sound files that are unchanged since `link_to` become hard links.

    That includes cells that have moved away and are not yet erased, since these may be the only good copy.
    """
    stamp = read_stamp(data_dir)
    if stamp is None:
        raise InputError(f"{data_dir} holds no node's data; name the node's folder with --data")
    check_stamp(data_dir, stamp, Stamp(site.id, site.node(node).name))
    _check_chain(site, data_dir)
    earlier = read_manifest(link_to, site).cells if link_to else {}
    manifest = Manifest(stamp, time.time(), {}, Access(site.path, data_dir).data)
    with new_folder(out) as draft:
        # The timeline goes first, so that it calls no retraction applied which a copied cell may lack.
        copy_timeline(data_dir, draft)
        copy_departed(data_dir, draft)  # Likewise, it must tell of no revision that a copied cell may lack.
        for cell in site.membership.replicas:
            source, target = CellFiles(data_dir, cell), CellFiles(draft, cell)
            spans = earlier[cell].spans if cell in earlier else {}
            linkable = _Linkable(CellFiles(link_to or draft, cell), spans)
            if source.folder.exists() and (saved := _unless_erased(source, target, linkable, progress)):
                manifest.cells[cell] = saved
        # The chain goes last, so that it has every retraction since, and each change that a block names.
        site.extend(site.unread())
        keep_configurations(site.configurations, draft)
        copy_started(data_dir, draft)
        salvage(data_dir / paths.SHARES, draft / paths.SHARES)
        salvage(data_dir / paths.STOPPAGES, draft / paths.STOPPAGES)
        write_floor(draft, read_floor(data_dir))
        if site.level >= RECORDS_LEVEL:
            records = filter(Path.is_file, [*draft.iterdir(), *(draft / paths.LEARNED).rglob("*")])
            hashes = {str(path.relative_to(draft)): sha256_of(path) for path in records}
            manifest = msgspec.structs.replace(manifest, records=hashes)
        copy_receipts(data_dir, draft)
        write_manifest(draft, manifest)
    return manifest


def _check_chain(site: Site, data_dir: Path) -> None:
    """Raises `Damaged` if a configuration cannot be read, since the later ones' cells would be left out."""
    stored = [int(path.stem) for path in (data_dir / paths.LEARNED / paths.PLANS).glob("[0-9]*.plan")]
    stored += [int(m[1]) for path in data_dir.glob(f"{CELLS}/*") if (m := re.match(r"p(\d+)-", path.name))]
    site.extend(site.unread())
    if max(stored, default=0) > site.newest.number:
        path = paths.plan_file(data_dir / paths.LEARNED, site.newest.number + 1)
        raise Damaged(f"{path} is damaged or missing, so nothing is backed up: {CHAIN_REMEDY}")


class _Linkable(msgspec.Struct, frozen=True):
    files: CellFiles
    spans: dict[int, SavedSpan]

    def link(self, span: Span, source: File, target: File) -> SavedSpan | None:
        """The same serials are not enough: after all replicas were restored, they may have other contents."""
        saved, earlier = self.spans.get(span.number), self.files.history(span.number)
        with suppress(OSError, VicinalError):  # It is gone, damaged, or on another file system.
            if saved and saved.digest == span.digest and sha256_of(earlier.path) == saved.sha256:
                target.path.parent.mkdir(exist_ok=True)
                os.link(earlier.path, target.path)
                try:
                    same = history.checksums(target) == history.checksums(source)
                finally:
                    drop_log(target)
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
    saved = SavedCell(finish_copy(target.hot), {})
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
    copy_checkpoint(source, target)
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
    copy_summaries(source, target)
    return msgspec.structs.replace(saved, stubs_sha256=finish_copy(target.stubs), evicted_spans=evicted)


def _back_up_span(expected: Span, source: File, target: File) -> SavedSpan:
    _snapshot(source, target)
    _blaming(source, lambda: history.verify(target, expected))
    with closing(Database(target)) as copy:
        found = history.survey(copy, expected.number)
    return SavedSpan(found.count, found.digest, finish_copy(target))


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
