"""What is shown of the merged tracks: each alert with its version, and no ending that may yet be undone.

Builders that lack a checkpoint may go on without it, and with the alerts that it ended. So an ending is
shown only once a later block has built on it. Until then its alert is open, and clearing.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from vicinal.alerts.merge import checkpoint_of, merged, since_checkpoint
from vicinal.alerts.state import LEVELS, Alert, Key, Phase, State, Track, version_at

HOLD_S_MAX = 60
"""On longer windows the wait would be too long, so endings are shown at once, and builders wait instead."""


@dataclass
class Shown:
    tracks: dict[Key, Track] = field(default_factory=dict)
    unsettled: set[str] = field(default_factory=set)
    """The ids of the alerts whose endings are held back."""
    successors: list[Alert] = field(default_factory=list)
    """Alerts that follow if the endings stand. They are sent at once, and listed once their ids are sure."""


def shown(
    states: Iterable[State], tracks: Mapping[Key, Track] | None = None, doubtful: bool = False, floor: int = 0
) -> Shown:
    """Takes states as `merged` does, and its `tracks` if those are at hand. `floor` is for `version_of`.

    They are `doubtful` if others exist that could not be read, and from which other ids may follow.
    """
    chain = since_checkpoint(states)
    found = Shown(dict(merged(chain) if tracks is None else tracks))
    for key, track in found.tracks.items() if doubtful else ():
        if track.alert and not is_named(chain, track.alert):
            found.successors.append(track.alert)
            found.tracks[key] = replace(track, alert=None, phase=Phase.PENDING)
    checkpoint = checkpoint_of(chain)
    for link in chain[0].records if checkpoint >= 0 and chain[0].holds_endings else ():
        if not isinstance(ended := link.record, Alert) or ended.replaced:
            continue
        track = found.tracks.get(key := (ended.rule, ended.district)) or Track(*key)
        if track.closed_at != checkpoint or _is_settled(ended, track, chain):
            continue
        found.unsettled.add(ended.id)
        found.successors += filter(None, [track.alert])
        alert = replace(ended, steps=ended.steps[:-1])
        phase = Phase.OPEN if track.level == ended.level else Phase.CLEARING
        found.tracks[track.key] = replace(
            track, alert=alert, phase=phase if alert.opening else track.phase, version=0
        )
    version = version_of(chain, floor)
    for key, track in found.tracks.items():
        if track.alert and not (track.version and checkpoint == chain[-1].window):
            found.tracks[key] = replace(track, version=version)
    return found


def _is_settled(ended: Alert, track: Track, chain: list[State]) -> bool:
    """Whether a later block has built on the ending, or a successor cannot wait for that."""
    if track.alert and (
        LEVELS.index(track.level) > LEVELS.index(ended.level) or is_named(chain, track.alert)
    ):
        return True
    later = (each for state in chain[1:] for each in state.tracks if each.key == track.key)
    return any(each.closed_at == track.closed_at for each in later)


def is_named(chain: list[State], alert: Alert) -> bool:
    """Whether a block names it. Otherwise it is only inferred, from a trigger and an earlier ending."""
    return any(track.alert and track.alert.id == alert.id for state in chain for track in state.tracks)


def version_of(chain: list[State], floor: int = 0) -> int:
    """An alert's version. It rises with each block that joins the chain, and with each later checkpoint.

    A chain has fewer blocks than a window has versions, so a checkpoint adds more than it takes away.
    With no checkpoint it counts from the `floor`, a window before the chain.
    """
    checkpoint = max(checkpoint_of(chain), floor)
    return version_at(checkpoint) + sum(state.window - checkpoint for state in chain)
