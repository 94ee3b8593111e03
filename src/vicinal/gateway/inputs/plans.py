"""Works out, once for each shape of message, how its values are read: a flat list of fields and conversions.

A field's unit is the one that the settings declare, or else the one that the message states for it, or else
its kind's. That last guess is made only if nothing in the message hints at another.
"""

import re
from collections.abc import Collection, Iterator
from functools import lru_cache
from itertools import islice, pairwise
from typing import Any, NamedTuple

import msgspec

from vicinal.core.errors import InputError
from vicinal.core.hints import headings, signs
from vicinal.core.quantities.kinds import KIND_NAME, Kinds, KindSpec
from vicinal.core.quantities.units import SAME, Conversion, conversion_of, fits
from vicinal.core.reports.report import TO_DECLARE
from vicinal.gateway.inputs import unread
from vicinal.gateway.inputs.documents import (
    KEY_CHARACTERS_MAX,
    Keys,
    find,
    is_within,
    names_in,
    path_of,
    toml_text,
)
from vicinal.gateway.inputs.missing_kinds import NAMES_MAX
from vicinal.gateway.inputs.readings import number_in
from vicinal.gateway.inputs.settings import Field, PayloadSettings
from vicinal.gateway.inputs.shapes import Shape, Shapes

OR_IGNORE = "in inputs.toml, or list it under `ignore`"
_SCALE_ENDING = re.compile(r"(deg(rees)?)?(celsius|fahrenheit|kelvin|[cfk])$")
_NO_USUAL_UNIT = "o3"
"""The default name that devices use for ppm, ppb and µg/m³ alike."""


class Step(NamedTuple):
    """Reads one field."""

    path: str
    keys: Keys
    """From the entry's values."""
    kind: KindSpec
    conversion: Conversion = SAME
    missing: tuple[float, ...] | None = None
    guess: str = ""
    """The unit that it is taken to have, with the setting that would declare it."""
    is_assumed: bool = False
    """Whether nothing gives its unit, so that a sign in another part of the message casts doubt on it."""
    doubt: str = ""
    """Why it needs a declared unit."""
    kelvin_doubt: str = ""
    """Why it does if its number is too high for °C. No other number could be in kelvins."""
    twins: tuple[tuple[Keys, Conversion], ...] = ()
    """Fields that give the same quantity in a named unit. If they agree with it, they end the doubt."""
    fault: str = ""
    """Why it is no reading, whatever its unit."""


class Plan(NamedTuple):
    steps: tuple[Step, ...]
    listed: frozenset[str]
    found: frozenset[str]
    unlisted: tuple[tuple[Keys, str], ...]
    """The fields of kinds that the device does not have."""
    others: tuple[str, ...]
    """The paths of its other numbers."""
    has_other_field: bool
    """Whether a new kind could have the name of one of those."""
    unread: str
    """Where it has readings that nothing reads."""
    is_unread_stored: bool


