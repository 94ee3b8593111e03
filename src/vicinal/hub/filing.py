"""Files readings in their windows, strictly by their stamps, and names those that cannot count."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.timing import DAY_S
from vicinal.gateway.filing import POSSIBLE_S
from vicinal.gateway.notices import DROPS, Tally
from vicinal.gateway.windowing.mean_dating import has_ended
from vicinal.hub.lists import KIND_MASK, Lists, places_in
from vicinal.hub.readings import Block, Heard, Readings, runs_of
from vicinal.hub.summary import are_possible

_CAUSES = "", "too_old", "too_early", "off_edge", "unfinished", "across", "impossible", "conflicts"
_TOO_OLD, _TOO_EARLY, _OFF_EDGE, _UNFINISHED, _ACROSS, _IMPOSSIBLE, _CONFLICT = range(1, len(_CAUSES))
_SPREAD = 0x2545F4914F6CDD1D
"""An odd factor, with which a message's place and a key make one number that others seldom share."""
_FLOAT_MAX = float(np.finfo(np.float32).max)


class Now(NamedTuple):
    """The time, as a hub's decisions are told it."""

    wall_s: float
    is_proved: bool
    awake_s: float
    """It counts only while the process runs, so a hub that was paused does not take its twin for late."""
    clock: tuple[str, float] = "", 0.0
    """The machine's boot, and its clock's origin. These change only if that is set, or at a reboot."""


class Filed(NamedTuple):
    blocks: list[Block]
    causes: Ints
    """For each reading: zero, or why it does not count."""
    uncounted: Heard
    """Those that may be right all the same."""


@dataclass
class Filing:
    lists: Lists
    tally: Tally
    floor: int = 0
    """The log has dropped the windows before this one, so it could not tell their repeats."""

    def allowed(self, now: Now) -> range:
        """A clock that is not proved can rule out no stamp that any right clock might make."""
        window_at = self.lists.timing.window_at
        if not now.is_proved:
            return range(max(window_at(POSSIBLE_S[0]), self.floor), window_at(POSSIBLE_S[1]))
        return range(max(self.oldest(now), self.floor), window_at(now.wall_s) + 2)

    def oldest(self, now: Now) -> int:
        """The first window that the nodes still take."""
        window_at = self.lists.timing.window_at
        return window_at(now.wall_s - DAY_S * self.lists.term_at(window_at(now.wall_s)).lateness_days)

    def file(self, heard: Heard, now: Now) -> Filed:
        """Every reading must have its time. An impossible one is kept too, as reports count those."""
        causes, allowed = np.zeros(len(heard.key), np.intp), self.allowed(now)
        ms = self._with_means_placed(heard, causes, now) if len(self.lists.mean_keys) else heard.ms
        windows, stamps = np.divmod(ms, 1000 * self.lists.timing.window_s)
        causes[windows < allowed.start], causes[windows >= allowed.stop] = _TOO_OLD, _TOO_EARLY
        values = heard.value.clip(-_FLOAT_MAX, _FLOAT_MAX).astype("<f4") + np.float32(0)  # No -0.
        # A stamp that says "dated" makes its values a conflict. Arrivals of several messages may share one.
        first, second = _two_values(heard, values)
        (is_dated := heard.dated.copy())[np.r_[first, second]] = True
        readings = Readings(heard.key, (2 * stamps + ~is_dated).astype("<u4"), values)
        kept, blocks = np.flatnonzero(causes == 0), []
        kept = kept[windows[kept].argsort(kind="stable")]
        for at in np.split(kept, runs_of(windows[kept])[0][1:]) if len(kept) else ():
            window, own = windows.item(at[0]), readings.at(at)
            blocks.append(Block.of(window, own, self.lists.means_term))
            causes[at[~are_possible(own.key, own.value, self.lists.term_at(window).kinds)]] = _IMPOSSIBLE
        self.tally.counts["readings"] += len(causes) - int(np.count_nonzero(causes))
        for cause in np.unique(causes[causes > 0]).tolist() if causes.any() else ():
            self.count(_CAUSES[cause], heard.key[causes == cause])
        causes[second[causes[second] == 0]] = _CONFLICT  # The tally counts it when it is reported.
        return Filed(blocks, causes, heard.at(causes == _ACROSS))

    def times_to_file(self, heard: Heard) -> Ints:
        """A mean is filed in the last period that it covers."""
        return self._with_means_placed(heard, np.zeros(len(heard.key), np.intp), Now(0.0, False, 0.0))

    def are_unfinished(self, heard: Heard, came_s: float) -> Bools:
        """Which are means whose periods had not ended by that time."""
        causes = np.zeros(len(heard.key), np.intp)
        if len(self.lists.mean_keys):
            self._with_means_placed(heard, causes, Now(came_s, True, 0.0))
        return np.asarray(causes == _UNFINISHED)

    def count(self, event: str, keys: Ints) -> None:
        self.tally.add(event, self.lists.name_of(keys.item(0)), len(keys))

    def problems(self, heard: Heard, causes: Ints) -> dict[int, list[str]]:
        """By message, what to tell its sender."""
        found: dict[tuple[int, int, int], int] = {}
        at: Bools = causes > 0
        for *own, ms in zip(
            *(each[at].tolist() for each in (heard.message, heard.key, causes, heard.ms)), strict=True
        ):
            found.setdefault((own[0], own[1], own[2]), ms)
        problems: dict[int, list[str]] = {}
        for (message, key, cause), ms in found.items():
            text = f"{self.lists.name_of(key)!r}, first at {ms / 1000:.3f}: {DROPS[_CAUSES[cause]]}"
            problems.setdefault(message, []).append(text)
        return problems

    def _with_means_placed(self, heard: Heard, causes: Ints, now: Now) -> Ints:
        """The times to file under. It sets the `causes` of the means that have no one place."""
        ms, came_s = heard.ms.copy(), now.wall_s if now.is_proved else np.inf
        for at in np.flatnonzero(places_in(self.lists.mean_keys, heard.key & ~KIND_MASK)[1]).tolist():
            whole, cut, at_edge = self.lists.dating.meanings(
                self.lists.name_of(heard.key.item(at)), ms[at] / 1000
            )
            ended = [each for each in whole + cut if has_ended(each, came_s, self.lists.timing)]
            if len(ended) == 1 and ended[0] in whole:
                ms[at] = round(1000 * ended[0].filed_s)
            elif whole or cut:
                causes[at] = _ACROSS if ended else _UNFINISHED
            else:
                causes[at] = _ACROSS if at_edge else _OFF_EDGE
        return ms


