"""Which blocks may move a district's alerts on, where replicas take turns to publish.

Windows are decided one by one and in any order, so two can be built from the same older state. If both
could open an alert, it would have two openings. So a block is *chained*, and may move alerts, only if its
builder has seen every window since the last chained one. Any other block repeats what its builder knew.

A chain belongs to a district, and runs through every cell that holds it. A change of plan is therefore no
special case, for a builder or for a reader: the windows after the head must be seen, whichever cell has them.

A gap may stay open for as long as a replica is away, and a missed alert is worse than one told twice. After
`PATIENCE_WINDOWS` in a row the chain therefore starts again, in a new *era*. Its first block moves nothing,
which gives a block from before the gap one more window to turn up.
"""

from collections import defaultdict
from collections.abc import Mapping
from enum import IntEnum, auto

from vicinal.alerts.ledger import Key, is_lasting, merged
from vicinal.alerts.state import State, Track

PATIENCE_WINDOWS = 30
FIRST_PATIENCE_WINDOWS = 2
"""Before the chain of a new site begins."""
REMEMBERED_MAX = 1000


class Place(IntEnum):
    """A block takes the highest of its districts' places."""

    NEXT = auto()
    RESTART = auto()
    APART = auto()


class Chain:
    def __init__(self, first: int = 0) -> None:
        """The district has been in every plan since the window `first`."""
        self.first = first
        self.window = self.head = first - 1
        """The newest live window, and the newest chained one."""
        self.tracks: dict[Key, Track] = {}
        self._seen: set[int] = set()
        self._overruled = 0
        """Chained blocks in a row that lacked something known from elsewhere."""

    def holds(self, window: int) -> bool:
        """Whether that window has nothing more to say."""
        return window <= self.head or window in self._seen

    def run_before(self, window: int) -> int | None:
        """How many windows in a row were seen before this one. None if they reach back to the head."""
        unseen = window - 1
        while unseen in self._seen:
            unseen -= 1
        return None if unseen <= self.head else window - 1 - unseen

    def place(self, window: int, begun: bool) -> Place:
        """`begun` says that some replica has seen a chained block."""
        if (run := self.run_before(window)) is None:
            return Place.NEXT
        return (
            Place.RESTART if run >= (PATIENCE_WINDOWS if begun else FIRST_PATIENCE_WINDOWS) else Place.APART
        )

    def note(self, window: int, state: State | None, tracks: dict[Key, Track]) -> None:
        """Takes committed windows in any order. `tracks` are the state's for this district."""
        if window < self.first:
            return
        self._seen.add(window)
        if state is None or not state.live:
            return
        self.window = max(self.window, window)
        if state.chained and window > self.head:
            self.head, self.tracks = window, _joined(tracks, self.tracks)
            # Builders that never learn what we know must not be overruled for ever.
            self._overruled = self._overruled + 1 if self.tracks != tracks else 0
            self.tracks = tracks if self._overruled > PATIENCE_WINDOWS else self.tracks
            self._seen = {seen for seen in self._seen if seen > window}
        else:
            self.tracks = _joined(self.tracks, tracks)
        if len(self._seen) > 2 * REMEMBERED_MAX:
            self._seen = set(sorted(self._seen)[-REMEMBERED_MAX:])


def note(chains: Mapping[str, Chain], window: int, state: State | None) -> None:
    """Tells the chains, by district, of a window of a cell that held them all."""
    tracks: dict[str, dict[Key, Track]] = defaultdict(dict)
    for track in state.tracks if state else ():
        tracks[track.district][track.rule, track.district] = track
    for district, chain in chains.items():
        chain.note(window, state, tracks[district])


def _joined(newer: dict[Key, Track], older: dict[Key, Track]) -> dict[Key, Track]:
    kept = {key: track for key, track in older.items() if is_lasting(track)}
    return kept | {key: merged(track, older.get(key, track)) for key, track in newer.items()}
