"""Records history, and asks every question of it."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from tests.archive.past import MIDNIGHT_S, replayed
from vicinal.core.timing import time_text
from vicinal.results.block import View

RANGE = f"from={MIDNIGHT_S - 86400}&to={MIDNIGHT_S + 40 * 86400}"
STATS = "stat=avg,sum,leq"


def subjects():
    city, blocks = replayed()
    overlaid = {view: int(overlay.rows[0]) for block in blocks for view, overlay in block.overlays.items()}
    ids = "&".join(f"id={city.sensor_ids[row]}" for row in sorted({0, 74, 149, *overlaid.values()}))
    return "scope=district", f"scope=sensor&{ids}"


def answers(past, steps):
    paths = (
        f"/v1/history?{whose}&{RANGE}&{STATS}&{step}&view={view}&confidence=0.973&likely=true"
        for whose in (*subjects(), "scope=place&id=q")
        for step in steps
        for view in (View if step == steps[0] else [View.READ])
        if view == View.READ or "place" not in whose
    )
    return {path: past.rows(path) for path in paths}


def keyed(rows):
    def plain(name, value):
        if name in ("mean", "lo", "hi", "confidence", "observed"):
            return None if value in ("", None) else float(value)
        return "" if value is None else str(value).lower()

    found = {
        (r["window_start"], r["scope"], r["id"], r["kind"], r["stat"]): {n: plain(n, v) for n, v in r.items()}
        for r in rows
    }
    assert len(found) == len(rows) > 0
    return found


def record(folder, city, windows):
    """A hazardous day, in which one gateway's readings come late, and one sensor's never."""
    folder.mkdir()
    kinds = [("temperature", "pm25", "noise")[kind] for kind in city.kind]
    columns = (
        city.sensor_ids,
        np.take(city.gateway_ids, city.gateway),
        np.take(city.district_ids, city.district),
    )
    lines = (",".join(map(str, row)) for row in zip(*columns, kinds, city.lat, city.lon, strict=True))
    (folder / "sensors.csv").write_text("\n".join(["sensor_id,gateway_id,district_id,kind,lat,lon", *lines]))
    values = np.array([45.0, 400.0, 95.0])[city.kind] + np.random.default_rng(1).normal(
        size=(len(windows), len(city))
    )
    times = pa.array(np.repeat(windows, len(city)), pa.timestamp("s", "UTC"))
    readings = {"time": times, "sensor_id": city.sensor_ids * len(windows), "value": values.ravel().round(1)}
    pq.write_table(pa.table(readings), folder / "readings.parquet")
    period = f"{time_text(windows[40])},{time_text(windows[70])}"
    outages = f"gateway,{city.gateway_ids[0]},{period},true\nsensor,{city.sensor_ids[-1]},{period},false"
    (folder / "outages.csv").write_text(f"target,id,start,end,late\n{outages}\n")
    return folder
