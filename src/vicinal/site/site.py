"""Opens a site's folder: its settings, its chain of configurations and its cells' sensor lists."""

import math
import time
from itertools import pairwise
from pathlib import Path

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.settings.archive_settings import Address, ArchiveSettings
from vicinal.core.settings.configuration import CellConfiguration, Name, SharedSettings
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import check_derived, check_districts, check_places, check_timing
from vicinal.site import paths
from vicinal.site.cell_lists import CellLists
from vicinal.site.chain import Chain
from vicinal.site.keeping import Decision, Keeping, keeping, periods
from vicinal.site.plan import Configuration, read_configurations
from vicinal.site.settings import Node, Settings, read_settings
from vicinal.site.shared import (
    Started,
    check_level,
    keep_started,
    read_founding,
    read_started,
    wanted_settings,
)


class Site(Chain):
    """A chain of configurations, with the folder and the `site.toml` that it was opened from."""

    def __init__(
        self,
        path: Path,
        settings: Settings,
        configurations: list[Configuration],
        founding: SharedSettings | None = None,
        data_dir: Path | None = None,
        loaded: CellLists | None = None,
    ) -> None:
        self.path = path
        self.settings = settings
        """`site.toml`. Each node may have its own; `shared` has the settings that must agree."""
        self.opened_with = len(configurations)
        """How many configurations it began with. A retraction in a later one awaits the node's restart."""
        self.is_relisting_places = False
        """Whether the places are about to be replaced, so that the files' rules may name others."""
        self.lists = CellLists(self, loaded)
        super().__init__(configurations, self._settings_in_files, founding, data_dir)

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
        site.opened_with = len(site.configurations)
        missing = {name for cell in site.plans[-1].cells for name in cell.replicas}
        missing -= {node.name for node in site.settings.nodes}
        if missing:
            raise InputError(f"{path / paths.SETTINGS} lacks node {min(missing)}, which holds cells")
        return site

    def keep_settings(self, data_dir: Path) -> None:
        """Saves the settings in the node's data folder, where `open` finds them. Check them first."""
        keep_started(data_dir, Started(self.settings, self.founding))

    def extend(self, configurations: list[Configuration]) -> None:
        """Appends the configurations that it lacks, and the nodes that they add."""
        known = len(self.configurations)
        super().extend(configurations)
        later = self.configurations[known:]
        if later:  # Memory must not grow with each edit. An old part is read again if it is asked for.
            for old, following in pairwise(self.configurations[:-1]):
                if old.parts is not following.parts:
                    old.forget_parts(but=following)
        for file in {each.sensor_file.stored for each in later}:
            if self._data_dir and file.path.parent == self.path / paths.PLANS:
                file.copies = self._data_dir / paths.LIST_COPIES
        listed = {node.name for node in self.settings.nodes}
        # A bundle's chain may be too old to show why its `site.toml` no longer lists a node.
        on_bundle = bool(later) and not (self.path / paths.AUTHORITY_KEY).exists()
        added = {
            node.name: node
            for each in later
            for node in each.nodes
            if node.name not in listed and (each.number > 1 or on_bundle or node.name in self.gone)
        }
        if added:
            self.settings = msgspec.structs.replace(
                self.settings, nodes=[*self.settings.nodes, *added.values()]
            )

    def prepared(self, configurations: list[Configuration], node: str) -> "Site":
        """A copy of this site with later configurations added, and the node's sensors already loaded."""
        site = Site(self.path, self.settings, self.configurations, self._founding, self._data_dir, self.lists)
        site.extend(configurations)
        for cell in site.newest.cells:
            if node in cell.replicas:
                site.layout(cell.id, site.newest.name)
        site.newest.districts_of("")
        return site

    def of_cell(self, cell_id: str, name: Name | None) -> CellConfiguration:
        """The layout and settings of a block of this cell, given its `Summary.configuration`."""
        return self.lists.of_cell(cell_id, name)

    def layout(self, cell_id: str, name: Name | None) -> Layout:
        """The order of the rows in a block of this cell, given the block's `Summary.configuration`."""
        return self.of_cell(cell_id, name).layout

    def keeping(self, now_s: float) -> Keeping:
        return keeping(self.settings_from(now_s))

    def settings_from(self, at_s: float) -> list[SharedSettings]:
        """Those in force at that time, and all later ones.

        The table in `site.toml` counts until a signed one is due, and removes nothing once one is made.
        """
        own, signed_from = self.settings.archive, self.first_to_sign_archive
        if own and signed_from:
            own = msgspec.structs.replace(own, hot_days=None, window_days=None)
        return [
            self.shared_settings(each)
            if signed_from and each.number >= signed_from
            else msgspec.structs.replace(self.shared_settings(each), archive=own)
            for each in self.configurations[self.due(self.timing.window_at(at_s)).number - 1 :]
        ]

    def decisions(self, now_s: float) -> dict[str, Decision]:
        """What `keeping` says of each period, and the configuration that last changed it."""
        kept = self.keeping(now_s)
        return {
            name: Decision(days if (days := getattr(kept, name)) < math.inf else None, each.name, each.made_s)
            for name, each in self.last_to_change_periods(self.newest).items()
        }

    def last_to_change_periods(self, until: Configuration) -> dict[str, Configuration]:
        made = dict.fromkeys(periods(self.shared), self.configurations[0])
        for before, each in pairwise(self.configurations[: until.number]):
            old, new = periods(self.shared_settings(before)), periods(self.shared_settings(each))
            is_first = each.number == self.first_to_sign_archive
            made |= {name: each for name in new if is_first or new[name] != old[name]}
        return made

    def lateness_days(self, now_s: float) -> int:
        return self.keeping(now_s).lateness_days

    def retention_days(self, now_s: float) -> float:
        return self.keeping(now_s).retention_days

    @property
    def archive(self) -> ArchiveSettings | None:
        """The table in force by this machine's clock, for those that only read."""
        return self.keeping(time.time()).archive if self.first_to_sign_archive else self.settings.archive

    def archive_tables(self, unsigned: bool = True) -> list[ArchiveSettings]:
        """Newest first, and then the `unsigned` one of this folder's file."""
        signed = (each.signed_settings for each in reversed(self.configurations))
        former = (each.former_archive for each in self.configurations)
        own = self.settings.archive if unsigned else None
        tables = [*(each.archive for each in signed if each), *former, own]
        return [table for table in tables if table]

    def archive_stores(self) -> list[Address]:
        """Every store that a table has named, newest first."""
        return list(dict.fromkeys(store for table in self.archive_tables() for store in table.stores))

    def _settings_in_files(self) -> SharedSettings:
        made_with = SharedSettings(self.configurations[0].kinds or DEFAULT_KINDS)
        wanted = wanted_settings(self.path, self.settings, made_with)
        check_districts(wanted.rules, {name for _, cell in self._cells.values() for name in cell.districts})
        if not self.is_relisting_places:
            check_places(wanted.rules, self.newest.places)
        check_timing(wanted.rules, self.timing)
        check_level(wanted, self.level)
        check_derived(wanted.rules, wanted.kinds, lambda: self.newest.city)
        return msgspec.structs.replace(wanted, archive=msgspec.UNSET)

    def placed_on(self) -> list[Node]:
        """The nodes that the newest plan may give cells to."""
        return [self.node(node.name) for node in self.newest.nodes or self.settings.nodes]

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
