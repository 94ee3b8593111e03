"""Wrote a release's fixture of a desk: its bundle, its store, the clerk's folder and one node.

From this repository's root: `python -m tests.formats.released.make_desk COMMIT THAT_RELEASES_VICINAL`.
"""

import csv
import json
import subprocess
import sys
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

from tests.desk.office import Provider, call, write_desk_settings
from tests.formats.running import Running, pack, until
from tests.ports import free_ports

HOUR_S, SENSORS, WINDOW_S = 3600, 60, 20


def record(root, start_s):
    """Sixty sensors, so three may be retired or muted in a day, and three hours of their readings."""
    (folder := root / "recording").mkdir()
    rows = (f"s{at},g{at % 2},d{at % 2},pm25,50,{4 + at / 2000}\n" for at in range(SENSORS))
    (folder / "sensors.csv").write_text("sensor_id,gateway_id,district_id,kind,lat,lon\n" + "".join(rows))
    times_s = range(start_s, start_s + 3 * HOUR_S, WINDOW_S)
    readings = (f"{at_s},s{at},pm25,{20 + at % 5}\n" for at_s in times_s for at in range(SENSORS))
    (folder / "readings.csv").write_text("time,sensor_id,kind,value\n" + "".join(readings))
    return folder


def leave(root, vicinal, provider):
    start_s = (int(time.time()) // HOUR_S - 4) * HOUR_S
    recording, [port] = record(root, start_s), free_ports(1)
    options = "--sensors", recording / "sensors.csv", "--window", WINDOW_S, "--period", WINDOW_S
    subprocess.run(
        [*vicinal, "init", root / "site", "--nodes", "127.0.0.1:8401", *map(str, options)], check=True
    )
    write_desk_settings(root / "site", root / "store", provider.url)

    def ask(path, body=None, key=None):
        method = "GET" if body is None else "PATCH" if path == "/v1/sensors" else "POST"
        with suppress(OSError):
            status, answer = call(
                f"http://127.0.0.1:{port}{path}",
                provider.token(),
                method,
                body and body | {"reason": "r"},
                key,
            )
            assert status in (200, 202), answer
            return answer

    with Running(root, time.time()) as site:
        site.releases = dict.fromkeys(("n1", "load", "bundle", "export", "clerk"), vicinal)
        site.start("n1")
        site.get("/v1/sensors")
        time.sleep(2 * WINDOW_S)
        site.run("load", recording)
        site.run("bundle", "--desk", "main", "--out", root / "desk")
        commands = {
            "clerk": site.command("clerk"),
            "desk": [*vicinal, "desk", root / "desk", "--port", str(port)],
        }
        site.processes |= {
            name: subprocess.Popen(each, start_new_session=True) for name, each in commands.items()
        }
        until(lambda: ask("/v1/log"), "the desk")
        hour = {"from": start_s, "to": start_s + HOUR_S}
        values = [{"time": start_s + HOUR_S, "value": 33}]
        requests = {
            "move": ("/v1/sensors", {"sensors": [{"sensor_id": "s0", "lat": 50.001}, {"sensor_id": "no"}]}),
            "retire": ("/v1/sensors", {"sensors": [{"sensor_id": "s1", "action": "retire"}]}),
            "mute": ("/v1/mutes", {"sensor_id": "s2", "hours": 100}),
            "void": ("/v1/amendments", {"action": "void", "sensor_id": "s3"} | hour),
            "wrong": ("/v1/amendments", {"action": "void", "sensor_id": "s4"} | hour),
            "undo": ("/v1/amendments", {"action": "undo", "key": "wrong"}),
            "rescale": (
                "/v1/amendments",
                {"action": "rescale", "sensor_id": "s5", "kind": "pm25", "gain": 2} | hour,
            ),
            "replace": (
                "/v1/amendments",
                {"action": "replace", "sensor_id": "s6", "kind": "pm25", "values": values},
            ),
        }
        for key, request in requests.items():
            ask(*request, key)
            until(lambda key=key: ask(f"/v1/log/{key}")["state"] != "waiting", key)
        until(lambda: not any(root.glob("store/log/offers/*")), "the clerk to tidy up")
        site.stop("clerk")
        ask("/v1/sensors", {"sensors": [{"sensor_id": "s7", "lat": 50.002}]}, "waiting")
        site.run("export", "--validated", "--out", root / "validated.csv", "--to", start_s + 3 * HOUR_S)
        log = ask("/v1/log")["entries"]
        site.stop("desk", "n1")
    with (root / "validated.csv").open(encoding="utf-8-sig", newline="") as file:
        return {
            "now_s": int(time.time()),
            "start_s": start_s,
            "log": log,
            "hours": list(csv.DictReader(file)),
        }


if __name__ == "__main__":
    commit, *vicinal = sys.argv[1:]
    with tempfile.TemporaryDirectory() as folder, closing(Provider()) as provider:
        left = leave(root := Path(folder), vicinal, provider)
        (root / "expected.json").write_text(json.dumps(left))
        pack(root, Path(__file__).with_name(f"{commit}-desk.tar.xz"), left["now_s"], "desk", "store")
