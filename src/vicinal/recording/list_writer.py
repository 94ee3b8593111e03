"""Writes a site's sensor list so that reading it gives the same sensors, calibrations and labels."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

from vicinal.core.quantities.kinds import Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.labels import Labels
from vicinal.core.settings.configuration import SensorCalibration
from vicinal.recording.list_columns import CALIBRATION, label_heading
from vicinal.recording.sensors import listed_columns, listed_rows
from vicinal.recording.tables.table import write_rows
from vicinal.recording.tables.times import format_time

_FORMULA_STARTS = tuple("=+-@")


def write_sensor_list(
    path: Path, city: City, calibrations: Sequence[SensorCalibration], labels: Labels, kinds: Kinds
) -> None:
    """A sensor has a row for each of its calibrations."""
    columns = [
        *listed_columns(city),
        *(CALIBRATION if calibrations else ()),
        *map(label_heading, labels.names),
    ]
    dated = defaultdict[tuple[str, int], list[Sequence[object]]](list)
    for each in calibrations:
        times = (format_time(time_s) if time_s else "" for time_s in (each.from_s, each.swapped_s))
        dated[each.sensor, each.kind].append((each.gain, each.offset, each.humidity_gain or "", *times))
    uncalibrated = [""] * len(CALIBRATION) if calibrations else []
    labelled = {key: values for name in labels.sensors for key, values in labels.of_sensors(name).items()}

    def rows() -> Iterator[list[object]]:
        keys = zip(city.sensor_ids, city.kind.tolist(), strict=True)
        for key, row in zip(keys, listed_rows(city, kinds), strict=True):
            values = [labelled.get(key, {}).get(name, "") for name in labels.names]
            for calibration in dated.get(key) or [uncalibrated]:
                yield [as_text(cell) for cell in (*row, *calibration, *values)]

    write_rows(path, columns, rows())


def as_text(cell: object) -> object:
    """A space keeps a spreadsheet from running the cell, and the list's reader strips it."""
    return f" {cell}" if isinstance(cell, str) and cell.startswith(_FORMULA_STARTS) else cell
