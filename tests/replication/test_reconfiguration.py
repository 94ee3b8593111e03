"""Rival operators change the plan while nodes crash, forget and lose messages, in virtual time."""

import asyncio
from contextlib import suppress
from random import Random

import pytest

from verification.simulation.loop import VirtualLoop
from vicinal.aio import Background, monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.replication.reconfiguration import protocol
from vicinal.replication.reconfiguration.messages import Fenced, Standing
from vicinal.replication.reconfiguration.protocol import Reconfiguration
from vicinal.replication.store import FOREVER

NAMES = "abcd"
PLACEMENTS = [[("a", "b", "c")], [("b", "c", "d"), ("d", "a", "b")], [("c", "d", "a"), ("a", "b", "c")]]
FIRST = (0, 0, 0)
"""A plan is its first window, its placement, and a number that tells it from its rivals."""


class Node:
    """One boot, and its `Host`. A window lasts a second."""

    def __init__(self, world, name, disk):
        self.world, self.name, self.disk, self.alive = world, name, disk, True
        self.background = Background()
        self.reconfiguration = Reconfiguration(
            name, disk[1], self, self.background, Random(world.random.random())
        )
        for peer in NAMES.replace(name, ""):
            self.background.spawn(self.reconfiguration.follow(peer))
        self.background.spawn(self.reconfiguration.end_abandoned_attempts())

    def newest_configuration(self):
        return len(self.disk[0])

    def registrars(self):
        return self.quorums()[0]

    def standing(self):
        return Standing()

    def hear_answer(self, peer, asked_s, state):
        return True

    def quorums(self):
        return PLACEMENTS[self.disk[0][-1][1]]

    def holders(self, window):
        return {node for cell in self.quorums() for node in cell}

    def until_s(self, window):
        return window - monotonic_s()

    def check_untouched(self, window):
        if window <= max(self.world.touched[self.name], self.disk[0][-1][0]):
            raise Unavailable("begun")

    async def save(self, state):
        await self.world.delay()
        self._write((self.disk[0], state))

    async def packed(self, number):
        if number > self.newest_configuration():
            raise Unavailable("unknown")
        return b"%d %d %d" % self.disk[0][number - 1]

    async def install(self, packed):
        await self.world.delay()
        plan = tuple(map(int, packed.split()))
        self._write(((*self.disk[0], plan), self.disk[1]))
        self.world.decided.setdefault(self.newest_configuration(), set()).add(plan)

    async def call(self, peer, request, timeout_s):
        async def exchange():
            await self.world.carry(self.name, peer)
            node = self.world.nodes[peer]
            if not node.alive:
                raise Unavailable("down")
            answering = node.background.attempt(node.reconfiguration.handle(request))
            await asyncio.wait([answering])
            await self.world.carry(peer, self.name)
            if answering.cancelled():
                raise Unavailable("died")
            return answering.result()

        exchanging = self.world.background.attempt(exchange())
        if not (await asyncio.wait([exchanging], timeout=timeout_s))[0]:
            raise Unavailable("timed out")
        return exchanging.result()

    def vote(self, window):
        """The plan under which it votes on the window, if it does. It need not have heard anyone."""
        if self.alive and window < self.reconfiguration.state.fence:
            self.world.touched[self.name] = max(self.world.touched[self.name], window)
            return plan_at(self.disk[0], window)
        return None

    def _write(self, disk):
        self.disk = disk
        self.world.disks[self.name].append(disk)


def plan_at(plans, window):
    return [plan for plan in plans if plan[0] <= window][-1]


