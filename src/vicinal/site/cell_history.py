"""What a cell has held from its plan up to some edit."""

from bisect import bisect_left
from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City, joined
from vicinal.core.sensors.places import NO_PLACES, Places
from vicinal.site.chain import Chain
from vicinal.site.list_history import sensors_ever
from vicinal.site.plan import Configuration, place_lists


class CellHistory:
    def __init__(self, chain: Chain, cell_id: str, last: Configuration) -> None:
        plan = chain.named(cell_id, None)
        self.configurations = chain.configurations[plan.number - 1 : last.number]
        self._chain, self._place = chain, [cell.id for cell in plan.cells].index(cell_id)
        self._districts = self.configurations[-1].cells[self._place].districts

    def lists(self) -> list[Configuration]:
        """The plan, and each edit that may have changed the cell's own sensors, its places or the kinds."""
        changing = (each for before, each in pairwise(self.configurations) if self._differ(before, each))
        return [self.configurations[0], *changing]

    def sensors(self) -> City:
        """Each once for each district and traits that it has had, as it last was. The last come first."""
        parts = sensors_ever(self.configurations, self._gateways)
        city = self._distinct(next(parts))
        for part in parts:
            city = self._distinct(joined([part.take(np.arange(len(part))[::-1]), city]))
        return city

    def kinds(self) -> Kinds:
        tables = dict.fromkeys(self._chain.shared_settings(each).kinds for each in self.lists())
        return Kinds(tuple({spec.code: spec for table in tables for spec in table}.values()))

    def places(self) -> Places:
        lists = (each.within(self._districts) for each in place_lists(self.configurations))
        rows = (zip(own.ids, own.lat, own.lon, own.population, own.districts, strict=True) for own in lists)
        last = {row[0]: row for own in rows for row in own}
        return Places(*zip(*last.values(), strict=True)) if last else NO_PLACES

    def _distinct(self, city: City) -> City:
        """The first of each of the cell's own sensors."""
        own = [city.district_index[name] for name in self._districts if name in city.district_index]
        keys = zip(
            city.sensor_ids, *(each.tolist() for each in (city.kind, city.district, city.traits)), strict=True
        )
        first = np.array(
            sorted(dict(reversed(list(zip(keys, range(len(city)), strict=True)))).values()), np.intp
        )
        return city.take(first[np.isin(city.district[first], own)])

    def _gateways(self, configuration: Configuration) -> tuple[str, ...]:
        return configuration.cells[self._place].gateways

    def _differ(self, old: Configuration, new: Configuration) -> bool:
        kinds = [self._chain.shared_settings(each).kinds for each in (old, new)]
        changed = new.sensor_file.changed_since(old.sensor_file)
        if changed is None or new.replaces("places", old) or kinds[0] != kinds[1]:
            return True
        return any(_has(self._gateways(each), name) for each in (old, new) for name in changed)


def _has(names: Sequence[str], name: str) -> bool:
    """`names` are sorted."""
    at = bisect_left(names, name)
    return name in names[at : at + 1]
