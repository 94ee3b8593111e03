"""The real `Archiver` beside the protocol, under its faults and those of a store.

The invariant: every committed value is in a local file, or in an object that a replica has verified. The
store may lose or spoil any object until then. After that, the promise rests on it.
"""

import asyncio
import logging
from dataclasses import dataclass
from unittest.mock import patch

from verification.simulation import clients, schedule
from verification.simulation.disk import FakeStore
from verification.simulation.faults import Faults
from verification.simulation.loop import VirtualLoop
from verification.simulation.world import EPOCH_S, TIMING, Host, World
from vicinal.aio import monotonic_s
from vicinal.archive.archiver import Archiver, Audited, Horizons, Uploaded
from vicinal.archive.take_up import TakeUp
from vicinal.core.errors import Damaged, Unavailable
from vicinal.replication.store import SPAN, NotOnDisk, Pointer, StoredReport, Stub, digest_of

OLD = range(TIMING.window_at(EPOCH_S), (TIMING.window_at(EPOCH_S) // SPAN + 1) * SPAN)
"""The windows of the span that ends early in the run."""
CALM_S, STORM_END_S, SETTLE_S = 13.0, 50.0, 90.0


@dataclass(frozen=True)
class Verdict:
    seed: int
    violations: tuple[str, ...]
    faults: int
    evictions: int
    adoptions: int
    deletions: int


@dataclass
class Object:
    values: dict
    sound: bool = True
    verified: bool = False

    @property
    def serials(self):
        return {window: value.serial for window, value in self.values.items()}

    @property
    def pointer(self):
        digest = digest_of(self.serials.items())
        return Pointer(f"{sum(self.serials.values()):010}-{digest}", digest)


class EvictingStore(FakeStore):
    def __init__(self, host, *arguments):
        super().__init__(*arguments)
        self._host, self._world = host, host.world

    def has_blocks(self, span):
        return any(window // SPAN == span for window in self.platter.values.keys() - self.platter.evicted)

    async def value(self, window):
        value = await super().value(window)
        if value and window in self.platter.evicted:
            self._host.archiver.want(window // SPAN)
            raise NotOnDisk("evicted")
        return value

    async def commit(self, values):
        await super().commit(values)
        self.platter.evicted -= {
            each.window for each in values if self.platter.values.get(each.window) == each
        }

    async def stub(self, span):
        return self._read().stubs.get(span)

    async def adopt(self, stubs):
        def change():
            for stub in stubs:
                old = self.platter.stubs.get(stub.span)
                if stub.improves(self._of_span(stub.span), old.serials if old else {}):
                    self.platter.stubs[stub.span] = stub
                    self._world.adoptions += 1
            self._fall_back_on_stubs()

        await self._write(change)

    async def evict(self, stub):
        def change():
            if self._is_unchanged(stub):
                for window, serial in self._of_span(stub.span).items():
                    del self.platter.values[window]
                    if serial > stub.serials.get(window, 0):
                        self._world.judge.fail(f"{(window, serial)} was evicted, and is not in the object")
                self.platter.stubs[stub.span] = stub
                self._fall_back_on_stubs()
                self._world.evictions += 1
                self._world.require_verified(stub, "a replica evicted")

        await self._write(change)

    def lose(self, windows):
        super().lose([window for window in windows if window not in self.platter.evicted])
        self._fall_back_on_stubs()

    def _is_unchanged(self, stub):
        return self._of_span(stub.span) == stub.serials

    def _of_span(self, span):
        return {
            window: value.serial for window, value in self.platter.values.items() if window // SPAN == span
        }

    def _read(self):
        self._fall_back_on_stubs()
        return super()._read()

    def _fall_back_on_stubs(self):
        platter = self.platter
        for window, serial in (pair for stub in platter.stubs.values() for pair in stub.serials.items()):
            if window not in platter.values or platter.values[window].serial < serial:
                platter.values[window] = self._world.judge.committed[window, serial]
                platter.evicted.add(window)
                if self.lost.get(window, 0) <= serial:
                    self.lost.pop(window, None)


class ArchivingHost(Host):
    """It is its own archiver's `Jobs`, and may be killed after any of them."""

    scrubbed = 0

    def make_store(self, *arguments):
        return EvictingStore(self, *arguments)

    async def _run(self, replica):
        def horizons():
            return Horizons(blocks=replica.state.newest_window, summaries=replica.state.newest_window)

        quiet_s = self.world.quiet_s
        take_up = TakeUp(replica, lambda: EPOCH_S + monotonic_s(), lambda: quiet_s)
        self.archiver = Archiver(replica, replica.confirm, self, horizons, quiet_s, take_up)
        self.tasks.spawn(self.archiver.run())
        await super()._run(replica)

    async def _objects(self):
        world = self.world
        if world.random.random() < world.kill_chance:
            world.faults.start(world.faults.kill, self, world.random.expovariate(2))
        await asyncio.sleep(self.thaw_s() + world.random.expovariate(1 / world.store_s))
        if world.store_down:
            raise Unavailable("the store is down")
        return world.objects

    async def survey(self, claims):
        held = {each.pointer.digest: each.pointer for each in (await self._objects()).values()}
        return {c.first // SPAN: Uploaded(held[c.digest], c.end) for c in claims if c.digest in held}

    async def upload(self, claim):
        await self.values(claim.first, claim.end)
        own = Object({w: value for w, value in self.platter.values.items() if claim.first <= w < claim.end})
        if own.pointer.digest != claim.digest:
            return None
        objects = await self._objects()
        if not objects.setdefault(own.pointer.generation, own).sound:
            objects[own.pointer.generation] = own
        return own.pointer

    async def stub(self, span, pointer, summaries, expired):
        objects = await self._objects()
        found = objects.get(pointer.generation if pointer else max(objects, default=None))
        if not found or not found.sound:
            raise Damaged("the object is lost or spoilt")
        found.verified = True
        await self._objects()
        return Stub(span, found.serials, found.pointer)

    async def values(self, first, end):
        objects, stub = await self._objects(), self.platter.stubs.get(first // SPAN)
        windows = sorted(window for window in self.platter.evicted if first <= window < end)
        if windows and stub.pointer.generation not in objects:
            raise Damaged("the object is lost")
        return [objects[stub.pointer.generation].values[window] for window in windows]

    async def spans_ahead(self, first, end, doubtful):
        return sorted({value.window // SPAN for value in await self.values_to_take(first, end)}, reverse=True)

    async def successor(self, span):
        return None

    async def values_to_take(self, first, end):
        objects, own = await self._objects(), self.platter.values
        newest = objects.get(max(objects, default=None))
        return [
            value
            for window, value in sorted(newest.values.items() if newest and newest.sound else ())
            if first <= window < end and (window not in own or own[window].serial < value.serial)
        ]

    async def delete_superseded(self, span, newest, kept):
        await self.stub(span, newest, False, False)
        for name in [name for name in self.world.objects if name < newest.generation and name not in kept]:
            self.world.delete(name)

    async def audit(self, pointers):
        objects = await self._objects()
        return {
            span: Audited(each.generation not in objects, len(objects) > 1) for span, each in pointers.items()
        }

    async def next_to_scrub(self, spans, count):
        self.scrubbed = max((span for span in spans if span < self.scrubbed), default=max(spans))
        return [self.scrubbed]

    async def is_copy(self):
        return False

    async def is_safe(self):
        return True

    async def publish(self, view, uploaded, is_whole):
        await self._objects()
        return view


class ArchivingWorld(World):
    def __init__(self, seed):
        super().__init__(seed, host=ArchivingHost)
        self.objects, self.faults = {}, Faults(self)
        self.quiet_s, self.store_s = self.random.choice([0.0, 0.0, 1.0]), self.random.choice([0.02, 0.3])
        self.store_down, self.kill_chance = False, 0.0
        self.evictions = self.adoptions = self.deletions = 0
        self.first_disks = [host.platter for host in self.hosts.values()]

    def require_verified(self, stub, what):
        found = self.objects.get(stub.pointer.generation)
        if not (found and found.sound and found.verified):
            self.judge.fail(f"{what}, and its values are in no verified object")

    def delete(self, name):
        """An old copy of a disk may name anything, and must mend itself."""
        del self.objects[name]
        self.deletions += 1
        for host in self.hosts.values():
            for stub in (
                host.platter.stubs.values() if any(host.platter is each for each in self.first_disks) else ()
            ):
                self.require_verified(stub, "an object was deleted under a stub")

    async def watch(self):
        while True:
            await asyncio.sleep(0.25)
            self.judge.quorums(self.hosts.values(), self.judge.committed.values())
            platters = [host.platter for host in self.hosts.values()]
            kept = [value for p in platters for window, value in p.values.items() if window not in p.evicted]
            kept += [vote.value for p in platters for vote in p.votes.values() if vote.value]
            kept += [
                value for each in self.objects.values() if each.verified for value in each.values.values()
            ]
            highest = {value.window: value.serial for value in sorted(kept, key=lambda value: value.serial)}
            for window, serial in self.judge.committed:
                if highest.get(window, 0) < serial:
                    self.judge.fail(f"{(window, serial)} is in no local file and no verified object")

    async def mistreat_store(self, until_s):
        random, usual_s = self.random, self.store_s
        self.kill_chance = random.choice([0, 0, 0.03])
        while monotonic_s() < until_s:
            self.store_down, self.store_s = random.random() < 0.1, random.choice([usual_s] * 9 + [2.0])
            for name, each in list(self.objects.items()):
                if not each.verified and random.random() < 0.3:
                    each.sound = False
                    if random.random() < 0.5:
                        del self.objects[name]
            await asyncio.sleep(random.expovariate(2))
        self.store_down, self.store_s, self.kill_chance = False, usual_s, 0.0

    async def send_late_data(self, until_s):
        while monotonic_s() < until_s:
            report = StoredReport.of(self.random.choice(OLD[-2:]), self.random.randbytes(8))
            await clients.deliver(self, "late", report, self.random.expovariate(1 / 6))

    def is_tidy(self):
        """Whether all have evicted the old span, and the store has just the object that they name."""
        platters = [host.platter for host in self.hosts.values()]
        named = {stub.pointer.generation for platter in platters for stub in platter.stubs.values()}
        evicted = all(platter.evicted >= platter.values.keys() & set(OLD) for platter in platters)
        return evicted and len(named) == 1 and named == self.objects.keys()


def run(seed):
    loop, log, world = VirtualLoop(), logging.getLogger("vicinal"), ArchivingWorld(seed)
    log.addHandler(bugs := schedule.Bugs(world.judge))
    try:
        loop.run_until_complete(_play(world))
    finally:
        log.removeHandler(bugs)
        loop.close()
    counts = world.faults.count, world.evictions, world.adoptions, world.deletions
    return Verdict(seed, tuple(dict.fromkeys(world.judge.violations)), *counts)


async def _play(world):
    for host in world.hosts.values():
        host.boot()
    for name in ("g1", "g2"):
        world.tasks.spawn(clients.gateway(world, name, STORM_END_S))
    for work in (clients.reader(world, STORM_END_S), world.watch(), world.mistreat_store(STORM_END_S)):
        world.tasks.spawn(work)
    await asyncio.sleep(CALM_S)
    late = world.tasks.spawn(world.send_late_data(STORM_END_S))
    while monotonic_s() < STORM_END_S:
        await asyncio.sleep(world.random.uniform(0, 8))
        await world.faults.storm(monotonic_s() + world.random.uniform(2, 10))
    await asyncio.wait([late], timeout=SETTLE_S)
    await schedule.settle(world, TIMING.window_at(EPOCH_S + STORM_END_S))
    give_up_s = monotonic_s() + SETTLE_S
    while not (world.judge.violations or world.is_tidy()):
        if monotonic_s() > give_up_s:
            world.judge.fail("the old span was never evicted, or its superseded objects never deleted")
        await asyncio.sleep(1)
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def _own_pointer_only(self, span, claim):
    return [self._state.store.pointers.get(span)]


async def _trust_the_uploader(self, span):
    serials = await self._state.read(self._state.store.serials(span * SPAN, (span + 1) * SPAN))
    await self._state.read(self._state.store.evict(Stub(span, serials, self._uploaded[span].pointer)))


MUTANTS = {
    "a replica evicts what it has not verified": lambda: patch.object(
        Archiver, "_evict", _trust_the_uploader
    ),
    "a span is evicted though it has changed": lambda: patch.object(
        EvictingStore, "_is_unchanged", lambda *_: True
    ),
    "an object is deleted without asking the peers": lambda: patch.object(
        Archiver, "_all_pointers", _own_pointer_only
    ),
}
