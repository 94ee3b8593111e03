"""Reads alert states from confirmed blocks, for the routes and the metrics."""

import asyncio
import dataclasses
import time
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime
from enum import Enum, auto
from weakref import WeakKeyDictionary

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vicinal.aio import in_pieces
from vicinal.alerts.judging.assessment import Assessment
from vicinal.alerts.judging.corrections import corrected_verdicts
from vicinal.alerts.judging.recent import Recent
from vicinal.alerts.judging.suspects import SuspectSensors
from vicinal.alerts.judging.verdicts import Judge, index_of
from vicinal.alerts.judging.watches import Watch
from vicinal.alerts.merge import GAP_SPANS_MAX, LOOK_BACK_WINDOWS, since_checkpoint
from vicinal.alerts.notify import cap
from vicinal.alerts.records import RecordReader
from vicinal.alerts.state import Alert, Key, Known, Link, State, Terms, Track, Verdict, decode
from vicinal.alerts.status import AlertStatus, Head, StatusReader
from vicinal.alerts.views import AlertView, Verdicts, Views, map_url
from vicinal.api.node import ReadNode
from vicinal.api.query import first
from vicinal.api.query.coordinator import gather
from vicinal.api.query.entry import Entry
from vicinal.api.query.own_blocks import OwnBlocks
from vicinal.api.query.stoppages import StoppageReader
from vicinal.core.arrays import Bools
from vicinal.core.errors import InputError, VicinalError
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import SPAN
from vicinal.results.block import Summary
from vicinal.site import alerts_file
from vicinal.site.alerts_file import AlertSettings

FOLLOW_S = 5.0
SETTINGS_S = 2.0
"""How long the node's copy of the settings is taken to stand."""

Corrected = dict[Key, tuple[Verdict, Known, bool]]
"""Each verdict, its numbers, and whether it is clear."""
ALERTS_A_PIECE = 32
"""Other reads are answered after each so many alerts of an answer. They take up to 30 ms."""


class Hindsight(Enum):
    """How much an answer about a past time has of what was published since."""

    NONE = auto()
    VERDICTS = auto()
    """Those of a window that was filled in, and those that late data has overturned."""
    FIGURES = auto()
    """Also the figures that late data has changed under a verdict that stands."""


def _moved(before: NDArray[np.void], after: NDArray[np.void]) -> Bools:
    """Which series' figures differ by more than rounding."""
    names = "mean", "lo", "hi", "observed"
    same = [np.isclose(before[name], after[name], atol=1e-4, equal_nan=True) for name in names]
    return ~np.asarray(np.all(same, axis=0))


