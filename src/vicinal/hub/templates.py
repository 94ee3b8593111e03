"""Reads messages that differ from an earlier one only in their device, their time and their numbers.

A *template* is the bytes of such a message, with slots for those. What each slot means is learned by asking
the parser about altered copies, so no format is written twice. A number's slot takes only the range in which
the parser did just as the template would, at each value that any parser treats specially. A template only
accepts: every other message goes to the parser.
"""

import math
import re
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from itertools import chain, compress, repeat, takewhile
from typing import NamedTuple

import msgspec
import numpy as np

from vicinal.core.arrays import Floats, Ints
from vicinal.core.errors import InputError
from vicinal.core.hints.signs import TELLING_NUMBERS
from vicinal.core.quantities.kinds import Kinds, KindSpec
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.gateway.inputs.documents import time_in
from vicinal.gateway.inputs.parsers import Parser
from vicinal.gateway.inputs.readings import Message, Parsed, Reading, Sensors
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.hub.lists import Lists
from vicinal.hub.readings import Heard

TEMPLATES_MAX = 64
BYTES_MAX, SLOTS_MAX = 4096, 64
FIRST_PROBES = 3000
PROBES_A_MESSAGE = 0.2
"""After the first, learning may add this share to the work of the parser."""
PAST_S, AHEAD_S = 30 * DAY_S, HOUR_S
"""The stamps that a template takes. A parser may not believe an undeclared field that is further off."""
_SPECIAL = (-4.9e8, -1e4, -1.0, 0.5, 2.0, 50.0, 1e4, 4.9e8, *map(float, TELLING_NUMBERS))
_PER_S = 1.0, 1e3, 1e6, 1e9
_HUGE = 2.0**200
_NUMBER = rb"-?(?:0|[1-9]\d{0,18})(?:\.\d{1,20})?"
_NUMBER_SLOT = rb"[-.0-9]{1,40}+"
_IS_NUMBER, _decode_numbers = re.compile(_NUMBER).fullmatch, msgspec.json.Decoder(list[float]).decode
_LOCAL = rb"\d{4}-\d\d-\d\d[T ](?:[01]\d|2[0-3]):\d\d:\d\d(?:\.\d{1,9})?"
_ISO = _LOCAL + rb"(?:Z|[+-]\d\d:[0-5]\d)"
_TEXT_ID, _NUMBER_ID = rb'[^"\\/\0- &=%+]+', rb"[1-9]\d{0,17}"
_VALUE = rb'(?<=[:,\[\s"=\0])(?:(?P<iso>%b|%b)|%b)(?=[,}\]\s"&]|\Z)(?!"\s*:)' % (_ISO, _LOCAL, _NUMBER)


def subject_of(topic: str, payload: bytes) -> bytes:
    """What a template is matched against. A message that is far too large for any is not copied."""
    return b"%b\0%b" % (topic.encode(), payload) if len(payload) <= 2 * BYTES_MAX else b""


@dataclass
class Template:
    match: Callable[[bytes], re.Match[bytes] | None]
    device: int
    time: int | None
    numbers: list[int]
    """These three are places among a match's groups."""
    per_s: float
    """The time's unit, or zero for ISO 8601."""
    kind_bits: int
    limits: Floats
    """(2, numbers): the least and the most of each."""
    columns: Ints
    """For each reading, which of the numbers it comes from. The rest are for each reading too."""
    codes: Ints
    scales: Floats
    offsets: Floats
    later_s: Floats
    has_surplus: bool
    """See `has_surplus`. It is the same for all its messages, which have the same fields and kinds."""
    hits: float = 0.0

    def read(
        self, subjects: list[bytes], lists: Lists, now_s: float, barred: Ints | None = None
    ) -> tuple[Heard, Ints] | None:
        """The readings of the messages that it accepts, and those messages' places."""
        matches = list(map(self.match, subjects))
        if not (places := list(compress(range(len(matches)), matches))):
            return None
        slots, count = list(zip(*map(re.Match.groups, filter(None, matches)), strict=True)), len(places)
        devices = np.fromiter(map(lists.numbers.get, slots[self.device], repeat(-1)), np.intp, count)
        numbers = _numbers_in([slots[at] for at in self.numbers]).T
        times_s = np.full(count, now_s) if self.time is None else self._times_s(slots[self.time])
        good = ((numbers >= self.limits[0]) & (numbers <= self.limits[1])).all(axis=1)
        good &= (lists.kind_bits[devices] == self.kind_bits) & (times_s <= now_s + AHEAD_S)
        good &= (times_s >= now_s - PAST_S) & (
            1000 * (times_s + self.later_s.min()) > lists.since_ms[devices]
        )
        if barred is not None:
            good &= barred[devices] & np.bitwise_or.reduce(1 << self.codes) == 0
        taken, size = np.array(places)[good], len(self.codes)
        if self.time is None:
            times_s[:] = 0
        heard = Heard(
            taken.repeat(size),
            (lists.device_keys[devices[good], None] | self.codes).ravel(),
            np.rint(1000 * (times_s[good, None] + self.later_s)).astype(np.int64).ravel(),
            (numbers[good][:, self.columns] * self.scales + self.offsets).ravel(),
            np.full(len(taken) * size, self.time is not None),
        )
        return heard, taken

    def _times_s(self, texts: Sequence[bytes]) -> Floats:
        if self.per_s:
            return np.asarray(_numbers_in([texts])[0] / self.per_s)
        return np.fromiter(map(_iso_s, texts), np.float64, len(texts))


