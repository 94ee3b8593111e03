"""Reads one device's JSON message by a mapping of its fields, with presets for LoRaWAN network servers."""

import re
from collections import deque
from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import islice
from typing import Any

from vicinal.core.errors import InputError
from vicinal.core.iso_time import parse_iso
from vicinal.core.kinds import KIND_NAME, Kinds, KindSpec
from vicinal.core.timing import TIME_S_MAX
from vicinal.core.units import SAME, Conversion, conversion_of
from vicinal.gateway.inputs.frames import Doubt, Frame, Frames
from vicinal.gateway.inputs.missing_kinds import NAMES_MAX, Contents
from vicinal.gateway.inputs.readings import Message, Parsed, Reading, Sensors, number_in
from vicinal.gateway.inputs.settings import Field, PayloadSettings

PATH_CHARACTERS_MAX = 200
_TOPIC_LEVEL = re.compile(r"topic\[(-?\d+)\]")
_MISSING: Any = object()
_ALIASES = {"pm2_5": "pm25", "pm2.5": "pm25", "o3": "ozone"}


@dataclass(frozen=True)
class _Paths:
    ids: tuple[str, ...] = ("id",)
    """The first that is on the gateway's list names the device."""
    time: str = "time"
    values: str = ""
    history: str = "history"
    history_time: str = "timestamp"
    port: str = ""
    events: tuple[str, ...] = ()
    """With no port, bytes or values, any of these marks a message as the network's own business."""
    lower_case: bool = False
    """Whether the network writes every id so, however the sensor list has it."""
    frame: tuple[str, ...] = ()
    """The bytes, the counter and the session, by which a frame that returns under a new stamp is known."""


_PRESETS = {
    "json": _Paths(),
    "chirpstack": _Paths(
        ("deviceInfo.devEui", "deviceInfo.deviceName"),
        "time",
        "object",
        port="fPort",
        events=(
            "fPort",
            "fCnt",
            "devAddr",
            "margin",
            "batteryLevel",
            "externalPowerSource",
            "queueItemId",
            "acknowledged",
            "downlinkId",
            "level",
            "location",
            "integrationName",
        ),
        frame=("data", "fCnt", "devAddr"),
    ),
    "tts": _Paths(
        ("end_device_ids.device_id", "end_device_ids.dev_eui"),
        "uplink_message.received_at",
        "uplink_message.decoded_payload",
        port="uplink_message.f_port",
        events=(
            "uplink_message.f_cnt",
            "uplink_message.rx_metadata",
            "uplink_message.session_key_id",
            "uplink_normalized",
            "join_accept",
            "downlink_ack",
            "downlink_nack",
            "downlink_sent",
            "downlink_failed",
            "downlink_queued",
            "downlink_queue_invalidated",
            "location_solved",
            "service_data",
        ),
        lower_case=True,
        frame=(
            "uplink_message.frm_payload",
            "uplink_message.f_cnt",
            "uplink_message.session_key_id",
            "end_device_ids.dev_addr",
        ),
    ),
}


