"""Works out what a change does to the nodes: who joins and leaves, and which replicas are to move."""

from collections import Counter
from collections.abc import Collection, Sequence
from dataclasses import replace

import msgspec

from vicinal.admin import differences
from vicinal.admin.request import Request
from vicinal.core import levels
from vicinal.core.errors import InputError
from vicinal.core.quorums import Quorum
from vicinal.site import paths, rebalancing, rebuilding
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.membership import Membership
from vicinal.site.placement import REPLICAS, check_zones, is_spread, zones_for
from vicinal.site.plan import Cell
from vicinal.site.pool import Pool
from vicinal.site.provisioning import port_allocation
from vicinal.site.provisioning.port_allocation import is_local
from vicinal.site.settings import Node, is_loopback
from vicinal.site.site import Site


def local_ports(site: Site, addresses: Collection[str]) -> set[int]:
    """The ports that gateways' HTTP inputs and hubs have on the machines of these new addresses."""
    places = {port_allocation.parse_address(each) for each in addresses}
    hosts = {host.lower() for host, _ in places}
    # A hub at one of the very addresses is being replaced, and leaves its ports to the new one.
    hubs = [
        hub
        for hub in site.settings.hubs
        if is_loopback(hub.host) or (hub.host.lower() in hosts and (hub.host, hub.port) not in places)
    ]
    names = site.newest.sensors.gateway_ids if is_local(site.settings.nodes) else ()
    return {
        GatewayFile.read(site.path, name).udp_port
        for name in names
        if paths.gateway_file(site.path, name).exists()
    }.union(*((hub.port, hub.link_port) for hub in hubs))


def chosen_nodes(site: Site, request: Request) -> list[Node]:
    """The nodes after the change. An address that the site already has means that node."""
    add, retire = request.add_nodes + request.add_spares, request.retire_nodes + request.lost
    known = {(node.host, node.port): node for node in site.settings.nodes}
    places = {address: port_allocation.parse_address(address) for address in add}
    unknown = [address for address, place in places.items() if place not in known]
    if is_local(site.settings.nodes) and not all(is_loopback(places[address][0]) for address in unknown):
        raise InputError("this site is on loopback, where a node on another machine could not reach it")
    added = [known[place] for place in places.values() if place in known]
    added += port_allocation.name_nodes(
        unknown, site.settings.nodes, local_ports(site, unknown) if unknown else ()
    )
    retired = [site.node(name) for name in retire]
    nodes = [node for node in dict.fromkeys([*site.placed_on(), *added]) if node not in retired]
    if retired and len(nodes) < REPLICAS:
        raise InputError(
            f"that would leave {len(nodes)} nodes, and a cell needs {REPLICAS}; add others too (--add-node)"
        )
    return nodes


def chosen_pool(site: Site, request: Request, nodes: list[Node]) -> Pool:
    """The pool after the change. A retired node keeps its zone, as it may still hold history."""
    old, names = site.newest.pool, [node.name for node in nodes]
    added = _names_at(request.add_nodes + request.add_spares, nodes)
    zones = old.zones
    if request.zones:
        levels.require(site.level, 2, "giving nodes zones")
        zones = zones | zones_for(
            added if zones and len(request.zones) == len(added) else names, request.zones
        )
    if zones and (lacking := [name for name in names if name not in zones]):
        known = ", ".join(sorted(set(zones.values())))
        raise InputError(
            f"this site has the zones {known}; give one for {' and '.join(lacking)} with --zones"
        )
    if request.add_spares or request.replace_after_s or request.lost:
        levels.require(site.level, 2, "replacing nodes")
    pool = msgspec.structs.replace(
        old,
        zones=zones,
        spares=_chosen_spares(site, request, nodes, zones),
        replace_after_s=request.replace_after_s or old.replace_after_s,
        lost=tuple(name for name in old.lost if name not in names),
    )
    if pool.spares and len(pool.without_spares(names)) < REPLICAS:
        raise InputError(f"{REPLICAS} nodes must hold cells beside the spares; add others with --add-node")
    holders = old.without_spares(site.membership.nodes)
    if {zones.get(name) for name in pool.without_spares(names)} != set(map(old.zones.get, holders)):
        check_zones(pool.without_spares(names), zones)
    return pool