class World:
    def __init__(self, seed):
        self.random, self.background = Random(seed), Background()
        self.loss, self.lag_s, self.cut = self.random.choice([0, 0.1]), self.random.choice([0.02, 0.2]), set()
        self.touched = dict.fromkeys(NAMES, 0)
        self.disks = {name: [((FIRST,), None)] for name in NAMES}
        self.decided, self.published, self.forgetful = {1: {FIRST}}, set(), None
        self.nodes = {name: Node(self, name, self.disks[name][0]) for name in NAMES}

    async def delay(self):
        await asyncio.sleep(self.random.expovariate(1 / self.lag_s))

    async def carry(self, source, target):
        await self.delay()
        if self.random.random() < self.loss or (source, target) in self.cut:
            raise Unavailable("lost")

    async def publish(self):
        """Any two replicas that vote on a window under one plan have published it."""
        while True:
            await asyncio.sleep(0.2)
            window, pair = int(monotonic_s()) - self.random.randrange(4), self.random.sample(NAMES, 2)
            votes = {self.nodes[name].vote(max(window, 0)) for name in pair}
            plan = votes.pop()
            if plan and not votes and any(set(pair) < set(cell) for cell in PLACEMENTS[plan[1]]):
                self.published.add((max(window, 0), plan))

    def propose(self, node, lead):
        first = int(monotonic_s()) + lead
        packed = b"%d %d %d" % (first, self.random.randrange(3), self.random.getrandbits(30))
        return node.background.attempt(
            node.reconfiguration.propose(node.reconfiguration.state.attempt, first, packed)
        )

    async def operate(self):
        while True:
            await asyncio.sleep(self.random.expovariate(1 / 2))
            self.propose(self.nodes[self.random.choice(NAMES)], self.random.randrange(1, 6))

    async def kill(self, name):
        self.nodes[name].alive = False
        await self.nodes[name].background.stop()

    async def harm(self):
        """Only one node at a time has lost data and not yet heard all the others."""
        while True:
            await asyncio.sleep(self.random.expovariate(1 / 1.5))
            name, chance = self.random.choice(NAMES), self.random.random()
            if self.forgetful and self.nodes[self.forgetful].reconfiguration._heard == set(NAMES):
                self.forgetful = None
            if chance < 0.3:
                self.cut = {(a, b) for a in NAMES for b in NAMES if self.random.random() < chance}
                continue
            await self.kill(name)
            if chance < 0.7 and self.forgetful in (None, name):
                self.forgetful = name
                self.disks[name].append(self.random.choice([self.disks[name][0], *self.disks[name][-4:]]))
            self.nodes[name] = Node(self, name, self.disks[name][-1])

    async def stop(self):
        for name in NAMES:
            await self.kill(name)
        await self.background.stop()


def in_virtual_time(story):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(story)


async def stormy(seed):
    """What went wrong, and how many plans there were."""
    world, storm = World(seed), Background()
    world.background.spawn(world.publish())
    storm.spawn(world.operate())
    harm = storm.spawn(world.harm())
    await asyncio.sleep(60)
    assert not harm.done()
    await storm.stop()
    world.loss, world.lag_s, world.cut = 0, 0.02, set()
    for name in [name for name in NAMES if not world.nodes[name].alive]:
        world.nodes[name] = Node(world, name, world.disks[name][-1])
    await asyncio.sleep(25)
    await world.stop()
    plans = world.nodes["a"].disk[0]
    wrong = [f"plan {number} is one of {them}" for number, them in world.decided.items() if len(them) > 1]
    wrong += [f"window {w} was under {plan}" for w, plan in world.published if plan != plan_at(plans, w)]
    for name, node in world.nodes.items():
        if (
            node.disk[0] != plans
            or len(plans) != len(world.decided)
            or node.reconfiguration.state.fence < FOREVER
        ):
            wrong.append(f"{name} did not settle")
    return wrong, len(plans)


@pytest.mark.parametrize("first", [0, 20, 40, 240, 280])
def test_each_window_has_one_plan_and_every_turn_ends(first):
    """The seeds include one that fails without each of the rules below."""
    outcomes = {seed: in_virtual_time(stormy(seed)) for seed in range(first, first + 20)}
    assert {seed: wrong for seed, (wrong, _) in outcomes.items() if wrong} == {}
    assert sum(plans - 1 for _, plans in outcomes.values()) > 20


async def no_fences(self, fence):
    pass


async def fences_of_a_majority(self, fence):
    fenced = set()
    for node in NAMES:
        with suppress(Unavailable):
            if await self._ask_for(fence, [node]) == await self._ask_for(fence, [node]):
                fenced.add(node)
    if any(len(fenced.intersection(cell)) < 2 for cell in self._host.quorums()):
        raise Unavailable("no majority")


@pytest.mark.parametrize(
    ("target", "name", "stand_in", "likely_seed"),
    [
        (Reconfiguration, "_fence_cells", no_fences, 0),
        (Reconfiguration, "_fence_cells", fences_of_a_majority, 255),
        (protocol, "_taken_over", lambda ours, theirs: ours, 285),
    ],
    ids=["fences", "every replica's fence", "taking over peers' fences and votes"],
)
def test_the_removal_of_a_rule_is_caught(monkeypatch, target, name, stand_in, likely_seed):
    monkeypatch.setattr(target, name, stand_in)
    assert any(in_virtual_time(stormy(seed))[0] for seed in (likely_seed, *range(1000)))


