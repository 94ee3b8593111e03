"""The views `sensors` and `places`."""

import numpy as np
import pyarrow as pa

from vicinal.archive.sql.source import Source, Wanted
from vicinal.core.sensors import traits
from vicinal.core.sensors.groups import shown
from vicinal.site.site import Site

_TEXTS = ("id", "sensor_id", "kind", "gateway_id", "district_id")
_TRAITS = dict(zip(traits.COLUMNS, (pa.int64(), pa.string(), pa.string()), strict=True))


def sensors_source(site: Site) -> Source:
    """The newest sensor list in the site's folder. It is read only if a query scans it."""
    schema = pa.schema(
        {**dict.fromkeys(_TEXTS, pa.string()), "lat": pa.float64(), "lon": pa.float64()} | _TRAITS
    )
    labels = site.newest.labels
    for name in labels.names:
        column = name
        while column.lower() in map(str.lower, schema.names):
            column = f"label_{column}"
        schema = schema.append(pa.field(column, pa.string()))

    def scan(_: Wanted) -> list[pa.Table]:
        city, kinds = site.newest.city, site.shared.kinds
        codes, kind = np.unique(city.kind, return_inverse=True)
        ids = pa.array(city.sensor_ids, pa.string())
        named = (
            ([kinds[code].name for code in codes.tolist()], kind),
            (list(map(shown, city.gateway_ids)), city.gateway),
            (city.district_ids, city.district),
        )
        texts = (pa.array(names, pa.string()).take(places) for names, places in named)
        packed, which = np.unique(city.traits, return_inverse=True)
        cells = zip(*(traits.Traits.unpacked(each).cells() for each in packed.tolist()), strict=True)
        stated = (pa.array(*pair).take(which) for pair in zip(cells, _TRAITS.values(), strict=True))
        known = {
            key: own for district in city.district_ids for key, own in labels.of_sensors(district).items()
        }
        labelled = [known.get(key, {}) for key in zip(city.sensor_ids, city.kind.tolist(), strict=True)]
        values = ([each.get(name) for each in labelled] for name in labels.names)
        return [pa.table([ids, ids, *texts, city.lat, city.lon, *stated, *values], schema=schema)]

    return Source(schema, scan)


def places_source(site: Site) -> Source:
    texts = dict.fromkeys(("id", "place_id", "district_id"), pa.string())
    schema = pa.schema({**texts, "lat": pa.float64(), "lon": pa.float64(), "population": pa.int64()})

    def scan(_: Wanted) -> list[pa.Table]:
        own = site.newest.places
        return [pa.table([own.ids, own.ids, own.districts, own.lat, own.lon, own.population], schema=schema)]

    return Source(schema, scan)
