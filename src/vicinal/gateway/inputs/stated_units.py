"""Finds the unit and the quantity that a JSON message states for one of its values, wherever it does so."""

import re
from collections.abc import Sequence
from enum import Enum, IntEnum, auto
from functools import cached_property, lru_cache
from itertools import pairwise
from typing import NamedTuple

from vicinal.core.errors import InputError
from vicinal.core.hints import headings, signs
from vicinal.core.quantities.kinds import DEFAULT_KINDS, KindSpec
from vicinal.core.quantities.units import SAME, conversion_of, fits, is_unit
from vicinal.gateway.inputs.documents import KEY_CHARACTERS_MAX, Keys, Leaves, names_in, path_of
from vicinal.gateway.inputs.readings import number_in
from vicinal.gateway.inputs.unread import is_timely

STATEMENTS_MAX = 256
_DESCRIPTION = re.compile(r"meta|attr|propert|param|pollutant|info|header|sensor$|config|setting|datastream")
"""The name of an object that describes the message's values, and is no measurement of its own."""
_SENDER = re.compile(r"(weather)?stations?|device|flags|request|options")
"""That of one which describes them too, but may have numbers with units of their own, such as a height."""
_DESCRIBES = re.compile(r"(sensor|probe|info|meta(data)?|config|settings)$")
"""Ends the name of one that describes what the rest of its name says."""
_NO_UNIT = re.compile(r"|-|none|null|n/a|si|[^/%°^*×]*(?<![\d.,x])(?<!m)(?<!m-)\d+|[0-9a-f:-]{8,}", re.I)
"""Says nothing, or names a device, which is called a unit too."""
_VAGUE = frozenset({"name", "code", "label", "type", "sensor", "engineering", "eng"})
"""Words that may stand beside "unit" without saying whose it is. The text may then be no unit at all."""
_DURATION = re.compile(r"m?s|h|(sec|second|min|minute|hour|day)s?", re.I)
_NOT_MEASURED = re.compile(r"display|convert|cpu|chip|board")
_NAMES_A_SYSTEM = re.compile(r"(measur\w*system|systemofmeasur\w*)=.*|(system|measure\w*)=imperial", re.I)
"""In `key=text`, where the key does not say "unit"."""
_COMMON_CODES = {"GQ": "µg/m³", "GP": "mg/m³", "59": "ppm", "61": "ppb", "P1": "%", "2N": "dB"}
"""Of UN/CEFACT, which NGSI uses."""


class _Claim(IntEnum):
    """How surely a stated unit is that of a value."""

    NAMED = 0
    SHARED = 1
    """It stands beside or above the value, and names no field."""
    SYSTEM = 2
    NEARBY = 3
    """It may be another measurement's."""


class _Whose(Enum):
    """What a statement is about, by the names on the way to it."""

    OWN = auto()
    ALL = auto()
    UNKNOWN = auto()
    OTHERS = auto()


class _Statement(NamedTuple):
    keys: Keys
    text: str
    depth: int
    """The place in `keys` of the one that says "unit"."""
    subject: str
    """Whose unit it is, if that key or a later one says."""
    sure: bool
    is_system: bool = False
    """Whether it names a system of units, of which `text` is that of temperatures."""


@lru_cache(maxsize=1024)
def _squashed(key: str | int) -> str:
    return "".join(headings.words_of(str(key)))


_subject_of = lru_cache(maxsize=1024)(headings.unit_subject)


@lru_cache(maxsize=1024)
def _in_names(kind: KindSpec, *names: str) -> str:
    """The unit in the nearest of the keys that lead to a value."""
    for outer, name in reversed(list(pairwise(("", *names)))) if is_unit(kind.unit) else ():
        if name.lower() == "imperial" and fits(kind, "°F"):
            return "°F"
        name = f"{outer}_{name}" if fits(kind, name) else name
        unit = headings.unit_in_name(kind, name)
        # The letter in `channel_f` is none.
        if len(unit) > 1 or (unit and re.match(r"t_?\d*.$|.*te?mp", name, re.IGNORECASE)):
            return unit
    return ""


