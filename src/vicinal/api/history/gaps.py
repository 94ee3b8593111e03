"""Which windows of a cell can be confirmed, and the gaps that restarts and outages have left."""

from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime

from vicinal.api.node import ReadNode
from vicinal.api.query.coordinator import gather
from vicinal.api.query.requests import Readable
from vicinal.core.errors import Unavailable
from vicinal.core.timing import Timing
from vicinal.replication.trust import Windows
from vicinal.schema.gaps import Gap


async def readable(node: ReadNode, cell: str) -> Windows:
    found = Windows().and_from(floor := await node.reads.floor(cell))
    if floor and node.site.level >= 2:
        with suppress(Unavailable):
            found = (await node.reads.ask(cell, Readable())).and_from(floor)
    return found


async def gaps_in(node: ReadNode, cells: Iterable[str]) -> Windows:
    """A cell that can confirm none of its older windows, as after a crash, has no gap: reads are refused."""

    async def of(cell: str) -> Windows:
        with suppress(Unavailable):
            if (span := node.site.span(cell))[0] in (windows := await readable(node, cell)):
                return Windows((span,)) - windows
        return Windows()

    return Windows.of(each for gaps in await gather(map(of, cells)) for each in gaps.ranges)


async def missed_in(node: ReadNode, cells: Iterable[str]) -> Windows:
    """The windows that any of these cells has yet to fill in, as far as that can be confirmed."""

    async def of(cell: str) -> Windows:
        with suppress(Unavailable):
            newest = await node.reads.newest(cell)
            return await node.missed.among(
                cell, await readable(node, cell), newest.window + 1 if newest else 0
            )
        return Windows()

    return Windows.of(each for missed in await gather(map(of, cells)) for each in missed.ranges)


def in_time(timing: Timing, unconfirmed: Windows, missed: Windows) -> list[Gap]:
    def start_of(window: int) -> datetime:
        return datetime.fromtimestamp(timing.start_s(window), UTC)

    both = sorted(
        [*((*each, False) for each in unconfirmed.ranges), *((*each, True) for each in missed.ranges)]
    )
    return [Gap(start_of(first), start_of(end), is_missed) for first, end, is_missed in both]
