"""The order of repair: each next gateway is the one that narrows the districts' bounds the most.

Kinds have different units, so each counts for the share of its own districts' summed width that goes.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from vicinal.alerts.state import Key, Verdict, decode
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.bounds.estimates import Reason
from vicinal.core.bounds.events import strength
from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT, offsets_at
from vicinal.core.quantities.channels import is_leq
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import AT
from vicinal.outages.narrowing import Narrowing, SilentSensors
from vicinal.results.block import Block, View
from vicinal.results.derived import measured

TIE = 0.05
"""Gains within this share of the best are tied, and go by id. Otherwise each window's noise reorders them."""
ONE_BY_ONE_MAX = 1000
"""So many gateways take about 2 s to rank one by one. More go by their shares of the present widths."""


class Repair(NamedTuple):
    gateway: str
    gain: float
    """The share of the present width that it should take away, once those before it are repaired."""
    settles: list[Key]
    """The undecided verdicts that should then be decided, if the estimates are right."""


class _Undecided(NamedTuple):
    key: Key
    total: int
    side: int
    """The side of the bound that reaches the threshold."""
    offset: float
    """It is decided once the row's offset on that side is no more than this."""


class _Row:
    """A district row that has sensors on the gateways that are being ranked."""

    def __init__(self, channel: int, narrowing: Narrowing, ranked: Ints, undecided: list[_Undecided]) -> None:
        """`ranked` has the place of each of the narrowing's gateways among those, or -1."""
        self.channel, self.ranked, self._narrowing, self.undecided = channel, ranked, narrowing, undecided

    @property
    def width(self) -> float:
        return float(self._narrowing.offsets.sum())

    def gains(self) -> Floats:
        """What each of `ranked` would take from the width."""
        return np.asarray(self.width - self._narrowing.after_each.sum(axis=1))

    def repair(self, ranked: int) -> list[Key]:
        """Returns the verdicts that this settles."""
        self._narrowing.repair(self.ranked.tolist().index(ranked))
        settled = [each for each in self.undecided if self._narrowing.offsets[each.side] <= each.offset]
        self.undecided = [each for each in self.undecided if each not in settled]
        return [each.key for each in settled]


class CellWindow:
    """What the rankings of all the outages in one block share. Late data changes none of it."""

    def __init__(self, layout: Layout, block: Block) -> None:
        self._layout, self._silent = layout, block.view(View.FIRST).count == 0
        self._gateway = layout.city.gateway[layout.row_sensor]
        holes = block.first_holes if block.summary.first else block.holes
        self._holes = {hole.total: hole for hole in holes if hole.reason == Reason.KNOWN}
        self._offsets = _offsets(layout, block, self._silent)
        self._undecided = list(_undecided(layout, block, self._offsets))
        self._by_channel: dict[int, SilentSensors] = {}

    def rows(self, place: Mapping[str, int]) -> Iterator[_Row]:
        """`place` numbers the gateways that are being ranked."""
        layout = self._layout
        ranked = np.array([place.get(name, -1) for name in layout.city.gateway_ids])
        for total in np.flatnonzero(layout.total_sums(self._silent & (ranked[self._gateway] >= 0))).tolist():
            channel = int(layout.total_channel[total])
            undecided = [each for each in self._undecided if each.total == total]
            if undecided or not is_leq(channel):
                dark = self._silent_sensors(channel)
                narrowing = Narrowing(dark, total, self._holes.get(total), self._offsets[total])
                yield _Row(channel, narrowing, ranked[narrowing.gateways], undecided)

    def shares(self, place: Mapping[str, int]) -> Iterator[tuple[int, Floats]]:
        """By channel: the width that is each ranked gateway's, if a row's silent sensors share it equally.

        The last is that of the other gateways in the same rows.
        """
        layout = self._layout
        ranked = np.array([place.get(name, len(place)) for name in layout.city.gateway_ids])[self._gateway]
        touched = layout.total_sums(self._silent & (ranked < len(place))) > 0
        widths = touched * self._offsets.sum(axis=1) / np.maximum(layout.total_sums(self._silent), 1)
        for channel in np.unique(layout.total_channel[touched]).tolist():
            rows = self._silent & (layout.row_channel == channel)
            if not is_leq(channel):
                summed = np.bincount(ranked[rows], widths[layout.row_total[rows]], len(place) + 1)
                yield channel, summed.astype(float)

    def _silent_sensors(self, channel: int) -> SilentSensors:
        if channel not in self._by_channel:
            layout = self._layout
            rows, width_m = (
                np.flatnonzero(layout.row_channel == channel),
                layout.kinds[channel].source_width_m,
            )
            xy_m, total = layout.city.xy_m[layout.row_sensor[rows]], layout.row_total[rows]
            self._by_channel[channel] = SilentSensors.of(
                xy_m, total, self._gateway[rows], self._silent[rows], width_m
            )
        return self._by_channel[channel]


