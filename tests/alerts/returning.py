"""A district whose sensors come back."""

import asyncio
from pathlib import Path

import pytest

from vicinal.alerts.notify import alertmanager, webhook
from vicinal.alerts.notify.receiver import Receiver


class Inbox(list):
    """What the receiver has accepted. It drops repeats of a key."""

    down = False

    @property
    def events(self):
        return [each.event for each in {each.key: each for each in self}.values()]


@pytest.fixture
def inbox(monkeypatch):
    found = Inbox()

    async def post(receiver, session, body, key=None):
        await asyncio.sleep(0.5)
        return "it is down" if found.down else found.append(body)

    monkeypatch.setattr(Receiver, "post", post)
    for module in (alertmanager, webhook):
        monkeypatch.setattr(module, "remember", Path.write_bytes)
    return found


async def publish(cell, windows, **values):
    await asyncio.sleep(1)
    cell.run(windows, **values)
    await asyncio.sleep(10)
