"""Brings the nodes' and gateways' files in the operator's folder up to a change."""

import re
import time
import tomllib
from collections.abc import Sequence
from itertools import islice
from pathlib import Path

import msgspec

from vicinal.core.sensors.groups import pole_gateways
from vicinal.site import paths
from vicinal.site.auth.credentials import editing, rotate
from vicinal.site.auth.grants import Role, read_signed, write_grants
from vicinal.site.files import SECRET, write_atomic
from vicinal.site.gateway_file import GatewayFile, links_to
from vicinal.site.provisioning import last_update, port_allocation
from vicinal.site.provisioning.bundle import holders
from vicinal.site.provisioning.create import new_gateway
from vicinal.site.rosters import ListedGateways
from vicinal.site.settings import Node, append_nodes, read_settings
from vicinal.site.site import Site


def admit_nodes(site: Site, nodes: Sequence[Node]) -> list[str]:
    """Gives new nodes their place in the settings, and credentials. Returns their names."""
    new = [node for node in nodes if node not in site.settings.nodes]
    site.settings = msgspec.structs.replace(site.settings, nodes=[*site.settings.nodes, *new])
    joining = [node.name for node in nodes if node not in site.placed_on()]
    site.gone.difference_update(joining)
    _list_nodes(site)
    for name in joining:
        if not paths.node_token(site.path, name).exists():
            rotate(site, Role.NODE, name, 0)
    return joining


def update_gateways(site: Site) -> list[str]:
    """Brings the gateways' files up to the newest configuration. Returns those that got their first."""
    _list_nodes(site)
    newest, settings = site.listing, site.settings
    if site.newest.number == 1:
        return []
    new, basis = [], last_update.basis(site, time.time())
    outdated = pole_gateways(last_update.maybe_outdated(site, basis))
    limits = site.shared.kinds, site.shared.lateness_days
    for roster, own, _ in filter(None, map(ListedGateways(newest).get, outdated)):
        replicas = site.links_for(roster.gateway, own, time.time())
        path = paths.gateway_file(site.path, roster.gateway)
        if not path.exists():
            new.append((roster, replicas))
            continue
        stored, links = GatewayFile.read(site.path, roster.gateway), links_to(replicas, settings)
        file = stored
        if (file.roster, {link.name for link in file.links}) != (roster, set(replicas)):
            file = file.assigned(
                site.last_to_concern(site.membership.live), newest.first_window, roster, links
            )
        if (file := file.with_limits(*limits)) != stored:
            write_atomic(path, file.encode(), SECRET)
    _update_retired(site)
    if new:
        ca_pem = (site.path / paths.AUTHORITY).read_text(encoding="latin-1")
        others = set(pole_gateways(newest.sensors.gateway_ids)).difference(
            roster.gateway for roster, _ in new
        )
        taken = [
            GatewayFile.read(site.path, name).udp_port for name in islice(others, len(port_allocation.PORTS))
        ]
        udp_ports = port_allocation.radio_ports(len(new), [*settings.nodes, *settings.hubs], taken)
        made = [
            new_gateway(newest, *each, port, settings, ca_pem)
            for each, port in zip(new, udp_ports, strict=True)
        ]
        with editing(site) as grants:
            ended = {each.name for each in read_signed(site.path).merged.ended if each.role is Role.GATEWAY}
            revoked = ended - holders(site, Role.GATEWAY)
            write_grants(site.path, grants + [grant for _, grant in made if grant.name not in revoked])
        before = site.due(newest.first_window - 1)
        for file, grant in made:
            newcomers = tuple(
                name for name in dict.fromkeys(file.roster.sensors) if not before.districts_of(name)
            )
            file = msgspec.structs.replace(
                file.with_limits(*limits), added_window=newest.first_window, newcomers=newcomers
            )
            write_atomic(paths.gateway_file(site.path, grant.name), file.encode(), SECRET)
    last_update.note_update(site, basis)
    return (
        sorted(holders(site, Role.GATEWAY).intersection(roster.gateway for roster, _ in new)) if new else []
    )


def _update_retired(site: Site) -> None:
    """A gateway that has lost its sensors may still have a backlog. Any node passes that on to its cells."""
    newest = site.listing
    holding = {name for cell in newest.cells for name in cell.replicas}
    for name in holders(site, Role.GATEWAY).difference(newest.sensors.gateway_ids):
        if not (path := paths.gateway_file(site.path, name)).exists():
            continue
        file = GatewayFile.read(site.path, name)
        if not holding.issuperset(link.name for link in file.links):
            links = links_to(site.links_for(name, newest.cells[0].replicas, time.time()), site.settings)
            file = file.assigned(
                site.last_to_concern(site.membership.live), newest.first_window, file.roster, links
            )
            write_atomic(path, file.encode(), SECRET)


def _list_nodes(site: Site) -> None:
    """Brings the nodes in `site.toml` up to date, since readers and `vicinal status` go by them."""
    listed = {node.name for node in read_settings(site.path).nodes}
    if missing := [node for node in site.settings.nodes if node.name not in listed | site.gone]:
        append_nodes(site.path, missing)
    if listed & site.gone:
        remove_from_settings(site.path / paths.SETTINGS, Node.ROLE, site.gone)


def remove_from_settings(path: Path, role: str, names: set[str]) -> None:
    """Takes nodes or hubs out of `site.toml`, and keeps the rest of the file as the operator wrote it."""

    def unless_named(table: re.Match[str]) -> str:
        return "" if tomllib.loads(table[0])[f"{role}s"][0]["name"] in names else table[0]

    tables = re.compile(rf"^\[\[{role}s\]\].*?(?=^\[|\Z)", re.MULTILINE | re.DOTALL)
    write_atomic(path, tables.sub(unless_named, path.read_text("utf-8-sig")).encode())
