"""The way out when nodes are gone for good, and have taken a cell's or the registrars' quorum with them.

One edit retires them, and gives each cell that has a single replica left two heirs under a new epoch. The
lost nodes may have published more than the survivor has. So gateways send their reports again, and all the
cell's earlier windows get versions far above any that they can have reached. See `vicinal.results.versions`.

If too few registrars are left to carry it out, the operator decides the edit alone. See `imposing`.
"""

import time
from collections.abc import Collection, Sequence
from dataclasses import dataclass
from statistics import median_high

import msgspec

from vicinal.admin import moves
from vicinal.admin.client import PATIENT_CONNECT_S, AdminClient, run_locked
from vicinal.admin.dating import empty_edit
from vicinal.admin.differences import some
from vicinal.admin.exchange import Say, ask_news, catch_up, peek, propose, title
from vicinal.admin.imposing import accepted, impose, lacks_quorum, require_all_others
from vicinal.admin.nodes import chosen_nodes, with_lost, without_dead
from vicinal.admin.request import Request
from vicinal.core import levels
from vicinal.core.errors import InputError, Unavailable
from vicinal.node.messages.cluster import News
from vicinal.replication.reconfiguration.messages import AskAcceptor
from vicinal.site import rebuilding
from vicinal.site.floors import SERIAL_MAX, next_floor
from vicinal.site.placement import check_zones
from vicinal.site.plan import (
    Contents,
    Header,
    pack_configuration,
)
from vicinal.site.pool import Rebuild
from vicinal.site.provisioning import enrolment
from vicinal.site.settings import Node
from vicinal.site.site import Site

MARGIN_S = 10.0
"""For the clocks of the lost nodes."""


@dataclass(frozen=True)
class Loss:
    nodes: tuple[str, ...]
    added: tuple[str, ...] = ()
    """HOST:PORT of the nodes that take their places."""
    dry_run: bool = False


def rebuild(site: Site, loss: Loss, say: Say) -> None:
    run_locked(site, lambda client: _rebuild(client, loss, say), PATIENT_CONNECT_S)


async def _rebuild(client: AdminClient, loss: Loss, say: Say) -> None:
    site, request = client.site, Request(lost=loss.nodes, add_nodes=loss.added)
    running = await peek(client) if loss.dry_run else list(await catch_up(client, say))
    _check(site, loss, running)
    if lacks_quorum(site, loss.nodes) and not loss.dry_run and (pending := await accepted(client, running)):
        await impose(client, pending, running)
        _check(site, loss, running)
    if site.membership.needed().isdisjoint(loss.nodes) or _is_under_way(site, loss):
        say(f"Nothing to change: {' and '.join(loss.nodes)} had been given up already.")
    else:
        nodes, news = chosen_nodes(site, request), await ask_news(client, running)
        header = _header(site, loss, nodes, news)
        _describe(site, header, say)
        if loss.dry_run:
            return
        added = enrolment.admit_nodes(site, nodes)
        await client.send_credentials(running)
        await _decide(client, loss, header, running, say)
        say(f"{title(site.configurations[header.number - 1])} is made.")
        for name in added:
            say(f"Make the files of node {name} with: vicinal bundle SITE --node {name} --out DIR")
    if not loss.dry_run:
        await moves.follow(client, Request(), say)
        say(f"Never start {' or '.join(loss.nodes)} again.")


def _check(site: Site, loss: Loss, running: Sequence[str]) -> None:
    levels.require(site.level, 2, "rebuilding a cell")
    if answering := [name for name in loss.nodes if site.node(name).name in running]:
        raise InputError(f"{answering[0]} answers, so it is not lost; nothing has changed")
    if lacks_quorum(site, loss.nodes):
        require_all_others(site, loss.nodes, running)


def _is_under_way(site: Site, loss: Loss) -> bool:
    """Whether the lost nodes are given up, and ordinary moves will take the seats that they still have."""
    membership = site.membership
    counted_on = set(membership.nodes).union(*(quorum.nodes for quorum in membership.quorums()))
    targeted = any(node in membership.target(cell) for cell in membership.replicas for node in loss.nodes)
    wanted = with_lost(rebuilding.rebuilt(membership, loss.nodes), loss.nodes, site.level)
    return counted_on.isdisjoint(loss.nodes) and not targeted and wanted == membership


def _header(site: Site, loss: Loss, nodes: list[Node], news: dict[str, News]) -> Header:
    old, added = site.membership, [node.name for node in nodes if node.name not in site.membership.nodes]
    new = rebuilding.rebuilt(rebuilding.succeeded(old, loss.nodes, added, news), loss.nodes)
    new = without_dead(new.with_pool(registrars=old.registrars), frozenset(loss.nodes), set(news))
    new = with_lost(new, loss.nodes, site.level)
    if not new.changes_since(old):  # A cell that has stopped cannot wait for a third zone.
        check_zones(new.pool.without_spares(new.nodes), new.pool.zones)
    now_s = _present_s(news.values())
    if cells := new.changes_since(old):
        if (serial := next_floor(site, cells)) > SERIAL_MAX:
            raise InputError("this site's versions cannot be raised any further; restore it from a backup")
        new = new.with_pool(rebuilds=(*old.pool.rebuilds, Rebuild(tuple(cells), now_s + MARGIN_S, serial)))
    return msgspec.structs.replace(
        empty_edit(site, now_s), nodes=tuple(nodes), reassigned=cells, pool=new.pool
    )


def _present_s(news: Collection[News]) -> float:
    """The site's time. If no node has one, a time that no single wrong clock can make too early."""
    if agreed := [each.now_s for each in news if each.now_s]:
        return max(agreed)
    last_s = max((each.timeline.end_s or 0 for each in news), default=0)
    clocks = [time.time(), *(each.wall_s for each in news), *(e.gateways[0] for e in news if e.gateways)]
    if not (possible := [at_s for at_s in clocks if at_s >= last_s]):
        raise Unavailable("the clocks here and on the nodes are behind the site's last run; set them first")
    return median_high(possible)


def _describe(site: Site, header: Header, say: Say) -> None:
    assert header.pool
    for cell, replicas in header.reassigned.items():
        heirs = header.pool.moves[cell].heirs
        (survivor,) = set(replicas).difference(heirs)
        districts = some(site.cell(cell).districts)
        say(f"Cell {cell} ({districts}) is rebuilt from {survivor}, on {' and '.join(heirs)}.")
    if others := header.pool.targets.keys() - header.reassigned.keys():
        say(f"Cells that keep two replicas, and lose nothing: {some(others)}.")
    if header.reassigned:
        say(
            "Readings and alerts that only the lost nodes had may be gone. Gateways send again what they "
            "still have, which is up to 6 hours of reports. So that no version goes back, those of all "
            f"earlier results rise by {header.pool.rebuilds[-1].serial:,}."
        )


async def _decide(client: AdminClient, loss: Loss, header: Header, running: list[str], say: Say) -> None:
    async def packed() -> bytes:
        return pack_configuration(header, Contents(), client.authority.sign)

    if lacks_quorum(client.site, loss.nodes):
        await impose(client, await packed(), running)
    else:
        await propose(client, packed, await client.call_all(AskAcceptor(False), running), say)
