"""One seed's run: an operator and gateways carry on through faults, then calm, then the verdict."""

import asyncio
import copy
import logging
import shutil
import tempfile
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from types import SimpleNamespace
from typing import NamedTuple

import numpy as np

from verification.simulation.changes.machine import Machine, named_by, simulated
from verification.simulation.clients import named
from verification.simulation.judge import Judge
from verification.simulation.loop import VirtualLoop
from verification.simulation.world import TIMING, World, true_s
from vicinal.admin import confirmation
from vicinal.admin.changes import work_out
from vicinal.admin.request import Request
from vicinal.aio import Background, monotonic_s, outcome
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.reports.report import Batch
from vicinal.node.messages.cluster import Propose
from vicinal.replication.permissions import STORE
from vicinal.replication.store import StoredReport
from vicinal.site import paths
from vicinal.site.auth.ca import Authority
from vicinal.site.plan import Configuration, Contents, write_packed
from vicinal.site.provisioning.create import create_site
from vicinal.site.site import Site
from vicinal.synth import make_city

NAMES = ("n1", "n2", "n3", "n4")
START_S = 6.0
STORM_S = 45.0
SETTLE_S = 150.0
BLACKOUT_RECOVERY_S = 30.0
LEAP_S = 86_400
BLACKOUT_EVERY = 4
"""One seed in this many has no storm, but a blackout in the middle of an edit."""
PASSING_EVERY = 25
"""One of the others in this many has a recut pass one that a leap dated, with a retiring node cut off.

The seed before it has no node cut off, so that the recut succeeds.
"""
FORGETTING = 13
"""And with this remainder, a disk is lost just after an edit."""
UNSHARED = 99
"""And with this remainder of 100, a blackout comes while only one node and the gateways know of an edit."""


@dataclass(frozen=True)
class Verdict:
    seed: int
    violations: tuple[str, ...]
    edits: int
    recuts: int
    reassignments: int
    commits: int


class _Loop(VirtualLoop):
    def call_at(self, when, *arguments, **options):
        """Every timer takes some time, as on a real clock."""
        return super().call_at(max(when, self.time() + 1e-6), *arguments, **options)


class Shape(NamedTuple):
    nodes: int = len(NAMES)
    zones: tuple[str, ...] = ()
    spares: int = 0
    replace_after_s: int = 300


@cache
def _template(shape):
    folder = tempfile.TemporaryDirectory()
    addresses = [f"n{at + 1}.invalid:8400" for at in range(shape.nodes)]
    site = create_site(
        Path(folder.name) / "site", make_city(4, 1), timing=TIMING, **shape._asdict() | {"nodes": addresses}
    )
    shutil.copytree(
        site.path, Path(folder.name) / "bundle", ignore=shutil.ignore_patterns(paths.AUTHORITY_KEY)
    )
    return folder


