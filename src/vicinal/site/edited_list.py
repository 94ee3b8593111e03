"""A sensor list that is a stored one, and the rows that edits have changed since.

Each edit's rows are in its header, so an edit is stored and sent at the size of what it changes.
"""

import weakref
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterator, Sequence
from dataclasses import replace
from functools import cached_property
from pathlib import Path

import msgspec
import numpy as np

from vicinal.core.arrays import Ints
from vicinal.core.sensors.city import City
from vicinal.core.sensors.delta import Delta
from vicinal.core.sensors.roster import Roster
from vicinal.site.sensor_file import FILES_KEPT, Patch, SensorFile
from vicinal.site.sensor_table import Row, SensorTable, encode_table
from vicinal.site.sensors import Choose, Chosen, Sensors, every_row

_DECODER = msgspec.msgpack.Decoder(dict[int, Row | None])


def changed_rows(delta: Delta) -> dict[int, Row | None]:
    """By rank. None retires the sensor."""
    return _DECODER.decode(delta.data)


def city_of_rows(rows: Sequence[Row]) -> City:
    ids, kinds, gateways, districts, lat, lon, traits = (
        [getattr(row, name) for row in rows] for name in Row.__struct_fields__[:-1]
    )
    city = City.from_columns(ids, gateways, districts, np.array(kinds), np.array(lat), np.array(lon))
    return replace(city, traits=np.array(traits, np.uint32))


def list_delta(old: Sensors, city: City, gateways: Collection[str]) -> Delta:
    """From the `old` list to one that differs only in these gateways. Its new sensors follow the others."""
    were = {(row.id, row.kind): row for name in sorted(gateways) for row in old.rows_of(name)}
    new, rank = city.take(city.of_gateways(gateways)), old.next_rank
    changes: dict[int, Row | None] = {}
    names = (
        (new.gateway_ids[at] for at in new.gateway.tolist()),
        (new.district_ids[at] for at in new.district.tolist()),
    )
    values = new.lat.tolist(), new.lon.tolist(), new.traits.tolist()
    for key, *rest in zip(new.key_index, *names, *values, strict=True):
        if (was := were.pop(key, None)) is None:
            changes[rank] = Row(*key, *rest, rank)  # type: ignore[call-arg]
            rank += 1
        elif was != (row := Row(*key, *rest, was.rank)):  # type: ignore[call-arg]
            changes[was.rank] = row
    changes |= dict.fromkeys(row.rank for row in were.values())
    return Delta(len(changes), msgspec.msgpack.encode(changes), tuple(sorted(gateways)))


