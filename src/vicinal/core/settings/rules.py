"""Alert rules: what is watched, against which threshold, and for how long."""

import re
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Literal

import msgspec

from vicinal.core.bounds.spread import CONFIDENCE_DEFAULT, check_confidence
from vicinal.core.dates.calendar import Calendar
from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import DERIVED, DERIVED_FROM, Kinds
from vicinal.core.sensors.city import City
from vicinal.core.sensors.places import Places
from vicinal.core.settings.layout import Layout
from vicinal.core.timing import HOUR_S, Timing

DARK = "dark"
"""The built-in alert for a district that cannot be seen."""
SUSPECT = "suspect"
"""The built-in notice for a district that may be over, by its suspect sensors alone."""
WATCHDOG = "watchdog"
CORRECTION = "correction"
SPAN_S_MAX = 86_400
AT = "@"
"""Joins the name of a rule to the id of a place that it watches."""
RULE_PLACES_MAX = 200
AVERAGE_S, DURATION_S = 300, 60
ADVICE_MAX = 2000
_UNPRINTABLE = re.compile(r"[\x00-\x08\x0b\x0c\x0e-\x1f\x7f-\x9f]")

Severity = Literal["minor", "moderate", "severe", "extreme"]


class Rule(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Warns when a district's average may be at or over `threshold`, and alerts once it surely stays so.

    Times are rounded up to whole windows.
    """

    name: str
    kind: str
    threshold: float
    average_s: int = AVERAGE_S
    duration_s: int = DURATION_S
    clear_s: int = 300
    """How long the average must be surely back before the alert ends."""
    severity: Severity = "moderate"
    confidence: float = CONFIDENCE_DEFAULT
    """A verdict is sure when the bound at this confidence lies wholly on one side of the threshold."""
    below: bool = False
    """Whether the hazard is at or under the threshold, as for cold."""
    districts: tuple[str, ...] = ()
    """With none, the rule watches every district, unless it names `places`."""
    warn: bool = True
    chance: float = 0.5
    """The probability of being over at which it warns."""
    places: tuple[str, ...] = ()
    hours: str = ""
    """Local hours, such as "22:00-06:00". The rule applies only then, or if `daily` goes only by those."""
    daily: str = ""
    """It goes by the `lowest`, `highest` or `mean` of each day's hourly averages, not by a rolling one."""
    days: int = 1
    """How many in a row must be over."""
    time_zone: str = ""
    advice: str = ""
    """The city's own, as plain text."""

    def __post_init__(self) -> None:
        if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}", self.name):
            raise InputError(f"a rule's name is 1 to 64 letters, digits, '-', '_' or '.', not {self.name!r}")
        if self.name in (DARK, WATCHDOG, CORRECTION):
            raise InputError(f"the name {self.name!r} belongs to a built-in notice: choose another")
        if not abs(self.threshold) < 1e9:
            raise InputError(f"rule {self.name}: threshold must be a number, not {self.threshold}")
        try:
            self._check_times()
        except InputError as error:
            raise InputError(f"rule {self.name}: {error}") from None
        if len(self.advice) > ADVICE_MAX or _UNPRINTABLE.search(self.advice):
            raise InputError(
                f"rule {self.name}: advice is up to {ADVICE_MAX:,} characters, with no control codes"
            )
        if not 0.01 <= self.chance <= 0.99:
            raise InputError(f"rule {self.name}: chance must be from 0.01 to 0.99, not {self.chance}")
        if len(self.places) > RULE_PLACES_MAX:
            raise InputError(
                f"rule {self.name}: a rule may name {RULE_PLACES_MAX} places; watch their districts"
            )
        check_confidence(self.confidence)

    def _check_times(self) -> None:
        for field, least in (("average_s", 1), ("duration_s", 0), ("clear_s", 0)):
            if not least <= (value := getattr(self, field)) <= SPAN_S_MAX:
                hint = "; for several days in a row, use daily and days" * (value > SPAN_S_MAX)
                raise InputError(f"{field} must be from {least} to {SPAN_S_MAX}, not {value}{hint}")
        if self.daily and (self.average_s, self.duration_s) != (AVERAGE_S, DURATION_S):
            raise InputError(
                "a daily rule goes by hourly averages and days, so leave out average_s and duration_s"
            )
        if calendar := self.calendar:
            calendar.check()
        elif self.time_zone:
            raise InputError("time_zone does nothing without hours or daily")
        if calendar and self.duration_s > 60 * calendar.length_minutes:
            raise InputError(f"duration_s is longer than the hours {self.hours}, so no alert could open")

    @property
    def calendar(self) -> Calendar | None:
        is_timed = self.hours or self.daily or self.days != 1
        return Calendar(self.time_zone, self.hours, self.daily, self.days) if is_timed else None

    @property
    def span_s(self) -> int:
        """The length of the averages that it goes by."""
        return HOUR_S if self.daily else self.average_s


