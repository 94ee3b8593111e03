"""Gives a replica what the archive has and it lacks, as after a restore of all nodes. It does no I/O itself.

Every archived block is committed, so it is taken like a peer's. Any boot may be on an old disk, so until it
has looked, a replica proposes nothing for a window that the archive may have. If the store does not answer it
goes on, but not with windows that it knows its disk may have lost. Nor does it while the archive has blocks
of a configuration that it has yet to get.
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


class Awaited(Forked):
    """Some of them were built under a configuration that the replica lacks, and may yet get."""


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
        self,
        replica: Replica,
        now_s: Callable[[], float | None],
        quiet_s: Callable[[], float | None],
        made_s: Callable[[], Sequence[float]] = tuple,
    ) -> None:
        """Make it as the replica boots.

        `quiet_s` gives None while the site has no archive. `made_s` gives the time of each configuration.
        """
        self._replica, self._state, self._timing = replica, replica.state, replica.config.timing
        self._now_s, self._quiet_s, self._made_s, self._booted_s = now_s, quiet_s, made_s, monotonic_s()
        is_blank, restored_s = replica.losses.blank_s is not None, replica.services.marks.restored_s
        self._lost_before = FOREVER if is_blank else self._timing.window_at(restored_s)
        self._unseen_before, self._failed = FOREVER, False
        self._looks_again, self._loaded_window = False, self._state.newest_window
        self._rebuilt_before, self._configurations = replica.services.rebuilt_before(), len(made_s())
        """What the last look began with."""
        self._is_rechecking = False
        """Whether a look is under way that began with a newer chain, and so may clear the forks."""
        self.forks: dict[int, Forked] = {}
        """The spans that it can neither take up nor replace."""
        replica.proposer.held_before = self.held_before

    @property
    def is_due(self) -> bool:
        return self._is_outdated() or self._unseen_before > 0 or self._looks_again

    def _is_outdated(self) -> bool:
        """Whether a rebuild or a configuration has come since the last look began, and may change that.

        A configuration from before the boot was missed, and may name another store.
        """
        if self._replica.services.rebuilt_before() != self._rebuilt_before:
            return True
        later_s = self._made_s()[self._configurations :]
        if not later_s or (now_s := self._now_s()) is None:
            return False
        return bool(self.forks) or later_s[0] < self._boot_time_s(now_s)

    def _boot_time_s(self, now_s: float) -> float:
        return now_s - (monotonic_s() - self._booted_s)

    def look_again(self) -> None:
        """Call it when the stores may be others. That holds up no window until one is found ahead."""
        self._looks_again = True

    def held_before(self) -> int:
        """The first window that the replica may propose for."""
        awaited_before = (max(self._spans_of(Awaited), default=-1) + 1) * SPAN
        if not (self.is_due or awaited_before) or (now_s := self._now_s()) is None:
            return 0
        timing, booted_s = self._timing, self._boot_time_s(now_s)
        if (quiet_s := self._quiet_s()) is None:
            if self._state.newest_window >= timing.window_at(booted_s):
                self._lost_before = 0  # It publishes, so it lacks no change that would name an archive.
            return 0
        last_s = booted_s - quiet_s
        archivable = max(timing.window_at(last_s) // SPAN * SPAN, timing.window_at(last_s // HOUR_S * HOUR_S))
        unseen_before = FOREVER if self._is_outdated() else self._unseen_before
        if self._failed:
            doubted = min(archivable, max(self._lost_before, self._replica.services.rebuilt_before()))
        else:  # A change that was lost with the disks may have shortened `quiet_s`.
            doubted = max(archivable, self._lost_before)
        return min(max(min(unseen_before, doubted), awaited_before), timing.window_at(booted_s))

    async def run(self, jobs: TakeUpJobs, take: Callable[[int], Awaitable[None]]) -> None:
        """Calls `take` for each span that is ahead or has forked. After a failure, it is still due."""
        if (now_s := self._now_s()) is None:
            return
        if self._is_outdated():
            self._unseen_before, self._is_rechecking = FOREVER, True
        self._rebuilt_before = self._replica.services.rebuilt_before()
        self._configurations = len(self._made_s())
        window_at, marks = self._timing.window_at, self._replica.services.marks
        end = min(window_at(now_s), self._replica.config.end_window)
        doubtful = (
            [(window_at(marks.backed_up_s), window_at(marks.restored_s))] if marks.backed_up_s > 0 else []
        )
        if self._loaded_window >= 0:
            doubtful.append((self._loaded_window + 1, window_at(self._boot_time_s(now_s))))
        try:
            ahead = await jobs.spans_ahead(self._replica.voting.floor(), end, doubtful)
            for span in sorted({*ahead, *self.forks}, reverse=True):
                self._unseen_before = (span + 1) * SPAN
                self._lost_before = max(self._lost_before, self._unseen_before)
                await take(span)
        except VicinalError:
            self._failed = True
            raise
        finally:
            self._is_rechecking = False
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
            self.forks[span] = fork

    def awaits_change(self) -> bool | None:
        """Whether the archive shows that the site lacks a change. None while it has yet to look."""
        if self._spans_of(Awaited) and not self._is_outdated():
            return None if self._is_rechecking else True
        return None if self._may_lack_change() and not self._failed else False

    def awaits_store(self) -> bool:
        """Whether the replica waits for a floor, whose edit could give up a change that the store has."""
        voting = self._replica.voting
        return voting.has_copied and not voting.caught_up and self._may_lack_change()

    def _may_lack_change(self) -> bool:
        if not (self.is_due and self._lost_before) or self._quiet_s() is None:
            return False
        if (now_s := self._now_s()) is None:
            return True
        # No change is awaited that is older than the newest.
        made_s = max(self._made_s(), default=0)
        return made_s <= self._boot_time_s(now_s) and self._timing.window_at(made_s) <= self._lost_before

    def problems(self) -> list[str]:
        if self._failed and self.awaits_store():
            return [
                "earlier windows wait for the archive, which may have a change that was lost with the disks; "
                "mend its store, or if that is gone too, run `vicinal apply --accept-loss`"
            ]
        if not (spans := self._spans_of(Awaited)):
            return []
        return [
            f"the archive has results {self._describe(spans)} that were built under a change which the nodes "
            "lack, so no earlier window is filled in or revised; run `vicinal apply` from the newest copy of "
            "the site's folder, or if none has that change, `vicinal apply --accept-loss`"
        ]

    def warnings(self) -> list[str]:
        if not (spans := self._spans_of(Forked)):
            return []
        return [
            f"the archive has results {self._describe(spans)} that the nodes have lost and cannot take up, "
            "so only SQL gives them; leave them there, since the nodes have no copy"
        ]

    def _spans_of(self, kind: type[Forked]) -> list[int]:
        return [span for span, fork in self.forks.items() if type(fork) is kind]

    def _describe(self, spans: Sequence[int]) -> str:
        start, end = (time_text(self._timing.start_s(each * SPAN)) for each in (min(spans), max(spans) + 1))
        more = f" and {len(spans) - 1} later folders" if len(spans) > 1 else ""
        return f"between {start} and {end} (in {self.forks[min(spans)]}{more})"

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
