"""Writes the small files that a gateway has only after trouble, as an archive at the path that is given.

Run it in the checkout of the release that is to write them, with `PYTHONPATH=.`. The gateway boots an hour
slow and is set right. Then it drifts by 20 s in an outage, is set again, and hears two unknown sensors.
From 4dece0a on, it then confirms a message that only its log has.
"""

import asyncio
import json
import sys
import tarfile
import tempfile
from pathlib import Path

import msgspec
import pytest

from tests.gateway.pole import START, Pole
from tests.gateway.proving import drift_offline, live, settle
from vicinal.core.reports.report import Receipt
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.strangers import Strangers

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder, pytest.MonkeyPatch.context() as patch:
        pole = Pole(Path(folder), patch, Timing(10, 1))
        pole.cut_power(error_s=-3600)
        live(pole, 40, 0)
        pole.error_s = 0
        settle(pole)
        receipt = {"now_s": pole.true_s, "outcomes": [], "uptime": ["a machine", 500.0]}
        pole.core.outbox.settle([], msgspec.convert(receipt, Receipt))
        drift_offline(pole, 0.05)
        pole.error_s = 0
        live(pole, 2)
        pole.send("udp", START + 300.5, [21.0])
        strangers = Strangers(pole.core, "mqtt")
        pack = json.dumps([{"n": "mqtt", "t": START + 300.5, "v": 22}]).encode()
        strangers.hold(Message(pack, pole.true_s, "city/up"), None)
        asyncio.run(strangers.save())
        pole.stop()
        pole.post([("s005", START - 7200 + second + 0.5, 47) for second in range(10)])
        Path(folder, "machine.json").write_text(json.dumps([pole.true_s, pole._booted_s, pole._boots]))
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            archive.add(folder, ".")
