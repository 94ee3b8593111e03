"""The alert state that a block carries, and its stored form.

Fields are stored by position: add new ones at the end, with a default. A state names its rules and
districts, so it means the same after the configuration has changed.
"""

from collections.abc import Collection
from enum import IntEnum, IntFlag, StrEnum
from itertools import compress
from typing import Any, Literal

import msgspec
import numpy as np
import zstandard
from numpy.typing import NDArray

from vicinal.core import levels
from vicinal.core.bounds.spread import KNOTS
from vicinal.core.dates.calendar import Calendar
from vicinal.core.errors import Damaged
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.settings.rules import AT, SUSPECT

EARLY_FORMAT, FORMAT, CALENDAR_FORMAT, PLAIN_FORMAT = 7, 6, 5, 4
"""Those of levels 4 to 1. With nothing `early` a state is in 6, and below level 3 with no calendar in 4."""
EARLY_LEVEL = 4
CALENDAR_FIELDS, CALENDAR_TRACK_FIELDS = 19, 10
"""How many of a state's fields, and of a track's, the formats before 6 have."""
SUSPECTS_MAX = 20
"""How many a verdict names."""
VERSIONS_A_WINDOW = 32
ENDED = 10**12
"""The versions of ended alerts begin here, above those of any that is open."""

Key = tuple[str, str]
"""A rule's name and a district's id."""
Gap = tuple[int, int]
"""The windows [first, end)."""
Part = tuple[str, int]
"""A cell's id, and the number of one of its spans."""
Edition = tuple[Part, int]
"""With the digest of its blocks' serials."""
Shares = tuple[tuple[str, float, float], ...]
"""Suspect sensors' ids, each with its share of how far they would lower an average, and raise it."""
LOADED = b"loaded"
"""In place of the state, in a block that `vicinal load` made. Alerts take its window for a missing one."""


class Verdict(IntEnum):
    """`OVER` is the hazard's side of the threshold, also where that is the low side."""

    UNDER = 0
    UNDECIDED = 1
    OVER = 2

    @property
    def label(self) -> str:
        return self.name.lower()


class Mark(IntFlag):
    """What a window shows beside its verdict."""

    CLEAR = 1
    """Under at the confidence that an all-clear needs, on sound readings, and even if the suspects are right.

    Nothing else says that a hazard is gone. Read it through `views.Verdicts.is_clear`."""
    UNLIKELY = 2
    """Short of the chance that warns."""
    SUSPECT = 4
    """Its suspects alone make it over, or keep it from being under."""
    LACKING = 8
    """The district has lately given the rule too little to go on."""
    CALM = 16
    """A place that would be `CLEAR` but for its `Watched.unshown`. It ends an alert, unvouched."""
    SIMULATED = 32
    """Judged on made-up readings."""
    GAPPED = 64
    """Some windows of its average had yet to be published."""
    OFF = 128
    """The window lies outside the rule's hours. Its verdict is then stored as `UNDER`, whatever its value."""


class Phase(IntEnum):
    QUIET = 0
    PENDING = 1
    """Surely over, but not yet for the rule's duration."""
    OPEN = 2
    CLEARING = 3
    """Still open, but surely back under for a while."""


class Level(StrEnum):
    NONE = "none"
    WARNING = "warning"
    ALERT = "alert"


LEVELS = tuple(Level)


class Event(StrEnum):
    WARNED = "warned"
    OPENED = "opened"
    DATA_LOST = "data_lost"
    DATA_BACK = "data_back"
    CLEARED = "cleared"
    WARNING_ENDED = "warning_ended"
    WITHDRAWN = "withdrawn"
    """Its rule has changed, its exercise has ended, or the nodes lost sight of it. This is no all-clear."""
    REPLACED = "replaced"
    """It goes on under the id of its twin."""
    NOTICE = "notice"
    NOTICE_ENDED = "notice_ended"


