"""Takes out of an edit all that the configuration before it has too."""

import msgspec

from vicinal.core.sensors.city import City
from vicinal.core.sensors.delta import Delta
from vicinal.site.differences import LEVEL, Differences, cell_deltas, mutes_delta
from vicinal.site.edited_list import EditedSensors, list_delta
from vicinal.site.list_edit import ListEdit
from vicinal.site.parts import part_delta
from vicinal.site.plan import PARTS, Configuration, Contents, Header

FEW_ROWS, SHARE_MAX, ROWS_MAX = 32, 0.05, 2000
"""An edit may change a few rows of a part, or that share of the sensors up to the most.

Every process keeps those rows for good, so a larger edit gets a file.
"""
EDITED_ROWS, EDITED_SHARE = 5000, 0.1
"""A part gets a file again once edits have changed both so many rows, and this share of the sensors."""
ORDERED_SENSORS_MAX = 5000
"""A list up to this size keeps the order in which it was given, even if that takes a file."""


def shrunk(
    header: Header, contents: Contents, old: Configuration, edit: ListEdit | None
) -> tuple[Header, Contents]:
    """Changes nothing below level 4, or in a recut. `edit` must be given with a new list."""
    if old.level < LEVEL or not header.edit:
        return header, contents
    sensors = sum(cell.sensors for cell in header.cells)
    most, room = min(max(FEW_ROWS, SHARE_MAX * sensors), ROWS_MAX), max(EDITED_ROWS, EDITED_SHARE * sensors)
    given, deltas = dict(zip(PARTS, msgspec.structs.astuple(contents), strict=True)), dict[str, Delta]()
    for name, new in given.items():
        if new is not None and (part := old.parts.get(name)):
            delta = _of_list(old, edit) if name == "city" else part_delta(name, part.value, new)
            if delta and delta.rows <= min(most, room - part.edited_rows):
                deltas[name] = delta
    cells, mutes = (
        cell_deltas(old.signed_cells, header.cells),
        mutes_delta(old.signed_settings, header.settings),
    )
    header = msgspec.structs.replace(
        header,
        cells=header.cells if cells is None else [],
        settings=header.settings if mutes is None else None,
        nodes=() if header.nodes == old.nodes else header.nodes,
        differences=Differences(old.name, cells, mutes, deltas, header.nodes == old.nodes),
    )
    return header, Contents(*(None if name in deltas else new for name, new in given.items()))


def _of_list(old: Configuration, edit: ListEdit | None) -> Delta | None:
    if edit is None or len(edit.gateways) > ROWS_MAX:
        return None
    delta = list_delta(old.sensors, edit.city, edit.gateways)
    if len(edit.city) > ORDERED_SENSORS_MAX:
        return delta
    return delta if _keys(EditedSensors(old.sensors, [delta]).whole()) == _keys(edit.city) else None


def _keys(city: City) -> list[tuple[str, int]]:
    return list(zip(city.sensor_ids, city.kind.tolist(), strict=True))
