"""One replica's durable state, and the order in which it may change.

A report is dropped only once a committed value on this disk has absorbed it, and a vote only once a value
of its serial or a later one is on this disk. So whatever this replica acknowledged, it still holds.
"""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass
from itertools import islice
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from vicinal.aio import Signal, monotonic_s
from vicinal.core.errors import Damaged, Unavailable
from vicinal.replication import acceptor
from vicinal.replication.messages import Accept, Commit, Decided, Done, Nack, Prepare, Promise
from vicinal.replication.pack import ID_BYTES, IdSet, Pack
from vicinal.replication.store import FOREVER, Mended, Store, Stub, Value, Vote

T = TypeVar("T")
WRITE_FAILURE_MEMORY_S = 15.0
DIGESTS_AT_ONCE = 2000
SEAL_POLL_S = 0.005


@dataclass
class Waiting:
    """A window's reports that no committed value has absorbed."""

    since_s: float
    ids: IdSet

    def digest(self) -> int:
        return int.from_bytes(hashlib.blake2b(self.ids.in_byte_order(), digest_size=7).digest()) + 1


class DurableState:
    def __init__(
        self,
        store: Store,
        on_commit: Callable[[Value], None],
        void_serials: Callable[[int], int] = lambda _: 0,
    ) -> None:
        self.store = store
        self.void_serials = void_serials
        """For a window, the serials up to this one were retracted."""
        self.votes: dict[int, dict[int, Vote]] = {}
        """By window, then serial."""
        self.waiting: dict[int, Waiting] = {}
        """The longest waiting first."""
        self.waiting_reports = 0
        self.oldest_window, self.newest_window = FOREVER, -1
        self.newest_reports = 0
        """How many the newest window's value has absorbed, if it was committed since the boot."""
        self.changed = Signal()
        """Fires after each commit."""
        self._damage: asyncio.Future[Damaged] = asyncio.get_running_loop().create_future()
        self._write_failure: tuple[float, str] = (float("-inf"), "")
        self._on_commit = on_commit
        self._sealed, self._writes = False, 0
        self._locks: WeakValueDictionary[int, asyncio.Lock] = WeakValueDictionary()

    async def load(self) -> None:
        for vote in await self.store.votes():
            self.votes.setdefault(vote.window, {})[vote.serial] = vote
        loaded_s = monotonic_s()
        stored = await self.store.report_ids()
        self.waiting = {window: Waiting(loaded_s, IdSet(b"".join(ids))) for window, ids in stored.items()}
        self.waiting_reports = sum(len(each.ids) for each in self.waiting.values())
        self.oldest_window, self.newest_window = await self.store.extent() or (FOREVER, -1)

    @property
    def write_failure(self) -> str:
        """Why a recent write failed, or nothing."""
        at_s, why = self._write_failure
        return why if monotonic_s() - at_s < WRITE_FAILURE_MEMORY_S else ""

    async def read(self, reading: Awaitable[T]) -> T:
        """Awaits a call to the store. Damage that is not mended ends this replica's boot."""
        try:
            return await reading
        except Damaged as damage:
            raise self._refusal(damage) from damage

    def digest(self, first: int, end: int) -> int:
        try:
            return self.store.digest(first, end)
        except Damaged as damage:
            raise self._refusal(damage) from damage

    def _refusal(self, damage: Damaged) -> Unavailable:
        if isinstance(damage, Mended):
            return Unavailable(str(damage))
        if not self._damage.done():
            self._damage.set_result(damage)
        return Unavailable(f"the disk is damaged: {damage}")

    def has_lost(self, first: int, end: int) -> bool:
        return bool(self.store.lost) and any(first <= window < end for window in self.store.lost)

    async def seal(self) -> None:
        """Refuses all further writes, and waits for those that have begun."""
        self._sealed = True
        while self._writes:
            await asyncio.sleep(SEAL_POLL_S)

    async def until_damaged(self) -> None:
        raise await self._damage

    def requeue(self, window: int) -> None:
        """Makes what still waits of this window wait anew."""
        if waiting := self.waiting.pop(window, None):
            self.waiting[window], waiting.since_s = waiting, monotonic_s()

    async def open_windows(self) -> dict[int, int]:
        """Each that has reports, with their digest, and each that has votes, with zero."""
        digests, windows = {}, iter(list(self.waiting.items()))
        while some := list(islice(windows, DIGESTS_AT_ONCE)):
            digests.update({window: waiting.digest() for window, waiting in some})
            await asyncio.sleep(0)
        return digests | dict.fromkeys(self.votes, 0)

    async def serial(self, window: int) -> int:
        return (await self.read(self.store.serials(window, window + 1))).get(window, 0)

    async def add_reports(self, packs: Sequence[Pack]) -> None:
        await self._write(self.store.add_reports(packs))
        for pack in filter(None, packs):
            if (waiting := self.waiting.get(pack.window)) is None:
                waiting = self.waiting[pack.window] = Waiting(monotonic_s(), IdSet())
            before, waiting.ids = waiting.ids, IdSet(bytes(waiting.ids) + pack.ids)
            self.waiting_reports += len(waiting.ids) - len(before)

    async def vote(self, request: Prepare | Accept) -> Promise | Done | Nack | Decided:
        slot = request if isinstance(request, Prepare) else request.value
        async with self._lock(slot.window):
            if await self.serial(slot.window) >= slot.serial:
                value = await self.read(self.store.value(slot.window))
                if value is None:
                    raise Unavailable("the window has passed out of retention")
                return Decided(value)
            if slot.window in self.store.lost:
                raise Unavailable("this copy of the window was damaged, and is being fetched again")
            if slot.serial <= self.void_serials(slot.window):
                raise Unavailable("the window was published before its time, and has been retracted")
            vote = self._vote(slot.window, slot.serial)
            reply: Promise | Done | Nack
            if isinstance(request, Prepare):
                vote, reply = acceptor.on_prepare(vote, request.ballot)
            else:
                vote, reply = acceptor.on_accept(vote, request.ballot, request.value)
            if not isinstance(reply, Nack):
                await self._save(vote)
            return reply

    async def adopt(self, theirs: Vote) -> None:
        async with self._lock(theirs.window):
            if await self.serial(theirs.window) < theirs.serial:
                await self._save(acceptor.merged(self._vote(theirs.window, theirs.serial), theirs))

    async def chosen(self, commit: Commit) -> Value | None:
        """The value that a commit names, if we accepted it."""
        async with self._lock(commit.window):
            vote = self._vote(commit.window, commit.serial)
        return vote.value if vote.accepted == commit.ballot else None

    async def commit(self, values: Sequence[Value]) -> None:
        values = [value for value in values if value.serial > self.void_serials(value.window)]
        await self._write(self.store.commit(values))
        for value in values:
            self.oldest_window = min(self.oldest_window, value.window)
            if value.window >= self.newest_window:
                self.newest_window, self.newest_reports = value.window, len(value.used) // ID_BYTES
            self._on_commit(value)
        self.changed.fire()
        for value in values:
            await self.settle(value)

    async def adopt_stubs(self, stubs: Sequence[Stub]) -> None:
        """Like a commit of their values. Votes and reports stay until a proposer settles them."""
        stubs = [each for each in stubs if all(s > self.void_serials(w) for w, s in each.serials.items())]
        await self._write(self.store.adopt(stubs))
        if extent := await self.read(self.store.extent()):
            self.oldest_window = min(self.oldest_window, extent[0])
            self.newest_window = max(self.newest_window, extent[1])
        self.changed.fire()

    async def forget(self, first: int, end: int) -> None:
        """Drops the reports and votes of windows that have expired on every replica."""
        for window in range(first, end):
            if waiting := self.waiting.pop(window, None):
                self.waiting_reports -= len(waiting.ids)
                await self._write(self.store.drop_reports(window, bytes(waiting.ids)))
            if votes := self.votes.pop(window, None):
                await self._write(self.store.drop_votes(window, max(votes)))

    async def settle(self, value: Value) -> None:
        """Drops what a committed value on this disk has made needless. The two drops share a write."""
        if any(value.window in each for each in (self.waiting, self.votes, self._locks)):
            await asyncio.gather(self._drop_reports(value), self._drop_votes(value))

    async def _drop_reports(self, value: Value) -> None:
        if (waiting := self.waiting.get(value.window)) is None:
            return
        left = waiting.ids - IdSet(value.used)
        if absorbed := waiting.ids - left:
            waiting.ids = left
            self.waiting_reports -= len(absorbed)
            if not left:
                del self.waiting[value.window]
            await self._write(self.store.drop_reports(value.window, bytes(absorbed)))

    async def _drop_votes(self, value: Value) -> None:
        """Under the lock, so that nobody reads the old serial and then finds no vote."""
        window = value.window
        async with self._lock(window):
            votes = self.votes.pop(window, {})
            if later := {serial: vote for serial, vote in votes.items() if serial > value.serial}:
                self.votes[window] = later
            if len(later) < len(votes):
                await self._write(self.store.drop_votes(window, value.serial))

    def _vote(self, window: int, serial: int) -> Vote:
        return self.votes.get(window, {}).get(serial) or Vote(window, serial)

    async def _save(self, vote: Vote) -> None:
        self.votes.setdefault(vote.window, {})[vote.serial] = vote
        await self._write(self.store.save_vote(vote))

    async def _write(self, writing: Coroutine[Any, Any, None]) -> None:
        if self._sealed:
            writing.close()
            raise Unavailable("this replica has stopped")
        self._writes += 1
        try:
            await self.read(writing)
        except Unavailable as error:
            self._write_failure = (monotonic_s(), str(error))
            raise
        finally:
            self._writes -= 1

    def _lock(self, window: int) -> asyncio.Lock:
        return self._locks.setdefault(window, asyncio.Lock())
