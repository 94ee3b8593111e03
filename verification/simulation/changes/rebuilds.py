"""Two replicas go on without the third and are lost. The cell is rebuilt from it while nodes restart.

Reads are not judged, since they may go back until the gateways have sent their reports again.
"""

import asyncio
from unittest.mock import patch

from verification.simulation.changes.healing import CELL, Verdict, is_replaced, shuffled_replicas, until
from verification.simulation.changes.run import Shape, played, send_report
from verification.simulation.world import TIMING, true_s
from vicinal.admin import rebuild
from vicinal.admin.nodes import chosen_nodes
from vicinal.admin.request import Request
from vicinal.node.messages.cluster import AskNews, Learn
from vicinal.replication.store import StoredReport
from vicinal.site.auth.ca import Authority
from vicinal.site.plan import Contents, pack_configuration
from vicinal.site.pool import Pool

SHAPES = Shape(5, spares=2), Shape(5)


def run(seed):
    world = played(seed, _story, SHAPES[seed % len(SHAPES)])
    moves = sum(len(each.reassigned) for each in world.operator.configurations)
    return Verdict(
        seed, tuple(dict.fromkeys(world.judge.violations)), moves, len(world.judges[CELL].committed), 0
    )


async def _story(world):
    await until(world, world.none_lost, "the site did not start")
    random, (survivor, *lost) = world.random, shuffled_replicas(world)
    await asyncio.sleep(10)
    revised = TIMING.window_at(true_s()) - 3
    world.isolate(survivor.name)
    await send_report(world, "g1", StoredReport.of(revised, b"1 late"))
    await asyncio.sleep(random.uniform(5, 20))
    for host in lost:
        await host.crash()
    world.cut.clear()
    await asyncio.sleep(5)
    await _rebuild(world, tuple(host.name for host in lost))
    for report in [StoredReport.of(revised, b"1 later"), *world.judges[CELL].acknowledged.values()]:
        world.tasks.spawn(send_report(world, "g1", report))
    for _ in range(random.randrange(4)):
        await asyncio.sleep(random.expovariate(1))
        await (host := random.choice(world.running())).crash()
        host.boot()
    await until(world, lambda: is_replaced(world, lost[0]), "the cell was not rebuilt")


async def _rebuild(world, lost):
    world.learn_the_chain()
    site, news = world.operator, {h.name: await h.member.handle(AskNews(0)) for h in world.running()}
    with patch.object(rebuild.time, "time", true_s):
        header = rebuild._header(site, rebuild.Loss(lost), chosen_nodes(site, Request(lost=lost)), news)
    packed = pack_configuration(header, Contents(), Authority.load(site.path).sign)
    for host in world.random.sample(world.running(), len(news)):
        await host.member.handle(Learn((header.number, 0), packed))
        await asyncio.sleep(world.random.expovariate(3))


MUTANTS = {"a rebuilt cell's serials do not jump": lambda: patch.object(Pool, "serial_floor", lambda *_: 0)}