def _chosen_spares(site: Site, request: Request, nodes: list[Node], zones: dict[str, str]) -> tuple[str, ...]:
    """A spare of its zone succeeds each node that is retired with cells, unless nodes are added too."""
    old, added = site.newest.pool, _names_at(request.add_nodes, nodes)
    wanted = {*old.spares, *_names_at(request.add_spares, nodes)}.difference(added)
    spares = [node.name for node in nodes if node.name in wanted]
    holders = {name for cell in site.membership.live for name in site.membership.target(cell)}
    if busy := holders.intersection(spares):
        raise InputError(f"{min(busy)} holds cells; retire it first, and then add it as a spare")
    for leaver in sorted(holders.intersection(request.leaving())) if not added else ():
        ready = (name for name in spares if name not in request.absent and name not in old.out)
        if heir := next((name for name in ready if zones.get(name) == zones.get(leaver)), None):
            spares.remove(heir)
    return old.spares if set(spares) == set(old.spares) else tuple(spares)


def _names_at(addresses: Sequence[str], nodes: list[Node]) -> list[str]:
    names = {(node.host, node.port): node.name for node in nodes}
    return [name for each in addresses if (name := names.get(port_allocation.parse_address(each)))]


def recut_because(site: Site, request: Request, holders: list[str], pool: Pool) -> str:
    """Why the change of nodes needs new cells, if it does. Moves cannot be scheduled, but a recut can."""
    scheduled = request.lead_s and request.absent.isdisjoint(site.holders(site.plans[-1].first_window))
    if site.level >= 2 and len(site.registrars) > 1 and not scheduled:
        return ""
    if holders != site.newest.pool.without_spares([node.name for node in site.placed_on()]):
        return "the nodes change"
    exposed = request.zones and is_spread(holders, pool.zones) and _exposed(site.newest.cells, pool)
    return "a cell has two replicas in one zone" if exposed else ""


def after_recut(site: Site, request: Request, nodes: list[Node], pool: Pool, cells: list[Cell]) -> Pool:
    """The pool, with the new plan's registrars. Old ones that hold cells are fenced, so they need no more."""
    old, live = site.membership, {cell.id: cell.replicas for cell in cells}
    new = Membership(tuple(node.name for node in nodes), {**old.replicas, **live}, tuple(live), pool)
    new = new.with_registrars(old.registrars, set(old.nodes) - request.absent)
    return new.pool if pool.registrars else new.with_pool(outgoing=pool.outgoing).pool


def after_edit(site: Site, request: Request, nodes: list[Node], pool: Pool) -> Pool:
    """The pool, with the targets that the registrars will then move the replicas to."""
    old = site.membership
    if site.level < 2 or not (request.leaving() or request.add_nodes or request.zones):
        return pool
    if running := set(request.lost) - request.absent:
        raise InputError(f"{min(running)} answers, so it is not lost; use --retire-node")
    cells = [cell for cell in rebuilding.beyond_healing(old, request.lost) if len(old.replicas[cell]) > 1]
    if request.lost and cells:
        raise InputError(
            f"that would leave under two whole copies of cell {differences.some(cells)}; if no other can be "
            f"started, run {rebuilding.command_to_give_up(old, request.lost)}"
        )
    new = replace(old, nodes=tuple(node.name for node in nodes), pool=pool)
    added, promoted = _names_at(request.add_nodes, nodes), set(old.pool.spares) - set(pool.spares)
    dead = request.absent.intersection(request.leaving())
    # A scheduled retirement is a recut. Giving it again must not move the history that it left in place.
    leaving = dead if request.lead_s and not request.hand_over else request.leaving()
    new = rebalancing.kept_on(new, set(added).difference(old.nodes))
    new = rebalancing.evacuated(new, leaving, {*added, *promoted} or set(new.nodes) - request.absent)
    new = rebalancing.shared_with(rebalancing.spread_over_zones(new) if request.zones else new, added)
    moves = {cell: move.without(request.lost) for cell, move in pool.moves.items()}
    new = without_dead(new.with_pool(moves=moves), dead, set(old.nodes) - request.absent)
    return with_lost(new, request.lost, site.level).pool


