"""What staff can send, and the act that each request stands for."""

import math
from typing import Annotated, ClassVar, Literal

import msgspec

from vicinal.admin.mutes import check_mute
from vicinal.core.errors import InputError
from vicinal.core.sensors import traits
from vicinal.logbook.entries import HOUR_S, Amendment, Muting, Rows, Undo
from vicinal.logbook.settings import Right
from vicinal.recording.list_columns import COLUMNS
from vicinal.recording.row_changes import ACTION, CLEAR, RowChange
from vicinal.schema.text import time_s

ROWS_MAX = 10_000
ROW_COLUMNS = (*COLUMNS, *traits.COLUMNS, "swapped_at")
"""Gains change every result from then on, and so are left to the operator."""

Cell = str | int | float | None
Time = str | float
Id = Annotated[str, msgspec.Meta(min_length=1, max_length=1000)]


class Request(msgspec.Struct, frozen=True, forbid_unknown_fields=True, tag=True, kw_only=True):
    RIGHT: ClassVar[Right]

    reason: Annotated[str, msgspec.Meta(max_length=2000)] = ""

    def __post_init__(self) -> None:
        if not self.reason.strip() and self.RIGHT != "acknowledge":
            raise InputError("give a `reason`, for whoever reads the log")


class EditSensors(Request, frozen=True):
    RIGHT = "devices"

    sensors: Annotated[
        list[dict[str, Cell | dict[str, Cell]]], msgspec.Meta(min_length=1, max_length=ROWS_MAX)
    ]

    def act(self) -> Rows:
        """Only a row's shape is judged here. The clerk answers for its values."""
        return Rows(tuple(_row(number, given) for number, given in enumerate(self.sensors, 1)))


def _row(number: int, given: dict[str, Cell | dict[str, Cell]]) -> RowChange:
    labels = given.get("labels") or {}
    cells = {name: value for name, value in given.items() if not isinstance(value, dict) and name != "labels"}
    if unknown := given.keys() - {*ROW_COLUMNS, ACTION, "labels"}:
        raise InputError(
            f"row {number} has {min(unknown)!r}; a row takes {ACTION}, labels, {', '.join(ROW_COLUMNS)}"
        )
    if not isinstance(labels, dict) or cells.keys() != given.keys() - {"labels"}:
        raise InputError(f"in row {number}, `labels` is an object, and each other value is text or a number")
    if cells.get("sensor_id") is None:
        raise InputError(f"row {number} has no sensor_id")
    action = cells.pop(ACTION, None)
    return RowChange(_texts(cells), str(action or ""), _texts(labels))


def _texts(cells: dict[str, Cell]) -> dict[str, str]:
    return {name: CLEAR if value is None else str(value).strip() for name, value in cells.items()}


class Mute(Request, frozen=True):
    RIGHT = "mute"

    sensor_id: Id | None = None
    gateway_id: Id | None = None
    hours: float | None = None
    until: Time | None = None
    action: Literal["add", "remove"] = "add"

    def act(self, now_s: float) -> Muting:
        if not (name := self.sensor_id or self.gateway_id) or (self.sensor_id and self.gateway_id):
            raise InputError("give exactly one of `sensor_id` and `gateway_id`")
        target: Literal["sensor", "gateway"] = "sensor" if self.sensor_id else "gateway"
        if self.action == "remove":
            return Muting(target, name, None)
        if (self.hours is None) == (self.until is None):
            raise InputError("a mute needs an end: give one of `hours` and `until`")
        end_s = time_s(str(self.until), "until") if self.hours is None else now_s + HOUR_S * self.hours
        check_mute(self.reason, end_s - now_s)
        return Muting(target, name, end_s)


class Acknowledge(Request, frozen=True):
    RIGHT = "acknowledge"

    alert_id: Id


class HourValue(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    time: Time
    """The hour's start."""
    value: float


class Amend(Request, frozen=True, rename={"start": "from", "end": "to"}):
    RIGHT = "amend"

    action: Literal["void", "rescale", "replace", "undo"]
    sensor_id: Id | None = None
    kind: str | None = None
    start: Time | None = None
    end: Time | None = None
    gain: float | None = None
    offset: float | None = None
    values: list[HourValue] | None = None
    key: str | None = None

    def act(self, now_s: float) -> Amendment | Undo:
        self._check_fields()
        if self.action == "undo":
            return Undo(self.key or "")
        values = sorted((_hour_s(each.time, "time"), each.value) for each in self.values or ())
        if len(dict(values)) < len(values):
            raise InputError("`values` has an hour twice")
        if values:
            start_s, end_s = values[0][0], values[-1][0] + HOUR_S
        else:
            start_s, end_s = _hour_s(self.start, "from"), _hour_s(self.end, "to")
        if not start_s < end_s < now_s + HOUR_S:
            raise InputError(
                "an amendment is for one or more hours that have begun; to go on, mute the sensor"
            )
        gain, offset = 1.0 if self.gain is None else self.gain, self.offset or 0.0
        if not (gain > 0 and all(map(math.isfinite, [gain, offset, *(value for _, value in values)]))):
            raise InputError("a gain must be above zero, and every number finite")
        sensor = self.sensor_id or ""
        return Amendment(self.action, sensor, self.kind, start_s, end_s, gain, offset, tuple(values))

    def _check_fields(self) -> None:
        needed, optional = _FIELDS[self.action]
        stated = msgspec.to_builtins(self).items()
        given = {name for name, value in stated if value not in (None, [], "")} - {"type", "action", "reason"}
        if lacking := needed - given:
            raise InputError(f"{self.action} needs `{min(lacking)}`")
        if extra := given - needed - optional:
            raise InputError(f"{self.action} takes no `{min(extra)}`")
        if self.action == "rescale" and not given & optional:
            raise InputError("rescale needs `gain` or `offset`")


_FIELDS: dict[str, tuple[set[str], set[str]]] = {
    "void": ({"sensor_id", "from", "to"}, {"kind"}),
    "rescale": ({"sensor_id", "kind", "from", "to"}, {"gain", "offset"}),
    "replace": ({"sensor_id", "kind", "values"}, set()),
    "undo": ({"key"}, set()),
}
"""What each action of an amendment needs, and what else it may have."""


def _hour_s(given: Time | None, name: str) -> int:
    if (found_s := time_s(str(given), name)) % HOUR_S:
        raise InputError(f"`{name}` must be a whole hour of UTC, unlike {given}")
    return int(found_s)