ENDINGS = frozenset({Event.CLEARED, Event.WARNING_ENDED, Event.WITHDRAWN, Event.REPLACED, Event.NOTICE_ENDED})
JUDGED = np.dtype(
    [("verdict", "u1"), *((name, "<f4") for name in ("mean", "lo", "hi", "probability", "observed"))]
)
"""One rule's view of one district. The numbers are NaN where the average is unknown."""
HOUR = np.dtype(
    [
        ("windows", "<i4"),
        ("version", "<f8"),
        ("mean", "<f4"),
        ("offsets", "<f4", (2, KNOTS)),
        ("suspects_room", "<f4", (2,)),
        ("observed", "<f4"),
        ("simulated", "?"),
    ]
)
"""One hour's average of one series. The fields are as in `judging.spans.Spans`."""


class Terms(msgspec.Struct, frozen=True, array_like=True):
    """A rule as it stood at the time."""

    name: str
    channel: int
    threshold: float
    average_s: int
    duration_s: int
    severity: str
    confidence: float
    below: bool = False
    clear_s: int | None = None
    chance: float | None = None
    """None if it does not warn."""
    quantity: tuple[str, str] | None = None
    """The kind's name and unit. Format 1 had only the shipped kinds."""
    calendar: Calendar | None = None

    @property
    def is_daily(self) -> bool:
        return bool(self.calendar and self.calendar.daily)

    @property
    def place(self) -> str:
        """The id of the place that it watches, or nothing if it watches districts."""
        return self.name.partition(AT)[2]

    @property
    def kind(self) -> str:
        return self.quantity[0] if self.quantity else DEFAULT_KINDS[self.channel].name

    @property
    def unit(self) -> str:
        return self.quantity[1] if self.quantity else DEFAULT_KINDS[self.channel].unit

    @property
    def question(self) -> tuple[object, ...]:
        """Verdicts can be compared only if this is the same."""
        asked = self.name, self.channel, self.threshold, self.average_s, self.confidence, self.below
        return (*asked, self.calendar) if self.calendar else asked

    def answers_for(self, earlier: "Terms") -> bool:
        """Whether to be under by these terms is to be under by the earlier ones."""
        eased = self.threshold < earlier.threshold if self.below else self.threshold > earlier.threshold
        same = ("name", "channel", "average_s", "below", "calendar")
        return not eased and all(getattr(self, name) == getattr(earlier, name) for name in same)


class Known(msgspec.Struct, frozen=True, array_like=True):
    """What was known about a district's average at the close of a window."""

    window: int
    mean: float | None = None
    lo: float | None = None
    hi: float | None = None
    probability: float | None = None
    observed: float = 0.0
    as_read: float | None = None
    """The average with the suspect sensors' own readings. None if it has no such reading."""
    suspects: tuple[str, ...] = ()

    @classmethod
    def of(cls, window: int, judged: Any, as_read: float = np.nan, suspects: tuple[str, ...] = ()) -> "Known":
        """Makes one from an element of a `JUDGED` array."""
        _, *numbers, observed = judged.item()
        mean, lo, hi, chance, read = (None if x != x else round(x, 4) for x in (*numbers, float(as_read)))
        return cls(window, mean, lo, hi, chance, round(observed, 4), read, suspects)


class Step(msgspec.Struct, frozen=True, array_like=True):
    number: int
    event: Event
    known: Known
    lacking_data: bool
    dated: bool = False
    """Whether its webhook key names its window. A step that two blocks may each take must have one key."""
    issued: int | None = None
    """The window whose block took the step, if that was later."""

    @property
    def window(self) -> int:
        return self.issued or self.known.window


