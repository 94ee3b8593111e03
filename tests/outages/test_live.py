"""Real gateways die across two cells, and so does the node that was telling of it."""

import asyncio
from contextlib import suppress
from datetime import datetime, timedelta

import pytest
from msgspec.structs import replace

from tests.alerts.receivers import Hook
from tests.alerts.senders import until
from vicinal.client import Client, NotPublished, Unavailable
from vicinal.core.timing import Timing
from vicinal.live.harness import LiveCity, prepare
from vicinal.outages.adjacency import Adjacency
from vicinal.outages.record import HOLD_S


def asked(condition):
    """Runs beside the webhook's server. A node that is starting, or has just lost a peer, may refuse."""

    def holds():
        with suppress(NotPublished, Unavailable):
            return condition()
        return False

    return lambda: asyncio.to_thread(holds)


@pytest.mark.live
def test_an_outage_is_told_once_and_kept_although_a_node_dies(tmp_path):
    async def story(hook, live, client):
        await asyncio.to_thread(live.start_all)
        city, (west, east) = live.site.plans[0].city, (set(cell.gateways) for cell in live.cells[:2])
        around = {name: Adjacency(city).describe(city.gateway_index[name]).neighbours for name in west}
        dead = min((name, other) for name in west for other in around[name] if other in east)

        def told():
            about = (
                each for each in hook.accepted if {g["id"] for g in each["outage"]["gateways"]} >= {*dead}
            )
            return [(each["event"], each["outage"]["id"]) for each in about]

        def has_receipt(node):
            return any(
                told()[0][1] in path.read_text() for path in live.node_data(node).glob("webhook-*.json")
            )

        def all_report():
            return all(each is False for each in client.gateways()["silent"].to_pylist())

        def both_count():
            answer = client.outages()
            since = datetime.fromisoformat(answer["as_of"]) - timedelta(seconds=HOLD_S)
            out = (each for outage in answer["open"] for each in outage["gateways"])
            return {each["id"] for each in out if datetime.fromisoformat(each["start"]) <= since} >= {*dead}

        # An outage is told once its first silence counts, and at a site's start that may predate the kill.
        await until(asked(all_report), 120)
        live.kill_gateways(dead)
        await until(told, 120)
        await until(asked(both_count), 60)
        await until(lambda: has_receipt("n2"), 60)
        live.kill_node("n1")
        live.restart_gateways(dead)
        await until(lambda: len(told()) > 1, 150)
        name = told()[0][1]
        assert told() == [("outage_started", name), ("outage_ended", name)]
        await until(asked(lambda: client.outage(name)["state"] == "ended"))

    async def run():
        hook = Hook()
        async with hook.server:
            timing = Timing(2, 1)
            planned = prepare(
                tmp_path, 8, 30, timing=timing, history=0, lead_in_s=4, cell_sensors=200, open_reads=True
            )
            replace(planned, dark=(), late=()).save(tmp_path)  # Its own outage would outlast this test's.
            (tmp_path / "alerts.toml").write_text(f'outage_webhooks = ["{hook.url}"]')
            with LiveCity(tmp_path) as live, Client(live.site.reader_urls()[2], timeout_s=60) as client:
                await story(hook, live, client)

    asyncio.run(run())
