"""Times reading a sensor list with and without its districts, and with one or several kinds a row.

python benchmarks/onboarding.py [DEVICES]
"""

import gc
import json
import math
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from vicinal.recording.list_columns import ListFormat
from vicinal.recording.sensors import read_sensor_list
from vicinal.site.boundaries import check_boundaries, read_districts

KINDS = "pm25", "temperature", "humidity"
DISTRICT_SIDE, GATEWAY_SIDE, STEP, CORNERS = 32, 4, 1e-3, 2000


def write_boundaries(path: Path, side: int) -> None:
    size, along = DISTRICT_SIDE * STEP, np.linspace(0, 1, CORNERS // 4, endpoint=False)
    ring = np.concatenate([corner + along * 1j**turn for turn, corner in enumerate((0, 1, 1 + 1j, 1j))])
    features = []
    for east, north in np.ndindex(*[math.ceil(side / DISTRICT_SIDE)] * 2):
        points = 4 + 50j + size * (np.append(ring, 0) + east + 1j * north)
        geometry = {"type": "Polygon", "coordinates": [np.column_stack([points.real, points.imag]).tolist()]}
        features.append({"type": "Feature", "properties": {"id": f"d{east}-{north}"}, "geometry": geometry})
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))


def write_list(path: Path, side: int, with_districts: bool, kinds: tuple[str, ...]) -> None:
    with path.open("w") as file:
        file.write("sensor_id,gateway_id," + "district_id," * with_districts + "kind,lat,lon\n")
        for x, y in np.ndindex(side, side):
            district = f"d{x // DISTRICT_SIDE}-{y // DISTRICT_SIDE}," * with_districts
            names = f"s{x}-{y},g{x // GATEWAY_SIDE}-{y // GATEWAY_SIDE},{district}"
            position = f"{50 + STEP * (y + 0.5):.5f},{4 + STEP * (x + 0.5):.5f}"
            file.writelines(f"{names}{kind},{position}\n" for kind in kinds)


def main(devices: int = 333_000) -> None:
    gc.disable()  # As `init` does.
    side = round(math.sqrt(devices))
    with tempfile.TemporaryDirectory() as folder:
        write_boundaries(wards := Path(folder) / "wards.geojson", side)
        began_s, districts = time.process_time(), read_districts(wards)
        print(f"{len(districts):,} boundaries: {time.process_time() - began_s:.1f} core s")
        for with_districts in True, False:
            for kinds in KINDS, (";".join(KINDS),):
                write_list(path := Path(folder) / "sensors.csv", side, with_districts, kinds)
                began_s = time.process_time()
                city = read_sensor_list(path, form=ListFormat(boundaries=districts)).city
                read_s = time.process_time()
                check_boundaries(districts, city)
                print(
                    f"{len(city):,} sensors, districts given: {with_districts}, rows a device: {len(kinds)}; "
                    f"read in {read_s - began_s:.1f} core s, checked in {time.process_time() - read_s:.1f}"
                )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
