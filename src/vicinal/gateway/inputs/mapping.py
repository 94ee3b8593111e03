"""Reads one device's JSON message by a mapping of its fields, with presets for LoRaWAN network servers."""

import re
from contextlib import suppress
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

from vicinal.core.errors import InputError
from vicinal.core.hints import headings
from vicinal.core.quantities.kinds import Kinds, KindSpec
from vicinal.gateway.inputs import unread
from vicinal.gateway.inputs.dating import NETWORK_SLACK_S, Dater, Dating
from vicinal.gateway.inputs.documents import (
    Keys,
    at_keys,
    by_name,
    find,
    is_within,
    path_of,
    time_in,
    value_at,
)
from vicinal.gateway.inputs.frames import Doubt, Frame, FrameMemory
from vicinal.gateway.inputs.missing_kinds import NAMES_MAX, Contents
from vicinal.gateway.inputs.plans import OR_IGNORE, Plan, Planner, Step, doubt_by, doubt_by_topic, sign_in
from vicinal.gateway.inputs.readings import Message, Parsed, Reading, Sensors, is_number, number_in
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.inputs.shapes import Part, Shape, Shapes

TWIN_GAP_MAX = 1.0
"""Between two fields that give one temperature, each of which may be rounded to a whole degree."""
FAILED_DUST = -1.0
"""AirGradient's mark of a failed sensor. It is also a reading that a reference instrument can give."""
NOTES_MAX = 8
AT_ARRIVAL = "now"
"""The time that a weather station with no clock gives."""
_DUST = "pm25", "pm10"
_UNIT_NEEDED: tuple[str, object] = "unit", "?"
_MISSING_NEEDED: tuple[str, object] = "missing", [-1]
_TOPIC_LEVEL = re.compile(r"topic\[(-?\d+)\]")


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
    about: tuple[str, ...] = ()
    """What the network's users or a decoder have noted of the device, which may be a sign of its units."""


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
        about=("deviceInfo.tags", "deviceInfo.deviceProfileName"),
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
        about=("uplink_message.attributes", "uplink_message.decoded_payload_warnings"),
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
    """All stored readings have the keys of the first, so that they share a shape."""
    values: Any
    shape: Shape
    dating: Dating
    stamp_keys: Keys = ()
    """Those of the time that the settings name."""


class _Sent(NamedTuple):
    """What a message has of one device."""

    device: str
    message: Message
    shapes: list[Shape]
    """Of all its parts."""
    signs: dict[tuple[str, bool], str]
    """By kind, and whether a number is above its range: why those, or the topic, doubt an assumed unit."""


