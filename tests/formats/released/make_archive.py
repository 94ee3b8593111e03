"""Wrote a release's fixture of a site with an archive. It is run as `make.py` is, and needs `minio`.

Of three loaded hours, the oldest has lost its windows, the next is evicted, and the newest is hot.
`backup` is n1's, and `objects` has what the store held.
"""

import json
import math
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tests.formats.running import NODES, Running, pack, to_columns, until, with_store
from vicinal.core.timing import DAY_S, HOUR_S, time_text

NOW_S = 1_798_761_600
EXPIRED_S, EVICTED_S, HOT_S = STARTS_S = NOW_S - 5 * DAY_S, NOW_S - 2 * DAY_S, NOW_S - 2 * HOUR_S
SENSORS = [f"g{number // 3}-{number % 3}" for number in range(6)]
ARCHIVE = """
[archive]
url = "s3://history/vicinal"
durable = true
quiet_s = 1
hot_days = 1
window_days = 4
"""
QUERIES = [
    f"SELECT window_start, scope, id, kind, stat, status, version, round(mean, 4) FROM {view} "
    f"WHERE window_start < '{time_text(NOW_S - HOUR_S)}' AND id IN ('g0-0', 'town') ORDER BY ALL"
    for view in ("hours", "windows")
]


def write_recording(folder, start_s):
    folder.mkdir()
    rows = (f"{name},{name[:2]},town,pm25,50,{4 + at / 2000}\n" for at, name in enumerate(SENSORS))
    (folder / "sensors.csv").write_text("sensor_id,gateway_id,district_id,kind,lat,lon\n" + "".join(rows))
    readings = (
        f"{time_text(at_s)},{name},pm25,{20 + 3 * math.sin(at_s / 700) + math.sin(at_s + at) / 3:.2f}\n"
        for at_s in range(start_s, start_s + HOUR_S, 10)
        for at, name in enumerate(SENSORS)
    )
    (folder / "readings.csv").write_text("time,sensor_id,kind,value\n" + "".join(readings))
    return folder


def record(root):
    recordings = [write_recording(root / str(start_s), start_s) for start_s in STARTS_S]
    options = "--sensors", recordings[0] / "sensors.csv", "--period", "10"
    subprocess.run([sys.executable, "-m", "vicinal", "init", root / "site", *options], check=True)
    settings = root / "site" / "site.toml"
    lines = [line for line in settings.read_text().splitlines(True) if not line.startswith("lateness_days")]
    settings.write_text("".join(["lateness_days = 3\n", *lines, ARCHIVE]))
    with with_store(root) as store, Running(root, NOW_S) as site:
        site.start(*NODES, "g0", "g1")
        site.get(f"/v1/windows/{NOW_S + 10}?wait=25")
        site.run("apply")
        for recording in recordings:
            site.run("load", recording)
        until(lambda: any(store.objects.glob("spans/*/*/*hours-only.json")), "the windows to go", 200)
        until(lambda: not any(site.site.glob(f"**/history/{EVICTED_S // HOUR_S}.db")), "the eviction")
        time.sleep(40)
        paths = [
            f"/v1/{subject}/history?from={start_s}&to={start_s + HOUR_S}&stat=avg{step}"
            for subject in ("districts/town", "sensors/g0-0")
            for start_s in STARTS_S
            for step in ("", "&step=hour")
        ]
        expected = {
            "results": {path: to_columns(site.rows(path)) for path in paths},
            "sql": {query: site.run("sql", query) for query in QUERIES},
        }
        site.run("backup", "--node", "n1", "--out", root / "backup")
        site.stop("g0", "g1", *NODES)
        for name in (str(each.parent.relative_to(store.objects)) for each in store.objects.rglob("xl.meta")):
            (path := root / "objects" / name).parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(store.bucket().get(name))
        return expected | {"now_s": int(site.now_s()) + 5}


def main(commit):
    with tempfile.TemporaryDirectory() as folder:
        expected = record(root := Path(folder))
        (root / "expected.json").write_text(json.dumps(expected, separators=(",", ":")))
        pack(root, Path(__file__).with_name(f"{commit}-archive.tar.xz"), expected["now_s"], "objects")


if __name__ == "__main__":
    main(sys.argv[1])
