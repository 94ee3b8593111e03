"""A running city of pole gateways takes on its first hub."""

import json
import socket
import subprocess
import sys
import time

import pytest

from tests.gateway.broker import Mosquitto, needs_mosquitto
from tests.hub.network import TOKEN, Network
from tests.node.tier import until
from tests.site.cities import country, vicinal, write_list
from vicinal.client import Client
from vicinal.core.timing import Timing
from vicinal.hub.packets import Version3
from vicinal.site import paths
from vicinal.site.provisioning.port_allocation import loopback_addresses

pytestmark = pytest.mark.live
TIMING = Timing(2, 2)


def test_a_hub_starts_with_no_devices_and_takes_them_only_from_the_edit_on(tmp_path):
    with Network(folder := tmp_path / "site", country(4, 1, poles=4), 0, TIMING, hubs=0) as net:
        net.tier.start()
        inputs = f'[http]\ntoken = "{TOKEN}"\nformat = "json"\nfields.pm25.unit = "µg/m³"\n'
        (folder / paths.INPUTS).write_text(inputs)
        (address,) = loopback_addresses(1)
        until(lambda: "Hub added" in vicinal("apply", folder, "--add-hub", address, code=None))
        net.urls = {"h1": f"http://{address}"}
        net.start()
        until(lambda: net.ask("h1", "/readyz")[0] == 200)

        def post(device, window):
            reading = {"id": device, "pm25": 7, "time": TIMING.start_s(window) + 1}
            return net.ask("h1", "/v1/readings", json.dumps(reading).encode())

        status, text = post("dev3", TIMING.window_at(time.time()))
        assert status == 422 and "gateway" in text
        moved = [(row[0], "", *row[2:]) if row[0] == "dev3" else row for row in country(4, 1, poles=4)]
        edited = write_list(tmp_path / "list.csv", [*moved, ("new", "", *moved[-1][2:])])
        first = net.apply_list(edited, "Sensors added")
        until(lambda: TIMING.window_at(time.time()) >= first and post("new", first)[0] == 202)
        assert post("dev3", first)[0] == 202
        assert post("dev3", first - 1)[0] == post("new", first - 1)[0] == 422
        with Client.for_site(folder, 90) as client:
            client.window(TIMING.start_s(first), scope="district", wait=60)
        until(lambda: net.exact([first]) == {"dev3": {first: 7}, "new": {first: 7}})


@needs_mosquitto
def test_a_hub_that_restarts_with_no_node_in_reach_turns_no_new_device_away_for_good(tmp_path):
    rows, folder = country(4), tmp_path / "site"
    with Mosquitto(tmp_path) as broker, Network(folder, rows, broker.port, TIMING, hubs=1) as net:
        net.tier.start()
        net.start()
        until(lambda: net.ask("h1", "/readyz")[0] == 200)
        time.sleep(2)  # It subscribes once its ticks have come back.
        net.kill("h1")
        (old := tmp_path / "old").mkdir()
        vicinal("bundle", folder, "--hub", "h1", "--out", old / "h1")
        added = [(name, *rows[-1][1:]) for name in ("posts", "publishes")]
        edited = write_list(tmp_path / "list.csv", [*rows, *added])
        first = net.apply_list(edited, "Sensors added")
        until(lambda: TIMING.window_at(time.time()) > first)
        net.tier.kill()
        data = paths.hub_data(folder, "h1")
        command = [sys.executable, "-m", "vicinal", "hub", old / "h1", "--id", "h1", "--data", data]
        net.hubs["h1"] = subprocess.Popen(command)

        def body(device):
            return json.dumps({"id": device, "pm25": 7, "time": TIMING.start_s(first) + 1}).encode()

        def post(device):
            return net.ask("h1", "/v1/readings", body(device))[0]

        until(lambda: post("dev1") == 202)
        assert post("posts") == post("nobody") == 503
        with socket.create_connection(("127.0.0.1", broker.port)) as link:
            link.sendall(Version3().connect("device", None, None))
            link.recv(4)
            link.sendall(Version3().publish(1, "air/publishes", body("publishes")))
            link.recv(4)
        until(lambda: net.metrics("h1")["messages_total"] >= 4)
        net.tier.start()
        until(lambda: post("posts") == 202)
        until(lambda: post("nobody") == 422)
        with Client.for_site(folder, 90) as client:
            client.window(TIMING.start_s(first), scope="district", wait=60)
        until(lambda: net.exact([first]) == {name: {first: 7} for name in ("dev1", "posts", "publishes")})
