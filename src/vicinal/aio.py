"""Shared asyncio helpers: a task owner, a hedged call, a batcher and a signal."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Iterator, Sequence
from contextlib import contextmanager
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
    """Owns tasks, so that they can all be stopped. Leaving `async with` stops them.

    The error of a vital task is logged. It then interrupts the body of `async with` and is raised there, as
    in `asyncio.TaskGroup`. An owner with no such block must await `crash`.
    """

    def __init__(self) -> None:
        self._tasks: dict[asyncio.Task[Any], None] = {}
        self._stopped = False
        self._failure: BaseException | None = None
        self._crashed = asyncio.Event()
        self._body: asyncio.Task[Any] | None = None
        self._interrupted = False

    async def __aenter__(self) -> Self:
        self._body = asyncio.current_task()
        return self

    async def __aexit__(self, *_: object) -> None:
        body, self._body = self._body, None
        cancelled_by_others = bool(body and self._interrupted and body.uncancel())
        await self.stop()
        if self._failure and not cancelled_by_others:
            raise self._failure

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Starts a vital task: its owner cannot go on once it has failed."""
        return self._start(work, self._check_vital)

    def attempt(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        """Starts a task whose outcome the caller takes, or can do without. Only a bug in it is logged."""
        return self._start(work, _log_bug)

    async def stop(self) -> None:
        self._stopped = True
        tasks = list(self._tasks)
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def crash(self) -> None:
        """Waits until a vital task fails, and raises its error."""
        await self._crashed.wait()
        assert self._failure is not None
        raise self._failure

    def _start(
        self, work: Coroutine[Any, Any, T], on_error: Callable[[BaseException], None]
    ) -> asyncio.Task[T]:
        task = asyncio.get_running_loop().create_task(work)
        self._tasks[task] = None
        task.add_done_callback(partial(self._finished, on_error))
        if self._stopped:
            task.cancel()
        return task

    def _finished(self, on_error: Callable[[BaseException], None], task: asyncio.Task[Any]) -> None:
        del self._tasks[task]
        if not task.cancelled() and (error := task.exception()):
            on_error(error)

    def _check_vital(self, error: BaseException) -> None:
        log.error("a background task failed", exc_info=error)
        if self._failure is None:
            self._failure = error
            self._crashed.set()
            self._interrupted = bool(self._body and self._body.cancel())


def _log_bug(error: BaseException) -> None:
    if not isinstance(error, VicinalError):
        log.error("a background task failed", exc_info=error)


async def together(*loops: Coroutine[Any, Any, object]) -> None:
    """Runs the loops until one of them ends, stops the rest, and raises whatever that one raised."""
    async with Background() as background:
        ended, _ = await asyncio.wait(
            [background.attempt(loop) for loop in loops], return_when=asyncio.FIRST_COMPLETED
        )
        for task in ended:
            task.result()


@contextmanager
def surviving(work: str) -> Iterator[None]:
    """Lets a loop go on after a failure that is not a bug. It logs all but a peer's being unavailable."""
    try:
        yield
    except Unavailable:
        pass
    except (VicinalError, OSError) as error:
        log.warning("cannot %s: %s", work, error)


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


async def in_pieces(items: Iterable[T], size: int) -> list[T]:
    """Lists items that are slow to make, and lets the event loop run after each `size` of them."""
    made = []
    for item in items:
        made.append(item)
        if len(made) % size == 0:
            await asyncio.sleep(0)
    return made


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
        running += [background.attempt(attempt()) for attempt in waiting[:starting]]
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
            self._batch = self._background.attempt(self._flush())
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