def _numbers_in(rows: list[Sequence[bytes]]) -> Floats:
    """NaN for each text that is no JSON number. One call reads them all, unless there is such a one."""
    try:
        numbers = _decode_numbers(b"[%b]" % b",".join(map(b",".join, rows)))
    except msgspec.DecodeError:
        numbers = [float(each) if _IS_NUMBER(each) else math.nan for each in chain.from_iterable(rows)]
    return np.fromiter(numbers, np.float64, len(numbers)).reshape(len(rows), -1)


def _iso_s(text: bytes) -> float:
    try:
        moment = datetime.fromisoformat(text.decode())
    except ValueError:
        return math.nan
    return (moment if moment.tzinfo else moment.replace(tzinfo=UTC)).timestamp()


class Templates:
    """One input's, under one set of lists. It needs a parser of its own, as those remember what they read."""

    def __init__(self, parser: Parser, lists: Lists, settings: PayloadSettings, kinds: Kinds) -> None:
        """`kinds` are those that the parser was made with."""
        self._parser, self._lists, self._is_utc = parser, lists, settings.time_zone == "UTC"
        self._special = [each for field in settings.fields_of(kinds).values() for each in field.missing or ()]
        self.known: list[Template] = []
        self._credit = float(FIRST_PROBES)

    def read(
        self, subjects: list[bytes], now_s: float, barred: Ints | None = None
    ) -> tuple[list[Heard], list[int], list[int]]:
        """What the templates make of these messages, and two lists of places.

        The first has the messages with a surplus, and the second those that no template accepts.
        By `Lists.numbers`, `barred` has a bit for each kind that no template may read for that device.
        """
        parts, surplus, left = [], [], np.arange(len(subjects))
        for template in self.known:
            if subjects and (found := template.read(subjects, self._lists, now_s, barred)):
                heard, taken = found
                parts.append(heard._replace(message=left[heard.message]))
                if template.has_surplus:
                    surplus += left[taken].tolist()
                template.hits += len(taken)
                (rest := np.ones(len(left), bool))[taken] = False
                left, subjects = left[rest], list(compress(subjects, rest.tolist()))
        self.known.sort(key=lambda each: -each.hits)
        return parts, surplus, left.tolist()

    def learn(self, message: Message, parsed: Parsed) -> bool:
        """Takes a message that no template accepted. Returns whether there is a new one."""
        self._credit = min(self._credit + PROBES_A_MESSAGE, FIRST_PROBES)
        if self._credit <= 0 or len(message.payload) > BYTES_MAX or not _is_plain(parsed):
            return False
        device, sensors = parsed.readings[0].sensor, self._lists.sensors
        if device in self._lists.dating.names or not (kinds := sensors.kinds_at(device, 1e15)):
            return False
        sample = _Sample(self._parser, message, parsed, kinds, self._special)
        try:
            template = sample.template() if self._is_utc or not sample.has_local_time else None
        finally:
            self._credit -= sample.probes
        subject = subject_of(message.topic, message.payload)
        found = template and template.read([subject], self._lists, message.received_s)
        if not (template and found and len(found[1])):
            return False
        for each in self.known:
            each.hits /= 2
        self.known[TEMPLATES_MAX - 1 :] = [template]
        return True


def has_surplus(parsed: Parsed) -> bool:
    """Whether it has a number that would be a reading if an edit gave its device another kind."""
    return bool(parsed.unlisted_kinds or parsed.other_field)


def _is_plain(parsed: Parsed) -> bool:
    """Whether it has readings of one device, all or none of them dated, and nothing to be told of."""
    troubles = parsed.problems or parsed.unknown or parsed.undated or parsed.unsettled or parsed.missing
    one_device = len({each.sensor for each in parsed.readings}) == 1
    return not troubles and one_device and len(parsed.by_arrival) in (0, len(parsed.readings))


