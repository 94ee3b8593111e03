"""Sensor lists with labels."""

from tests.outages.grid import grid_city
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.recording.list_columns import COLUMNS, ListFormat
from vicinal.recording.sensors import read_sensor_list
from vicinal.recording.tables.table import write_rows
from vicinal.site.plan import Contents

ADDRESS = '=1+1 <img src=x onerror="x">, Café Street'
KEPT = ("Feeder", "address", "status")


def write_list(path, feeder="F"):
    """Each column of gateways has a feeder. Only one sensor of a gateway gives its address."""
    city, rows = grid_city(), []
    for at, name in enumerate(city.sensor_ids):
        gateway, district = city.gateway_ids[city.gateway[at]], city.district_ids[city.district[at]]
        own = DEFAULT_KINDS[city.kind[at]].name, city.lat[at], city.lon[at]
        labels = feeder + name[1], f"{ADDRESS} {name[1:3]}" * (name[3] == "0"), name[3], "secret"
        rows.append((name, gateway, district, *own, *labels))
    write_rows(path, (*COLUMNS, *KEPT, "key"), rows)
    return path


def contents_of(path, labels=KEPT):
    listed = read_sensor_list(path, form=ListFormat(labels=labels))
    return Contents(listed.city, labels=listed.labels)
