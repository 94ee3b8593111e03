"""Sends a marked test alert to every receiver."""

import asyncio
import secrets
import time
from datetime import UTC, datetime

import aiohttp

from vicinal.alerts.notify.alertmanager import post_of
from vicinal.alerts.notify.context import Intervals
from vicinal.alerts.notify.receiver import Receiver, receivers_of
from vicinal.alerts.notify.webhook import Message
from vicinal.site.alerts_file import AlertSettings

TEXT = "TEST. This is a test of Vicinal's alerts. There is no hazard, and nothing needs to be done."
SHOWN_S = 300


async def send_test(settings: AlertSettings, link: str) -> list[Receiver]:
    """Returns the receivers, with the `error` of each that did not accept it."""
    key, now_s, receivers = f"test-{secrets.token_hex(8)}", time.time(), receivers_of(settings)
    labels = {
        "alertname": "test",
        "id": key,
        "severity": "info",
        "sender": settings.sender,
        "simulated": "true",
    }
    bodies = {
        "alertmanager": [post_of(labels, {"summary": TEXT, "link": link}, now_s, now_s + SHOWN_S, link)],
        "webhook": Message(
            key, "test", settings.sender, True, datetime.fromtimestamp(now_s, UTC), TEXT, link
        ),
    }
    async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(Intervals.post_s_max)) as session:
        errors = await asyncio.gather(*(each.post(session, bodies[each.kind], key) for each in receivers))
    for receiver, error in zip(receivers, errors, strict=True):
        receiver.error = error
    return receivers