class MappedParser:
    def __init__(
        self,
        settings: PayloadSettings,
        kind_table: Kinds,
        frames: FrameMemory,
        period_s: float = 1.0,
        counters: unread.Counters | None = None,
    ) -> None:
        names = "time", "values", "history", "history_time"
        given: dict[str, Any] = {
            name: path for name in names if (path := getattr(settings, name)) is not None
        }
        if settings.id:
            given["ids"] = (settings.id,)
        paths = self._paths = replace(_PRESETS[settings.format], **given)
        self.shapes = Shapes(
            [f"{start}{path}" for path in settings.ignore for start in ("", f"{paths.values}.")],
            [paths.values, *(settings.fields or ())],
            max(period_s, NETWORK_SLACK_S),
        )
        if settings.history is None and paths.history in settings.ignore:
            self._paths = replace(paths, history="")
        self._names_history_time = settings.history_time is not None
        self._names_time, self._ignores_time = bool(settings.time), paths.time in settings.ignore
        self._planner = Planner(
            settings, kind_table, self.shapes, {paths.time, paths.history_time, *paths.ids}
        )
        self._dater = Dater(settings, period_s, counters or unread.Counters({}))
        self._frames, self._period_s = frames if settings.deduplicate else None, period_s

    def __call__(self, message: Message, sensors: Sensors) -> Parsed:
        """Parses a message. Raises `InputError` if it is wrong as a whole."""
        document, parsed = message.json(), Parsed()
        if is_number(document) and message.topic and not self._paths.values:
            document = {self._field_in(message.topic): document}
        documents, notes = document if isinstance(document, list) else [document], list[Shape]()
        for each in documents if len(documents) > 1 else ():
            if not any(_id_at(each, path, message.topic) for path in self._paths.ids):
                notes.append(self.shapes.part(each, (), "", message.received_s).shape)
        for each in documents:
            try:
                self._add_device(parsed, each, message, sensors, list(dict.fromkeys(notes[:NOTES_MAX])))
            except InputError as error:
                parsed.lose(str(error))
        return parsed

    def _field_in(self, topic: str) -> str:
        """The field of a bare number: the end of its topic, before or after a level such as `state`."""
        levels = topic.split("/")
        ends = [levels, levels[:-1]] if len(levels) > 1 and headings.is_value_name(levels[-1]) else [levels]
        paths = (".".join(each[at:]) for each in ends for at in range(len(each)))
        return next((path for path in paths if path in self._planner.fields), ends[-1][-1])

    def _add_device(
        self, parsed: Parsed, document: Any, message: Message, sensors: Sensors, notes: list[Shape]
    ) -> None:
        """`notes` are those entries of its message that name no device, and so may describe all."""
        paths = self._paths
        ids = [found for path in paths.ids if (found := _id_at(document, path, message.topic))]
        if not ids:
            parsed.cannot_read(f"the message has no {paths.ids[0]!r} to name its device")
            return
        if paths.port and self._is_network_event(document):
            return
        for _, name in ids:
            if device := sensors.device(name, paths.lower_case):
                break
        else:
            parsed.unknown.append(ids[0][1])
            return
        if value_at(document, "simulated") is True:
            parsed.problems.append(f"{device!r} sent a simulated message")
            return
        start, values = find(document, paths.values) or ((), None)
        if start and isinstance(values, list) and (named := by_name(values)):
            at_keys(document, start[:-1])[start[-1]] = values = named
        elif not isinstance(values, dict):
            raise InputError(
                f"{device!r} sent no {paths.values!r}: its decoder is missing or failed, "
                "or the network's filter drops it"
            )
        before = _progress(parsed)
        sent = _Sent(device, message, notes, {})
        present, stored = self._entries(parsed, sent, document, start, tuple([k for k, _ in ids if k]))
        kinds = self._add_entries(parsed, sent, "", [present], sensors)
        if stored:
            kinds |= self._add_entries(parsed, sent, paths.history, stored, sensors)
        if not kinds:
            if device not in parsed.unknown:
                parsed.unknown.append(device)
        elif before == _progress(parsed):
            parsed.problems.append(
                f"{device!r} sent a number for none of its kinds ({', '.join(sorted(kinds))}), "
                f"only {list(values)!r:.80}"
            )

    def _is_network_event(self, document: Any) -> bool:
        """A join, a status or an uplink on port 0. A missing port does not say so, as filters drop it too."""
        paths = self._paths
        if (port := value_at(document, paths.port)) or value_at(document, paths.values):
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
        self, parsed: Parsed, sent: _Sent, document: Any, start: Keys, ids: tuple[Keys, ...]
    ) -> tuple[_Entry, list[_Entry]]:
        """The present values, which are at `start`, and the stored ones."""
        paths, device, came_s = self._paths, sent.device, sent.message.received_s
        values, root = at_keys(document, start), Keys()
        inner, history = (paths.history and find(values, paths.history)) or ((), None)
        if paths.port:  # The rest of a network's message is about its radios.
            root = next((start[:at] for at, key in enumerate(start) if isinstance(key, int)), start)
        without = (*ids, (*start, *inner)) if inner else ids
        part = self.shapes.part(at_keys(document, root), root, device, came_s, without, history)
        sent.shapes.append(part.shape)
        for about in filter(None, (find(document, path) for path in paths.about)):
            sent.shapes.append(self.shapes.part(about[1], about[0], device, came_s).shape)
        present = _Entry(start, values, part.shape, *self._dating(parsed, sent, document, start, part))
        keys, stored = (*start, *inner), []
        if isinstance(history, list):
            keys = (*keys, 0)
        for each in history if isinstance(history, list) else [history] if isinstance(history, dict) else ():
            own = self.shapes.part(each, keys, device, came_s, outer=part.shape)
            at, stamp = find(each, paths.history_time) or ((), None)
            dating = self._dater.by_stamp(device, paths.history_time, stamp, sent.message, is_present=False)
            if len(own.times) > 1 and not self._names_history_time:
                dating = self._dater.by_history(
                    device, own, keys, self._read(own, keys, each), (*keys, *at), dating
                )
            stored.append(_Entry(keys, each, own.shape, dating))
        sent.shapes.extend(dict.fromkeys(each.shape for each in stored))
        return present, stored

    def _read(self, part: Part, start: Keys, values: Any) -> tuple[Keys, ...]:
        """Where the values at `start` have fields."""
        if (read := part.shape.known.get(key := ("read", start))) is None:
            read = part.shape.known[key] = tuple(self._planner.places_in(start, values).values())
        return read

    def _dating(
        self, parsed: Parsed, sent: _Sent, document: Any, start: Keys, part: Part
    ) -> tuple[Dating, Keys]:
        """That of the present values, and the keys of the time that the settings name."""
        paths, device, message = self._paths, sent.device, sent.message
        values = at_keys(document, start)
        if self._names_time or paths.port:
            stamp = self._stamp(parsed, device, document, message)
            if self._names_time and stamp == AT_ARRIVAL:
                return Dating(), ()
            dating = self._dater.by_stamp(device, paths.time, stamp, message, is_present=True)
            if self._names_time:
                return dating, (find(document, paths.time) or ((),))[0]
        read = self._read(part, start, values)
        if paths.port:
            return self._dater.by_network(device, part, start, read, dating), ()
        found = find(document, paths.time)
        # A path under `ignore` may be meant for the time among the values, and not the message's own.
        if not found or found[1] is None or (self._ignores_time and not (start and find(values, paths.time))):
            found = None
        return self._dater.by_guess(device, part, start, read, found, message), ()

    def _add_entries(
        self, parsed: Parsed, sent: _Sent, part: str, entries: list[_Entry], sensors: Sensors
    ) -> frozenset[str]:
        """Adds the present values or, with the path of a `part`, the stored ones. Returns their kinds."""
        device, came_s = sent.device, sent.message.received_s
        listed = found = frozenset[str]()
        others: tuple[str, ...] = ()
        for entry in entries:
            time_s = entry.dating.time_s or came_s
            kinds = sensors.kinds_at(device, time_s)
            plan = self._planner.plan(entry.shape, entry.keys, entry.values, kinds, came_s)
            listed, found = listed | plan.listed, found | plan.found
            if plan.others is not others:
                others = tuple(dict.fromkeys(others + plan.others))[:NAMES_MAX] if others else plan.others
            parsed.other_field |= plan.has_other_field
            if plan.unlisted:
                _note_unlisted(parsed, device, entry, plan, time_s, sensors)
            if plan.unread:
                (parsed.lose if plan.is_unread_stored else parsed.problems.append)(
                    f"{device!r} sent readings in {plan.unread!r:.60} that nothing reads; "
                    f"name it as `history` {OR_IGNORE}"
                )
            for step in plan.steps:
                if (value := self._value(parsed, sent, entry, step)) is not None:
                    self._add_reading(parsed, sent, self._dating_of(sent, entry, plan, step), step, value)
        parsed.contents.append(Contents(device, part, listed, found, others))
        return listed

    def _value(self, parsed: Parsed, sent: _Sent, entry: _Entry, step: Step) -> float | None:
        """In its kind's unit. None if there is none, or it has been named as a problem."""
        device, given = sent.device, at_keys(entry.values, step.keys)
        if (number := number_in(given)) is None:
            if given is not None:
                parsed.lose(f"{device!r} sent {step.path!r} as {given!r:.40}, which is not a number")
            return None
        if step.missing and number in step.missing:
            parsed.missing |= {f"{device}/{step.kind.name}"}
            return None
        if step.fault:
            parsed.lose(f"{device!r} sent {step.path!r:.60}, but {step.fault}; see `ignore` in inputs.toml")
            return None
        doubt, needed = step.doubt, _UNIT_NEEDED
        if step.twins and _twins_agree(entry.values, step, number):
            doubt = ""
        elif step.is_assumed:
            if (key := (step.kind.name, number > step.kind.high)) not in sent.signs:
                sent.signs[key] = _doubt_elsewhere(sent, entry.shape, step.kind, key[1])
            doubt = sent.signs[key]
        if step.kelvin_doubt and not doubt and number > step.kind.high:
            doubt = step.kelvin_doubt
        if number == FAILED_DUST and not doubt and step.missing is None and step.kind.name in _DUST:
            doubt, needed = "its -1 may mark a failure; if it is a reading, give []", _MISSING_NEEDED
        if doubt:
            setting = self._planner.setting(step.path, *needed)
            problem = f"inputs.toml needs {setting}: {device!r} sent {step.path!r:.60}, but {doubt}"
            parsed.doubt(device, step.kind.name, problem)
            parsed.lacks_time |= entry.dating.time_s is None
            return None
        if step.guess and step.guess not in parsed.guesses:
            parsed.guesses += (step.guess,)
        return number * step.conversion.scale + step.conversion.offset

    def _dating_of(self, sent: _Sent, entry: _Entry, plan: Plan, step: Step) -> Dating:
        """If the settings name one value's own time, each other value goes by its own in the same place."""
        if len(step.keys) > 1 and is_within(entry.stamp_keys, entry.keys):
            stamp_keys = entry.stamp_keys[len(entry.keys) :]
            for owner in (each.keys[:-1] for each in plan.steps if len(each.keys) > 1):
                if owner != step.keys[:-1] and is_within(stamp_keys, owner):
                    path = path_of((*step.keys[:-1], *stamp_keys[len(owner) :]))
                    if (stamp := value_at(entry.values, path)) is not None:
                        return self._dater.by_stamp(sent.device, path, stamp, sent.message, is_present=True)
        return entry.dating

    def _add_reading(self, parsed: Parsed, sent: _Sent, dating: Dating, step: Step, value: float) -> None:
        device, message, kind = sent.device, sent.message, step.kind.name
        if dating.doubt:
            parsed.doubt(device, kind, dating.doubt)
            parsed.lacks_time = True
        elif dating.fault:
            parsed.lose(dating.fault)
            if dating.is_ambiguous:
                reading = Reading(device, kind, message.received_s, value)
                parsed.add(reading, message._replace(replayed=True), dated=False)
        else:
            reading = Reading(device, kind, dating.time_s or message.received_s, value)
            parsed.add(reading, message, dated=dating.time_s is not None)
            if dating.guess and dating.guess not in parsed.guesses:
                parsed.guesses += (dating.guess,)


