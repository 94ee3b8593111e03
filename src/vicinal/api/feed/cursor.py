"""A reader's place in the change feed, in a form that every node understands.

No counter is valid on every node, so a cursor describes what the reader has instead: for each cell, the
count and digest of ranges of windows that double in length as they go back. A node compares them with its
own, and sends again what lies in the ranges that differ.

That can be far more than one connection carries. So while revisions are being sent, the cursor also holds
a second snapshot, taken as their sweep began, and how far the sweep has come.
"""

import base64
import itertools
from collections.abc import Iterable, Mapping
from typing import Annotated

import msgspec
from msgspec.structs import replace

from vicinal.core.errors import InputError
from vicinal.replication.store import FOREVER, SPAN, digest_of

FORMAT = 1
NEAR_WINDOWS = (4, 32)

Window = Annotated[int, msgspec.Meta(ge=0, le=FOREVER)]
Natural = Annotated[int, msgspec.Meta(ge=0, le=(1 << 63) - 1)]
State = tuple[Natural, Natural]
"""How many windows a range has, and their digest."""
EMPTY: State = (0, 0)
START = (0, "")
"""Before any window of any cell."""


class Snapshot(msgspec.Struct, array_like=True, frozen=True):
    """A cell's serials at one moment. `states` follow `ranges(edge)`, less the empty last ones."""

    edge: Window
    states: list[State] | None
    """None if nothing could be learned of the windows before `edge`."""
    newest_edge: Window
    """The cell's own edge at that moment, which says how old the snapshot is."""
    tail: State = EMPTY
    """Of the new windows that have been sent since, from `edge` on."""


class Position(msgspec.Struct, array_like=True, frozen=True):
    """What a reader has of a cell: all of `had`, the swept part of `goal`, and nothing from `reached` on."""

    reached: Window
    had: Snapshot
    goal: Snapshot | None = None

    @property
    def aim(self) -> Snapshot:
        """What the reader will have when the sweep ends. A cell with no goal gains nothing by it."""
        return self.goal or self.had

    def aiming_at(self, goal: Snapshot) -> "Position":
        return replace(self, goal=None if goal == self.had else goal)

    def reaching(self, edge: int) -> "Position":
        return replace(self, reached=edge)

    def with_new(self, window: int, serial: int) -> "Position":
        def grown(snapshot: Snapshot) -> Snapshot:
            return replace(snapshot, tail=merged([snapshot.tail, state_of([(window, serial)])]))

        return Position(self.reached, grown(self.had), self.goal and grown(self.goal))


class Place(msgspec.Struct, array_like=True, frozen=True):
    positions: dict[str, Position] = {}
    swept: tuple[Window, str] | None = None
    """During a sweep, the last window and cell that it has passed."""


def ranges(edge: int, reach_spans: int) -> list[tuple[int, int]]:
    """Cuts history into ranges, newest first: short ones in the span of `edge - 1`, and then whole spans."""
    top = (edge - 1) // SPAN
    near = (max(edge - back, top * SPAN) for back in (0, *NEAR_WINDOWS, SPAN))
    far = ((top - min(1 << power, reach_spans)) * SPAN for power in range(reach_spans.bit_length() + 1))
    return [(first, end) for end, first in itertools.pairwise([*near, *far]) if first < end]


def states_at(edge: int, reach_spans: int, top: Mapping[int, int], spans: Mapping[int, State]) -> list[State]:
    """`top` holds the serials of the span of window `edge - 1`."""
    states = []
    for first, end in ranges(edge, reach_spans):
        if first >= (edge - 1) // SPAN * SPAN:
            states.append(state_of((window, top[window]) for window in range(first, end) if window in top))
        else:
            parts = [spans[span] for span in range(first // SPAN, end // SPAN) if span in spans]
            states.append(merged(parts))
    while states and states[-1] == EMPTY:
        states.pop()
    return states


def merged(parts: Iterable[State]) -> State:
    """The state of the union of ranges that do not overlap."""
    count = digest = 0
    for part in parts:
        count, digest = count + part[0], digest ^ part[1]
    return count, digest


def state_of(serials: Iterable[tuple[int, int]]) -> State:
    pairs = list(serials)
    return len(pairs), digest_of(pairs)


def encode(site: str, place: Place) -> bytes:
    return base64.urlsafe_b64encode(msgspec.msgpack.encode((FORMAT, site, place))).rstrip(b"=")


def decode(site: str, cursor: str) -> Place:
    try:
        packed = base64.urlsafe_b64decode(cursor + "==")
        format_, issuer, place = msgspec.msgpack.decode(packed, type=tuple[int, str, Place])
    except (ValueError, RecursionError):
        raise InputError("the cursor must be the id of an event from /v1/changes") from None
    if (format_, issuer) != (FORMAT, site):
        raise InputError("the cursor comes from another site or release; start again without it")
    return place