class MappedParser:
    def __init__(
        self, settings: PayloadSettings, kind_table: Kinds, frames: Frames, period_s: float = 1.0
    ) -> None:
        names = "time", "values", "history", "history_time"
        given: dict[str, Any] = {
            name: path for name in names if (path := getattr(settings, name)) is not None
        }
        if settings.id:
            given["ids"] = (settings.id,)
        self._paths = replace(_PRESETS[settings.format], **given)
        self._needs_time = settings.format != "json" or bool(settings.time)
        self._fields = {
            path: Field(each) if isinstance(each, str) else each
            for path, each in (settings.fields or {}).items()
        }
        for each in self._fields.values():
            kind_table.named(each.kind)
        self._frames, self._period_s = frames if settings.deduplicate else None, period_s
        self._all_fields = self._fields_for({each.name: each for each in kind_table if not each.derived})

    def __call__(self, message: Message, sensors: Sensors) -> Parsed:
        """Parses a message. Raises `InputError` if it is wrong as a whole."""
        document, parsed = message.json(), Parsed()
        for each in document if isinstance(document, list) else [document]:
            try:
                self._add_device(parsed, each, message, sensors)
            except InputError as error:
                parsed.lose(str(error))
        return parsed

    def _add_device(self, parsed: Parsed, document: Any, message: Message, sensors: Sensors) -> None:
        paths = self._paths
        names = [
            str(name) for path in paths.ids if (name := _id_at(document, path, message.topic)) is not None
        ]
        if not names:
            parsed.cannot_read(f"the message has no {paths.ids[0]!r} to name its device")
            return
        if self._is_network_event(document):
            return
        if (
            device := next(filter(None, (sensors.device(each, paths.lower_case) for each in names)), None)
        ) is None:
            parsed.unknown.append(names[0])
            return
        if _at(document, "simulated") is True:
            parsed.problems.append(f"{device!r} sent a simulated message")
            return
        if not isinstance(values := _at(document, paths.values), dict):
            raise InputError(
                f"{device!r} sent no {paths.values!r}: its decoder is missing or failed, "
                "or the network's filter drops it"
            )
        before = len(parsed.readings), len(parsed.problems), len(parsed.unknown), len(parsed.undated)
        stamp = self._stamp(parsed, device, document, message)
        kinds = self._add_entries(parsed, device, "", [(values, stamp)], message, sensors)
        if isinstance(history := _at(values, paths.history) if paths.history else None, list) and history:
            entries = [(each, _at(each, paths.history_time)) for each in history]
            kinds |= self._add_entries(parsed, device, paths.history, entries, message, sensors)
        self._check_arrays(parsed, device, values, kinds)
        if not kinds:
            parsed.unknown += [device] * (device not in parsed.unknown)
        elif before == (len(parsed.readings), len(parsed.problems), len(parsed.unknown), len(parsed.undated)):
            parsed.problems.append(
                f"{device!r} sent a number for none of its kinds ({', '.join(kinds)}), "
                f"only {list(values)!r:.80}"
            )

    def _is_network_event(self, document: Any) -> bool:
        """A join, a status or an uplink on port 0. A missing port does not say so, as filters drop it too."""
        paths = self._paths
        if not paths.port or (port := _at(document, paths.port)) or _at(document, paths.values):
            return False
        if port is None and _at(document, paths.frame[0]):
            return False
        return any(_at(document, path) is not None for path in paths.events)

    def _stamp(self, parsed: Parsed, device: str, document: Any, message: Message) -> Any:
        stamp = _at(document, self._paths.time)
        if not (self._frames and self._paths.frame and (time_s := _time_s(stamp))):
            return stamp
        data, counter, *session = (_at(document, path) for path in self._paths.frame)
        if data is None:
            return stamp
        frame = Frame((device, *session), counter, data)
        first_s, doubt = self._frames.date(frame, time_s, message.received_s, self._period_s / 2)
        if doubt is not Doubt.NONE:
            (parsed.lose if doubt is Doubt.AGAIN else parsed.problems.append)(
                f"{device!r} sent the frame of {abs(time_s - first_s):,.0f} s before, which counts once; "
                "if its counter restarts, set `deduplicate = false` in inputs.toml"
            )
        return first_s

    def _add_entries(
        self,
        parsed: Parsed,
        device: str,
        part: str,
        entries: list[tuple[Any, Any]],
        message: Message,
        sensors: Sensors,
    ) -> dict[str, KindSpec]:
        """Adds the present values or, with the path of a `part`, the stored ones. Returns their kinds."""
        paths, listed, found, unread = self._paths, dict[str, KindSpec](), set[str](), dict[str, None]()
        time_path = paths.history_time if part else paths.time
        has_units = b"nit" in message.payload
        for entry, stamp in entries:
            dated = bool(part) or self._needs_time or stamp is not None
            time_s = _time_s(stamp) if dated else message.received_s
            listed |= (kinds := sensors.kinds_at(device, time_s or message.received_s))
            self._note_unlisted(parsed, device, entry, kinds, time_s or message.received_s, sensors)
            parsed.other_field |= self._has_other_field(entry, kinds, time_path)
            fields = self._fields_for(kinds)
            if len(unread) < NAMES_MAX:
                known = {*fields, *self._all_fields, time_path, paths.history, *paths.ids}
                unread |= dict.fromkeys(_other_numbers(entry, known))
            for path, field in fields.items():
                if field.kind not in kinds or (value := _at(entry, path, _MISSING)) is _MISSING:
                    continue
                found.add(field.kind)
                if value is None:
                    continue
                if (number := number_in(value)) is None:
                    parsed.lose(f"{device!r} sent {path!r} as {value!r:.40}, which is not a number")
                elif time_s is None:
                    parsed.lose(
                        f"{device!r} sent {time_path!r} as {stamp!r:.40}, "
                        "and not a time since 1970, as Unix time or ISO 8601 with a zone"
                    )
                else:
                    scale, offset = _conversion(entry, path, field, has_units)
                    parsed.add(Reading(device, field.kind, time_s, number * scale + offset), message, dated)
        parsed.contents.append(Contents(device, part, frozenset(listed), frozenset(found), tuple(unread)))
        return listed

    def _note_unlisted(
        self, parsed: Parsed, device: str, entry: Any, kinds: Collection[str], time_s: float, sensors: Sensors
    ) -> None:
        for path, field in self._all_fields.items():
            if field.kind not in kinds and _at(entry, path) is not None:
                if (name := f"{device}/{field.kind}") not in parsed.unlisted_kinds:
                    parsed.unlisted_kinds.append(name)
                name = name if kinds else device
                if (
                    not kinds or sensors.gains_later(device, field.kind, time_s)
                ) and name not in parsed.unknown:
                    parsed.unknown.append(name)

    def _check_arrays(self, parsed: Parsed, device: str, values: Any, kinds: dict[str, KindSpec]) -> None:
        """Stored readings may come under another name than `history` gives."""
        for key, array in values.items():
            first = array[0] if isinstance(array, list) and array and key != self._paths.history else None
            if isinstance(first, dict) and first.keys() & {self._paths.history_time, "time", "ts"}:
                fields = self._fields_for(kinds).items()
                if any(field.kind in kinds and _at(first, path) is not None for path, field in fields):
                    parsed.lose(
                        f"{device!r} sent readings in {key!r:.40}; name it as `history` in inputs.toml"
                    )

    def _has_other_field(self, entry: Any, kinds: dict[str, KindSpec], time_path: str) -> bool:
        """Without `fields` in the settings, a field is read as the kind of its name."""
        if self._fields or not isinstance(entry, dict):
            return False
        others = entry.keys() - kinds.keys() - self._all_fields.keys() - {time_path, *self._paths.ids}
        return any(KIND_NAME.fullmatch(name) and number_in(entry[name]) is not None for name in others)

    def _fields_for(self, kinds: dict[str, KindSpec]) -> dict[str, Field]:
        return self._fields or {
            path: Field(kind) for path, kind in (_ALIASES | {k: k for k in kinds}).items()
        }


