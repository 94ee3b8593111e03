"""Parses the messages of one input, hands their readings to the gateway, and accounts for the rest."""

import asyncio
import re
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

from msgspec.structs import replace

from vicinal.core.errors import InputError
from vicinal.gateway.clock import TimeBase
from vicinal.gateway.inputs.missing_kinds import Harmless, MissingKinds
from vicinal.gateway.inputs.parsers import Parser, parser_of
from vicinal.gateway.inputs.readings import Message, Parsed, Reading, Sensors
from vicinal.gateway.inputs.settings import MqttSettings, PayloadSettings, topic_of, unfolded
from vicinal.gateway.inputs.strangers import Held, Strangers
from vicinal.gateway.inputs.unread import Counters
from vicinal.gateway.inputs.unsettled import WAITING, Record, Settled
from vicinal.gateway.intake import Intake, Taken
from vicinal.gateway.memo import Memo
from vicinal.gateway.notices import DROPS, GUESSES_MAX
from vicinal.gateway.spool.message_log import Readings
from vicinal.gateway.stamper import BY_SETTING, Stamper

AGE_S_MAX = 2.5
"""A message that is known to have waited no longer than this may be dated by its arrival."""
HELD_GAP_S = 0.005
NUDGE_MS_MAX = 1000
REFUSED = "messages had readings that were refused"
UNLISTED = "times a message named a sensor that is not on this gateway's list"
UNREADABLE = "messages could not be read"
MISSING_KIND = "times a listed kind was not found"
_TIMELESS = Stamper.ARRIVAL, Stamper.UNDATED
_DIGIT = re.compile(rb"\d")


