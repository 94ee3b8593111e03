"""Adds and retires hubs. Nodes know a hub only by its credentials, so neither is a change to the chain."""

from collections.abc import Sequence

import msgspec

from vicinal.admin import credentials
from vicinal.admin.exchange import Say
from vicinal.admin.nodes import local_ports
from vicinal.client import Client
from vicinal.client.survey import survey
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.sensors.groups import is_group
from vicinal.schema.upstream import HubStatus
from vicinal.site import paths
from vicinal.site.auth.credentials import require_authority, revoke, rotate
from vicinal.site.auth.grants import Role, read_signed
from vicinal.site.provisioning import port_allocation
from vicinal.site.provisioning.bundle import holders
from vicinal.site.provisioning.enrolment import remove_from_settings
from vicinal.site.provisioning.hubs import check_hubs
from vicinal.site.settings import Hub, append_nodes
from vicinal.site.site import Site


def change(site: Site, add: Sequence[str], retire: Sequence[str], dry_run: bool, say: Say) -> None:
    """`add` are HOST:PORT. It may be stopped at any point, and run again."""
    require_authority(site)
    if not dry_run:
        credentials.fetch(site.path)
    old, signed = site.settings.hubs, read_signed(site.path).merged
    ever = {grant.name for grant in signed.held + signed.ended if grant.role is Role.HUB}
    if unknown := set(retire) - ever - {hub.name for hub in old}:
        raise InputError(f"{site.path} has no hub {min(unknown)!r}")
    kept = [hub for hub in old if hub.name not in retire]
    new = _placed(site, kept, add, ever | {hub.name for hub in old})
    if not (kept or new) and any(map(is_group, site.newest.sensors.gateway_ids)):
        raise InputError("that would leave no hub for the sensors that have no gateway; add one too")
    site.settings = msgspec.structs.replace(site.settings, hubs=kept + new)
    check_hubs(site.settings, site.newest.sensors.gateway_ids, site.level)
    for hub in new:
        say(f"Hub added: {hub.name}, which other hubs reach on port {hub.link_port}")
    for name in retire:
        say(f"Hub retired: {name}")
    if dry_run:
        return
    for name in ever.intersection(retire):
        revoke(site, Role.HUB, name)
    remove_from_settings(site.path / paths.SETTINGS, Hub.ROLE, set(retire))
    append_nodes(site.path, new)
    for hub in site.settings.hubs:
        if hub.name not in ever:
            rotate(site, Role.HUB, hub.name, 0)
    if absent := credentials.send(site.path).absent:
        say(f"There is no answer from {' or '.join(absent)}, which will hear of it from a peer.")
    if names := sorted(holders(site, Role.HUB)):
        say(f"Give {', '.join(names)} a new bundle, and restart them one by one. See `vicinal bundle --hub`.")


def _placed(site: Site, kept: list[Hub], addresses: Sequence[str], taken: set[str]) -> list[Hub]:
    known = {(hub.host, hub.port) for hub in kept}
    unknown = [each for each in addresses if port_allocation.parse_address(each) not in known]
    others = [*site.settings.nodes, *kept]
    return port_allocation.name_hubs(unknown, others, taken, local_ports(site)) if unknown else []


def statuses(site: Site) -> list[HubStatus]:
    """As `vicinal status` gives them. None, if the site has no hubs."""
    if not holders(site, Role.HUB):
        return []
    with Client.for_site(site.path) as client:
        found = survey(client.transport, [node.name for node in site.settings.nodes])
    if not any(node.status for node in found.nodes):
        raise Unavailable("no node answers; see `vicinal status`")
    return found.hubs
