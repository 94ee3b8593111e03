"""Decides one cell's alerts, a window at a time.

Everything here follows from committed summaries, so any replica can publish the next window. `decide`
and `correct` change nothing, since their block may lose the vote.
"""

from collections.abc import Iterator, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vicinal.alerts import lifecycle
from vicinal.alerts.chain import PATIENCE_WINDOWS, Chain, Lineage, Place
from vicinal.alerts.corrections import Unannounced
from vicinal.alerts.ledger import Key, Ledger, is_lasting
from vicinal.alerts.lifecycle import Policy
from vicinal.alerts.rules import DARK, DEFAULT_RULES, Rule
from vicinal.alerts.state import (
    JUDGED,
    Change,
    Event,
    Known,
    Link,
    Phase,
    State,
    Track,
    Verdict,
    decode,
    encode,
)
from vicinal.alerts.verdicts import Judge, lines_of, terms_of, windows_in
from vicinal.core.arrays import Bools
from vicinal.core.layout import LEQ, Layout
from vicinal.estimator.exchange import Reason
from vicinal.results.block import DistrictRows, Summary

DARK_AFTER_S = 60
TRUST_AFTER_S = 60
VERDICTS = tuple(Verdict)


class Watch:
    def __init__(self, layout: Layout, rules: Sequence[Rule] = DEFAULT_RULES, shared: bool = False) -> None:
        """`shared` says that others publish this cell too, so a window not yet seen may hold anything."""
        self._chain = Chain() if shared else None
        self._lineage = Lineage()
        self._era, self._begun = 0, False
        self._layout = layout
        self._terms = tuple(map(terms_of, rules))
        self._judge = Judge(layout, self._terms)
        self._districts, self._row_district = np.unique(layout.total_district, return_inverse=True)
        names = [layout.city.district_ids[district] for district in self._districts.tolist()]
        self._keys = [(terms.name, name) for terms, name, _ in self._judge.lines] + [(DARK, n) for n in names]
        self._line = {key: line for line, key in enumerate(self._keys)}
        windows = partial(windows_in, layout)
        trust = windows(TRUST_AFTER_S)
        self._policies = {DARK: Policy(None, windows(DARK_AFTER_S), trust, trust)} | {
            rule.name: Policy(terms, windows(rule.duration_s), windows(rule.clear_s), trust)
            for rule, terms in zip(rules, self._terms, strict=True)
        }
        self._names = set(names)
        self._ledger = Ledger(self._names)
        self._origin: int | None = None
        self._unannounced = Unannounced(layout.timing.window_s)

    @property
    def history_windows(self) -> int:
        """How many of the newest summaries to `note` at start-up. With fewer, verdicts are less sure."""
        return max([average.windows for average in self._judge.averages], default=1) + 2

    def note(self, summary: Summary, layout: Layout | None = None) -> None:
        """Takes every committed summary, in any order. For one of an earlier cell, pass its `layout`."""
        layout = layout or self._layout
        for average in self._judge.averages:
            average.note(summary.window, summary.districts, layout)
        if self._chain:
            self._chain.note(summary.window, self._ledger.head)
        state, inherited = decode(summary.alerts), layout is not self._layout
        chained = state is not None and state.chained
        if inherited:
            held = {layout.city.district_ids[district] for district in set(layout.total_district.tolist())}
            self._lineage.inherit(held & self._names, summary.window, chained)
        else:
            self._lineage.note(summary.window, chained)
        if state is None:
            return
        self._ledger.add(state)
        self._era = max(self._era, state.era)
        self._begun |= state.live and state.begun
        if inherited:
            state = replace(state, changes=tuple(c for c in state.changes if c.district in self._names))
        elif state.live:
            self._origin = state.origin if self._origin is None else min(self._origin, state.origin)
        self._unannounced.note(state, self._ledger.tracks)

    def wanted(self, window: int) -> list[int]:
        """The windows to `note` before `correct` can judge this one in full."""
        return sorted(
            {
                earlier
                for average in self._judge.averages
                for earlier in range(max(0, window - average.windows + 1), window)
                if not average.holds(earlier)
            }
        )

    def lacks_since(self, window: int) -> int | None:
        """If this window cannot yet move alerts on, the oldest window that is worth a `note` now.

        A long gap is read in full when it is met and before it is given up, not in each window between.
        """
        place, head = self._place(window), self._ledger.head
        if not self._chain or place == Place.NEXT:
            return None
        waiting = place == Place.APART and head >= 0 and self._chain.holds(window - 1)
        return max(head + 1, window - 2 * PATIENCE_WINDOWS) if waiting else head + 1

    def decide(self, window: int, districts: DistrictRows) -> bytes:
        """The state for a block's first version."""
        judged = self._judge.judge(window, districts)
        origin = window if self._origin is None else self._origin
        state = State(window, window > self._ledger.window, origin, self._terms, judged.tobytes())
        if not state.live:
            return encode(state)
        tracks, records = dict(self._ledger.tracks), []
        if (place := self._place(window)) != Place.NEXT:
            apart = place == Place.APART
            era = window if self._begun and not apart else self._era
            begun = self._begun or not apart
            return encode(replace(state, tracks=_kept(tracks), apart=apart, era=era, begun=begun))
        for key, track, record in self._advance(window, districts, judged, origin):
            opened = track.alert is not None and track.alert.steps[0].known.window == window
            tracks[key] = replace(track, era=self._era) if opened or record else track
            records += [record] if record else []
        for key in self._unannounced.due(window):
            tracks[key], issued = self._unannounced.announce(tracks.get(key) or Track(*key), window)
            records += issued
        return encode(replace(state, tracks=_kept(tracks), records=tuple(records), era=self._era))

    def correct(self, window: int, districts: DistrictRows, previous: bytes) -> bytes:
        """The state for a revision: `previous`, plus any verdict that late data has changed to a sure one."""
        if (state := decode(previous)) is None:
            return previous
        judged = self._judge.judge(window, districts)
        standing = self._standing(state, judged)
        changed = (judged["verdict"] != standing) & (judged["verdict"] != Verdict.UNDECIDED.value)
        changed &= districts.version[self._judge.rows] > 1
        if not changed.any():
            return previous
        changes = [
            Change(
                self._keys[line][0],
                self._keys[line][1],
                VERDICTS[standing[line]],
                VERDICTS[judged["verdict"][line]],
                Known.of(window, judged[line]),
                noticed=max(window, self._ledger.window),
            )
            for line in np.flatnonzero(changed).tolist()
        ]
        return encode(replace(state, changes=(*state.changes, *changes)))

    def _place(self, window: int) -> Place:
        head = self._ledger.head
        if not self._chain or window <= head:
            return Place.NEXT
        places = {self._chain.place(window, head, self._begun), *self._lineage.places(window, self._begun)}
        return next(place for place in (Place.APART, Place.RESTART, Place.NEXT) if place in places)

    def _standing(self, state: State, judged: NDArray[np.void]) -> NDArray[np.uint8]:
        """Each line's verdict on record. A rule that has been edited since cannot correct it."""
        standing: NDArray[np.uint8] = state.judged["verdict"].copy()
        if state.rules != self._terms:
            recorded = dict(zip(lines_of(self._layout, state.rules), standing.tolist(), strict=True))
            lines = zip(self._judge.lines, judged["verdict"].tolist(), strict=True)
            standing = np.array([recorded.get(line, verdict) for line, verdict in lines], np.uint8)
        unedited = {terms.name for terms in state.rules if terms in self._terms}
        for change in state.changes:
            if change.rule in unedited:
                standing[self._line[change.rule, change.district]] = change.now
        return standing

    def _advance(
        self, window: int, districts: DistrictRows, judged: NDArray[np.void], origin: int
    ) -> Iterator[tuple[Key, Track, Link | None]]:
        rows = self._judge.rows
        blind = (districts.reason[rows] != Reason.KNOWN.value) | np.isnan(districts.clean_mean[rows])
        lacking = blind | (districts.count[rows] == 0) | np.isnan(judged["mean"])
        judged = np.concatenate([judged, self._darkness(districts, blind)])
        verdicts, lacks = judged["verdict"].tolist(), lacking.tolist() + [False] * len(self._districts)

        over = np.flatnonzero(judged["verdict"] == Verdict.OVER.value).tolist()
        stirring = {key for key, track in self._ledger.tracks.items() if track.phase != Phase.QUIET}
        for key in sorted(stirring.union(self._keys[line] for line in over)):
            track = self._ledger.tracks.get(key) or Track(*key)
            if (line := self._line.get(key)) is None:
                yield key, *lifecycle.close(track, Event.WITHDRAWN, Known(window))
                continue
            verdict, known = VERDICTS[verdicts[line]], partial(_known, window, judged, line)
            yield key, *lifecycle.advance(track, self._policies[key[0]], verdict, lacks[line], known, origin)

    def _darkness(self, districts: DistrictRows, blind: Bools) -> NDArray[np.void]:
        """`JUDGED`: a district is over if nothing is heard from it, or a rule cannot see it."""
        plain = self._layout.total_channel != LEQ
        heard = np.bincount(self._row_district, districts.count * plain)
        sensors = np.bincount(self._row_district, self._layout.total_size * plain)
        dark = heard == 0
        dark[self._row_district[self._judge.rows[blind]]] = True
        darkness = np.empty(len(dark), JUDGED)
        darkness[:] = (0, np.nan, np.nan, np.nan, np.nan, 0.0)
        darkness["verdict"] = dark * Verdict.OVER.value
        darkness["observed"] = heard / (sensors * self._layout.timing.readings)
        return darkness


def _kept(tracks: dict[Key, Track]) -> tuple[Track, ...]:
    return tuple(
        track for _, track in sorted(tracks.items()) if track.phase != Phase.QUIET or is_lasting(track)
    )


def _known(window: int, judged: NDArray[np.void], line: int) -> Known:
    return Known.of(window, judged[line])