class ChangingWorld(World):
    def __init__(self, seed, folder, shape):
        super().__init__(seed)
        self.folder, self.bundle = folder, Path(_template(shape).name) / "bundle"
        self.operator = Site.open(shutil.copytree(self.bundle.with_name("site"), folder / "operator"))
        self.hosts = {node.name: Machine(self, node.name) for node in self.operator.settings.nodes}
        self.fail = self.judge.fail
        self.judges = defaultdict(Judge)
        """By cell."""
        self.confirmed = []
        """Each edit that `apply` would have called safe, and the first window that it would have named."""

    def on_commit(self, cell, value):
        for number, first in self.confirmed:
            if value.window >= first and named_by(value.summary) < number:
                self.fail(f"window {value.window} was published without edit {number}, which was confirmed")
        self.judges[cell].commit(value, true_s())

    def running(self):
        return [host for host in self.hosts.values() if host.tasks]

    def isolate(self, *names):
        self.cut.clear()
        self.cut.update((a, b) for a in self.hosts for b in self.hosts if (a in names) != (b in names))

    def none_lost(self):
        """An heir counts as a lost disk until its move is finished."""
        self.learn_the_chain()
        for host in self.hosts.values():
            host.lost = host.lost and not host.caught_up()
        moving = self.operator.newest.pool.moving()
        return not moving and not any(host.lost for host in self.hosts.values())

    def learn_the_chain(self):
        """The operator's copy is of every configuration that any node has ever taken up."""
        operator = self.operator
        for host in self.running():
            for theirs in host.site.configurations:
                if theirs.number > operator.newest.number:
                    path = write_packed(operator.path, theirs.packed())
                    operator.extend([Configuration.read(path, operator.newest)])
                elif theirs.name != operator.configurations[theirs.number - 1].name:
                    self.fail(f"there are two configurations of number {theirs.number}")

    async def propose(self, request, lead_windows, leap_s=0, via=None):
        """With a `leap_s`, it is dated as by clocks that were so far ahead, and have been corrected."""
        site, packed = self.operator, self.packed(request, lead_windows, leap_s)
        host = via or self.hosts[self.random.choice(site.registrars)]
        if host.tasks and (attempt := host.member.chain.protocol.state.attempt)[0] == site.newest.number:
            await asyncio.wait([host.tasks.attempt(host.member.handle(Propose(attempt, packed)))], timeout=5)

    def packed(self, request, lead_windows=0, leap_s=0):
        self.learn_the_chain()
        site, now_s = self.operator, true_s() + leap_s
        change = work_out(site, request, site.shared, site.shared, now_s)
        earliest = site.earliest_change(now_s, bool(change.recut_because))
        header = change.header(site, max(TIMING.window_at(now_s) + lead_windows, earliest), now_s)
        return change.packed(header, site.newest, Authority.load(site.path).sign)

    async def confirm(self):
        """Confirms the newest configuration as `apply` does, if it is an edit. Returns whether it could."""

        async def call_all(request, names):
            answers = {}
            for name in names:
                await asyncio.sleep(self.random.expovariate(20))
                if self.hosts[name].tasks:
                    answers[name] = await self.hosts[name].member.handle(request)
            return answers

        self.learn_the_chain()
        made = self.operator.newest
        client = SimpleNamespace(site=copy.copy(self.operator), call_all=call_all)
        with tempfile.TemporaryDirectory() as folder, suppress(Unavailable):
            client.site.path = Path(folder)
            confirmation.expect(client.site.path, made.number, self.operator.membership.quorums())
            await confirmation.confirm(client, list(self.hosts))
            if made.edit:
                self.confirmed.append((made.number, max(made.first_window, TIMING.window_at(true_s() + 1))))
            return True
        return False

    def an_edit(self):
        city = self.operator.configurations[0].city
        kept = np.delete(np.arange(len(city)), self.random.randrange(len(city)))
        return Request(lambda _: Contents(city.take(kept)))


def played(seed, story, shape):
    """The world, after the story and the calm that follows it."""
    loop, log = _Loop(), logging.getLogger("vicinal")
    with tempfile.TemporaryDirectory() as folder:
        world = ChangingWorld(seed, Path(folder), shape)
        bugs = logging.Handler(logging.ERROR)
        bugs.emit = lambda record: record.exc_info and world.fail(f"a bug: {bugs.format(record)}")
        log.addHandler(bugs)
        try:
            with simulated(world.random):
                loop.run_until_complete(_play(world, story))
        finally:
            log.removeHandler(bugs)
            loop.close()
    return world


def run(seed):
    world = played(seed, _story_of(seed), Shape())
    chain = world.operator.configurations[1:]
    reassignments, edits = sum(bool(each.reassigned) for each in chain), sum(each.edit for each in chain)
    commits = sum(len(judge.committed) for judge in world.judges.values())
    violations = tuple(dict.fromkeys(world.judge.violations))
    return Verdict(seed, violations, edits - reassignments, len(chain) - edits, reassignments, commits)


def _story_of(seed):
    if seed % 100 == UNSHARED:
        return _unshared
    if seed % BLACKOUT_EVERY == 0:
        return _blackout
    return {0: _passing, FORGETTING: _forgetting, PASSING_EVERY - 1: _passed}.get(
        seed % PASSING_EVERY, _storm
    )


async def _play(world, story):
    for host in world.hosts.values():
        host.boot()
    async with Background() as gateways:
        for name in ("g1", "g2", "g3"):
            gateways.spawn(_gateway(world, name))
        await asyncio.sleep(START_S)
        await story(world)
        world.cut.clear()
        world.loss, world.delay_s = {}, {}
        for host in world.hosts.values():
            if not host.tasks:
                host.boot()
        await _settle(world, TIMING.window_at(true_s()))
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def _gateway(world, name):
    """It takes the newest roster that any node tells it of."""
    known = SimpleNamespace(plan=1, schedule=0, rosters={1: 0})
    while True:
        window = TIMING.window_at(true_s())
        await asyncio.sleep(TIMING.close_s(window) - true_s() + 0.001)
        roster = max(number for number, first in known.rosters.items() if first <= window)
        world.tasks.spawn(
            _deliver(world, name, known, StoredReport.of(window, f"{roster} {name} {window}".encode()))
        )


async def send_report(world, name, report):
    """Returns once it is acknowledged. Its gateway has the first roster."""
    await _deliver(world, name, SimpleNamespace(plan=1, schedule=0, rosters={1: 0}), report)


