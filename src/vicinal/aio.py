"""Shared asyncio helpers: a task owner, a hedged call, a batcher and a signal."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from functools import partial
from typing import Any, Generic, Self, TypeVar

from vicinal.core.errors import Unavailable, VicinalError

log = logging.getLogger(__name__)
T = TypeVar("T")


def monotonic_s() -> float:
    return asyncio.get_running_loop().time()


def until_tick_s(gap_s: float) -> float:
    """The time to a coming multiple of `gap_s`. Loops that sleep for it share their wake-ups and packets."""
    left_s = gap_s - monotonic_s() % gap_s
    return left_s if left_s > gap_s / 10 else left_s + gap_s


class Background:
    """Owns tasks that nobody awaits, so that they can all be stopped. Leaving `async with` stops them.

    A task may end with a `VicinalError`, unless it is `vital`. Any other error is logged, and raised by
    `crash`.
    """

    def __init__(self) -> None:
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._stopped = False
        self._bug: BaseException | None = None
        self._crashed = asyncio.Event()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.stop()

    def spawn(self, work: Coroutine[Any, Any, T], vital: bool = False) -> asyncio.Task[T]:
        task = asyncio.get_running_loop().create_task(work)
        self._tasks[task] = None
        task.add_done_callback(partial(self._finished, vital))
        if self._stopped:
            task.cancel()
        return task

    async def stop(self) -> None:
        self._stopped = True
        tasks = list(self._tasks)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def crash(self) -> None:
        """Waits until a task fails with a bug, and raises it."""
        await self._crashed.wait()
        assert self._bug is not None
        raise self._bug

    def _finished(self, vital: bool, task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        error = None if task.cancelled() else task.exception()
        if error is not None and (vital or not isinstance(error, VicinalError)):
            log.error("a background task failed", exc_info=error)
            self._bug = self._bug or error
            self._crashed.set()


async def together(*loops: Coroutine[Any, Any, object]) -> None:
    """Runs the loops until one of them ends, stops the rest, and raises whatever that one raised."""
    async with Background() as background:
        ended, _ = await asyncio.wait(
            [background.spawn(loop) for loop in loops], return_when=asyncio.FIRST_COMPLETED
        )
        ended.pop().result()


class Signal:
    """Wakes whoever is waiting at the time."""

    def __init__(self) -> None:
        self._waiters: list[asyncio.Future[None]] = []

    def fire(self) -> None:
        for waiter in self._waiters:
            _settle(waiter)

    async def wait(self, timeout_s: float) -> None:
        """Returns at the next `fire`, or after the timeout."""
        loop = asyncio.get_running_loop()
        waiter: asyncio.Future[None] = loop.create_future()
        timer = loop.call_later(timeout_s, _settle, waiter)
        self._waiters.append(waiter)
        try:
            await waiter
        finally:
            timer.cancel()
            self._waiters.remove(waiter)


def _settle(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


async def first_good(
    background: Background,
    attempts: Sequence[Callable[[], Coroutine[Any, Any, T]]],
    good: Callable[[T], bool] = lambda _: True,
    stagger_s: float = 0.0,
    patience_s: float | None = None,
    failure: str = "no majority: ",
    settle_s: float | None = None,
) -> T:
    """A hedged call: the first good result, or else the last poor one, or else `Unavailable`.

    Each attempt starts `stagger_s` after the one before, or as soon as that one fails. Once all have
    started, it gives up when none has ended for `patience_s`. The losers run on until `background` stops.
    Once it has a poor result, `settle_s` takes the place of `patience_s`.
    The error's text is `failure`, then the attempts' own.
    """
    waiting = list(attempts)
    running: list[asyncio.Task[T]] = []
    poor: list[T] = []
    failures: list[str] = []
    while waiting or running:
        starting = 1 if stagger_s else len(waiting)
        running += [background.spawn(attempt()) for attempt in waiting[:starting]]
        del waiting[:starting]
        timeout_s = stagger_s if waiting else settle_s if poor and settle_s is not None else patience_s
        ended, _ = await asyncio.wait(running, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        if not ended and not waiting:
            failures.append("no answer in time")
            break
        for task in [task for task in running if task.done()]:
            running.remove(task)
            try:
                if task.cancelled():
                    raise Unavailable("this process is stopping")
                if good(task.result()):
                    return task.result()
                poor.append(task.result())
            except Unavailable as error:
                failures.append(str(error))
    if poor:
        return poor[-1]
    raise Unavailable(failure + "; ".join(failures))


class Batcher(Generic[T]):
    """Gathers items for `linger_s` and handles them together. Batches may overlap in time.

    If `linger_s` is a function, it is told how long the batch has waited, and asked until it says zero.
    """

    def __init__(
        self,
        background: Background,
        handle: Callable[[list[T]], Awaitable[None]],
        linger_s: float | Callable[[float], float],
    ) -> None:
        self._background = background
        self._handle = handle
        self._linger_s = linger_s if callable(linger_s) else lambda waited_s: 0.0 if waited_s else linger_s
        self._items: list[T] = []
        self._batch: asyncio.Task[None] | None = None
        self._hurried = False
        self._wake = Signal()

    def add(self, items: Sequence[T]) -> asyncio.Task[None]:
        """Returns the batch's task, which others share: pass it to `outcome`, and never cancel it."""
        self._items += items
        if self._batch is None:
            self._batch = self._background.spawn(self._flush())
        return self._batch

    def hurry(self) -> None:
        """Ends the present batch's lingering."""
        self._hurried = self._batch is not None
        self._wake.fire()

    async def flush(self) -> None:
        """Returns once the handling of every item added so far has begun."""
        batch = self._batch
        self.hurry()
        while batch is not None and self._batch is batch and not batch.done():
            await asyncio.sleep(0)

    async def _flush(self) -> None:
        waited_s = 0.0
        while not self._hurried and (linger_s := self._linger_s(waited_s)):
            await self._wake.wait(linger_s)
            waited_s += linger_s
        items, self._items, self._batch, self._hurried = self._items, [], None, False
        await self._handle(items)


async def outcome(shared: asyncio.Task[T]) -> T:
    """Awaits another owner's task. Neither side's cancellation reaches the other as a cancellation."""
    try:
        return await asyncio.shield(shared)
    except asyncio.CancelledError:
        current = asyncio.current_task()
        if current is not None and current.cancelling():
            raise
        raise Unavailable("this process is stopping") from None
