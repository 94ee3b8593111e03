"""Finds what was told in the gaps that a district still had when a recut left it out.

No later block has that district, so readers do for it what `gaps.Gaps` does for the others.
"""

from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field

from vicinal.alerts import lifecycle
from vicinal.alerts.gaps import STEP_WINDOWS
from vicinal.alerts.merge import LOOK_BACK_WINDOWS, checkpoint_of, merged, since_checkpoint
from vicinal.alerts.state import Alert, Gap, Key, Link, State, Track
from vicinal.alerts.tenure import Tenure

States = Callable[[int, int], Awaitable[list[State]]]
"""A tenure's states in the windows [first, end). It raises `Unfilled` if any may yet come."""


class Unfilled(Exception):
    """A window has no block yet."""


@dataclass
class Unlisted:
    tracks: list[Track] = field(default_factory=list)
    """They lead to alerts that ended in a gap."""
    withdrawn: dict[str, Link] = field(default_factory=dict)


async def unlisted(tenure: Tenure, gaps: list[Gap], tracks: Mapping[Key, Track], states: States) -> Unlisted:
    """What the gaps hold that the tenure's last `tracks` do not lead to. The newest gap comes first."""
    found = Unlisted()
    for first, end in gaps:
        chain: list[State] = []
        while first < end and checkpoint_of(chain) < 0:
            start = max(first, end - STEP_WINDOWS)
            chain, end = since_checkpoint([*await states(start, end), *chain]), start
        for key, theirs in merged(each.of_districts(tenure.districts) for each in chain).items():
            if not ((ended := await _ended(theirs, first, states)) or theirs.alert):
                continue
            since = min(first, theirs.alert.steps[0].window if theirs.alert else first) - LOOK_BACK_WINDOWS
            listed = set[str]()
            for track in (each for each in (*tracks.values(), *found.tracks) if each.key == key):
                listed |= await _ended(track, since, states)
            found.tracks += [theirs] if ended - listed else []
            if theirs.alert and theirs.alert.id not in listed:
                found.withdrawn.setdefault(theirs.alert.id, lifecycle.replaced(theirs.alert, None))
    return found


async def _ended(track: Track, first: int, states: States) -> set[str]:
    """The ids of its alerts that have ended since that window."""
    ids, windows = set[str](), set(track.ending_heads)
    while windows and (window := max(windows)) >= first:
        for link in (link for state in await states(window, window + 1) for link in state.records):
            if isinstance(alert := link.record, Alert) and (alert.rule, alert.district) == track.key:
                ids.add(alert.id)
                windows.add(link.previous or window)
        windows = {each for each in windows if each < window}
    return ids
