"""How every district's alerts stand now, from the newest block of its cell."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable, Hashable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Protocol

from msgspec import structs

from vicinal.alerts import lifecycle
from vicinal.alerts.merge import (
    GAP_SPANS_MAX,
    LOOK_BACK_WINDOWS,
    checkpoint_of,
    left_out,
    merged,
    since_checkpoint,
)
from vicinal.alerts.retired_gaps import Unfilled, Unlisted, unlisted
from vicinal.alerts.settling import Shown, is_named, shown, version_of
from vicinal.alerts.state import Alert, Event, Key, Known, Link, Phase, State, Track, decode
from vicinal.alerts.tenure import Tenure, tenures_by_cell
from vicinal.core.errors import Unavailable, VicinalError
from vicinal.core.timing import DAY_S, FOREVER, SPAN
from vicinal.results.block import Summary
from vicinal.site.site import Site

STALE_AFTER_S = 60
READ_S_MAX = 5.0
FIRST_PAGE_WINDOWS = 4


class Entry(Protocol):
    @property
    def window(self) -> int: ...

    @property
    def summary(self) -> Summary: ...


class Reads(Protocol):
    """Committed blocks. Those for readers are also confirmed by a majority."""

    def newest(self, cell_id: str, /) -> Awaitable[Entry | None]: ...

    def window(self, cell_id: str, window: int, /) -> Awaitable[Entry | None]: ...

    def windows(self, cell_id: str, first: int, end: int, /) -> Awaitable[Sequence[Entry]]: ...

    def spans(self, cell_id: str, first_span: int, /) -> Awaitable[Iterable[int]]: ...


@dataclass(eq=False)
class Head:
    """A cell's newest block, with the states before it that still count."""

    cell: str
    summary: Summary
    state: State | None
    chain: list[State]
    """Oldest first, from the newest checkpoint if that was found."""
    doubtful: bool = False
    """Whether the search for that checkpoint failed."""
    end: int = FOREVER
    """The window from which the cell's districts belong to a later plan."""
    floor: int = 0
    """The window before the cell's first, once the earlier cells' blocks are no longer read with its own."""
    number: int = field(default_factory=itertools.count().__next__)

    @property
    def checkpoint(self) -> int:
        return checkpoint_of(self.chain)

    @property
    def is_checkpoint(self) -> bool:
        return self.checkpoint == self.summary.window

    @property
    def is_founding(self) -> bool:
        """Whether its builders knew of no block before its chain, and have yet to make a checkpoint."""
        return self.checkpoint < 0 and any((0, state.window) in state.gaps for state in self.chain)

    def is_provisional(self, alert: Alert) -> bool:
        """Whether no checkpoint has its opening, which a block that is still being decided may move."""
        if alert.is_open and alert.raised_at == self.checkpoint:  # It may come from a rival of that block.
            return not any(track.alert == alert for track in self.chain[0].tracks)
        return alert.is_open and alert.raised_at > self.checkpoint

    @cached_property
    def tracks(self) -> dict[Key, Track]:
        return merged(self.chain)

    @cached_property
    def shown(self) -> Shown:
        return shown(self.chain, self.tracks, self.doubtful, self.floor)


