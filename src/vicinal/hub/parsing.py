"""Reads one input's messages into columns: by templates where it can, and else by the gateways' parsers."""

import hashlib
import logging
import math
import re
import time
from collections.abc import Callable, Collection, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field
from functools import partial

import msgspec
import numpy as np
from paho.mqtt.client import topic_matches_sub

from vicinal.core.errors import InputError
from vicinal.core.quantities.kinds import Kinds
from vicinal.gateway.inputs.frames import FrameMemory
from vicinal.gateway.inputs.parsers import Parser, parser_of
from vicinal.gateway.inputs.readings import Message, Parsed, Reading
from vicinal.gateway.inputs.receiver import MISSING_KIND, REFUSED, UNREADABLE
from vicinal.gateway.inputs.settings import MqttSettings, PayloadSettings, payload_settings, topic_of
from vicinal.gateway.inputs.unread import Counters
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub.large_messages import LARGE_BYTES, LargeMessages
from vicinal.hub.lists import KIND_MASK, Lists
from vicinal.hub.missing_kinds import FleetKinds
from vicinal.hub.readings import Heard
from vicinal.hub.templates import Templates, has_surplus, subject_of
from vicinal.site import paths

UNLISTED = "times a message named a device that is not on the hubs' list"
ELSEWHEN = "times a message had readings from when its device was not on the hubs' list"
BROKE = "it broke the parser; the hub's log has the cause"
READING_S_MAX = 0.1
"""How long the parser may hold the event loop, besides the message that it has begun."""
ROWS_AT_ONCE = 2000
"""The parser stops after so many readings, since each may have to be filed in a window of its own."""
_WITH_FRAMES = "chirpstack", "tts"
_MS_MAX = 2.0**53
"""Any stamp that is further off is as wrong, and would overflow."""
_DIGIT = re.compile(rb"\d")

log = logging.getLogger("vicinal.hub")
Row = tuple[int, int, int, float, bool]


@dataclass
class Deadline:
    """When the parser must give the event loop back. Until it is first set, there is none."""

    until_s: float = math.inf

    def set(self, seconds: float) -> None:
        self.until_s = time.monotonic() + seconds

    @property
    def is_past(self) -> bool:
        return time.monotonic() > self.until_s


@dataclass
class Outcome:
    """What became of some messages, which are named by their places."""

    heard: Heard
    count: int
    """How many of the leading messages were read. The caller must bring the others again."""
    problems: dict[int, list[str]] = field(default_factory=dict)
    unsettled: dict[int, str] = field(default_factory=dict)
    """Those with a value that needs a setting, and the first such need."""
    strangers: set[int] = field(default_factory=set)
    """Those that a newer list may make more of."""
    surplus: set[int] = field(default_factory=set)
    """Those in which a listed device has a number that an edit may make a reading."""
    named: dict[int, list[int]] = field(default_factory=dict)
    """If the parser read one: a key of no kind for each listed device, and those of doubtful values."""
    ambiguous: list[Row] = field(default_factory=list)
    """Readings whose local time is skipped or comes twice."""
    broken: set[int] = field(default_factory=set)
    """Those on which the parser raised. They give no reading."""

    @property
    def given(self) -> Heard:
        """With the `ambiguous` ones."""
        return Heard.joined([self.heard, Heard.of(self.ambiguous)]) if self.ambiguous else self.heard