class AlertReader:
    def __init__(self, node: ReadNode) -> None:
        catalog = node.catalog
        self._catalog, self._reads, self._data_dir = catalog, node.reads, node.data_dir
        self._access = node.access
        self.past = RecordReader(lambda: catalog.site, node.reads, node.reads.expired_records)
        self._statuses = StatusReader(
            lambda: catalog.site, node.reads, OwnBlocks(node.data_dir), self.past.state_at
        )
        self._verdicts: WeakKeyDictionary[Head, Verdicts] = WeakKeyDictionary()
        self._settings, self._loaded_s = AlertSettings(), float("-inf")
        self.stoppages = StoppageReader(node)
        self._cap_entries: tuple[object, dict[Link, bytes]] = None, {}
        """Those of the last feed, with their `Writer.basis`."""
        self._background = node.background
        self._following: asyncio.Task[None] | None = None

    async def status(self) -> AlertStatus:
        status = await self._statuses.status(self._access.now_s())
        if status.listed and (self._following is None or self._following.done()):
            self._following = self._background.attempt(self._follow())
        return status

    async def _follow(self) -> None:
        """Reads on until no alert is open. A lost cell keeps those last seen, which must be recent."""
        while True:
            await asyncio.sleep(min(self._catalog.site.timing.window_s / 2, FOLLOW_S))
            with suppress(VicinalError):
                if not (await self._statuses.status(self._access.now_s())).listed:
                    return

    async def status_at(self, window: int, hindsight: Hindsight) -> AlertStatus:
        """The alerts' status at the close of that window."""
        site, status = self._catalog.site, AlertStatus(as_of=window)
        cells = [site.cell(cell.id) for cell in site.plan_at(window).cells]
        found = await gather(self._head_at(cell.id, window, hindsight) for cell in cells)
        for cell, head in zip(cells, found, strict=True):
            if head:
                status.heads |= dict.fromkeys(cell.districts, head)
                status.sources |= {head.number}
                status.tracks |= head.shown.tracks
            if not head or head.summary.window < window:
                status.stale |= set(cell.districts)
        return status

    async def _head_at(self, cell: str, window: int, hindsight: Hindsight) -> Head | None:
        """A window that was filled in later has no alerts of its own. Those of the last live one stood.

        One that was filled in ahead of the next live window has some, but nobody knew them at its time.
        """
        entry = await self._reads.window(cell, window)
        if not entry or not (state := decode(entry.summary.alerts)):
            return None
        chain, on_time = [state], hindsight == Hindsight.NONE
        if not state.live or (on_time and first.is_filled_in(entry)):
            live = await self._live_before(cell, window, on_time)
            chain = since_checkpoint(each for _, each in live)
            if on_time:
                if not live:
                    return None
                entry, state = live[-1]
        return Head(cell, entry.summary, state, chain or [state])

    async def _live_before(self, cell: str, end: int, on_time: bool) -> list[tuple[Entry, State]]:
        """Some live blocks before that window, oldest first, with the last checkpoint if that is in reach.

        With `on_time`, they end with one that was not filled in.
        """
        floor = max(self._catalog.site.span(cell)[0], end - GAP_SPANS_MAX * SPAN)
        found, size = list[tuple[Entry, State]](), LOOK_BACK_WINDOWS

        def live(entries: Sequence[Entry]) -> list[tuple[Entry, State]]:
            return [(each, s) for each in entries if (s := decode(each.summary.alerts)) and s.live]

        while end > floor and not any(state.is_checkpoint for _, state in found):
            start = max(floor, end - size)
            found = await asyncio.to_thread(live, await self._reads.windows(cell, start, end)) + found
            while on_time and found and first.is_filled_in(found[-1][0]):
                found.pop()
            end, size = start, SPAN
        return found

    def verdicts(self, head: Head) -> Verdicts | None:
        """A block's verdicts, or None if it was published without alerts.

        They name the suspects that they were judged with, whichever revision of the block this node has read.
        """
        if head.state is not None and head not in self._verdicts:
            then = first.suspects(head.summary, self._catalog.index(head.cell, head.summary.configuration))
            summary = dataclasses.replace(head.summary, suspects=then)
            self._verdicts[head] = self._judged(head.cell, summary, head.state)
        return self._verdicts.get(head)

    def _judged(self, cell: str, summary: Summary, state: State) -> Verdicts:
        """The state's verdicts, which name the summary's suspects."""
        layout = self._layout(cell, summary)
        sensors = SuspectSensors(summary, layout)

        def suspects(terms: Terms, district: str) -> tuple[str, ...]:
            return sensors.names(Watch(terms.place, district, terms.channel))

        return Verdicts(state, state.index or index_of(layout, state.rules), suspects if sensors else None)

    def view(self, views: Views, status: AlertStatus, track: Track, alert: Alert) -> AlertView:
        """An open alert, as readers see it."""
        head = status.heads[alert.district]
        unseen = alert.district in status.stale or alert.district in status.unavailable
        view = views.present(alert, track, self.verdicts(head), unseen)
        view.provisional = head.is_provisional(alert)
        if status.is_unconfirmed(alert):
            view.unconfirmed = True
        return view

    async def corrected(self, head: Head, hindsight: Hindsight) -> Corrected:
        """The verdicts, or with `FIGURES` also the figures, that the stored results now give otherwise."""
        site, state = self._catalog.site, head.state
        if state is None or hindsight == Hindsight.NONE:
            return {}
        if state.index is None:
            return {(each.rule, each.district): (each.now, each.known, False) for each in state.changes}
        judge = Judge(self._layout(head.cell, head.summary), state.rules, state.index)
        recent = Recent(judge, judge.reach + 1, None)
        for cell, *windows in self._catalog.cells_over(
            max(0, state.window + 1 - judge.reach), state.window + 1
        ):
            if not set(site.cell(cell).districts).isdisjoint(state.index.districts):
                await self._note(recent, cell, *windows)
        changed = corrected_verdicts(judge, state)
        if not changed and hindsight == Hindsight.VERDICTS:
            return {}
        trial = self.views().simulated
        fresh = Assessment(judge, recent, head.tracks, {}, head.summary, trial, None)
        judged, as_read = fresh.judgement.judged, fresh.judgement.as_read.astype("<f4")
        again = replace(
            state, verdicts=judged.tobytes(), marks=fresh.marks.tobytes(), as_read=as_read.tobytes()
        )
        now = self._judged(head.cell, head.summary, again)
        if hindsight == Hindsight.FIGURES:
            moved = _moved(state.judged, judged)
            for key, series in judge.series_of.items():
                if key in changed or (moved[series] and series not in judge.daily):
                    changed[key] = now.verdict(series), now.known(series)
        return {key: (*each, now.is_clear(judge.series_of[key], trial)) for key, each in changed.items()}

    async def _note(self, recent: Recent, cell: str, begin: int, end: int) -> None:
        def note(entries: Sequence[Entry]) -> None:
            for entry in entries:
                recent.note(entry.summary, self._layout(cell, entry.summary), None)

        for start in range(begin, end, SPAN):
            await asyncio.to_thread(note, await self._reads.windows(cell, start, min(start + SPAN, end)))

    def views(self) -> Views:
        site = self._catalog.site
        now = site.timing.window_at(self._access.now_s())
        return Views(site.timing, map_url(site, self._current_settings()), site, now)

    async def cap_feed(self, links: Sequence[Link], updated: datetime, unavailable: Sequence[str]) -> bytes:
        """A message never changes, so only those that the last feed lacked are rendered."""
        writer = self.cap_writer()
        if self._cap_entries[0] != writer.basis:
            self._cap_entries = writer.basis, {}
        basis, known = self._cap_entries

        def entry(link: Link) -> bytes:
            if link not in known:
                known[link] = writer.entry(link)
            return known[link]

        entries = await in_pieces(map(entry, links), ALERTS_A_PIECE)
        self._cap_entries = basis, dict(zip(links, entries, strict=True))
        return writer.feed(entries, updated, unavailable)

    def cap_writer(self) -> cap.Writer:
        sender, former = self._current_settings().sender, alerts_file.former_senders(self._data_dir)
        return cap.Writer(self._catalog.site, sender, self.views(), former)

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