@dataclass
class AlertStatus:
    """The city at one moment."""

    heads: dict[str, Head] = field(default_factory=dict)
    """For each district that is not retired and has been judged."""
    newest: int = -1
    """The newest window of any cell. Plans begin and end by this, not by the clock, which may be wrong."""
    as_of: int | None = None
    """The newest window that every confirmed district has been judged in."""
    unavailable: set[str] = field(default_factory=set)
    """Districts whose newest block could not be read. Their tracks are the last that this node saw."""
    doubtful: set[str] = field(default_factory=set)
    """Districts whose newest block missed earlier ones that cannot be read, or that tell another story."""
    unanchored: set[str] = field(default_factory=set)
    """The first sort of those."""
    stale: set[str] = field(default_factory=set)
    """Districts that have had no verdicts lately, or ever."""
    incomplete: dict[str, int] = field(default_factory=dict)
    """Districts whose builders went on without windows that may have told something, and the end of those."""
    retracted: set[str] = field(default_factory=set)
    """Those of them whose newest verdicts were retracted. The ones before give no all-clear."""
    unversioned: set[str] = field(default_factory=set)
    """Those to which a retraction has left no checkpoint, below the level at which versions are lifted."""
    tracks: dict[Key, Track] = field(default_factory=dict)
    unsettled: set[str] = field(default_factory=set)
    successors: list[Alert] = field(default_factory=list)
    """As in `Shown`."""
    ended: list[Track] = field(default_factory=list)
    """The tracks of retired districts."""
    orphans: list[Link] = field(default_factory=list)
    """Their open alerts, withdrawn."""
    twins: list[Track] = field(default_factory=list)
    """Alerts that `tracks` went on without. Only a checkpoint settles which of two is closed."""
    unread: list[Tenure] = field(default_factory=list)
    """Long retired districts whose last alerts could not be read."""
    sources: frozenset[int] = frozenset()
    """The numbers of all the heads that it rests on, those of earlier plans too."""

    @property
    def edition(self) -> Hashable:
        """Two with the same edition say the same."""
        doubts = map(frozenset, (self.stale, self.unavailable, self.doubtful, self.incomplete))
        return self.sources, *doubts, self.as_of, len(self.ended)

    def is_unconfirmed(self, alert: Alert) -> bool:
        """Whether a block that cannot be read may have ended this open alert, or told more of it."""
        if alert.district in self.unavailable or alert.district in self.doubtful:
            return True
        return alert.steps[0].window < self.incomplete.get(alert.district, 0)

    @cached_property
    def open(self) -> list[tuple[Track, Alert]]:
        return sorted(
            ((track, track.alert) for track in self.tracks.values() if track.alert),
            key=lambda each: each[0].key,
        )

    @cached_property
    def open_ids(self) -> set[str]:
        """No ending of these is listed. It is `unsettled`, or its block was left behind."""
        return {alert.id for _, alert in self.open}

    @property
    def listed(self) -> list[tuple[Track, Alert]]:
        """What readers are given as open. Any of the twins may have been read before, so none is left out."""
        return [*self.open, *((track, track.alert) for track in self.twins if track.alert)]


@dataclass
class _Found:
    """What the cells of one tenure have shown, from the newest back."""

    heads: list[Head] = field(default_factory=list)
    error: VicinalError | None = None
    doubtful: bool = False
    settled: bool = False
    last: State | None = None
    """In place of any heads, if the tenure's last window has expired."""

    @property
    def head(self) -> Head | None:
        return self.heads[0] if self.heads else None

    def add(self, head: Head | None, error: VicinalError | None, begins: int) -> None:
        self.doubtful |= bool(head and head.doubtful) or bool(error and self.head)
        self.error = self.error or (None if self.head else error)
        if head:
            self.heads.append(head)
            self.settled = head.checkpoint >= 0 or head.summary.window - LOOK_BACK_WINDOWS >= begins
        self.settled |= error is not None

    @property
    def is_whole(self) -> bool:
        """Whether no window is missing since the last checkpoint."""
        windows = [state.window for head in reversed(self.heads) for state in head.chain]
        return bool(windows) and not self.doubtful and windows[-1] - windows[0] < len(windows)

    def left_out(self, tenure: Tenure) -> list[tuple[Alert, Alert | None]]:
        """The alerts that the present tracks went on without, each with its twin in those."""
        if sum(len(head.chain) for head in self.heads) < 2:
            return []
        tracks = self.tracks(tenure)
        twins = {key: track.alert for key, track in tracks.items()}
        return [
            (each, twins.get((each.rule, each.district))) for each in left_out(self.states(tenure), tracks)
        ]

    def show(self, tenure: Tenure, status: AlertStatus) -> None:
        """Adds the alerts of districts that are still in the site."""
        names, doubtful = tenure.districts, self.doubtful or self.error is not None
        alone = len(self.heads) == 1 and self.heads[0].doubtful == doubtful
        floor = self.head.floor if self.head else 0
        seen = self.heads[0].shown if alone else shown(self.states(tenure), None, doubtful, floor)
        if not self.is_whole:
            chain = since_checkpoint(self.states(tenure))
            alerts = (track.alert for key, track in seen.tracks.items() if track.alert and key[1] in names)
            if unsure := {alert.district for alert in alerts if _may_be_renamed(alert, chain)}:
                seen = shown(chain, doubtful=True, floor=floor)
                status.doubtful |= unsure
        tracks = {key: track for key, track in seen.tracks.items() if key[1] in names}
        status.tracks |= tracks
        status.unsettled |= seen.unsettled & {track.alert.id for track in tracks.values() if track.alert}
        status.successors += (alert for alert in seen.successors if alert.district in names)
        # A successor is sent at once, and listed only when its id is sure.
        status.incomplete |= {alert.district: 0 for alert in seen.successors if alert.district in names}
        if ends := [end for head in self.heads for state in head.chain for first, end in state.gaps if first]:
            status.incomplete |= dict.fromkeys(names, max(ends))
        heirs: dict[Key, Alert] = {}
        for alert, _ in self.left_out(tenure):
            if not self.is_whole:  # While a block is missing, the next checkpoint may yet go on with it.
                status.doubtful.add(alert.district)
            elif alert.id not in status.unsettled:
                track = tracks.get(key := (alert.rule, alert.district))
                heir = heirs.setdefault(key, (track and track.alert) or alert)
                merging = structs.replace(alert, replaced_by=None if heir is alert else heir.id)
                version = version_of(since_checkpoint(self.states(tenure)), floor)
                status.twins.append(Track(*key, Phase.OPEN, merging, version=version))

    def tracks(self, tenure: Tenure) -> dict[Key, Track]:
        if len(self.heads) != 1:
            return merged(self.states(tenure))
        return {key: track for key, track in self.heads[0].tracks.items() if key[1] in tenure.districts}

    def states(self, tenure: Tenure) -> list[State]:
        return [state.of_districts(tenure.districts) for head in self.heads for state in head.chain]


