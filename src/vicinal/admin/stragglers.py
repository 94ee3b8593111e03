"""Finds the gateways that would have no way left to the site, once a retired node is switched off."""

from msgspec.structs import replace

from vicinal.client import Client
from vicinal.client.survey import survey
from vicinal.core.errors import VicinalError
from vicinal.site.cells import gateway_replicas
from vicinal.site.site import Site

NAMES_MAX = 10


def advice_on(site: Site, node: str) -> str:
    """Says whether a node that has handed over its history can be switched off."""
    stragglers = _once_reliant_on(site, node)
    if stragglers and (silent := _silent(site)) is not None:
        stragglers &= silent
    done = f"{node} can now be switched off, and its credentials revoked."
    if not stragglers:
        return done
    more = f" and {len(stragglers) - NAMES_MAX} more" if len(stragglers) > NAMES_MAX else ""
    return (
        "These gateways may be out of touch, and know of no node that would be left: "
        f"{', '.join(sorted(stragglers)[:NAMES_MAX])}{more}. Keep {node} running until `vicinal status` "
        f"lists none of them as silent, or renew their bundles. But for them, {done}"
    )


def _once_reliant_on(site: Site, node: str) -> set[str]:
    """The gateways that a plan first sent only to this node and to others that are gone."""
    gone, found = site.gone | {node}, set[str]()
    for plan in site.plans:
        first = {cell.id: cell.replicas for cell in plan.signed_cells}
        if any(node in replicas and gone.issuperset(replicas) for replicas in first.values()):
            last = site.configurations[site.last_of(plan).listed_in - 1]
            city, cells = (
                last.sensors.whole(),
                [replace(cell, replicas=first[cell.id]) for cell in last.cells],
            )
            for gateway, nodes in zip(city.gateway_ids, gateway_replicas(city, cells), strict=True):
                if node in nodes and gone.issuperset(nodes):
                    found.add(gateway)
    return found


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