def _progress(parsed: Parsed) -> tuple[int, ...]:
    return len(parsed.readings), len(parsed.problems), len(parsed.unknown), len(parsed.undated)


def _twins_agree(values: Any, step: Step, number: float) -> bool:
    return all(
        abs((number_in(at_keys(values, keys)) or 0.0) * scale + offset - number) <= TWIN_GAP_MAX
        for keys, (scale, offset) in step.twins
    )


def _doubt_elsewhere(sent: _Sent, own: Shape, kind: KindSpec, is_high: bool) -> str:
    """By a sign in another part of the message, or in a level of its topic that is not the device's id."""
    for shape in sent.shapes:
        if shape is not own and (sign := sign_in(shape, kind, is_high)) is not None:
            return doubt_by(sign)
    return doubt_by_topic(sent.message.topic, sent.device, kind, is_high)


def _note_unlisted(
    parsed: Parsed, device: str, entry: _Entry, plan: Plan, time_s: float, sensors: Sensors
) -> None:
    for keys, kind in plan.unlisted:
        if at_keys(entry.values, keys) is not None:
            if (name := f"{device}/{kind}") not in parsed.unlisted_kinds:
                parsed.unlisted_kinds.append(name)
            name = name if plan.listed else device
            if (not plan.listed or sensors.gains_later(device, kind, time_s)) and name not in parsed.unknown:
                parsed.unknown.append(name)


def _id_at(document: Any, path: str, topic: str) -> tuple[Keys, str] | None:
    """With its keys, unless it is a level of the topic."""
    if path.startswith("topic[") and (level := _TOPIC_LEVEL.fullmatch(path)):
        with suppress(IndexError):
            return (), topic.split("/")[int(level[1])]
    keys, name = find(document, path) or ((), None)
    return (keys, str(name)) if isinstance(name, (str, int)) else None