class StatusReader:
    def __init__(
        self,
        site: Callable[[], Site],
        reads: Reads,
        local: Reads | None = None,
        state_at: Callable[[str, int], Awaitable[State | None]] | None = None,
    ) -> None:
        """`local` has this node's own blocks, which it may have told of since `reads` last confirmed one.

        `state_at` reads a cell's window even once that has expired.
        """
        self._state_at, self._last_states = state_at, dict[str, State]()
        self._site, self._reads, self._local = site, reads, local
        self._tenures: tuple[int, dict[str, list[Tenure]]] = (0, {})
        self._heads: dict[str, Head] = {}
        self._final: set[str] = set()
        """Ended cells whose last window has been read."""
        self._unlisted: dict[Hashable, Unlisted] = {}

    async def status(self, now_s: float) -> AlertStatus:
        """Reads how every district stands. `now_s` only marks what is stale.

        It raises `Unavailable` only if no current district can be read. The current plan is the last with a
        block. A later plan's cell that does not answer may have begun, so its districts are unavailable.
        """
        site, status = self._site(), AlertStatus()
        found = await self._search(site, status, now_s)
        status.sources = frozenset(head.number for each in found.values() for head in each.heads)
        going: set[str] = set()
        windows: list[tuple[frozenset[str], int]] = []
        for tenure, each in sorted(found.items(), key=lambda item: item[0].first):
            head, long_over = each.head, status.newest > tenure.end + LOOK_BACK_WINDOWS
            ended = head is not None and head.summary.window == tenure.end - 1
            if each.last:
                _retire(status, list(merged([each.last]).values()), tenure.end - 1)
            elif (each.error or each.doubtful) and long_over:
                status.unread.append(tenure)
            elif not each.error and (long_over or (ended and each.is_whole)):
                _retire(status, list(each.tracks(tenure).values()), tenure.end - 1)
                status.orphans += itertools.starmap(lifecycle.replaced, each.left_out(tenure))
                await self._add_gaps(site, status, tenure, each)
            else:
                # A district that returns waits until its earlier tenure has been settled.
                status.unavailable |= tenure.districts & going if head or each.error else set()
                ours = replace(tenure, districts=tenure.districts - going)
                going |= ours.districts
                judged = max((state.window for state in head.chain), default=0) if head else tenure.first - 1
                windows += [] if ended else [(ours.districts, judged)]
                each.show(ours, status)
                status.heads |= dict.fromkeys(ours.districts, head) if head else {}
                status.unavailable |= ours.districts if each.error else set()
                status.unanchored |= ours.districts if each.doubtful else set()
        status.doubtful |= status.unanchored
        current = (site.cell(cell.id) for cell in site.plan_at(status.newest).cells)
        if all(status.unavailable.issuperset(cell.districts) for cell in current):
            errors = [each.error for each in found.values() if each.error]
            raise errors[0] if errors else Unavailable("the districts' alerts are being handed over")
        timing = site.settings.timing
        retracted = _last_retracted(site)
        for names, at in windows:
            if 0 <= at < retracted:  # No block has carried over what the retracted ones told.
                status.incomplete |= dict.fromkeys(names, retracted)
                status.retracted |= names
            elif retracted and site.level < 3:
                low = {name for name in names & status.heads.keys() if status.heads[name].is_founding}
                status.incomplete |= dict.fromkeys(low, at + 1)
                status.unversioned |= low
            # A clock that is behind a published window cannot tell how old that is.
            behind = now_s + STALE_AFTER_S < timing.close_s(at) and names <= status.heads.keys()
            if behind or timing.close_s(at + 1) + STALE_AFTER_S < now_s:
                status.stale |= names
        as_of = min((at for names, at in windows if not names <= status.unavailable), default=-1)
        status.as_of = as_of if as_of >= 0 else None
        return status

    async def _add_gaps(self, site: Site, status: AlertStatus, tenure: Tenure, found: _Found) -> None:
        """Adds what was told in a retired tenure's gaps. Its districts are incomplete until that is known."""
        last = (gap for state in since_checkpoint(found.states(tenure)) for gap in state.gaps if gap[0])
        if not (
            gaps := sorted({(max(first, tenure.first), end) for first, end in last}, key=lambda gap: -gap[1])
        ):
            return
        oldest = status.newest - site.longest_lateness_days * DAY_S // site.timing.window_s
        spans = {cell: site.span(cell) for cell, its in self._tenures[1].items() if tenure in its}

        async def states(first: int, end: int) -> list[State]:
            parts = ((cell, max(first, begins), min(end, ends)) for cell, (begins, ends) in spans.items())
            entries = [
                each for part in parts if part[1] < part[2] for each in await self._reads.windows(*part)
            ]
            if len(entries) < end - first and end > oldest:
                raise Unfilled
            return list(filter(None, (decode(each.summary.alerts) for each in entries)))

        if (key := (tenure.districts, tenure.first, *gaps)) not in self._unlisted:
            try:
                async with asyncio.timeout(READ_S_MAX / 2):
                    self._unlisted[key] = await unlisted(tenure, gaps, found.tracks(tenure), states)
            except Unfilled:
                status.incomplete = dict.fromkeys(tenure.districts, 0) | status.incomplete
                return
            except (VicinalError, TimeoutError):
                status.unread.append(tenure)
                return
        status.ended += self._unlisted[key].tracks
        listed = {link.record.id for link in status.orphans}
        status.orphans += (link for name, link in self._unlisted[key].withdrawn.items() if name not in listed)

    async def _search(self, site: Site, status: AlertStatus, now_s: float) -> dict[Tenure, _Found]:
        """The newest plan first. No cell is read whose districts a later one has settled."""
        if self._tenures[0] != len(site.configurations):
            self._tenures = len(site.configurations), tenures_by_cell(site)
        tenures, days = self._tenures[1], site.retention_days(now_s)
        found: dict[Tenure, _Found] = {}
        for plan in reversed(site.plans):
            first, end = site.span(plan.cells[0].id)
            if (status.newest - end) * site.settings.timing.window_s > days * DAY_S:
                break
            waiting = {
                cell.id: unsettled
                for cell in plan.cells
                if (unsettled := [s for s in tenures[cell.id] if not found.setdefault(s, _Found()).settled])
            }
            outcomes = await asyncio.gather(*(self._try(cell, first, end) for cell in waiting))
            for (cell, unsettled), (head, error) in zip(waiting.items(), outcomes, strict=True):
                status.newest = max(status.newest, head.summary.window if head else -1)
                for tenure in unsettled:
                    found[tenure].add(head, error, first)
                    if not (head or error) and tenure.end == end < status.newest - LOOK_BACK_WINDOWS:
                        await self._add_expired(found[tenure], cell, tenure)
        return found

    async def _add_expired(self, found: _Found, cell: str, tenure: Tenure) -> None:
        try:
            if self._state_at and cell not in self._last_states:
                async with asyncio.timeout(READ_S_MAX / 2):
                    if (state := await self._state_at(cell, tenure.end - 1)) and state.is_checkpoint:
                        self._last_states[cell] = state
        except (VicinalError, TimeoutError):
            found.doubtful = found.settled = True
        if state := self._last_states.get(cell):
            found.last, found.settled = state.of_districts(tenure.districts), True

    async def _try(self, cell: str, first: int, end: int) -> tuple[Head | None, VicinalError | None]:
        """Reads a cell's head. With an error, it gives the last head that was seen."""
        if cell in self._final:
            return self._heads[cell], None
        try:
            async with asyncio.timeout(READ_S_MAX):
                return await self._read(self._reads, cell, first, end), None
        except TimeoutError:
            error: VicinalError = Unavailable(f"cell {cell} did not answer in {READ_S_MAX:g} s")
        except VicinalError as failure:
            error = failure
        with suppress(VicinalError):
            own = await self._local.newest(cell) if self._local and cell in self._heads else None
            if self._local and own and own.window > self._heads[cell].summary.window:
                await self._read(self._local, cell, first, end)
        return self._heads.get(cell), error

    async def _read(self, reads: Reads, cell: str, first: int, end: int) -> Head | None:
        if (newest := await reads.newest(cell)) is None:
            return None
        last = self._heads.get(cell)
        same = last is not None and last.summary.window == newest.window
        if last and same and last.is_checkpoint and last.end == end:
            return last
        state = decode(newest.summary.alerts)
        head = Head(cell, newest.summary, state, since_checkpoint([state] if state else []), end=end)
        if 0 < first <= newest.window - LOOK_BACK_WINDOWS:
            head.floor = first - 1
        if not head.is_checkpoint:
            _extend(head, (each for each in (last.chain if last else ()) if each.window < newest.window))
            head.doubtful = True
            with suppress(VicinalError, TimeoutError):
                async with asyncio.timeout(READ_S_MAX / 2):
                    await _look_back(reads, head, first, far=not same or bool(last and last.doubtful))
                head.doubtful = False
        # A crowd reads a new block at once. Its readers share an answer only if they share the head.
        last = self._heads.get(cell)
        same = last is not None and last.summary.window == newest.window
        if last and same and (last.chain, last.doubtful, last.end) == (head.chain, head.doubtful, end):
            return last
        if cell not in self._final:
            self._heads[cell] = head
            if head.is_checkpoint and newest.window == end - 1 and reads is self._reads:
                self._final.add(cell)
        return head


