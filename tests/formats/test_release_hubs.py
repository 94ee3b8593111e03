"""Real hubs take up a release's folders, and replace that release's hubs one at a time."""

import json
import shutil
import threading
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from benchmarks.recovery.level_before import LEVEL_BEFORE, install_level_before
from tests.formats import hubs
from tests.formats.running import HUBS, NODES, Running, until
from tests.gateway.broker import Mosquitto, needs_mosquitto
from tests.hub import network
from vicinal.core import levels
from vicinal.core.timing import Timing
from vicinal.site.site import Site

pytestmark = [pytest.mark.live, needs_mosquitto]
TIMING = Timing(2, 2)


def test_released_hubs_stored_owed_held_and_keyed_readings_all_count_once(tmp_path):
    shutil.unpack_archive(Path(__file__).parent / "released" / "2aa65bc0-hubs.tar.xz", tmp_path)
    left = json.loads((tmp_path / "expected.json").read_text())
    with Running(tmp_path, left["now_s"]) as site:
        hubs.take_up(site, left)


@pytest.mark.loaded
def test_every_reading_counts_once_through_an_upgrade_whose_end_waits_for_the_last_hub(tmp_path):
    if not (old := install_level_before(tmp_path / "old")):
        pytest.skip(f"needs Git, and commit {LEVEL_BEFORE} in this checkout's history")
    names = [f"dev{number}" for number in range(16)]
    hubs.create(tmp_path, old, names, TIMING.window_s, TIMING.period_s)
    with Mosquitto(tmp_path) as broker, Running(tmp_path, time.time()) as site:
        (site.site / "inputs.toml").write_text(network.inputs_text(broker.port), "utf-8")
        site.releases = dict.fromkeys(HUBS, old)
        site.start(*NODES, *HUBS)
        hubs.await_safe(site, *HUBS)
        urls = [f"http://127.0.0.1:{site.ports[hub]}" for hub in HUBS]
        devices = network.Devices(names, broker.port, urls, TIMING.period_s)
        (sending := threading.Thread(target=devices.run)).start()
        try:
            for hub in HUBS:
                with pytest.raises(AssertionError, match=f"first upgrade {hub}"):
                    site.run("upgrade", "--finish")
                time.sleep(2 * TIMING.window_s)
                hubs.await_safe(site, hub)
                site.stop(hub)
                del site.releases[hub]
                site.start(hub)
                hubs.await_safe(site, *HUBS)
            site.run("upgrade", "--finish")
            time.sleep(4 * TIMING.window_s)
        finally:
            devices.is_stopping = True
            sending.join()
        assert all(each.confirmed_s for each in devices.sent)
        upgraded = SimpleNamespace(site=Site.open(site.site), timing=TIMING)
        assert upgraded.site.level == levels.NEWEST
        first, last = (TIMING.window_at(devices.sent[at].sent_s) for at in (0, -1))
        site.get(f"/v1/windows/{TIMING.start_s(last + 1)}?wait=25")

        def misfits():
            exact = network.Network.exact(upgraded, range(first - 1, last + 2))
            return network.misfits(devices.sent, exact, TIMING)

        until(lambda: not misfits(), "every reading to count once", 30)
