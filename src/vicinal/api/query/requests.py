"""What can be asked about one cell. Its replica answers from its own disk, and confirms the answer first.

A node makes the same requests of itself and, as MessagePack, of the read services of other nodes.
"""

from typing import Any, ClassVar

import msgspec

from vicinal.alerts.records import WindowRecords
from vicinal.core.timing import FOREVER, SPAN
from vicinal.replication.trust import Windows
from vicinal.results.selection import Selection
from vicinal.schema.whatif import DistrictIf

Mark = tuple[int, int]
"""A window and its serial."""
Piece = tuple[int, int]
"""Windows [first, end)."""
Spot = tuple[float, float]
"""Latitude and longitude."""
CELLS_PREPARED_MAX = 32
"""A node keeps the kriging weights of so many cells."""


class Stored(msgspec.Struct, array_like=True, frozen=True):
    """A committed value. A part that was not asked for, or that the asker already has, is empty."""

    window: int
    serial: int
    summary: bytes = b""
    detail: bytes = b""


class Request(msgspec.Struct, frozen=True, tag=True):
    answer: ClassVar[Any]
    patience_s: ClassVar[float] = 0.15
    """The least time to wait for one replica before asking another too."""
    hold_s: ClassVar[float] = 0.0
    """How long a replica may keep the question on purpose."""
    deadline_s: ClassVar[float] = 3.0

    def before_any(self) -> Any:
        """The answer of a cell that has published nothing."""
        return self.answer()

    def is_confirmed(self) -> bool:
        """Whether an answer shows that the cell has a majority."""
        return not (isinstance(self, Floor | Pulse) or getattr(self, "hint", False))


class Fetch(Request, frozen=True, tag="Fetch"):
    """One window, or the newest. None means that it is not published."""

    answer: ClassVar[Any] = Stored | None
    window: int | None
    detail: bool
    have: Mark | None = None

    def before_any(self) -> None:
        return None


class FetchEvicted(Fetch, frozen=True, tag="FetchEvicted"):
    """A window so old that its block may have to be rebuilt from the archive. From level 2."""

    patience_s: ClassVar[float] = 3.0
    deadline_s: ClassVar[float] = 15.0


class Records(Request, frozen=True, tag="Records"):
    """A window's alerts and outages, which the archive keeps once it has expired. From level 2."""

    answer: ClassVar[Any] = WindowRecords | None
    patience_s: ClassVar[float] = FetchEvicted.patience_s
    deadline_s: ClassVar[float] = FetchEvicted.deadline_s
    window: int

    def before_any(self) -> None:
        return None

    def is_confirmed(self) -> bool:
        return False


class Floor(Request, frozen=True, tag="Floor"):
    """The first window that can be confirmed. Zero, unless too few replicas have caught up."""

    answer: ClassVar[Any] = int


class Readable(Request, frozen=True, tag="Readable"):
    """The windows that can be confirmed. A clean stop leaves some below the floor."""

    answer: ClassVar[Any] = Windows


class Pulse(Request, frozen=True, tag="Pulse"):
    """Waits a moment for a commit other than `seen`, and names the last one. Only a hint: not confirmed."""

    answer: ClassVar[Any] = Mark
    hold_s: ClassVar[float] = 0.3
    patience_s: ClassVar[float] = 0.4
    seen: Mark
    heavy: bool = False
    """Whether to answer only once heavy requests can be worked on."""


class Serials(Request, frozen=True, tag="Serials"):
    """With `hint` they are those of one replica that has caught up, and are not confirmed."""

    answer: ClassVar[Any] = dict[int, int]
    first: int
    end: int
    hint: bool = False


class Spans(Request, frozen=True, tag="Spans"):
    """The count and digest of each span from this one on. `hint` is as for `Serials`."""

    answer: ClassVar[Any] = dict[int, tuple[int, int]]
    first_span: int
    hint: bool = False
    end_span: int = FOREVER // SPAN
    """Later ones need not be confirmed, and may be left out."""