class EditedSensors(Sensors):
    """A question about one gateway decodes only the edits that have changed that."""

    def __init__(self, stored: Sensors, deltas: Sequence[Delta]) -> None:
        self.stored, self._deltas = stored, deltas

    @property
    def gateway_ids(self) -> list[str]:
        return self._names[0]

    @property
    def district_ids(self) -> list[str]:
        return self._names[1]

    @cached_property
    def replaced(self) -> frozenset[str]:
        return self.stored.replaced.union(self._by_gateway)

    @property
    def next_rank(self) -> int:
        return max(self.stored.next_rank, max(self._changes, default=0) + 1)

    def chosen(self, choose: Choose) -> Iterator[Chosen]:
        for table, rows, ranks in self.stored.chosen(choose):
            kept = ~np.isin(ranks, self._changed_ranks)
            yield Chosen(table, rows[kept], ranks[kept])
        table, ranks = self._table
        rows = choose(table)
        yield Chosen(table, rows, ranks[table.places(rows)])

    def look_up(self, sensor: str) -> Iterator[tuple[int, str, int]]:
        yield from (each for each in self.stored.look_up(sensor) if each[2] not in self._changes)
        yield from ((row.kind, row.district, row.rank) for row in self._by_id.get(sensor, ()))

    def rows_of(self, gateway: str) -> list[Row]:
        rows: dict[int, Row | None] = {row.rank: row for row in self.stored.rows_of(gateway)}
        for delta in self._by_gateway.get(gateway, ()):
            rows |= changed_rows(delta)
        return sorted(row for row in rows.values() if row and row.gateway == gateway)

    def district_sizes(self, gateways: Collection[str]) -> Counter[str]:
        edited = (row.district for name in gateways if name in self._by_gateway for row in self.rows_of(name))
        return self.stored.district_sizes(
            [name for name in gateways if name not in self._by_gateway]
        ) + Counter(edited)

    def roster(self, gateway: str) -> Roster | None:
        if gateway not in self._by_gateway:
            return self.stored.roster(gateway)
        if not (rows := self.rows_of(gateway)):
            return None
        ids, kinds, _, _, lat, lon, traits, _ = zip(*map(msgspec.structs.astuple, rows), strict=True)
        return Roster(gateway, ids, kinds, lat, lon, traits if any(traits) else ())

    def digest_and_kinds(self, gateway: str) -> tuple[int, bytes] | None:
        if gateway not in self._by_gateway:
            return self.stored.digest_and_kinds(gateway)
        roster = self.roster(gateway)
        return (roster.digest(), bytes(roster.kinds)) if roster else None

    @cached_property
    def _by_gateway(self) -> dict[str, list[Delta]]:
        found = defaultdict[str, list[Delta]](list)
        for delta in self._deltas:
            for name in delta.gateways:
                found[name].append(delta)
        return found

    @cached_property
    def _changes(self) -> dict[int, Row | None]:
        return {rank: row for delta in self._deltas for rank, row in changed_rows(delta).items()}

    @cached_property
    def _changed_ranks(self) -> Ints:
        return np.array(list(self._changes), np.int32)

    @cached_property
    def _by_id(self) -> dict[str, list[Row]]:
        found = defaultdict[str, list[Row]](list)
        for row in filter(None, self._changes.values()):
            found[row.id].append(row)
        return found

    @cached_property
    def _table(self) -> tuple[SensorTable, Ints]:
        """The changed rows, and their ranks in order."""
        rows = [row for _, row in sorted(self._changes.items()) if row]
        return SensorTable(encode_table(city_of_rows(rows))), np.array([row.rank for row in rows], np.int32)

    @cached_property
    def _names(self) -> tuple[list[str], list[str]]:
        parts = [table.names(rows) for table, rows, _ in self.chosen(every_row)]
        gateways, districts = (sorted(set[str]().union(*names)) for names in zip(*parts, strict=True))
        return gateways, districts


_last_opened: deque[EditedSensors] = deque(maxlen=FILES_KEPT)


class EditedList:
    """Stands where a `SensorFile` would. Any thread may use it."""

    def __init__(self, path: Path, previous: "ListSource", delta: Delta) -> None:
        """`path` is that of the header which has the `delta`."""
        self.path, self.previous, self.delta = path, previous, delta
        self.stored: SensorFile = previous.stored
        """The last list before it that has a file."""
        self._opened: weakref.ref[EditedSensors] | None = None

    def open(self) -> Sensors:
        """Raises what `SensorFile.open` does."""
        stored, sensors = self.stored.open(), self._opened() if self._opened else None
        if sensors is None or sensors.stored is not stored:
            sensors = EditedSensors(stored, self.deltas_since(self.stored) or ())
            self._opened = weakref.ref(sensors)
            _last_opened.append(sensors)
        return sensors

    @cached_property
    def city(self) -> City:
        return self.open().whole()

    def deltas_since(self, earlier: object) -> list[Delta] | None:
        """Oldest first. None unless this is that list, edited."""
        deltas = []
        source: ListSource = self
        while source is not earlier and isinstance(source, EditedList):
            deltas.append(source.delta)
            source = source.previous
        return deltas[::-1] if source is earlier else None

    def changed_since(self, earlier: object) -> set[str] | None:
        deltas = self.deltas_since(earlier)
        return None if deltas is None else {name for delta in deltas for name in delta.gateways}

    def patch_for(self, city: City, gateways: Collection[str]) -> Patch | None:
        return self.stored.patch_for(city, self.open().replaced.union(gateways))

    def source_of(self, gateways: Collection[str]) -> "ListSource":
        """The earliest list that is known to have just the same sensors for these gateways."""
        wanted = set(gateways)
        source: ListSource = self
        while isinstance(source, EditedList) and wanted.isdisjoint(source.delta.gateways):
            source = source.previous
        return source if isinstance(source, EditedList) else source.source_of(wanted)


ListSource = SensorFile | EditedList
