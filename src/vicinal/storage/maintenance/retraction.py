"""Takes windows that were published by a wrong time out of a cell's files."""

import shutil
from collections.abc import Sequence
from contextlib import closing, suppress

from vicinal.core.errors import VicinalError
from vicinal.replication.store import SPAN, Stub
from vicinal.replication.timeline import Retraction
from vicinal.storage import damage
from vicinal.storage.database import Row
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles
from vicinal.storage.reader import BlockReader

FOLDER = "retracted"


def retract(files: CellFiles, retractions: Sequence[Retraction], applied: Sequence[Retraction] = ()) -> None:
    """Removes the windows of retractions of one serial from a cell that is not open, and keeps their files.

    It is safe to repeat after a crash. Reports that have come since another node's retraction of the same
    serial was `applied` came at the right time, and stay.
    """
    serial = retractions[0].serial
    since = [each for each in applied if each.serial >= serial]

    def keep(table: str, row: Row) -> bool:
        if table != "reports":
            return not any(each.voids(row[0], row[1]) for each in retractions)
        return any(each.covers(row[0]) for each in since) or not any(
            each.covers(row[0]) for each in retractions
        )

    def is_touched(span: int) -> bool:
        return any(each.first // SPAN <= span <= (each.end - 1) // SPAN for each in retractions)

    spans = list(map(files.history, filter(is_touched, files.history_spans())))
    for path in (files.checkpoint, files.index.path, files.index.wal, files.index.shm):
        path.unlink(missing_ok=True)
    for file in [files.hot, *spans]:
        damage.remake(file, files.folder, "it held windows of a wrong time", keep, f"{FOLDER}/{serial}")
    shutil.rmtree(files.data_dir / "hourly", ignore_errors=True)
    with closing(Disk(files)) as disk:
        stubs = [_without(disk.evicted[n].stub(files), retractions) for n in filter(is_touched, disk.evicted)]
        disk.put_stubs(
            [each for each in stubs if each.serials], [each.span for each in stubs if not each.serials]
        )


def holds_void(files: CellFiles, retraction: Retraction) -> bool:
    """Whether the cell's index lists a window that the retraction has taken back."""
    with suppress(VicinalError), closing(BlockReader(files.data_dir, files.cell)) as reader:
        return any(
            serial <= retraction.void for serial in reader.serials(retraction.first, retraction.end).values()
        )
    return False


def _without(stub: Stub, retractions: Sequence[Retraction]) -> Stub:
    serials = {w: s for w, s in stub.serials.items() if not any(each.voids(w, s) for each in retractions)}
    return Stub(stub.span, serials, stub.pointer, stub.summaries)
