"""Reads a SenML pack in JSON (RFC 8428), with the secondary units of RFC 8798."""

from contextlib import suppress
from itertools import islice
from typing import Any, NamedTuple

from vicinal.core.errors import InputError
from vicinal.core.hints.headings import is_any_unit, unit_subject
from vicinal.core.hints.signs import is_sign, may_be_sign
from vicinal.core.quantities.kinds import Kinds, KindSpec
from vicinal.core.quantities.units import SAME, Conversion, conversion_of, fits
from vicinal.core.timing import TIME_S_MAX
from vicinal.gateway.inputs import unread
from vicinal.gateway.inputs.dating import NETWORK_SLACK_S, Dater, Dating, is_of_its_past
from vicinal.gateway.inputs.documents import (
    Leaves,
    leaves_of,
    moment_in,
    names_in,
    path_of,
    toml_text,
    value_at,
)
from vicinal.gateway.inputs.missing_kinds import Contents
from vicinal.gateway.inputs.plans import OR_IGNORE, doubt_by_topic
from vicinal.gateway.inputs.readings import Message, Parsed, Reading, Sensors, is_number, number_in
from vicinal.gateway.inputs.settings import Field, PayloadSettings

RELATIVE_S = 2**28
"""A time under this counts from now."""
AHEAD_S_MAX = 60.0
VERSION = 10
REMARKS_MAX = 32
SECONDARY_UNITS = 1 << 4
"""The one feature of RFC 9100 that a version may add."""
_TEXTS, _NUMBERS = ("bn", "bu", "n", "u"), ("bt", "bv", "t", "v")
_TIMES = "bt", "t"
_LABELS = {*_TEXTS, *_NUMBERS, "bver", "bs", "s", "vs", "vb", "vd"}
_BASES = {"bn", "bt", "bu", "bv", "bs", "bver"}
_VALUES = {"v", "vs", "vb", "vd", "s"}


class SenmlParser:
    """A field of the settings that has a kind's name says what that kind's records with no unit mean.

    `time` and `ignore` take remarks: unknown labels, and the names of records that are no readings.
    """

    def __init__(self, settings: PayloadSettings, kinds: Kinds) -> None:
        fields = settings.fields_of(kinds)
        self._declared = {fields[path].kind: fields[path] for path in settings.fields or ()}
        self._settings, self._dater = settings, Dater(settings, 1.0, unread.Counters({}))

    def __call__(self, message: Message, sensors: Sensors) -> Parsed:
        """Raises `InputError` if the pack is wrong as a whole."""
        return _parse(message, sensors, _Meanings(self._declared, self._settings, self._dater, {}))


def _parse(message: Message, sensors: Sensors, meanings: "_Meanings") -> Parsed:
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
    meanings = meanings._replace(remarks=_remarks(pack, sensors, message.received_s))
    for record in pack:
        if not isinstance(record, dict):
            parsed.cannot_read(f"{record!r:.40} is not a record")
            continue
        _check_understood(record)
        bases |= {label: record[label] for label in ("bn", "bt", "bv", "bu") if label in record}
        name, whole = f"{bases['bn']}{record.get('n', '')}", bases | record
        if "bv" in bases and record.keys() <= _LABELS - _VALUES | {"ut"}:
            if record.keys() <= _BASES:
                if "bv" in record and sensors.owner(name) is not None:
                    only_bases.append((name, whole))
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
    settings: PayloadSettings
    dater: Dater
    remarks: dict[str, Leaves]
    """By device, or for all under no name: what the records that are no readings say, as of its unit."""

    def beside(self, sensor: str, record: dict[str, Any]) -> Leaves:
        """All the remarks that may be about this record's value, its own last."""
        if not self.remarks and record.keys() <= _LABELS - {"vs"}:
            return {}
        found = self.remarks.get("", {}) | self.remarks.get(sensor, {}) | _labelled(record, "vs")
        ignored = tuple(f"{path}." for path in self.settings.ignore)
        return {keys: each for keys, each in found.items() if not f"{path_of(keys)}.".startswith(ignored)}


def _labelled(record: dict[str, Any], *more: str) -> Leaves:
    """What it has under unknown labels, and under these."""
    leaves = leaves_of(
        {label: each for label, each in record.items() if label not in _LABELS or label in more}
    )
    return dict(islice(leaves.items(), REMARKS_MAX))


