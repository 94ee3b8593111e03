"""A sensor list that has been opened. No question reads more of it than the answer needs."""

from abc import ABC, abstractmethod
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from functools import cached_property
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.sensors.city import City, joined
from vicinal.core.sensors.roster import Roster
from vicinal.site.sensor_table import Row, SensorTable

Choose = Callable[[SensorTable], Ints]


class Chosen(NamedTuple):
    table: SensorTable
    rows: Ints
    ranks: Ints
    """See `Row.rank`."""


def every_row(table: SensorTable) -> Ints:
    return np.arange(len(table), dtype=np.int32)


class Sensors(ABC):
    @property
    @abstractmethod
    def gateway_ids(self) -> list[str]: ...

    @property
    @abstractmethod
    def district_ids(self) -> list[str]: ...

    @property
    @abstractmethod
    def replaced(self) -> frozenset[str]:
        """The gateways that may differ from those of the last whole list."""

    @property
    @abstractmethod
    def next_rank(self) -> int:
        """Above every `Row.rank`."""

    @abstractmethod
    def chosen(self, choose: Choose) -> Iterator[Chosen]:
        """What that chooses of each table, less the rows that are no longer listed."""

    @abstractmethod
    def look_up(self, sensor: str) -> Iterator[tuple[int, str, int]]:
        """The kind, district and rank of each sensor with this id."""

    @abstractmethod
    def rows_of(self, gateway: str) -> list[Row]:
        """In the order of its roster."""

    @abstractmethod
    def district_sizes(self, gateways: Collection[str]) -> Counter[str]:
        """How many of their sensors each district has."""

    @abstractmethod
    def roster(self, gateway: str) -> Roster | None: ...

    @abstractmethod
    def digest_and_kinds(self, gateway: str) -> tuple[int, bytes] | None:
        """The digest and the kinds of a gateway's roster, or None if it is not listed."""

    def whole(self) -> City:
        return self._city(every_row)

    def of_gateways(self, names: Collection[str]) -> City:
        return self._city(lambda table: table.rows_of_gateways(names))

    def of_district(self, name: str) -> City:
        return self._city(lambda table: table.rows_of_district(name))

    def like(self, sensor: str) -> City:
        """See `SensorTable.rows_like`."""
        return self._city(lambda table: table.rows_like(sensor))

    def districts_of(self, sensor: str) -> dict[int, str]:
        """For each kind that this id has, its district."""
        return {kind: district for kind, district, _ in self.look_up(sensor)}

    def has_traits(self) -> bool:
        return any(len(each.rows) for each in self.chosen(SensorTable.rows_with_traits))

    def has(self, sensor: str, kind: int) -> bool:
        return kind in self.districts_of(sensor)

    def positions(self, gateways: Collection[str], districts: Collection[str]) -> Floats:
        """(sensors, 2): the latitude and longitude of those of their sensors that are in these districts."""
        parts = self.chosen(lambda table: table.rows_of_gateways(gateways))
        return np.concatenate([table.positions(rows, districts) for table, rows, _ in parts])

    def _city(self, choose: Choose) -> City:
        chosen = list(self.chosen(choose))
        parts = [table.city(rows) for table, rows, _ in chosen]
        if sum(map(bool, parts)) < 2:
            return max(parts, key=len)
        ranks = np.concatenate([np.sort(each.ranks) for each in chosen])
        is_in_order = (np.diff(ranks) > 0).all()
        return joined(parts) if is_in_order else joined(parts).take(np.argsort(ranks, kind="stable"))


class StoredSensors(Sensors):
    """A whole list, or a patch of one."""

    def __init__(
        self, own: SensorTable, base: "StoredSensors | None" = None, replaced: Collection[str] = ()
    ) -> None:
        self._own: SensorTable = own
        self._base, self._replaced = base, frozenset(replaced)
        self._hidden = (
            [at for at in map(base._own.gateway_number, replaced) if at is not None] if base else []
        )

    @cached_property
    def gateway_ids(self) -> list[str]:
        kept = [name for name in self._base.gateway_ids if name not in self.replaced] if self._base else []
        return sorted(kept + self._own.gateway_ids)

    @cached_property
    def district_ids(self) -> list[str]:
        if not self._base:
            return self._own.district_ids
        kept = self._base._own.district_sizes() - self._base.district_sizes(self.replaced)
        return sorted({*kept, *self._own.district_ids})

    @property
    def replaced(self) -> frozenset[str]:
        return self._replaced

    @property
    def next_rank(self) -> int:
        return self._first_rank(self._own) + len(self._own)

    def chosen(self, choose: Choose) -> Iterator[Chosen]:
        if self._base is not None:
            rows = choose(base := self._base._own)
            rows = rows[~np.isin(base.gateways(rows), self._hidden)]
            yield Chosen(base, rows, base.places(rows))
        rows = choose(self._own)
        yield Chosen(self._own, rows, self._own.places(rows) + self._first_rank(self._own))

    def look_up(self, sensor: str) -> Iterator[tuple[int, str, int]]:
        for table in [self._base._own, self._own] if self._base else [self._own]:
            for gateway, kind, district, place in table.look_up(sensor):
                if self._table_of(gateway) is table:
                    yield kind, district, self._first_rank(table) + place

    def rows_of(self, gateway: str) -> list[Row]:
        table = self._table_of(gateway)
        return (
            []
            if (at := table.gateway_number(gateway)) is None
            else table.rows_of(at, self._first_rank(table))
        )

    def district_sizes(self, gateways: Collection[str]) -> Counter[str]:
        sizes = Counter[str]()
        for gateway in gateways:
            if (at := (table := self._table_of(gateway)).gateway_number(gateway)) is not None:
                sizes.update(table.districts(at))
        return sizes

    def roster(self, gateway: str) -> Roster | None:
        table = self._table_of(gateway)
        return None if (at := table.gateway_number(gateway)) is None else table.roster(at)

    def digest_and_kinds(self, gateway: str) -> tuple[int, bytes] | None:
        table = self._table_of(gateway)
        return None if (at := table.gateway_number(gateway)) is None else table.digest_and_kinds(at)

    def _table_of(self, gateway: str) -> SensorTable:
        return self._own if self._base is None or gateway in self._replaced else self._base._own

    def _first_rank(self, table: SensorTable) -> int:
        return len(self._base._own) if self._base and table is self._own else 0
