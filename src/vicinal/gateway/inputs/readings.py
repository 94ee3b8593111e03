"""What a parser makes of one message, and what it needs to know of the gateway's sensors."""

import json
import re
from dataclasses import dataclass, field
from typing import Any, NamedTuple, TypeGuard

from vicinal.core.errors import InputError
from vicinal.core.kinds import KindSpec
from vicinal.core.schedule import place_of
from vicinal.site.gateway_file import GatewayFile

MESSAGE_BYTES_MAX = 256 << 10
_TEXT_OR_NAN = re.compile(r'("(?:[^"\\]++|\\.)*+"?)|[-+]?\b(?:nan|inf(?:inity)?)\b', re.IGNORECASE)
_EUI = re.compile(r"[0-9a-f]{2}(?:[:-]?[0-9a-f]{2}){5,7}", re.IGNORECASE)
"""An EUI-64 or a MAC address."""


class Message(NamedTuple):
    payload: bytes
    received_s: float
    topic: str = ""
    replayed: bool = False
    """It was retained, delivered again, or may have waited, so `received_s` says nothing of its age."""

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
    unlisted_kind: bool = False
    """Whether a device sent a value of a kind that the list does not give it."""
    other_field: bool = False
    """Whether it sent any other number, under a name that a new kind could have."""
    undated: int = 0
    """Readings that were left out because they are replays of unknown age."""
    received_s: float = 0.0
    by_arrival: bool = False
    """Whether any reading is dated by its arrival, and so would count again if it were sent again."""


class Sensors:
    """The gateway's sensors. A name means what it did in the window of its reading."""

    def __init__(self, file: GatewayFile) -> None:
        self._terms, self._timing = file.terms, file.timing
        self._kinds: list[dict[str, dict[str, KindSpec]]] = [{} for _ in self._terms]
        """For each term: by id, and then by name."""
        for term, kinds in zip(self._terms, self._kinds, strict=True):
            for sensor, code in zip(term.roster.sensors, term.roster.kinds, strict=True):
                kinds.setdefault(sensor, {})[term.kinds[code].name] = term.kinds[code]
        self._ids = set[str]().union(*self._kinds)
        self._folded = {sensor.lower(): sensor for sensor in sorted(self._ids)}

    def kinds_at(self, sensor: str, time_s: float) -> dict[str, KindSpec]:
        """By name. Empty if the gateway did not have the sensor then."""
        return self._kinds[place_of(self._timing.window_at(time_s), self._terms)].get(sensor, {})

    def has_gained(self, sensor: str, kind: str) -> bool:
        """Whether some term lists the sensor without this kind."""
        return any(sensor in each and kind not in each[sensor] for each in self._kinds)

    def named(self, name: str, time_s: float) -> tuple[str, KindSpec] | None:
        """The sensor that `ID` or `ID/KIND` names."""
        if kinds := self.kinds_at(name, time_s):
            if len(kinds) > 1:
                raise InputError(f"{name!r} has several kinds, so name it as in '{name}/{min(kinds)}'")
            return name, next(iter(kinds.values()))
        sensor, _, kind = name.rpartition("/")
        spec = self.kinds_at(sensor, time_s).get(kind)
        return (sensor, spec) if spec else None

    def device(self, name: str, any_case: bool) -> str | None:
        """The id. An EUI always matches in either case, as network servers differ in how they write one."""
        if name in self._ids:
            return name
        return self._folded.get(name.lower()) if any_case or _EUI.fullmatch(name) else None


def is_number(value: object) -> TypeGuard[float]:
    return isinstance(value, int | float) and not isinstance(value, bool) and abs(value) < 1e300
