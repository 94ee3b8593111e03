"""Decides what one replica uploads, evicts and deletes. It does no I/O itself, so the simulation runs it too.

Safety rests on these rules:

1. Upload only a state of a span that a majority has confirmed. After a rebuild, first raise its versions,
   since those who read the archive know of no floor.
2. Evict only after this replica has itself matched the stores' objects to its blocks, and only if the span
   still has those serials when the stub is written.
3. Delete an object only when every replica has answered that it holds a later state, and has no stub that
   names the object. A disk only moves forward, so none will come to need it.
4. Write a generation only if it has all that the span's others have. See `lineage`, and `take_up` for a cell
   whose disks have all gone back.
5. A store holds a span only once this replica has seen it there. See `start_over`.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence
from contextlib import nullcontext, suppress
from functools import partial
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from vicinal.aio import Signal, monotonic_s, together
from vicinal.archive.manifest import number_of
from vicinal.archive.progress import Progress
from vicinal.archive.take_up import Forked, TakeUp, TakeUpJobs
from vicinal.core.errors import Damaged, Refused, Unavailable, VicinalError
from vicinal.core.intervals import joined
from vicinal.core.timing import DAY_S, FOREVER, HOUR_S, SPAN, time_text
from vicinal.replication.messages import AskPointer, Check, Checked, PointerAnswer
from vicinal.replication.replica import Replica
from vicinal.replication.store import Claim, Pointer, Stub, Value

TICK_S_MIN, TICK_S_MAX = 1.0, 60.0
ROUND_S = 30.0
"""Each kind of work gets this long in a round, so that a backlog of one holds up no other."""
TURN_S = 2.0
"""The next replica waits this much longer, and a quarter of `quiet_s`, before it uploads a span."""
SCRUB_S = 28 * DAY_S
"""Each replica checks the whole archive in this time."""
RETRY_S = 30.0
"""One of the damaged spans is checked again this often."""
SURVEY_SPANS, AUDIT_SPANS = 1000, 200
LAST_STATE_LEVEL = 3
"""From it on, every node finds a departed district's past alerts without its cell's last windows."""


class Horizons(NamedTuple):
    """The first window of which each thing is still kept."""

    blocks: int = 0
    """On the replica's disk."""
    summaries: int = 0
    """There too, so that alerts never need the store."""
    windows: int = 0
    """In the archive."""
    hours: int = 0
    sure: bool = False
    """Whether `windows` is the operator's word, and not just caution."""


class Audited(NamedTuple):
    lacking: bool
    """Whether some store lacks an object of the stub's generation."""
    untidy: bool
    """Whether one has other objects of the span."""


class Uploaded(NamedTuple):
    pointer: Pointer
    end: int
    """It has the span's windows before this one."""


class Jobs(TakeUpJobs, Protocol):
    """One cell's work on the stores. Each raises `Unavailable`, or `Damaged` for a lost object."""

    async def survey(self, claims: Sequence[Claim]) -> dict[int, Uploaded]:
        """For each claim's span that has one: the generation with its digest, or else the newest."""

    async def upload(self, claim: Claim) -> Pointer | None:
        """Matches the stores' objects to this replica's blocks, and writes what is lacking or wrong.

        Returns None if the blocks have changed since the claim. Raises `Forked` rather than break rule 4.
        """

    async def stub(self, span: int, pointer: Pointer | None, summaries: bool, expired: bool) -> Stub:
        """Checks every object of that generation, or of the newest, and mends one from its other copy.

        A span does not expire while a load that was stopped has yet to fill it, or if it goes past its cell's
        end. If it needs other hours for the time zone, the stub names a new generation.
        """

    async def audit(self, pointers: Mapping[int, Pointer]) -> dict[int, Audited]: ...

    async def next_to_scrub(self, spans: Collection[int], count: int) -> list[int]: ...

    async def successor(self, span: int) -> Pointer | None:
        """The newest generation, if its stub would give this replica all that it lacks of the span."""

    async def is_safe(self) -> bool:
        """Whether the stores may hold the only copies."""

    async def values(self, first: int, end: int) -> list[Value]:
        """Some of these windows' evicted blocks, from the first on."""

    async def delete_superseded(self, span: int, newest: Pointer, kept: Collection[str]) -> None: ...

    async def delete_before(self, span: int) -> None: ...

    async def mark_retracted(self) -> None:
        """Tells the mirror alone which generations are void, as `publish` tells all stores."""

    async def is_copy(self) -> bool:
        """Whether the progress is that of a former store, which may since have got more than this one has."""

    async def publish(self, view: Progress, uploaded: Collection[int], is_whole: bool) -> Progress:
        """Merges the view into the stores' progress, and returns the outcome.

        This replica has just `uploaded` those spans. `is_whole` says that the stores have all that any former
        one had.
        """


