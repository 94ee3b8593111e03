"""What a new plan changes, and the files in the operator's folder that follow from it."""

from collections.abc import Collection, Sequence

import msgspec

from vicinal.core.city import City
from vicinal.core.errors import InputError
from vicinal.site import paths, port_allocation
from vicinal.site.auth.credentials import editing, rotate
from vicinal.site.auth.tokens import Role, write_grants
from vicinal.site.cells import REPLICAS, gateway_replicas
from vicinal.site.files import SECRET, write_atomic
from vicinal.site.gateway_file import GatewayFile, links_to
from vicinal.site.plan import Cell
from vicinal.site.settings import Node, append_nodes, is_loopback, read_settings
from vicinal.site.site import Site, is_local, new_gateway

NAMED_MAX = 5


def chosen_nodes(site: Site, add: Sequence[str], retire: Sequence[str]) -> list[Node]:
    """The next plan's nodes. An address that the site already has means that node."""
    known = {(node.host, node.port): node for node in site.settings.nodes}
    places = {address: port_allocation.parse_address(address) for address in add}
    unknown = [address for address, place in places.items() if place not in known]
    if is_local(site.settings.nodes) and not all(is_loopback(places[address][0]) for address in unknown):
        raise InputError("this site is on loopback, where a node on another machine could not reach it")
    added = [known[place] for place in places.values() if place in known]
    added += port_allocation.name_nodes(unknown, site.settings.nodes)
    retired = [site.node(name) for name in retire]
    nodes = [node for node in dict.fromkeys([*_placed_on(site), *added]) if node not in retired]
    if retired and len(nodes) < REPLICAS:
        raise InputError(f"that would leave {len(nodes)} nodes, and a cell needs {REPLICAS}; add others too")
    return nodes


def describe(site: Site, city: City, nodes: Sequence[Node], cells: Sequence[Cell]) -> list[str]:
    """A line for each kind of difference from the newest plan. None if there is nothing to apply."""
    plan = site.plans[-1]
    old, new = _sensors(plan.city), _sensors(city)
    altered = [name for name, row in new.items() if old.get(name, row) != row]
    found: dict[str, Collection[str]] = {}
    for what, before, after in [
        ("Sensors", old, new),
        ("Gateways", plan.city.gateway_ids, city.gateway_ids),
        ("Districts", plan.city.district_ids, city.district_ids),
        ("Nodes", [node.name for node in _placed_on(site)], [node.name for node in nodes]),
    ]:
        found[f"{what} added"], found[f"{what} retired"] = set(after) - set(before), set(before) - set(after)
    for at, what in enumerate(["on another gateway", "in another district", "of another kind", "moved"]):
        found[f"Sensors {what}"] = [name for name in altered if old[name][at] != new[name][at]]
    lines = [f"{what}: {len(names):,} ({some(names)})" for what, names in found.items() if names]
    if lines or _placement(cells) != _placement(plan.cells):
        lines.append(f"Cells: {len(cells):,}, on {', '.join(sorted({n for c in cells for n in c.replicas}))}")
    return lines


def some(names: Collection[str]) -> str:
    shown = [name if name.isprintable() else repr(name) for name in sorted(names)[:NAMED_MAX]]
    return ", ".join(shown) + (", ..." if len(names) > NAMED_MAX else "")


def admit_nodes(site: Site, nodes: Sequence[Node]) -> list[str]:
    """Gives new nodes their place in the settings, and credentials. Returns their names."""
    new = [node for node in nodes if node not in site.settings.nodes]
    site.settings = msgspec.structs.replace(site.settings, nodes=[*site.settings.nodes, *new])
    _list_nodes(site)
    joining = [node.name for node in nodes if node not in _placed_on(site)]
    for name in joining:
        if not paths.node_token(site.path, name).exists():
            rotate(site, Role.NODE, name, 0)
    return joining


def follow_plan(site: Site) -> list[str]:
    """Brings the gateways' files up to the newest plan. Returns the gateways that got their first."""
    _list_nodes(site)
    plan, settings = site.plans[-1], site.settings
    if plan.number == 1:
        return []
    city, new, taken = plan.city, [], set()
    for gateway, replicas in enumerate(gateway_replicas(city, plan.cells)):
        roster = city.roster(gateway)
        path = paths.gateway_file(site.path, roster.gateway)
        if not path.exists():
            new.append((roster, replicas))
            continue
        file, links = GatewayFile.load(site.path, roster.gateway, settings), links_to(replicas, settings)
        taken.add(file.udp_port)
        if (file.roster, set(file.links)) != (roster, set(links)):
            file = file.assigned(plan.number, plan.proof, plan.first_window, roster, links)
            write_atomic(path, file.encode(), SECRET)
    if new:
        ca_pem = (site.path / paths.AUTHORITY).read_text(encoding="latin-1")
        udp_ports = port_allocation.radio_ports(len(new), is_local(settings.nodes), taken)
        made = [
            new_gateway(plan, *each, port, settings, ca_pem)
            for each, port in zip(new, udp_ports, strict=True)
        ]
        with editing(site) as grants:
            write_grants(site.path, grants + [grant for _, grant in made])
        for file, grant in made:
            write_atomic(paths.gateway_file(site.path, grant.name), file.encode(), SECRET)
    return [roster.gateway for roster, _ in new]


def _list_nodes(site: Site) -> None:
    listed = {node.name for node in read_settings(site.path).nodes}
    if missing := [node for node in site.settings.nodes if node.name not in listed]:
        append_nodes(site.path, missing)


def _placed_on(site: Site) -> list[Node]:
    return [site.node(node.name) for node in site.plans[-1].nodes or site.settings.nodes]


def _placement(cells: Sequence[Cell]) -> list[tuple[tuple[str, ...], tuple[str, ...]]]:
    return [(cell.districts, cell.replicas) for cell in cells]


def _sensors(city: City) -> dict[str, tuple[str, str, int, tuple[float, float]]]:
    gateways = map(city.gateway_ids.__getitem__, city.gateway.tolist())
    districts = map(city.district_ids.__getitem__, city.district.tolist())
    places = zip(city.lat.tolist(), city.lon.tolist(), strict=True)
    return dict(
        zip(city.sensor_ids, zip(gateways, districts, city.kind.tolist(), places, strict=True), strict=True)
    )
