"""A synthetic country on this machine: central nodes, two hubs, and devices that send to them."""

import getpass
import shutil
import socket
import time
from pathlib import Path

from vicinal.core.errors import InputError, Unavailable
from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.live.deployment import Deployment
from vicinal.live.field import devices
from vicinal.live.supervisor import Job
from vicinal.site import paths
from vicinal.site.cells import CELL_SENSORS
from vicinal.site.input_secrets import make_secrets
from vicinal.site.provisioning.create import create_site
from vicinal.site.provisioning.port_allocation import LOOPBACK, loopback_addresses, parse_address
from vicinal.site.site import Site

NODES, HUBS = 3, 2
PATIENCE_S = 90.0
DEVICES = "devices"
_PAYLOADS = 'format = "json"\nfields.pm25.unit = "µg/m³"\nfields.temperature.unit = "°C"\n'


def prepare(path: Path, city: City, timing: Timing, cell_sensors: int = CELL_SENSORS) -> Site:
    addresses = loopback_addresses(NODES + HUBS)
    site = create_site(
        path,
        city,
        addresses[:NODES],
        sensors_max=cell_sensors,
        timing=timing,
        simulated=True,
        hubs=addresses[NODES:],
    )
    (path / paths.INPUTS).write_text(f"[http]\n{_PAYLOADS}", encoding="utf-8")
    make_secrets(path, paths.HUBS)
    return site


class LiveCountry(Deployment):
    def __init__(self, site: Site) -> None:
        super().__init__(site)
        self.nodes = [node.name for node in site.settings.nodes]
        self.hubs = [hub.name for hub in site.settings.hubs]
        self.record = self.data / "devices.sent"

    def use_broker(self, url: str = "") -> None:
        """Names the broker at `url` in `inputs.toml`. By default it starts Mosquitto with its own limits."""
        with (self.site.path / paths.INPUTS).open("a", encoding="utf-8") as file:
            file.write(f'[mqtt]\nurl = "{(url or self._start_mosquitto()).rstrip("/")}/{devices.TOPIC}/#"\n')
            file.write(_PAYLOADS)

    def _start_mosquitto(self) -> str:
        if not (program := shutil.which("mosquitto") or shutil.which("mosquitto", path="/usr/sbin")):
            raise InputError("this needs the broker `mosquitto` on the PATH, or another with --broker")
        taken = {
            port
            for each in (*self.site.settings.nodes, *self.site.settings.hubs)
            for port in (each.port, each.link_port)
        }
        port = next(p for _, p in map(parse_address, loopback_addresses(len(taken) + 1)) if p not in taken)
        settings = self.data / "mosquitto.conf"
        settings.write_text(f"user {getpass.getuser()}\nlistener {port} {LOOPBACK}\nallow_anonymous true\n")
        self._start(
            [Job("broker", "os:execv", (program, [program, "-c", str(settings)]), str(self.log("broker")))]
        )
        for _ in range(100):
            with socket.socket() as probe:
                if not probe.connect_ex((LOOPBACK, port)):
                    return f"mqtt://{LOOPBACK}:{port}"
            time.sleep(0.1)
        raise Unavailable(f"the broker did not start: {self.last_words('broker')}")

    def start_devices(self, script: devices.Script) -> None:
        self.start(DEVICES, "vicinal.live.field.devices:run", str(self.site.path), script, str(self.record))

    def wipe(self, name: str) -> None:
        """Kills a node or a hub, and deletes its disk."""
        self.kill_node(name)
        shutil.rmtree(self.hub_data(name) if name in self.hubs else self.node_data(name))

    def await_calm(self) -> list[str]:
        """Waits until any node or hub may be stopped. Returns those of which that is not so in the end."""
        until_s = time.monotonic() + PATIENCE_S
        while True:
            unsafe = [name for name in self.nodes + self.hubs if not self.passes(name, "/safe-to-stop")]
            if not unsafe or time.monotonic() > until_s or self.unasked_endings():
                return unsafe
            time.sleep(0.3)

    def await_start(self) -> None:
        if unsafe := self.await_calm():
            why = [*self.unasked_endings(), f"{unsafe[-1]} is not ready: {self.last_words(unsafe[-1])}"]
            raise Unavailable(f"the country did not start: {why[0]}")
