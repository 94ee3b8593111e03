"""Groups the spells of all cells into incidents: adjacent gateways that fell silent at about the same time.

This is a pure function of committed records, so every node finds the same incidents, under the same ids.
"""

import hashlib
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from vicinal.alerts.state import Key
from vicinal.core.sensors.groups import is_group
from vicinal.core.timing import FOREVER, Timing
from vicinal.outages.record import Gateway, Record, Spell, hold_windows

TOGETHER_S = 1800
"""Neighbours that fail further apart than this are two incidents, or a long-dead one would hide a new one."""


class Page(NamedTuple):
    record: Record
    following: int | None
    """The first window of the next page. None for a cell's newest."""


@dataclass(frozen=True)
class Silence:
    """A gateway's whole spell, from all the pages and cells that have a piece of it."""

    gateway: Gateway
    first: int
    end: int
    """`FOREVER` while it is silent."""
    is_over: bool
    """Whether it has since reported for long enough."""
    counts: bool
    """Whether it has lasted long enough."""
    connected: bool
    """Whether it sends heartbeats or, once it is back, did so for most of the time."""
    named: int
    """Its `first` as that was told."""
    back: int = 0
    """As `Spell.back`."""

    @property
    def seniority(self) -> tuple[int, int, str]:
        return self.first, self.named, self.gateway.id


@dataclass(eq=False)
class Incident:
    silences: list[Silence]
    """The first began it, and names it."""
    merged: "tuple[int, Incident] | None" = None
    """The window in which a later failure joined it to an older incident, and that."""

    @property
    def id(self) -> str:
        _, first, gateway = self.silences[0].seniority
        return f"{first}-{hashlib.blake2b(gateway.encode(), digest_size=4).hexdigest()}"

    @property
    def is_of_devices(self) -> bool:
        """Whether its silences are of groups. If so, all are."""
        return is_group(self.silences[0].gateway.id)

    @property
    def first(self) -> int:
        return self.silences[0].first

    @property
    def end(self) -> int:
        """`FOREVER` while it is open."""
        if self.merged:
            return self.merged[0]
        return max(each.end if each.is_over else FOREVER for each in self.silences)

    @property
    def peak(self) -> int:
        """The last of the windows in which most of its gateways were silent. It must have ended."""
        end, firsts = self.end, sorted(each.first for each in self.silences)
        ends = sorted(min(each.end, end) for each in self.silences)
        return max((bisect_right(firsts, at - 1) - bisect_right(ends, at - 1), at - 1) for at in ends)[1]

    @property
    def districts(self) -> set[str]:
        return {name for each in self.silences for name in each.gateway.districts}

    def may_reach(self, districts: set[str]) -> bool:
        """Whether gateways of these could be part of it."""
        gateways = (each.gateway for each in self.silences)
        return any(not districts.isdisjoint(each.districts + each.neighbours_districts) for each in gateways)

    def undecided(self, pages: Iterable[Page], since_listed: Iterable[str] = ()) -> Counter[Key]:
        """For how many of its windows each rule had no verdict, in each of its districts then or since."""
        windows, districts, end = Counter[Key](), self.districts.union(since_listed), self.end
        runs = (run for record, _ in pages if self.first <= record.window for run in record.undecided)
        counted: dict[
            Key, int
        ] = {}  # A run that was carried over a retraction can be on several later pages.
        for run in sorted(
            (r for r in runs if r.first < end and r.district in districts), key=lambda r: r.first
        ):
            since = counted.get(key := (run.rule, run.district), self.first)
            windows[key] += max(min(run.end, end) - max(run.first, since), 0)
            counted[key] = max(since, run.end)
        return +windows


def first_window_of(incident_id: str) -> int | None:
    first, _, digest = incident_id.partition("-")
    return int(first) if first.isascii() and first.isdigit() and len(first) <= 12 and digest else None