class Archiver:
    def __init__(
        self,
        replica: Replica,
        confirm: Callable[[list[Claim]], Awaitable[list[bool]]],
        jobs: Jobs,
        horizons: Callable[[], Horizons | None],
        quiet_s: float,
        take_up: TakeUp,
    ) -> None:
        """`horizons` gives None while the time is in doubt."""
        self._replica, self._state, self._config = replica, replica.state, replica.config
        self._confirm, self._jobs, self._quiet_s = confirm, jobs, quiet_s
        self._find_horizons, self._horizons = horizons, Horizons()
        self._take_up = take_up
        self._uploaded: dict[int, Uploaded | None] = {}
        self._just_uploaded: set[int] = set()
        self._unchanged: dict[int, tuple[Claim, float]] = {}
        """For each span that is not settled: its state, and since when."""
        self._untidy: dict[int, float] = {}
        """Spans that may have superseded objects, and when to see to them."""
        self._wanted: dict[int, None] = {}
        self._unexpirable: set[str] = set()
        """Generations that are due to expire, and may not."""
        self._suspects: set[int] = set()
        self._asked, self._needed = Signal(), Signal()
        self._late_failure = ""
        """Why blocks could not be brought back. The next step reports it."""
        self._is_unwatched = self._owes_sql = True
        """Whether the disk has changed since the last step began, and whether SQL lacked anything in that."""
        self._scrubbed_s = self._retried_s = monotonic_s()
        self._failing: Sequence[bool] = (False,)
        self._unaudited: list[int] | None = None
        self.lacking: set[int] = set()
        """Evicted spans that are yet to be copied to some store."""
        self._deleted_before = 0
        self._complete_before = 0
        """The furthest that its progress has ever been complete."""
        self._unpassed: int | None = None
        """The first span that no store could call complete when the stores last changed."""
        self._republish = self._was_whole = False
        self._uncopied: set[int] | None = None
        """After a move, the spans that may be further on in the former store. None until it has looked."""
        self._last_view: Progress | None = None
        self.progress: Progress | None = None
        """As it was last published."""
        self.damaged: dict[int, str] = {}
        self.failure = ""
        self.unsafe = False
        """Whether spans are due for eviction, but the stores may not hold their only copies."""

    @property
    def is_auditing(self) -> bool:
        return self._unaudited != []

    @property
    def may_lag_former_store(self) -> bool:
        return self.is_auditing or self._uncopied != set()

    def can_wait(self) -> bool:
        """Whether neither late data nor SQL waits for its jobs, so that other cells' may go first."""
        return not (self._is_unwatched or self._owes_sql or self.damaged or self._take_up.is_due)

    def start_over(self, quiet_s: float, failing: Sequence[bool]) -> None:
        """Forgets what it saw in the stores, which may be others now. It must not be running."""
        self._quiet_s, self._failing = quiet_s, failing
        self._uploaded, self._unaudited, self._deleted_before = {}, None, 0
        self._republish, self.unsafe, self.failure = True, False, ""
        self._suspects |= self.damaged.keys()
        self._unpassed, self._was_whole, self._uncopied = None, False, None
        self._owes_sql = True
        self._take_up.look_again()

    def wake(self) -> None:
        self._asked.fire()

    def want(self, span: int) -> None:
        """Brings an evicted span's blocks back to the disk, since the protocol needs one."""
        if span not in self._wanted and span not in self.damaged:
            self._wanted[span] = None
            self._needed.fire()

    def suspect(self, span: int) -> None:
        """A read has met damage in the span's objects."""
        if span not in self._suspects and span not in self.damaged:
            self._suspects.add(span)
            self._asked.fire()

    def damage(self) -> str:
        """For the operator, while any span is `damaged`."""
        span, timing = min(self.damaged), self._config.timing
        start, end = (time_text(timing.start_s(each * SPAN)) for each in (span, span + 1))
        more = f", nor of {len(self.damaged) - 1} later periods" if len(self.damaged) > 1 else ""
        return (
            f"the archive has no sound copy of {start} to {end}{more}: {self.damaged[span]}; "
            "put the object back from the store's own versions or backups"
        )

    async def run(self) -> None:
        """Late data needs only one store that can be read, so it waits for none of the other work."""
        await together(self._keep_bringing_back(), self._keep_stepping(), self._note_changes())

    async def _note_changes(self) -> None:
        while True:
            await self._state.changed.wait(DAY_S)
            self._is_unwatched = True

    async def _until_ready(self) -> Horizons:
        while True:
            await asyncio.sleep(TICK_S_MIN / 4)
            if self._replica.voting.has_history and (horizons := self._find_horizons()) is not None:
                return horizons

    async def _keep_bringing_back(self) -> None:
        while True:
            while not self._wanted:
                await self._needed.wait(DAY_S)
            await self._until_ready()
            try:
                await self.bring_back()
            except VicinalError as error:
                self._late_failure = str(error)

    @property
    def _tick_s(self) -> float:
        return min(max(self._quiet_s / 4, TICK_S_MIN), TICK_S_MAX)

    async def _keep_stepping(self) -> None:
        while True:
            horizons = await self._until_ready()
            try:
                busy = await self.step(horizons)
                self.failure = self._late_failure
            except VicinalError as error:
                busy, self.failure = False, str(error)
            self._late_failure = ""
            if self.failure or not busy:
                await self._asked.wait(self._tick_s)

    async def bring_back(self) -> None:
        """Puts the blocks of the spans that are wanted on the disk."""
        await self._each(self._bring_back, self._wanted)

    async def step(self, horizons: Horizons) -> bool:
        """Does all else that is due. Returns whether it left some of that for the next step."""
        store, self._horizons = self._state.store, horizons
        if self._take_up.is_due:
            with suppress(Unavailable) if any(self._failing) else nullcontext():  # It stays due.
                await self._take_up.run(self._jobs, self._take)
        if not self._replica.voting.caught_up:
            return False
        self._owes_sql, self._is_unwatched = self._owes_sql or self._is_unwatched, False
        held = await self._state.read(store.spans())
        spans = {span: digest for span, (_, digest) in held.items() if span >= horizons.hours // SPAN}
        self._watch(spans)
        if any(self._failing):
            if not self._failing[-1]:
                await self._jobs.mark_retracted()
            return not self._failing[0] and await self._add(spans)
        # A store that takes nothing more must still be freed.
        add, mend = partial(self._add, spans), partial(self._mend, spans)
        return await _each_apart([self._audit, mend, add, self._free, self._delete_old])

    async def _add(self, spans: Collection[int]) -> bool:
        if self._uncopied is None:
            self._uncopied = set(self._unchanged) if await self._jobs.is_copy() else set()
        await self._survey()
        if self._unpassed is None:
            archived = [span for span in spans if self._is_archived(span)]
            self._unpassed = max(
                min(self._complete_before, self._state.newest_window + 1) // SPAN,
                max(archived, default=-1) + 1,
            )
        await self._publish(again=bool(self.failure))
        due = sorted(filter(self._is_to_upload, self._unchanged), key=self._turn)
        left = await self._each(self._upload, due)
        await self._survey()
        await self._publish()
        self._owes_sql = bool(self._unuploaded() or self._just_uploaded)
        return left

    async def _free(self) -> bool:
        state, pointers = self._state, self._state.store.pointers
        for span in {window // SPAN for window in (*state.waiting, *state.votes)} - self._untidy.keys():
            if span in pointers and pointers[span].expired:
                self._tidy_later(span)
        left = [
            await self._each(self._evict, filter(self._is_to_evict, self._unchanged), goes_on=True),
            await self._each(self._thin, filter(self._is_to_thin, pointers), goes_on=True),
        ]
        untidy = (span for span, at_s in self._untidy.items() if at_s <= monotonic_s())
        return await self._each(self._tidy, untidy, goes_on=True) or any(left)

    async def _delete_old(self) -> bool:
        """SQL is told first, unless the stores take nothing."""
        hours, told = self._horizons.hours, self.progress.deleted_before if self.progress else 0
        if hours > self._deleted_before and (hours <= told or self.failure):
            await self._jobs.delete_before(hours // SPAN)
            self._deleted_before = hours
        return False

    async def _audit(self) -> bool:
        """Looks for each stub's objects in every store, the newest first."""
        pointers, until_s = self._state.store.pointers, monotonic_s() + ROUND_S
        if self._unaudited is None:
            self._unaudited = sorted(span for span in pointers if span >= self._horizons.hours // SPAN)
        while self._unaudited:
            some = {span: pointers[span] for span in self._unaudited[-AUDIT_SPANS:] if span in pointers}
            for span, found in (await self._jobs.audit(some)).items():
                if found.lacking:
                    self.lacking.add(span)
                elif found.untidy and span not in self._untidy:
                    self._tidy_later(span)
            del self._unaudited[-AUDIT_SPANS:]
            if monotonic_s() > until_s:
                break
        return bool(self._unaudited)

    async def _mend(self, spans: Collection[int]) -> bool:
        await self._choose_suspects(spans)
        lacking = sorted(self.lacking - self._suspects, key=lambda span: (self._turn(span), -span))
        return await self._each(self._check, [*self._suspects, *lacking]) or bool(self._suspects)

    async def _each(
        self, work: Callable[[int], Awaitable[object]], spans: Iterable[int], goes_on: bool = False
    ) -> bool:
        """Returns whether time ran out.

        If it `goes_on`, a span that needs room in a full store is left until others have made some.
        Such work holds up SQL for no longer than an idle archiver would.
        """
        began_s = monotonic_s()
        for span in list(spans):
            try:
                await work(span)
            except Damaged as damage:
                self.suspect(span)
                self.damaged[span] = str(damage)
            except Refused:
                if not goes_on:
                    raise
                self._republish = True  # That tells the operator.
            gives_way = goes_on and not self.can_wait() and not self.failure
            if monotonic_s() - began_s > (min(self._tick_s, ROUND_S) if gives_way else ROUND_S):
                return True
        return False

    def _watch(self, spans: dict[int, int]) -> None:
        """Notes since when each span has stood still, unless it is wholly evicted."""
        store, now_s = self._state.store, monotonic_s()
        for known in (self._uploaded, self._unchanged, self._untidy, self._wanted, self.damaged):
            for span in known.keys() - spans.keys():
                del known[span]
        self._suspects &= spans.keys()
        self.lacking &= spans.keys()
        for span, digest in spans.items():
            pointer, (claim, _) = store.pointers.get(span), self._unchanged.get(span, (None, 0.0))
            if pointer and not store.has_blocks(span) and (pointer.digest == digest or pointer.expired):
                self._unchanged.pop(span, None)
                self._uploaded.pop(span, None)
            elif claim and claim.digest == digest and claim.end == (span + 1) * SPAN <= self._claims_end():
                continue
            elif (now := self._claim(span)).digest and now != claim:
                pending = claim and self._replica.holds(claim) and not self._is_uploaded(span)
                if not pending:
                    self._unchanged[span] = now, now_s

    def _claim(self, span: int) -> Claim:
        """The claim to all the span's windows or, while it is still growing, to those in finished hours."""
        timing, published = self._config.timing, max(self._state.newest_window + 1, self._horizons.blocks)
        first, end = span * SPAN, (span + 1) * SPAN
        if published < min(end, self._config.end_window):
            end = max(-(-(timing.start_s(published) // HOUR_S * HOUR_S) // timing.window_s), first)
        end = max(min(end, self._claims_end()), first)
        return Claim(self._config.cell, first, end, self._state.digest(first, end), summed=True)

    def _claims_end(self) -> int:
        """The cell's end, if it went on past that while a restore had lost the recut."""
        end = self._config.end_window
        return end if self._state.newest_window >= end else FOREVER

    def _turn(self, span: int) -> int:
        replicas = self._config.replicas
        return (replicas.index(self._config.node) - span) % len(replicas)

    def _is_quiet(self, span: int, turn: int = 0) -> bool:
        """The hours of an expired span that a load has added to cannot be read until it is written again.

        Nor need a move wait for a span to be quiet.
        """
        quiet_s = 0.0 if self._has_expired(span) or span in (self._uncopied or ()) else self._quiet_s
        patience_s = quiet_s + turn * (TURN_S + quiet_s / 4)
        return monotonic_s() - self._unchanged[span][1] >= patience_s

    def _has_expired(self, span: int) -> bool:
        return span in self._state.store.pointers and self._state.store.pointers[span].expired

    def _is_uploaded(self, span: int) -> bool:
        uploaded = self._uploaded.get(span)
        return uploaded is not None and uploaded.pointer.digest == self._unchanged[span][0].digest

    def _is_to_upload(self, span: int) -> bool:
        return (
            not self._is_uploaded(span)
            and self._is_quiet(span, self._turn(span))
            and span not in self.damaged
            and span not in self._take_up.forks
            and not self._needs_mirror(span)
        )

    def _needs_mirror(self, span: int) -> bool:
        """SQL may later have only the mirror, which must lack nothing of a time that it calls complete."""
        return any(self._failing) and (self._is_archived(span) or span < (self._unpassed or 0))

    def _is_archived(self, span: int) -> bool:
        return bool(self._uploaded.get(span) or span in self._state.store.pointers)

    def _is_to_evict(self, span: int) -> bool:
        return (
            (
                self._unchanged[span][0].end == (span + 1) * SPAN <= self._horizons.blocks
                or self._has_expired(span)
            )
            and self._is_uploaded(span)
            and self._is_quiet(span)
            and not self._is_open(span)
        )

    def _is_to_thin(self, span: int) -> bool:
        pointer, end, horizons = self._state.store.pointers[span], (span + 1) * SPAN, self._horizons
        if pointer.expired or span in self._unchanged or end <= horizons.hours:
            return False
        expires = end <= horizons.windows and pointer.generation not in self._unexpirable
        due = expires or pointer.summaries != (end > horizons.summaries)
        return due and not self._is_open(span)

    def _is_open(self, span: int) -> bool:
        state = self._state
        return (
            span in self._replica.repair.disputed
            or span in self.damaged
            or span in self._take_up.forks
            or any(w in state.waiting or w in state.votes for w in range(span * SPAN, (span + 1) * SPAN))
        )

    async def _is_safe(self) -> bool:
        """A no stands until the progress is next published."""
        self.unsafe = self.unsafe or not await self._jobs.is_safe()
        return not self.unsafe

    async def _confirmed(self, claim: Claim) -> bool:
        with suppress(Unavailable):
            return all(await self._confirm([claim]))
        return False

    async def _survey(self) -> None:
        """Looks up the spans that it knows nothing of, and those that a peer may have uploaded by now."""
        claims = [
            claim
            for span, (claim, _) in self._unchanged.items()
            if span not in self._uploaded or (not self._is_uploaded(span) and self._is_quiet(span))
        ]
        for at in range(0, len(claims), SURVEY_SPANS):
            found = await self._jobs.survey(some := claims[at : at + SURVEY_SPANS])
            self._uploaded |= {claim.first // SPAN: found.get(claim.first // SPAN) for claim in some}

    async def _upload(self, span: int) -> Pointer | None:
        claim, replica = self._unchanged[span][0], self._replica
        if replica.services.serial_floor(claim.first) and not (
            self._is_uploaded(span) or self._has_expired(span)
        ):
            try:
                await replica.proposer.raise_above_floors(claim.first, claim.end, replica.scheduler.give_way)
            except Unavailable:  # Evicted blocks are being brought back, or the cell has no majority.
                return None
        try:
            pointer = await self._jobs.upload(claim) if await self._confirmed(claim) else None
        except Forked:
            await self._take(span)
            return None
        if pointer:
            self._just_uploaded.add(span)
            self._uploaded[span] = Uploaded(pointer, claim.end)
            self._tidy_later(span)
        return pointer

    async def _take(self, span: int) -> None:
        """Takes up what only the archive has of a span: as a stub if that is its due, or else as blocks."""
        end, horizons, state = (span + 1) * SPAN, self._horizons, self._state
        with suppress(Damaged):  # Those objects are as lost as the disks.
            if (pointer := await self._jobs.successor(span)) and (
                pointer.expired
                or span in state.store.pointers
                or (end <= horizons.blocks and await self._is_safe())
            ):
                await state.adopt_stubs(
                    [await self._jobs.stub(span, pointer, end > horizons.summaries, False)]
                )
            await self._take_up.take_values(self._jobs, span)

    async def _evict(self, span: int) -> None:
        if not await self._is_safe():
            return
        own, uploaded = self._state.store.pointers.get(span), self._uploaded[span]
        if own and own.expired and uploaded:  # Most of its blocks are gone, so there is nothing to match.
            await self._replace_by_stub(
                span, own if own.digest == uploaded.pointer.digest else uploaded.pointer
            )
        elif pointer := await self._upload(span):
            await self._replace_by_stub(span, pointer)

    async def _thin(self, span: int) -> None:
        """Gives an evicted span the stub that its age calls for: with summaries, without, or of hours."""
        pointer = self._state.store.pointers.get(span)
        if pointer and await self._is_safe() and await self._confirmed(self._claim(span)):
            await self._replace_by_stub(span, pointer)
            self._tidy_later(span)

    async def _replace_by_stub(self, span: int, pointer: Pointer) -> None:
        end, horizons = (span + 1) * SPAN, self._horizons
        stub = await self._jobs.stub(span, pointer, end > horizons.summaries, end <= horizons.windows)
        if end <= horizons.windows and not stub.pointer.expired:
            self._unexpirable.add(pointer.generation)
        await self._replica.scheduler.give_way()
        store = self._state.store
        is_due = end <= self._latest().blocks or not store.has_blocks(span) or self._is_extended(stub)
        if is_due and not self._is_open(span):
            await self._state.read(store.evict(stub))

    def _is_extended(self, stub: Stub) -> bool:
        """Whether it adds loaded windows to an expired span, whose hours cannot be read without it."""
        return (
            self._has_expired(stub.span)
            and self._state.store.pointers[stub.span].digest != stub.pointer.digest
        )

    def _latest(self) -> Horizons:
        """A round can last minutes, so it asks again just before anything goes."""
        return self._find_horizons() or Horizons()

    async def _bring_back(self, span: int) -> None:
        first, end = span * SPAN, (span + 1) * SPAN
        try:
            while values := await self._jobs.values(first, end):
                await self._replica.scheduler.give_way()
                await self._state.read(self._state.store.commit(values))
                first = values[-1].window + 1
        finally:
            self._wanted.pop(span, None)

    def _tidy_later(self, span: int) -> None:
        """Reads that began with the old objects get that long to finish."""
        self._untidy[span] = monotonic_s() + self._quiet_s + TURN_S

    async def _tidy(self, span: int) -> None:
        self._tidy_later(span)
        own = self._state.store.pointers.get(span)
        if own and own.expired and not await self._stays_expired(span, own):
            return
        own, uploaded = self._state.store.pointers.get(span), self._uploaded.get(span)
        newest, end = uploaded[:2] if uploaded else (own, (span + 1) * SPAN)
        if not newest:
            return
        pointers = await self._all_pointers(span, Claim(self._config.cell, span * SPAN, end, newest.digest))
        if pointers is not None:
            expired = all(each and each.expired and each.digest == newest.digest for each in pointers)
            named = [each for each in pointers if each]
            if expired:
                await self._state.forget(span * SPAN, (span + 1) * SPAN)
            if newest.expired and (span + 1) * SPAN > self._latest().windows:
                return
            if expired or not newest.expired:
                await self._jobs.delete_superseded(span, newest, {each.generation for each in named})
                if all(each.digest == newest.digest for each in named):
                    self._untidy.pop(span, None)

    async def _stays_expired(self, span: int, own: Pointer) -> bool:
        """Until its windows are deleted, a span still heeds a longer `window_days` or another time zone."""
        end, horizons = (span + 1) * SPAN, self._horizons
        if end <= horizons.windows:
            await self._replace_by_stub(span, own)
            return True
        try:
            if horizons.sure:
                whole = await self._jobs.stub(
                    span, replace(own, expired=False), end > horizons.summaries, False
                )
                await self._state.adopt_stubs([whole])
        except Damaged:
            self._untidy.pop(span)
            return True
        return False

    async def _all_pointers(self, span: int, claim: Claim) -> list[Pointer | None] | None:
        """Every replica's, if all hold what the claim says."""
        if not await self._confirmed(claim):
            return None
        pointers, peers = [self._state.store.pointers.get(span)], self._replica.peers
        try:
            for peer in self._config.peers:
                if not all((await peers.ask(peer, Check([claim]), Checked)).holds):
                    return None
                pointers.append((await peers.ask(peer, AskPointer(span), PointerAnswer)).pointer)
        except Unavailable:
            return None
        return pointers

    async def _choose_suspects(self, spans: Collection[int]) -> None:
        """The scrub's pace allows for the spans that will be added before it has gone round."""
        now_s, coming = monotonic_s(), SCRUB_S / (SPAN * self._config.timing.window_s)
        if self.damaged and now_s - self._retried_s > min(RETRY_S, self._quiet_s + TURN_S):
            self._retried_s = now_s
            self._suspects.add(next(iter(self.damaged)))
        due, rest_s = divmod(now_s - self._scrubbed_s, SCRUB_S / (len(spans) + coming))
        if spans and (due or rest_s >= self._quiet_s + TURN_S):
            self._suspects.update(await self._jobs.next_to_scrub(list(spans), int(due) or 1))
            self._suspects |= self._take_up.forks.keys()
            self._scrubbed_s, self._republish = now_s - rest_s if due else now_s, True

    async def _check(self, span: int) -> None:
        """Mends a span's objects: from the other store, from the blocks here, or by a later generation."""
        try:
            if span in self._take_up.forks:
                await self._take(span)
            if pointer := self._state.store.pointers.get(span):
                await self._check_stub(span, pointer)
            elif span in self._unchanged and self._is_uploaded(span):
                await self._upload(span)
            if self.damaged.pop(span, None) and self._suspects <= {span}:
                self._suspects |= self.damaged.keys()  # Whatever mended it may have mended them.
        except Damaged as damage:
            self.damaged.pop(span, None)  # So that it is the last to be tried again.
            self.damaged[span] = str(damage)
        self._suspects.discard(span)
        self.lacking.discard(span)

    async def _check_stub(self, span: int, pointer: Pointer) -> None:
        """A stub from a backup or an old disk may name a generation that has since been superseded."""
        try:
            await self._jobs.stub(span, pointer, False, False)
        except Damaged:
            with suppress(Damaged):
                if span in self._unchanged:  # Its blocks may all have been brought back.
                    await self._upload(span)
            with suppress(Damaged):
                await self._state.adopt_stubs([await self._jobs.stub(span, None, False, False)])
            if self._state.store.pointers.get(span) == pointer:
                raise
        if span not in self._untidy:  # The scrub of a short cell would put it off for ever.
            self._tidy_later(span)

    async def _view(self) -> Progress:
        """The generations that this replica knows of. Any window that they may lack is listed as waiting.

        A window goes from unpublished or unfilled to the disk, so they are read in that order.
        """
        config, state, deleted_before = self._config, self._state, self._horizons.hours
        kept = max(config.first_window, deleted_before)
        waiting = [(state.newest_window + 1, config.end_window), *await self._replica.unfilled()]
        current = {}
        for span, (count, digest) in (await state.read(state.store.spans())).items():
            first, end, uploaded = span * SPAN, (span + 1) * SPAN, self._uploaded.get(span)
            if pointer := uploaded.pointer if uploaded else state.store.pointers.get(span):
                current[span] = number_of(pointer.generation)
            if end <= kept or (pointer and pointer.digest == digest):
                continue
            if count == SPAN:
                waiting.append((first, end))
            else:
                waiting += ((w, w + 1) for w in await state.read(state.store.serials(first, end)))
        waiting = joined((max(first, kept), min(end, config.end_window)) for first, end in waiting)
        return Progress([], waiting, deleted_before=deleted_before).listing(current)

    def _is_whole(self) -> bool:
        """Whether the stores have been seen to hold every stub's objects, and every span that is quiet."""
        return not (self.is_auditing or self.lacking or any(map(self._is_quiet, self._unuploaded())))

    def _unuploaded(self) -> set[int]:
        spans = self._unchanged.keys() - self.damaged.keys() - self._take_up.forks.keys()
        return {span for span in spans if not self._is_uploaded(span)}

    async def _publish(self, again: bool = False) -> None:
        config, view = self._config, await self._view()
        if self._uncopied:
            self._uncopied &= self._unuploaded()
        is_whole = self._was_whole or self._is_whole()
        changed = (view, is_whole) != (self._last_view, self._was_whole)
        if again or self._republish or self._just_uploaded or changed:
            if not await self._confirmed(Claim(config.cell, 0, 1, 0)):
                return
            progress = await self._jobs.publish(view, self._just_uploaded, is_whole)
            self._just_uploaded, self._was_whole = set(), is_whole
            self.unsafe = self.unsafe and not await self._jobs.is_safe()
            self.progress, self._last_view, self._republish = progress, view, False
            waits_from = progress.waiting[0][0] if progress.waiting else config.end_window
            self._complete_before = max(self._complete_before, waits_from)


async def _each_apart(stages: Sequence[Callable[[], Awaitable[bool]]]) -> bool:
    """Runs them all, and only then raises the first failure. Returns whether any left work undone."""
    left, failures = False, []
    for stage in stages:
        try:
            left |= await stage()
        except VicinalError as failure:
            failures.append(failure)
    if failures:
        raise failures[0]
    return left
