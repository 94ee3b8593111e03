"""Parses the messages of one input, hands their readings to the gateway, and accounts for the rest."""

import asyncio
import time

from vicinal.core.errors import InputError
from vicinal.gateway.inputs.mapping import MappedParser
from vicinal.gateway.inputs.readings import Message, Parsed, Sensors
from vicinal.gateway.inputs.senml import parse_senml
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.inputs.strangers import Strangers
from vicinal.gateway.intake import Intake, Taken
from vicinal.gateway.notices import DROPS
from vicinal.gateway.spool.message_log import Readings

AGE_S_MAX = 2.5
"""A message that is known to have waited no longer than this may be dated by its arrival."""
HELD_GAP_S = 0.005


class Receiver:
    def __init__(self, intake: Intake, settings: PayloadSettings, source: str = "mqtt") -> None:
        self.intake, self.core = intake, intake.core
        self._file, self._sensors = self.core.file, Sensors(self.core.file)
        self._parse = (
            parse_senml
            if settings.format == "senml"
            else MappedParser(settings, self._file.kind_table, intake.frames)
        )
        self._heard_own = False
        self.strangers: Strangers[Sensors] = Strangers(self.core, source)
        """Messages with unknown sensors or unlisted kinds, whose senders are not told of those."""
        self._unread: Strangers[Sensors] = Strangers(self.core, f"{source}-fields")
        """Messages with other fields. Most only have a battery's voltage, and must not crowd out the rest."""
        intake.held += [self.strangers, self._unread]

    def parse(self, message: Message, shared: bool = False) -> Parsed:
        """Parses a message, and counts what is wrong with it.

        On a `shared` topic, other gateways' sensors are no mistake.
        """
        core = self.core
        self._follow_file()
        try:
            parsed = self._parse(message, self._sensors)
        except InputError as error:
            parsed = Parsed(problems=[str(error)])
        parsed.received_s = message.received_s
        core.counters["messages"] += 1
        if parsed.problems:
            core.counters["bad_messages"] += 1
            where = f" on {message.topic[:80]!r}" if message.topic else ""
            count = core.counters["bad_messages"]
            core.notices.tell("message", f"{count:,} bad messages, the last{where}: {parsed.problems[0]}")
        if parsed.undated:
            core.tally.add("undated", message.topic or "/v1/readings", parsed.undated)
        if parsed.readings:
            if shared and not self._heard_own:
                core.tally.retract("unknown_sensor", core.notices)
            self._heard_own = True
        for name in parsed.unknown:
            core.tally.add("not_ours" if shared and self._heard_own else "unknown_sensor", name)
        return parsed

    def _follow_file(self) -> None:
        if self.core.file is not self._file:
            self._file, self._sensors = self.core.file, Sensors(self.core.file)

    def hold(self, message: Message, parsed: Parsed, told: bool = False) -> None:
        """Keeps a message that a change of sensors may make more of.

        A sender that is `told` of unknown sensors may send their readings again, so those are left out.
        """
        if not told and (parsed.unknown or parsed.unlisted_kind):
            self.strangers.hold(message, self._sensors)
        elif parsed.unlisted_kind or parsed.other_field:
            self._unread.hold(message, self._sensors)

    async def keep_taking_held(self) -> None:
        while True:
            await asyncio.sleep(HELD_GAP_S if self.take_held(time.time()) else 1.0)
            await self.strangers.save()

    def take_held(self, now_s: float) -> bool:
        """Files what a change of sensors has made known of one held message. False if none waits for that."""
        self._follow_file()
        stranger = self.strangers.take(self._sensors, now_s)
        if (held := stranger or self._unread.take(self._sensors, now_s)) is None:
            return False
        message, known = held
        try:
            readings = self._parse(message, self._sensors).readings
        except InputError:  # A saved message may be in a format that `inputs.toml` no longer names.
            return True
        readings = [r for r in readings if stranger or self._sensors.has_gained(r.sensor, r.kind)]
        if readings := [r for r in readings if not (known and r.kind in known.kinds_at(r.sensor, r.time_s))]:
            self.intake.take(Readings.of(message.received_s, readings), now_s, kept=False)
            self.core.tally.retract("unknown_sensor", self.core.notices)
        return True

    def take(self, parsed: Parsed, now_s: float, kept: bool) -> Taken:
        """Begins to file a message that has readings. One that is `kept` must then be confirmed."""
        return self.intake.take(Readings.of(parsed.received_s, parsed.readings), now_s, kept)

    def drops(self, parsed: Parsed, taken: Taken) -> list[str]:
        """Says which of its readings did not count, and which of those that wait are sure not to."""
        drops = dict(taken.job.drops)
        if not taken.job.done:
            for sensor, kind, time_s, value in parsed.readings:
                if cause := self.core.objection(kind, time_s, value, parsed.received_s):
                    drops.setdefault((f"{sensor}/{kind}", cause), time_s)
        return [f"{name!r}, first at {time_s:.3f}: {DROPS[cause]}" for (name, cause), time_s in drops.items()]


def elapsed_s() -> float:
    """A monotonic clock that, where there is one, also runs while the machine is suspended."""
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))