def order_of_repair(cells: Sequence[CellWindow], gateways: Collection[str]) -> list[Repair]:
    """Ranks these gateways by the blocks of the cells that they serve. Any other stays as it is."""
    names = sorted(gateways)
    place = {name: at for at, name in enumerate(names)}
    if len(names) > ONE_BY_ONE_MAX:
        return _by_shares(cells, place)
    rows = [row for cell in cells for row in cell.rows(place)]
    weights, touching = _weights(rows), defaultdict[int, list[_Row]](list)
    gains = np.zeros(len(names) + 1)  # The last collects those of the gateways that are not ranked.
    for row in rows:
        gains[row.ranked] += weights[row.channel] * row.gains()
        for ranked in row.ranked.tolist():
            touching[ranked].append(row)
    order, awaited = [], Counter(each.key for row in rows for each in row.undecided)
    for _ in names:
        rounded = gains[:-1].round(9)  # So that every processor finds the same ties.
        best = int((rounded >= rounded.max() - TIE * abs(rounded.max())).argmax())
        gain, settles = max(float(gains[best]), 0.0), []
        for row in touching[best]:
            before = row.gains()
            settles += row.repair(best)
            gains[row.ranked] += weights[row.channel] * (row.gains() - before)
        gains[best] = -np.inf
        awaited.subtract(settles)
        order.append(Repair(names[best], gain, sorted({key for key in settles if not awaited[key]})))
    return order


def _by_shares(cells: Sequence[CellWindow], place: Mapping[str, int]) -> list[Repair]:
    """A rough order, which counts neither what a repair reveals of its neighbours nor what it settles."""
    widths: dict[int, Floats] = {}
    for channel, shares in (each for cell in cells for each in cell.shares(place)):
        widths[channel] = widths.get(channel, 0.0) + shares
    kinds = [each / each.sum() for each in widths.values() if each.any()]
    gains = (np.mean(kinds, axis=0) if kinds else np.zeros(len(place))).round(9).tolist()
    return sorted((Repair(name, gains[at], []) for name, at in place.items()), key=lambda each: -each.gain)


def _weights(rows: list[_Row]) -> defaultdict[int, float]:
    """For each channel, what a unit of width counts for. A kind in decibels counts by its plain average."""
    widths = defaultdict[int, float](float)
    for row in (row for row in rows if row.width and not is_leq(row.channel)):
        widths[row.channel] += row.width
    return defaultdict(float, {channel: 1 / (len(widths) * width) for channel, width in widths.items()})


def _offsets(layout: Layout, block: Block, silent: Bools) -> Floats:
    """(district rows, 2). An unknown row counts as if each silent sensor could be a whole source off."""
    districts = measured(block.summary, layout).view(View.FIRST)
    offsets = offsets_at(districts.offsets, CONFIDENCE_DEFAULT)
    silent_share = layout.total_sums(silent) / layout.total_size
    for total in np.flatnonzero(districts.reason != Reason.KNOWN).tolist():
        spec = layout.kinds[layout.total_channel[total]]
        offsets[total] = silent_share[total] * (strength(spec) or (spec.high - spec.low) / 10)
    return offsets


def _undecided(layout: Layout, block: Block, offsets: Floats) -> Iterator[_Undecided]:
    """A rule's rolling bound is taken to narrow in step with the window's. That of a place would not.

    A rule on a derived kind comes once for each of its sources.
    """
    if (state := decode(block.summary.alerts)) is None or state.index is None:
        return
    for (terms, district), judged in zip(state.index.keys(state.rules), state.judged, strict=True):
        if judged["verdict"] != Verdict.UNDECIDED or AT in terms.name or terms.is_daily:
            continue
        key, side = (terms.name, district), int(judged["mean"] < terms.threshold)
        gap, reach = (abs(end - judged["mean"]) for end in (terms.threshold, judged[("lo", "hi")[side]]))
        rows = layout.published
        for total in set(rows.sources_of(rows.row_of[district, terms.channel]).tolist()):
            if np.isnan(gap):
                yield _Undecided(key, total, side, 0.0)
            elif gap < reach:  # Or else it is undecided for another reason than its bound.
                yield _Undecided(key, total, side, offsets[total, side] * gap / reach)
