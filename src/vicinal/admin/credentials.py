"""Exchanges credentials with every node, including those that an old copy of the folder does not list."""

import asyncio
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from vicinal.admin.client import AdminClient, connected
from vicinal.admin.exchange import agreed_now_s, ask_news, peek
from vicinal.core.errors import Unavailable, VicinalError
from vicinal.site.auth.grants import Role
from vicinal.site.provisioning.bundle import holders
from vicinal.site.site import Site


class Delivery(NamedTuple):
    told: list[str]
    absent: list[str]
    """The nodes that may still go by older credentials."""


def fetch(path: Path) -> float | None:
    """Merges the nodes' credentials into the folder's. Returns their time, if they agree on one."""

    async def run() -> float | None:
        async with connected(Site.open(path)) as client:
            with suppress(Unavailable):
                return agreed_now_s(await ask_news(client, await _meet_all(client)))
        return None

    return asyncio.run(run())


def send(path: Path) -> Delivery:
    """Sends the folder's credentials, and first merges in those of any node that answers only now."""

    async def run() -> list[str]:
        async with connected(site) as client:
            return await client.send_credentials(await _meet_all(client))

    site = Site.open(path)
    told, listed = asyncio.run(run()), {node.name for node in site.settings.nodes}
    retired = {node.name for each in site.configurations for node in each.nodes} - listed
    return Delivery(told, sorted(holders(site, Role.NODE) - {*told, *site.gone, *retired}))


async def _meet_all(client: AdminClient) -> list[str]:
    """Fetches credentials from the nodes, and from any others that those name. Returns who answered.

    A node that is gone need not answer, but serves readers through its peers for as long as it runs.
    """
    site, asked, answered = client.site, set[str](), list[str]()
    while names := [n.name for n in site.settings.nodes if n.name not in asked]:
        asked.update(names)
        answered += await client.fetch_credentials(names)
        with suppress(VicinalError):  # No trouble with the chain may hold up a revocation.
            await peek(client, [name for name in answered if name not in site.gone])
    return answered
