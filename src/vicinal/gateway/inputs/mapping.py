"""Reads one device's JSON message by a mapping of its fields, with presets for LoRaWAN network servers."""

import re
from collections.abc import Collection, Iterator
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import islice
from typing import Any, NamedTuple

from vicinal.core.errors import InputError
from vicinal.core.kinds import KIND_NAME, Kinds, KindSpec
from vicinal.core.units import SAME, Conversion
from vicinal.gateway.inputs import unread
from vicinal.gateway.inputs.documents import (
    KEY_CHARACTERS_MAX,
    Keys,
    Leaves,
    find,
    leaves_of,
    names_in,
    path_of,
    time_in,
    value_at,
)
from vicinal.gateway.inputs.frames import Doubt, Frame, Frames
from vicinal.gateway.inputs.missing_kinds import NAMES_MAX, Contents
from vicinal.gateway.inputs.readings import Message, Parsed, Reading, Sensors, number_in
from vicinal.gateway.inputs.settings import Field, PayloadSettings
from vicinal.gateway.inputs.stated_units import StatedUnits

ARRIVAL_SLACK_S, NETWORK_SLACK_S = 3.0, 60.0
"""Another time in a message casts no doubt on its arrival, or on its network's time, if it is this close."""
_TOPIC_LEVEL = re.compile(r"topic\[(-?\d+)\]")
_OR_IGNORE = "in inputs.toml, or list it under `ignore`"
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


class _Entry(NamedTuple):
    """The values that a message gives for one time."""

    keys: Keys
    values: Any
    leaves: Leaves
    """Those of the present values include the rest of the message."""
    units: StatedUnits
    stamp: Any
    other_time: str = ""
    """The path of a time that may be theirs, and by which they cannot be dated."""


class _Value(NamedTuple):
    keys: Keys
    given: Any
    field: Field
    kind: KindSpec


