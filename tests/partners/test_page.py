"""docs/partners.md, followed on real nodes."""

import csv
import json
import re
import subprocess
import sys
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

import pytest

from tests.api.rig import until
from tests.gateway.broker import Mosquitto, needs_mosquitto
from tests.partners.pipeline import epa
from tests.site.cities import vicinal
from vicinal.client import Client
from vicinal.core.errors import VicinalError
from vicinal.site.gateway_file import GatewayFile

PAGE = (Path(__file__).parents[2] / "docs/partners.md").read_text()
PATIENCE_S = 180


def block(language):
    return re.search(f"```{language}\n(.*?)```", PAGE, re.DOTALL)[1]


def post(site, gateway, source, document):
    token = (site / "inputs" / ".".join(filter(None, (gateway, source, "token")))).read_text().strip()
    url = f"http://127.0.0.1:{GatewayFile.load(site, gateway).udp_port}/v1/readings/{source}".rstrip("/")
    request = urllib.request.Request(url, json.dumps(document).encode(), {"Authorization": f"Bearer {token}"})
    urllib.request.urlopen(request, timeout=20).close()


def eventually(step):
    def tried():
        time.sleep(0.5)
        with suppress(OSError, VicinalError):
            return step()

    return until(tried, PATIENCE_S)


@pytest.mark.live
@needs_mosquitto
def test_partners_hours_read_back_exact_and_a_role_can_change(tmp_path):
    site, listed, hour_s = tmp_path / "site", tmp_path / "sensors.csv", int(time.time()) // 3600 * 3600 - 3600
    guest = "guest,quay,Old Port,pm25,53.3472,-6.2602,{},,,,,\n"
    listed.write_text(block("csv") + guest.format("evidence"))
    vicinal("init", site, "--sensors", listed, "--window", 5, "--period", 5)

    def hours():
        post(site, "partners", "agency", {"id": "station", "time": hour_s + 3600, "pm25": 14.25, "no2": 31})
        same = {"sensor_index": 159965, "pm2.5_cf_1": 40, "humidity": 80}
        broker.publish("purpleair/up", *(same | {"time_stamp": hour_s + 600 * number} for number in range(6)))
        rows = client.history("sensor", ["station", "159965"], hour_s, hour_s + 3600, step="hour", stat="avg")
        exact = sorted(row["mean"] for row in rows.to_pylist() if row["status"] == "exact")
        return len(exact) == 4 and exact

    def district():
        """Its newest exact mean."""
        now_s = int(time.time()) // 5 * 5
        post(site, "quay", "", [{"n": "quay-1", "t": now_s, "v": 10}, {"n": "guest", "t": now_s, "v": 12}])
        rows = client.history("district", ["Old Port"], now_s - 60, now_s, stat="avg").to_pylist()
        return [row["mean"] for row in rows if row["status"] == "exact"][-1:]

    with Mosquitto(tmp_path) as broker, Client.for_site(site) as client:
        (site / "inputs.toml").write_text(block("toml").replace("1883", str(broker.port)))
        with subprocess.Popen([sys.executable, "-m", "vicinal", "up", site]) as running:
            try:
                assert eventually(hours) == pytest.approx([14.25, epa(40, 80), 31, 80])
                since_s = int(time.time()) // 5 * 5
                assert eventually(district) == [10]
                listed.write_text(block("csv") + guest.format("member"))
                assert "Sensors with another role: 1 (guest)" in vicinal("apply", site, "--sensors", listed)
                eventually(lambda: district() == [11])
                vicinal("export", site, "--out", tmp_path / "all.csv", "--from", since_s)
            finally:
                running.terminate()
    rows = list(csv.DictReader((tmp_path / "all.csv").read_text(encoding="utf-8-sig").splitlines()))
    exact = [row for row in rows if (row["id"], row["stat"], row["status"]) == ("Old Port", "avg", "exact")]
    assert {float(row["mean"]) for row in exact} == {10, 11}
    assert {row["role"] for row in rows if row["id"] == "station"} == {"evidence"}