class Alert(msgspec.Struct, frozen=True, array_like=True, tag=0):
    """An alert, a warning that may become one, or a notice for the operator."""

    id: str
    rule: str
    district: str
    terms: Terms | None
    """None for a dark district."""
    steps: tuple[Step, ...]
    """The warning, the opening, and the latest few after them."""
    dropped: tuple[int, ...] = ()
    """The windows of the other steps, so that a CAP message can name every earlier one."""
    simulated: bool = False
    replaced: bool = False
    """Whether it was closed because builders that did not know of it had gone on without it."""
    replaced_by: str | None = None
    """The id under which they had the same hazard, if they had."""

    @property
    def lacking_data(self) -> bool:
        return self.steps[-1].lacking_data

    @property
    def is_open(self) -> bool:
        return self.steps[-1].event not in ENDINGS

    @property
    def is_notice(self) -> bool:
        return self.steps[0].event == Event.NOTICE

    @property
    def opening(self) -> Step | None:
        return next((step for step in self.steps if step.event == Event.OPENED), None)

    @property
    def raised_at(self) -> int:
        """The window in which it reached its level."""
        return (self.opening or self.steps[0]).window

    @property
    def level(self) -> Level:
        """The highest that it has reached."""
        return Level.NONE if self.is_notice else Level.ALERT if self.opening else Level.WARNING


class StoppageAlert(Alert, frozen=True, tag=2):
    """A district is dark because its cell has stopped. No block holds one: see `vicinal.alerts.stoppages`."""

    seen: int = 0
    """The cell's newest window, by which an open one's `replaced_by` was found."""


def version_at(window: int) -> int:
    """The version of an open alert that a checkpoint of this window has changed."""
    return VERSIONS_A_WINDOW * window


def notice_rule(terms: Terms) -> str:
    """Names the track of the notices about this rule's kind. No rule's name has a colon."""
    return f"{SUSPECT}:{terms.kind}"


def public_rule(rule: str) -> str:
    return SUSPECT if rule.startswith(f"{SUSPECT}:") else rule


class Correction(msgspec.Struct, frozen=True, array_like=True, tag=1):
    """Late data gave one verdict, which had not been told, to the windows from `first` to `last`."""

    id: str
    rule: str
    district: str
    terms: Terms
    was: Verdict
    now: Verdict
    first: int
    last: int
    known: Known
    """The revised average that lies furthest from the threshold."""
    told: Level | None = None
    """The highest level that receivers had in those windows. Format 1 does not say."""
    simulated: bool = False
    supersedes: bool = False
    """Whether receivers were sent an earlier correction of some of these windows."""

    @property
    def is_news(self) -> bool:
        """A change between under and undecided, when nobody had been told of either, is only listed."""
        return self.supersedes or self.told != Level.NONE or Verdict.OVER in (self.was, self.now)

    def overlaps(self, other: "Correction") -> bool:
        """Whether they speak of some window of one track."""
        same_track = (self.rule, self.district) == (other.rule, other.district)
        return same_track and self.first <= other.last and other.first <= self.last


class Trigger(msgspec.Struct, frozen=True, array_like=True):
    """The warning, opening or notice that a window calls for, whatever has been raised before it."""

    salt: str
    """Keeps apart the ids of sites, and of tracks that start afresh."""
    terms: Terms | None
    step: Step
    simulated: bool
    epoch: int = 0


class Track(msgspec.Struct, frozen=True, array_like=True):
    """The state of one rule in one district.

    `closed_at` and `corrected_at` name the windows whose states hold the newest records. Those states
    name the ones before, so the past is a linked list, and listing it skips the windows between.
    """

    rule: str
    district: str
    phase: Phase = Phase.QUIET
    alert: Alert | None = None
    closings: int = 0
    """Numbers the next alert, so replicas that open it in different windows give it one id."""
    closed_at: int | None = None
    corrected_at: int | None = None
    trigger: Trigger | None = None
    """Only where the block is no checkpoint, since one that its builder lacked may have ended `alert`."""
    forks: tuple[int, ...] = ()
    """Other windows from which ended alerts are linked. Those alerts were told across a gap."""
    version: int = 0
    """The version of `alert` in an earlier release's checkpoint. With none, it goes by the window."""
    correction_forks: tuple[int, ...] = ()
    """Other windows from which corrections are linked. They were told between checkpoints, or in a gap."""

    @property
    def key(self) -> Key:
        return self.rule, self.district

    @property
    def ending_heads(self) -> frozenset[int]:
        """The windows from which its ended alerts are linked."""
        return frozenset(at for at in (self.closed_at, *self.forks) if at is not None)

    @property
    def correction_heads(self) -> frozenset[int]:
        return frozenset(at for at in (self.corrected_at, *self.correction_forks) if at is not None)

    @property
    def news(self) -> frozenset[int]:
        """It changes with each record that adds to what was told of earlier windows."""
        return self.correction_heads.union(self.forks)

    @property
    def last_correction(self) -> int | None:
        return max(self.correction_heads, default=None)

    @property
    def last_ending(self) -> int:
        """The window of its newest record of an alert, or -1."""
        return max([-1 if self.closed_at is None else self.closed_at, *self.forks])

    @property
    def progress(self) -> tuple[int, int]:
        """A value that rises with each warning, opening and ending."""
        return self.closings, 0 if self.alert is None else 2 if self.alert.opening else 1

    @property
    def level(self) -> Level:
        return self.alert.level if self.alert else Level.NONE