def _remarks(pack: list[Any], sensors: Sensors, now_s: float) -> dict[str, Leaves]:
    remarks: dict[str, Leaves] = {}
    base, are_readings = "", dict[str, bool]()
    for record in (each for each in pack if isinstance(each, dict)):
        base = record.get("bn", base)
        name = f"{base}{record.get('n', '')}"
        if "v" in record and name not in are_readings:
            device, _, end = name.rpartition("/")
            is_listed = bool(sensors.device(name)) or end in sensors.kinds_at(
                sensors.device(device) or "", now_s
            )
            are_readings[name] = is_listed
        if "v" in record and are_readings[name]:
            continue
        device = sensors.owner(name) or sensors.device(name.partition("/")[0]) or ""
        if not device and ("v" in record or "/" in name):
            continue  # It is another gateway's.
        if len(own := remarks.setdefault(device, {})) < REMARKS_MAX:
            end = name[len(device) :].strip("/")[:40]
            said: Leaves = {} if "v" in record else _labelled(record)
            if label := next((each for each in ("vs", "vb", "v") if each in record), None):
                value = record[label]
                is_timely = unread.is_time((end,), value, now_s) or unread.age_unit_s(end)
                if label != "v" or is_timely or may_be_sign(end, value):
                    said[(end,)] = value
            if "u" in record:
                said[end, "unit"] = record["u"]
            # One that differs from an earlier one gets a place, as in an array.
            for keys, value in said.items():
                own[keys if own.get(keys, value) == value else (*keys, len(own))] = value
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
    return (time_s := _time_s(record)) + (message.received_s if time_s < RELATIVE_S else 0.0)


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
    doubt = ""
    if type(record["bt"]) is str or type(record.get("t")) is str:
        record, doubt = _with_numeric_times(name, record, message, meanings)
    time_s, stamp_s = _time_s(record), _stamp_s(record, message)
    if (found := sensors.named(name, stamp_s)) is None:
        parsed.unknown.append(name)
        return
    _check_type(record, name, "bu", "u", *_NUMBERS)
    sensor, kind = found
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
    remarks = meanings.beside(sensor, record)
    dating = (
        _dating(name, record, remarks, message, meanings) if remarks and not doubt else Dating(doubt=doubt)
    )
    if dating.doubt or dating.fault:
        parsed.doubt(sensor, kind.name, dating.doubt or dating.fault)
        parsed.lacks_time = True
        return
    if dating.time_s:
        time_s = stamp_s = dating.time_s
    try:
        scale, offset = _conversion(name, record, number, kind, field, remarks, (message.topic, sensor))
    except InputError as error:
        parsed.doubt(sensor, kind.name, f'inputs.toml needs fields.{kind.name}.unit = "?": {error}')
        parsed.lacks_time |= time_s < RELATIVE_S
        return
    reading = Reading(sensor, kind.name, stamp_s, number * scale + offset)
    parsed.add(reading, message, dated=time_s >= RELATIVE_S)


def _with_numeric_times(
    name: str, record: dict[str, Any], message: Message, meanings: _Meanings
) -> tuple[dict[str, Any], str]:
    """SenML allows no time as text, so one is read only if `time` names its label. Also says why it waits."""
    record, doubt = dict(record), ""
    for label in (each for each in _TIMES if isinstance(record.get(each), str)):
        number = number_in(text := record[label])
        if number is None and not moment_in(text):
            continue
        if meanings.settings.time not in _TIMES:
            doubt = f'{name!r:.60} sent {label!r} as text; to read that, set time = "{label}" in inputs.toml'
            record[label] = 0
        elif number is not None and number < RELATIVE_S:
            record[label] = number
        else:
            dating = meanings.dater.by_stamp(name, label, text, message, is_present=True)
            record[label], doubt = dating.time_s or 0, doubt or dating.doubt or dating.fault
    return record, doubt


def _dating(
    name: str, record: dict[str, Any], remarks: Leaves, message: Message, meanings: _Meanings
) -> Dating:
    """SenML ignores unknown labels. But a remark may give another time than the record's, or its arrival."""
    now_s, time_s, due_s = message.received_s, _time_s(record), _stamp_s(record, message)
    if (named := meanings.settings.time) and named not in _TIMES:
        stamps = [value_at(record, named)]
        if stamps == [None] and not time_s:
            stamps = [each for keys, each in remarks.items() if ".".join(names_in(keys)) == named]
        if len(stamps) == 1 and stamps[0] is not None:
            return meanings.dater.by_stamp(name, named, stamps[0], message, is_present=True)
    for keys, each in remarks.items():
        path = path_of(keys)
        age_s = unread.age_in(each, unread.age_unit_s(path))
        if age_s > NETWORK_SLACK_S and due_s > now_s - age_s + NETWORK_SLACK_S and not (named and time_s):
            return Dating(
                doubt=f"{name!r:.60} sent an age under {path!r:.40}, and not as a negative 't'; "
                "if it is not the reading's, list it under `ignore` in inputs.toml"
            )
        is_own = unread.says_measured(path) or (not time_s and unread.speaks_of_time(keys))
        if not (is_own and unread.is_time(keys, each, now_s)) or unread.is_other_event(path):
            continue
        if not (unread.agrees(path, each, due_s, NETWORK_SLACK_S) or is_of_its_past(keys, each, due_s)):
            return Dating(
                doubt=f"{name!r:.60} sent a time under {path!r:.40}, and not 't'; "
                f"if it is the reading's, set time = {toml_text(path)} {OR_IGNORE}"
            )
    return Dating()


def _conversion(
    name: str,
    record: dict[str, Any],
    number: float,
    kind: KindSpec,
    field: Field | None,
    remarks: Leaves,
    sender: tuple[str, str],
) -> Conversion:
    """By the record's own unit, or else the declared one. Raises `InputError` if it is in doubt.

    `sender` is the topic and the device.
    """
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
    for keys, value in remarks.items():
        if value == "/" and number > 1:
            continue  # This number is no ratio, whatever another record's is.
        label = "_".join(names_in(keys))[:80]
        may_be_unit = isinstance(value, str) and ((len(value) == 1 and value.islower()) or is_any_unit(value))
        is_foreign = unit_subject(label) == [] and may_be_unit and not fits(kind, value)
        if is_foreign or is_sign(label, value, kind, number > kind.high):
            raise InputError(f"{name!r:.60} may have sent its unit under {path_of(keys)!r:.40}, and not 'u'")
    if doubt := doubt_by_topic(*sender, kind, number > kind.high):
        raise InputError(f"{name!r:.60} has no 'u', and {doubt}")
    return SAME
