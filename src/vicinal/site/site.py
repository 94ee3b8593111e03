"""A site's folder: making one, and reading one."""

import secrets
from bisect import bisect_right
from collections.abc import Sequence
from pathlib import Path

import msgspec

from vicinal.core.city import City
from vicinal.core.errors import InputError
from vicinal.core.kinds import Ranges
from vicinal.core.layout import Layout
from vicinal.core.report import check_gateway_size
from vicinal.core.roster import Roster
from vicinal.core.timing import FOREVER, Timing
from vicinal.site import gateway_file, paths, port_allocation
from vicinal.site.auth.tokens import Grant, Role, new_token, write_grants
from vicinal.site.cells import CELL_SENSORS, REPLICAS, cut_cells, gateway_replicas, layout_of
from vicinal.site.files import SECRET, new_folder, write_new
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.plan import Cell, Header, Plan, read_learned_plans, read_plans, write_plan
from vicinal.site.settings import Node, Settings, is_loopback, read_settings, write_settings

"""A window later than any other, to end an open range."""
OLD_PLANS_LOADED = 3
NOTICE_S = 3.0
"""Whoever answers reads must know of a plan this long before its first window closes."""


class Site:
    def __init__(self, path: Path, settings: Settings, plans: list[Plan]) -> None:
        self.path = path
        self.settings = settings
        self.plans: list[Plan] = []
        """Oldest first."""
        self.id = plans[0].site
        self._cells: dict[str, tuple[int, Cell]] = {}
        self._layouts: dict[str, Layout] = {}
        self.extend(plans)

    def extend(self, plans: list[Plan]) -> None:
        """Takes up those of the plans that are new to it, with the nodes that they add."""
        later = [plan for plan in plans if plan.number > len(self.plans)]
        named = {node.name for node in self.settings.nodes}
        added = {n.name: n for plan in later if plan.number > 1 for n in plan.nodes if n.name not in named}
        if added:
            nodes = [*self.settings.nodes, *added.values()]
            self.settings = msgspec.structs.replace(self.settings, nodes=nodes)
        self.plans = self.plans + later
        self._cells = {cell.id: (index, cell) for index, plan in enumerate(self.plans) for cell in plan.cells}

    @classmethod
    def open(cls, path: Path | str, data_dir: Path | None = None) -> "Site":
        """Reads the settings and the cells. Sensor lists are read on first use.

        With a node's `data_dir`, it adds the plans that the node has learned since its bundle was made.
        """
        path = Path(path)
        settings, plans = read_settings(path), read_plans(path)
        if not plans or [plan.number for plan in plans] != list(range(1, len(plans) + 1)):
            raise InputError(f"{path / paths.PLANS} lacks a plan; copy it again with `vicinal bundle`")
        if settings.timing != plans[0].timing:
            raise InputError(
                f"{path / paths.SETTINGS}: timing cannot change, as history is filed by it; put back "
                f"window_s = {plans[0].timing.window_s} and period_s = {plans[0].timing.period_s}"
            )
        learned = read_learned_plans(data_dir, len(plans)) if data_dir else []
        site = cls(path, settings, plans + [plan for plan in learned if plan.site == plans[0].site])
        missing = {name for cell in site.plans[-1].cells for name in cell.replicas}
        missing -= {node.name for node in site.settings.nodes}
        if missing:
            raise InputError(f"{path / paths.SETTINGS} lacks node {min(missing)}, which holds cells")
        return site

    def plan_at(self, window: int) -> Plan:
        return self.plans[bisect_right(self.plans, window, lo=1, key=lambda plan: plan.first_window) - 1]

    def outdates(self, plan: int, now_s: float) -> bool:
        """Whether someone who knows only the plans up to this one could miss a published window."""
        later = self.plans[plan:]
        return bool(later) and now_s > self.settings.timing.close_s(later[0].first_window) - NOTICE_S

    def span(self, cell_id: str) -> tuple[int, int]:
        """The windows [first, end) that belong to the cell."""
        index = self._cells[cell_id][0]
        end = self.plans[index + 1].first_window if index + 1 < len(self.plans) else FOREVER
        return self.plans[index].first_window, end

    def cell(self, cell_id: str) -> Cell:
        return self._cells[cell_id][1]

    def cells_of(self, node: str) -> list[Cell]:
        """Those of which the node is a replica, in every plan."""
        return [cell for _, cell in self._cells.values() if node in cell.replicas]

    def is_alone(self, node: str) -> bool:
        """Whether the newest plan has only this node, whichever others are waiting to join."""
        return self.plans[-1].cells[0].replicas == (node,)

    def layout(self, cell_id: str) -> Layout:
        if cell_id not in self._layouts:
            index, cell = self._cells[cell_id]
            city = self.plans[index].city
            self._layouts[cell_id] = layout_of(city, cell, self.settings.timing, self.settings.kind_table)
            self._forget_old_layouts()
        return self._layouts[cell_id]

    def has_loaded(self, cell_id: str) -> bool:
        return cell_id in self._layouts

    def _forget_old_layouts(self) -> None:
        """Memory must not grow with the number of plans. Those that were loaded last stay."""
        places = {cell: self._cells[cell][0] for cell in list(self._layouts) if cell in self._cells}
        old = [index for index in dict.fromkeys(reversed(places.values())) if index < len(self.plans) - 2]
        for cell, index in places.items():
            if index in old[OLD_PLANS_LOADED:]:
                self._layouts.pop(cell, None)
                self.plans[index].forget_city()

    def prepared(self, plans: list[Plan]) -> "Site":
        """This site with later plans, whose sensors are loaded. The two share what is loaded."""
        site = Site(self.path, self.settings, self.plans + plans)
        site._layouts = self._layouts
        for cell in site.plans[-1].cells:
            _ = site.layout(cell.id).city.sensor_index
        site.plans[-1].district_of("")
        return site

    def node(self, name: str) -> Node:
        for node in self.settings.nodes:
            if node.name == name:
                return node
        names = ", ".join(node.name for node in self.settings.nodes)
        raise InputError(f"{self.path} has no node {name!r}; its nodes are {names}")

    def data_dir(self, node: str) -> Path:
        return paths.node_data(self.path, self.node(node).name)

    def gateway_data_dir(self, gateway_id: str) -> Path:
        return paths.gateway_data(self.path, gateway_id)

    def reader_urls(self) -> list[str]:
        return self.settings.reader_urls()


