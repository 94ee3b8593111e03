"""What a parser makes of one message, and what it needs to know of the gateway's sensors."""

import json
import re
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from copy import copy
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, NamedTuple, Self, TypeGuard

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSpec
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.schedule import Term, place_of
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.missing_kinds import Contents
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.site.gateway_file import GatewayFile

MESSAGE_BYTES_MAX = 256 << 10
_TEXT_OR_NAN = re.compile(r'("(?:[^"\\]++|\\.)*+"?)|[-+]?\b(?:nan|inf(?:inity)?)\b', re.IGNORECASE)
_ESCAPE = re.compile(r"(\\ud[89ab]\w\w\\ud[c-f]\w\w|\\\\)|\\ud[89a-f]\w\w", re.IGNORECASE)
"""Half a surrogate pair, which JSON allows and no UTF-8 can hold, unless it is the first group."""
_EUI = re.compile(r"(?<![0-9a-z])[0-9a-f]{2}(?:[:-]?[0-9a-f]{2}){5,7}(?![0-9a-z])", re.IGNORECASE)
"""An EUI-64 or a MAC address, which may be part of a name such as `urn:dev:mac:0024befffe804ff1:dust`."""


class Message(NamedTuple):
    payload: bytes
    received_s: float
    topic: str = ""
    replayed: bool = False
    """It was retained, delivered again, or may have waited, so `received_s` says nothing of its age."""
    retained: bool = False
    """It is the broker's copy of an earlier message, which every subscription is sent."""
    waited: bool = False
    """It may have queued for over a period, so one that comes with it and is equal need be no copy."""
    settings: PayloadSettings | None = None
    """Those of its time, where they may not be its input's present ones."""

    def json(self) -> Any:
        """Reads it as firmware writes it: a failed probe's bare NaN is null, and a C string's end is cut."""
        if len(self.payload) > MESSAGE_BYTES_MAX:
            raise InputError(f"a message has {MESSAGE_BYTES_MAX:,} bytes at most, not {len(self.payload):,}")
        try:
            return msgspec.json.decode(self.payload)
        except (ValueError, msgspec.DecodeError, RecursionError):
            return self._lenient_json()

    def _lenient_json(self) -> Any:
        text = self.payload.decode("utf-8-sig", "replace").rstrip("\0")
        text = _ESCAPE.sub(lambda found: found[1] or "\N{REPLACEMENT CHARACTER}", text)
        try:
            return json.loads(_TEXT_OR_NAN.sub(lambda found: found[1] or "null", text))
        except (ValueError, RecursionError) as error:
            raise InputError(f"not JSON: {error}") from None


class Reading(NamedTuple):
    sensor: str
    kind: str
    time_s: float
    value: float


@dataclass
class Parsed:
    readings: list[Reading] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)
    """Why parts of the message were left out."""
    lost: list[str] = field(default_factory=list)
    """Those of them that cost a listed device a reading."""
    unreadable: list[str] = field(default_factory=list)
    """Those of them that leave it open whose message it was."""
    unknown: list[str] = field(default_factory=list)
    """Names that were not on the gateway's list at the time of their readings."""
    unlisted_kinds: list[str] = field(default_factory=list)
    """As `ID/KIND`, the values of kinds that the list does not give their device."""
    contents: list[Contents] = field(default_factory=list)
    other_field: bool = False
    """Whether it sent any other number, under a name that a new kind could have."""
    undated: list[Reading] = field(default_factory=list)
    """Readings of unknown age, with the time of their arrival."""
    received_s: float = 0.0
    settings: PayloadSettings | None = None
    waited: bool = False
    by_arrival: set[int] = field(default_factory=set)
    """The places of the readings that are dated by their arrival, and would count again if sent again."""

    lacks_time: bool = False
    """Whether any reading came with no time, whatever then became of it."""
    unsettled: dict[str, str] = field(default_factory=dict)
    """By `ID/KIND`, the problems that hold a value back until a setting says what it means."""
    missing: frozenset[str] = frozenset()
    """Each `ID/KIND` that sent one of its field's `missing` numbers."""
    guesses: tuple[str, ...] = ()
    """What was taken for granted, each with the setting that would declare it."""

    def add(self, reading: Reading, message: Message, dated: bool) -> None:
        self.lacks_time |= not dated
        if dated:
            self.readings.append(reading)
        elif message.replayed:
            self.undated.append(reading)
        else:
            self.by_arrival.add(len(self.readings))
            self.readings.append(reading)

    def lose(self, problem: str) -> None:
        self.problems.append(problem)
        self.lost.append(problem)

    def doubt(self, sensor: str, kind: str, problem: str) -> None:
        if (name := f"{sensor}/{kind}") not in self.unsettled:
            self.unsettled[name] = problem
            if problem not in self.problems[-1:]:
                self.problems.append(problem)

    def cannot_read(self, problem: str) -> None:
        self.problems.append(problem)
        self.unreadable.append(problem)


