"""Open data from hours that a test makes up, for a site that is not running."""

from datetime import UTC, datetime
from types import SimpleNamespace

import pyarrow as pa

from vicinal.archive.store import Folder
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.timing import DAY_S
from vicinal.opendata import settings
from vicinal.opendata.hours import SCHEMA
from vicinal.opendata.publisher import Publisher
from vicinal.schema.directory import SENSOR_COLUMNS


def row(start_s, id, mean, bound=None, **others):
    lo, hi = bound or (mean, mean)
    given = {"window_start": datetime.fromtimestamp(start_s, UTC), "id": id, "mean": mean, "lo": lo, "hi": hi}
    usual = {"scope": "sensor", "kind": "pm25", "unit": "µg/m³", "district_id": "d", "lat": 50.0, "lon": 5.0}
    return given | usual | {"measured": None if bound else mean, "suspect": False} | others


class MadeUp:
    """An `Hours`."""

    def __init__(self, rows):
        self._days = {}
        for each in rows:
            self._days.setdefault(int(each["window_start"].timestamp()) // DAY_S * DAY_S, []).append(each)
        self.stamps = {day_s: str(own) for day_s, own in self._days.items()}

    def outdated(self, published):
        return sorted(day_s for day_s, stamp in self.stamps.items() if published.get(day_s) != stamp)

    def read(self, days):
        return (pa.Table.from_pylist(self._days[day_s], SCHEMA) for day_s in days)


def publish(folder, rows, out, altered=lambda store: store, names=None):
    listed = pa.Table.from_pylist([{"id": "s", "kind": "pm25", "district": "d"}], SENSOR_COLUMNS)
    source = SimpleNamespace(
        listed=listed,
        network=SimpleNamespace(district=pa.array(["d"]), kinds=DEFAULT_KINDS),
        site=SimpleNamespace(district_names=names or {}),
        label_column=lambda name: pa.array([name]),
    )
    publisher = Publisher(folder, settings.load(folder), source)
    return publisher.publish(MadeUp(rows), altered(Folder(out)), lambda *_: None)
