"""How the tracks of several blocks are merged.

Windows are decided one by one and in any order, and no builder waits for a window that it lacks. A block
whose builder had all of the last `SETTLE_S` is a *checkpoint*: its tracks are the whole truth, and only it
may end an alert. Any other block can only raise one. So the present is the newest checkpoint, plus what later
blocks raised. A block that turns up behind a checkpoint ends and re-dates nothing.
"""

from collections.abc import Iterable, Mapping
from operator import itemgetter

from msgspec.structs import replace

from vicinal.alerts import lifecycle
from vicinal.alerts.state import Alert, Correction, Event, Gap, Key, Level, Phase, State, Track

SETTLE_S = 30
"""Long enough for a block that is being voted on to be decided, and to reach every replica."""
LIVE_S = 15
"""For so long after its close a window is still being voted on, and its block may be read at any moment."""
LOOK_BACK_WINDOWS = 30
"""How far back a checkpoint is first looked for, and how long a new cell waits for those of the old ones."""
GAP_SPANS_MAX = 3
"""How many stored spans are searched for it after that."""


def is_lasting(track: Track) -> bool:
    """Whether the track says anything that a later state cannot have dropped on purpose."""
    return bool(track.alert or track.closings or track.forks or track.correction_heads)


def since_checkpoint(states: Iterable[State]) -> list[State]:
    """The live states that still count, oldest first: the newest checkpoint, and the last few after it."""
    live = sorted((state for state in states if state.live), key=lambda state: state.window)
    start = max((at for at, state in enumerate(live) if state.is_checkpoint), default=0)
    return live[start : start + 1] + live[start + 1 :][-LOOK_BACK_WINDOWS:]


def checkpoint_of(chain: list[State]) -> int:
    """The window of the checkpoint that begins it, or -1."""
    return chain[0].window if chain and chain[0].is_checkpoint else -1


def merged(states: Iterable[State]) -> dict[Key, Track]:
    """The present tracks, from states of the same districts in any order."""
    chain, tracks = since_checkpoint(states), dict[Key, Track]()
    resumed = next((each.void[1] for each in chain if each.void and each.void[0] == chain[0].window), 0)
    void, chain = (
        [each for each in chain if each.window < resumed],
        [each for each in chain if each.window >= resumed],
    )
    ended = {link.record.id for link in chain[0].records if _is_warning(link.record)} if chain[1:] else ()
    for state in chain:
        earlier = {key: track for key, track in tracks.items() if is_lasting(track)}
        for track in state.tracks if ended else ():
            if track.alert and track.alert.opening and track.alert.id in ended:
                earlier.pop(track.key, None)  # The warning became an alert before its end was known.
        epochs = chain[0].epoch, state.epoch
        tracks = earlier | {t.key: _followed(earlier.get(t.key), t, *epochs) for t in state.tracks}
    for track in (track for state in void for track in state.tracks if track.alert):
        tracks[track.key] = _raised_as(tracks.get(track.key) or Track(*track.key), track)
    for track in (track for state in void for track in state.tracks if track.correction_heads):
        tracks[track.key] = _with_corrections(tracks.get(track.key) or Track(*track.key), track)
    return tracks


def left_out(states: Iterable[State], tracks: Mapping[Key, Track]) -> list[Alert]:
    """The alerts that some of these states raised, and that the `tracks` neither have nor have ended.

    Builders of one epoch give an alert one id, so there are none unless a builder has lacked a long gap.
    """
    chain, found = since_checkpoint(states), dict[str, Alert]()
    issued = {state.window: {link.record.id for link in state.records} for state in chain}
    for state in chain if len(chain) > 1 else ():
        for theirs, alert in ((track, track.alert) for track in state.tracks if track.alert):
            ours = tracks.get(theirs.key) or Track(*theirs.key)
            ours = replace(
                ours, forks=tuple(at for at in ours.forks if alert.id in issued.get(at, [alert.id]))
            )
            if theirs.closings == ours.closings:  # It may have begun between two endings of its predecessor.
                ours = replace(ours, closed_at=theirs.closed_at)
            if alert.steps[0].window > ours.last_ending and alert.id != (ours.alert and ours.alert.id):
                found[alert.id] = alert
    return list(found.values())


def _is_warning(record: Alert | Correction) -> bool:
    return isinstance(record, Alert) and record.steps[-1].event == Event.WARNING_ENDED


