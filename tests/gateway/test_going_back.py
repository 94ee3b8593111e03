"""A gateway's folder under an earlier release than the one that wrote it."""

import asyncio
import subprocess
import time
from typing import Any

import msgspec
import pytest
import uvloop

from benchmarks.recovery.level_before import LEVEL_BEFORE, install_level_before
from tests.formats import running, troubled
from tests.formats.running import Running
from tests.gateway.broker import Mosquitto, needs_mosquitto
from tests.gateway.centre import Centre, until
from tests.gateway.folders import contents
from tests.gateway.listening import gateway_of, subscribed
from tests.gateway.pole import START, Pole
from vicinal.core import levels
from vicinal.core.errors import InputError
from vicinal.core.reports.report import FORMAT, decode_report
from vicinal.core.timing import Timing
from vicinal.gateway.folder import Folder
from vicinal.gateway.spool.records import Framing, ReportRecord, pack, unpack


@pytest.fixture
def pole(tmp_path, monkeypatch):
    """It has confirmed one reading of a window of ten."""
    pole = Pole(tmp_path, monkeypatch, Timing(10, 1))
    pole.prove()
    pole.post([("s000", START - 95, 20)])
    return pole


def test_release_0_4_0_dev1_can_read_a_dated_message_in_the_log(pole):
    released = Framing((b"\xc1VM1", b"\xc1VM2"), Any)
    [log] = pole.folder.glob("messages/*.log")
    found = [record for _, _, record in released.unpack(log.read_bytes())]
    assert None not in found and found[-1][2] == ["s000/temperature"]


@needs_mosquitto
@pytest.mark.live
def test_the_last_release_takes_a_folder_back_until_the_upgrade_is_finished_and_then_refuses_it(tmp_path):
    if not (old := install_level_before(tmp_path / "old")):
        pytest.skip(f"needs Git, and commit {LEVEL_BEFORE} in this checkout's history")
    troubled.create(tmp_path, old)
    with Running(tmp_path, time.time()) as site:
        folder = troubled.folder_of(site)
        site.releases[troubled.GATEWAY] = old
        left = troubled.leave(site)
        site.releases[troubled.GATEWAY] = old
        troubled.take_up(site, left)

        going_back = site.command("gateway", "--id", troubled.GATEWAY)
        del site.releases[troubled.GATEWAY]
        site.start(troubled.GATEWAY)
        site.run("upgrade", "--finish")
        running.until(lambda: Folder(folder).level == levels.NEWEST, "the folder's level to rise")
        site.stop(troubled.GATEWAY)
    before = contents(folder)
    refused = subprocess.run(going_back, capture_output=True, text=True, timeout=60)
    assert refused.returncode == 2 and f"{folder} is at level {levels.NEWEST}" in refused.stderr
    assert contents(folder) == before


def of_a_later_release(record):
    if not isinstance(record, ReportRecord):
        return record
    report = msgspec.structs.replace(decode_report(record.report), format=FORMAT + 1)
    return msgspec.structs.replace(record, report=msgspec.msgpack.encode(report))


@needs_mosquitto
def test_a_gateway_that_cannot_file_a_message_stops_and_the_broker_keeps_it(tmp_path, caplog):
    centre, start_s = Centre(tmp_path, Timing(2, 1)), int(time.time()) // 2 * 2 - 5000

    async def story(broker):
        url = f"mqtt://127.0.0.1:{broker.port}/city/g/#"
        async with gateway_of(centre, url=url) as core:
            await subscribed(broker, core)
            broker.publish("city/g/a", [{"n": "s000", "t": start_s, "v": 20}])
            await until(lambda: core.counters["readings"])
        spool = centre.data / "spool"
        path = min(spool.glob("*.spool"), key=lambda each: int(each.stem))
        sound = path.read_bytes()
        path.write_bytes(b"".join(pack(of_a_later_release(record)) for _, _, record in unpack(sound)))
        with pytest.raises(InputError, match="this release reads up to"):
            async with gateway_of(centre, url=url) as core:
                await subscribed(broker, core)
                broker.publish("city/g/a", [{"n": "s000", "t": start_s + 1, "v": 21}])
                await until(lambda: "a background task failed" in caplog.text)
                await asyncio.sleep(0.1)
        path.write_bytes(sound)
        async with gateway_of(centre, url=url) as core:
            await until(lambda: core.counters["readings"])

    with Mosquitto(tmp_path) as broker:
        uvloop.run(story(broker))
