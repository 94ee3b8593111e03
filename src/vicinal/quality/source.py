"""Opens a folder that is either a recording or a site."""

import itertools
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc

from vicinal.client.client import Client
from vicinal.client.export import confirmed_cells
from vicinal.client.past_lists import PastLists
from vicinal.core.errors import InputError
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.quality.days import Day, DayMaker, Network, published_tables, recorded_days
from vicinal.quality.devices import Devices
from vicinal.quality.drift import LOOKED_AT_DAYS
from vicinal.quality.past_days import PastDays
from vicinal.recording.folder import TABLES, Recording, find_table
from vicinal.recording.tables.table import Mistakes, column_name, read_rows
from vicinal.schema.errors import NotPublished
from vicinal.site import paths

IDS_AT_ONCE = 50
"""They must fit in a URL."""


class Recorded:
    def __init__(self, folder: Path) -> None:
        self._recording = Recording.open(folder)
        self.network = Network.of_recording(self._recording)

    def days(self, count: int | None) -> Iterator[Day]:
        """The last `count`, or all."""
        days, first_s = self.days_with_past(count)
        return (day for day in days if day.start_s >= first_s)

    def days_with_past(self, count: int | None) -> tuple[Iterator[Day], float]:
        """All its days, and the time from which on they are the last `count`."""
        return recorded_days(self._recording), 0 if count is None else self._recording.end_s - count * DAY_S

    def kinds_once_listed(self, ids: Sequence[str]) -> set[tuple[str, str]]:
        """A recording has only one list."""
        return set()

    def label(self, name: str) -> dict[str, str]:
        """Each device's value in this column of the list."""
        path = find_table(self._recording.path, "sensors")
        assert path
        rows = read_rows(path, ["sensor_id", column_name(name)], Mistakes(path))
        return {sensor: value for _, (sensor, value) in rows}

    def devices(self) -> Devices:
        return Devices(self.network, self.days(LOOKED_AT_DAYS))


class Published:
    DAYS = 180
    """How many it gives unless it is told, and how many a corrected day rests on."""

    def __init__(self, client: Client) -> None:
        self._client = client
        if not (newest := client.districts(stat="avg")):
            raise NotPublished("no district has any results yet")
        self.end_s: float = pc.min(newest["window_end"]).as_py().timestamp()
        """Every cell has published up to here, under lists that `site` has."""
        self.whole_hours_end_s = int(self.end_s) // HOUR_S * HOUR_S
        self.site, self.listed = confirmed_cells(client), client.sensors()
        self.network = Network.of_site(self.site, self.listed)
        """Today's."""
        self.lists = PastLists(client, self.site)

    def days_with_past(self, count: int | None) -> tuple[Iterator[Day], float]:
        """The last `count` days and those that a correction learns from first, and when the former begin.

        They lack the hour that is not over yet.
        """
        end_s, count = self.whole_hours_end_s, count or self.DAYS
        first_s = ((end_s - 1) // DAY_S - count + 1) * DAY_S
        return self._days_until(end_s, count + self.DAYS - 1, PastDays(self.site, self.lists)), first_s

    def _days_until(self, end_s: float, count: int, maker: DayMaker | PastDays) -> Iterator[Day]:
        start_s = end_s - 1 - (count - 1) * DAY_S
        return itertools.starmap(maker.day, published_tables(self._client, self.site, start_s, end_s))

    def kinds_once_listed(self, ids: Sequence[str]) -> set[tuple[str, str]]:
        """Each id and kind that any list so far has had, among these ids."""
        return {
            (row["id"], row["kind"])
            for first in range(0, len(ids), IDS_AT_ONCE)
            for listing in self.lists.during(0, int(self.end_s) + DAY_S, ids[first : first + IDS_AT_ONCE])
            for row in listing.sensors.to_pylist()
        }

    def label_column(self, name: str) -> pa.Array:
        if (heading := column_name(name)) not in self.site.labels:
            raise InputError(
                f"the site has no label {name!r}; keep that column with `vicinal apply --labels`"
            )
        return self.listed["labels"].combine_chunks().field(heading)

    def label(self, name: str) -> dict[str, str]:
        """Each device's value. A device's sensors that have none take that of another."""
        pairs = zip(self.network.ids.to_pylist(), self.label_column(name).to_pylist(), strict=True)
        return {sensor: value for sensor, value in pairs if value}

    def devices(self) -> Devices:
        days = self._days_until(self.end_s, LOOKED_AT_DAYS, DayMaker(self.site, self.network))
        devices = Devices(self.network, days)
        devices.look_up_windows(self._client, self._client.window(scope="sensor", stat="avg"))
        return devices


@contextmanager
def opened(folder: Path, timeout_s: float) -> Iterator[Recorded | Published]:
    if (folder / paths.SETTINGS).exists():
        with Client.for_site(folder, timeout_s) as client:
            yield Published(client)
    else:
        yield Recorded(folder)


def check_output(out: Path, suffix: str, folder: Path) -> None:
    """Raises `InputError` now, rather than after the work, or in place of replacing a recording's table."""
    if out.suffix.lower() != suffix:
        raise InputError(f"--out must end in {suffix}, unlike {out}")
    if not out.parent.is_dir():
        raise InputError(f"there is no folder {out.parent} to write {out.name} in")
    if out.parent.resolve() == folder.resolve() and out.stem in TABLES:
        raise InputError(f"{out} is a name for one of the folder's own tables; choose another")