class _Slot(NamedTuple):
    """A number. If it gives no `reading`, the parser passes over it."""

    low: float
    high: float
    reading: int | None = None
    scale: float = 1.0
    offset: float = 0.0


class _Sample:
    """A message, cut into pieces so that the parser can be asked what becomes of it when some are changed."""

    def __init__(
        self,
        parser: Parser,
        message: Message,
        parsed: Parsed,
        kinds: dict[str, KindSpec],
        special: Collection[float],
    ) -> None:
        self._parser, self._now_s, self._kinds = parser, message.received_s, kinds
        self._readings, self._is_dated = parsed.readings, not parsed.by_arrival
        self._has_surplus = has_surplus(parsed)
        self._device = device = parsed.readings[0].sensor
        self._other = str(73 + (device == "73")) if device.isdigit() else f"other-{device}"
        self._sensors = Sensors.at_all_times({device: kinds, self._other: kinds})
        times = (each * (self._now_s - DAY_S) for each in _PER_S)
        self._points = {*_SPECIAL, *special, *map(float, map(round, times))}
        self.probes = 1
        subject, name = subject_of(message.topic, message.payload), re.escape(device.encode(errors="replace"))
        self._pieces: list[bytes] = []
        self._ids: list[int] = []
        self._isos: list[int] = []
        self._numbers: list[int] = []
        end = 0
        for found in re.finditer(rb"(?P<id>(?<![\w.-])%b(?![\w.-]))|%b" % (name, _VALUE), subject):
            if found["id"] or found.start() > subject.index(b"\0"):
                sort = self._ids if found["id"] else self._isos if found["iso"] else self._numbers
                sort.append(len(self._pieces) + 1)
                self._pieces += subject[end : found.start()], found[0]
                end = found.end()
        self._pieces.append(subject[end:])
        self.has_local_time = any(re.fullmatch(_LOCAL, self._pieces[at]) for at in self._isos)

    def _ask(self, changes: dict[int, bytes], later_s: float = 0.0) -> list[Reading]:
        """What the parser reads, or nothing if it has any trouble with it."""
        self.probes += 1
        pieces = (changes.get(at, piece) for at, piece in enumerate(self._pieces))
        topic, _, payload = b"".join(pieces).partition(b"\0")
        try:
            parsed = self._parser(Message(payload, self._now_s + later_s, topic.decode()), self._sensors)
        except InputError:
            return []
        return parsed.readings if _is_plain(parsed) and self._is_dated != bool(parsed.by_arrival) else []

    def template(self) -> Template | None:
        if not self._ids or len(self._numbers) > SLOTS_MAX or len(self._isos) > self._is_dated:
            return None
        others = [each._replace(sensor=self._other) for each in self._readings]
        if self._ask(dict.fromkeys(self._ids, self._other.encode(errors="replace"))) != others:
            return None
        if not (timing := self._timing()):
            return None
        time, per_s, later_s = timing
        slots: dict[int, _Slot] = {}
        for at in reversed(self._numbers):  # Of a base and a value, the value comes last.
            taken = {each.reading for each in slots.values()} - {None}
            if at != time and (slot := self._slot(at)) and slot.reading not in taken:
                slots[at] = slot
        sources = {slot.reading: at for at, slot in slots.items() if slot.reading is not None}
        if len(sources) < len(self._readings) or not self._hold_together(slots):
            return None
        numbers, given = sorted(slots), [sources[each] for each in range(len(self._readings))]
        groups = sorted([self._ids[0], *numbers, *([] if time is None else [time])])
        return Template(
            self._pattern(groups).fullmatch,
            groups.index(self._ids[0]),
            None if time is None else groups.index(time),
            [groups.index(at) for at in numbers],
            per_s,
            sum(1 << each.code for each in self._kinds.values()),
            np.array([slots[at][:2] for at in numbers]).T,
            np.array([numbers.index(at) for at in given]),
            np.array([self._kinds[each.kind].code for each in self._readings]),
            np.array([slots[at].scale for at in given]),
            np.array([slots[at].offset for at in given]),
            np.array(later_s),
            self._has_surplus,
        )

    def _pattern(self, groups: list[int]) -> re.Pattern[bytes]:
        time = _LOCAL if self.has_local_time else _ISO
        forms = {at: b"(%b)" % (time if at in self._isos else _NUMBER_SLOT) for at in groups}
        is_text = all(self._pieces[at - 1][-1:] in b'"/' for at in self._ids)
        forms |= dict.fromkeys(self._ids, b"(?P=id)")
        forms[self._ids[0]] = b"(?P<id>%b)" % (
            _TEXT_ID if is_text or not self._device.isdigit() else _NUMBER_ID
        )
        return re.compile(b"".join(forms.get(at, re.escape(each)) for at, each in enumerate(self._pieces)))

    def _timing(self) -> tuple[int | None, float, list[float]] | None:
        """The piece that has the time, its unit, and how much later each reading is."""
        if not self._is_dated:
            later_s = self._later_s(self._now_s)
            holds = all(self._ask({}, by) == self._timed(self._now_s + by, later_s) for by in (4e3, 9e6))
            return (None, 0.0, later_s) if holds else None
        stamps_s = {at: _iso_s(self._pieces[at]) for at in self._isos}
        stamps_s = stamps_s or {at: time_in(self._pieces[at].decode()) or 0.0 for at in self._numbers}
        if not stamps_s:
            return None
        at = min(stamps_s, key=lambda each: abs(stamps_s[each] - self._readings[0].time_s))
        if not abs(stamps_s[at] - self._now_s) <= PAST_S:
            return None
        per_s = 0.0 if self._isos else float(round(float(self._pieces[at]) / stamps_s[at]))
        later_s = self._later_s(stamps_s[at])
        for by_s, age_s in (0, PAST_S), (0, -AHEAD_S), (0, 0), (0, 4e3), (9e6, 0), (2e7, PAST_S):
            time_s = round(self._now_s + by_s - age_s) + 0.5
            moment = datetime.fromtimestamp(time_s, UTC).replace(tzinfo=None if self.has_local_time else UTC)
            text = _text(time_s * per_s) if per_s else moment.isoformat().encode()
            time_s = float(text) / per_s if per_s else time_s
            if self._ask({at: text}, by_s) != self._timed(time_s, later_s):
                return None
        return at, per_s, later_s

    def _later_s(self, base_s: float) -> list[float]:
        return [round(each.time_s - base_s, 3) for each in self._readings]

    def _timed(self, base_s: float, later_s: list[float]) -> list[Reading]:
        return [each._replace(time_s=base_s + by) for each, by in zip(self._readings, later_s, strict=True)]

    def _slot(self, at: int) -> _Slot | None:
        """None if the number must stay as it is."""
        own = float(self._pieces[at])
        if not (moved := self._ask({at: _text(own + 1.25)}) or self._ask({at: _text(own - 1.25)})):
            return None
        changed = [place for place, each in enumerate(self._readings) if moved[place : place + 1] != [each]]
        slot, points = _Slot(own, own), self._points
        if changed:
            kind = self._kinds[self._readings[changed[0]].kind]
            slot, points = self._conversion(at, slot, changed[0]), points | {kind.high, kind.high + 1}

        def passing(numbers: Iterable[float]) -> list[float]:
            return list(takewhile(lambda each: self._agrees({at: slot}, {at: each}), numbers))

        lower = passing(sorted((each for each in points if each <= own), reverse=True))
        upper = passing(sorted(each for each in points if each >= own))
        if len(lower) + len(upper) < 3 or not self._agrees({at: slot}, {at: own}):
            return None
        return slot._replace(low=min([own, *lower]), high=max([own, *upper]))

    def _conversion(self, at: int, slot: _Slot, reading: int) -> _Slot:
        """Beside a huge number the offset vanishes, and beside a tiny one the scale. So both come exactly."""
        huge, tiny = (self._ask({at: _text(each)})[reading : reading + 1] for each in (_HUGE, 1 / _HUGE))
        if not (huge and tiny):
            return slot._replace(reading=reading)
        offset = tiny[0].value if abs(tiny[0].value) > 1e-30 else 0.0
        return slot._replace(reading=reading, scale=huge[0].value / _HUGE, offset=offset)

    def _agrees(self, slots: dict[int, _Slot], numbers: dict[int, float]) -> bool:
        due = self._readings.copy()
        for at, slot in slots.items():
            if slot.reading is not None:
                due[slot.reading] = due[slot.reading]._replace(value=numbers[at] * slot.scale + slot.offset)
        return self._ask({at: _text(each) for at, each in numbers.items()}) == due

    def _hold_together(self, slots: dict[int, _Slot]) -> bool:
        """A parser may compare two numbers, so all are also tried at their ends at once."""
        return all(
            self._agrees(
                slots, {at: slot[:2][ends[place % 2]] for place, (at, slot) in enumerate(slots.items())}
            )
            for ends in ((0, 0), (0, 1), (1, 0), (1, 1))
        )


def _text(number: float) -> bytes:
    return b"%d" % number if number % 1 == 0 and abs(number) < 1e19 else repr(number).encode()
