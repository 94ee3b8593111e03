"""Reads a SenML pack in JSON (RFC 8428), with the secondary units of RFC 8798."""

from collections.abc import Iterable
from contextlib import suppress
from typing import Any, NamedTuple

from vicinal.core.errors import InputError
from vicinal.core.headings import is_any_unit, unit_subject
from vicinal.core.kinds import Kinds, KindSpec
from vicinal.core.signs import is_sign
from vicinal.core.timing import TIME_S_MAX
from vicinal.core.units import SAME, Conversion, conversion_of, fits
from vicinal.gateway.inputs.missing_kinds import Contents
from vicinal.gateway.inputs.readings import Message, Parsed, Reading, Sensors, is_number, number_in
from vicinal.gateway.inputs.settings import Field, PayloadSettings
from vicinal.gateway.inputs.unread import agrees, is_stamp_name, is_time

RELATIVE_S = 2**28
"""A time under this counts from now."""
AHEAD_S_MAX = 60.0
VERSION = 10
REMARKS_MAX = 32
SECONDARY_UNITS = 1 << 4
"""The one feature of RFC 9100 that a version may add."""
_TEXTS, _NUMBERS = ("bn", "bu", "n", "u"), ("bt", "bv", "t", "v")
_LABELS = {*_TEXTS, *_NUMBERS, "bver", "bs", "s", "vs", "vb", "vd"}
_BASES = {"bn", "bt", "bu", "bv", "bs", "bver"}
_VALUES = {"v", "vs", "vb", "vd", "s"}


class SenmlParser:
    """A field of the settings that has a kind's name says what that kind's records with no unit mean."""

    def __init__(self, settings: PayloadSettings, kinds: Kinds) -> None:
        fields = settings.fields_of(kinds)
        self._declared = {fields[path].kind: fields[path] for path in settings.fields or ()}

    def __call__(self, message: Message, sensors: Sensors) -> Parsed:
        """Raises `InputError` if the pack is wrong as a whole."""
        return _parse(message, sensors, self._declared)


def _parse(message: Message, sensors: Sensors, declared: dict[str, Field]) -> Parsed:
    pack, parsed = message.json(), Parsed()
    if not isinstance(pack, list) or (
        pack and not any(isinstance(record, dict) and _LABELS & record.keys() for record in pack)
    ):
        raise InputError(
            "not SenML, which is an array of records; for other JSON, set a format in inputs.toml"
        )
    bases: dict[str, Any] = {"bn": "", "bt": 0}
    found: dict[str, dict[str, float]] = {}
    valueless, only_bases = [], []
    meanings = _Meanings(declared, _remarks(pack, sensors))
    for record in pack:
        if not isinstance(record, dict):
            parsed.cannot_read(f"{record!r:.40} is not a record")
            continue
        _check_understood(record)
        bases |= {label: record[label] for label in ("bn", "bt", "bv", "bu") if label in record}
        name, whole = f"{bases['bn']}{record.get('n', '')}", bases | record
        if "bv" in bases and record.keys() <= _LABELS - _VALUES | {"ut"}:
            if record.keys() <= _BASES:
                only_bases += [(name, whole)] * ("bv" in record and sensors.owner(name) is not None)
            else:
                record["v"] = whole["v"] = 0  # RFC 8428, 4.5.4
        try:
            if "v" in record:
                _add_record(parsed, name, whole, message, sensors, meanings)
            elif record.keys() - _BASES and sensors.owner(name):
                _check_valueless(name, whole, message, sensors)
                valueless.append(name)
        except InputError as error:
            failed_probe = record.get("v", 0) is None
            (parsed.problems.append if failed_probe else parsed.lose)(str(error))
        if "v" in record and (device := sensors.owner(name)):
            found.setdefault(device, {})[sensors.as_listed(name)] = _stamp_s(whole, message)
    _check_bases(parsed, only_bases, message, sensors)
    if valueless and not (parsed.readings or parsed.problems or parsed.undated):
        parsed.problems.append(f"{valueless[0]!r:.60} sent no number under the label 'v'")
    parsed.contents = [_contents(device, names, sensors) for device, names in found.items()]
    return parsed


class _Meanings(NamedTuple):
    declared: dict[str, Field]
    """By kind."""
    remarks: dict[str, list[tuple[str, Any]]]
    """By device: the names and values of its records that are no readings, such as one of its unit."""


def _remarks(pack: list[Any], sensors: Sensors) -> dict[str, list[tuple[str, Any]]]:
    remarks: dict[str, list[tuple[str, Any]]] = {}
    base = ""
    for record in pack:
        if isinstance(record, dict):
            base = record.get("bn", base)
            if "v" not in record and (device := sensors.owner(name := f"{base}{record.get('n', '')}")):
                own = remarks.setdefault(device, [])
                if len(own) < REMARKS_MAX:
                    own.append((name[len(device) :][:40], record.get("vs", record.get("vb"))))
    return remarks


def _check_bases(
    parsed: Parsed, records: list[tuple[str, dict[str, Any]]], message: Message, sensors: Sensors
) -> None:
    """A record of only bases may be a heading, or a reading of its base value if no other has its time."""
    taken = {each[:3] for each in (*parsed.readings, *parsed.undated)} if records else set()
    for name, record in records:
        with suppress(InputError):  # It names a device of several kinds, and so no reading.
            found = sensors.named(name, stamp_s := _stamp_s(record, message))
            if found and (found[0], found[1].name, stamp_s) not in taken:
                parsed.lose(f"{name!r:.60} has a base value and no 'v'; if that is a reading, add \"v\": 0")


