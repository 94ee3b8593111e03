"""Reads alert states from confirmed blocks, for the routes and the metrics."""

import asyncio
import time
from contextlib import suppress
from weakref import WeakKeyDictionary

from vicinal.alerts.judging.corrections import corrected_verdicts
from vicinal.alerts.judging.suspects import Doubted
from vicinal.alerts.judging.verdicts import Judge, lines_of
from vicinal.alerts.notify import cap
from vicinal.alerts.past import Past
from vicinal.alerts.standing import Follower, Standing, Tip
from vicinal.alerts.state import Alert, Key, Known, Terms, Track, Verdict, decode
from vicinal.alerts.views import AlertView, Verdicts, Views, map_url
from vicinal.api.node import ReadNode
from vicinal.api.query.coordinator import gather
from vicinal.core.errors import InputError
from vicinal.core.layout import Layout
from vicinal.core.timing import SPAN
from vicinal.results.block import Summary
from vicinal.site import alerts_file
from vicinal.site.alerts_file import AlertSettings

SETTINGS_S = 2.0
"""How long the node's copy of the settings is taken to stand."""

Corrected = dict[Key, tuple[Verdict, Known]]


class AlertReader:
    def __init__(self, node: ReadNode) -> None:
        catalog = node.catalog
        self._catalog, self._reads, self._data_dir = catalog, node.reads, node.data_dir
        self._follower = Follower(lambda: catalog.site, node.reads)
        self.past = Past(lambda: catalog.site, node.reads)
        self._verdicts: WeakKeyDictionary[Tip, Verdicts] = WeakKeyDictionary()
        self._settings, self._loaded_s = AlertSettings(), float("-inf")

    async def standing(self) -> Standing:
        return await self._follower.standing(time.time())

    async def standing_at(self, window: int) -> Standing:
        """As that window's blocks alone tell it."""
        site, standing = self._catalog.site, Standing(as_of=window)
        cells = [site.cell(cell.id) for cell in site.plan_at(window).cells]
        for cell, entry in zip(
            cells, await gather(self._reads.window(c.id, window) for c in cells), strict=True
        ):
            if entry and (state := decode(entry.summary.alerts)):
                tip = Tip(cell.id, entry.summary, state, {track.key: track for track in state.tracks}, True)
                standing.tips |= dict.fromkeys(cell.districts, tip)
                standing.tracks |= tip.tracks
            else:
                standing.stale |= set(cell.districts)
        return standing

    def verdicts(self, tip: Tip) -> Verdicts | None:
        """None for a block that was published without alerts."""
        if tip.state is not None and tip not in self._verdicts:
            layout = self._layout(tip.cell, tip.summary)
            doubted = Doubted(tip.summary, layout)

            def suspects(terms: Terms, district: str) -> tuple[str, ...]:
                return doubted.in_district(district, terms.channel)

            lines = tip.state.lines or lines_of(layout, tip.state.rules)
            self._verdicts[tip] = Verdicts(tip.state, lines, suspects if doubted else None)
        return self._verdicts.get(tip)

    def view(self, views: Views, standing: Standing, track: Track, alert: Alert) -> AlertView:
        """Of an alert that is open."""
        tip = standing.tips[alert.district]
        unseen = alert.district in standing.stale or alert.district in standing.unavailable
        view = views.present(alert, track, self.verdicts(tip), unseen)
        view.provisional = tip.is_provisional(alert)
        return view

    async def corrected(self, tip: Tip) -> Corrected:
        """The verdicts that the stored results now give otherwise."""
        site, state = self._catalog.site, tip.state
        if state is None:
            return {}
        if state.lines is None:
            return {(change.rule, change.district): (change.now, change.known) for change in state.changes}
        judge = Judge(self._layout(tip.cell, tip.summary), state.rules, state.lines)
        stored = []
        for cell, first, end in self._catalog.cells_over(
            max(0, state.window + 1 - judge.reach), state.window + 1
        ):
            if not set(site.cell(cell).districts).isdisjoint(state.lines.districts):
                for start in range(first, end, SPAN):
                    stored += [
                        (cell, entry)
                        for entry in await self._reads.windows(cell, start, min(start + SPAN, end))
                    ]
        summaries = ((entry.summary, self._layout(cell, entry.summary)) for cell, entry in stored)
        return await asyncio.to_thread(corrected_verdicts, judge, state, summaries)

    def views(self) -> Views:
        site = self._catalog.site
        return Views(site.settings.timing, map_url(site, self._current_settings()), site.shared.simulated)

    def cap_writer(self) -> cap.Writer:
        return cap.Writer(self._catalog.site, self._current_settings().sender, self.views())

    def _layout(self, cell: str, summary: Summary) -> Layout:
        return self._catalog.site.layout(cell, summary.configuration)

    def _current_settings(self) -> AlertSettings:
        if time.monotonic() - self._loaded_s > SETTINGS_S:
            self._loaded_s = time.monotonic()
            with suppress(InputError):  # The node's status names the mistake.
                self._settings = alerts_file.load_kept(self._catalog.site.path, self._data_dir)
        return self._settings


_readers: WeakKeyDictionary[ReadNode, AlertReader] = WeakKeyDictionary()


def reader_of(node: ReadNode) -> AlertReader:
    if node not in _readers:
        _readers[node] = AlertReader(node)
    return _readers[node]