class Heavy(Request, frozen=True, tag="Heavy"):
    """Slowness is no sign of failure here, so a quick question first finds a replica that is alive."""

    patience_s: ClassVar[float] = 10.0
    deadline_s: ClassVar[float] = 60.0


class Blocks(Heavy, frozen=True, tag="Blocks"):
    answer: ClassVar[Any] = list[Stored]
    first: int
    end: int
    detail: bool = False


class Series(Heavy, frozen=True, tag="Series"):
    """For each window of [first, end), the rows of some sensors or districts as JSON, without brackets."""

    answer: ClassVar[Any] = dict[int, bytes]
    first: int
    end: int
    scope: str
    ids: tuple[str, ...]
    selection: Selection
    raw: bool = False
    """Whether to undo each sensor's gain and offset."""
    arrow: bool = False
    """Whether to give Arrow's messages in place of JSON."""


class LongSeries(Series, frozen=True, tag="LongSeries"):
    """Sensors' rows from `first` on as one fragment, and the end of its windows. From level 4.

    None if that has no rows, or cannot be had quickly.
    """

    answer: ClassVar[Any] = tuple[bytes, int] | None

    def before_any(self) -> None:
        return None

    def is_confirmed(self) -> bool:
        return False


class Tallied(msgspec.Struct, array_like=True, frozen=True):
    keys: list[int]
    """For each row of the tally: its owner's number times `CHANNELS`, plus its channel. They may repeat."""
    tally: bytes


class Tallies(Heavy, frozen=True, tag="Tallies"):
    """The tally of each piece, in order, for some sensors or districts. The asker numbers them.

    A piece lies within one span. A group's pieces follow one another, and are confirmed by one claim.
    """

    answer: ClassVar[Any] = list[Tallied | None]
    groups: list[list[Piece]]
    scope: str
    ids: dict[int, str]
    selection: Selection
    cached: bool = False
    """Refuse if many hours are not in the cache, as another replica may have them."""
    merged: bool = False
    """Whether the asker only adds up each group, so that one piece may have the tally of the next few too."""

    def before_any(self) -> list[None]:
        return [None] * sum(map(len, self.groups))


class HourTables(Heavy, frozen=True, tag="HourTables"):
    """Encoded `HourTable`s of the first few of these hours, and how many those are. From level 2."""

    answer: ClassVar[Any] = tuple[list[bytes], int]
    hours: list[tuple[int, int]]
    confidence: float
    cached: bool = False
    """Stop at the first day that is not compacted, as another replica may have it."""

    def before_any(self) -> tuple[list[bytes], int]:
        return [], len(self.hours)

    def is_confirmed(self) -> bool:
        return not self.cached


class AskWhatIf(Heavy, frozen=True, tag="Suppose"):
    """A recent window's districts and block, had these gateways been silent for so many. Not confirmed."""

    answer: ClassVar[Any] = tuple[list[DistrictIf], Stored]
    gateways: tuple[str, ...]
    windows: int
    confidence: float


class Point(Request, frozen=True, tag="Point"):
    """A spot's results as JSON, in one window or the newest. None if that is not published. From level 2."""

    answer: ClassVar[Any] = bytes | None
    patience_s: ClassVar[float] = 2.0
    deadline_s: ClassVar[float] = 15.0
    window: int | None
    spot: Spot
    selection: Selection

    def before_any(self) -> None:
        return None


class NewestPoints(Request, frozen=True, tag="NewestPoints"):
    """What `Point` gives for each spot, as lines, in a Zstandard frame. From level 4."""

    answer: ClassVar[Any] = bytes | None
    patience_s: ClassVar[float] = Point.patience_s
    deadline_s: ClassVar[float] = Point.deadline_s
    spots: list[Spot]
    selection: Selection

    def before_any(self) -> None:
        return None


AnyRequest = (
    AskWhatIf
    | Fetch
    | FetchEvicted
    | Floor
    | Readable
    | Pulse
    | Serials
    | Spans
    | Blocks
    | Series
    | LongSeries
    | Tallies
    | HourTables
    | Records
    | Point
    | NewestPoints
)