def _followed(ours: Track | None, later: Track, our_epoch: int, epoch: int) -> Track:
    """Continues our track with a later one. Of two tellings of one step, the earlier stands."""
    if ours is None:
        return later
    ours, later = _without_set_aside(ours, later), _without_set_aside(later, ours)
    if later.closings == ours.closings and later.closed_at != ours.closed_at:  # Two blocks ended one alert.
        later = replace(later, closed_at=_latest(ours.closed_at, later.closed_at))
    if later.closings < ours.closings:
        ended, began = ours.closed_at or -1, later.alert.steps[0].window if later.alert else -1
        if began > ours.last_ending and min(our_epoch, ours.last_ending) < epoch <= began:  # Its id is new.
            later = replace(later, closings=ours.closings, closed_at=ours.closed_at)
        elif later.trigger and later.trigger.step.window > ended:
            ours = lifecycle.raised(ours, replace(later.trigger, epoch=our_epoch))
    elif later.closings > ours.closings and ours.trigger and ours.trigger.step.window > later.last_ending:
        # The same, where the checkpoint with that ending is void. Readers may have been given this alert.
        later = later if later.alert else lifecycle.raised(later, replace(ours.trigger, epoch=epoch))
    track = max(ours, later, key=lambda each: (each.progress, -each.alert.raised_at if each.alert else 0))
    if ours.alert and later.alert and ours.alert.id != later.alert.id and ours.progress == later.progress:
        track = ours  # Of twins the first stands, so that no later block brings back the other.
    warning = ours.alert if ours.level == Level.WARNING and later.closings == ours.closings else None
    if warning and later.alert and warning.steps[0].window < epoch and later.alert.id != warning.id:
        warning = None  # The later alert may have been told under its own id, so the warning gives way.
    if warning and later.alert and later.alert.opening and later.alert.simulated == warning.simulated:
        track = replace(later, alert=lifecycle.opened(warning, later.alert.terms, later.alert.opening))
    phase = later.phase if later.progress == track.progress else track.phase
    return _with_past(replace(track, phase=phase, trigger=later.trigger or ours.trigger), ours, later)


def _without_set_aside(track: Track, other: Track) -> Track:
    """The track without its alert, if the other has since set one aside that it knows nothing of."""
    if not (alert := track.alert) or (other.alert and other.alert.id == alert.id):
        return track
    if any(alert.steps[0].window < at and at not in track.forks for at in other.forks):
        return replace(track, alert=None, phase=Phase.QUIET)
    return track


def _with_past(track: Track, *others: Track) -> Track:
    """The track, with the others' corrections and forks."""
    forks = {window for each in (track, *others) for window in each.forks}
    return replace(_with_corrections(track, *others), forks=tuple(sorted(forks)))


def _with_corrections(track: Track, *others: Track) -> Track:
    corrected_at = _latest(*(each.corrected_at for each in (track, *others)))
    forks = {window for each in (track, *others) for window in each.correction_forks}
    return replace(track, corrected_at=corrected_at, correction_forks=tuple(sorted(forks)))


