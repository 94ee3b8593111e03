"""How two tellings of a track are merged.

Windows are decided one by one and in any order, and no builder waits for a window that it lacks. So states
can fork. Merging keeps, for each track, whichever has got furthest, in whatever order the states arrive:
a stale builder can neither drop an open alert nor revive a closed one.
"""

from collections.abc import Iterable

from msgspec.structs import replace

from vicinal.alerts.state import Key, Track

LOOK_BACK_WINDOWS = 30
"""A builder that lacks any of this many windows says so. It raises alerts but ends none."""


def is_lasting(track: Track) -> bool:
    """Whether the track says anything that a later state cannot have dropped on purpose."""
    return bool(track.alert or track.closings or track.corrected_at is not None)


def merge_into(tracks: dict[Key, Track], more: Iterable[Track], newer: bool) -> None:
    """`newer` says that `more` come from a later window than any of `tracks`."""
    if newer:
        for key in [key for key, track in tracks.items() if not is_lasting(track)]:
            del tracks[key]
    for track in more:
        if (ours := tracks.get(track.key)) is None:
            if newer or is_lasting(track):
                tracks[track.key] = track
        elif ours != track:
            tracks[track.key] = _merged(track, ours) if newer else _merged(ours, track)


def _merged(newer: Track, older: Track) -> Track:
    ahead = older if _progress(older) > _progress(newer) else newer
    return replace(ahead, corrected_at=max(newer.corrected_at, older.corrected_at, key=lambda at: at or -1))


def _progress(track: Track) -> tuple[int, ...]:
    """Of two tellings of one opening or closing, the earlier stands, as it was probably served first."""
    if (alert := track.alert) is None:
        return track.closings, 0, -(track.closed_at or 0)
    opening = alert.opening
    began = (opening or alert.steps[0]).window
    return track.closings, 2 if opening else 1, -began, alert.steps[-1].number