async def _deliver(world, name, known, report):
    async def post(host):
        site = host.site
        host.clock.hear_gateway(name, true_s(), monotonic_s())
        host.member.witnesses.hear_gateway(
            Batch(name, true_s(), [], plan=known.plan, schedule=known.schedule)
        )
        if site.listing.number > known.plan:
            known.plan = site.listing.number
            known.rosters[known.plan] = site.listing.first_window
        cell = site.plan_at(report.window).cells[0].id
        if named_by(report.body) > site.newest.number or cell not in host.cells:
            raise Unavailable("not here")
        host.member.admit(STORE, report.window)
        await outcome(host.cells[cell].awake().take(named([(report, name)])))
        known.schedule = known.plan
        world.judges[cell].acknowledged[report.id] = report

    await asyncio.sleep(world.random.choice([0, 0, 0, world.random.uniform(0, 20)]))
    while True:
        host = world.hosts[world.random.choice(list(world.hosts))]
        if host.tasks:
            posting = host.tasks.attempt(post(host))
            await asyncio.wait([posting], timeout=3)
            if posting.done() and not posting.cancelled() and not posting.exception():
                return
        await asyncio.sleep(0.2)


async def _blackout(world):
    random = world.random
    world.delay_s = dict.fromkeys(["Poll", "Nudge", "Packed", "AskPlan"], 0.1)
    world.tasks.spawn(world.propose(world.an_edit(), 0))
    await asyncio.sleep(random.uniform(0, 1.2))
    await world.hosts[absent := random.choice(NAMES[:3])].crash()
    await _two_return(world, absent)


async def _unshared(world):
    await asyncio.sleep(10)
    world.deaf.update((name, "Packed") for name in NAMES)
    await world.propose(world.an_edit(), 0)
    await asyncio.sleep(3)
    # Gateways pick nodes at random, so it can take a while until one knows of the edit, and says so.
    for _ in range(60):
        if not any(host.member.chain._start_read.lacking() for host in world.hosts.values()):
            await asyncio.sleep(0.5)
    await _two_return(world, max(NAMES, key=lambda name: world.hosts[name].site.newest.number))


async def _two_return(world, absent):
    world.learn_the_chain()
    for host in world.hosts.values():
        await host.crash()
    world.deaf.clear()
    await asyncio.sleep(world.random.uniform(0, 10))
    for name in NAMES[:3]:
        if name != absent:
            world.hosts[name].boot()
    back = TIMING.window_at(true_s())
    await asyncio.sleep(BLACKOUT_RECOVERY_S)
    if not any(window > back for judge in world.judges.values() for window in judge.first_commit_s):
        world.fail("two nodes did not publish after a blackout")


async def _forgetting(world):
    """One node may miss an edit. Of the others, one then loses its disk and one is away."""
    random = world.random
    stale, forgetful, away = (world.hosts[name] for name in random.sample(NAMES[:3], 3))
    await world.hosts["n4"].crash()
    await asyncio.sleep(10)
    forgetful.back_up()
    if random.random() < 0.5:
        world.cut.update(pair for name in NAMES for pair in ((name, stale.name), (stale.name, name)))
    while world.operator.newest.number == 1:
        await world.propose(world.an_edit(), 0)
        await asyncio.sleep(1.5)
        world.learn_the_chain()
    confirmed = await world.confirm()
    for host in away, forgetful:
        await host.crash()
    forgetful.lose_disk(restore=random.random() < 0.5)
    world.cut.clear()
    if random.random() < 0.5:  # No gateway tells the two of the edit.
        stale.member.witnesses.hear_gateway = lambda _: None
        forgetful.boot()
        forgetful.member.witnesses.hear_gateway = lambda _: None
    else:
        forgetful.boot()
    back = TIMING.window_at(true_s())
    await asyncio.sleep(BLACKOUT_RECOVERY_S)
    if confirmed and not any(
        window > back for judge in world.judges.values() for window in judge.first_commit_s
    ):
        world.fail("one lost disk stopped two nodes from publishing")


async def _passing(world):
    """That node and one that then loses its disk are a majority of the present cell."""
    retiring, forgetful = world.random.sample(NAMES[:3], 2)

    await asyncio.sleep(10)
    await world.propose(Request(retire_nodes=(retiring,), recut=True), 2, LEAP_S)
    await asyncio.sleep(5)
    world.isolate(retiring)
    await world.propose(world.an_edit(), 8)
    await asyncio.sleep(15)
    world.learn_the_chain()
    if len(world.operator.plans) > 2:
        world.fail("a recut was decided with a replica of the present cell unfenced")
    await world.hosts[forgetful].crash()
    world.hosts[forgetful].lose_disk(restore=False)
    world.isolate(retiring, forgetful)
    world.hosts[forgetful].boot()
    await asyncio.sleep(30)


