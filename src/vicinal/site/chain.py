"""The chain of a site's configurations: which one holds for a window, a cell or a block."""

import dataclasses
from bisect import bisect_right
from collections.abc import Callable, Collection
from functools import cached_property
from itertools import takewhile
from pathlib import Path

import msgspec

from vicinal.core.errors import Unavailable
from vicinal.core.quantities.kinds import Kinds
from vicinal.core.settings.configuration import Mute, Name, SharedSettings
from vicinal.core.timing import FOREVER, NOTICE_S
from vicinal.site.epochs import CellEpochs
from vicinal.site.membership import Membership
from vicinal.site.plan import Cell, Configuration, Plan, read_learned

SOON_S = 120.0
"""A plan that begins within this is taken to find its nodes running, as `apply` has just found them."""


class Chain:
    """The configurations that a process knows of. It reads their headers, and never a sensor list."""

    def __init__(
        self,
        configurations: list[Configuration],
        read_founding: Callable[[], SharedSettings],
        founding: SharedSettings | None = None,
        data_dir: Path | None = None,
    ) -> None:
        """`read_founding` gives the shared settings in the site's files, in case none are recorded."""
        self.configurations: list[Configuration] = []
        """Recuts and edits, oldest first. Number `n` is at place `n - 1`."""
        self.plans: list[Plan] = []
        """The configurations that are recuts, as they were before any edit."""
        self.id, self.timing = configurations[0].site, configurations[0].timing
        self.gone: set[str] = set()
        """Retired nodes that have no history left to hand over. Their names and addresses stay taken."""
        self._founding, self._read_founding = founding, read_founding
        self._data_dir = data_dir
        self._cells: dict[str, tuple[int, Cell]] = {}
        self._present_nodes: tuple[list[Cell], dict[str, tuple[str, ...]]] = [], {}
        """The cells that a scheduled recut will end, and each gateway's nodes among them."""
        self.extend(configurations)

    def unread(self) -> list[Configuration]:
        """The configurations in the node's data folder that are newer than `newest`."""
        return read_learned(self._data_dir, self.newest) if self._data_dir else []

    def extend(self, configurations: list[Configuration]) -> None:
        """Appends the configurations that it lacks."""
        later = [each for each in configurations if each.number > len(self.configurations)]
        if not later:
            return
        if recorded := next((each.founding for each in later if each.founding), None):
            self._founding = recorded
        epochs = CellEpochs(chain := _in_order(self.configurations + later))
        chain = epochs.applied_to(chain)
        plans = [each for each in chain if not each.edit]
        lasts = [*(chain[plan.number - 2] for plan in plans[1:]), newest := chain[-1]]
        cells = {cell.id: (index, cell) for index, last in enumerate(lasts) for cell in last.cells}
        nodes = tuple(node.name for node in newest.nodes) or tuple(sorted(epochs.nodes))
        self.configurations, self.plans, self._cells, self.epochs = chain, plans, cells, epochs
        self.membership = Membership(nodes, epochs.replicas, tuple(c.id for c in newest.cells), newest.pool)
        self.gone = epochs.nodes - self.membership.needed()
        for derived in ("listing", "last_to_alter_results", "longest_lateness_days", "first_to_sign_archive"):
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
                else self._read_founding()
            )
        return self._founding

    @founding.setter
    def founding(self, settings: SharedSettings) -> None:
        self._founding = settings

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
        while at and self.layout_key(chain[at]) == self.layout_key(chain[at - 1]):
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
        return self.newest.registrars

    @cached_property
    def longest_lateness_days(self) -> int:
        """How far back any configuration has let late data reach."""
        return max(self.shared_settings(each).lateness_days for each in self.configurations)

    @cached_property
    def first_to_sign_archive(self) -> int | None:
        """The number of the configuration from which nodes' own `[archive]` tables no longer count."""
        signed = ((each.number, each.signed_settings) for each in self.configurations)
        return next((number for number, each in signed if each and each.archive is not msgspec.UNSET), None)

    def linked_plan(self, now_s: float) -> Plan:
        """The plan whose nodes gateways need besides the newest one's."""
        return self.plan_at(self.timing.window_at(now_s + SOON_S))

    def links_for(self, gateway: str, replicas: tuple[str, ...], now_s: float) -> tuple[str, ...]:
        """A gateway's nodes. `replicas` need not run long before their plan begins, so present ones follow.

        Those are the nodes of its own cells, so that it depends on no other cell meanwhile.
        """
        present = self.linked_plan(now_s)
        if present.number == self.plans[-1].number:
            return replicas
        cells = self.last_of(present).cells
        if self._present_nodes[0] is not cells:
            nodes: dict[str, tuple[str, ...]] = {}
            for cell in cells:
                nodes |= {name: nodes.get(name, ()) + cell.replicas for name in cell.gateways}
            self._present_nodes = cells, nodes
        return tuple(dict.fromkeys(replicas + self._present_nodes[1].get(gateway, cells[0].replicas)))

    def last_to_concern(self, cells: Collection[str]) -> int:
        """The number of the newest configuration that a gateway of these cells must know of."""
        return max([self.listing.number, *map(self.epochs.numbers.__getitem__, cells)])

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
        timing, earliest, plan = self.timing, 0, self.plans[-1]
        waiting = plan.first_window if recut and plan.made_in_a_leap(now_s) else None
        for each in reversed(self.configurations):
            if each.made_in_a_leap(now_s) and (each.edit or recut):
                delay = each.first_window - timing.window_at(each.made_s)
                earliest = max(earliest, timing.window_at(now_s) + delay)
            elif each.first_window != waiting:
                return max(earliest, each.first_window)
        return earliest

    def cells_from(self, window: int) -> list[Cell]:
        """The cells that have this window or a later one, or are to have."""
        return [cell for _, cell in self._cells.values() if self.span(cell.id)[1] > window]

    def holders(self, window: int) -> set[str]:
        """The replicas of the cells that have this window or a later one."""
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

    def outdates(self, plans: int, now_s: float) -> bool:
        """Whether someone who knows only so many of `self.plans` could miss a published window."""
        later = self.plans[plans:]
        return bool(later) and now_s > self.timing.close_s(later[0].first_window) - NOTICE_S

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

    def serial_floor(self, cell_id: str, window: int) -> int:
        """The highest serial or version that lost replicas can have given to the window, or else zero."""
        close_s, rebuilds = self.timing.close_s(window), self.newest.pool.rebuilds
        if not rebuilds:
            return 0
        return max((r.serial for r in rebuilds if cell_id in r.cells and close_s <= r.until_s), default=0)

    def rebuilt_before(self, cell_id: str) -> int:
        """The cell's first window with no `serial_floor`."""
        if not (rebuilds := self.newest.pool.rebuilds):
            return 0
        return max((self.timing.window_at(r.until_s) for r in rebuilds if cell_id in r.cells), default=0)

    def is_alone(self, node: str) -> bool:
        """Whether the newest plan has only this node, whichever others are waiting to join."""
        return self.plans[-1].cells[0].replicas == (node,)

    def mutes_after(self, number: int) -> list[Mute]:
        """The mutes of all later configurations, including any that are stored but not yet read."""
        later = [*self.configurations[number:], *self.unread()]
        return [mute for each in later for mute in self.shared_settings(each).mutes]

    def layout_key(self, configuration: Configuration) -> tuple[int, Kinds]:
        """Configurations with the same key give every cell the same layout."""
        return configuration.listed_in, self.shared_settings(configuration).kinds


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
