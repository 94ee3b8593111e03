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
from vicinal.core.timing import DAY_S
from vicinal.schema.upstream import HubStatus
from vicinal.site import paths
from vicinal.site.auth.credentials import require_authority, revoke, rotate
from vicinal.site.auth.grants import Role, read_signed
from vicinal.site.provisioning import port_allocation
from vicinal.site.provisioning.bundle import holders
from vicinal.site.provisioning.enrolment import remove_from_settings
from vicinal.site.provisioning.hubs import check_hubs, has_hubs, require_all_listed
from vicinal.site.settings import Hub, append_nodes
from vicinal.site.site import Site

OVERLAP_S = 7 * DAY_S
"""A hub whose file is missing here may be running on credentials from another copy of the folder."""


def change(site: Site, add: Sequence[str], retire: Sequence[str], dry_run: bool, say: Say) -> None:
    """`add` are HOST:PORT. It may be stopped at any point, and run again."""
    require_authority(site)
    if not dry_run:
        credentials.fetch(site.path)
    old, signed = site.settings.hubs, read_signed(site.path).merged
    ever = {grant.name for grant in signed.held + signed.ended if grant.role is Role.HUB}
    if unknown := set(retire) - ever - {hub.name for hub in old}:
        raise InputError(f"{site.path} has no hub {min(unknown)!r}")
    if add:
        require_all_listed(site.path, site.settings, but=retire)
    kept = [hub for hub in old if hub.name not in retire]
    new = _placed(site, kept, add, ever | {hub.name for hub in old})
    if not (kept or new or holders(site, Role.HUB).difference(retire)) and any(
        map(is_group, site.newest.sensors.gateway_ids)
    ):
        raise InputError("that would leave no hub for the sensors that have no gateway; add one too")
    site.settings = msgspec.structs.replace(site.settings, hubs=kept + new)
    check_hubs(
        bool(kept or new) or has_hubs(site.path, site.settings), site.newest.sensors.gateway_ids, site.level
    )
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
    _issue_lacking(site, add, ever)
    if absent := credentials.send(site.path).absent:
        say(f"There is no answer from {' or '.join(absent)}, which will hear of it from a peer.")
    if names := ", ".join(sorted(holders(site, Role.HUB))):
        say(f"Give {names} a new bundle, which a running hub takes up by itself. See `vicinal bundle --hub`.")


def _issue_lacking(site: Site, add: Sequence[str], ever: set[str]) -> None:
    """A hub's file is written last, so one that lacks it was being added when a command stopped."""
    added, admitted = set(map(port_allocation.parse_address, add)), holders(site, Role.HUB)
    for hub in site.settings.hubs:
        lacks_file = (hub.host, hub.port) in added and not paths.hub_file(site.path, hub.name).exists()
        if hub.name not in ever or (lacks_file and hub.name in admitted):
            rotate(site, Role.HUB, hub.name, OVERLAP_S)


def _placed(site: Site, kept: list[Hub], addresses: Sequence[str], taken: set[str]) -> list[Hub]:
    known = {(hub.host, hub.port) for hub in kept}
    unknown = [each for each in addresses if port_allocation.parse_address(each) not in known]
    others = [*site.settings.nodes, *kept]
    return port_allocation.name_hubs(unknown, others, taken, local_ports(site, unknown)) if unknown else []


def statuses(site: Site) -> list[HubStatus]:
    """As `vicinal status` gives them. None, if the site has no hubs."""
    if not holders(site, Role.HUB):
        return []
    with Client.for_site(site.path) as client:
        found = survey(client.transport, [node.name for node in site.settings.nodes])
    if not any(node.status for node in found.nodes):
        raise Unavailable("no node answers; see `vicinal status`")
    return found.hubs