def together_windows(timing: Timing) -> int:
    return max(hold_windows(timing), TOGETHER_S // timing.window_s)


def incidents(pages: Sequence[Page], timing: Timing) -> list[Incident]:
    """Oldest first.

    A silence that does not count yet still joins its neighbours, and may come to name the incident. So one
    failure that spreads over a few windows, or over cells that publish moments apart, never has two ids.
    Groups that fall silent in one window join wherever they are, as all do when no hub reports.
    """
    together, hold = together_windows(timing), hold_windows(timing)
    of: dict[tuple[int, int, str], Incident] = {}
    newest: dict[str, Silence] = {}
    first_group: dict[int, str] = {}
    named_by, merged = defaultdict[str, set[str]](set), []
    silences = (each for each in joined(pages, timing) if each.counts or each.end == FOREVER)
    for silence in sorted(silences, key=lambda each: each.seniority):
        name = silence.gateway.id
        at_once = [first_group.setdefault(silence.first, name)] if is_group(name) else []
        around = filter(None, map(newest.get, {*silence.gateway.neighbours, *named_by[name], *at_once}))
        met = {
            of[each.seniority] for each in around if silence.first < min(each.end, each.first + together + 1)
        }
        oldest, *others = sorted(met, key=lambda each: each.silences[0].seniority) or [Incident([])]
        for other in [each for each in others if each.first + hold <= silence.first]:
            if silence.counts:
                other.merged = silence.first, oldest
                merged.append(other)
            else:  # It may have been announced, so it must not end for a silence that may come to nothing.
                others.remove(other)
        added = [*(each for other in others for each in other.silences), silence]
        oldest.silences += added
        of |= {each.seniority: oldest for each in added}
        newest[name] = silence
        for neighbour in silence.gateway.neighbours:
            named_by[neighbour].add(name)
    found = (each for each in {*of.values(), *merged} if each.silences[0].counts)
    return sorted(found, key=lambda each: each.silences[0].seniority)


def joined(pages: Sequence[Page], timing: Timing) -> Iterator[Silence]:
    """Each gateway's silences. Pieces are one if they touch, or lie around too short a return."""
    pieces = defaultdict[str, list[tuple[Spell, Page]]](list)
    newest, hold = max((page.record.window for page in pages), default=0), hold_windows(timing)
    for page in pages:
        for spell in page.record.spells:
            pieces[spell.gateway.id].append((spell, page))
    for own in pieces.values():
        run: list[tuple[Spell, Page]] = []
        reach = -1
        for piece in sorted(
            _with_known_ends(own), key=lambda piece: (piece[0].first, piece[1].record.window)
        ):
            if run and piece[0].first > reach:
                silence = _whole(run, hold, newest)
                if not silence.counts or piece[0].first - reach >= hold:
                    yield silence
                    run = []
            run.append(piece)
            reach = max(reach, _end(*piece))
        yield _whole(run, hold, newest)


def _with_known_ends(pieces: list[tuple[Spell, Page]]) -> Iterator[tuple[Spell, Page]]:
    """A page that a retraction has cut short lacks the ends of its spells, which a later page has."""
    ended = [(spell.first, spell.end) for spell, _ in pieces if spell.end]
    for spell, page in pieces:
        if spell.end is None and page.following and page.following > page.record.window + 1:
            end = max((end for first, end in ended if first <= spell.first), default=-1)
            yield spell, page._replace(following=end) if page.record.window < end < page.following else page
        else:
            yield spell, page


def _end(spell: Spell, page: Page) -> int:
    return spell.end or page.following or FOREVER


def _whole(pieces: list[tuple[Spell, Page]], hold: int, newest: int) -> Silence:
    opening, end = pieces[0][0], max(_end(*piece) for piece in pieces)
    current = [(spell, page.record.window) for spell, page in pieces if page.following is None]
    seen_until = max(spell.end or page.record.window + 1 for spell, page in pieces)
    counts = seen_until - opening.first >= hold
    is_over = all(spell.is_over(window, hold) for spell, window in current)
    if counts or not current:  # A new page may not know how long it had lasted, or of its return.
        is_over &= min((window for _, window in current), default=newest) + 1 - end >= hold
    connected = any(_was_connected(spell, seen_until, hold) for spell, _ in pieces)
    gateway, back = opening.gateway, 0
    if is_group(gateway.id):
        ordered = [
            each for each, _ in sorted(pieces, key=lambda piece: (piece[1].record.window, piece[0].first))
        ]
        # A later page's count of the same spell replaces an earlier one's, since an edit can lower it.
        latest, counts_by_first = ordered[-1], {each.first: each.gateway.sensors for each in ordered}
        gateway = replace(gateway, sensors=max(counts_by_first.values()))
        back = gateway.sensors - latest.gateway.sensors + latest.back
    return Silence(
        gateway, opening.first, end, is_over, counts, connected, opening.named or opening.first, back
    )


def _was_connected(spell: Spell, seen_until: int, hold: int) -> bool:
    """A gateway that returns sends a heartbeat first, so the end of a spell says nothing of its cause."""
    if spell.end is None:
        return spell.connected_until >= seen_until - 1
    return 2 * spell.connected_windows > max(spell.end - spell.first - hold, hold)
