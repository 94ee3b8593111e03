"""Two replicas go on without the third and are lost. The cell is rebuilt from it while nodes restart."""

import asyncio
from unittest.mock import patch

from verification.simulation.changes.healing import (
    CELL,
    is_replaced,
    keep_reading,
    play,
    shuffled_replicas,
    until,
)
from verification.simulation.changes.run import Shape, send_report
from verification.simulation.world import TIMING, true_s
from vicinal.admin import rebuild
from vicinal.admin.nodes import chosen_nodes
from vicinal.admin.request import Request
from vicinal.node.messages.cluster import AskNews, Learn
from vicinal.replication.recovery.gaps import RebuildGaps
from vicinal.replication.store import StoredReport
from vicinal.site.auth.ca import Authority
from vicinal.site.chain import Chain
from vicinal.site.plan import Contents, pack_configuration

SHAPES = Shape(5, spares=2), Shape(5)


def run(seed):
    return play(seed, _story, SHAPES[seed % len(SHAPES)])


async def _story(world):
    random, (survivor, *lost) = world.random, shuffled_replicas(world)
    await asyncio.sleep(10)
    revised = TIMING.window_at(true_s()) - 3
    readers = world.tasks.spawn(keep_reading(world, lambda: revised + random.choice([-1, 0, 3, 4, 5])))
    world.isolate(survivor.name)
    await send_report(world, "g1", StoredReport.of(revised, b"1 late"))
    await asyncio.sleep(random.uniform(5, 20))
    for host in lost:
        await host.crash()
    world.cut.clear()
    await asyncio.sleep(5)
    await _rebuild(world, tuple(host.name for host in lost))
    await asyncio.sleep(random.choice([0, 10]))
    for report in [StoredReport.of(revised, b"1 later"), *world.judges[CELL].acknowledged.values()]:
        world.tasks.spawn(send_report(world, "g1", report))
    for _ in range(random.randrange(4)):
        await asyncio.sleep(random.expovariate(1))
        await (host := random.choice(world.running())).crash()
        host.boot()
    await until(world, lambda: is_replaced(world, lost[0]), "the cell was not rebuilt")
    await asyncio.sleep(10)
    readers.cancel()


async def lost_nodes_return(world):
    """They meet only each other, which is all that they would see had the third died. So they publish."""
    _, *lost = shuffled_replicas(world)
    for host in lost:
        await host.crash()
    await _rebuild(world, tuple(host.name for host in lost))
    await until(world, lambda: is_replaced(world, lost[0]), "the cell was not rebuilt")
    world.isolate(*(host.name for host in lost))
    for host in lost:
        host.boot()
        host.member.witnesses.hear_gateway = lambda _: None
    await asyncio.sleep(30)


async def _rebuild(world, lost):
    world.learn_the_chain()
    site, news = world.operator, {h.name: await h.member.handle(AskNews(0)) for h in world.running()}
    with patch.object(rebuild.time, "time", true_s):
        header = rebuild._header(site, rebuild.Loss(lost), chosen_nodes(site, Request(lost=lost)), news)
    packed = pack_configuration(header, Contents(), Authority.load(site.path).sign)
    for host in world.random.sample(world.running(), len(news)):
        await host.member.handle(Learn((header.number, 0), packed))
        await asyncio.sleep(world.random.expovariate(3))


MUTANTS = {
    "a rebuilt cell's serials do not jump": lambda: patch.object(Chain, "serial_floor", lambda *_: 0),
    "its gaps are read as unpublished": lambda: patch.object(RebuildGaps, "allow", lambda *_: True),
}
