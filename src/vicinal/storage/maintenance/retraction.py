"""Takes windows that were published by a wrong time out of a cell's files, and puts them back."""

import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, suppress
from dataclasses import replace
from itertools import chain, islice

from vicinal.core.errors import Damaged
from vicinal.replication.store import SPAN, Value
from vicinal.replication.timeline import Retraction, Timeline
from vicinal.storage import damage, hot
from vicinal.storage.database import Database, File, Row
from vicinal.storage.disk import Disk
from vicinal.storage.files import CellFiles

FOLDER = "retracted"
VALUES_AT_ONCE = 32

RaiseVersions = Callable[[bytes, bytes, int], tuple[bytes, bytes]]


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

    spans = [
        files.history(number)
        for number in files.history_spans()
        if any(each.first // SPAN <= number <= (each.end - 1) // SPAN for each in retractions)
    ]
    for path in (files.checkpoint, files.index.path, files.index.wal, files.index.shm):
        path.unlink(missing_ok=True)
    for file in [files.hot, *spans]:
        damage.remake(file, files.folder, "it held windows of a wrong time", keep, f"{FOLDER}/{serial}")
    shutil.rmtree(files.data_dir / "hourly", ignore_errors=True)
    with closing(Disk(files)):
        pass


def reinstate(
    files: CellFiles, timeline: Timeline, retraction: Retraction, raise_versions: RaiseVersions
) -> None:
    """Puts back what the retractions that it `restores` set aside, with serials and versions above its own.

    Every replica raises a block by the same amount, so one serial still has one value. Whatever is missing or
    damaged here comes from the peers.
    """

    def raised(one: Value) -> Iterator[Value]:
        if by := timeline.rise(retraction, one.window, one.serial, files.cell):
            yield Value(one.window, one.serial + by, one.used, *raise_versions(one.summary, one.detail, by))

    with closing(Disk(files)) as disk:
        for folder in sorted((files.folder / FOLDER / str(retraction.restores)).glob("*/")):
            for path in sorted(folder.glob("*.db")):
                is_hot = path.name == files.hot.path.name
                file = replace(files.hot if is_hot else files.history(0), path=path)
                with suppress(Damaged):
                    if is_hot:
                        _restore_reports(disk, file, retraction)
                        continue
                    values = chain.from_iterable(map(raised, _values(file, retraction)))
                    while page := list(islice(values, VALUES_AT_ONCE)):
                        disk.commit(page)


def _restore_reports(disk: Disk, file: File, retraction: Retraction) -> None:
    with closing(Database(file)) as kept:
        for window in filter(retraction.covers, hot.pending(kept)):
            disk.change([hot.AddReports(hot.reports(kept, window))])


def _values(file: File, retraction: Retraction) -> Iterator[Value]:
    with closing(Database(file)) as kept:
        for window, serial, summary in kept.scan("summaries"):
            if retraction.covers(window):
                for _, _, used, detail in kept.select("details", "window = ? AND serial = ?", window, serial):
                    yield Value(window, serial, used, summary, detail)
