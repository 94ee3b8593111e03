"""Writes each live block's record of silent gateways, from the newest that has been committed."""

from collections.abc import Iterator, Mapping
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from vicinal.alerts import state as alert_state
from vicinal.alerts.history import History
from vicinal.core import levels
from vicinal.core.arrays import Bools
from vicinal.core.sensors.groups import is_group
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import DAY_S
from vicinal.outages.adjacency import Adjacency
from vicinal.outages.lost_devices import LostDevices
from vicinal.outages.record import Record, Spell, Undecided, decode, encode, hold_windows
from vicinal.outages.retracted import Carrier, with_carried
from vicinal.results.block import Summary
from vicinal.screening.memory import Memory

PAGE_ENTRIES = 64
"""A page ends once it has so many that are over, since every block repeats them. With fewer, after a day."""


class Tracker:
    def __init__(self, layout: Layout, history: History | None = None) -> None:
        self._carrier = Carrier(history) if history else None
        self.heartbeats: Mapping[str, int] = {}
        """The newest window in which each gateway called this node with nothing to store."""
        self._layout, self._hold = layout, hold_windows(layout.timing)
        self._newest: Record | None = None
        self.published = -1
        """The newest window that is known to be published or missed. Up to it, blocks are only filled in."""
        self._unseen = range(0)
        """The latest run of windows that were missed."""
        self._reported, self._heard = np.full((2, len(layout.city.gateway_ids)), -1)
        """Each gateway's newest window with a report, and the window in which that arrived."""
        self._moved_in: dict[str, int] = {}
        """The groups to which an edit has just given silent devices, and when those fell silent."""

    @cached_property
    def _adjacency(self) -> Adjacency:
        return Adjacency(self._layout.city)

    @cached_property
    def _lost_devices(self) -> LostDevices:
        """A cell with no groups needs no `Adjacency` until a gateway is silent."""
        return LostDevices(self._layout, lambda group: self._adjacency.neighbours(group))

    def _unseen_before(self, window: int) -> range:
        return (
            range(self.published + 1, window) if 0 <= self.published < window - self._hold else self._unseen
        )

    def succeed(self, earlier: "Tracker", memory: Memory) -> None:
        """Takes over the page after an edit, if it has silent devices. `memory` is the earlier layout's.

        Those that have left their group leave its total, or they would count as back.
        """
        if not (page := earlier._newest) or not _groups_out(page):
            return
        old, new, spells = earlier._layout.city, self._layout.city, []
        group_of = dict(zip(new.sensor_ids, (new.gateway_ids[each] for each in new.gateway), strict=True))
        for spell in page.spells:
            if spell.end is None and is_group(name := spell.gateway.id) and name in old.gateway_index:
                members = old.members[old.gateway_index[name]]
                touch = memory.last_touch(members)
                silent = set(old.names(members)) - set(old.names(members[touch >= spell.first]))
                gone = [each for each in silent if group_of.get(each) != name]
                self._moved_in |= {group_of[each]: spell.first for each in gone if each in group_of}
                total = max(spell.gateway.sensors - len(gone), spell.back)
                spell = replace(spell, gateway=replace(spell.gateway, sensors=total))
            spells.append(spell)
        self._newest, self._unseen = replace(page, spells=tuple(spells)), earlier._unseen

    def note(self, summary: Summary) -> None:
        """Takes committed summaries in any order. A gateway that is only late is heard in revisions."""
        newest = self._newest.window if self._newest else -1
        advanced = self._reported < summary.window
        advanced[summary.silent_gateways] = False
        self._reported[advanced], self._heard[advanced] = summary.window, max(summary.window, newest + 1)
        self._unseen = self._unseen_before(summary.window)
        self.published = max(self.published, summary.window)
        if summary.window > newest and (page := decode(summary.outages)):
            self._newest, self._moved_in = page, {}
        if self._carrier and self._newest:
            self._carrier.note(self._newest)

    def record(
        self, summary: Summary, level: int = levels.NEWEST, heard: tuple[Memory, Bools] | None = None
    ) -> bytes:
        """For a block's first version, which may yet lose the vote. `heard` is for `LostDevices.by_group`."""
        window, before = summary.window, self._newest
        if self.published >= window or (self._carrier and self._carrier.was_told(window)):
            return b""
        if before is None or window - before.window > self._hold:
            before = Record(window - 1, window, before.window if before else -1)
        elif self._is_full(before, window):
            going_on = tuple(spell for spell in before.spells if not spell.is_over(before.window, self._hold))
            before = Record(before.window, window, before.window, going_on)
        for kept in self._carrier.owed(window) if self._carrier else ():
            before = with_carried(before, kept)
        silent = summary.silent_gateways[self._heard[summary.silent_gateways] < window]
        lost, index = dict[int, int](), self._layout.city.gateway_index
        if heard:
            out = [index[name] for name in _groups_out(before) if name in index]
            lost = self._lost_devices.by_group(window, *heard, self._unseen_before(window), silent, out)
        spells = tuple(self._spells(before, silent.tolist(), lost, window))
        districts = {
            name for each in (*silent.tolist(), *lost) for name in self._adjacency.describe(each).districts
        }
        undecided = tuple(_extended(before, _undecided_now(summary, districts), window))
        return encode(replace(before, window=window, spells=spells, undecided=undecided), level)

    def _is_full(self, page: Record, window: int) -> bool:
        over = sum(spell.is_over(page.window, self._hold) for spell in page.spells)
        over += sum(run.end <= page.window for run in page.undecided)
        is_old = (window - page.first) * self._layout.timing.window_s >= DAY_S
        return over >= (1 if is_old else PAGE_ENTRIES)

    def _spells(
        self, before: Record, gateways: list[int], lost: dict[int, int], window: int
    ) -> Iterator[Spell]:
        """The page's spells, given the gateways that are silent in this window, and groups' `lost` devices.

        One that ends before it counts is dropped, unless it may be part of one that began on the page before.
        """
        silent = {self._layout.city.gateway_ids[gateway]: gateway for gateway in (*gateways, *lost)}
        is_cold, returned = before.after < before.first - 1, dict[str, int]()
        for spell in before.spells:
            since = returned.get(spell.gateway.id, before.first)
            may_go_on = spell.first < since + self._hold if is_cold else spell.first <= before.first
            returned[spell.gateway.id] = spell.end or window
            if spell.is_over(window - 1, self._hold):
                yield spell
            elif (gateway := silent.pop(spell.gateway.id, None)) is not None:
                yield self._counted(self._continued(spell, window, gateway in lost), gateway, lost)
            elif spell.end is not None:
                yield spell
            elif window - spell.first >= self._hold or may_go_on:
                yield replace(spell, end=window)
        for gateway in silent.values():
            whole = self._adjacency.describe(gateway)
            spell = Spell(replace(whole, sensors=lost[gateway]) if gateway in lost else whole, window)
            if whole.id in self._moved_in:  # It joins their outage, whose id it must not change.
                spell = replace(spell, first=self._moved_in[whole.id], named=window)
            yield self._continued(spell, window, gateway in lost)

    def _counted(self, spell: Spell, gateway: int, lost: dict[int, int]) -> Spell:
        if not is_group(spell.gateway.id):
            return spell
        devices = lost.get(gateway) or self._adjacency.describe(gateway).sensors
        most = max(devices, spell.gateway.sensors)
        return replace(spell, gateway=replace(spell.gateway, sensors=most), back=most - devices)

    def _continued(self, spell: Spell, window: int, has_reported: bool) -> Spell:
        """A heartbeat in the first window shows nothing, since the gateway may have died just after it."""
        until = max(spell.connected_until, window + 1) if has_reported else spell.connected_until
        if (heartbeat := self.heartbeats.get(spell.gateway.id, -1)) > spell.first:
            until = max(until, heartbeat + 2 * self._hold)
        connected = spell.connected_windows + (window <= until)
        return replace(spell, end=None, connected_until=until, connected_windows=connected)


def _groups_out(page: Record) -> list[str]:
    return [each.gateway.id for each in page.spells if each.end is None and is_group(each.gateway.id)]


def has_outage(summary: Summary) -> bool:
    """Whether its record has a gateway that was silent then."""
    record = decode(summary.outages)
    return record is not None and any(spell.end is None for spell in record.spells)


def _undecided_now(summary: Summary, districts: set[str]) -> set[alert_state.Key]:
    if not (districts and (state := alert_state.decode(summary.alerts))):
        return set()
    return {(terms.name, district) for terms, district in state.undecided if district in districts}


def _extended(before: Record, undecided: set[alert_state.Key], window: int) -> Iterator[Undecided]:
    for run in before.undecided:
        if run.end > before.window and (run.rule, run.district) in undecided:
            undecided = undecided - {(run.rule, run.district)}
            yield replace(run, end=window + 1)
        else:
            yield run
    yield from (Undecided(*key, window, window + 1) for key in sorted(undecided))