class MappedParser:
    def __init__(
        self,
        settings: PayloadSettings,
        kind_table: Kinds,
        frames: Frames,
        period_s: float = 1.0,
        counters: unread.Counters | None = None,
    ) -> None:
        names = "time", "values", "history", "history_time"
        given: dict[str, Any] = {
            name: path for name in names if (path := getattr(settings, name)) is not None
        }
        if settings.id:
            given["ids"] = (settings.id,)
        self._paths = replace(_PRESETS[settings.format], **given)
        self._needs_time = settings.format != "json" or bool(settings.time)
        self._names_time, starts = bool(settings.time), ("", f"{self._paths.values}.")
        self._ignored = tuple(f"{start}{path}." for path in settings.ignore for start in starts)
        self._counters = counters or unread.Counters({})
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
        if value_at(document, "simulated") is True:
            parsed.problems.append(f"{device!r} sent a simulated message")
            return
        if not isinstance(values := value_at(document, paths.values), dict):
            raise InputError(
                f"{device!r} sent no {paths.values!r}: its decoder is missing or failed, "
                "or the network's filter drops it"
            )
        before = len(parsed.readings), len(parsed.problems), len(parsed.unknown), len(parsed.undated)
        present, stored = self._entries(parsed, device, document, message)
        kinds = self._add_entries(parsed, device, "", [present], message, sensors)
        if stored:
            kinds |= self._add_entries(parsed, device, paths.history, stored, message, sensors)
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
        if not paths.port or (port := value_at(document, paths.port)) or value_at(document, paths.values):
            return False
        if port is None and value_at(document, paths.frame[0]):
            return False
        return any(value_at(document, path) is not None for path in paths.events)

    def _stamp(self, parsed: Parsed, device: str, document: Any, message: Message) -> Any:
        stamp = value_at(document, self._paths.time)
        if not (self._frames and self._paths.frame and (time_s := time_in(stamp))):
            return stamp
        data, counter, *session = (value_at(document, path) for path in self._paths.frame)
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

    def _entries(
        self, parsed: Parsed, device: str, document: Any, message: Message
    ) -> tuple[_Entry, list[_Entry]]:
        """The present values, and the stored ones."""
        paths = self._paths
        start, values = find(document, paths.values) or ((), {})
        inner, history = (paths.history and find(values, paths.history)) or ((), None)
        ids = [found[0] for path in paths.ids if (found := find(document, path))]
        # The rest of a network's message is about its radios.
        scope = (values, start) if paths.port else (document, ())
        leaves = self._heeded(leaves_of(*scope, without=[(*start, *inner), *ids] if inner else ids))
        units = StatedUnits(leaves, device)
        present = _Entry(start, values, leaves, units, self._stamp(parsed, device, document, message))
        places: Leaves = {(*start, *inner): history} if isinstance(history, dict) else {}
        if isinstance(history, list):
            places = {(*start, *inner, at): each for at, each in enumerate(history)}
        stored = []
        for keys, each in places.items():
            own = self._heeded(leaves_of(each, keys))
            stamp = value_at(each, paths.history_time)
            stored.append(_Entry(keys, each, own, StatedUnits(own, device, units), stamp))
        return self._by_other_times(device, present, message.received_s), stored

    def _heeded(self, leaves: Leaves) -> Leaves:
        if not self._ignored:
            return leaves
        paths = {keys: ".".join(names_in(keys)) + "." for keys in leaves}
        return {keys: leaves[keys] for keys, path in paths.items() if not path.startswith(self._ignored)}

    def _by_other_times(self, device: str, entry: _Entry, came_s: float) -> _Entry:
        """Unless the settings say where the time is, one in another place is either used or a doubt."""
        if self._names_time:
            return entry
        if entry.stamp is not None and not self._paths.port:
            return self._by_own_times(entry, came_s)
        times = unread.times_in(self._counters.without(device, entry.leaves), came_s)
        times = {keys: each for keys, each in times.items() if not self._dates_other_values(entry, keys)}
        times_s = {keys: unread.recent_time(each, came_s) for keys, each in times.items()}
        stamps_s = {times_s[k] for k in times if k[:-1] in ((), entry.keys) and unread.is_stamp_name(k[-1])}
        if self._paths.port:
            due_s, slack_s = time_in(entry.stamp), max(self._period_s, NETWORK_SLACK_S)
        elif len(stamps_s) == 1 and None not in stamps_s:
            return self._by_own_times(entry._replace(stamp=stamps_s.pop()), came_s)
        else:
            due_s, slack_s = came_s, ARRIVAL_SLACK_S
        others = (
            keys for keys, each in times.items() if not unread.agrees(keys[-1], each, due_s or 0, slack_s)
        )
        return entry._replace(other_time=path_of(next(others, ())))

    def _by_own_times(self, entry: _Entry, came_s: float) -> _Entry:
        """The stamp may be that of the sending, if a value has an earlier time of its own."""
        fields = filter(None, (find(entry.values, path) for path in self._fields))
        objects = {entry.keys, *((*entry.keys, *keys[:-1]) for keys, _ in fields)} - {()}
        near = {k: each for k, each in entry.leaves.items() if unread.says_measured(k[-1], k[:-1] in objects)}
        sent_s = (time_in(entry.stamp) or 0) - max(self._period_s, NETWORK_SLACK_S)
        for keys, each in unread.times_in(near, came_s).items():
            if unread.latest_time(each) < sent_s and not self._dates_other_values(entry, keys):
                return entry._replace(other_time=path_of(keys))
        return entry

    def _dates_other_values(self, entry: _Entry, keys: Keys) -> bool:
        """Whether this time is in an array, or beside a kind's field, apart from the present values."""
        if keys[: len(entry.keys)] != entry.keys or not (inner := keys[len(entry.keys) : -1]):
            return False
        if any(path.startswith(f"{path_of(inner)}.") for path in self._all_fields):
            return False
        beside = value_at(entry.values, path_of(inner))
        in_array = isinstance(beside, list) or len(names_in(inner)) < len(inner)
        return in_array or any(find(beside, path) for path in self._all_fields)

    def _add_entries(
        self,
        parsed: Parsed,
        device: str,
        part: str,
        entries: list[_Entry],
        message: Message,
        sensors: Sensors,
    ) -> dict[str, KindSpec]:
        """Adds the present values or, with the path of a `part`, the stored ones. Returns their kinds."""
        paths, listed, found, others = self._paths, dict[str, KindSpec](), set[str](), dict[str, None]()
        time_path = paths.history_time if part else paths.time
        for entry in entries:
            dated = bool(part) or self._needs_time or entry.stamp is not None
            time_s = time_in(entry.stamp) if dated else message.received_s
            listed |= (kinds := sensors.kinds_at(device, time_s or message.received_s))
            self._note_unlisted(parsed, device, entry.values, kinds, time_s or message.received_s, sensors)
            parsed.other_field |= self._has_other_field(entry.values, kinds, time_path)
            fields = self._fields_for(kinds)
            if len(others) < NAMES_MAX:
                known = {*fields, *self._all_fields, time_path, *paths.ids}
                others |= dict.fromkeys(islice(_other_numbers(entry, known), NAMES_MAX))
            fields = {path: field for path, field in fields.items() if field.kind in kinds}
            values = [
                _Value((*entry.keys, *at[0]), at[1], field, kinds[field.kind])
                for path, field in fields.items()
                if (at := find(entry.values, path))
            ]
            found.update(each.kind.name for each in values)
            _name_unread(parsed, device, entry, fields, values, message.received_s)
            for kind, number in _converted(parsed, device, entry, values):
                if time_s is None:
                    parsed.lose(
                        f"{device!r} sent {time_path!r} as {entry.stamp!r:.40}, "
                        "and not a time since 1970, as Unix time or ISO 8601 with a zone"
                    )
                elif entry.other_time:
                    parsed.lose(
                        f"{device!r} sent a time under {entry.other_time!r:.60}; if it is Unix time or "
                        f"ISO 8601 with a zone, name it as `time` {_OR_IGNORE}"
                    )
                    reading = Reading(device, kind, message.received_s, number)
                    parsed.add(reading, message._replace(replayed=True), dated=False)
                else:
                    parsed.add(Reading(device, kind, time_s, number), message, dated)
        parsed.contents.append(Contents(device, part, frozenset(listed), frozenset(found), tuple(others)))
        return listed

    def _note_unlisted(
        self, parsed: Parsed, device: str, entry: Any, kinds: Collection[str], time_s: float, sensors: Sensors
    ) -> None:
        for path, field in self._all_fields.items():
            if field.kind not in kinds and value_at(entry, path) is not None:
                if (name := f"{device}/{field.kind}") not in parsed.unlisted_kinds:
                    parsed.unlisted_kinds.append(name)
                name = name if kinds else device
                if (
                    not kinds or sensors.gains_later(device, field.kind, time_s)
                ) and name not in parsed.unknown:
                    parsed.unknown.append(name)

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