def _at(document: Any, path: str, default: Any = None) -> Any:
    """The value at a dotted path. Any key may itself hold dots, and a number picks from an array."""
    if not path:
        return document
    keys = path.split(".")
    for count in range(len(keys), 0, -1):
        key = ".".join(keys[:count])
        if isinstance(document, dict) and key in document:
            inner = document[key]
        elif isinstance(document, list) and key.isdecimal() and int(key) < len(document):
            inner = document[int(key)]
        else:
            continue
        if (value := _at(inner, ".".join(keys[count:]), _MISSING)) is not _MISSING:
            return value
    return default


def _conversion(entry: Any, path: str, field: Field, has_units: bool) -> Conversion:
    """The settings' conversion, or else that of a unit which the message gives beside the value."""
    given = Conversion(field.scale, field.offset)
    if given != SAME or not has_units:
        return given
    parent = path[: path.rfind(".") + 1]
    places = f"{path}_unit", f"{path}Unit", f"units.{path}", f"{parent}unit", f"{parent}units", "unit"
    units = (unit for place in places if isinstance(unit := _at(entry, place), str))
    return next(filter(None, (conversion_of(field.kind, unit) for unit in units)), SAME)


def _other_numbers(document: Any, known: Collection[str]) -> list[str]:
    """The paths of its numbers, apart from those at or under a known path. It looks at the first few."""
    found, waiting = [], deque([("", document)])
    for _ in range(NAMES_MAX):
        if not waiting:
            break
        path, value = waiting.popleft()
        if isinstance(value, dict | list):
            pairs = islice(value.items() if isinstance(value, dict) else enumerate(value), NAMES_MAX)
            inner = ((f"{path}.{key}".removeprefix(".")[:PATH_CHARACTERS_MAX], each) for key, each in pairs)
            waiting.extend(pair for pair in inner if pair[0] not in known)
        elif number_in(value) is not None:
            found.append(path)
    return found


def _id_at(document: Any, path: str, topic: str) -> str | int | None:
    if level := _TOPIC_LEVEL.fullmatch(path):
        with suppress(IndexError):
            return topic.split("/")[int(level[1])]
    name = _at(document, path)
    return name if isinstance(name, str | int) else None


def _time_s(stamp: Any) -> float | None:
    """Parses Unix seconds or milliseconds, whose ranges do not overlap, or ISO 8601 with a zone."""
    if (number := number_in(stamp)) is not None and 0 < number < 1000 * TIME_S_MAX:
        return number if number < TIME_S_MAX else number / 1000
    with suppress(ValueError, TypeError, OverflowError):
        if (moment := parse_iso(stamp)).tzinfo and 0 < moment.timestamp() < TIME_S_MAX:
            return moment.timestamp()
    return None