@pytest.mark.parametrize("seed", range(60))
def test_one_node_misses_a_change_one_forgets_it_and_the_third_is_gone(seed):
    """The first dies before the change or at some point in it. No gateway tells the two anything."""

    async def story():
        world = World(seed)
        world.loss, world.lag_s = 0, 0.02
        world.background.spawn(world.publish())
        await asyncio.sleep(2)
        absent, forgetful, gone = world.random.sample("abc", 3)
        world.propose(world.nodes[world.random.choice([forgetful, gone])], 10)
        await asyncio.sleep(seed % 3 * world.random.uniform(0, 0.4))
        await world.kill(absent)
        await asyncio.sleep(15)
        plans = world.nodes[gone].disk[0]
        for name in (forgetful, gone, "d"):
            await world.kill(name)
        world.nodes[forgetful] = Node(world, forgetful, world.disks[forgetful][0])
        world.nodes[absent] = Node(world, absent, world.disks[absent][-1])
        await asyncio.sleep(30)
        await world.stop()
        assert world.published
        assert [window for window, plan in world.published if plan != plan_at(plans, window)] == []

    in_virtual_time(story())


@pytest.mark.parametrize("seed", range(12))
def test_a_change_that_lacks_a_fence_is_undone_and_one_that_has_them_all_outlives_a_node(seed):
    async def story():
        world = World(seed)
        world.loss, world.lag_s = 0, 0.02
        await asyncio.sleep(2)
        down, proposer, other = world.random.sample("abc", 3)
        fence_cells = world.nodes[proposer].reconfiguration._fence_cells

        async def fence_and_lose_a_node(fence):
            if seed % 3 == 1:
                await world.kill(down)
            try:
                await fence_cells(fence)
            finally:
                await world.kill(down)

        world.nodes[proposer].reconfiguration._fence_cells = fence_and_lose_a_node
        if seed % 3 == 2:
            world.touched[other] = 30
        with suppress(Unavailable):
            await world.propose(world.nodes[proposer], 10)
        await asyncio.sleep(2)
        await world.stop()
        for node in (world.nodes[proposer], world.nodes[other]):
            assert (node.newest_configuration(), node.reconfiguration.state.fence) == (
                1 if seed % 3 else 2,
                FOREVER,
            )

    in_virtual_time(story())


def test_two_nodes_that_return_from_a_power_cut_in_a_recut_keep_their_fences():
    """One of them may have accepted the plan with the third, and be on an older disk."""

    async def story():
        world = World(0)
        world.loss, world.lag_s = 0, 0.02
        await asyncio.sleep(2)
        world.propose(world.nodes["a"], 10)
        while not all((state := world.disks[name][-1][1]) and state.fence < FOREVER for name in "abc"):
            await asyncio.sleep(0.001)
        for name in NAMES:
            await world.kill(name)
        for name in "ab":
            world.nodes[name] = Node(world, name, world.disks[name][-1])
        await asyncio.sleep(30)
        await world.stop()
        return [world.nodes[name].reconfiguration.state.fence for name in "ab"]

    assert max(in_virtual_time(story())) < FOREVER


def test_a_fence_from_two_boots_does_not_count():
    async def story():
        world = World(0)
        world.loss, proposer, boots = 0, world.nodes["a"], iter("123")
        await asyncio.sleep(5)
        handle = world.nodes["b"].reconfiguration.handle

        async def rebooting(request):
            reply = await handle(request)
            return Fenced(next(boots)) if isinstance(reply, Fenced) else reply

        world.nodes["b"].reconfiguration.handle, world.lag_s = rebooting, 0.02
        with pytest.raises(Unavailable, match="b restarted"):
            await world.propose(proposer, 10)
        await world.stop()

    in_virtual_time(story())


@pytest.mark.parametrize("restarted", [False, True])
def test_an_edit_waits_for_a_new_registrar_only_if_another_has_restarted_since_the_recut(restarted):
    async def story():
        world = World(0)
        world.loss, world.lag_s = 0, 0.02
        await world.kill("d")
        for name in "abc":
            await world.kill(name)
            world.nodes[name] = Node(world, name, world.disks[name][-1])
        await asyncio.sleep(2)
        await world.nodes["a"].reconfiguration.propose((1, 0), 10, b"10 1 0")
        await asyncio.sleep(2)
        if restarted:
            await world.kill("c")
            world.nodes["c"] = Node(world, "c", world.disks["c"][0])
            await asyncio.sleep(2)
        with suppress(Unavailable):
            await world.nodes["b"].reconfiguration.propose((2, 0), None, b"20 1 1")
        await world.stop()
        return world.nodes["b"].newest_configuration()

    assert in_virtual_time(story()) == (2 if restarted else 3)