class Planner:
    """`known` has the paths of the fields that give a device's id and time."""

    def __init__(
        self, settings: PayloadSettings, kinds: Kinds, shapes: Shapes, known: Collection[str]
    ) -> None:
        self._settings, self._shapes, self._known = settings, shapes, known
        self.fields = settings.fields_of(kinds)

    def plan(self, shape: Shape, start: Keys, values: Any, kinds: dict[str, KindSpec], now_s: float) -> Plan:
        """For the `values` at `start` in any message of this shape, from a device that has these kinds."""
        if (plan := shape.known.get(key := (start, *kinds.values()))) is None:
            plan = shape.known[key] = self._plan(shape, start, values, kinds, now_s)
        return plan

    def places_in(self, start: Keys, values: Any, more: Collection[str] = ()) -> dict[str, Keys]:
        """By path, the fields that these values have. A default name that is ignored is none."""
        named = self._settings.fields or ()
        return {
            path: at[0]
            for path in (*self.fields, *more)
            if (at := find(values, path)) and (path in named or not self._shapes.is_ignored((*start, *at[0])))
        }

    def setting(self, path: str, key: str, value: object) -> str:
        """What inputs.toml must say to add this key to the field."""
        name = path if re.fullmatch(r"[\w-]+", path, re.ASCII) else toml_text(path)
        if not self._settings.names_fields:
            return f"fields.{name}.{key} = {toml_text(value)}"
        table = msgspec.to_builtins(self.fields[path]) | {key: value}
        return f"in `fields`, {name} = {{ {', '.join(f'{k} = {toml_text(v)}' for k, v in table.items())} }}"

    def _plan(self, shape: Shape, start: Keys, values: Any, kinds: dict[str, KindSpec], now_s: float) -> Plan:
        fields = self.fields
        if not self._settings.names_fields:
            fields = {name: Field(name) for name in kinds} | fields  # A kind may be newer than the parser.
        places = self.places_in(start, values, fields.keys() - self.fields.keys())
        own = {path: keys for path, keys in places.items() if fields[path].kind in kinds}
        beside = [kinds[fields[path].kind] for path in own]
        steps = tuple(
            self._step(
                shape, start, Step(path, keys, kind, missing=fields[path].missing), fields[path], beside
            )
            for (path, keys), kind in zip(own.items(), beside, strict=True)
        )
        others = tuple(islice(_other_numbers(shape, start, {*fields, *self._known}), NAMES_MAX))
        names_kinds = not self._settings.names_fields and isinstance(values, dict)
        paths = [path for path, field in fields.items() if field.kind in kinds]
        return Plan(
            steps,
            frozenset(kinds),
            frozenset(each.name for each in beside),
            tuple((keys, fields[path].kind) for path, keys in places.items() if path not in own),
            others,
            names_kinds and any(map(KIND_NAME.fullmatch, others)),
            *_unread(shape, start, isinstance(values, dict), paths, own.values(), now_s),
        )

    def _step(self, shape: Shape, start: Keys, step: Step, field: Field, beside: list[KindSpec]) -> Step:
        keys, kind = (*start, *step.keys), step.kind
        if not keys:
            return step._replace(conversion=field.conversion(kind) or SAME)
        may_be_any = headings.is_value_name(str(keys[-1])) and field.scale is None and field.offset is None
        if may_be_any and (fault := shape.units.other_quantity(keys, kind)):
            return step._replace(fault=fault)
        try:
            if conversion := field.conversion(kind):
                return step._replace(conversion=conversion)
            stated = shape.units.unit_of(keys, kind, beside)
        except InputError as error:
            return step._replace(doubt=str(error))
        if stated and signs.has_factor(str(keys[-1])):
            return step._replace(doubt="its name has a factor; give that as `scale`")
        if stated:
            is_own_unit = conversion_of(kind, stated[0]) == SAME and stated[1] != keys
            if is_own_unit and (sign := shape.units.sign_against(keys, kind, is_stated=True)):
                return step._replace(doubt=doubt_by(sign))
            guess = self._guess(step.path, stated[0], f"going by {path_of(stated[1])!r:.50}")
            return step._replace(conversion=conversion_of(kind, stated[0]), guess=guess)
        if step.path == _NO_USUAL_UNIT and not self._settings.names_fields:
            return step._replace(doubt="devices send ozone under that name in several units")
        step = step._replace(guess=self._guess(step.path, kind.unit, "as no unit is given"))
        twins = tuple(_twins(shape, keys, kind))
        sign = twins[0][0] if twins else shape.units.sign_against(keys, kind)
        if sign is None:
            sign = shape.units.sign_against(keys, kind, is_high=True) if fits(kind, "K") else None
            return step._replace(is_assumed=True, kelvin_doubt="" if sign is None else doubt_by(sign))
        twins = tuple((at[len(start) :], conversion) for at, conversion in twins)
        return step._replace(doubt=doubt_by(sign), twins=twins)

    def _guess(self, path: str, unit: str, why: str) -> str:
        line = self.setting(path, "unit", unit)
        return f"{path!r:.50} is taken to be in {unit:.30}, {why}. {TO_DECLARE}{line}"


def sign_in(shape: Shape, kind: KindSpec, is_high: bool) -> Keys | None:
    """Where one part of a message casts doubt on the unit that is assumed for a value of another part."""
    if (key := ("sign", kind, is_high)) not in shape.known:
        shape.known[key] = shape.units.sign_against((), kind, is_high=is_high)
    sign: Keys | None = shape.known[key]
    return sign


def doubt_by(sign: Keys) -> str:
    return f"it may be in another unit, which it states under {path_of(sign)!r:.60}"


