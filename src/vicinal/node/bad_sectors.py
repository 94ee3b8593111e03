"""Decides when a replica stops waiting for a file that its disk cannot read, and remakes it."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from vicinal.aio import monotonic_s, until_tick_s
from vicinal.core.errors import Unavailable
from vicinal.storage.unreadable import Fault, Unreadables

LOOK_S = 5.0
PASSING_S = 10.0
"""It waits this long even if the peers have everything."""
LASTING_S = 600.0
"""A file that for this long can be read only up to one same byte has a bad sector."""


async def give_up_unreadables(
    unreadables: Unreadables,
    peers_are_whole: Callable[[], Awaitable[bool]],
    scrub: Callable[[Path], Awaitable[None]],
) -> None:
    """A peer with an unreadable file is not whole, so of several that share a fault, none goes first.

    Without them, a file of which nothing can be read is never given up.
    """
    since_s: dict[Path | Fault, float] = {}
    while True:
        await asyncio.sleep(until_tick_s(LOOK_S))
        for path in list(unreadables.faults):
            await asyncio.to_thread(unreadables.look, path)
        faults, now_s = dict(unreadables.faults), monotonic_s()
        since_s = {key: since_s.get(key, now_s) for pair in faults.items() for key in pair}
        for path, fault in faults.items():
            lasting = fault.offset > 0 and now_s - since_s[fault] >= LASTING_S
            with suppress(Unavailable):
                if lasting or (now_s - since_s[path] >= PASSING_S and await peers_are_whole()):
                    unreadables.given_up.add(path)
                    await scrub(path)
