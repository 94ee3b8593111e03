"""Times `Receiver.parse` on small, ordinary messages whose numbers, times and devices all vary.

Run it with each release's Python. It checks every reading, and prints the processor's µs for a message.
"""

import json
import random
import statistics
import tempfile
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from vicinal.core.sensors.city import City
from vicinal.core.timing import Timing
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.intake import Intake
from vicinal.gateway.notices import Notices
from vicinal.gateway.spool.spool import Spool
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning.create import create_site

DEVICES, MESSAGES, RUNS = 400, 4000, 5


def iso(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).isoformat()


FORMS: dict[str, tuple[str, Callable[[str, float, dict[str, float]], Any]]] = {
    "flat JSON": ("json", lambda name, time_s, values: {"id": name, "time": time_s, "battery": 3.1} | values),
    "with units and ISO time": (
        "json",
        lambda name, time_s, values: (
            {"id": name, "timestamp": iso(time_s), "units": {"temperature": "°C"}} | values
        ),
    ),
    "ChirpStack": (
        "chirpstack",
        lambda name, time_s, values: {"time": iso(time_s), "deviceInfo": {"devEui": name}, "object": values},
    ),
    "SenML": (
        "senml",
        lambda name, time_s, values: [{"n": f"{name}/{k}", "t": time_s, "v": v} for k, v in values.items()],
    ),
}


def gateway_in(folder: Path) -> Intake:
    ids = [f"d{n:04}" for n in range(DEVICES) for _ in range(2)]
    lat = 50 + np.repeat(np.arange(DEVICES), 2) / 1e5
    city = City.from_columns(ids, ["g"] * len(ids), ["d"] * len(ids), np.tile([0, 1], DEVICES), lat, lat)
    site, notices = create_site(folder / "site", city, timing=Timing(10, 10)), Notices("g")
    core = GatewayCore(GatewayFile.load(site.path, "g"), Spool(folder, notices), notices, time.time())
    return Intake(core, lambda: None)


def time_of(receiver: Receiver, form: Callable[[str, float, dict[str, float]], Any]) -> float:
    now_s = time.time()
    values = [
        {kind: round(random.uniform(2, 40), 2) for kind in ("temperature", "pm25")} for _ in range(MESSAGES)
    ]
    names = [f"d{int(DEVICES * random.random() ** 3):04}" for _ in values]
    messages = [
        Message(json.dumps(form(name, now_s - random.random(), each)).encode(), now_s, f"city/{name}/up")
        for name, each in zip(names, values, strict=True)
    ]
    took_s = 0.0
    for at in range(0, MESSAGES, 100):
        began_s = time.process_time()
        found = [receiver.parse(each) for each in messages[at : at + 100]]
        took_s += time.process_time() - began_s
        assert [{r.kind: r.value for r in each.readings} for each in found] == values[at : at + 100]
    return took_s / MESSAGES * 1e6


def main() -> None:
    with tempfile.TemporaryDirectory() as folder:
        intake = gateway_in(Path(folder))
        for name, (format_, form) in FORMS.items():
            receiver = Receiver(intake, msgspec.convert({"format": format_}, PayloadSettings))
            times_us = [time_of(receiver, form) for _ in range(RUNS)]
            print(
                f"{name}: {statistics.median(times_us):.1f} µs ({min(times_us):.1f} to {max(times_us):.1f})"
            )


if __name__ == "__main__":
    main()