def _contents(device: str, stamps_s: dict[str, float], sensors: Sensors) -> Contents:
    listed = frozenset(sensors.kinds_at(device, max(stamps_s.values())))
    ends = [name.removeprefix(f"{device}/") for name in stamps_s if name != device]
    found = listed if device in stamps_s else listed.intersection(ends)
    return Contents(device, "", listed, found, tuple(end for end in ends if end not in listed))


def _check_valueless(name: str, record: dict[str, Any], message: Message, sensors: Sensors) -> None:
    """Text, a switch or data is no reading. A number in any place but `v` is one that would be lost."""
    for label in record.keys() - _BASES - {"n", "t", "ut"}:
        if number_in(record[label]) is not None and sensors.named(name, _stamp_s(record, message)):
            raise InputError(f"{name!r:.60} sent its number under the label {label!r:.40}, and not 'v'")


def _time_s(record: dict[str, Any]) -> float:
    return float(sum(part for part in (record["bt"], record.get("t", 0)) if is_number(part)))


def _stamp_s(record: dict[str, Any], message: Message) -> float:
    return (time_s := _time_s(record)) + message.received_s * (time_s < RELATIVE_S)


def _check_understood(record: dict[str, Any]) -> None:
    """Either of these may change the meaning of every other record."""
    for label in record:
        if label.endswith("_"):
            raise InputError(f"the label {label!r:.40} must be understood, and is not")
    version = record.get("bver", VERSION)
    if not is_number(version) or (version > VERSION and version != VERSION | SECONDARY_UNITS):
        raise InputError(f"SenML version {version!r:.40} has features that this gateway does not know")


def _check_type(record: dict[str, Any], name: str, *labels: str) -> None:
    for label in labels:
        if label in record and not (
            isinstance(record[label], str) if label in _TEXTS else is_number(record[label])
        ):
            wanted = "text" if label in _TEXTS else "a number"
            raise InputError(f"in {name!r:.60}, the label {label!r} must be {wanted}")


def _add_record(
    parsed: Parsed, name: str, record: dict[str, Any], message: Message, sensors: Sensors, meanings: _Meanings
) -> None:
    """`record` includes its bases, so a bad base spoils the records that it applies to."""
    _check_type(record, name, "bn", "n")
    time_s, stamp_s = _time_s(record), _stamp_s(record, message)
    if (found := sensors.named(name, stamp_s)) is None:
        parsed.unknown.append(name)
        return
    _check_type(record, name, "bu", "u", *_NUMBERS)
    sensor, kind = found
    if not record.keys() <= _LABELS:
        _check_unknown_times(name, record, message.received_s)
    if time_s >= TIME_S_MAX:
        raise InputError(f"{name!r} has the time {time_s:.0f}, but SenML times are in seconds")
    if AHEAD_S_MAX < time_s < RELATIVE_S:
        raise InputError(f"{name!r} has the time {time_s:.0f}, which SenML reads as that long from now")
    if time_s + message.received_s < 0:
        raise InputError(f"{name!r} has the time {time_s:.3g}, which is before 1970")
    number, field = record.get("bv", 0) + record["v"], meanings.declared.get(kind.name)
    if field and number in (field.missing or ()):
        parsed.missing |= {f"{sensor}/{kind.name}"}
        return
    try:
        scale, offset = _conversion(name, record, number, kind, field, meanings.remarks.get(sensor, ()))
    except InputError as error:
        parsed.doubt(sensor, kind.name, f'inputs.toml needs fields.{kind.name}.unit = "?": {error}')
        parsed.lacks_time |= time_s < RELATIVE_S
        return
    reading = Reading(sensor, kind.name, stamp_s, number * scale + offset)
    parsed.add(reading, message, dated=time_s >= RELATIVE_S)


def _check_unknown_times(name: str, record: dict[str, Any], now_s: float) -> None:
    """SenML ignores unknown labels. But one may give another time than would be assumed for want of any."""
    for label in record.keys() - _LABELS:
        is_only_time = (
            not _time_s(record) and is_stamp_name(label) and is_time((label,), record[label], now_s)
        )
        if is_only_time and not agrees(label, record[label], now_s, AHEAD_S_MAX):
            raise InputError(f"{name!r:.60} sent its time under the label {label!r:.40}, and not 't'")


def _conversion(
    name: str,
    record: dict[str, Any],
    number: float,
    kind: KindSpec,
    field: Field | None,
    remarks: Iterable[tuple[str, Any]],
) -> Conversion:
    """By the record's own unit, or else the declared one. Raises `InputError` if it is in doubt."""
    unit = record.get("u", record.get("bu", "")).strip()
    may_be_ratio = unit == "%" and kind.name == "humidity" and 0 < number <= 1
    if unit and fits(kind, unit) and not may_be_ratio:
        return conversion_of(kind, unit)
    if field and (declared := field.conversion(kind)):
        return declared
    if may_be_ratio:
        raise InputError(f"{name!r} sent {number:g} in '%', which in SenML may be a ratio; send '%RH' or '/'")
    if unit:
        raise InputError(f"{name!r} measures {kind.name}, which has no unit {unit!r:.40}")
    for label, value in (*((each[:40], record[each]) for each in record.keys() - _LABELS), *remarks):
        is_foreign = unit_subject(label) == [] and is_any_unit(str(value)) and not fits(kind, str(value))
        if is_foreign or (not isinstance(value, dict | list) and is_sign(label, value, kind)):
            raise InputError(f"{name!r:.60} may have sent its unit under {label!r:.40}, and not 'u'")
    return SAME
