"""Orders a gateway, through the nodes, to send the reports that it withholds."""

import asyncio
import secrets

from vicinal.admin.client import connected
from vicinal.core.errors import InputError, Unavailable
from vicinal.node.messages.cluster import Release, Released
from vicinal.site import paths
from vicinal.site.site import Site

PATIENCE_S = 50.0
POLL_S = 0.5


async def release(site: Site, gateway: str) -> int:
    """Gives the order until the gateway withholds no more. Returns how many reports it released."""
    # A retired gateway is in no list, but keeps its file.
    if gateway not in site.newest.city.gateway_index and not paths.gateway_file(site.path, gateway).exists():
        raise InputError(f"{site.path} has no gateway {gateway!r}")
    answers: list[Released] = []
    order = Release(gateway, secrets.token_hex(8))
    async with connected(site) as nodes:
        for _ in range(round(PATIENCE_S / POLL_S)):
            answers = list((await nodes.call_all(order)).values())
            if not answers:
                raise Unavailable("no node answers")
            if any(answer.done for answer in answers):
                return max(answer.reports for answer in answers)
            if any(answer.format == 1 for answer in answers):
                raise InputError(
                    f"gateway {gateway!r} runs release 0.1: use `vicinal gateway --trust-clock` on it"
                )
            await asyncio.sleep(POLL_S)
    if any(answer.format for answer in answers):
        raise Unavailable(f"gateway {gateway!r} still withholds reports: set its clock, and try again")
    raise Unavailable(f"gateway {gateway!r} has not been in touch; try again when it is")