class Link(msgspec.Struct, frozen=True, array_like=True):
    """A record issued in this window, and the window that holds the previous one of its track and type."""

    window: int
    previous: int | None
    record: Alert | Correction


class Retracted(msgspec.Struct, frozen=True):
    """What the blocks of the windows [first, end) had told, before they were retracted."""

    first: int
    end: int
    present: int
    until: int
    """The windows [present, until) carry it over. The first is that of the retraction."""
    links: tuple[Link, ...]
    """Each record as it last stood, and then the open alerts. Any `previous` is before `first`."""
    verdicts: tuple[tuple[Key, Gap, Verdict], ...] = ()
    """Each run of live windows in which a series had one verdict."""
    outages: tuple[bytes, ...] = ()
    """For each cell that had any, a page of its record of silent gateways."""
    format: Literal[1] = 1

    def has_told(self, window: int) -> bool:
        """Whether one of those blocks has spoken for it. Its new one is then only filled in."""
        return self.first <= window < min(self.end, self.present)


class SeriesIndex(msgspec.Struct, frozen=True, array_like=True):
    """The order of a state's verdicts: by rule, and then by district."""

    districts: tuple[str, ...]
    places: tuple[tuple[int, ...], ...]
    """For each rule, those of `districts` that it watches."""

    def keys(self, rules: tuple[Terms, ...]) -> list[tuple[Terms, str]]:
        watched = zip(rules, self.places, strict=True)
        return [(terms, self.districts[place]) for terms, places in watched for place in places]


class Change(msgspec.Struct, frozen=True, array_like=True):
    """A corrected verdict, as format 1 stored it."""

    rule: str
    district: str
    was: Verdict
    now: Verdict
    known: Known


