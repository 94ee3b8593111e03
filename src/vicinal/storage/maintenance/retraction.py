"""Takes windows that were published before their time out of a cell's files. The files are kept."""

import shutil
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from vicinal.replication.store import SPAN
from vicinal.replication.timeline import Retraction
from vicinal.storage import damage
from vicinal.storage.database import Row
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles

FOLDER = "retracted"


def retract(
    data_dir: Path, cell_id: str, retractions: Sequence[Retraction], applied: Sequence[Retraction] = ()
) -> None:
    """Removes the windows from a cell that is not open. It is safe to repeat after a crash.

    Reports for windows that an `applied` retraction covers came at the right time, and are kept.
    """
    files = CellFiles(data_dir, cell_id)
    if not files.folder.exists():
        return

    def keep(table: str, row: Row) -> bool:
        if table != "reports":
            return not any(each.voids(row[0], row[1]) for each in retractions)
        return any(each.voids(row[0], 0) for each in applied) or not any(
            each.voids(row[0], 0) for each in retractions
        )

    spans = [
        files.history(number)
        for number in files.history_spans()
        if any(each.first // SPAN <= number <= (each.end - 1) // SPAN for each in retractions)
    ]
    for path in (files.checkpoint, files.index.path, files.index.wal, files.index.shm):
        path.unlink(missing_ok=True)
    for file in [files.hot, *spans]:
        damage.remake(file, files.folder, "it held windows from before their time", keep, FOLDER)
    shutil.rmtree(data_dir / "hourly", ignore_errors=True)
    with closing(Disk(files)):
        pass