def with_lost(old: Membership, lost: Sequence[str], level: int) -> Membership:
    recorded = {*old.pool.lost, *lost}.intersection(old.pool.out if level >= 3 else ())
    return old.with_pool(lost=tuple(sorted(recorded)))


def without_dead(old: Membership, dead: frozenset[str], running: set[str]) -> Membership:
    """On the operator's word, these nodes are gone. A quorum that cannot be met without them is lowered."""
    if not (dead := dead & old.needed()):
        return old
    new = old.with_pool(out=tuple(sorted(dead.union(old.pool.out))), announced={})
    new = new.with_registrars(old.registrars, running)
    left = ((tuple(n for n in each.nodes if n not in dead), each.writers) for each in new.pool.outgoing)
    return new.with_pool(outgoing=tuple(Quorum(nodes, min(writers, len(nodes))) for nodes, writers in left))


def differences_of(old: Membership, pool: Pool) -> list[str]:
    before, new = old.pool, replace(old, pool=pool)
    seats = (
        (cell, *pair)
        for cell in old.replicas
        for pair in zip(old.target(cell), new.target(cell), strict=True)
    )
    found: differences.Found = {
        "Nodes that become spares": set(pool.spares) - set(before.spares),
        "Nodes that are no longer spares": set(before.spares) - set(pool.spares),
        "Nodes given a zone": [f"{n} in {z}" for n, z in pool.zones.items() if before.zones.get(n) != z],
        "Replicas that move": [f"{cell} from {a} to {b}" for cell, a, b in seats if a != b],
        "Nodes that nothing waits for any more": old.needed() - new.needed(),
        "Nodes that are given up": {
            *set(pool.out) - set(before.out),
            *set(pool.lost) - set(before.lost),
            *(_deciders(old) - _deciders(new)).intersection(pool.out),
            *(
                node
                for cell in before.moves
                for node in before.sources(cell)
                if node not in pool.sources(cell)
            ),
        },
    }
    delay = f"A spare replaces a node after {pool.replace_after_s:,} s of silence."
    return differences.lines_of(found) + ([delay] if pool.replace_after_s != before.replace_after_s else [])


def _deciders(membership: Membership) -> set[str]:
    return {node for quorum in membership.quorums() for node in quorum.nodes}


def _exposed(cells: Sequence[Cell], pool: Pool) -> list[str]:
    """The cells that the loss of one zone would stop."""
    return [cell.id for cell in cells if not is_spread(cell.replicas, pool.zones)]


def heirs(site: Site, retired: str) -> dict[str, tuple[str, ...]]:
    """The new replicas of those of a retired node's cells that cannot move: at level 1, that is all.

    A cell that it holds alone first gains two more, since an heir needs peers to fetch it from.
    """
    if site.node(retired) in site.placed_on():
        raise InputError(f"{retired} still gets cells; first run `vicinal apply --retire-node {retired}`")
    holders = site.newest.pool.without_spares([node.name for node in site.placed_on()])
    seats = Counter({name: len(site.cells_of(name)) for name in holders})
    found, zones = {}, site.newest.pool.zones
    for cell in site.cells_of(retired):
        if len(cell.replicas) == 1:
            peers = sorted(seats, key=seats.__getitem__)[: REPLICAS - 1]
            seats.update(peers)
            found[cell.id] = (retired, *peers)
        if len(cell.replicas) == 1 or site.level >= 2:
            continue
        taken = {zones.get(name) for name in cell.replicas if name != retired}
        free = (name for name in seats if name not in cell.replicas)
        heir = min(free, key=lambda name: (zones.get(name) in taken, seats[name]))
        seats[heir] += 1
        found[cell.id] = tuple(heir if name == retired else name for name in cell.replicas)
    return found
