"""Reads a SenML pack in JSON (RFC 8428), with the secondary units of RFC 8798."""

from typing import Any

from vicinal.core.errors import InputError
from vicinal.core.kinds import KindSpec
from vicinal.core.timing import TIME_S_MAX
from vicinal.gateway.inputs.readings import Message, Parsed, Reading, Sensors, is_number

RELATIVE_S = 2**28
"""A time under this counts from now."""
AHEAD_S_MAX = 60.0
VERSION = 10
SECONDARY_UNITS = 1 << 4
"""The one feature of RFC 9100 that a version may add."""
_TEXTS, _NUMBERS = ("bn", "bu", "n", "u"), ("bt", "bv", "t", "v")
_LABELS = {*_TEXTS, *_NUMBERS, "bver", "bs", "s", "vs", "vb", "vd"}
_UNITS: dict[str, dict[str, tuple[float, float]]] = {
    "°C": {"Cel": (1, 0), "K": (1, -273.15)},
    "dB": {"Bspl": (10, 0), "dBA": (1, 0)},
    "µg/m³": {"ug/m3": (1, 0), "mg/m3": (1e3, 0), "kg/m3": (1e9, 0)},
    "%": {"%RH": (1, 0), "/100": (1, 0), "/": (100, 0)},
    "hPa": {"Pa": (0.01, 0)},
}
"""For a kind's unit: the others that can be turned into it, each with a factor and an offset."""


def parse_senml(message: Message, sensors: Sensors) -> Parsed:
    """Parses a SenML pack. Raises `InputError` if it is wrong as a whole."""
    pack, parsed = message.json(), Parsed()
    if not isinstance(pack, list) or (
        pack and not any(isinstance(record, dict) and _LABELS & record.keys() for record in pack)
    ):
        raise InputError(
            "not SenML, which is an array of records; for other JSON, set a format in inputs.toml"
        )
    bases: dict[str, Any] = {"bn": "", "bt": 0, "bv": 0}
    for record in pack:
        if not isinstance(record, dict):
            parsed.problems.append(f"{record!r:.40} is not a record")
            continue
        _check_understood(record)
        bases |= {label: record[label] for label in ("bn", "bt", "bv", "bu") if label in record}
        if "v" in record:
            try:
                _add_record(parsed, bases | record, message, sensors)
            except InputError as error:
                parsed.problems.append(str(error))
    return parsed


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


def _add_record(parsed: Parsed, record: dict[str, Any], message: Message, sensors: Sensors) -> None:
    """`record` includes its bases, so a bad base spoils the records that it applies to."""
    name = f"{record['bn']}{record.get('n', '')}"
    _check_type(record, name, "bn", "n")
    time_s = sum(part for part in (record["bt"], record.get("t", 0)) if is_number(part))
    stamp_s = time_s + message.received_s * (time_s < RELATIVE_S)
    if (found := sensors.named(name, stamp_s)) is None:
        parsed.unknown.append(name)
        return
    _check_type(record, name, "bu", "u", *_NUMBERS)
    sensor, kind = found
    value = _converted(record["bv"] + record["v"], record.get("u", record.get("bu")), name, kind)
    if time_s >= TIME_S_MAX:
        raise InputError(f"{name!r} has the time {time_s:.0f}, but SenML times are in seconds")
    if AHEAD_S_MAX < time_s < RELATIVE_S:
        raise InputError(f"{name!r} has the time {time_s:.0f}, which SenML reads as that long from now")
    if time_s + message.received_s < 0:
        raise InputError(f"{name!r} has the time {time_s:.3g}, which is before 1970")
    if time_s < RELATIVE_S and message.replayed:
        parsed.undated += 1
    else:
        parsed.readings.append(Reading(sensor, kind.name, stamp_s, value))
        parsed.by_arrival |= time_s < RELATIVE_S


def _converted(value: float, unit: str | None, name: str, kind: KindSpec) -> float:
    if unit is None or unit == kind.unit:
        return value
    if unit not in _UNITS.get(kind.unit, {}):
        raise InputError(f"{name!r} measures {kind.name}, which has no unit {unit!r:.40}")
    factor, offset = _UNITS[kind.unit][unit]
    return value * factor + offset
