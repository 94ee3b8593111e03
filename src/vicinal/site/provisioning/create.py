"""Makes a new site's folder."""

import secrets
import time
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from vicinal.core import levels
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds, KindSettings, Ranges
from vicinal.core.reports.report import (
    ALWAYS_FITTING,
    DATAGRAMS_LEVEL,
    PATIENCE_S_A_GATEWAY,
    check_gateway_size,
)
from vicinal.core.sensors import groups
from vicinal.core.sensors.city import City
from vicinal.core.sensors.fleet import check_fleet
from vicinal.core.sensors.groups import pole_gateways
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import Timing
from vicinal.site import gateway_file, paths
from vicinal.site.auth.bearer import sender_id
from vicinal.site.auth.grants import Grant, Role, write_grants
from vicinal.site.auth.tokens import new_token
from vicinal.site.boundaries import check_boundaries
from vicinal.site.cells import CELL_SENSORS, cut_cells, gateway_replicas
from vicinal.site.files import SECRET, new_folder, write_new
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.membership import Membership
from vicinal.site.placement import REPLICAS
from vicinal.site.places import check_sizes, located
from vicinal.site.plan import (
    Contents,
    Header,
    Plan,
    write_configuration,
)
from vicinal.site.pool import REPLACE_AFTER_S, Pool, new_pool
from vicinal.site.provisioning import last_update, port_allocation
from vicinal.site.provisioning.hubs import check_hubs, hub_secrets
from vicinal.site.settings import Settings, write_settings
from vicinal.site.site import Site


def create_site(
    path: Path | str,
    contents: City | Contents,
    nodes: Sequence[str] | None = None,
    *,
    sensors_max: int = CELL_SENSORS,
    timing: Timing | None = None,
    ranges: Ranges | None = None,
    kinds: dict[str, KindSettings] | None = None,
    simulated: bool = False,
    listening: bool = True,
    level: int = levels.NEWEST,
    zones: Sequence[str] = (),
    spares: int = 0,
    replace_after_s: int = REPLACE_AFTER_S,
    link_ports: Sequence[int] = (),
    gateway_ports: Sequence[int] = (),
    hubs: Sequence[str] = (),
) -> Site:
    """Writes the whole site or nothing. `nodes` are HOST:PORT, by default three on this machine.

    So are `hubs`. `zones` has one for each node. The last `spares` nodes get no cells. Gateways that are not
    `listening` for sensors, such as the bench's light ones, need no free ports.
    """
    from vicinal.site.auth.ca import Authority

    contents = Contents(contents) if isinstance(contents, City) else contents
    city = contents.city
    assert city is not None
    check_city(city, sensors_max)
    named = port_allocation.name_nodes(
        port_allocation.loopback_addresses(len(zones) or REPLICAS + spares) if nodes is None else nodes
    )
    named = port_allocation.with_link_ports(named, link_ports) if link_ports else named
    names = [node.name for node in named]
    pool = new_pool(names, zones, spares, replace_after_s)
    local = port_allocation.is_local(named)
    settings = Settings(
        named,
        timing=timing or Timing(),
        ranges=ranges or Ranges(),
        reader_tls=not local,
        public_reads=local,
        simulated=simulated,
        kinds=kinds or {},
        hubs=port_allocation.name_hubs(hubs, named),
    )
    check_hubs(bool(settings.hubs), city.gateway_ids, level)
    check_contents(contents, settings.kind_table)
    check_fleet(city, contents.calibrations or (), settings.timing, level)
    with new_folder(Path(path)) as draft:
        cells = cut_cells(city, pool.without_spares(names), 1, sensors_max, pool.zones)
        if contents.places:
            contents = replace(contents, places=(places := located(contents.places, city)))
            check_sizes(places, cells)
        replicas = {cell.id: cell.replicas for cell in cells}
        pool = Membership(tuple(names), replicas, tuple(replicas), pool).with_registrars((), names).pool
        header = Header(
            secrets.token_hex(8),
            settings.timing,
            1,
            0,
            cells,
            tuple(named),
            sensors_max,
            kinds=settings.kind_table if kinds else None,
            level=level,
            pool=None if pool == Pool() else pool,
        )
        for secret in (paths.NODES, paths.GATEWAYS, paths.READERS):
            (draft / secret).mkdir(0o700)
        issuer = Authority.create(draft, header.site)
        write_configuration(draft, header, contents, issuer.sign)
        token, grant = new_token(Role.READER, paths.DEFAULT_READER)
        write_new(paths.reader_file(draft, paths.DEFAULT_READER), f"{token}\n".encode(), SECRET)
        poles, servers = len(pole_gateways(city.gateway_ids)), [*named, *settings.hubs]
        if gateway_ports:
            ports = port_allocation.deal_radio_ports(poles, servers, gateway_ports)
        else:
            ports = port_allocation.radio_ports(poles, servers, listening=listening)
        grants = [grant]
        for node in named:
            pem, serial = issuer.issue(node)
            write_new(paths.node_key(draft, node.name), pem, SECRET)
            token, grant = new_token(Role.NODE, node.name)
            write_new(paths.node_token(draft, node.name), f"{token}\n".encode(), SECRET)
            grants += [grant, Grant(Role.NODE, node.name, serial)]
        for hub in settings.hubs:
            files, issued = hub_secrets(draft, header.site, settings, hub.name)
            for file, data in files.items():
                write_new(file, data, SECRET)
            grants += issued
        grants += _write_gateways(draft, header, city, settings, issuer.pem, ports)
        write_grants(draft, grants)
        write_settings(draft, settings)
    if len(city.gateway_ids) >= last_update.GATEWAYS_MIN:
        last_update.note_update(made := Site.open(path), last_update.basis(made, time.time()))
    return Site.open(path)


