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
_TEXTS, _NUMBERS = ("bn", "bu", "n", "u"), ("bt", "bv", "bver", "t", "v")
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
    if not (isinstance(pack, list) and all(isinstance(record, dict) for record in pack)):
        raise InputError(
            "not SenML, which is an array of objects; for other JSON, set a format in inputs.toml"
        )
    bases: dict[str, Any] = {"bn": "", "bt": 0, "bv": 0, "bu": None}
    for record in pack:
        _check_labels(record)
        bases |= {label: record[label] for label in bases.keys() & record.keys()}
        if "v" in record:
            try:
                _add_record(parsed, bases | record, message, sensors)
            except InputError as error:
                parsed.problems.append(str(error))
    return parsed


def _check_labels(record: dict[str, Any]) -> None:
    for label, value in record.items():
        if label.endswith("_"):
            raise InputError(f"the label {label!r} must be understood, and is not")
        if (label in _TEXTS and not isinstance(value, str)) or (label in _NUMBERS and not is_number(value)):
            raise InputError(f"the label {label!r} must be {'text' if label in _TEXTS else 'a number'}")
    if record.get("bver", VERSION) > VERSION:
        raise InputError(f"SenML version {record['bver']} is newer than {VERSION}")


def _add_record(parsed: Parsed, record: dict[str, Any], message: Message, sensors: Sensors) -> None:
    name, time_s = record["bn"] + record.get("n", ""), record["bt"] + record.get("t", 0)
    if (found := sensors.named(name)) is None:
        parsed.unknown.append(name)
        return
    sensor, kind = found
    value = _converted(record["bv"] + record["v"], record.get("u", record["bu"]), name, kind)
    if time_s >= TIME_S_MAX:
        raise InputError(f"{name!r} has the time {time_s:.0f}, but SenML times are in seconds")
    if AHEAD_S_MAX < time_s < RELATIVE_S:
        raise InputError(f"{name!r} has the time {time_s:.0f}, which SenML reads as that long from now")
    if time_s < RELATIVE_S and message.replayed:
        parsed.undated += 1
    else:
        parsed.readings.append(
            Reading(sensor, kind.name, time_s + message.received_s * (time_s < RELATIVE_S), value)
        )


def _converted(value: float, unit: str | None, name: str, kind: KindSpec) -> float:
    if unit is None or unit == kind.unit:
        return value
    if unit not in _UNITS.get(kind.unit, {}):
        raise InputError(f"{name!r} measures {kind.name}, which has no unit {unit!r}")
    factor, offset = _UNITS[kind.unit][unit]
    return value * factor + offset
