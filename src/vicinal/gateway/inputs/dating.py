"""Finds the time of a JSON message's values, or says why it cannot be known."""

import math
import re
from collections.abc import Collection
from datetime import UTC, datetime
from enum import Enum, auto
from typing import Any, NamedTuple

from vicinal.core.dates.zones import zone_of
from vicinal.core.hints.signs import is_sign
from vicinal.core.hints.stated_zone import names_other_zone, speaks_of_zones, zone_in
from vicinal.core.reports.report import TO_DECLARE
from vicinal.core.timing import DAY_S, TIME_S_MAX
from vicinal.gateway.inputs import unread
from vicinal.gateway.inputs.documents import (
    MODERN_S,
    Keys,
    Leaves,
    is_within,
    moment_in,
    names_in,
    path_of,
    time_in,
    toml_text,
)
from vicinal.gateway.inputs.plans import OR_IGNORE
from vicinal.gateway.inputs.readings import Message, number_in
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.inputs.shapes import Joined, Part, Shape
from vicinal.gateway.inputs.stated_units import is_description

ARRIVAL_SLACK_S, NETWORK_SLACK_S = 3.0, 60.0
"""Another time in a message casts no doubt on its arrival, or on its network's time, if it is this close."""
_HOUR_S, _ZONE_STEP_S, _ODD_ZONES_S = 3600, 900, 9000
"""Only zones that far from UTC are off by a part of an hour."""
_OFFSET = re.compile(r"[-+](?!00:00)\d\d:\d\d")
_GIVE_ZONE = 'inputs.toml needs time_zone = "?", such as "UTC" or "Europe/Dublin"'


class Dating(NamedTuple):
    time_s: float | None = None
    """None if the values go by their arrival, or by nothing."""
    doubt: str = ""
    """Why they must wait for a setting."""
    fault: str = ""
    """Why no setting can date them."""
    is_ambiguous: bool = False
    """Whether that fault is a change of the clocks, so that the operator may still know their time."""
    guess: str = ""


class _Role(Enum):
    """What a time that no setting names may be to the present values."""

    OWN = auto()
    """It stands in a value's own object, or its name speaks of measuring."""
    UNKNOWN = auto()
    EVENT = auto()
    """It is that of another event or measurement, which tells nothing against the message's own time."""
    OTHERS = auto()
    """It dates other values."""


