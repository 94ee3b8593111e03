"""A country on this machine: the demo, and what else is sent to its hubs."""

import asyncio
import re

import aiohttp
import pyarrow.parquet as pq
import pytest

from tests.gateway.devices import ask_as_devices_do
from tests.site.cities import country, vicinal, write_list
from vicinal.core.timing import Timing
from vicinal.live import country_demo
from vicinal.live.country import LiveCountry, prepare
from vicinal.recording.sensors import read_sensors

pytestmark = pytest.mark.live


def test_the_demo_loses_a_hub_and_a_region_and_alerts_on_the_smoke(tmp_path):
    country_demo.run(tmp_path, 300, 0, 0, 0, (lines := []).append, window_s=2)
    text = "\n".join(lines)
    assert "Hub h1 starts again" in text and ">>> ALERT: PM2.5" in text and "not published" not in text
    sent, exact = zip(
        *(map(int, each) for each in re.findall(r"(\d+) devices sent, (\d+) are exact", text)), strict=True
    )
    assert min(sent) < 0.96 * max(sent) and sum(exact) > 0.9 * sum(sent)


def test_hubs_are_fed_a_recording_and_take_what_devices_send(tmp_path):
    (recording := tmp_path / "recording").mkdir()
    city = read_sensors(write_list(recording / "sensors.csv", country(70, kinds=1), gateways=False))
    rows = (f"{1_700_000_000 + s},dev{n},{15 + n / 64 + s}\n" for s in range(0, 8, 2) for n in range(70))
    (recording / "readings.csv").write_text("time,sensor_id,value\n" + "".join(rows))
    (recording / "outages.csv").write_text(
        "target,id,start,end,late\nsensor,dev3,1700000002,1700000005,true\n"
    )
    site = prepare(tmp_path / "site", city, Timing(2, 2))
    assert "[sources.feed]" in vicinal("feed", site.path, recording, code=2)
    with (site.path / "inputs.toml").open("a") as inputs:
        inputs.write('[sources.feed]\nprotocol = "http"\n')
    vicinal("bundle", site.path, "--all-hubs", "--out", tmp_path / "bundle")
    with LiveCountry(site) as live:
        for name in live.hubs:
            live.start_hub(name, tmp_path / "bundle")
        for name in live.nodes:
            live.start_node(name)
        live.await_start()
        said = vicinal("feed", site.path, recording)
        assert "did not take" not in said and "not published" not in said
        export, score = (line.split()[1:] for line in said.splitlines() if line.startswith("  vicinal"))
        results = [tmp_path / "results.parquet"]
        vicinal(*export[:3], *results, *export[4:])
        assert "over 4 windows" in vicinal(*score[:2], *results, *score[3:])
        assert {row["status"] for row in pq.read_table(*results).to_pylist()} == {"exact"}

        async def ask():
            hub, token = site.settings.hubs[0], (site.path / "inputs/hubs.token").read_text().strip()
            async with aiohttp.ClientSession() as session:
                url = f"http://{hub.host}:{hub.port}/v1/readings"
                await ask_as_devices_do(session, url, token, "dev1", "temperature")

        asyncio.run(ask())
