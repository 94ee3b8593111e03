"""Reads a site's folder, and says which configuration holds for a cell, a window or a block."""

import dataclasses
import math
from bisect import bisect_right
from functools import cached_property, partial
from itertools import takewhile
from pathlib import Path
from weakref import WeakValueDictionary

import msgspec

from vicinal.core.configuration import CellConfiguration, Mute, Name, SharedSettings
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.kinds import DEFAULT_KINDS, Kinds
from vicinal.core.layout import Layout
from vicinal.core.rules import check_districts
from vicinal.core.timing import FOREVER, NOTICE_S
from vicinal.site import paths
from vicinal.site.cells import layout_of
from vicinal.site.plan import (
    Cell,
    Configuration,
    Plan,
    read_configurations,
    read_learned,
)
from vicinal.site.settings import Node, Settings, read_settings
from vicinal.site.shared import Started, keep_started, read_founding, read_started, wanted_settings

OLD_LAYOUTS_LOADED = 3
"""Configurations whose sensors stay in memory, besides the two newest."""
SOON_S = 120.0
"""A plan that begins within this is taken to find its nodes running, as `apply` has just found them."""


class Site:
    """A site's settings, and its chain of configurations."""

    def __init__(
        self,
        path: Path,
        settings: Settings,
        configurations: list[Configuration],
        founding: SharedSettings | None = None,
        data_dir: Path | None = None,
    ) -> None:
        self.path = path
        self.settings = settings
        """`site.toml`. Each node may have its own; `shared` has the settings that must agree."""
        self.configurations: list[Configuration] = []
        """Recuts and edits, oldest first. Number `n` is at place `n - 1`."""
        self.plans: list[Plan] = []
        """The configurations that are recuts, as they were before any edit."""
        self.id = configurations[0].site
        self.gone: set[str] = set()
        """Retired nodes that have no history left to hand over. Their names and addresses stay taken."""
        self._founding = founding
        self._data_dir = data_dir
        self._cells: dict[str, tuple[int, Cell]] = {}
        self._layouts: WeakValueDictionary[tuple[str, int, Kinds], Layout] = WeakValueDictionary()
        self._of_cells: dict[tuple[str, int], CellConfiguration] = {}
        self._present_nodes: tuple[list[Cell], dict[str, tuple[str, ...]]] = [], {}
        """The cells that a scheduled recut will end, and each gateway's nodes among them."""
        self.extend(configurations)

    @classmethod
    def open(cls, path: Path | str, data_dir: Path | None = None) -> "Site":
        """Reads the settings and the cells. Sensor lists are read on first use.

        With a node's `data_dir`, it adds the configurations that the node has learned since its bundle was
        made, and has the settings that the node started with, whatever has happened to the files since.
        """
        path = Path(path)
        started = read_started(data_dir) if data_dir else None
        settings = started.settings if started else read_settings(path)
        return cls._open(path, settings, started.founding if started else None, data_dir)

    @classmethod
    def start(cls, path: Path, data_dir: Path) -> "Site":
        """Opens the site for a node that is starting, which reads `site.toml` again."""
        return cls._open(path, read_settings(path), read_founding(data_dir), data_dir)

    @classmethod
    def _open(
        cls, path: Path, settings: Settings, founding: SharedSettings | None, data_dir: Path | None
    ) -> "Site":
        chain = read_configurations(path)
        if not chain or [each.number for each in chain] != list(range(1, len(chain) + 1)):
            raise InputError(f"{path / paths.PLANS} lacks a plan; copy it again with `vicinal bundle`")
        if settings.timing != chain[0].timing:
            raise InputError(
                f"{path / paths.SETTINGS}: timing cannot change, as history is filed by it; put back "
                f"window_s = {chain[0].timing.window_s} and period_s = {chain[0].timing.period_s}"
            )
        site = cls(path, settings, chain, founding, data_dir)
        site.extend(site.unread())
        missing = {name for cell in site.plans[-1].cells for name in cell.replicas}
        missing -= {node.name for node in site.settings.nodes}
        if missing:
            raise InputError(f"{path / paths.SETTINGS} lacks node {min(missing)}, which holds cells")
        return site

    def keep_settings(self, data_dir: Path) -> None:
        """Saves the settings in the node's data folder, where `open` finds them. Check them first."""
        keep_started(data_dir, Started(self.settings, self.founding))

    def unread(self) -> list[Configuration]:
        """The configurations in the node's data folder that are newer than `newest`."""
        return read_learned(self._data_dir, self.newest) if self._data_dir else []

    def extend(self, configurations: list[Configuration]) -> None:
        """Appends the configurations that it lacks, and the nodes that they add."""
        later = [each for each in configurations if each.number > len(self.configurations)]
        if not later:
            return
        if recorded := next((each.founding for each in later if each.founding), None):
            self._founding = recorded
            self._of_cells.clear()
        plans, cells = list(self.plans), dict(self._cells)
        placed = {node.name for each in self.configurations[-1:] for node in each.nodes}
        for each in later:
            plans += [] if each.edit else [each]
            cells |= {cell.id: (len(plans) - 1, cell) for cell in each.cells}
            for name, replicas in each.reassigned.items():
                index, cell = cells[name]
                cells[name] = (index, msgspec.structs.replace(cell, replicas=replicas))
                self.gone |= set(cell.replicas).difference(replicas)
            placed, before = {node.name for node in each.nodes}, placed
            if retired := before - placed if placed else None:
                self.gone |= retired.difference(*(cell.replicas for _, cell in cells.values()))
            self.gone -= placed
        listed = {node.name for node in self.settings.nodes}
        added = {
            node.name: node
            for each in later
            for node in each.nodes
            if node.name not in listed and (each.number > 1 or node.name in self.gone)
        }
        if added:
            self.settings = msgspec.structs.replace(
                self.settings, nodes=[*self.settings.nodes, *added.values()]
            )
        chain = _in_order(self.configurations + later)
        self.configurations, self.plans, self._cells = (
            chain,
            [chain[each.number - 1] for each in plans],
            cells,
        )
        for derived in ("listing", "last_to_alter_results", "longest_lateness_days"):
            vars(self).pop(derived, None)

    def take_up_edits(self) -> None:
        """Reads the edits that the node has stored since, as far as the next recut."""
        self.extend(list(takewhile(lambda each: each.edit, self.unread())))

    @property
    def newest(self) -> Configuration:
        """The last configuration, which may not be due yet."""
        return self.configurations[-1]

    @property
    def level(self) -> int:
        """The level at which to write and send. It can rise at any moment. See `vicinal.core.levels`."""
        return self.newest.level

    @property
    def founding(self) -> SharedSettings:
        """The shared settings until the first `apply`: those of the files at the node's first start.

        That `apply` records them. If an earlier release made it, a node that first starts later takes the
        first that were signed, less what must not act early.
        """
        if self._founding is None:
            signed = next(
                (each.signed_settings for each in self.configurations if each.signed_settings), None
            )
            self._founding = (
                msgspec.structs.replace(signed, mutes=(), retention_days=None)
                if signed
                else self._settings_in_files()
            )
        return self._founding

    @founding.setter
    def founding(self, settings: SharedSettings) -> None:
        self._founding = settings

    def _settings_in_files(self) -> SharedSettings:
        made_with = SharedSettings(self.configurations[0].kinds or DEFAULT_KINDS)
        wanted = wanted_settings(self.path, self.settings, made_with)
        check_districts(wanted.rules, {name for _, cell in self._cells.values() for name in cell.districts})
        return wanted

    def shared_settings(self, configuration: Configuration) -> SharedSettings:
        """The shared settings that hold under a configuration."""
        return configuration.signed_settings or self.founding

    @property
    def shared(self) -> SharedSettings:
        """The newest shared settings. A block must use those of `of_cell` instead."""
        return self.shared_settings(self.newest)

    @cached_property
    def listing(self) -> Configuration:
        """The newest configuration that changed the sensors or the kinds, which is all that gateways need."""
        chain = self.configurations
        at = len(chain) - 1
        while at and self._layout_key(chain[at]) == self._layout_key(chain[at - 1]):
            at -= 1
        return chain[at]

    @cached_property
    def last_to_alter_results(self) -> Configuration:
        """The newest configuration that changed the sensors, their calibrations or the kinds."""
        calibrations = self.newest.parts.get("corrections")
        calibrated_in = int(calibrations.path.stem) if calibrations else 0
        return self.configurations[max(self.listing.number, calibrated_in) - 1]

    @property
    def registrars(self) -> tuple[str, ...]:
        """The nodes that decide the next configuration, and that a starting node asks for the chain."""
        return self.plans[-1].cells[0].replicas

    @cached_property
    def longest_lateness_days(self) -> int:
        """How far back any configuration has let late data reach."""
        return max(self.shared_settings(each).lateness_days for each in self.configurations)

    def lateness_days(self, now_s: float) -> int:
        return max(each.lateness_days for each in self._settings_from(now_s))

    def retention_days(self, now_s: float) -> float:
        """It is infinite if all history is kept."""
        return max(each.retention_days or math.inf for each in self._settings_from(now_s))

    def _settings_from(self, now_s: float) -> list[SharedSettings]:
        """Those in force and those to come. So a change keeps less from its date, but more at once."""
        due = self.due(self.settings.timing.window_at(now_s))
        return [self.shared_settings(each) for each in self.configurations[due.number - 1 :]]

    def placed_on(self) -> list[Node]:
        """The nodes that the newest plan may give cells to."""
        return [self.node(node.name) for node in self.newest.nodes or self.settings.nodes]

    def links_for(self, gateway: str, replicas: tuple[str, ...], now_s: float) -> tuple[str, ...]:
        """A gateway's nodes. `replicas` need not run long before their plan begins, so present ones follow.

        Those are the nodes of its own cells, so that it depends on no other cell meanwhile.
        """
        present = self.plan_at(self.settings.timing.window_at(now_s + SOON_S))
        if present.number == self.plans[-1].number:
            return replicas
        cells = self.last_of(present).cells
        if self._present_nodes[0] is not cells:
            nodes: dict[str, tuple[str, ...]] = {}
            for cell in cells:
                nodes |= {name: nodes.get(name, ()) + cell.replicas for name in cell.gateways}
            self._present_nodes = cells, nodes
        return tuple(dict.fromkeys(replicas + self._present_nodes[1].get(gateway, cells[0].replicas)))

    def plan_at(self, window: int) -> Plan:
        return self.plans[bisect_right(self.plans, window, lo=1, key=lambda plan: plan.first_window) - 1]

    def due(self, window: int) -> Configuration:
        """The configuration that a window's first block is built under, as far as this process knows."""
        chain = self.configurations
        return chain[bisect_right(chain, window, lo=1, key=lambda each: each.first_window) - 1]

    def earliest_change(self, now_s: float, recut: bool = False) -> int:
        """The first window that a new configuration may have. One made in a leap keeps only its delay.

        Only a `recut` can pass such a plan, and the edits that wait for it.
        """
        timing, earliest, plan = self.settings.timing, 0, self.plans[-1]
        waiting = plan.first_window if recut and plan.made_in_a_leap(now_s) else None
        for each in reversed(self.configurations):
            if each.made_in_a_leap(now_s) and (each.edit or recut):
                delay = each.first_window - timing.window_at(each.made_s)
                earliest = max(earliest, timing.window_at(now_s) + delay)
            elif each.first_window != waiting:
                return max(earliest, each.first_window)
        return earliest

    def cells_from(self, window: int) -> list[Cell]:
        """Those that have this window or a later one, or are to have."""
        return [cell for _, cell in self._cells.values() if self.span(cell.id)[1] > window]

    def holders(self, window: int) -> set[str]:
        """Their replicas."""
        return {node for cell in self.cells_from(window) for node in cell.replicas}

    def last_of(self, plan: Plan) -> Configuration:
        """The plan's newest edit, or the plan itself."""
        later = [each.number for each in self.plans if each.number > plan.number]
        return self.configurations[later[0] - 2] if later else self.newest

    def named(self, cell_id: str, name: Name | None) -> Configuration:
        """The configuration that a block of the cell names. Raises `Unavailable` if the node lacks it."""
        if name is None:
            return self.plans[self._cells[cell_id][0]]
        if name[0] > len(self.configurations):
            self.take_up_edits()
        if not 0 < name[0] <= len(self.configurations) or self.configurations[name[0] - 1].name != name:
            raise Unavailable(f"this node lacks configuration {name[0]}, which a block names")
        return self.configurations[name[0] - 1]

    def homes(self, scope: str, name: str) -> list[str]:
        """The cells of a sensor or district under each plan that had it at any time. Newest first."""
        homes = []
        for plan in reversed(self.plans):
            last = self.last_of(plan)
            districts = last.districts_of(name) if scope == "sensor" else {name}
            homes += [cell.id for cell in last.cells if not districts.isdisjoint(cell.districts)]
        return homes

    def outdates(self, plans: int, now_s: float) -> bool:
        """Whether someone who knows only so many of `self.plans` could miss a published window."""
        later = self.plans[plans:]
        return bool(later) and now_s > self.settings.timing.close_s(later[0].first_window) - NOTICE_S

    def span(self, cell_id: str) -> tuple[int, int]:
        """The windows [first, end) that belong to the cell."""
        index = self._cells[cell_id][0]
        end = self.plans[index + 1].first_window if index + 1 < len(self.plans) else FOREVER
        return self.plans[index].first_window, end

    def cell(self, cell_id: str) -> Cell:
        """A cell, as its newest edit left it."""
        return self._cells[cell_id][1]

    def cells_of(self, node: str) -> list[Cell]:
        """The cells of every plan that have a replica on the node."""
        return [cell for _, cell in self._cells.values() if node in cell.replicas]

    def is_alone(self, node: str) -> bool:
        """Whether the newest plan has only this node, whichever others are waiting to join."""
        return self.plans[-1].cells[0].replicas == (node,)

    def layout(self, cell_id: str, name: Name | None) -> Layout:
        """The order of the rows in a block of this cell, given the block's `Summary.configuration`."""
        return self.of_cell(cell_id, name).layout

    def of_cell(self, cell_id: str, name: Name | None) -> CellConfiguration:
        """The layout and settings of a block of this cell, given its `Summary.configuration`."""
        configuration = self.named(cell_id, name)
        key = (cell_id, configuration.number)
        if (found := self._of_cells.get(key)) is None:
            settings = self.shared_settings(configuration)
            layout = self._layout(cell_id, configuration)
            later_mutes = partial(self._mutes_after, configuration.number)
            found = CellConfiguration(
                layout,
                settings,
                configuration.calibrations,
                configuration.name,
                later_mutes,
                configuration.level,
            )
            self._of_cells[key] = found
            self._forget_old_layouts()
        return found

    def _mutes_after(self, number: int) -> list[Mute]:
        later = [*self.configurations[number:], *self.unread()]
        return [mute for each in later for mute in self.shared_settings(each).mutes]

    def has_loaded(self, cell_id: str, name: Name | None) -> bool:
        """Whether `of_cell` can answer without reading a sensor list."""
        return (cell_id, self.named(cell_id, name).number) in self._of_cells

    def _layout_key(self, configuration: Configuration) -> tuple[int, Kinds]:
        return configuration.listed_in, self.shared_settings(configuration).kinds

    def _layout(self, cell_id: str, configuration: Configuration) -> Layout:
        """A cell's layout. Configurations that leave the cell unchanged share one object."""
        listed_in, kinds = self._layout_key(configuration)
        if (layout := self._layouts.get((cell_id, listed_in, kinds))) is None:
            cell = next(cell for cell in configuration.cells if cell.id == cell_id)
            fresh = layout_of(configuration.city, cell, self.settings.timing, kinds)
            others = (each for key, each in list(self._layouts.items()) if key[0] == cell_id)
            layout = next((each for each in others if each.same_as(fresh)), fresh)
            self._layouts[cell_id, listed_in, kinds] = layout
        return layout

    def _forget_old_layouts(self) -> None:
        """Drops all but the last few old layouts, so that memory does not grow with each edit."""
        chain = self.configurations
        loaded = dict.fromkeys(number for _, number in reversed(list(self._of_cells)))
        old = [number for number in loaded if number < len(chain) - 1][OLD_LAYOUTS_LOADED:]
        for key in [key for key in list(self._of_cells) if key[1] in old]:
            self._of_cells.pop(key, None)
        for number in old:
            chain[number - 1].forget_city()

    def prepared(self, configurations: list[Configuration]) -> "Site":
        """A copy of this site with later configurations added, and their sensors already loaded."""
        site = Site(self.path, self.settings, self.configurations, self._founding, self._data_dir)
        site.extend(configurations)
        site._layouts, site._of_cells = self._layouts, self._of_cells
        for cell in site.newest.cells:
            site.layout(cell.id, site.newest.name)
        site.newest.districts_of("")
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


def _in_order(chain: list[Configuration]) -> list[Configuration]:
    """Brings forward what a later one begins before, since wrong clocks dated it.

    Only a plan does that to a plan, which is then left with no window.
    """
    recut = None
    for at in range(len(chain) - 2, 0, -1):
        each, following = chain[at], chain[at + 1]
        recut = recut if following.edit else following
        if (later := following if each.edit else recut) and later.first_window < each.first_window:
            moved_by = later.moved_by or later.number
            chain[at] = dataclasses.replace(each, first_window=later.first_window, moved_by=moved_by)
    return chain
