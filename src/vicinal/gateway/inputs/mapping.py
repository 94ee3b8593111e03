"""Reads one device's JSON message by a mapping of its fields, with presets for LoRaWAN network servers."""

import re
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any

from vicinal.core.errors import InputError
from vicinal.core.iso_time import parse_iso
from vicinal.core.kinds import KIND_NAME, Kinds, KindSpec
from vicinal.core.timing import TIME_S_MAX
from vicinal.gateway.inputs.frames import Frames
from vicinal.gateway.inputs.readings import Message, Parsed, Reading, Sensors, is_number
from vicinal.gateway.inputs.settings import Field, PayloadSettings

_TOPIC_LEVEL = re.compile(r"topic\[(-?\d+)\]")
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
    """Where it is given, a message without it is the network's own business, and not an uplink."""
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
        frame=("data", "fCnt", "devAddr"),
    ),
    "tts": _Paths(
        ("end_device_ids.device_id", "end_device_ids.dev_eui"),
        "uplink_message.received_at",
        "uplink_message.decoded_payload",
        port="uplink_message.f_port",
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
    def __init__(self, settings: PayloadSettings, kind_table: Kinds, frames: Frames) -> None:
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
        self._frames = frames
        self._all_fields = self._fields_for({each.name: each for each in kind_table})

    def __call__(self, message: Message, sensors: Sensors) -> Parsed:
        """Parses a message. Raises `InputError` if it is wrong as a whole."""
        document, parsed = message.json(), Parsed()
        for each in document if isinstance(document, list) else [document]:
            try:
                self._add_device(parsed, each, message, sensors)
            except InputError as error:
                parsed.problems.append(str(error))
        return parsed

    def _add_device(self, parsed: Parsed, document: Any, message: Message, sensors: Sensors) -> None:
        paths = self._paths
        names = [
            str(name) for path in paths.ids if (name := _id_at(document, path, message.topic)) is not None
        ]
        if not names:
            raise InputError(f"the message has no {paths.ids[0]!r} to name its device")
        if paths.port and not _at(document, paths.port):
            return
        if (
            device := next(filter(None, (sensors.device(each, paths.lower_case) for each in names)), None)
        ) is None:
            parsed.unknown.append(names[0])
            return
        if _at(document, "simulated") is True:
            raise InputError(f"{device!r} sent a simulated message")
        if not isinstance(values := _at(document, paths.values), dict):
            raise InputError(f"{device!r} sent no {paths.values!r}: its decoder is missing, or failed")
        stamp = _at(document, paths.time)
        if paths.frame and _at(document, paths.frame[0]) is not None and (time_s := _time_s(stamp)):
            frame = device, *(_at(document, path) for path in paths.frame)
            stamp = self._frames.first_time_s(frame, time_s, message.received_s)
        self._add_values(parsed, device, values, stamp, message, sensors)

    def _add_values(
        self,
        parsed: Parsed,
        device: str,
        values: dict[str, Any],
        stamp: Any,
        message: Message,
        sensors: Sensors,
    ) -> None:
        paths, history = self._paths, _at(values, self._paths.history) if self._paths.history else None
        entries = [(values, stamp, paths.time, self._needs_time)]
        if isinstance(history, list):
            entries += [(each, _at(each, paths.history_time), paths.history_time, True) for each in history]
        found, listed = False, dict[str, KindSpec]()
        for entry, stamp, time_path, needs_time in entries:
            dated = needs_time or stamp is not None
            time_s = _time_s(stamp) if dated else message.received_s
            listed |= (kinds := sensors.kinds_at(device, time_s or message.received_s))
            parsed.unlisted_kind |= any(
                field.kind not in kinds and _at(entry, path) is not None
                for path, field in self._all_fields.items()
            )
            parsed.other_field |= self._has_other_field(entry, kinds, time_path)
            for path, field in self._fields_for(kinds).items():
                if field.kind not in kinds or (value := _at(entry, path)) is None:
                    continue
                found = True
                if (number := _number(value)) is None:
                    parsed.problems.append(
                        f"{device!r} sent {path!r} as {value!r:.40}, which is not a number"
                    )
                elif time_s is None:
                    parsed.problems.append(
                        f"{device!r} sent {time_path!r} as {stamp!r:.40}, "
                        "and not a time since 1970, as Unix time or ISO 8601 with a zone"
                    )
                elif message.replayed and not dated:
                    parsed.undated += 1
                else:
                    parsed.by_arrival |= not dated
                    parsed.readings.append(
                        Reading(device, field.kind, time_s, number * field.scale + field.offset)
                    )
        if not listed:
            parsed.unknown.append(device)
        elif not found and not values.keys() & self._fields_for(listed).keys():
            raise InputError(
                f"{device!r} sent none of its kinds ({', '.join(listed)}), only {list(values)!r:.80}"
            )

    def _has_other_field(self, entry: Any, kinds: dict[str, KindSpec], time_path: str) -> bool:
        """Without `fields` in the settings, a field is read as the kind of its name."""
        if self._fields or not isinstance(entry, dict):
            return False
        others = entry.keys() - kinds.keys() - self._all_fields.keys() - {time_path, *self._paths.ids}
        return any(KIND_NAME.fullmatch(name) and _number(entry[name]) is not None for name in others)

    def _fields_for(self, kinds: dict[str, KindSpec]) -> dict[str, Field]:
        return self._fields or {
            path: Field(kind) for path, kind in (_ALIASES | {k: k for k in kinds}).items()
        }


def _at(document: Any, path: str) -> Any:
    """The value at a dotted path, or None. A key may itself hold a dot, and a number picks from an array."""
    if not path:
        return document
    if isinstance(document, dict) and path in document:
        return document[path]
    key, _, rest = path.partition(".")
    if isinstance(document, list) and key.isdecimal() and int(key) < len(document):
        return _at(document[int(key)], rest)
    return _at(document[key], rest) if isinstance(document, dict) and key in document else None


def _id_at(document: Any, path: str, topic: str) -> str | int | None:
    if level := _TOPIC_LEVEL.fullmatch(path):
        with suppress(IndexError):
            return topic.split("/")[int(level[1])]
    name = _at(document, path)
    return name if isinstance(name, str | int) else None


def _number(value: Any) -> float | None:
    """Many devices send their numbers as text."""
    with suppress(ValueError):
        value = float(value) if isinstance(value, str) else value
    return float(value) if is_number(value) else None


def _time_s(stamp: Any) -> float | None:
    """Parses Unix seconds or milliseconds, whose ranges do not overlap, or ISO 8601 with a zone."""
    if (number := _number(stamp)) is not None and 0 < number < 1000 * TIME_S_MAX:
        return number if number < TIME_S_MAX else number / 1000
    with suppress(ValueError, TypeError, OverflowError):
        if (moment := parse_iso(stamp)).tzinfo and 0 < moment.timestamp() < TIME_S_MAX:
            return moment.timestamp()
    return None
