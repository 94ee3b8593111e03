"""Gives each listed place a district, and so a cell."""

from collections import Counter
from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from vicinal.core.errors import InputError
from vicinal.core.sensors.city import City
from vicinal.core.sensors.places import CELL_PLACES_MAX, NO_PLACES, Places, geocentric_m
from vicinal.recording.positions import CITY_M_MIN
from vicinal.site.plan import Cell


def located(places: Places, city: City) -> Places:
    """With the district of each one's nearest sensor."""
    if not places:
        return NO_PLACES
    from scipy.spatial import KDTree

    tree = KDTree(geocentric_m(city.lat, city.lon))
    away_m, nearest = tree.query(places.xyz_m)
    if away_m.min() > CITY_M_MIN:
        swapped = geocentric_m(np.array(places.lon), np.array(places.lat))
        if tree.query(swapped)[0].min() < CITY_M_MIN:
            raise InputError("every place is far from the sensors; lat and lon look swapped")
    return replace(
        places, districts=tuple(city.district_ids[each] for each in city.district[nearest].tolist())
    )


def kept_in_cells(places: Places, earlier: Iterable[Places], cells: Sequence[Cell]) -> Places | None:
    """The places for an edit, in which each keeps the cell that it had in the plan's `earlier` lists.

    Two cells of one plan could otherwise both publish a place's window. None if a place has been moved to
    another cell's ground, which takes a recut.
    """
    home = {district: cell.id for cell in cells for district in cell.districts}
    was = {
        name: rest
        for each in earlier
        for name, *rest in zip(each.ids, each.districts, each.lat, each.lon, strict=True)
    }
    districts = list(places.districts)
    for at, name in enumerate(places.ids):
        if name in was and home[district := str(was[name][0])] != home[districts[at]]:
            if was[name][1:] != [places.lat[at], places.lon[at]]:
                return None
            districts[at] = district
    return replace(places, districts=tuple(districts))


def check_sizes(places: Places, cells: Sequence[Cell]) -> None:
    counts = Counter(places.districts)
    for cell in cells:
        if (count := sum(counts[district] for district in cell.districts)) > CELL_PLACES_MAX:
            raise InputError(
                f"cell {cell.id} would have {count:,} places, and the limit is {CELL_PLACES_MAX:,}; "
                "list fewer and ask /v1/point for the others, or lower --cell-sensors"
            )