def _last_retracted(site: Site) -> int:
    """The latest window at which a retraction begins. One of a time that had yet to come took no block."""
    firsts = [
        entry.retracted[0]
        for entry in (each.time for each in site.configurations)
        if entry and entry.retracted and site.timing.start_s(entry.retracted[0]) <= entry.at_s - entry.step_s
    ]
    return max(firsts, default=0)


async def _look_back(reads: Reads, head: Head, begins: int, far: bool) -> None:
    """Looks for missing windows that have been decided since. With `far`, past a long gap too."""
    window = head.summary.window
    end = max(begins, window - LOOK_BACK_WINDOWS, head.checkpoint + 1)
    await _read_back(reads, head, end, window)
    if far and begins < end and head.checkpoint < end - 1:
        spans = (span for span in await reads.spans(head.cell, begins // SPAN) if span * SPAN < end)
        for span in sorted(spans, reverse=True)[:GAP_SPANS_MAX]:
            await _read_back(reads, head, max(begins, span * SPAN), min(end, (span + 1) * SPAN))


async def _read_back(reads: Reads, head: Head, first: int, end: int) -> None:
    """Reads older blocks as far as a checkpoint, which is mostly near the end."""
    count = FIRST_PAGE_WINDOWS
    while end > (first := max(first, head.checkpoint + 1)):
        start = max(first, end - count)
        states = (decode(each.summary.alerts) for each in await reads.windows(head.cell, start, end))
        _extend(head, filter(None, states))
        end, count = start, 2 * count


def _may_be_renamed(alert: Alert, chain: list[State]) -> bool:
    """Whether it is only inferred, and an earlier block, which may have raised it first, is missing."""
    earlier = [state for state in chain if state.window < alert.steps[0].window]
    return len(earlier) < alert.steps[0].window - chain[0].window and not is_named(chain, alert)


def _extend(head: Head, states: Iterable[State]) -> None:
    head.chain = since_checkpoint({state.window: state for state in (*states, *head.chain)}.values())


def _retire(status: AlertStatus, tracks: list[Track], last: int) -> None:
    status.ended += tracks
    closed = (lifecycle.close(track, Event.WITHDRAWN, Known(last))[1] for track in tracks)
    status.orphans += filter(None, closed)