DeviceKinds = Mapping[str, dict[str, KindSpec]]
"""By id, and then by name."""


class Sensors:
    """A gateway's or the hubs' sensors. A name means what it did in the window of its reading."""

    def __init__(self, file: GatewayFile) -> None:
        by_term: list[dict[str, dict[str, KindSpec]]] = [{} for _ in file.terms]
        for term, kinds in zip(file.terms, by_term, strict=True):
            for sensor, code in zip(term.roster.sensors, term.roster.kinds, strict=True):
                kinds.setdefault(sensor, {})[term.kinds[code].name] = term.kinds[code]
        self._index(file.terms, file.timing, by_term, set[str]().union(*by_term))
        self._added_window, self._newcomers = file.added_window, frozenset(file.newcomers)

    @classmethod
    def of(
        cls, terms: Sequence[Term], timing: Timing, kinds: Sequence[DeviceKinds], ids: Collection[str]
    ) -> Self:
        """With each term's `kinds` given, its roster need hold only the sensors that give means."""
        sensors = cls.__new__(cls)
        sensors._index(terms, timing, kinds, ids)
        sensors._added_window, sensors._newcomers = 0, frozenset()
        return sensors

    @classmethod
    def at_all_times(cls, kinds: DeviceKinds) -> Self:
        return cls.of([Term(0, Roster("", (), (), (), ()), DEFAULT_KINDS, 0)], Timing(), [kinds], kinds)

    def _index(
        self, terms: Sequence[Term], timing: Timing, kinds: Sequence[DeviceKinds], ids: Collection[str]
    ) -> None:
        self._terms, self._timing, self._ids = terms, timing, ids
        self._kinds = self._own_kinds = kinds
        self._lowered, self._folded = _spellings(self._ids, str.lower), _spellings(self._ids, _fold)
        self._lasts_s = {
            sensor: traits.period_s
            for term in self._terms
            for sensor, traits in zip(
                term.roster.sensors, map(Traits.unpacked, term.roster.traits), strict=False
            )
            if traits.reading_type is ReadingType.MEAN_START
        }

    @cached_property
    def at_any_time(self) -> "Sensors":
        """For a clock that may be wrong: the newest list's sensors are known whatever the time."""
        sensors = copy(self)
        sensors._newcomers = frozenset()
        sensors._kinds = [
            {**each, **{sensor: each.get(sensor, {}) | kinds for sensor, kinds in self._kinds[-1].items()}}
            for each in self._kinds
        ]
        return sensors

    def period_s(self, sensor: str) -> int:
        """The shortest `reading_period_s` that the newest list states for it, or zero."""
        roster = self._terms[-1].roster
        own = roster.traits[bisect_left(roster.sensors, sensor) : bisect_right(roster.sensors, sensor)]
        return min((Traits.unpacked(each).period_s for each in own), default=0)

    def kinds_at(self, sensor: str, time_s: float) -> dict[str, KindSpec]:
        """By name. Empty if the gateway did not have the sensor then, nor at the end of a mean from then."""
        kinds = self._listed_at(sensor, time_s)
        if sensor in self._lasts_s:
            return kinds | self._listed_at(sensor, time_s + self._lasts_s[sensor] - 1)
        return kinds

    def _listed_at(self, sensor: str, time_s: float) -> dict[str, KindSpec]:
        if self.precedes_gateway(sensor, time_s):
            return {}
        return self._kinds[self._place(time_s)].get(sensor, {})

    def precedes_gateway(self, sensor: str, time_s: float) -> bool:
        """Whether the sensor came to the site with this gateway, and after that time."""
        return sensor in self._newcomers and self._timing.window_at(time_s) < self._added_window

    def gains_later(self, sensor: str, kind: str, time_s: float) -> bool:
        """For a kind that the sensor lacked at that time."""
        return any(kind in each.get(sensor, ()) for each in self._kinds[self._place(time_s) :])

    def _place(self, time_s: float) -> int:
        return place_of(self._timing.window_at(time_s), self._terms)

    def has_gained(self, sensor: str, kind: str) -> bool:
        """Whether some term lists the sensor without this kind."""
        return any(sensor in each and kind not in each[sensor] for each in self._kinds)

    def named(self, name: str, time_s: float) -> tuple[str, KindSpec] | None:
        """The sensor that `ID` or `ID/KIND` names."""
        if kinds := self.kinds_at(sensor := self.device(name) or name, time_s):
            kinds = self._own_kinds[self._place(time_s)].get(sensor, kinds)
            if len(kinds) > 1:
                raise InputError(f"{name!r} has several kinds, so name it as in '{name}/{min(kinds)}'")
            return sensor, next(iter(kinds.values()))
        sensor, _, kind = name.rpartition("/")
        spec = self.kinds_at(sensor := self.device(sensor) or sensor, time_s).get(kind)
        return (sensor, spec) if spec else None

    def device(self, name: str, any_case: bool = False) -> str | None:
        """The id. An EUI always matches in either case, as senders differ in how they write one."""
        if name in self._ids:
            return name
        if (lowered := name.lower()) not in self._lowered:
            return None
        return self._lowered[lowered] if any_case else self._folded.get(_fold(name))

    def owner(self, name: str) -> str | None:
        """The id in `ID` or `ID/ANYTHING`, if any of the gateway's lists has it."""
        return self.device(name) or self.device(name.rpartition("/")[0])

    def still_has(self, name: str) -> bool:
        """Whether the newest list has its `owner`. One that has moved is another gateway's."""
        return self.owner(name) in self._kinds[-1]

    def as_listed(self, name: str) -> str:
        """`ID` or `ID/KIND`, with the id as the list spells it."""
        if sensor := self.device(name):
            return sensor
        start, _, kind = name.rpartition("/")
        return f"{sensor}/{kind}" if (sensor := self.device(start)) else name


def _fold(name: str) -> str:
    return _EUI.sub(lambda found: found[0].lower(), name)


def _spellings(ids: Iterable[str], spell: Callable[[str], str]) -> dict[str, str | None]:
    """A spelling that two ids share names neither."""
    found: dict[str, str | None] = {}
    for sensor in ids:
        found[spell(sensor)] = None if spell(sensor) in found else sensor
    return found


def number_in(value: Any) -> float | None:
    """Many devices send their numbers as text."""
    if type(value) is float:
        return value if -1e300 < value < 1e300 else None
    if isinstance(value, str):
        if ":" in value:  # A time, for which `float` would be slow to fail.
            return None
        try:
            value = float(value)
        except ValueError:
            return None
    return float(value) if is_number(value) else None


def is_number(value: object) -> TypeGuard[float]:
    return isinstance(value, (int, float)) and not isinstance(value, bool) and abs(value) < 1e300
