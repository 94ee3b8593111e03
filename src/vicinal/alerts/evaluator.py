"""Decides one cell's alerts, a window at a time.

Everything here follows from committed summaries, so any replica can publish the next window. `decide`
and `correct` change nothing, since their block may lose the vote.
"""

from collections.abc import Iterator, Mapping, Sequence
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from vicinal.alerts import chain, lifecycle
from vicinal.alerts.chain import PATIENCE_WINDOWS, Chain, Place
from vicinal.alerts.corrections import Unannounced
from vicinal.alerts.ledger import Key, is_lasting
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
from vicinal.core.estimates import Reason
from vicinal.core.kinds import LEQ
from vicinal.core.layout import Layout
from vicinal.results.block import DistrictRows, Summary

DARK_AFTER_S = 60
TRUST_AFTER_S = 60
VERDICTS = tuple(Verdict)


class Watch:
    def __init__(
        self,
        layout: Layout,
        rules: Sequence[Rule] = DEFAULT_RULES,
        shared: bool = False,
        since: Mapping[str, int] | None = None,
    ) -> None:
        """`shared` says that others publish this cell too, so a window not yet seen may hold anything.

        A cell that follows others is given `since`: see `lines.inherited_since`.
        """
        self._shared = shared
        self._era, self._begun = 0, since is not None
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
        self._chains = {name: Chain(since[name] if since else 0) for name in names}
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
        state, chains = decode(summary.alerts), self._chains
        if inherited := layout is not self._layout:
            held = {layout.city.district_ids[district] for district in set(layout.total_district.tolist())}
            chains = {
                name: chains[name] for name in held & chains.keys() if chains[name].first <= summary.window
            }
        chain.note(chains, summary.window, state)
        if state is None:
            return
        self._era = max(self._era, state.era)
        self._begun |= state.live and state.begun
        if inherited:
            state = replace(state, changes=tuple(c for c in state.changes if c.district in chains))
        elif state.live:
            self._origin = state.origin if self._origin is None else min(self._origin, state.origin)
        self._unannounced.note(state, self._tracks)

    def owed(self, begins: int) -> int | None:
        """The oldest window of the cells before `begins` that alerts may still be waiting for."""
        waiting = [each for each in self._chains.values() if each.run_before(begins) is not None]
        return min((each.head + 1 for each in waiting), default=None)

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
        if (place := self._place(window)) == Place.NEXT:
            return None
        chains = self._chains.values()
        head = min(each.head for each in chains)
        waiting = place == Place.APART and head >= 0 and all(each.holds(window - 1) for each in chains)
        return max(head + 1, window - 2 * PATIENCE_WINDOWS) if waiting else head + 1

    def decide(self, window: int, districts: DistrictRows) -> bytes:
        """The state for a block's first version."""
        judged = self._judge.judge(window, districts)
        origin = window if self._origin is None else self._origin
        state = State(window, window > self._newest, origin, self._terms, judged.tobytes())
        if not state.live:
            return encode(state)
        tracks, records = self._tracks, []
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
                noticed=max(window, self._newest),
            )
            for line in np.flatnonzero(changed).tolist()
        ]
        return encode(replace(state, changes=(*state.changes, *changes)))

    @property
    def _newest(self) -> int:
        return max(each.window for each in self._chains.values())

    @property
    def _tracks(self) -> dict[Key, Track]:
        return {key: track for each in self._chains.values() for key, track in each.tracks.items()}

    def _place(self, window: int) -> Place:
        if not self._shared:
            return Place.NEXT
        return max(each.place(window, self._begun) for each in self._chains.values())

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
        tracks = self._tracks
        stirring = {key for key, track in tracks.items() if track.phase != Phase.QUIET}
        for key in sorted(stirring.union(self._keys[line] for line in over)):
            track = tracks.get(key) or Track(*key)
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
