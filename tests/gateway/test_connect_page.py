"""Follows docs/connect.md, with the page's own files and commands."""

import json
import re
import shlex
import subprocess
import sys
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

import pytest

from tests.gateway.broker import Mosquitto, needs_mosquitto
from tests.node.tier import until
from tests.ports import VICINAL
from vicinal.gateway.inputs.settings import read_inputs
from vicinal.site.site import Site

PAGE = (Path(__file__).parents[2] / "docs/connect.md").read_text(encoding="utf-8")


def blocks(language):
    return re.findall(f"```{language}\n(.*?)```", PAGE, re.DOTALL)


def get(url):
    with suppress(OSError), urllib.request.urlopen(url, timeout=20) as answer:
        return answer.read().decode()
    return "{}"


def test_its_other_settings_are_valid(tmp_path):
    (tmp_path / "inputs.toml").write_text("".join(blocks("toml")[2:]))
    inputs = read_inputs(tmp_path)
    assert inputs.mqtt.fields["t"].scale == 0.1 and inputs.http.port == 8443


@pytest.mark.live
@needs_mosquitto
def test_a_gis_export_and_a_broker_lead_to_a_map_and_an_alert(tmp_path):
    init, up, publish = map(shlex.split, blocks("sh"))
    (tmp_path / "sensors.csv").write_text(blocks("csv")[0])
    subprocess.run([*VICINAL, *init[1:]], cwd=tmp_path, check=True)
    url = Site.open(tmp_path / "site").reader_urls()[0]
    with Mosquitto(tmp_path) as broker:
        (tmp_path / "site/inputs.toml").write_text(blocks("toml")[0].replace("1883", str(broker.port)))
        (tmp_path / "site/alerts.toml").write_text(blocks("toml")[1])

        def alerted():
            time.sleep(10 - (time.time() - 5) % 10)
            broker.publish(publish[publish.index("-t") + 1], json.loads(publish[-1]))
            time.sleep(8)
            return "trial" in [alert["rule"] for alert in json.loads(get(f"{url}/v1/alerts")).get("open", ())]

        with subprocess.Popen([sys.executable, "-m", *up], cwd=tmp_path) as site:
            try:
                until(alerted)
                rows = json.loads(get(f"{url}/v1/districts/Old%20Port"))["results"]
                assert "leaflet" in get(f"{url}/")
            finally:
                site.terminate()
    found = {row["kind"]: (row["status"], row["mean"]) for row in rows if row["stat"] == "avg"}
    assert found == {"pm25": ("exact", 155), "temperature": ("exact", 19.5)}