class Merger:
    """A builder's tracks. Unlike a reader, it also takes up what a checkpoint's builder never saw."""

    def __init__(self, settle: int, live: int) -> None:
        """`settle` and `live` are `SETTLE_S` and `LIVE_S` in windows."""
        self.tracks: dict[Key, Track] = {}
        self.chain: list[State] = []
        """The cell's own states that still count."""
        self.newest = -1
        self.epoch = self.resumed = 0
        self._settle, self._live = settle, live
        self._inherited: dict[str, list[State]] = {}
        """The same of each district's earlier cells, until this one has a checkpoint."""
        self._furthest: dict[Key, Track] = {}
        """How far each track has got in any block, but for what that block itself raised or ended."""
        self._raised: dict[Key, tuple[int, Track]] = {}
        """What each last raised, and its window. Unless taken up at once, it is left to a correction."""

    @property
    def checkpoint(self) -> int:
        return checkpoint_of(self.chain)

    @property
    def inherited_windows(self) -> dict[str, range]:
        """Until the cell has a checkpoint, each district's that may still count, up to the newest it has."""
        return {
            name: range(chain[0].window if _needs_no_earlier(chain[0]) else 0, chain[-1].window)
            for name, chain in self._inherited.items()
            if chain
        }

    def may_have_ended(self, begins: int, life: int) -> dict[str, range]:
        """The rest of the earlier cells' windows, for each district whose alert may have ended in them.

        One that was open and not yet clearing needs `life` windows for that.
        """
        found, inherited = {}, self.inherited_windows
        for track in self.tracks.values():
            if track.alert and track.alert.steps[0].window < begins and track.district in inherited:
                rest = range(inherited[track.district].stop + 1, begins)
                last = self._inherited[track.district][-1].tracks
                if len(rest) >= life or not any(
                    each.key == track.key and each.phase == Phase.OPEN for each in last
                ):
                    found[track.district] = rest
        return found

    @property
    def gaps(self) -> tuple[Gap, ...]:
        """The gaps of this cell, and of the cells before it. None precedes the site."""
        earlier = (gap for chain in self._inherited.values() for state in chain for gap in state.gaps)
        own = (gap for state in self.chain for gap in state.gaps)
        return tuple(sorted({*own, *((first, end) for first, end in earlier if first)}))

    def left_out(self) -> list[Alert]:
        """As the function of that name."""
        found = left_out(self.chain, self.tracks)
        for name, chain in self._inherited.items():
            found += left_out([*chain, *(each.of_districts([name]) for each in self.chain)], self.tracks)
        return list({alert.id: alert for alert in found}.values())

    def add(self, state: State, inherited: Iterable[str] | None = None) -> None:
        """Takes live states in any order. Of an earlier cell's, only the `inherited` districts count."""
        self.newest, self.epoch = max(self.newest, state.window), max(self.epoch, state.epoch)
        self.resumed = max(self.resumed, state.resumed)
        if inherited is None:
            self.chain = self._extended(self.chain, state)
        for name in inherited or ():
            self._inherited[name] = self._extended(self._inherited.get(name, []), state.of_districts([name]))
        if self.checkpoint >= 0:
            self._inherited = {}
        tracks = merged(self.chain)
        for name, chain in self._inherited.items():
            tracks |= merged([*chain, *(each.of_districts([name]) for each in self.chain)])
        self._raised = {
            key: each for key, each in self._raised.items() if each[0] + self._settle + 2 >= self.newest
        }
        for track in (*self._furthest.values(), *(track for _, track in self._raised.values())):
            if (ours := tracks.get(track.key)) != track and is_lasting(track):
                tracks[track.key] = _recovered(ours or Track(*track.key), track)
        self.tracks.clear()
        self.tracks |= tracks

    def void(self, window: int, proposed: Iterable[int]) -> Gap | None:
        """`State.void` for a block of that window, from a builder that has also `proposed` these."""
        if self.checkpoint < 0:
            return None
        chain = self.chain
        if carried := next((state.void for state in chain if state.void), None):
            return carried if chain[0].window <= carried[0] else None
        first, seen = chain[0].window + 1, {*proposed, *(state.window for state in chain)}
        end = next((at for at in range(first + 1, window) if at not in seen), None)
        return None if end is None or window - first < self._live else (first, end)

    def _extended(self, chain: list[State], state: State) -> list[State]:
        for told in filter(is_lasting, state.tracks):
            key, ours, track = told.key, self._furthest.get(told.key), told
            if track.alert and track.alert.raised_at >= state.window - (self._settle if state.missed else 0):
                self._raised[key] = max(
                    self._raised.get(key, (-1, track)), (state.window, track), key=itemgetter(0)
                )
                track = replace(track, alert=None, trigger=None, phase=Phase.QUIET)
            elif track.closed_at == state.window:
                forks = tuple(at for at in track.forks if at != state.window)
                track = _with_corrections(Track(*key, forks=forks), track)
            if ours and ours != track:
                self._furthest[key] = _with_past(
                    ours if ours.progress > track.progress else track, ours, track
                )
            else:
                self._furthest[key] = track
        return since_checkpoint([*(each for each in chain if each.window != state.window), state])


def _needs_no_earlier(state: State) -> bool:
    """Whether it is a checkpoint, or a site's first block, whose gap is all earlier time."""
    return state.is_checkpoint or (0, state.window) in state.gaps


def _recovered(ours: Track, furthest: Track) -> Track:
    """Our track, with what its builders missed, such as the past that an empty disk lacked."""
    track = _with_past(ours, furthest)
    if furthest.closings > ours.closings:
        closed_at = _latest(ours.closed_at, furthest.closed_at)
        track = replace(track, closings=furthest.closings, closed_at=closed_at)
        if not (ours.alert and ours.alert.steps[0].window > (furthest.closed_at or -1)):
            track = replace(track, phase=Phase.QUIET, alert=None)
    return _raised_as(track, furthest)


def _raised_as(ours: Track, other: Track) -> Track:
    """Our track with the other's warning or alert, if that only adds to what has been told."""
    ahead = other.closings == ours.closings and other.progress > ours.progress
    ahead &= ours.alert is None or other.alert is None or ours.alert.id == other.alert.id
    if ahead and other.alert and other.alert.raised_at > ours.last_ending:
        return replace(ours, phase=other.phase, alert=other.alert)
    return ours


def _latest(*windows: int | None) -> int | None:
    return max(windows, key=lambda window: window or -1)
