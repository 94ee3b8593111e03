"""Finds the times and the readings that a JSON message has where its input's settings do not look."""

import math
import re
from collections.abc import Collection, Iterator
from datetime import UTC, tzinfo
from functools import lru_cache
from typing import Any

from vicinal.core.hints.headings import IDENTIFIER, VALUE_WORDS, is_unshipped, words_of
from vicinal.core.timing import DAY_S, HOUR_S
from vicinal.gateway.inputs.documents import (
    DOT_NET_TIME,
    MODERN_S,
    Keys,
    Leaves,
    moment_in,
    names_in,
    path_of,
    time_in,
)
from vicinal.gateway.inputs.readings import number_in

RECENT_S = 40 * DAY_S
"""A number this close to the present is taken for a time, whatever its name."""
GROWTH_MAX = 0.1
"""Of a counter, from one message to the next. A clock that is set leaps further."""
COUNTERS_MAX = 20_000
_PER_S = 1, 1e3, 1e6, 1e9
_DATE_OR_HOUR = re.compile(r"\d{4}[-/]\d\d?[-/]\d\d?(?!\d)|\d\d?[-/.]\d\d?[-/.]\d{4}(?!\d)|\d{8}T\d|\d:\d\d")
_DATE_AND_HOUR = re.compile(
    r"(\d+[-/.]\d+[-/.]\d+|[A-Z][a-z]{2} (\d\d?,? )?\d{1,4})[T ,]+\d\d?:\d\d|^20\d{6}T\d{4}"
)
_CLOCK_OF_DATE = re.compile(r"(?:\d[T ,_]+|^20\d{6}(?=\d{4}))(\d\d?):?(\d\d)(?::?(\d\d))?(?![\d ]?\d:)")
_RUN_TOGETHER = re.compile(r"20\d\d[01]\d[0-3]\d([0-5]\d){1,3}")
_STAMP = re.compile(r"(unix|utc)?(time|timestamp|ts|datetime|epoch)(utc|s|ms)?")
_TIMELY = re.compile(
    r"(?<!up)time|date|stamp|epoch|zeit|fecha|heure|(?<![a-z])(t|ts|dt|at|utc|when|hour|hora)(?![a-z])"
)
_MEASURED = re.compile(
    r"measur|observ|sampl|reading|record|taken|phenomenon|captur|(?<![a-z])obs_|^(data_)?acqui"
)
_NOT_THIS_ONE = re.compile(
    r"prev|prior|since|first|earliest|oldest|start|begin|reset|error|fail|peak|highest|lowest|chang|clean|zero"
    r"|(?<![a-z])((max|min)(imum)?|high|low|from|span)(?![a-z])"
)
_AGE = re.compile(r"(age(_in)?(_(?P<unit>[a-z]+))?|((?P<first>[a-z]+)_)?ago)")
_AGE_UNITS_S = {
    r"ms(ecs?)?|milli(sec(ond)?)?s": 1e-3,
    r"s(ec(ond)?s?)?": 1.0,
    r"m(in(ute)?s?)?": 60.0,
    r"h((ou)?rs?)?": HOUR_S,
    r"d(ays?)?": DAY_S,
}
_AMOUNT = re.compile(r"(\d+(?:\.\d+)?) ?([a-z]*)")
_OTHER_EVENT = re.compile(
    r"boot|uptime|runtime|time_?zone|started|maint|servic|manufact|install|calibr|expir|next|sunrise|sunset|sync"
    rf"|(?<![a-z])(id|bytes|count|counter|offset)(?![a-z])|{IDENTIFIER.pattern}"
)


@lru_cache(maxsize=1024)
def _plain(name: str) -> str:
    return "_".join(words_of(name))


def is_stamp_name(key: str | int) -> bool:
    """Whether a field of this name can only be the time of the values beside it."""
    return bool(_STAMP.fullmatch(_plain(str(key)).replace("_", "")))


def speaks_of_time(keys: Keys) -> bool:
    return _naming(keys)[0] or any(map(says_measured, names_in(keys)))


def is_timely(name: str) -> bool:
    return _naming((name,))[0]


def may_date_a_reading(name: str) -> bool:
    """Whether it has a word such as `time`, `date` or `last`, which `created_at` and `registered` lack."""
    return bool(re.search("last", plain := _plain(name)) or _TIMELY.search(plain.removesuffix("_at")))


def says_measured(name: str) -> bool:
    """Whether a time under this name is that of a measurement, and not of its sending."""
    return bool(_MEASURED.search(_plain(name)))


def is_other_event(name: str) -> bool:
    """Whether it says that its time is not the present reading's, as `previous_reading_at` does."""
    return bool(_NOT_THIS_ONE.search(_plain(name))) or is_unshipped(name)


@lru_cache(maxsize=1024)
def age_unit_s(name: str) -> float:
    """The unit of a field that can only be a reading's age, as `age` and `sample_age_ms` are. Otherwise 0."""
    words = (each for each in words_of(name) if not (says_measured(each) or each in {*VALUE_WORDS, "data"}))
    if not (found := _AGE.fullmatch("_".join(words))):
        return 0.0
    unit_s = _unit_s(found["unit"] or found["first"] or "s")
    is_devices = unit_s == DAY_S and found["unit"] and not says_measured(name)
    return 0.0 if is_devices else unit_s


def age_in(value: Any, unit_s: float) -> float:
    """In seconds. A text such as `30 min` gives its own units, and an unknown one is taken for a day."""
    if (number := number_in(value)) is not None or not (unit_s and isinstance(value, str)):
        return (number or 0) * unit_s
    return sum(
        float(amount) * (_unit_s(unit) or DAY_S) for amount, unit in _AMOUNT.findall(value[:40].lower())
    )