DEFAULT_RULES = (
    Rule("heat", "temperature", 35.0, duration_s=300),
    Rule("extreme-heat", "temperature", 40.0, duration_s=300, severity="severe"),
    Rule("smoke", "pm25", 55.5),
    Rule("dense-smoke", "pm25", 125.5, severity="severe"),
)


def check_kinds(rules: Iterable[Rule], kinds: Kinds) -> None:
    """Raises unless each rule names a kind, and a threshold that its readings can cross."""
    for rule in rules:
        if rule.kind not in (names := dict.fromkeys([*kinds.by_name, *DERIVED])):
            raise InputError(f"rule {rule.name}: kind {rule.kind!r} is not one of {', '.join(names)}")
        if (spec := kinds.deriving([rule.kind]).named(rule.kind)).derived:
            spec = kinds[DERIVED_FROM[0]]  # Its own range would let a threshold in °F through.
        if not spec.low < rule.threshold < spec.high:
            raise InputError(
                f"rule {rule.name}: no reading can cross {rule.threshold:g} {spec.unit}, "
                f"since they run from {spec.low:g} to {spec.high:g}"
            )


def check_derived(rules: Iterable[Rule], kinds: Kinds, city: Callable[[], City]) -> None:
    """Raises for a rule on a derived kind that would watch nothing, or not a district that it names."""
    for rule in (rule for rule in rules if kinds.named(rule.kind).derived):
        rows, code = Layout(city(), len(city()), kinds=kinds).published, kinds.named(rule.kind).code
        lacking = [name for name in rule.districts if (name, code) not in rows.row_of]
        if lacking or code not in rows.channel:
            raise InputError(
                f"rule {rule.name}: {rule.kind} needs sensors of both temperature and humidity, "
                + (f"which district {lacking[0]!r} lacks" if lacking else "which no district has")
            )


def watching_nothing(rules: Iterable[Rule], kinds: Kinds, city: Callable[[], City]) -> set[str]:
    """The names of those whose kind no member has. Evidence alone gives no district a result."""
    if not (measured := [rule for rule in rules if not kinds.named(rule.kind).derived]):
        return set()
    codes = (sensors := city()).kind[~sensors.is_evidence]
    return {rule.name for rule in measured if kinds.named(rule.kind).code not in codes}


def check_timing(rules: Iterable[Rule], timing: Timing) -> None:
    for rule in rules:
        if rule.calendar and timing.window_s > (HOUR_S if rule.daily else 60 * rule.calendar.length_minutes):
            what = "hourly averages" if rule.daily else f"the hours {rule.hours}"
            raise InputError(f"rule {rule.name}: windows of {timing.window_s} s are too long for {what}")


def check_districts(rules: Iterable[Rule], districts: Collection[str]) -> None:
    for rule in rules:
        if unknown := sorted(set(rule.districts).difference(districts)):
            raise InputError(f"rule {rule.name}: the sensor list has no district {unknown[0]!r}")


def check_places(rules: Iterable[Rule], places: Places) -> None:
    for rule in rules:
        if unknown := [name for name in rule.places if name not in places.index]:
            raise InputError(f"rule {rule.name}: no place {unknown[0]!r} is listed; add it with --places")


def for_each_place(rules: Iterable[Rule], places: Places) -> Iterator[Rule]:
    """The rules that a cell with these places runs: each for its districts, and one for each place."""
    for rule in rules:
        if rule.districts or not rule.places:
            yield msgspec.structs.replace(rule, places=())
        for name in dict.fromkeys(name for name in rule.places if name in places.index):
            yield msgspec.structs.replace(
                rule, places=(name,), districts=(places.districts[places.index[name]],)
            )