class Input:
    def __init__(
        self,
        name: str,
        settings: PayloadSettings,
        frames: FrameMemory,
        tally: Tally,
        notices: Notices,
        worker: Executor | None = None,
    ) -> None:
        """`name` is its heading in inputs.toml. With a `worker`, large messages are parsed there."""
        self.name, self.settings, self._frames = name, settings, frames
        self._tally, self._notices = tally, notices
        self.digest = hashlib.blake2b(
            msgspec.json.encode(payload_settings(settings)), digest_size=8
        ).hexdigest()
        self._counters, self._missing = Counters({}), FleetKinds()
        self._is_common = True
        """Whether the last message that was parsed would be as sound from any device of its kinds."""
        self._worker, self.trouble = worker, ""
        self._kinds: Kinds | None = None
        self._bad, self.deadline = 0, Deadline()

    def follow(self, lists: Lists) -> None:
        """Raises `InputError` if the settings name a kind or a unit that the site has never had."""
        settings, period_s, kinds = self.settings, lists.timing.period_s, self._suitable_kinds(lists)
        self._kinds = kinds
        self._parser: Parser = parser_of(settings, kinds, self._frames, period_s, self._counters)
        prober, spare = (parser_of(settings, kinds, FrameMemory(), period_s, Counters({})) for _ in range(2))
        self._lists, self._templates = lists, Templates(prober, lists, settings, kinds)
        self._large = None
        if self._worker and settings.format not in _WITH_FRAMES:  # The memory of frames is the loop's.
            self._large = LargeMessages(self._worker, lambda message: spare(message, lists.sensors))
        self._doubted = np.zeros(len(lists.device_keys), np.int64)
        """By `Lists.numbers`, a bit for the code of each kind in `FleetKinds.doubted`."""
        for device in self._missing.doubted:
            self._mark(device)
        self._tally.losses.retract(UNLISTED, lambda name: bool(lists.sensors.owner(name)))

    def _suitable_kinds(self, lists: Lists) -> Kinds:
        """An edit may change a kind so that a field's unit no longer fits it.

        The parsers are then made with an earlier table, and hold back only that field's values.
        """
        errors = []
        for kinds in filter(None, [*(term.kinds for term in reversed(lists.given.terms)), self._kinds]):
            try:
                self.settings.fields_of(kinds)
            except InputError as error:
                errors.append(error)
                continue
            self.trouble = f"{self.name} no longer suits the site's kinds: {errors[0]}" if errors else ""
            return kinds
        raise errors[0]

    def may_bring(self, topic: str) -> bool:
        """A post's topic is empty."""
        if isinstance(self.settings, MqttSettings):
            return bool(topic) and topic_matches_sub(topic_of(self.settings, paths.HUBS), topic)
        return not topic

    def read(
        self,
        topics: Sequence[str],
        payloads: Sequence[bytes],
        now_s: float,
        retained: bool = False,
        may_wait: bool = True,
    ) -> Outcome:
        """Reads until the deadline, and at least the first, unless it is large and `may_wait` for the worker.

        A `retained` message with no time was counted when it was new.
        """
        subjects, counts = list(map(subject_of, topics, payloads)), self._tally.counts
        parts, surplus, left = self._by_templates(subjects, now_s)
        outcome, rows = Outcome(Heard.of([]), len(subjects), surplus=set(surplus)), list[Row]()
        left.reverse()
        while left:
            message = Message(payloads[place := left.pop()], now_s, topics[place])
            parse: Callable[[], Parsed] = partial(self._parser, message, self._lists.sensors)
            if len(message.payload) > LARGE_BYTES and self._large and may_wait:
                later = (Message(payloads[at], now_s, topics[at]) for at in reversed(left))
                if not (found := self._large.take(message, later)):
                    left.append(place)
                    break
                message, parse = found[0], found[1].result
            counts["parsed_messages"] += 1
            doubted = len(self._missing.doubted)
            parsed, own = self._parse(place, message, parse, outcome)
            rows += own
            if (len(self._missing.doubted) < doubted or self._learn(message, parsed)) and left:
                more, surplus, rest = self._by_templates([subjects[at] for at in left], now_s)
                outcome.surplus.update(left[at] for at in surplus)
                parts += [each._replace(message=np.array(left)[each.message]) for each in more]
                left = [left[at] for at in rest]
            if len(rows) >= ROWS_AT_ONCE or self.deadline.is_past:
                break
        if left:
            outcome.count = left[-1]
            outcome.surplus = {at for at in outcome.surplus if at < outcome.count}
            parts = [each.at(each.message < outcome.count) for each in parts]
        counts["messages"] += outcome.count
        heard = parts[0] if len(parts) == 1 and not rows else Heard.joined([*parts, Heard.of(rows)])
        outcome.heard = heard.at(heard.dated) if retained else heard
        return outcome

    def _by_templates(self, subjects: list[bytes], now_s: float) -> tuple[list[Heard], list[int], list[int]]:
        try:
            return self._templates.read(subjects, now_s, self._doubted)
        except Exception:  # As in `_parse`.
            log.exception("a message broke a template")
            self._templates.known.clear()
            return [], [], list(range(len(subjects)))

    def _parse(
        self, place: int, message: Message, parse: Callable[[], Parsed], outcome: Outcome
    ) -> tuple[Parsed, list[Row]]:
        """It never raises, or the broker would send the same message to every hub again, for ever."""
        try:
            try:
                parsed = parse()
            except InputError as error:
                (parsed := Parsed()).cannot_read(str(error))
            rows, ambiguous = self._rows(place, parsed, message.received_s)
            self._account(place, message, parsed, outcome)
        except Exception:
            log.exception("a message on %r broke its parser", message.topic[:80])
            self._tally.counts["bad_messages"] += 1
            self._tally.losses.add(UNREADABLE, BROKE)
            outcome.broken.add(place)
            outcome.problems[place] = [BROKE]
            outcome.surplus.discard(place)
            outcome.strangers.discard(place)
            outcome.unsettled.pop(place, None)
            return Parsed(), []
        outcome.ambiguous += ambiguous
        return parsed, rows

    def _learn(self, message: Message, parsed: Parsed) -> bool:
        try:
            is_fit = self._is_common and self.settings.format not in _WITH_FRAMES
            return is_fit and self._templates.learn(message, parsed)
        except Exception:  # As in `_parse`.
            log.exception("no template can be made of a message on %r", message.topic[:80])
            return False

    def _rows(self, place: int, parsed: Parsed, now_s: float) -> tuple[list[Row], list[Row]]:
        """Its readings, and its `Outcome.ambiguous` ones."""
        keys, kinds = self._lists.keys, self._lists.kinds.by_name

        def row(reading: Reading, is_dated: bool) -> Row:
            device, kind, time_s, value = reading
            ms = 1000 * (time_s if is_dated else time_s - now_s)
            return (
                place,
                keys[device] | kinds[kind].code,
                round(min(max(ms, -_MS_MAX), _MS_MAX)),
                value,
                is_dated,
            )

        rows = [row(each, at not in parsed.by_arrival) for at, each in enumerate(parsed.readings)]
        return rows, [row(each, True) for each in parsed.undated]

    def _account(self, place: int, message: Message, parsed: Parsed, outcome: Outcome) -> None:
        """Names whatever yields no reading."""
        self._check_kinds(parsed)
        for text in parsed.guesses:
            self._notices.guess(f"{self.name} {text}")
        for name in () if parsed.unknown else parsed.unlisted_kinds:
            self._tally.add("unlisted_kind", name)
        if has_surplus(parsed):
            self._note_surplus(place, parsed, outcome)
        if parsed.unsettled:
            outcome.unsettled[place] = f"{self.name} {next(iter(parsed.unsettled.values()))}"
        if parsed.problems:
            self._count_problems(message, parsed)
        unlisted = [self._unlisted(place, name, message.received_s, outcome) for name in parsed.unknown]
        if problems := parsed.problems + unlisted:
            outcome.problems[place] = problems

    def _note_surplus(self, place: int, parsed: Parsed, outcome: Outcome) -> None:
        keys, kinds = self._lists.keys, self._lists.kinds.by_name
        if devices := {keys[each.device] | KIND_MASK for each in parsed.contents if each.listed}:
            values = (name.rpartition("/") for name in parsed.unsettled)
            outcome.named[place] = [
                *devices,
                *(keys[device] | kinds[kind].code for device, _, kind in values),
            ]
            outcome.surplus.add(place)

    def _check_kinds(self, parsed: Parsed) -> None:
        self._is_common = True
        for contents in parsed.contents:
            was_doubted = contents.device in self._missing.doubted
            texts, is_common = self._missing.check(contents)
            self._is_common &= is_common
            for text in texts:
                parsed.problems.append(f"{text}: check `fields` in inputs.toml, and the sensor list")
                self._tally.losses.add(MISSING_KIND, text)
            if texts or was_doubted:
                self._mark(contents.device)
            self._tally.losses.retract(MISSING_KIND, contents.ends_doubt)

    def _mark(self, device: str) -> None:
        if (at := self._lists.numbers.get(device.encode(errors="surrogatepass"))) is not None:
            kinds = self._missing.doubted.get(device, ())
            self._doubted[at] = sum(1 << each.code for each in self._lists.kinds if each.name in kinds)

    def _count_problems(self, message: Message, parsed: Parsed) -> None:
        where, worst = (
            f" on {message.topic[:80]!r}" if message.topic else "",
            (parsed.lost or parsed.problems)[0],
        )
        self._bad += 1
        self._tally.counts["bad_messages"] += 1
        self._notices.tell(
            f"{self.name} message", f"{self.name}: {self._bad:,} bad messages, the last{where}: {worst}"
        )
        if parsed.lost or (parsed.unsettled and not isinstance(self.settings, MqttSettings)):
            self._tally.losses.add(REFUSED, worst)
        # Without a digit it held no reading. Many devices publish words such as `online`.
        elif parsed.unreadable and _DIGIT.search(message.payload) and not self.settings.shared:
            self._tally.losses.add(UNREADABLE, parsed.unreadable[0] + where)

    def _unlisted(self, place: int, name: str, now_s: float, outcome: Outcome) -> str:
        lists, foreign = self._lists, self._lists.given.foreign
        outcome.strangers.add(place)
        self._tally.counts["unknown_sensor"] += 1
        if device := lists.sensors.owner(name):
            text = f"{name!r} is not on the hubs' list at the time of its reading"
            # A device that sends live readings before its listing takes effect loses nothing that is due.
            is_listed = lists.sensors.still_has(name)
            if lists.sensors.kinds_at(device, now_s) or not (is_listed or self.settings.shared):
                self._tally.losses.add(ELSEWHEN, name)
            if is_listed or not self.settings.shared:
                self._notices.tell("unlisted", f"messages are refused, the last because {text}")
            return text
        is_foreign = _is_among(name, foreign)
        text = f"{name!r} " + ("has a gateway of its own" if is_foreign else "is not on the hubs' list")
        if not self.settings.shared:
            self._tally.losses.add(UNLISTED, name)
        if not (is_foreign and self.settings.shared):
            self._notices.tell("unlisted", f"messages are refused, the last because {text}")
        return text


def _is_among(name: str, devices: Collection[str]) -> bool:
    return name in devices or name.rpartition("/")[0] in devices