class StatedUnits:
    """What one part of a message states. `outer` is the rest of the message, for a stored reading."""

    def __init__(self, leaves: Leaves, outer: "StatedUnits | None" = None) -> None:
        self._leaves, self._outer = leaves, outer
        texts = {keys: text for keys, text in leaves.items() if isinstance(text, str)}
        stated = (_statement(keys, value) for keys, value in leaves.items())
        self._texts, self._stated = texts, {each.keys: each for each in stated if each}
        self._units = [each for keys, each in self._stated.items() if not self._is_of_screen(keys)]
        if len(self._units) > STATEMENTS_MAX:
            raise InputError(f"the message states over {STATEMENTS_MAX} units; name its array as `history`")
        # A failed probe's `"value": null` keeps its unit to itself, as its number would.
        numbers = [
            keys
            for keys, each in (leaves.items() if self._units else ())
            if number_in(each) is not None or (each is None and keys[-1:] == ("value",))
        ]
        self._fields = {_squashed(key) for keys in numbers for key in keys}
        self._several = {
            k[:at] for k in (leaves if self._units else ()) for at in range(len(k)) if k[at] == 1
        }
        """The arrays that have more than one entry."""
        self._measurements = {keys[:-1] for keys in numbers}
        self._valued = {keys[:-1] for keys in numbers if headings.is_value_name(str(keys[-1]))}
        """The objects that are one measurement, whose unit is its own."""
        self._unshipped = {keys[:-1] for keys in numbers if headings.is_unshipped(str(keys[-1]))}
        """Those that have a quantity of no shipped kind."""
        self._shipped = [
            kind for kind in DEFAULT_KINDS if any(headings.stands_for(kind.name, f) for f in self._fields)
        ]

    def _is_of_screen(self, keys: Keys) -> bool:
        """Zigbee2MQTT, which adds `linkquality`, mostly gives °C whatever a device is set to show."""
        return self._leaves[keys] == "fahrenheit" and (*keys[:-1], "linkquality") in self._leaves

    @cached_property
    def _suspects(self) -> Leaves:
        """The leaves that may be a sign for some kind."""
        return {
            keys: value
            for keys, value in self._leaves.items()
            if keys in self._stated or signs.may_be_sign("_".join(names_in(keys)), value)
        }

    def sign_against(
        self, keys: Keys, kind: KindSpec, is_stated: bool = False, is_high: bool = False
    ) -> Keys | None:
        """Where anything hints that the value at `keys` is not in its kind's own unit.

        If it `is_stated` to be, only what is beside or above it counts, and is no statement.
        """
        is_metric = "metric" in map(_squashed, keys)
        if not is_stated and self._has_own_sign(keys, kind):
            return keys
        for at, value in self._suspects.items():
            shared = max(end for end in range(len(at) or 1) if at[:end] == keys[:-1][:end])
            name = "_".join(names_in(at[shared:]) or names_in(at)[-1:])
            if unit := self._stated.get(at):
                is_sign = not (is_stated or (is_metric and unit.is_system)) and self._is_sign(
                    unit, keys, kind, is_high
                )
            elif is_stated:
                is_sign = len(at) == shared + 1 and _contradicts(name, value, kind)
            elif (is_metric and "imperial" in map(_squashed, at[shared:-1])) or self._is_flag(at, keys):
                is_sign = False
            else:
                is_sign = signs.is_sign(name, None if at == keys else value, kind, is_high)
            if is_sign:
                return at
        return None

    def _has_own_sign(self, keys: Keys, kind: KindSpec) -> bool:
        """In `probes.F` the letter is a name, if there is a `probes.E`."""
        return any(
            signs.is_own_name_sign(key, kind)
            and not any(k[: at + 1] == (*keys[:at], "E") for k in self._leaves)
            for at, key in enumerate(keys)
            if isinstance(key, str)
        )

    def _is_flag(self, at: Keys, keys: Keys) -> bool:
        """A letter in an array is one, unless the array has the value at `keys`, or another unit."""
        if not (at and isinstance(at[-1], int) and len(self._texts.get(at, "")) == 1) or at[:-1] == keys[:-1]:
            return False
        beside = (self._texts.get((*at[:-1], at[-1] + step), "") for step in (-1, 1))
        return not any(is_unit(text) and not (len(text) == 1 and text.isalpha()) for text in beside)

    def _is_sign(self, unit: _Statement, keys: Keys, kind: KindSpec, is_high: bool) -> bool:
        """For a statement that is not known to be about the value at `keys`."""
        if unit.is_system:
            return unit.text == "°F" and signs.is_sign("", "imperial", kind)
        name = "_".join(names_in(unit.keys[max(0, unit.depth - 1) :]))
        if fits(kind, unit.text) or (fits(kind, "dB") and unit.text.lower().startswith("db")):
            return signs.is_sign(f"{name}_unit", unit.text, kind, is_high)
        is_above = unit.keys[: unit.depth] == keys[:-1][: unit.depth]
        is_unknown = not (unit.subject or unit.sure or is_unit(unit.text))
        return is_above and is_unknown and not headings.is_key_heading("_".join(headings.words_of(name)))

    def unit_of(self, keys: Keys, kind: KindSpec, beside: Sequence[KindSpec]) -> tuple[str, Keys] | None:
        """That of the value at `keys`, which came `beside` values of those kinds, and where it is stated.

        None if none is. Raises `InputError` if it is in doubt, or cannot be converted.
        """
        parts = [self, self._outer] if self._outer else [self]
        beside = [*beside, *(each for part in parts for each in part._shipped)]
        claims = [
            (claim, each)
            for part in parts
            for each in part._units
            if (claim := part._claim(each, keys, kind, beside))
        ]
        names = names_in(keys)
        own = self._paired_with(keys, kind) or _in_names(kind, *names)
        if own and (fits(kind, own) or not claims or _in_names(kind, *names[-1:])):
            # A unit in its own name goes before any but one that is stated for this very field.
            claims = [((_Claim.NAMED, 0), each) for _, each in claims if each.subject == _squashed(keys[-1])]
            claims.append(((_Claim.NAMED, 0), _Statement(keys, own, 0, "", sure=True)))
        if not claims:
            return None
        best = min(claim for claim, _ in claims)
        first, *others = (each for claim, each in claims if claim == best)
        where = f"which it states under {path_of(first.keys)!r:.60}"
        try:
            found = conversion_of(kind, first.text)
        except InputError as error:
            raise InputError(f"{error}, {where}") from None
        if best[0] is _Claim.NEARBY or any(conversion_of(kind, each.text) != found for each in others):
            raise InputError(f"it may or may not be in {first.text!r:.40}, {where}")
        return first.text, first.keys

    def _paired_with(self, keys: Keys, kind: KindSpec) -> str:
        """The unit beside a value, where the two begin an array. A letter may also be a flag."""
        text = self._texts.get((*keys[:-1], int(not keys[-1])), "") if keys[-1] in (0, 1) else ""
        return headings.unit_in_label(kind, text[:KEY_CHARACTERS_MAX])

    def _claim(
        self, unit: _Statement, keys: Keys, kind: KindSpec, beside: Sequence[KindSpec]
    ) -> tuple[_Claim, int] | None:
        """With how far above the value it is stated. None if it is not about this value."""
        shared = max(at for at in range(unit.depth + 1) if unit.keys[:at] == keys[:-1][:at])
        distance, apart, fitting = len(keys) - shared, unit.depth > shared, fits(kind, unit.text)
        if not (unit.sure or fitting or is_unit(unit.text)):
            return None
        changes = fitting and conversion_of(kind, unit.text) != SAME
        is_metric = "metric" in map(_squashed, keys[shared:]) or (changes and unit.text == "°C")  # As K is.
        if unit.is_system and (is_metric or not fitting):
            return None
        whose = self._whose(unit, keys, shared, kind)
        if whose is _Whose.UNKNOWN:
            is_foreign = not fitting and self._has_no_value(unit, shared)
            is_foreign = is_foreign and not self._is_anothers(unit, apart, beside)
            return (_Claim.NEARBY, 0) if changes or is_foreign else None
        if whose is _Whose.OTHERS:
            return None
        if unit.is_system and self._outer and not apart:
            return _Claim.NAMED, distance + 2
        if unit.is_system:
            # Any unit that is spelled out goes before it, and one beside the value before one in a setting.
            return _Claim.SYSTEM, 4 * distance + (2 if apart else 0) - bool(unit.subject)
        if whose is _Whose.OWN:
            return _Claim.NAMED, distance
        if not fitting and self._is_anothers(unit, apart, beside):
            return None
        # That of a stored reading's own entry goes before any that the rest of the message names.
        return (_Claim.NAMED if self._outer else _Claim.SHARED), distance + bool(self._outer)

    def _whose(self, unit: _Statement, keys: Keys, shared: int, kind: KindSpec) -> _Whose:
        """The last name on the way to it decides, of those that do not just say "settings" or the like.

        The ways to it and to the value at `keys` part after `shared` keys.
        """
        holder, own = unit.keys[: unit.depth], [_squashed(key) for key in keys[shared:]]
        names = [_squashed(holder[at]) for at in range(shared, len(holder)) if self._tells(unit, at)]
        *outer, name = [*names, unit.subject] if unit.subject else names or [""]
        if any(_NOT_MEASURED.search(each) and each not in own for each in (*outer, name)):
            return _Whose.OTHERS
        stem = name if unit.subject or name in self._fields else _DESCRIBES.sub("", name)
        if stem and (unit.subject or not stem.isdecimal()) and self._is_about(stem, own, kind):
            has_rival = holder in self._valued or any(
                (*holder[: at + 1], keys[-1]) in self._leaves for at in range(shared, len(holder))
            )
            return _Whose.UNKNOWN if has_rival and not set(outer) <= set(own) else _Whose.OWN
        if not name:
            is_measurement = unit.is_system and len(holder) > shared and holder in self._valued
            return _Whose.OTHERS if is_measurement else _Whose.ALL
        if unit.subject:
            is_others = unit.subject in self._fields
        else:
            is_others = holder in self._valued or (name.isdecimal() and not unit.is_system)
        if is_others or headings.is_other_quantity(kind.name, name):
            return _Whose.OTHERS
        return _Whose.UNKNOWN

    def _tells(self, unit: _Statement, at: int) -> bool:
        """Whether this key on the way to it narrows down what it is about."""
        holder, key = unit.keys[: unit.depth], unit.keys[at]
        if isinstance(key, int):
            return holder[:at] in self._several or not unit.is_system
        if _SENDER.fullmatch(_DESCRIBES.sub("", name := _squashed(key))):
            return not (unit.is_system or (is_unit(unit.text) and holder not in self._measurements))
        return not _DESCRIPTION.match(name)

    def _has_no_value(self, unit: _Statement, shared: int) -> bool:
        """Whether it is surely a unit, and its own object has no number that it could be about."""
        is_empty = not unit.subject and _squashed(unit.keys[shared]) not in self._fields
        return is_empty and headings.is_any_unit(unit.text)

    def _is_anothers(self, unit: _Statement, apart: bool, beside: Sequence[KindSpec]) -> bool:
        """For a unit that does not fit the value: whether another quantity, or a setting, accounts for it."""
        holder = unit.keys[: unit.depth]
        if any(fits(other, unit.text) for other in beside):
            return True
        if is_unit(unit.text):
            return holder in self._unshipped
        return apart and holder in self._measurements and bool(_DURATION.fullmatch(unit.text))

    def _is_about(self, subject: str, own: list[str], kind: KindSpec) -> bool:
        """A short name, such as `temp` or `pm`, stands for a field unless it is another's whole name."""
        if subject in own or ("".join(own).endswith(subject) and subject.endswith(own[-1])):
            return True
        begins = re.compile(re.escape(subject) + (r"(?!\d)" if subject[-1].isdigit() else "")).match
        is_whole = headings.is_quantity(subject) and not headings.stands_for(kind.name, subject)
        return not (is_whole or subject in self._fields) and (bool(begins(kind.name) or begins(own[-1])))

    def other_quantity(self, keys: Keys, kind: KindSpec) -> str:
        """Says so, if a field such as `value` holds another quantity in this message."""
        for at, text in self._texts.items():
            name = path_of(at[len(keys) - 1 :]) if at[: len(keys) - 1] == keys[:-1] else ""
            if name and headings.is_other_quantity(
                kind.name, headings.stated_quantity(name, text[:KEY_CHARACTERS_MAX])
            ):
                return f"its {path_of(at)!r:.60} is {text!r:.40}, and not {kind.name}"
        return ""