def _converted(
    parsed: Parsed, device: str, entry: _Entry, values: list[_Value]
) -> Iterator[tuple[str, float]]:
    """Each value in its kind's unit, by the settings' conversion or else by what the message states."""
    for keys, given, field, kind in values:
        if (number := number_in(given)) is None:
            if given is not None:
                path = path_of(keys[len(entry.keys) :])
                parsed.lose(f"{device!r} sent {path!r} as {given!r:.40}, which is not a number")
            continue
        try:
            if (conversion := Conversion(field.scale, field.offset)) == SAME and keys:
                conversion = entry.units.conversion(keys, kind, [each.kind for each in values])
        except InputError as error:
            parsed.lose(f"{device!r} sent {path_of(keys)!r:.60}, but {error}; see `ignore` in inputs.toml")
        else:
            yield kind.name, number * conversion.scale + conversion.offset


def _name_unread(
    parsed: Parsed, device: str, entry: _Entry, fields: Collection[str], read: list[_Value], now_s: float
) -> None:
    """Readings may come under another name than `history` gives, or in another layout."""
    taken = {each.keys for each in read}
    # The other places of an array that is read by place hold other quantities.
    arrays = {
        keys[:at] for keys in taken for at in range(len(entry.keys), len(keys)) if isinstance(keys[at], int)
    }
    rest = {
        keys: value
        for keys, value in entry.leaves.items()
        if keys not in taken and not any(keys[: len(each)] == each for each in arrays)
    }
    found = dict(unread.readings_in(rest, len(entry.keys), fields, now_s))
    if not (read or isinstance(entry.values, dict)):
        found = {keys: True for keys, value in rest.items() if number_in(value) is not None}
    if found and fields:
        keys = max(found, key=found.__getitem__)
        where = ".".join(names_in(keys[:-1])).removeprefix(f"{path_of(entry.keys)}.") or keys[-1]
        (parsed.lose if found[keys] else parsed.problems.append)(
            f"{device!r} sent readings in {where!r:.60} that nothing reads; name it as `history` {_OR_IGNORE}"
        )


def _other_numbers(entry: _Entry, known: Collection[str]) -> Iterator[str]:
    """The paths of its numbers, apart from those at or under a known path."""
    starts, depth = tuple(f"{path}." for path in known), len(entry.keys)
    for keys, value in entry.leaves.items():
        path = path_of(keys[depth:])
        if keys[:depth] == entry.keys and number_in(value) is not None and not f"{path}.".startswith(starts):
            yield path[:KEY_CHARACTERS_MAX]


def _id_at(document: Any, path: str, topic: str) -> str | int | None:
    if level := _TOPIC_LEVEL.fullmatch(path):
        with suppress(IndexError):
            return topic.split("/")[int(level[1])]
    name = value_at(document, path)
    return name if isinstance(name, str | int) else None
