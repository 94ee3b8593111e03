"""Posts any number of alerts to an Alertmanager, in requests of a size that it and its proxies accept."""

import asyncio
from collections import deque
from collections.abc import Sequence

import aiohttp
import msgspec

from vicinal.aio import monotonic_s
from vicinal.alerts.notify.receiver import Receiver, is_busy, is_too_large

BATCH_BYTES_MAX = 64_000
"""About as much as Prometheus puts in one request."""
SMALLER_S = 60.0
"""After a refusal, requests stay smaller for this long."""
LARGEST_S = 1.5 * SMALLER_S
"""For this long, a request that was accepted shows that its size passes. The limit may then be lower."""
CONNECTIONS = 16
ROUND_S = 5.0
"""No request begins later than this, since what it says may be out of date by then."""
TOO_SLOW = "it takes alerts too slowly"


async def post_in_batches(
    receiver: Receiver, session: aiohttp.ClientSession, posts: Sequence[object]
) -> list[str | None]:
    """Sends them in their order, and returns what went wrong with each.

    A proxy may refuse a large request with any status, or drop it. So a batch that fails is split, unless an
    empty one fails too, or the receiver is busy and has lately taken one as large.
    """
    sizes, queue = [len(msgspec.json.encode(each)) + 1 for each in posts], deque(range(len(posts)))
    errors: list[str | None] = [TOO_SLOW] * len(posts)
    until_s = monotonic_s() + ROUND_S

    def room() -> int:
        most, refused_s = receiver.refusal
        return most if monotonic_s() < refused_s + SMALLER_S else BATCH_BYTES_MAX

    def largest() -> int:
        size, accepted_s = receiver.largest
        return size if monotonic_s() < accepted_s + LARGEST_S else 0

    def next_batch() -> list[int]:
        left = room() - sizes[first := queue.popleft()]
        batch = [first]
        while queue and (left := left - sizes[queue[0]]) > 0:
            batch.append(queue.popleft())
        return batch

    async def send(batch: list[int]) -> None:
        error = await receiver.post(session, [posts[at] for at in batch])
        size = sum(sizes[at] for at in batch)
        if not error and size >= largest():
            receiver.largest = size, monotonic_s()
        must_wait = is_busy(error) and size <= largest()
        if must_wait or (error and not is_too_large(error) and await receiver.post(session, [])):
            batch += queue
            queue.clear()
        elif error and len(batch) > 1:
            receiver.refusal = min(room(), size // 2), monotonic_s()
            queue.extendleft(reversed(batch))
        for at in batch:
            errors[at] = error

    async with asyncio.TaskGroup() as tasks:
        sending: set[asyncio.Task[None]] = set()
        while (queue or sending) and monotonic_s() < until_s:
            if queue and len(sending) < CONNECTIONS:
                sending.add(tasks.create_task(send(next_batch())))
            else:
                _, sending = await asyncio.wait(sending, return_when=asyncio.FIRST_COMPLETED)
    return errors
