"""Finds the gateways that would have no way left to the site, once a retired node is switched off."""

import operator
from collections.abc import Collection
from itertools import accumulate

from msgspec.structs import replace

from vicinal.client import Client
from vicinal.client.survey import survey
from vicinal.core.errors import VicinalError
from vicinal.core.sensors.groups import is_group
from vicinal.site.cells import gateway_replicas
from vicinal.site.site import Site

NAMES_MAX = 10


def advice_on(site: Site, node: str) -> str:
    """Says whether a node that has handed over its history can be switched off."""
    done = f"{node} can now be switched off, and its credentials revoked."
    return f"{warning} But for them, {done}" if (warning := warning_of(site, {node})) else done


def warning_of(site: Site, leaving: set[str]) -> str:
    """Names the gateways that these nodes would leave behind, if there are any."""
    stragglers = _once_reliant_on(site, leaving)
    if stragglers and (silent := _silent(site)) is not None:
        stragglers &= silent
    if not stragglers:
        return ""
    more = f" and {len(stragglers) - NAMES_MAX} more" if len(stragglers) > NAMES_MAX else ""
    return (
        "These gateways may be out of touch, and know of no node that would be left: "
        f"{', '.join(sorted(stragglers)[:NAMES_MAX])}{more}. Keep {' and '.join(sorted(leaving))} running "
        "until `vicinal status` lists none of them as silent, or renew their bundles."
    )


def _once_reliant_on(site: Site, leaving: set[str]) -> set[str]:
    """The gateways that were at some time sent only to these nodes, and to others that are gone."""
    gone, found = site.gone | leaving, set[str]()

    def strands(nodes: Collection[str]) -> bool:
        return gone.issuperset(nodes) and not leaving.isdisjoint(nodes)

    for plan in site.plans:
        last = site.configurations[site.last_of(plan).listed_in - 1]
        first = {cell.id: cell.replicas for cell in plan.signed_cells}
        moves = (each.reassigned for each in site.configurations[plan.number : site.last_of(plan).number])
        for seats in accumulate(filter(None, moves), operator.or_, initial=first):
            if any(strands(seats[cell]) for cell in first):
                city, cells = last.sensors.whole(), [replace(c, replicas=seats[c.id]) for c in last.cells]
                links = zip(city.gateway_ids, gateway_replicas(city, cells), strict=True)
                found.update(gateway for gateway, nodes in links if strands(nodes))
    return {name for name in found if not is_group(name)}  # Hubs know every node.


def _silent(site: Site) -> set[str] | None:
    """None if the nodes cannot say."""
    try:
        with Client.for_site(site.path) as client:
            found = survey(client.transport, list(client.transport.names.values()))
    except (VicinalError, OSError):
        return None
    statuses = [each.status for each in found.nodes if each.status]
    told = {cell for each in statuses if each.silent_gateways is not None for cell in each.current_cells}
    if not told.issuperset(cell.id for cell in site.newest.cells):
        return None
    return {gateway.gateway for each in statuses for gateway in each.silent_gateways or ()}