class Receiver:
    def __init__(
        self, intake: Intake, settings: PayloadSettings, protocol: str = "mqtt", source: str = ""
    ) -> None:
        self.intake, self.core, self._source = intake, intake.core, source
        self._protocol, self._heading = protocol, f"[sources.{source}]" if source else f"[{protocol}]"
        self._file, self._sensors = self.core.file, Sensors(self.core.file)
        self._sizes: Memo[dict[str, float]] = Memo(
            self.core.spool.data_dir / self.own(f"fields-{protocol}-counters"),
            dict[str, float],
            self.core.notices,
        )
        self._counters = Counters(self._sizes.read() or {})
        self.settings = settings
        self._parsers = {id(settings): (settings, self._parser_of(settings, self._counters))}
        """By the id of their settings, which are kept so that it stays theirs."""
        self._harmless: Memo[Harmless] = Memo(
            self.core.spool.data_dir / self.own(f"fields-{protocol}"), Harmless, self.core.notices
        )
        self._heard_own, self._missing, self._bad = False, MissingKinds(self._harmless.read() or []), 0
        self._came_ms: dict[str, int] = {}
        """By sensor, the arrival that its last message with no time was given."""
        self.strangers: Strangers[Sensors] = Strangers(self.core, self.own(protocol))
        """Messages with unknown sensors or unlisted kinds, whose senders are not told of those."""
        self._unread: Strangers[Sensors] = Strangers(self.core, self.own(f"{protocol}-fields"))
        """Messages with other fields. Most only have a battery's voltage, and must not crowd out the rest."""
        self.leaves_out: Callable[[Message, Parsed], bool] = lambda *_: False
        """Whether a retained message, which has been held, may have counted under other settings."""
        intake.held += [self.strangers, self._unread]
        self._guesses: set[str] = set()
        self._settler = self._parser_of(settings, Counters(dict(self._counters.sizes)))
        """For messages that have waited, whose old numbers would look like counters that were reset."""
        intake.unsettled.add_reader(self.own(protocol), self)
        self.core.tally.losses.retract(UNLISTED, lambda name: bool(self._sensors.owner(name)))

    def _parser_of(self, settings: PayloadSettings, counters: Counters) -> Parser:
        kinds, period_s = self._file.kind_table, self.core.timing.period_s
        return parser_of(settings, kinds, self.intake.frames, period_s, counters)

    def _parse(self, message: Message, sensors: Sensors) -> Parsed:
        if id(settings := message.settings or self.settings) not in self._parsers:
            meant = unfolded(settings) if type(settings) is PayloadSettings else settings
            self._parsers[id(settings)] = settings, self._parser_of(meant, self._counters)
        parsed = self._parsers[id(settings)][1](message, sensors)
        parsed.settings = settings
        self.intake.save_frames()
        return parsed

    def own(self, name: str) -> str:
        return of_source(name, self._source)

    def tell(self, topic: str, text: str) -> None:
        self.core.notices.tell(self.own(topic), f"source {self._source}: {text}" if self._source else text)

    def parse(self, message: Message, shared: bool = False) -> Parsed:
        """Parses a message, and counts what is wrong with it.

        On a `shared` topic, other gateways' sensors are no mistake.
        """
        core = self.core
        self._follow_file()
        is_sure = core.clock_check.verified and not core.clock.look()
        try:
            parsed = self._parse(message, self._sensors if is_sure else self._sensors.at_any_time)
        except InputError as error:
            (parsed := Parsed()).cannot_read(str(error))
        parsed.received_s, parsed.waited = message.received_s, message.waited
        core.counters["messages"] += 1
        if parsed.contents and not self._heard_own:
            self._heard_own = True
            if shared:
                core.tally.retract("unknown_sensor", core.notices)
                core.tally.losses.retract(UNREADABLE)
        self._check_kinds(parsed)
        self.count_problems(message, parsed, shared)
        if not self._guesses.issuperset(parsed.guesses) and parsed.settings is self.settings:
            self._tell_guesses(parsed.guesses)
        if parsed.undated:
            core.tally.add("undated", message.topic or "/v1/readings", len(parsed.undated))
            if message.retained:  # It was counted when it was new, and comes again with every subscription.
                parsed.undated = []
        for name in parsed.unknown:
            others = shared and self._heard_own and not self._sensors.still_has(name)
            core.tally.add("not_ours" if others else "unknown_sensor", name, lost=False)
            if not (shared or self._sensors.owner(name)):
                core.tally.losses.add(UNLISTED, name)
        for name in parsed.unlisted_kinds:
            core.tally.add("unlisted_kind", name)
        return parsed

    def _tell_guesses(self, guesses: Iterable[str]) -> None:
        for text in guesses:
            self.core.notices.guess(f"{self._heading} {text}")
        if len(self._guesses) < GUESSES_MAX:
            self._guesses.update(guesses)

    def counts_otherwise(self, message: Message, parsed: Parsed, settings: PayloadSettings) -> bool:
        """Whether by these settings, had it come live, one of its readings had another value or time."""
        live = message._replace(settings=settings, replayed=settings.undated == "withhold")
        try:
            others = set(self._parse(live, self._sensors.at_any_time).readings) - set(parsed.readings)
        except InputError:
            return False
        names, objection = set(map(_name, parsed.readings)), self.core.filing.objection
        return any(_name(each) in names and not objection(*each, message.received_s) for each in others)

    def _check_kinds(self, parsed: Parsed) -> None:
        losses = self.core.tally.losses
        for contents in parsed.contents:
            for text in self._missing.check(contents):
                parsed.problems.append(f"{text}: check `fields` in inputs.toml, and the sensor list")
                losses.add(MISSING_KIND, text)
            losses.retract(MISSING_KIND, contents.ends_doubt)

    def count_problems(self, message: Message, parsed: Parsed, shared: bool = False) -> None:
        if not parsed.problems:
            return
        core, where = self.core, f" on {message.topic[:80]!r}" if message.topic else ""
        core.counters["bad_messages"] += 1
        self._bad, worst = self._bad + 1, (parsed.lost or parsed.problems)[0]
        self.tell("message", f"{self._bad:,} bad messages, the last{where}: {worst}")
        for problem in list(parsed.unsettled.values())[:1]:
            core.tally.losses.add(WAITING if self._protocol == "mqtt" else REFUSED, self._placed(problem))
        if parsed.lost:
            core.tally.losses.add(REFUSED, worst)
        # Without a digit it held no reading. Many devices publish words such as `online`.
        elif parsed.unreadable and _DIGIT.search(message.payload) and not (shared and self._heard_own):
            core.tally.losses.add(UNREADABLE, parsed.unreadable[0] + where)

    def _placed(self, problem: str) -> str:
        return f"{self._heading} {problem}"

    def unlisted(self, parsed: Parsed, shared: bool) -> list[str]:
        """Says which of its names were not on the list, apart from other gateways' on a `shared` input."""
        return [
            f"{name!r} is not on this gateway's list"
            + (" at the time of its reading" if self._sensors.owner(name) else "")
            for name in parsed.unknown
            if self._sensors.still_has(name) or not shared
        ]

    def period_s(self, parsed: Parsed) -> int:
        """The time between such messages, if the sensor list states it."""
        return min((self._sensors.period_s(each.device) for each in parsed.contents), default=0)

    def _follow_file(self) -> None:
        if self.core.file is not self._file:
            self._file, self._sensors = self.core.file, Sensors(self.core.file)
            self.core.tally.losses.retract(UNLISTED, lambda name: bool(self._sensors.owner(name)))

    def hold(self, message: Message, parsed: Parsed, told: bool = False) -> None:
        """Keeps a message that a change of sensors, or over MQTT one of settings, may make more of.

        A sender that is `told` of unknown sensors may send their readings again, so those are left out.
        """
        message = message._replace(settings=parsed.settings)
        taken = {_name(each) for each, stamper in self._all_stamped(parsed) if stamper in _TIMELESS}
        if parsed.unsettled and self._protocol == "mqtt":
            nudge_s = max(self._nudge_s(f"{name} waits", message.received_s) for name in parsed.unsettled)
            apart = message._replace(received_s=message.received_s + nudge_s)
            self._hold_unsettled(apart, parsed.unsettled, taken, self.core.clock.basis)
        taken |= parsed.unsettled.keys()
        if not told and (parsed.unknown or parsed.unlisted_kinds):
            self.strangers.hold(message, self._sensors, taken=taken)
        elif parsed.unlisted_kinds or parsed.other_field:
            self._unread.hold(message, self._sensors, taken=taken)

    def _hold_unsettled(
        self,
        message: Message,
        problems: dict[str, str],
        taken: set[str],
        basis: TimeBase,
        proved: bool = False,
    ) -> None:
        record = Record(
            self.core.site,
            self.own(self._protocol),
            message.topic,
            message.payload,
            message.received_s,
            message.replayed,
            message.retained,
            message.waited,
            basis,
            proved or self.core.spool.trusts(basis.name),
            {name: self._placed(problem) for name, problem in problems.items()},
            frozenset(taken),
        )
        self.intake.unsettled.hold(record, is_stale=message.settings is not self.settings)

    def has_topic(self, topic: str) -> bool:
        if not (topic and isinstance(self.settings, MqttSettings)):
            return False
        from paho.mqtt.client import topic_matches_sub  # A gateway with only HTTP does not load it.

        return topic_matches_sub(topic_of(self.settings, self.core.gateway), topic)

    def settle(self, record: Record) -> Settled:
        """Reads a message that has waited by the present settings, but only for what was in doubt."""
        self._follow_file()
        flags = record.replayed, record.retained, record.waited
        message = Message(record.payload, record.received_s, record.topic, *flags, self.settings)
        try:
            parsed = self._settler(message, self._sensors if record.proved else self._sensors.at_any_time)
        except InputError:
            return Settled(None, record)
        self.intake.save_frames()
        if record.retained and self.leaves_out(message, parsed):
            return Settled(None, None)
        pairs = [
            (each, stamper)
            for each, stamper in (self._stamped if record.retained else self._all_stamped)(parsed)
            if _name(each) in record.problems and not (stamper in _TIMELESS and _name(each) in record.taken)
        ]
        # A mistyped setting must not use a message up. It is done with once it yields a reading, or has none.
        done = set(map(_name, (*parsed.readings, *parsed.undated))) | parsed.missing
        problems = {
            name: self._placed(parsed.unsettled[name]) if name in parsed.unsettled else problem
            for name, problem in record.problems.items()
            if name in parsed.unsettled or name not in done
        }
        taken = record.taken | {_name(each) for each, stamper in pairs if stamper in _TIMELESS}
        rest = replace(record, problems=problems, taken=taken) if problems else None
        return Settled(self._logged(message, pairs, record.waited) if pairs else None, rest)

    async def hold_post(self, message: Message, parsed: Parsed, shared: bool) -> bool:
        """Returns False if the disk does not take what must wait of it. No other message has a say."""
        self.hold(message, parsed, told=not shared)
        await self._unread.save()
        return not (shared and (parsed.unknown or parsed.unlisted_kinds)) or await self.strangers.save()

    async def save_held(self) -> bool:
        """Call it before a message is confirmed. Returns False if the disk takes none that must wait."""
        await self._unread.save()
        return await self.intake.unsettled.save() and await self.strangers.save()

    async def keep_taking_held(self) -> None:
        try:
            while True:
                await asyncio.sleep(HELD_GAP_S if self.take_held(time.time()) else 1.0)
                await self.strangers.save()
                await self.intake.unsettled.save()
                await self.intake.unsettled.review()
                self.keep_names()
        finally:
            self.keep_names()

    def keep_names(self) -> None:
        """Saves which of its devices' other numbers have proved to be none of their kinds, and no times."""
        if self._missing.has_learned:
            self._harmless.write(self._missing.harmless())
        if self._counters.has_changed:
            self._counters.has_changed = False
            self._sizes.write(self._counters.sizes)

    def take_held(self, now_s: float) -> bool:
        """Files what a change of sensors has made known of one held message. False if none waits for that."""
        self._follow_file()
        stranger = self.strangers.take(self._sensors)
        if (held := stranger or self._unread.take(self._sensors)) is None:
            return False
        kinds = set[str]()
        # Its own settings may have been corrected since, for a kind that they did not find.
        for settings in {id(each): each for each in (held.message.settings, self.settings) if each}.values():
            with suppress(InputError):
                kinds |= self._take_late(
                    held, held.message._replace(settings=settings), bool(stranger), kinds, now_s
                )
        return True

    def _take_late(
        self, held: Held[Sensors], message: Message, stranger: bool, done: set[str], now_s: float
    ) -> set[str]:
        """Leaves out the kinds that are `done`, and returns those that it has found."""
        parsed, known = self._parse(message, self._sensors), held.known
        if message.retained and self.leaves_out(message, parsed):
            return set()
        if problems := {
            name: problem
            for name, problem in parsed.unsettled.items()
            if name not in held.taken and (stranger or self._sensors.has_gained(*name.rsplit("/", 1)))
        }:
            self._hold_unsettled(message, problems, held.taken, held.basis, held.proved)
            held.taken.update(problems)
        pairs = [
            (r, stamper)
            for r, stamper in (self._stamped if message.retained else self._all_stamped)(parsed)
            if r.kind not in done
            and (stranger or self._sensors.has_gained(r.sensor, r.kind))
            and not (known and r.kind in known.kinds_at(r.sensor, r.time_s))
            and not (stamper in _TIMELESS and _name(r) in held.taken)
        ]
        if pairs:
            held.taken.update(_name(each) for each, stamper in pairs if stamper in _TIMELESS)
            pairs = self._kept_apart(pairs, message.received_s)
            self.intake.take_late(self._logged(message, pairs, message.waited), held, now_s)
            self.core.tally.retract("unknown_sensor", self.core.notices)
        return {each.kind for each in (*parsed.readings, *parsed.undated)}

    def take(self, parsed: Parsed, now_s: float, kept: bool) -> Taken:
        """Begins to file a message that has readings. One that is `kept` must then be confirmed.

        Those of unknown age are withheld, as their sender cannot be told that they did not count.
        """
        pairs = self._all_stamped(parsed)
        if parsed.lacks_time:
            pairs = self._kept_apart(pairs, parsed.received_s)
        return self.intake.take(self._logged(parsed, pairs, parsed.waited), now_s, kept)

    def _kept_apart(
        self, pairs: list[tuple[Reading, Stamper]], came_s: float
    ) -> list[tuple[Reading, Stamper]]:
        """Messages that waited come together. Under one stamp, all but a sensor's first would be refused."""
        sensors = {each.sensor for each, stamper in pairs if stamper in _TIMELESS}
        nudges_s = {sensor: self._nudge_s(sensor, came_s) for sensor in sensors}
        return [
            (
                each._replace(time_s=each.time_s + nudges_s[each.sensor]) if stamper in _TIMELESS else each,
                stamper,
            )
            for each, stamper in pairs
        ]

    def _nudge_s(self, name: str, came_s: float) -> float:
        nudge_ms = self._came_ms.get(name, 0) + 1 - round(1000 * came_s)
        if not 0 < nudge_ms <= NUDGE_MS_MAX:
            nudge_ms = 0
        self._came_ms[name] = round(1000 * came_s) + nudge_ms
        return nudge_ms / 1000

    def readings_of(self, parsed: Parsed) -> Readings:
        """Without those of unknown age."""
        return self._logged(parsed, self._stamped(parsed))

    def _stamped(self, parsed: Parsed) -> list[tuple[Reading, Stamper]]:
        stamper = BY_SETTING[(parsed.settings or self.settings).stamped_by]
        return [
            (each, Stamper.ARRIVAL if place in parsed.by_arrival else stamper)
            for place, each in enumerate(parsed.readings)
        ]

    def _all_stamped(self, parsed: Parsed) -> list[tuple[Reading, Stamper]]:
        return self._stamped(parsed) + [(each, Stamper.UNDATED) for each in parsed.undated]

    def _logged(
        self, source: Message | Parsed, pairs: list[tuple[Reading, Stamper]], waited: bool = False
    ) -> Readings:
        readings, stampers = zip(*pairs, strict=True)
        came_s, delay_s = source.received_s, (source.settings or self.settings).delay_s
        return replace(Readings.of(came_s, readings, stampers=stampers, delay_s=delay_s), waited=waited)

    def drops(self, parsed: Parsed, taken: Taken) -> list[str]:
        """Says which of its readings did not count, and which of those that wait are sure not to."""
        drops = dict(taken.job.drops)
        if not taken.job.done:
            for sensor, kind, time_s, value in parsed.readings:
                if cause := self.core.filing.objection(sensor, kind, time_s, value, parsed.received_s):
                    drops.setdefault((f"{sensor}/{kind}", cause), time_s)
        return [f"{name!r}, first at {time_s:.3f}: {DROPS[cause]}" for (name, cause), time_s in drops.items()]


def departed_receivers(intake: Intake, names: Iterable[str]) -> Iterator[Receiver]:
    """For held messages, by their files' `names`, whose inputs have been renamed or taken out."""
    parts = (name.partition("@") for name in names)
    for protocol, source in sorted({(own.removesuffix("-fields"), source) for own, _, source in parts}):
        if protocol in ("mqtt", "http"):
            yield Receiver(intake, PayloadSettings(), protocol, source)


def of_source(name: str, source: str) -> str:
    """The name of a file or of a notice's topic, made distinct from other sources'."""
    return f"{name}@{source}" if source else name


def _name(reading: Reading) -> str:
    return f"{reading.sensor}/{reading.kind}"


def elapsed_s() -> float:
    """A monotonic clock that, where there is one, also runs while the machine is suspended."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
