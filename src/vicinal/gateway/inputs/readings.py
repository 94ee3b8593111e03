"""What a parser makes of one message, and what it needs to know of the gateway's sensors."""

import json
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeGuard

import numpy as np

from vicinal.core.errors import InputError
from vicinal.core.kinds import KindSpec
from vicinal.gateway.datagram import Datagram
from vicinal.site.gateway_file import GatewayFile

MESSAGE_BYTES_MAX = 256 << 10
_FLOAT32_MAX = float(np.finfo(np.float32).max)
_TEXT_OR_NAN = re.compile(r'("(?:[^"\\]++|\\.)*+"?)|[-+]?\b(?:nan|inf(?:inity)?)\b', re.IGNORECASE)
_EUI = re.compile(r"[0-9a-f]{2}(?:[:-]?[0-9a-f]{2}){5,7}", re.IGNORECASE)
"""An EUI-64 or a MAC address."""


class Message(NamedTuple):
    payload: bytes
    received_s: float
    topic: str = ""
    replayed: bool = False
    """It was retained, queued or delivered again, so `received_s` says nothing of its age."""

    def json(self) -> Any:
        """Reads it as firmware writes it: a failed probe's bare NaN is null, and a C string's end is cut."""
        if len(self.payload) > MESSAGE_BYTES_MAX:
            raise InputError(f"a message has {MESSAGE_BYTES_MAX:,} bytes at most, not {len(self.payload):,}")
        text = self.payload.decode("utf-8-sig", "replace").rstrip("\0")
        try:
            return json.loads(_TEXT_OR_NAN.sub(lambda found: found[1] or "null", text))
        except (ValueError, RecursionError) as error:
            raise InputError(f"not JSON: {error}") from None


class Reading(NamedTuple):
    sensor: str
    kind: str
    time_s: float
    value: float


@dataclass
class Parsed:
    readings: list[Reading] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)
    """Why parts of the message were left out."""
    unknown: list[str] = field(default_factory=list)
    """Names that are not on the gateway's list."""
    undated: int = 0
    """Readings that were left out because they are replays of unknown age."""

    def pieces(self) -> Iterator[Datagram]:
        spans_s: dict[str, tuple[float, float]] = {}
        for each in self.readings:
            first_s, last_s = spans_s.get(each.sensor, (each.time_s, each.time_s))
            spans_s[each.sensor] = min(first_s, each.time_s), max(last_s, each.time_s)
        for sensor, kind, time_s, value in sorted(self.readings, key=lambda each: each.time_s):
            values = np.array([[min(max(value, -_FLOAT32_MAX), _FLOAT32_MAX)]], np.float32)
            yield Datagram((f"{sensor}/{kind}",), time_s, 0.0, values, span_s=spans_s[sensor])


class Sensors:
    """Those of the gateway's present list, and of the one before."""

    def __init__(self, file: GatewayFile) -> None:
        self.kind_table = file.kind_table
        self.kinds: dict[str, dict[str, KindSpec]] = {}
        """By id, and then by name."""
        for roster in filter(None, (file.previous, file.roster)):
            kinds: dict[str, dict[str, KindSpec]] = {}
            for sensor, code in zip(roster.sensors, roster.kinds, strict=True):
                kinds.setdefault(sensor, {})[self.kind_table[code].name] = self.kind_table[code]
            self.kinds |= kinds
        self._folded = {sensor.lower(): sensor for sensor in self.kinds if _EUI.fullmatch(sensor)}

    def named(self, name: str) -> tuple[str, KindSpec] | None:
        """The sensor that `ID` or `ID/KIND` names."""
        if kinds := self.kinds.get(name):
            if len(kinds) > 1:
                raise InputError(f"{name!r} has several kinds, so name it as in '{name}/{min(kinds)}'")
            return name, next(iter(kinds.values()))
        sensor, _, kind = name.rpartition("/")
        spec = self.kinds.get(sensor, {}).get(kind)
        return (sensor, spec) if spec else None

    def device(self, name: str) -> str | None:
        """The id. An EUI matches in either case, as network servers differ in how they write one."""
        return name if name in self.kinds else self._folded.get(name.lower())


def is_number(value: object) -> TypeGuard[float]:
    return isinstance(value, int | float) and not isinstance(value, bool) and abs(value) < 1e300
