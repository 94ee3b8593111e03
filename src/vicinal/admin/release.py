"""Lists, through the nodes, what a gateway withholds, and orders it to send that."""

import asyncio
import secrets
from collections.abc import Sequence
from typing import Literal

from vicinal.admin.client import AdminClient
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.reports.report import Withheld
from vicinal.core.sensors.groups import hub_of, title_of
from vicinal.node.messages.cluster import Release, Released
from vicinal.site import paths

PATIENCE_S = 50.0
POLL_S = 0.5
Shift = float | Literal["measured", "discard"] | None


async def withheld(nodes: AdminClient, gateway: str) -> list[Withheld] | None:
    """None if its release is too old to say."""
    return (await _order(nodes, gateway, {})).periods


async def release(nodes: AdminClient, gateway: str, shifts_s: dict[str, float | None] | None) -> int:
    """Gives the order until those periods are gone, or with None all. Returns how many reports they had."""
    return (await _order(nodes, gateway, shifts_s)).reports


def choose(periods: Sequence[Withheld], names: Sequence[str], shift: Shift) -> dict[str, float | None]:
    """The order for the periods of these names, or for all. It leaves out those that need another shift."""
    if unknown := set(names) - {each.name for each in periods}:
        raise InputError(f"the gateway withholds no period {min(unknown)!r}")
    chosen = [each for each in periods if each.name in names or not names]
    if any(each.cause == Withheld.PRESENT and (each.needs_shift or shift) for each in periods):
        raise InputError("its clock is not right yet: set that, and try again")
    if isinstance(shift, float) and shift and len(chosen) > 1 and not names:
        raise InputError("one shift seldom suits several periods: name those that it does with --period")
    if shift is None:
        return {each.name: 0.0 for each in chosen if not each.needs_shift}
    if shift == "measured":
        return {each.name: -each.ahead_s for each in chosen if each.ahead_s is not None}
    return {each.name: None if shift == "discard" else shift for each in chosen}


async def _order(nodes: AdminClient, gateway: str, shifts_s: dict[str, float | None] | None) -> Released:
    site = nodes.site
    # A retired gateway is in no list, but keeps its file.
    file = (
        paths.hub_file(site.path, hub) if (hub := hub_of(gateway)) else paths.gateway_file(site.path, gateway)
    )
    if gateway not in site.newest.sensors.gateway_ids and not file.exists():
        raise InputError(f"{site.path} has no {title_of(gateway)}")
    answers: list[Released] = []
    order = Release(gateway, secrets.token_hex(8), shifts_s)
    for _ in range(round(PATIENCE_S / POLL_S)):
        answers = list((await nodes.call_all(order)).values())
        if not answers:
            raise Unavailable("no node answers")
        if done := [answer for answer in answers if answer.done]:
            return max(done, key=lambda answer: answer.reports)
        if any(answer.format == 1 for answer in answers):
            raise InputError(
                f"{title_of(gateway)} runs release 0.1: use `vicinal gateway --trust-clock` on it"
            )
        await asyncio.sleep(POLL_S)
    if any(answer.format for answer in answers):
        causes = (
            "the shift gives them times that are to come, too old, or from before their sensors were listed; "
            "or it moves a mean by a part of its period; "
            "or its clock is wrong, it is still at work, or it has no readings left to move"
        )
        raise Unavailable(f"{title_of(gateway)} still withholds those reports: {causes}")
    raise Unavailable(f"{title_of(gateway)} has not been in touch; try again when it is")
