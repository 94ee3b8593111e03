"""Reads on real nodes, while others fail."""

import signal
from contextlib import suppress

import pytest

from tests.node.tier import Tier, until
from vicinal.client import Client, IncompleteHistory
from vicinal.core.errors import VicinalError

pytestmark = pytest.mark.live


def succeeds(read):
    def attempt():
        with suppress(VicinalError):
            return read()

    return until(attempt)


def test_with_one_node_down_and_another_restarted_the_feed_and_final_rows_are_served(tmp_path):
    tier = Tier(tmp_path / "site")
    gateway, urls = next(iter(tier.files)), tier.site.reader_urls()
    sensor = tier.files[gateway].roster.sensors[0]
    try:
        tier.start()
        with Client(urls[1], timeout_s=0) as client:
            window = int(succeeds(lambda: client.status()["now_s"])) - 1
            tier.deliver("n1", gateway, tier.report(gateway, window))
            until(lambda: all(tier.holds(node, gateway, window) for node in ("n1", "n2")))
            until(lambda: Client(urls[0]).status()["cells"][0]["caught_up"])
            tier.processes["n3"].send_signal(signal.SIGSTOP)
            tier.kill("n2")
            tier.start("n2")
            change = succeeds(lambda: next(client.changes(form="notice")))
            assert change.window_start.timestamp() > window
            with pytest.warns(IncompleteHistory):
                rows = client.sensor_history(sensor, window - 5, window + 1, stat="avg").to_pylist()
            assert [(row["status"], row["mean"]) for row in rows] == [("exact", 20.0)]
            assert any("degraded" in problem for problem in client.status()["problems"])
            tier.processes["n3"].send_signal(signal.SIGCONT)
            until(lambda: not any("degraded" in problem for problem in client.status()["problems"]))
            assert (
                next(client.changes(form="notice", cursor=change.cursor)).window_start > change.window_start
            )
    finally:
        tier.kill()
