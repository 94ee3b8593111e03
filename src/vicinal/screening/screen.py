"""Turns each window's checks into suspicion that lasts."""

import math
from collections.abc import Sequence
from dataclasses import replace
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from vicinal.core import levels
from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.quantities.sentinels import sentinels
from vicinal.core.sensors.grouping import failing_together, on_hubs
from vicinal.core.settings.layout import Layout
from vicinal.core.settings.rules import Rule
from vicinal.results.block import FLEETS_LEVEL, Cause, Doubt, Standing
from vicinal.screening.buddy import GROSS, RELEASE, TIE, BuddyCheck, Scores
from vicinal.screening.doubts import Doubts
from vicinal.screening.dropouts import Dropouts, before_leap
from vicinal.screening.memory import Memory
from vicinal.screening.persistence import REPEATS_MIN, frozen, improbable, rounded, saturated, stalled
from vicinal.screening.split import other_level

PATIENCE_S, STRIKES_MIN = 60, 6
"""A sensor is suspect once it has been odd for this long and in this many windows, or at once if grossly."""
HINDSIGHT = 2.0
"""The score that makes a suspect in late data, of a sensor that has been sound since."""
CADENCE_MAX_S = 3600
CHRONIC_S = 600
"""A sensor that has been suspect for this long stays so until its value changes, whatever the air does."""
BY_WITNESSES = Cause.APART, Cause.GATEWAY, Cause.PATCH


class _Checks(NamedTuple):
    """Those of one kind."""

    sensors: Ints
    buddies: BuddyCheck
    doubts: Doubts
    members: Ints
    """Places among `sensors`."""
    among_members: BuddyCheck | None
    """None if all are members, or too few to judge each other."""
    dropouts: Dropouts

    def scores(self, *given: Any) -> Scores:
        """As `BuddyCheck.scores`. Evidence may vouch for a member, but only members can make one odd."""
        found = self.buddies.scores(*given)
        if len(members := self.members) < len(self.sensors):
            theirs = np.zeros(len(members), np.float32)
            if self.among_members:
                values, wanted, *known = (each[members] for each in given)
                theirs = self.among_members.scores(values, wanted | found.reviewed[members], *known).score
            found.score[members] = np.minimum(found.score[members], theirs)
        return found


