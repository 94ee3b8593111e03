"""Real hubs' folders with readings in every state, and a check that another release takes them up.

Each device is named for where its readings are. A window has two periods, so it is exact with two readings.
"""

import json
import subprocess
import time
import urllib.error
import urllib.request
from datetime import UTC, datetime

from tests.formats.running import HUBS, NODES, until
from tests.gateway.broker import Mosquitto

WINDOW_S, TOKEN = 4, "sixteen-characters"
DEVICES = ("stored", "owed", "keyed", "held")
ZONE, ZONE_AHEAD_S = "Etc/GMT-5", 5 * 3600
INPUTS = """[mqtt]
url = "mqtt://127.0.0.1:{port}/air/#"
format = "json"
fields.pm25.unit = "µg/m³"
{more}
[http]
token = "{token}"
format = "json"
fields.pm25.unit = "µg/m³"
"""


def create(root, vicinal, devices=DEVICES, window_s=WINDOW_S, period_s=WINDOW_S // 2):
    rows = (f"{name},town,pm25,50,{4 + at / 2000}\n" for at, name in enumerate(devices))
    (root / "devices.csv").write_text("sensor_id,district_id,kind,lat,lon\n" + "".join(rows))
    options = "--sensors", root / "devices.csv", "--window", window_s, "--period", period_s
    options += "--hubs", "127.0.0.1:8441,127.0.0.1:8442"
    subprocess.run([*vicinal, "init", root / "site", *map(str, options)], check=True)


def ask(site, hub, path, document=None, **headers):
    """The status, which is 0 if the hub does not answer."""
    body = document and json.dumps(document).encode()
    headers |= {"Authorization": f"Bearer {TOKEN}"}
    request = urllib.request.Request(f"http://127.0.0.1:{site.ports[hub]}{path}", body, headers)
    assert site.processes[hub].poll() is None, f"{hub} has exited"
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as answer:
            return answer.status
    except urllib.error.HTTPError as refusal:
        with refusal:
            return refusal.code
    except OSError:
        return 0


def await_safe(site, *hubs):
    until(lambda: all(ask(site, hub, "/safe-to-stop") == 200 for hub in hubs), "hubs to be safe to stop")


def _start(site, broker, more=""):
    (site.site / "inputs.toml").write_text(INPUTS.format(port=broker.port, token=TOKEN, more=more), "utf-8")
    site.start(*NODES, *HUBS)
    await_safe(site, *HUBS)


def _post(site, hub, document, **headers):
    until(lambda: ask(site, hub, "/v1/readings", document, **headers) == 202, "a post to be confirmed")


def _post_keyed(site, hub):
    _post(site, hub, {"id": "keyed", "pm25": 50}, **{"Idempotency-Key": "once"})


def _heard(site, device, start_s):
    """The share that was observed, and the mean, of each window with any of the device's readings."""
    rows = site.rows(f"/v1/sensors/{device}/history?stat=avg&from={start_s}&to={int(site.now_s())}")
    return [(row["observed"], row["mean"]) for row in rows if row["observed"]]


def leave(site):
    """Ends with every process stopped, and returns what `take_up` must know."""
    with Mosquitto(site.root) as broker:
        _start(site, broker)
        start_s = (int(site.now_s()) // WINDOW_S + 1) * WINDOW_S
        time.sleep(start_s + WINDOW_S - site.now_s())
        _post(site, "h1", {"id": "stored", "time": start_s + 1, "pm25": 10})
        until(lambda: _heard(site, "stored", start_s), "a reading to be published")
        site.stop(*NODES)
        for hub, after_s in zip(HUBS, (1, 3), strict=True):
            local = datetime.fromtimestamp(start_s + after_s + ZONE_AHEAD_S, UTC).replace(tzinfo=None)
            broker.publish("air/held", {"id": "held", "time": local.isoformat(), "pm25": 60 + after_s})
            _post(site, hub, {"id": "owed", "time": start_s + after_s, "pm25": 30 + after_s})
        _post_keyed(site, "h1")
        time.sleep(3)
        site.stop("h1")
        site.kill("h2")
    return {"now_s": int(site.now_s()) + 3 * WINDOW_S, "start_s": start_s}


def take_up(site, left):
    """Every reading counts once: beside a late one, from the backlog, once it has a zone, or by its key."""
    start_s = left["start_s"]
    with Mosquitto(site.root) as broker:
        _start(site, broker, f'time = "time"\ntime_zone = "{ZONE}"\n')
        _post(site, "h2", {"id": "stored", "time": start_s + 3, "pm25": 20})
        _post_keyed(site, "h2")
        site.get(f"/v1/windows/{(int(site.now_s()) // WINDOW_S + 1) * WINDOW_S}?wait=25")
        expected = {"stored": [(1, 15)], "owed": [(1, 32)], "keyed": [(0.5, 50)], "held": [(1, 62)]}
        for device, windows in expected.items():
            until(lambda d=device, w=windows: _heard(site, d, start_s) == w, f"{device} to have {windows}")