def check_city(city: City, sensors_max: int) -> None:
    if not len(city):
        raise InputError("a site needs at least one sensor")
    large = city.take(np.flatnonzero((np.bincount(city.gateway) > ALWAYS_FITTING)[city.gateway]))
    for at, gateway in enumerate(large.gateway_ids):
        check_gateway_size(gateway, large.kind[large.members[at]].tolist())
    sizes, limit = np.bincount(city.district), max(sensors_max, CELL_SENSORS)
    if sizes.max() > limit:
        raise InputError(
            f"district {city.district_ids[sizes.argmax()]!r} has {sizes.max():,} sensors, but a district "
            f"must fit in one cell of {limit:,}; split it"
        )


def check_contents(contents: Contents, kinds: Kinds) -> None:
    for each in contents.calibrations or ():
        if each.gain != 1 and kinds[each.kind].has_leq:
            raise InputError(
                f"sensor {each.sensor!r} reads decibels, which take an offset but no gain, as their Leq "
                "cannot be scaled"
            )
    if (
        contents.city
        and contents.districts
        and contents.districts.keys().isdisjoint(contents.city.district_ids)
    ):
        raise InputError(
            f"the boundaries have ids such as {min(contents.districts)!r}, and the sensor list has districts "
            f"such as {contents.city.district_ids[0]!r}; name the property with --district-id-property"
        )
    if contents.city and contents.districts:
        check_boundaries(contents.districts, contents.city)


def _write_gateways(
    folder: Path, plan: Header, city: City, settings: Settings, ca_pem: str, udp_ports: list[int]
) -> list[Grant]:
    from vicinal.site.auth.node_key import NodeKey

    keys = {node.name: NodeKey(paths.node_key(folder, node.name)) for node in settings.nodes}
    grants, ports = [], iter(udp_ports)
    for gateway, replicas in enumerate(gateway_replicas(city, plan.cells)):
        if groups.is_group(city.gateway_ids[gateway]):
            continue
        file, grant = new_gateway(plan, city.roster(gateway), replicas, next(ports), settings, ca_pem)
        file = file.with_limits(settings.kind_table, settings.lateness_days)
        if file.patience_s and plan.level >= DATAGRAMS_LEVEL:
            by_node = {name: keys[name].secret(grant.proof) for name in replicas}
            file = replace(file, secrets=gateway_file.Secrets(sender_id(grant.proof), by_node))
        write_new(paths.gateway_file(folder, grant.name), file.encode(), SECRET)
        grants.append(grant)
    return grants


def new_gateway(
    plan: Header | Plan,
    roster: Roster,
    replicas: Sequence[str],
    udp_port: int,
    settings: Settings,
    ca_pem: str,
) -> tuple[GatewayFile, Grant]:
    token, grant = new_token(Role.GATEWAY, roster.gateway)
    patience_s = PATIENCE_S_A_GATEWAY * sum(len(c.gateways) for c in plan.cells if replicas[0] in c.replicas)
    file = GatewayFile(
        format=gateway_file.FORMAT,
        site=plan.site,
        plan=plan.number,
        roster=roster,
        token=token,
        ca_pem=ca_pem,
        links=gateway_file.links_to(replicas, settings),
        udp_host=port_allocation.LOOPBACK,
        udp_port=udp_port,
        timing=settings.timing,
        ranges=settings.ranges,
        lateness_days=settings.lateness_days,
        first_window=plan.first_window,
        enrolled_s=int(time.time()),
        patience_s=round(patience_s),
        level=plan.level,
    )
    return file, grant