def _unit_s(word: str) -> float:
    return next((unit_s for pattern, unit_s in _AGE_UNITS_S.items() if re.fullmatch(pattern, word)), 0.0)


def looks_dated(text: str) -> bool:
    """Whether a text that is no number could be a time, under any name."""
    return bool(_DATE_OR_HOUR.search(text[:40]) or DOT_NET_TIME.fullmatch(text))


def clock_s(value: Any) -> float | None:
    """The time of day in a date and time of any form, such as `15/01/2027 07:30` or `20270115073000`."""
    found = _CLOCK_OF_DATE.search(str(value)[:40])
    return found and 3600.0 * int(found[1]) + 60 * int(found[2]) + int(found[3] or 0)


@lru_cache(maxsize=1024)
def _naming(keys: Keys) -> tuple[bool, bool]:
    """Whether the names on the way speak of a time, and whether of another event than a reading."""
    name = "_".join(map(_plain, names_in(keys)))
    return bool(_TIMELY.search(name)), bool(_OTHER_EVENT.search(name))


def is_time(keys: Keys, value: Any, now_s: float) -> bool:
    """Whether it may say when a reading was taken, in whatever form."""
    is_timely, is_other = _naming(keys)
    if is_other:
        return False
    if (number := number_in(value)) is None:
        pattern = _DATE_OR_HOUR if is_timely else _DATE_AND_HOUR
        return isinstance(value, str) and bool(pattern.search(value[:40]) or DOT_NET_TIME.fullmatch(value))
    if number < MODERN_S[0]:
        return False
    low_s, high_s = MODERN_S if is_timely else (now_s - RECENT_S, now_s + DAY_S)
    if low_s <= number <= high_s or any(low_s <= number / per_s <= high_s for per_s in _PER_S):
        return True
    return is_timely and bool(_RUN_TOGETHER.fullmatch(f"{number:.0f}"))


def recent_time(value: Any, now_s: float) -> float | None:
    """The time that a field gives which no setting names. A number that is far from now may be anything."""
    if (number := number_in(value)) is None:
        return time_in(value)
    return next((number / each for each in _PER_S if -RECENT_S <= number / each - now_s <= DAY_S), None)


def agrees(key: str | int, value: Any, due_s: float, slack_s: float, zone: tzinfo | None = None) -> bool:
    """Whether a field gives just that time. One with no zone must do so in `zone` or UTC, as must a date."""
    if (time_s := recent_time(value, due_s)) is not None:
        return abs(time_s - due_s) <= slack_s
    if not (moment := moment_in(value)) or moment.tzinfo or not 1970 < moment.year < 9999:
        return False
    aheads_s = [moment.replace(tzinfo=zone or UTC, fold=fold).timestamp() - due_s for fold in (0, 1)]
    if len(value) == len("2000-01-01"):  # That of a measurement has its hour elsewhere, or is a whole day's.
        return -DAY_S < aheads_s[0] <= 0 and not says_measured(str(key))
    return min(map(abs, aheads_s)) <= slack_s


class Counters:
    """Knows the numbers that look like Unix times only because they have grown, as an uptime does."""

    def __init__(self, sizes: dict[str, float]) -> None:
        self.sizes = sizes
        """About how large each has become, by its device and path."""
        self.has_changed = False

    def without(self, device: str, leaves: Leaves) -> Leaves:
        """Call it with each of a device's messages."""
        others = {}
        for keys, value in (each for each in leaves.items() if each[1] is not None):
            number, name = number_in(value) or 0, path_of((device, *keys))
            size = self.sizes.get(name, math.inf)
            if not (MODERN_S[0] / 2 <= number < MODERN_S[0] or size <= number <= size * (1 + GROWTH_MAX)):
                others[keys] = value
                self.has_changed |= self.sizes.pop(name, None) is not None
            elif not size <= number <= size * (1 + GROWTH_MAX / 10) and len(self.sizes) < COUNTERS_MAX:
                self.sizes[name], self.has_changed = number, True
        return others


def readings_in(
    leaves: Leaves, times: Collection[Keys], depth: int, fields: Collection[str], now_s: float
) -> Iterator[tuple[Keys, bool]]:
    """Those of these unread leaves that look like values of the `fields`, which are read at `depth`.

    Each comes with whether it is surely a stored reading: it is in an array, or has a time of its own.
    """
    deeper = {keys: value for keys, value in leaves.items() if len(keys) != depth + 1}
    dated = {keys[:-1] for keys in times if len(keys) > depth + 1 and keys in leaves}
    for keys, value in deeper.items():
        if keys in times or number_in(value) is None:
            continue
        names = names_in(keys)
        has_time = any(keys[:end] in dated for end in range(len(keys))) or any(
            is_time((), name, now_s) for name in names
        )
        nameless = isinstance(keys[-1], int) or _plain(keys[-1]) in VALUE_WORDS
        path = f".{path_of(keys)}."
        own = [field for field in fields if f".{field}." in path and _plain(field) not in VALUE_WORDS]
        in_series = isinstance(keys[-1], int) and any(
            _plain(f) in _plain(names[-1]) for f in fields if len(f) > 2
        )
        if in_series or (has_time and (own or (nameless and keys[:-1] in dated))):
            yield keys, True
        elif any(path.endswith(f".{field}.") for field in own):
            yield keys, len(names) < len(keys)