def _two_values(heard: Heard, values: Floats) -> tuple[Ints, Ints]:
    """The places of pairs of values that one message with no time gives for one sensor and moment."""
    at = np.flatnonzero(~heard.dated)
    if not (np.diff(np.sort(heard.key[at] + heard.message[at] * _SPREAD)) == 0).any():
        return at[:0], at[:0]
    at = at[np.lexsort((values[at], heard.ms[at], heard.key[at], heard.message[at]))]
    first, second = at[:-1], at[1:]
    same = (column[first] == column[second] for column in (heard.message, heard.key, heard.ms))
    is_pair = np.logical_and.reduce([*same, values[first] != values[second]])
    return first[is_pair], second[is_pair]


def misplaced(lists: Lists, window: int, term: int, readings: Readings) -> tuple[Ints, Heard]:
    """Of readings that were placed by an older `Lists.means_term`, finds those that now mean something else.

    Returns their places, and the readings with the stamps that their devices gave them.
    """
    heard, known_s, rows = readings.heard(1000 * lists.timing.start_s(window)), lists.timing.start_s(term), []
    for at in np.flatnonzero(places_in(lists.mean_keys, heard.key & ~KIND_MASK)[1]).tolist():
        key, is_dated = heard.key.item(at), not readings.stamp.item(at) & 1
        stamp_s = lists.dating.misread_stamp_s(lists.name_of(key), heard.ms.item(at) / 1000, known_s)
        if stamp_s is not None:
            rows.append((at, key, round(1000 * stamp_s), heard.value.item(at), is_dated))
    return (found := Heard.of(rows)).message, found
