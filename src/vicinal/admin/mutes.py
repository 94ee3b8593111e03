"""Adds and removes mutes. Each is an edit that changes nothing else."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

from vicinal.admin.apply import apply
from vicinal.admin.client import connected
from vicinal.admin.exchange import agreed_now_s, ask_news, peek
from vicinal.admin.request import Request
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.settings.configuration import Mute
from vicinal.node.messages.cluster import News
from vicinal.site.site import Site

DAYS_MAX = 366
REASON_CHARACTERS_MAX = 300

Mutes = tuple[Mute, ...]


def change(site_path: Path, edit: Callable[[Site, Mutes, float], Mutes]) -> None:
    apply(Site.open(site_path), Request(mute=edit), partial(print, flush=True))


def current(site: Site) -> tuple[list[Mute], bool]:
    """Those that have yet to end, by all that the folder or any node knows, and whether a node answered."""

    async def ask() -> dict[str, News]:
        async with connected(site) as client:
            return await ask_news(client, names) if (names := await peek(client)) else {}

    news, now_s = asyncio.run(ask()), time.time()
    with suppress(Unavailable):
        now_s = agreed_now_s(news)
    return [mute for mute in site.shared.mutes if mute.end_s > now_s], bool(news)


def added(mute: Mute, site: Site, mutes: Mutes) -> Mutes:
    """The mutes with this one, which replaces any other of the same sensor or gateway."""
    due = site.due(site.settings.timing.window_at(mute.start_s))
    lists = (each.sensors for each in reversed(site.configurations[due.number - 1 :]))
    if not any(
        each.districts_of(mute.id) if mute.target == "sensor" else each.roster(mute.id) for each in lists
    ):
        raise InputError(f"the sensor list has no {mute.target} {mute.id!r}")
    check_mute(mute.reason, mute.end_s - mute.start_s)
    return (*(each for each in mutes if (each.target, each.id) != (mute.target, mute.id)), mute)


def check_mute(reason: str, duration_s: float) -> None:
    if not 0 < duration_s <= DAYS_MAX * 86_400:
        raise InputError(f"a mute must end in the future, and within {DAYS_MAX} days")
    if not (reason.strip() and reason.isprintable() and len(reason) <= REASON_CHARACTERS_MAX):
        raise InputError(f"a reason is one line of up to {REASON_CHARACTERS_MAX} characters")


def removed(target: str, name: str, _: Site, mutes: Mutes, _now_s: float) -> Mutes:
    kept = tuple(each for each in mutes if (each.target, each.id) != (target, name))
    if kept == mutes:
        raise InputError(f"{target} {name!r} is not muted; see `vicinal mute list`")
    return kept
