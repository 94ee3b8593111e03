"""Three real central nodes, real gateways, a webhook, and the death of the node that was delivering."""

import asyncio
import time

import pytest

from tests.alerts.asking import get
from tests.alerts.receivers import Hook
from tests.alerts.senders import until
from vicinal.alerts.notify.receiver import recall
from vicinal.alerts.notify.webhook import Receipts
from vicinal.core.timing import Timing
from vicinal.live.harness import LiveCity, prepare
from vicinal.site import paths

SETTINGS = """
webhooks = ["{url}"]
webhook_watchdog_s = 2
default_rules = false

[[rules]]
name = "mild"
kind = "temperature"
threshold = -50
average_s = 2
duration_s = 4
warn = false
"""


async def has_problem(url, words):
    return words in str((await get(url + "/v1/status"))["problems"])


async def open_ids(url):
    return {alert["id"] for alert in (await get(url + "/v1/alerts?rule=mild"))["open"]}


def beats_after(hook, time_s):
    beats = {int(message["key"].split(".")[1]) for message in hook.accepted if message["event"] == "watchdog"}
    return {beat for beat in beats if beat > time_s}


def has_receipts(data_dir, keys):
    files = data_dir.glob(paths.RECEIPTS.format("*"))
    return any(recall(path, Receipts).keys.keys() >= set(keys) for path in files)


@pytest.mark.live
def test_alerts_keep_their_identity_and_their_delivery_when_a_node_dies(tmp_path):
    async def story(hook):
        prepare(tmp_path, 4, 3, timing=Timing(2, 1), history=0, lead_in_s=4, open_reads=True)
        (tmp_path / "alerts.toml").write_text(SETTINGS.format(url=hook.url))
        with LiveCity(tmp_path) as live:
            await asyncio.to_thread(live.start_all)
            districts, urls = live.site.plans[0].city.district_ids, live.site.reader_urls()
            await until(lambda: len(hook.events("mild")) >= len(districts), 90)
            before = await open_ids(urls[0])
            assert before == {message["alert"]["id"] for message in hook.accepted if "alert" in message}
            await asyncio.sleep(10)
            assert hook.events("mild") == ["opened"] * len(districts)

            # Just after a start, any of the nodes may be first.
            logs = [await get(url + "/v1/alerts/deliveries") for url in urls]
            openings = sorted(f"{name}.opened" for name in before)
            sent = [[each["key"] for each in log["deliveries"] if each["key"] in openings] for log in logs]
            assert sorted(key for keys in sent for key in keys) == openings
            sender = sent.index(max(sent, key=len))
            survivor, other = (url for url in urls if url != urls[sender])
            assert 'vicinal_alert_level{district="' in await get(survivor + "/metrics")

            # A message may come twice if its sender dies before the others have asked what it sent.
            await until(lambda: all(has_receipts(live.node_data(node), openings) for node in live.nodes))
            live.kill_node(live.nodes[sender])
            killed_s = time.time()
            await until(lambda: len(beats_after(hook, killed_s)) >= 2, 60)
            assert hook.events("mild") == ["opened"] * len(districts)
            assert await open_ids(survivor) == await open_ids(other) == before

            (tmp_path / "alerts.toml").write_text("webhooks = oops")
            await until(lambda: has_problem(survivor, "last sound copy"))
            edited_s = time.time()
            await until(lambda: beats_after(hook, edited_s))
            (tmp_path / "alerts.toml").write_text(SETTINGS.format(url=hook.url + "/gone"))
            await until(lambda: has_problem(survivor, "do not reach webhook"))
            assert (await get(survivor + "/readyz"))["failing_receivers"] == 1

    async def run():
        hook = Hook()
        async with hook.server:
            await story(hook)

    asyncio.run(run())
