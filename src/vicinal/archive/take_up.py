"""Gives a replica what the archive has and it lacks, as after a restore of all nodes. It does no I/O itself.

Every archived block is committed, so it is taken like a peer's. Any boot may be on an old disk, so until it
has looked, a replica proposes nothing for a window that the archive may have. If the store does not answer it
goes on, but not with windows that it knows its disk may have lost.
"""

from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol

from vicinal.aio import monotonic_s
from vicinal.core.errors import VicinalError
from vicinal.core.intervals import Interval
from vicinal.core.timing import FOREVER, HOUR_S, SPAN, time_text
from vicinal.replication.replica import Replica
from vicinal.replication.store import Value


class Forked(VicinalError):
    """The archive has results of a span that the replica's blocks lack. Its text is the span's folder."""


class TakeUpJobs(Protocol):
    async def spans_ahead(self, first: int, end: int, doubtful: Sequence[Interval]) -> list[int]:
        """The spans among these windows of which the archive has later serials, newest first.

        The `doubtful` windows may have been published twice, so there it compares each span's last block.
        """

    async def values_to_take(self, first: int, end: int) -> list[Value]:
        """Of one span: the next few archived blocks that have all that the replica's have, and more.

        If there are none, and yet the archive has more than the replica, it raises `Forked`.
        """


class TakeUp:
    def __init__(
        self, replica: Replica, now_s: Callable[[], float | None], quiet_s: Callable[[], float | None]
    ) -> None:
        """Make it as the replica boots. `quiet_s` gives None while the site has no archive."""
        self._replica, self._state, self._timing = replica, replica.state, replica.config.timing
        self._now_s, self._quiet_s, self._booted_s = now_s, quiet_s, monotonic_s()
        is_blank, restored_s = replica.losses.blank_s is not None, replica.services.marks.restored_s
        self._lost_before = FOREVER if is_blank else self._timing.window_at(restored_s)
        self._rebuilt_before = replica.services.rebuilt_before()
        self._unseen_before, self._failed = FOREVER, False
        self._looks_again, self._loaded_window = False, self._state.newest_window
        self.forks: dict[int, str] = {}
        """The folder of each span that it can neither take up nor replace."""
        replica.proposer.held_before = self.held_before

    @property
    def is_due(self) -> bool:
        if (rebuilt_before := self._replica.services.rebuilt_before()) != self._rebuilt_before:
            self._rebuilt_before, self._unseen_before = rebuilt_before, FOREVER
        return self._unseen_before > 0 or self._looks_again

    def look_again(self) -> None:
        """Call it when the stores may be others. That holds up no window until one is found ahead."""
        self._looks_again = True

    def held_before(self) -> int:
        """The first window that the replica may propose for."""
        if not self.is_due or (now_s := self._now_s()) is None:
            return 0
        timing, booted_s = self._timing, now_s - (monotonic_s() - self._booted_s)
        if (quiet_s := self._quiet_s()) is None:
            if self._state.newest_window >= timing.window_at(booted_s):
                self._lost_before = 0  # It publishes, so it lacks no change that would name an archive.
            return 0
        last_s = booted_s - quiet_s
        archivable = max(timing.window_at(last_s) // SPAN * SPAN, timing.window_at(last_s // HOUR_S * HOUR_S))
        doubted = max(self._lost_before, self._rebuilt_before) if self._failed else FOREVER
        return min(self._unseen_before, archivable, doubted)

    async def run(self, jobs: TakeUpJobs, take: Callable[[int], Awaitable[None]]) -> None:
        """Calls `take` for each span that is ahead. After a failure, it is still due."""
        if (now_s := self._now_s()) is None:
            return
        window_at, marks = self._timing.window_at, self._replica.services.marks
        end = min(window_at(now_s), self._replica.config.end_window)
        doubtful = [(window_at(marks.backed_up_s), window_at(marks.restored_s))] * (marks.backed_up_s > 0)
        if self._loaded_window >= 0:
            doubtful.append((self._loaded_window + 1, window_at(now_s - (monotonic_s() - self._booted_s))))
        try:
            for span in await jobs.spans_ahead(self._replica.voting.floor(), end, doubtful):
                self._unseen_before = (span + 1) * SPAN
                self._lost_before = max(self._lost_before, self._unseen_before)
                await take(span)
        except VicinalError:
            self._failed = True
            raise
        self._unseen_before, self._looks_again = 0, False

    async def take_values(self, jobs: TakeUpJobs, span: int) -> None:
        first, end = span * SPAN, (span + 1) * SPAN
        try:
            while values := await jobs.values_to_take(first, end):
                await self._replica.scheduler.give_way()
                await self._keep(values)
                first = values[-1].window + 1
            self.forks.pop(span, None)
        except Forked as fork:
            self.forks[span] = str(fork)

    def problem(self) -> str:
        """For the operator, while there are `forks`."""
        span = min(self.forks)
        start, end = (time_text(self._timing.start_s(each * SPAN)) for each in (span, max(self.forks) + 1))
        more = f" and {len(self.forks) - 1} later folders" * (len(self.forks) > 1)
        return (
            f"the archive has results between {start} and {end} that the nodes have lost and cannot take up, "
            f"in {self.forks[span]}{more}; SQL keeps giving them, unless you move a folder out of the store, "
            "which lets the nodes archive their own"
        )

    async def _keep(self, values: list[Value]) -> None:
        """A block whose serial the cell has used again, for less, is proposed as the next revision."""
        replica, state = self._replica, self._state
        present = self._timing.window_at(self._now_s() or 0)
        values = [value for value in values if replica.voting.floor() <= value.window < present]
        own = {value.window: await state.serial(value.window) for value in values}
        await state.commit([value for value in values if value.serial > own[value.window]])
        for value in values:
            window = value.window
            if value.serial <= own[window] and not replica.services.serial_floor(window):
                held = await state.read(state.store.value(window))
                if held and held.used_ids() < value.used_ids():
                    by = held.serial + 1 - value.serial
                    raised = replica.services.raise_versions(value.summary, value.detail, by)
                    await replica.proposer.propose(Value(window, held.serial + 1, value.used, *raised))