class State(msgspec.Struct, frozen=True, array_like=True):
    """What was decided when a window was first published. Revisions keep it as it is."""

    window: int
    live: bool
    """False if the window was filled in after later ones. It then has only verdicts, and what is `early`."""
    rules: tuple[Terms, ...]
    verdicts: bytes
    """`JUDGED`, for each series."""
    tracks: tuple[Track, ...] = ()
    records: tuple[Link, ...] = ()
    missed: bool = False
    """Whether its builder lacked one of the last few windows, or had a later one."""
    index: SeriesIndex | None = None
    """None in format 1, whose series are the layout's district rows of each rule's channel."""
    marks: bytes = b""
    """`Mark`, for each series."""
    as_read: bytes = b""
    """A float32 for each series, or nothing if no average has a suspect reading."""
    unreviewed: tuple[tuple[int, int], ...] = ()
    """The first and last of each run of revised windows whose corrections are still owed."""
    founding: bool = False
    """No longer used."""
    changes: tuple[Change, ...] = ()
    """Format 1 only. Corrected verdicts now follow from the stored results."""
    void: Gap | None = None
    """The windows that an outage cut short. Their blocks end and re-date nothing."""
    epoch: int = 0
    """The end of the last gap in which a whole alert may have come and gone. Format 2 has none."""
    gaps: tuple[Gap, ...] = ()
    """The runs of windows that builders have gone on without, and have yet to look at."""
    resumed: int = 0
    """The end of the last gap, however short. Formats before 4 have none."""
    holds_endings: bool = False
    """Whether they wait for a later block. Those of long windows, and of formats before 4, do not."""
    hours: tuple[tuple[int, bytes], ...] = ()
    """Some that daily rules go by: each one's last window, and its `HOUR` for each series of those rules."""
    hour_suspects: tuple[tuple[int, int, Shares], ...] = ()
    """Whose the `suspects_room` of those is: an hour's last window, a place in its `HOUR`, and the shares."""
    reviewed: tuple[Edition, ...] = ()
    """Some old spans, of this cell or earlier ones, that owe this cell's districts no correction."""
    behind: int = 0
    """How many windows later its builder's newest live block was. Only a still later one can tell of it."""
    early: tuple[Correction, ...] = ()
    """The hazards in a gap that this block closes. They are sent at once, and a later block lists them."""

    @property
    def is_checkpoint(self) -> bool:
        return self.live and not self.missed

    def of_districts(self, names: Collection[str]) -> "State":
        return msgspec.structs.replace(self, tracks=tuple(t for t in self.tracks if t.district in names))

    @property
    def judged(self) -> NDArray[np.void]:
        return np.frombuffer(self.verdicts, JUDGED)

    def label(self, series: int) -> str:
        """Its verdict, as readers are given it."""
        is_off = self.marks and self.marks[series] & Mark.OFF
        return "off" if is_off else Verdict(self.verdicts[series * JUDGED.itemsize]).label

    @property
    def undecided(self) -> list[tuple[Terms, str]]:
        """Each rule and district without a verdict, but for daily rules, which no present reading decides."""
        keys = self.index.keys(self.rules) if self.index else []
        undecided = compress(keys, self.judged["verdict"] == Verdict.UNDECIDED.value)
        return [key for key in undecided if not key[0].is_daily]


class _Track1(msgspec.Struct, array_like=True):
    rule: str
    district: str
    phase: Phase
    held: int
    seen: int
    alert: Alert | None
    salt: int
    closings: int
    closed_at: int | None
    corrected_at: int | None


class _State1(msgspec.Struct, array_like=True):
    window: int
    live: bool
    origin: int
    rules: tuple[Terms, ...]
    verdicts: bytes
    tracks: tuple[_Track1, ...]
    records: tuple[Link, ...]
    changes: tuple[Change, ...]
    apart: bool

    def lifted(self) -> State:
        tracks = tuple(
            Track(old.rule, old.district, old.phase, old.alert, old.closings, old.closed_at, old.corrected_at)
            for old in self.tracks
        )
        head = (self.window, self.live, self.rules, self.verdicts)
        return State(*head, tracks, self.records, self.apart, changes=self.changes)


_DECODER, _DECODER_1 = msgspec.msgpack.Decoder(State), msgspec.msgpack.Decoder(_State1)


def encode(state: State, level: int = levels.NEWEST) -> bytes:
    number, fields = EARLY_FORMAT, msgspec.structs.asdict(state)
    if not state.early:
        number = FORMAT
        del fields["early"]
    if level < 3:
        number = CALENDAR_FORMAT if any(terms.calendar for terms in state.rules) else PLAIN_FORMAT
        fields["tracks"] = [msgspec.structs.astuple(each)[:CALENDAR_TRACK_FIELDS] for each in state.tracks]
    values = list(fields.values())[: CALENDAR_FIELDS if level < 3 else None]
    return bytes([number]) + zstandard.compress(msgspec.msgpack.encode(values), 1)


def decode(data: bytes) -> State | None:
    """Decodes a block's alert state. None if it was published without alerts."""
    if not data or data == LOADED:
        return None
    if not 1 <= data[0] <= EARLY_FORMAT:
        raise Damaged(f"the alert state has format {data[0]}, which needs a later release")
    try:
        body = zstandard.decompress(data[1:])
        return _DECODER_1.decode(body).lifted() if data[0] == 1 else _DECODER.decode(body)
    except (zstandard.ZstdError, msgspec.DecodeError) as error:
        raise Damaged(f"the alert state cannot be read: {error}") from error