def create_site(
    path: Path | str,
    city: City,
    nodes: Sequence[str] | None = None,
    *,
    sensors_max: int = CELL_SENSORS,
    timing: Timing | None = None,
    ranges: Ranges | None = None,
    simulated: bool = False,
) -> Site:
    """Writes the whole site or nothing. `nodes` are HOST:PORT, by default three on this machine."""
    from vicinal.site.auth.ca import Authority

    check_city(city)
    named = port_allocation.name_nodes(
        port_allocation.loopback_addresses(REPLICAS) if nodes is None else nodes
    )
    local = is_local(named)
    settings = Settings(
        named,
        timing=timing or Timing(),
        ranges=ranges or Ranges(),
        reader_tls=not local,
        public_reads=local,
        simulated=simulated,
    )
    with new_folder(Path(path)) as draft:
        cells = cut_cells(city, [node.name for node in named], 1, sensors_max)
        header = Header(secrets.token_hex(8), settings.timing, 1, 0, cells, tuple(named), sensors_max)
        for secret in (paths.NODES, paths.GATEWAYS, paths.READERS):
            (draft / secret).mkdir(0o700)
        issuer = Authority.create(draft, header.site)
        write_plan(draft, header, city, issuer.sign)
        token, grant = new_token(Role.READER, paths.DEFAULT_READER)
        write_new(paths.reader_file(draft, paths.DEFAULT_READER), f"{token}\n".encode(), SECRET)
        grants = [grant, *_write_gateways(draft, header, city, settings, issuer.pem)]
        for node in named:
            pem, serial = issuer.issue(node)
            write_new(paths.node_key(draft, node.name), pem, SECRET)
            token, grant = new_token(Role.NODE, node.name)
            write_new(paths.node_token(draft, node.name), f"{token}\n".encode(), SECRET)
            grants += [grant, Grant(Role.NODE, node.name, serial)]
        write_grants(draft, grants)
        write_settings(draft, settings)
    return Site.open(path)


def check_city(city: City) -> None:
    if not len(city):
        raise InputError("a site needs at least one sensor")
    for gateway in range(len(city.gateway_ids)):
        check_gateway_size(city.gateway_ids[gateway], city.kind[city.members[gateway]].tolist())


def _write_gateways(folder: Path, plan: Header, city: City, settings: Settings, ca_pem: str) -> list[Grant]:
    udp_ports = port_allocation.radio_ports(len(city.gateway_ids), is_local(settings.nodes))
    grants = []
    for gateway, replicas in enumerate(gateway_replicas(city, plan.cells)):
        file, grant = new_gateway(plan, city.roster(gateway), replicas, udp_ports[gateway], settings, ca_pem)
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
    file = GatewayFile(
        format=gateway_file.FORMAT,
        site=plan.site,
        plan=plan.number,
        roster=roster,
        token=token,
        ca_pem=ca_pem,
        links=gateway_file.links_to(replicas, settings),
        udp_host=port_allocation.LOOPBACK if is_local(settings.nodes) else "0.0.0.0",
        udp_port=udp_port,
        timing=settings.timing,
        ranges=settings.ranges,
        lateness_days=settings.lateness_days,
        first_window=plan.first_window,
        proof=plan.proof,
    )
    return file, grant


def is_local(nodes: Sequence[Node]) -> bool:
    return all(is_loopback(node.host) for node in nodes)