class Dater:
    def __init__(self, settings: PayloadSettings, period_s: float, counters: unread.Counters) -> None:
        self._zone = zone_of(settings.time_zone, "time_zone") if settings.time_zone else None
        self._slack_s, self._live_s = max(period_s, NETWORK_SLACK_S), NETWORK_SLACK_S + settings.delay_s
        self._counters = counters
        self._reached_s: dict[str, float] = {}
        """By device, the time of its last message, if that had a local time and came at once."""

    def by_stamp(self, device: str, path: str, stamp: Any, message: Message, is_present: bool) -> Dating:
        """For the field that the settings or their preset name."""
        if (time_s := time_in(stamp)) is not None and (_is_modern(time_s) or not is_present):
            return Dating(time_s)
        sent = f"{device!r} sent {path!r} as {stamp!r:.40}"
        if not (moment := _local(stamp)):
            sent += ", and not a time of this century, as Unix time or ISO 8601"
            if is_present:
                return Dating(doubt=f"{sent}; in inputs.toml, name the right `time`, or only `ignore` this")
            if stamp is None:
                return Dating(doubt=f"{sent}; in inputs.toml, name the right `history_time`")
            return Dating(fault=sent)
        if not self._zone:
            return Dating(doubt=f"{_GIVE_ZONE}: {sent}, and not with a zone")
        zone = zone_in(path) or self._zone
        first_s, second_s = (moment.replace(tzinfo=zone, fold=fold).timestamp() for fold in (0, 1))
        came_s, reached_s = message.received_s, self._reached_s.pop(device, 0.0) if is_present else 0.0
        is_live = is_present and not message.replayed
        # In the repeated hour, a message that came nearer the first time was sent before the second.
        if first_s == second_s or abs(came_s - first_s) < (second_s - first_s) / 2:
            time_s = first_s
        # One that came at the second may be an hour late, unless its device is known to be past the first.
        elif first_s < min(second_s, reached_s) and is_live and abs(came_s - second_s) <= self._live_s:
            time_s = second_s
        else:
            how = "comes twice" if first_s < second_s else "is skipped"
            return Dating(fault=f"{sent}, which {how} in {zone}", is_ambiguous=True)
        if is_present and abs(came_s - time_s) <= self._live_s:
            self._reached_s[device] = time_s
        return Dating(time_s)

    def by_history(
        self, device: str, part: Part, start: Keys, read: Collection[Keys], stamp: Keys, sent: Dating
    ) -> Dating:
        """A stored value may have an earlier time of its own than its entry's."""
        older = self._older(part, start, read, stamp, sent, (_Role.OWN,))
        return self._doubt(device, older, "history_time", len(start)) or sent

    def by_network(
        self, device: str, part: Part, start: Keys, read: Collection[Keys], sent: Dating
    ) -> Dating:
        """A device's own time must agree with its network's."""
        if sent.time_s is None or not (times := self._times(device, part, start, read)):
            return sent
        return self._doubt(device, self._disagreeing(part, times, sent.time_s, self._slack_s)) or sent

    def by_guess(
        self,
        device: str,
        part: Part,
        start: Keys,
        read: Collection[Keys],
        stamp: tuple[Keys, Any] | None,
        message: Message,
    ) -> Dating:
        """Where no setting names the time. `stamp` is the field of the default name, if there is one."""
        came_s = message.received_s
        if stamp and (sent := self.by_stamp(device, path_of(stamp[0]), stamp[1], message, True)).time_s:
            return self._by_own_times(device, part, start, read, stamp[0], sent)
        if stamp and sent.is_ambiguous:
            return sent
        times = self._times(device, part, start, read)
        if stamp and not any(is_within(keys, stamp[0]) for keys in times):
            return (
                Dating(doubt=f"{sent.doubt}; if it is no time, list it under `ignore`")
                if _local(stamp[1])
                else sent
            )
        named = {
            k: each for k, each in times.items() if k[:-1] in ((), start) and unread.is_stamp_name(k[-1])
        }
        found = {self._by_usual_name(device, keys, each, message): keys for keys, each in named.items()}
        if len(found) == 1 and (sent := next(iter(found))).is_ambiguous:
            return sent
        if len(found) == 1 and sent.time_s:
            path = path_of(found[sent])
            guess = f"{path!r:.50} is taken to be the time. {TO_DECLARE}time = {toml_text(path)}"
            return self._by_own_times(device, part, start, read, found[sent], sent._replace(guess=guess))
        return self._doubt(device, self._disagreeing(part, times, came_s, ARRIVAL_SLACK_S)) or Dating()

    def _by_usual_name(self, device: str, keys: Keys, value: Any, message: Message) -> Dating:
        if self._zone and _local(value):
            return self.by_stamp(device, path_of(keys), value, message, True)
        return Dating(unread.recent_time(value, message.received_s))

    def _times(self, device: str, part: Part, start: Keys, read: Collection[Keys]) -> Leaves:
        """Those that may be the present values'."""
        times = part.times
        if self._counters.sizes or part.has_large_number:
            no_counters = self._counters.without(device, part.real_leaves())
            times = {keys: each for keys, each in times.items() if keys in no_counters}
        roles = _roles(part.shape, start, read) if times else {}
        return {keys: each for keys, each in times.items() if roles[keys] is not _Role.OTHERS}

    def _disagreeing(
        self, part: Part, times: Leaves, due_s: float, slack_s: float
    ) -> tuple[Keys, Any] | None:
        for keys, each in times.items():
            if not unread.agrees(keys[-1], each, due_s, slack_s, self._zone):
                return keys, each
            if not self._zone and _local(each) and _hints_at_zone(part):
                return keys, each
        return None

    def _by_own_times(
        self, device: str, part: Part, start: Keys, read: Collection[Keys], stamp: Keys, sent: Dating
    ) -> Dating:
        """The `stamp` may be that of the sending, if a value has an earlier time of its own."""
        return (
            self._doubt(device, self._older(part, start, read, stamp, sent, (_Role.OWN, _Role.UNKNOWN)))
            or sent
        )

    def _older(
        self,
        part: Part,
        start: Keys,
        read: Collection[Keys],
        stamp: Keys,
        sent: Dating,
        heeded: Collection[_Role],
    ) -> tuple[Keys, Any] | None:
        if len(part.times) <= (stamp in part.times) or not (sent_s := sent.time_s):
            return None
        roles = _roles(part.shape, start, read)
        times = {k: each for k, each in part.times.items() if k != stamp and roles[k] in heeded}
        known_s = {keys: unread.recent_time(each, sent_s) or time_in(each) for keys, each in times.items()}
        # Such an object gives one time in several forms, as `date.utc` and `date.local` do.
        wrappers = {k[:-1] for k, time_s in known_s.items() if time_s and unread.speaks_of_time(k[-2:-1])}
        for keys, each in times.items():
            if roles[keys] is _Role.UNKNOWN and is_of_its_past(keys, each, sent_s):
                is_older = False
            elif (time_s := known_s[keys]) and time_s < MODERN_S[1]:
                is_older = time_s < sent_s - self._slack_s
            elif roles[keys] is _Role.UNKNOWN and moment_in(each) and not _local(each):
                is_older = False  # A date alone, such as that of a repair.
            elif keys[:-1] in wrappers or unread.agrees(keys[-1], each, sent_s, self._slack_s, self._zone):
                is_older = False
            else:
                is_apart = unread.clock_s(each) is None and not unread.speaks_of_time(keys[:-1])
                is_loose = roles[keys] is _Role.UNKNOWN and (keys[:-1] in ((), start) or is_apart)
                is_older = not (is_loose and self._may_repeat(each, sent_s))
            if is_older:
                return keys, each
        return None

    def _may_repeat(self, time: Any, sent_s: float) -> bool:
        """Whether a time with no zone, or one that cannot be read, may be the stamp once more."""
        if moment := _local(time):
            ahead_s = moment.replace(tzinfo=self._zone or UTC).timestamp() - sent_s
            if ahead_s > 0 or self._zone or ahead_s <= -DAY_S / 2:
                return ahead_s > 0
        elif (clock_s := unread.clock_s(time)) is not None:
            ahead_s = math.remainder(clock_s - sent_s, DAY_S)
        else:
            return True
        step_s = _ZONE_STEP_S if abs(ahead_s) >= _ODD_ZONES_S - self._slack_s else _HOUR_S
        return abs(math.remainder(ahead_s, step_s)) <= self._slack_s

    def _doubt(
        self, device: str, time: tuple[Keys, Any] | None, setting: str = "time", depth: int = 0
    ) -> Dating | None:
        """The `setting` takes a path that starts at that `depth`."""
        if not time:
            return None
        keys, value = time
        path = path_of(keys)
        if not (_is_modern(time_in(value)) or _local(value)) or isinstance(value, Joined):
            return Dating(
                doubt=f"{device!r} sent a time under {path!r:.60} in a form that cannot be read; "
                "if it is not the reading's, list it under `ignore` in inputs.toml"
            )
        zone = " and its time_zone" if _local(time[1]) and not self._zone else ""
        return Dating(
            doubt=f"{device!r} sent a time under {path!r:.60}; if it is the reading's, "
            f"set {setting} = {toml_text(path_of(keys[depth:]))}{zone} {OR_IGNORE}"
        )


