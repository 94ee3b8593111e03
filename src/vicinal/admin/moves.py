"""Follows the moves of replicas that a change has set off, and tells the operator how they stand."""

import asyncio
from collections.abc import Collection

from vicinal.admin.client import AdminClient
from vicinal.admin.differences import some
from vicinal.admin.exchange import Say, catch_up, fetch
from vicinal.admin.request import Request
from vicinal.admin.stragglers import advice_on, warning_of
from vicinal.aio import monotonic_s
from vicinal.core.errors import Unavailable
from vicinal.core.quorums import Quorum
from vicinal.replication.reconfiguration.messages import AskAcceptor
from vicinal.site.membership import Membership
from vicinal.site.rebuilding import command_to_give_up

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
        _say_what_is_left(site.membership, request, answering, say)
    if moving and (stranded := await asyncio.to_thread(warning_of, site, set(request.leaving()) - site.gone)):
        say(stranded)
    for name in request.leaving():
        if name not in site.gone and name in answering and moving:
            say(f"Keep {name} running until `vicinal status` no longer lists it. Then run this again.")
        elif name in site.gone and name in answering:
            say(await asyncio.to_thread(advice_on, site, name))
        elif name in site.gone:
            say(f"{name} is no longer needed. Revoke its credentials, and do not start it again.")


def _say_what_is_left(membership: Membership, request: Request, answering: list[str], say: Say) -> None:
    """Raises if the moves wait for a node that was to leave, and is down."""
    pool, absent = membership.pool, awaited(membership, answering)
    down = {node for cell in pool.moves for node in membership.donors(cell)}.difference(answering)
    unaided = (cell for cell in pool.moves if pool.leaver(cell) not in answering)
    needed = {node for cell in unaided for node in membership.donors(cell)}
    advice = (
        f"{' or '.join(sorted(down))} may have the only copy of some data. Start it, or if its disk is gone "
        f"for good, run {command_to_give_up(membership, down)}"
    )
    if not absent and down.intersection(needed, request.leaving()):
        raise Unavailable(f"cell {some(pool.moving())} cannot finish moving, as {advice}")
    say(f"Cells that are still moving: {some(pool.moving())}. The nodes finish that; see `vicinal status`.")
    if absent:
        say(f"They wait for {', '.join(absent)} to run.")
    if down:
        say(f"If `vicinal status` says that a cell cannot catch up, {advice}.")


def awaited(membership: Membership, answering: Collection[str]) -> list[str]:
    """The nodes that do not answer, and without which the moves cannot begin."""
    needed, quorums = set[str](), membership.quorums()
    for cell in membership.pool.moving():
        needed.update(membership.target(cell))
        quorums.append(Quorum.of_majority(membership.replicas[cell]))
    needed.update(*(quorum.nodes for quorum in quorums if not quorum.is_met_by(answering)))
    return sorted(needed.difference(answering))
