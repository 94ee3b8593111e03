"""Brings the validated files up to date with the nodes' hours and the log. Every call blocks."""

import io
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
import pyarrow as pa
import pyarrow.parquet as pq

from vicinal.archive.store import ObjectStore
from vicinal.client.client import Client
from vicinal.core.errors import Damaged
from vicinal.logbook import book
from vicinal.logbook.entries import Amendment, Entry, amendments_in_force
from vicinal.opendata.as_read import HoursAsRead, digest_of
from vicinal.opendata.settings import PublishSettings
from vicinal.quality.days import Day
from vicinal.quality.source import Published
from vicinal.validated import manifest
from vicinal.validated.amending import amended_readings, on_day, validate
from vicinal.validated.manifest import FOLDER, MANIFEST, DayFile, Manifest
from vicinal.validated.visits import visits_on


class _AmendedHours(HoursAsRead):
    def __init__(
        self, client: Client, source: Published, settings: PublishSettings, folder: Path, entries: list[Entry]
    ) -> None:
        super().__init__(client, source, settings, folder)
        self._amendments = [each.act for each in entries if isinstance(each.act, Amendment)]
        for day_s in self.stamps:
            keys = [
                each.key for each, act in zip(entries, self._amendments, strict=True) if on_day(act, day_s)
            ]
            self.stamps[day_s] += f"-{digest_of(keys)}"

    def _to_correct(self, day: Day) -> Day:
        return amended_readings(day, self._amendments)

    def read(self, days: Sequence[int]) -> Iterator[pa.Table]:
        source = self._source
        for day_s, rows in zip(days, super().read(days), strict=True):
            if any(on_day(each, day_s) for each in self._amendments):
                visits = visits_on(source.lists, day_s, source.site.window_s)
                yield validate(rows, day_s, self._amendments, source.network.kinds, visits)
            else:
                yield rows


def build(
    store: ObjectStore, client: Client, settings: PublishSettings, folder: Path, entries: list[Entry]
) -> Manifest:
    """`entries` are all the log's, and `folder` has the table of references."""
    in_force, earlier, sizes = amendments_in_force(entries), None, store.sizes(FOLDER)
    with suppress(Damaged):
        earlier = manifest.read(store)
    days = {
        day_s: file if sizes.get(file.name) == file.size else msgspec.structs.replace(file, stamp="")
        for day_s, file in (earlier.days if earlier else {}).items()
    }
    hours = _AmendedHours(client, Published(client), settings, folder, in_force)
    outdated = hours.outdated({day_s: file.stamp for day_s, file in days.items()})
    for day_s, rows in zip(outdated, hours.read(outdated), strict=True):
        pq.write_table(rows, written := io.BytesIO(), compression="zstd")
        data = written.getvalue()
        days[day_s] = DayFile(hours.stamps[day_s], manifest.name_of(day_s, data), len(data))
        store.put(f"{FOLDER}/{days[day_s].name}", data)
    names = sorted(book.name_of(each.key) for each in entries)
    made = Manifest(
        manifest.FORMAT, {s: days[s] for s in hours.stamps}, [each.key for each in in_force], names
    )
    if made != earlier:
        store.put(f"{FOLDER}/{MANIFEST}", msgspec.json.encode(made))
    for name in store.sizes(FOLDER).keys() - {MANIFEST, *(file.name for file in made.days.values())}:
        store.delete(f"{FOLDER}/{name}")
    return made