@lru_cache(maxsize=1024)
def doubt_by_topic(topic: str, device: str, kind: KindSpec, is_high: bool) -> str:
    """By a level that is not the device's id."""
    levels = ["" if level == device else level for level in topic.split("/")]
    for pair in pairwise(["", *levels]):
        if _is_topic_sign(*pair, kind, is_high):
            return f"it may be in another unit, as its topic has {pair[1]!r:.60}"
    return ""


@lru_cache(maxsize=256)
def _is_topic_sign(before: str, level: str, kind: KindSpec, is_high: bool) -> bool:
    """A letter counts only after a level such as `temperature` or `units`."""
    is_about = headings.is_name_of(kind.name, before) or signs.is_telling(before)
    is_text = "=" in level or (is_about and not level.isdecimal())
    return signs.is_sign(level, None, kind, is_high) or (
        is_text and signs.is_sign(before, level, kind, is_high)
    )


def _twins(shape: Shape, keys: Keys, kind: KindSpec) -> Iterator[tuple[Keys, Conversion]]:
    """Such as `temp_f` beside `temperature`."""
    own = "".join(headings.words_of(str(keys[-1])))
    for at, value in shape.leaves.items() if fits(kind, "°F") else ():
        if (
            at != keys
            and at[:-1] == keys[:-1]
            and isinstance(name := at[-1], str)
            and number_in(value) is not None
        ):
            stem = _SCALE_ENDING.sub("", "".join(headings.words_of(name)))
            if own.startswith(stem) and fits(kind, unit := headings.unit_in_name(kind, name)) and unit:
                yield at, conversion_of(kind, unit)


def _unread(
    shape: Shape, start: Keys, is_object: bool, fields: Collection[str], read: Collection[Keys], now_s: float
) -> tuple[str, bool]:
    """Readings may come under another name than `history` gives, or in another layout."""
    taken = {(*start, *keys) for keys in read}
    # The other places of an array that is read by place hold other quantities, unless they are its like.
    arrays = {keys[:at] for keys in taken for at in range(len(start), len(keys)) if isinstance(keys[at], int)}
    rest = {
        keys: value
        for keys, value in shape.leaves.items()
        if keys not in taken and not any(is_within(keys, each) for each in arrays)
    }
    found = dict(unread.readings_in(rest, shape.times, len(start), fields, now_s))
    found |= dict.fromkeys(_further_entries(shape, start, taken), True)
    if not (read or is_object):
        found = {keys: True for keys, value in rest.items() if number_in(value) is not None}
    if not (found and fields):
        return "", False
    keys = max(found, key=found.__getitem__)
    return ".".join(names_in(keys[:-1])).removeprefix(f"{path_of(start)}.") or str(keys[-1]), found[keys]


def _further_entries(shape: Shape, start: Keys, taken: Collection[Keys]) -> Iterator[Keys]:
    """The same fields in other entries of an array that a path picks from, if those are further readings.

    They are if the whole entry is picked, or if they have a time of their own and no label.
    """
    dated = {keys[:end] for keys in shape.times for end in range(len(keys))}
    labelled = {
        keys[:-1]
        for keys, each in shape.leaves.items()
        if number_in(each) is None and keys not in shape.times
    }
    for keys, value in shape.leaves.items():
        if keys in taken or keys in shape.times or number_in(value) is None:
            continue
        for own in taken:
            apart = [at for at, pair in enumerate(zip(own, keys, strict=False)) if pair[0] != pair[1]]
            if len(own) == len(keys) and len(apart) == 1 and isinstance(keys[at := apart[0]], int):
                has_label = headings.is_value_name(str(keys[-1])) and keys[:-1] in labelled
                if at < len(start) or (keys[: at + 1] in dated and not has_label):
                    yield keys


def _other_numbers(shape: Shape, start: Keys, known: Collection[str]) -> Iterator[str]:
    """The paths of its numbers, apart from those at or under a known path."""
    starts = tuple(f"{path}." for path in known)
    for keys, value in shape.leaves.items():
        path = path_of(keys[len(start) :])
        if is_within(keys, start) and number_in(value) is not None and not f"{path}.".startswith(starts):
            yield path[:KEY_CHARACTERS_MAX]
