"""Follows the moves of replicas that a change has set off, and tells the operator how they stand."""

import asyncio
from collections.abc import Collection

from vicinal.admin.client import AdminClient
from vicinal.admin.differences import some
from vicinal.admin.exchange import Say, catch_up, fetch
from vicinal.admin.request import Request
from vicinal.admin.stragglers import advice_on
from vicinal.aio import monotonic_s
from vicinal.core.quorums import Quorum
from vicinal.replication.reconfiguration.messages import AskAcceptor
from vicinal.site.membership import Membership

PATIENCE_S = 45.0
"""Enough for a small site. The nodes finish longer moves by themselves."""
POLL_S = 0.5


async def follow(client: AdminClient, request: Request, say: Say) -> None:
    asked = sorted(client.site.membership.needed().union(request.leaving()))
    answering = list(await client.call_all(AskAcceptor(False), asked))
    site, known, deadline_s = client.site, client.site.newest.number, monotonic_s() + PATIENCE_S
    while site.newest.pool.moving() and not awaited(site.membership, answering):
        if monotonic_s() > deadline_s:
            break
        await asyncio.sleep(POLL_S)
        await fetch(client, await client.call_all(AskAcceptor(False), answering), site.path)
    if site.newest.number > known:
        await catch_up(client, say, answering)
    if moving := site.newest.pool.moving():
        say(f"Cells that are still moving: {some(moving)}. The nodes finish that; see `vicinal status`.")
        if absent := awaited(site.membership, answering):
            say(f"They wait for {', '.join(absent)} to run.")
        sources = {node for cell in moving for node in site.newest.pool.sources(cell)}
        for name in sorted(sources.difference(answering)):
            say(f"{name} may have the only copy of some data. Start it, or give it up with --lost {name}.")
    for name in request.leaving():
        if name not in site.gone and name in answering and moving:
            say(f"Keep {name} running until `vicinal status` no longer lists it.")
        elif name in site.gone and name in answering:
            say(await asyncio.to_thread(advice_on, site, name))
        elif name in site.gone:
            say(f"{name} is no longer needed. Revoke its credentials, and do not start it again.")


def awaited(membership: Membership, answering: Collection[str]) -> list[str]:
    """The nodes that do not answer, and without which the moves cannot begin."""
    needed, quorums = set[str](), membership.quorums()
    for cell in membership.pool.moving():
        needed.update(membership.target(cell))
        quorums.append(Quorum.of_majority(membership.replicas[cell]))
    needed.update(*(quorum.nodes for quorum in quorums if not quorum.is_met_by(answering)))
    return sorted(needed.difference(answering))