def _is_modern(time_s: float | None) -> bool:
    """An uptime is not, nor are the digits of a date and a time that are run together."""
    return time_s is not None and MODERN_S[0] <= time_s <= MODERN_S[1]


def _local(stamp: Any) -> datetime | None:
    """A date and a time of day, with no zone."""
    moment = moment_in(stamp)
    if not moment or moment.tzinfo or len(stamp) <= len("2000-01-01"):
        return None
    return moment if DAY_S < moment.replace(tzinfo=UTC).timestamp() < TIME_S_MAX - DAY_S else None


def is_of_its_past(keys: Keys, time: Any, sent_s: float) -> bool:
    """Whether it is long ago, under a name such as `created_at`, and so is an event in the device's life."""
    moment = _local(time)
    time_s = moment.replace(tzinfo=UTC).timestamp() if moment else time_in(time)
    is_old = time_s is not None and time_s < sent_s - unread.RECENT_S
    return is_old and not any(map(unread.may_date_a_reading, names_in(keys)))


def _hints_at_zone(part: Part) -> bool:
    for keys, value in part.real_leaves().items():
        if keys and speaks_of_zones(name := str(keys[-1])):
            if is_sign(name, value, None):
                return True
        elif isinstance(value, str) and (
            _OFFSET.fullmatch(value) or ("/" in value and names_other_zone(value))
        ):
            return True
    return False


def _roles(shape: Shape, start: Keys, read: Collection[Keys]) -> dict[Keys, _Role]:
    if (roles := shape.known.get(key := ("roles", start))) is None:
        values = [(*start, *keys) for keys in read]
        numbers = [
            k for k, each in shape.leaves.items() if number_in(each) is not None and k not in shape.times
        ]
        names = {keys[-1] for keys in values}
        holders = {
            keys[:end]
            for keys in numbers
            for end in range(len(keys))
            if keys not in values
            and (end == len(keys) - 1 or isinstance(keys[end - 1], int) or isinstance(keys[-1], int))
        }
        rivals = {keys[:-1] for keys in numbers if keys[-1] in names}
        roles = shape.known[key] = {keys: _role(keys, start, values, holders, rivals) for keys in shape.times}
    return roles


def _role(keys: Keys, start: Keys, values: list[Keys], holders: set[Keys], rivals: set[Keys]) -> _Role:
    """`holders` are the arrays and objects with other numbers, and `rivals` those with a value's name."""
    ways = [start, *(each[:-1] for each in values)]
    shared = max(end for way in ways for end in range(len(keys)) if keys[:end] == way[:end]) if keys else 0
    in_own_object = shared > len(start) and keys[:shared] in ways
    places = [at for at in range(shared, len(keys)) if isinstance(keys[at], int)]
    if places:
        # An entry of an array has its own numbers, and an array of times has arrays of numbers beside it.
        at = places[0]
        if keys[: at + 1] in holders or (
            at == len(keys) - 1 and keys[: at - 1] in holders and at - 1 > shared
        ):
            return _Role.OTHERS
    if len(keys) - 1 > shared and keys[:-1] in rivals and is_within(keys, start):
        return _Role.OTHERS
    names = names_in(keys[shared:])
    if unread.is_other_event("_".join(names)):
        return _Role.EVENT
    if in_own_object or unread.says_measured("_".join(names)):
        return _Role.OWN
    is_apart = len(keys) - 1 > shared and keys[:-1] in holders
    if is_apart and not (unread.speaks_of_time(keys[shared:-1]) or is_description(str(keys[-2]))):
        return _Role.EVENT
    return _Role.UNKNOWN