class Screen:
    """`judge` leaves no trace, since its block may lose the vote. `memory` observes each committed one."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self.strikes_max = max(STRIKES_MIN, math.ceil(PATIENCE_S / layout.timing.window_s))
        self._pardon = math.ceil(self.strikes_max * layout.timing.window_s / PATIENCE_S)
        self.memory = Memory.blank(layout)

    @cached_property
    def _checks(self) -> list[_Checks]:
        city, checks = self._layout.city, []
        units, alone = failing_together(city), on_hubs(city)
        for code in np.unique(city.kind).tolist():
            if len(sensors := np.flatnonzero(city.kind == code)) >= 3:
                xy_m, gateway, kind = city.xy_m[sensors], units[sensors], self._layout.kinds[code]
                members = np.flatnonzero(is_member := ~city.is_evidence[sensors])
                check, inner = BuddyCheck(xy_m, gateway, kind, is_member, alone[sensors]), None
                if 3 <= len(members) < len(sensors):
                    inner = BuddyCheck(xy_m[members], gateway[members], kind, None, alone[sensors[members]])
                dropouts = Dropouts(sensors, gateway, check, kind.name not in DEFAULT_KINDS.by_name)
                checks.append(_Checks(sensors, check, Doubts(xy_m, gateway, check), members, inner, dropouts))
        return checks

    def judge(
        self,
        window: int,
        values: Floats,
        flagged: Bools,
        muted: Bools,
        fresh: Bools,
        before: Standing | None = None,
        leq: Floats | None = None,
        rules: Sequence[Rule] = (),
        level: int = levels.NEWEST,
    ) -> Standing:
        """Arrays have an entry for each sensor. `values` is NaN where silent. Gateways give `flagged`.

        The `fresh` sensors are judged. For a revision, `before` is the block's standing, and a verdict that
        they overturn is changed too, so that the order in which gateways deliver does not decide it.
        """
        memory, size = self.memory, len(values)
        judged = fresh & ~muted
        if before is None:
            known = (memory.since <= window) & (memory.cause != Cause.MUTED)
            strikes, cause, since = memory.strikes * known, memory.cause * known, memory.since.copy()
            # A mute that runs out in silence lasts until the sensor is heard.
            muted = muted | (memory.cause == Cause.MUTED) & (memory.since <= window) & np.isnan(values)
        else:
            strikes, cause, since = before.spread(size)
            cause[judged & (cause == Cause.MUTED)] = Cause.NONE
        current = np.where(muted, np.nan, values)
        suspect = (cause | memory.cause) > 0
        scores, overruled = self._check(window, current, judged, suspect, leq, rules, level)
        unwitnessed = np.isnan(scores.score) & (cause > 0) & ~flagged
        at = np.flatnonzero(
            judged
            & ~unwitnessed
            & ((scores.score > RELEASE) | flagged | (memory.strikes > 0) | (strikes > 0))
        )
        was = cause[at] > 0
        strikes[at], cause[at] = self._step(window, at, scores, flagged[at], was)
        witnessed = scores.reviewed & (values == values)
        freed = witnessed & (scores.score <= RELEASE) & np.isin(cause, BY_WITNESSES)
        caught = np.flatnonzero(
            witnessed & (scores.score > GROSS) & (cause == 0) & (~flagged | (strikes > 0))
        )
        strikes[freed], cause[freed] = 1, Cause.NONE
        strikes[caught], cause[caught] = self.strikes_max, scores.cause[caught]
        at = np.concatenate([at[~was], caught, np.flatnonzero(muted & (cause != Cause.MUTED))])
        cause[muted], strikes[muted] = Cause.MUTED, 0
        since[at] = np.where(memory.cause[at] > 0, np.minimum(memory.since[at], window), window)
        doubt, instead = self._doubts(
            window, current, values == values, judged, strikes, cause, overruled, before, level
        )
        listed = np.flatnonzero(strikes | cause | doubt)
        last_read = np.full(size, np.nan, np.float32)
        if before is None:
            last_read[listed] = memory.value[listed]
        else:
            last_read[before.sensor] = before.last_read
        last_read = np.where(np.isnan(values[listed]) & (cause[listed] > 0), last_read[listed], np.nan)
        standing = Standing(listed.astype(np.int32), strikes[listed], cause[listed], since[listed], last_read)
        if len(coded := listed[cause[listed] == Cause.SENTINEL]):
            instead[coded] = self._before_failing(window, coded, values[coded])
        if doubt.any() or np.isfinite(instead[coded]).any():
            return replace(standing, doubt=doubt[listed], instead=instead[listed])
        return standing

    def _before_failing(self, window: int, sensors: Ints, values: Floats) -> Floats:
        """What those of these sensors that have dropped out last read before that."""
        memory = self.memory
        before = before_leap(memory, sensors, values, window)
        before[sentinels(values)] = np.nan
        return np.where(memory.cause[sensors] == Cause.SENTINEL, memory.instead[sensors], before)

    def _doubts(
        self,
        window: int,
        current: Floats,
        heard: Bools,
        judged: Bools,
        strikes: Ints,
        cause: Ints,
        overruled: Floats,
        before: Standing | None,
        level: int,
    ) -> tuple[Ints, Floats]:
        """Each sensor's `Standing.doubt` and `instead`. One that is silent keeps its own."""
        memory, suspect = self.memory, cause > 0
        doubt, instead = before.doubts(len(cause)) if before else (memory.doubt.copy(), memory.instead.copy())
        np.copyto(doubt, memory.doubt, where=judged)
        np.copyto(instead, memory.instead, where=judged)
        news = judged & (memory.window < window)
        for sensors, check, doubts, *_ in self._checks:
            if not judged[sensors].any():
                continue
            own, was, held = current[sensors], doubt[sensors], instead[sensors]
            last = np.where(news[sensors], memory.value[sensors], np.nan)
            earlier = np.where((was == Doubt.REWIRED) | (was == Doubt.REMOTE), held, np.nan)
            in_turn = doubts.send_in_turn(own, heard[sensors], memory.pace[sensors] > 1)
            rewired, remote = doubts.rewired(
                np.where(heard[sensors], own, np.nan),
                last,
                strikes[sensors] > 0,
                earlier,
                was == Doubt.REMOTE,
                own if in_turn else None,
                window - memory.window[sensors] > np.maximum(memory.pace[sensors], 1),
            )
            if in_turn and remote.any():
                age = window - memory.window[sensors]
                gap = age * (news[sensors] & (was == Doubt.REMOTE))
                rewired, remote = doubts.after_round(own, age * ~heard[sensors], gap, rewired, remote)
            standing = ~judged[sensors] & (was == Doubt.OVERRULING), ~heard[sensors] & (was == Doubt.LONE)
            lone, split = doubts.lone(own, suspect[sensors]), np.full(len(sensors), np.nan)
            if level >= FLEETS_LEVEL:
                district, odd = self._layout.city.district[sensors], strikes[sensors] > 0
                lone = np.fmax(lone, doubts.last_in_district(own, suspect[sensors], odd, district))
                # A slow sensor's last reading may differ from the others' only by its age.
                read = np.where(heard[sensors] & ~self._layout.city.is_evidence[sensors], own, np.nan)
                still = memory.repeats[sensors] >= REPEATS_MIN
                split = other_level(check, read, suspect[sensors], still)
                split = np.where(~heard[sensors] & (own == own) & (was == Doubt.SPLIT), held, split)
            found = (
                np.where(remote, np.nan, rewired),
                split,
                np.where(standing[0], held, overruled[sensors]),
                np.where(standing[1], held, lone),
                rewired,
            )
            chosen = [np.isfinite(each) for each in found]
            if not (was.any() or np.any(chosen)):
                continue
            sorts = [Doubt.REWIRED, Doubt.SPLIT, Doubt.OVERRULING, Doubt.LONE, Doubt.REMOTE]
            doubt[sensors] = np.select(chosen, sorts, Doubt.NONE)
            instead[sensors] = np.select(chosen, found, np.nan)
        doubt[(cause == Cause.MUTED) | (cause == Cause.SENTINEL)] = Doubt.NONE
        return doubt, instead

    def _check(
        self,
        window: int,
        values: Floats,
        judged: Bools,
        suspect: Bools,
        leq: Floats | None,
        rules: Sequence[Rule],
        level: int,
    ) -> tuple[Scores, Floats]:
        """The scores, and `Doubts.overruling`. The score of a stuck sensor, and of a sentinel, is gross.

        It gives `values` the last readings of the slow sensors, and takes out sentinels and stalled sensors.
        """
        memory = self.memory
        size = len(values)
        scores = Scores(*(np.zeros(size, kind) for kind in (np.float32, np.uint8, bool, bool)))
        overruled = np.full(size, np.nan, np.float32)
        same = judged & (values == memory.value)
        # A sensor that is slower than the window is a witness until its next reading is due.
        age, cadence = np.where(values == values, 0, window - memory.window), memory.cadence
        current = (age > 0) & (age < cadence) & (cadence <= CADENCE_MAX_S // self._layout.timing.window_s)
        current &= memory.cause != Cause.MUTED
        values[current] = memory.value[current]
        stopped = same & frozen(memory.repeats, memory.habit)
        coded = sentinels(values)
        for dropouts in (each.dropouts for each in self._checks):
            at = dropouts.sensors
            kind = self._layout.kinds[self._layout.city.kind[at[0]]].name
            its = [rule for rule in rules if rule.kind == kind]
            coded = np.union1d(
                coded, at[dropouts.find(memory, window, values.take(at), current.take(at), its)]
            )
        values[coded] = np.nan
        stall = self._stalled(values, rules) if level >= FLEETS_LEVEL else coded[:0]
        values[stall] = np.nan
        for checks in self._checks:
            sensors, check, doubts, *_ = checks
            own = values.take(sensors)
            if not (wanted := judged.take(sensors) & (own == own)).any():
                continue
            known = [each.take(sensors) for each in (suspect, stopped, memory.value, memory.earlier)]
            if current.any():
                suspect_for = (window - memory.since[sensors]).clip(0) * (memory.cause[sensors] > 0)
                sound_ago = window - 1 - memory.eased[sensors]
                if check.has_moved(own, age[sensors], suspect_for, memory.strikes[sensors], sound_ago):
                    old, outvoted = (
                        current[sensors] & (own == own),
                        checks.scores(own, wanted, *known).score > 1,
                    )
                    overruled[sensors] = doubts.overruling(own, old, memory.pace[sensors], outvoted)
                    own[old] = np.nan
            found = checks.scores(own, wanted, *known)
            if leq is not None and ((loud := leq.take(sensors)) - own > check.margin).any():
                # Rules go by the Leq, which a few loud readings can lift far above the mean.
                found = found.or_worse(checks.scores(np.where(loud > own, loud, own), wanted, *known))
            late = (memory.window.take(sensors) > window) & (own == own)
            # Until more reports come, suspects would judge the rest.
            if late.any() and known[0][own == own].mean() >= TIE:
                found.score[late] = np.nan
            if len(repeating := np.flatnonzero(same.take(sensors) & wanted)):
                at = sensors[repeating]
                others = np.setdiff1d(sensors, stall, assume_unique=True) if len(stall) else sensors
                peers = np.count_nonzero(memory.repeats.take(others) > 0) / np.count_nonzero(own == own)
                too_long = improbable(memory.repeats[at] + 1, memory.habit[at], peers)
                too_long |= memory.cause[at] == Cause.STUCK
                stuck = repeating[too_long & ~found.raised[repeating] & ~(found.score[repeating] > GROSS)]
                stuck = stuck[
                    ~saturated(own, stuck, check.neighbours) & ~rounded(own, stuck, check.neighbours)
                ]
                found.score[stuck], found.cause[stuck] = np.inf, Cause.STUCK
            odd = np.flatnonzero((found.score != 0) | found.raised | found.reviewed)
            for name, column in vars(scores).items():
                column[sensors[odd]] = getattr(found, name)[odd]
        chronic = self._chronic(window, values, same)
        scores.score[chronic], scores.cause[chronic] = np.inf, memory.cause[chronic]
        scores.score[stall], scores.cause[stall] = np.inf, Cause.STUCK
        scores.score[coded], scores.cause[coded] = np.inf, Cause.SENTINEL
        return scores, overruled

    def _stalled(self, values: Floats, rules: Sequence[Rule]) -> Ints:
        """The sensors that have stopped changing together. They neither vote nor witness.

        If most stopped at their own highest readings, over a rule's threshold, a hazard may have driven them
        to the top of their range. Calibrations make that a different value for each. So it is no stall.
        """
        memory = self.memory
        found: list[Ints] = [np.zeros(0, np.int64)]
        repeats = np.where(values == memory.value, memory.repeats, 0)
        if repeats.max(initial=0) >= REPEATS_MIN:
            for at in (each.sensors for each in self._checks):
                given = values[at], repeats[at], memory.habit[at], memory.cause[at] == Cause.STUCK
                kind, stall = self._layout.kinds[self._layout.city.kind[at[0]]].name, at[stalled(*given)]
                thresholds = (rule.threshold for rule in rules if rule.kind == kind and not rule.below)
                at_top = values[stall] >= np.maximum(memory.peak[stall], min(thresholds, default=np.inf))
                if 2 * np.count_nonzero(at_top) <= len(stall):
                    found.append(stall)
        return np.concatenate(found)

    def _chronic(self, window: int, values: Floats, same: Bools) -> Ints:
        """The old suspects that repeat an odd value. Zero is none while sound sensors read it too."""
        memory, kind = self.memory, self._layout.city.kind
        at = np.flatnonzero(same & (memory.strikes == self.strikes_max) & (memory.cause != Cause.SENTINEL))
        at = at[(window - memory.since[at]) * self._layout.timing.window_s >= CHRONIC_S]
        if (zero := values[at] == 0).any():
            at = at[~(zero & np.isin(kind[at], kind[(values == 0) & (memory.cause == 0)]))]
        return at

    def _step(
        self, window: int, at: Ints, scores: Scores, flagged: Bools, listed: Bools
    ) -> tuple[Ints, Ints]:
        """The strikes and cause of these sensors. `listed` says that the block has them as suspect.

        Strikes take `PATIENCE_S` of sound readings to wear off, so a sensor that lies on and off is caught.
        """
        memory, full, score = self.memory, self.strikes_max, scores.score[at]
        late = (memory.window[at] > window) & (score == score)  # With no verdict, it stands as it does now.
        was = np.where(late | (memory.cause[at] == Cause.MUTED), Cause.NONE, memory.cause[at])
        odd = score > np.where((was > 0) | listed, RELEASE, 1)
        at_once = score > np.where(late, np.where(memory.strikes[at] > 0, 0, HINDSIGHT), GROSS)
        pardon = self._pardon * memory.stands_for(window)[at]
        strikes = memory.strikes[at] * ~late + np.where(odd, 1, np.where(score == score, -pardon, 0))
        # One that is high, and no longer odd, has been joined by its neighbours. It was right all along.
        strikes[scores.raised[at] & (score <= RELEASE) & (was != Cause.ERRATIC)] = 0
        strikes = np.where(odd & at_once | flagged, full, strikes.clip(0, full))
        suspect = (strikes == full) | (was > 0) & (strikes > 0)
        return strikes, suspect * np.where(odd, scores.cause[at], np.where(flagged, Cause.ERRATIC, was))