def _contradicts(name: str, value: object, kind: KindSpec) -> bool:
    """A stated unit goes before a code, and before a stray letter or a street's name."""
    if number_in(value) is not None:
        return signs.is_scaling(name, value, kind)
    is_sure = isinstance(value, bool) or (
        isinstance(value, str)
        and bool(
            headings.units_in_text(value) or signs.is_telling(name) or headings.stands_for(kind.name, name)
        )
    )
    return is_sure and signs.is_sign(name, value, kind, is_high=False)


def is_description(name: str) -> bool:
    """Whether an object of this name describes the values beside it, as `meta` does."""
    return bool(_DESCRIPTION.match(_squashed(name)))


def heeds_any_text(keys: Keys) -> bool:
    """Whether a text at this place may matter although `signs.units_in_value` finds nothing in it."""
    return not keys or keys[-1] in (0, 1) or _is_telling(*names_in(keys))


@lru_cache(maxsize=1024)
def _is_telling(*names: str) -> bool:
    """Each time under `measured_at` would make a new shape."""
    return any(map(signs.is_telling, names)) or any(
        signs.is_method(n) and ("weighting" in n.lower() or not is_timely(n)) for n in names[-1:]
    )


def _statement(keys: Keys, text: object) -> _Statement | None:
    if keys and isinstance(keys[-1], str) and (system := signs.coded_system(keys[-1], text)):
        return _Statement(keys, signs.SYSTEMS[system], len(keys) - 1, "", sure=True, is_system=True)
    if not isinstance(text, str) or not (text or _is_telling(*names_in(keys))):
        return None
    for depth, key in enumerate(keys):
        is_other_word = (key == "u" or str(key).endswith("cale")) and is_unit(text)
        name = re.sub("(?i)scale$|^u$", "_unit", str(key)) if is_other_word else key
        if key is keys[-1] and _NAMES_A_SYSTEM.fullmatch(f"{_squashed(key)}={text[:KEY_CHARACTERS_MAX]}"):
            name = "unit_system"
        if isinstance(name, str) and (subject := _subject_of(name)) is not None:
            words = [*subject, *headings.words_of(path_of(keys[depth + 1 :]))]
            about = "".join(word for word in words if word not in headings.LABELS | _VAGUE)
            whose = about.removesuffix("system")
            if signs.US_CUSTOMARY.search(f"{name}={text[:KEY_CHARACTERS_MAX]}"):
                return _Statement(keys, "°F", depth, whose, sure=True, is_system=not whose or whose != about)
            if text.lower() == "metric":
                return _Statement(keys, "°C", depth, whose, sure=True, is_system=True)
            text = _COMMON_CODES.get(text, text) if "code" in words else text
            if _NO_UNIT.fullmatch(text[:KEY_CHARACTERS_MAX].strip()) or signs.is_code(name, text):
                return None
            return _Statement(keys, text, depth, about, sure=_VAGUE.isdisjoint(words))
    return None
