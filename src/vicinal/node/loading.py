"""Commits the blocks that `vicinal load` has built, by the same votes as any other."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterator

from vicinal.aio import Background
from vicinal.core import levels
from vicinal.core.timing import DAY_S, SPAN
from vicinal.node.cluster.context import NodeContext
from vicinal.node.messages.loading import LEVEL, Load, Loaded, Outcome
from vicinal.replication.durable_state import DurableState
from vicinal.replication.replica import Replica
from vicinal.replication.store import ID_BYTES, Value
from vicinal.results.codec import decode_configuration

EXTENSION_LEVEL = 3
"""From it on, the archiver can add windows to a span of which only hours are left."""
LANES = 4
"""Windows that are voted on at once, so that they share their syncs."""


async def load(
    node: NodeContext, replica: Replica, request: Load, expires: Callable[[Replica, int], bool]
) -> Loaded:
    """`expires` is `Archiving.expires`."""
    levels.require(node.site.level, LEVEL, "`vicinal load`")
    state, config = replica.state, replica.config
    if (
        state.newest_window < 0
        and (last := min(node.present_window(), config.end_window) - 1) >= config.first_window
    ):
        await replica.proposer.advance(last)  # Or the past would pass for the newest results.
    expired_s = node.now_s() - node.site.retention_days(node.now_s()) * DAY_S
    first_kept = max(config.timing.window_at(max(expired_s, 0)), replica.voting.floor())
    by_window, outcomes = defaultdict(list), {}
    for at, value in enumerate(request.values):
        by_window[value.window].append(at)

    def extends(span: int) -> bool:
        return node.site.level >= EXTENSION_LEVEL and expires(replica, span)

    async def lane(windows: Iterator[list[int]]) -> None:
        for places in windows:
            for at in places:
                await replica.scheduler.give_way()
                node.site.named(request.cell, decode_configuration(request.values[at].summary))
                outcomes[at] = await _offer(replica, request.values[at], first_kept, extends)

    remaining = iter(by_window.values())
    async with Background() as background:
        await asyncio.gather(*(background.attempt(lane(remaining)) for _ in range(LANES)))
    return Loaded(
        [outcomes[at] for at in range(len(request.values))], await _published(state, *request.counted)
    )


async def _published(state: DurableState, first: int, end: int) -> int:
    total = 0
    for span, (count, _) in (await state.read(state.store.spans())).items() if first < end else ():
        if (low := max(first, span * SPAN)) + SPAN == (high := min(end, (span + 1) * SPAN)):
            total += count
        elif low < high:
            total += len(await state.read(state.store.serials(low, high)))
    return total


async def _has_expired(state: DurableState, window: int, extends: Callable[[int], bool]) -> bool:
    """Whether the archive has summed the hours around the window for good."""
    if not ((pointer := state.store.pointers.get(window // SPAN)) and pointer.expired):
        return False
    stub = await state.read(state.store.stub(window // SPAN))
    return not stub or window in stub.serials or not extends(stub.span)


async def _offer(replica: Replica, value: Value, first_kept: int, extends: Callable[[int], bool]) -> Outcome:
    """A block goes only into an empty window, or onto the loaded block that it revises."""
    state, window = replica.state, value.window
    serial = await state.serial(window)
    if floor := replica.services.serial_floor(window):
        raised = replica.services.raise_versions(value.summary, value.detail, floor)
        value = Value(window, value.serial + floor, value.used, *raised)
    if serial >= value.serial:
        return Outcome.PUBLISHED
    if window < first_kept or await _has_expired(state, window, extends) or state.void_serials(window):
        return Outcome.DELETED
    if window > state.newest_window:
        return Outcome.TOO_NEW
    replica.proposer.require_unheld(window)
    previous = await state.read(state.store.value(window))
    if window in state.waiting or (previous.used if previous else b"") != value.used[:-ID_BYTES]:
        return Outcome.PUBLISHED
    await replica.proposer.propose(value)
    return Outcome.LOADED if await state.read(state.store.value(window)) == value else Outcome.PUBLISHED