async def _passed(world):
    await asyncio.sleep(10)
    await world.propose(Request(retire_nodes=(world.random.choice(NAMES[:3]),), recut=True), 2, LEAP_S)
    await asyncio.sleep(5)
    await world.propose(world.an_edit(), 8)
    await asyncio.sleep(45)


async def _storm(world):
    random = world.random
    world.loss = dict.fromkeys(["Poll", "Fence", "Nudge", "AskAcceptor", "Commit"], random.choice([0, 0.2]))
    world.delay_s = dict.fromkeys(["Packed", "AcceptorState", "Poll"], random.choice([0.002, 0.3, 1.0]))
    async with Background() as operators:
        for _ in range(2):
            operators.spawn(_operate(world))
        end_s, calm_s = monotonic_s() + STORM_S, random.choice([2, 6])
        while monotonic_s() < end_s:
            await asyncio.sleep(random.expovariate(1 / calm_s))
            await _harm(world, world.hosts[random.choice(NAMES)])


async def _harm(world, host):
    random, chance = world.random, world.random.random()
    world.cut.clear()
    if chance < 0.15:
        host.back_up()
    elif chance < 0.45:
        world.cut.update((a, b) for a in NAMES for b in NAMES if random.random() < 0.3)
    else:
        may_lose = world.none_lost()
        await host.crash()
        if chance < 0.65 and may_lose:
            host.lose_disk(restore=random.random() < 0.5)
        await asyncio.sleep(random.choice([0, 0, 5]))
        host.boot()


async def _operate(world):
    random = world.random
    while True:
        await asyncio.sleep(random.expovariate(1 / 5))
        world.learn_the_chain()
        site, chance = world.operator, random.random()
        begun = site.plans[-1].first_window <= TIMING.window_at(true_s())
        retired = [node for node in site.settings.nodes if node not in site.placed_on()]
        with suppress(InputError):
            if chance < 0.4 or not begun:
                await world.propose(world.an_edit(), random.randrange(2))
                await asyncio.sleep(random.uniform(0, 1))
                await world.confirm()
            elif retired and site.cells_of(retired[0].name):
                await world.propose(Request(hand_over=retired[0].name), 0)
            else:
                back = tuple(f"{node.host}:{node.port}" for node in retired)
                request = Request(add_nodes=back, retire_nodes=(random.choice(NAMES),), recut=True)
                await world.propose(request, random.randrange(1, 4), random.choice([0, 0, LEAP_S]))


async def _settle(world, end):
    """Stops as soon as all is well, and otherwise keeps the last complaint."""
    give_up_s = monotonic_s() + SETTLE_S
    while not world.judge.violations:
        await asyncio.sleep(3)
        world.learn_the_chain()
        found = [each for judge in world.judges.values() for each in judge.violations]
        waiting = _unsettled(world, end)
        if found or not waiting or monotonic_s() > give_up_s:
            world.judge.violations += found + waiting
            return


def _unsettled(world, end):
    site, found = world.operator, []
    found += [f"{host.name} never caught up" for host in world.hosts.values() if not host.caught_up()]
    found += [f"cell {cell} never finished moving" for cell in site.newest.pool.moving()]
    found += [problem for host in world.hosts.values() for problem in host.member.problems()]
    plans, publishers = {each.id: plan.number for plan in site.plans for each in plan.cells}, {}
    for cell, judge in world.judges.items():
        if cell not in plans:
            return [f"cell {cell} belongs to no plan"]
        if any(publishers.setdefault(window, plans[cell]) != plans[cell] for window in judge.first_commit_s):
            world.fail(f"cell {cell} published a window that a cell of another plan did too")
        first, stop = site.span(cell)
        if strays := [window for window in judge.first_commit_s if not first <= window < stop]:
            world.fail(f"cell {cell} published windows {strays} of another plan")
        held = [world.hosts[name].platters.get(cell) for name in site.cell(cell).replicas]
        windows = range(max(first, min(judge.first_commit_s, default=end)), min(stop, end))
        if sum(bool(platter) and all(w in platter.values for w in windows) for platter in held) < 2:
            found.append(f"cell {cell} lacks windows")
        for report in judge.acknowledged.values():
            values = [platter.values.get(report.window) for platter in held if platter]
            if report.window < end and not any(value and report.id in value.used_ids() for value in values):
                found.append(f"an acknowledged report of window {report.window} was never published")
    return found
