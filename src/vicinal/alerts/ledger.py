"""How two tellings of a track are merged.

States can fork where their `chain` starts again after a gap. Merging keeps, for each track, whichever has
got furthest. So a stale publisher can neither drop an open alert nor revive a closed one, whatever order the
states arrive in.
"""

from msgspec.structs import replace

from vicinal.alerts.state import Track

Key = tuple[str, str]
"""A rule's name and a district's id."""


def is_lasting(track: Track) -> bool:
    """Whether the track says anything that a later state cannot have dropped on purpose."""
    return bool(track.alert or track.closings or track.corrected_at is not None)


def merged(newer: Track, older: Track) -> Track:
    ahead = older if _progress(older) > _progress(newer) else newer
    told = older if older.corrected_through > newer.corrected_through else newer
    if told is ahead:
        return ahead
    return replace(ahead, corrected_at=told.corrected_at, corrected_through=told.corrected_through)


def _progress(track: Track) -> tuple[int, ...]:
    """Of two tellings of one opening or closing, the one that may have been delivered stands.

    That is the later era's, since the other was still undecided when that era began. Otherwise it is
    the earlier.
    """
    if track.alert is None:
        return track.closings, 0, track.era, -(track.closed_at or 0)
    return track.closings, 1, track.era, -track.alert.steps[0].known.window, track.alert.steps[-1].number
