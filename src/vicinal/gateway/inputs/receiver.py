"""Parses the messages of one input, hands their readings to the gateway, and accounts for the rest."""

from collections.abc import Callable

from vicinal.core.errors import InputError
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.frames import Frames
from vicinal.gateway.inputs.mapping import MappedParser
from vicinal.gateway.inputs.readings import Message, Parsed, Sensors
from vicinal.gateway.inputs.senml import parse_senml
from vicinal.gateway.inputs.settings import PayloadSettings

READING_BYTES = 200


class Receiver:
    """`nudge` is called when the core has something to do sooner than it last said."""

    def __init__(self, core: GatewayCore, settings: PayloadSettings, nudge: Callable[[], None]) -> None:
        self.core = core
        self._nudge = nudge
        self._file, self._sensors = core.file, Sensors(core.file)
        self._parse = (
            parse_senml
            if settings.format == "senml"
            else MappedParser(settings, core.file.kind_table, Frames())
        )
        self._heard_own = False

    def receive(self, message: Message, shared: bool = False) -> Parsed:
        """Parses a message and files its readings.

        On a `shared` topic, other gateways' sensors are no mistake.
        """
        core = self.core
        if core.file is not self._file:
            self._file, self._sensors = core.file, Sensors(core.file)
        try:
            parsed = self._parse(message, self._sensors)
        except InputError as error:
            parsed = Parsed(problems=[str(error)])
        core.counters["messages"] += 1
        if parsed.problems:
            core.counters["bad_messages"] += 1
            where = f" on {message.topic[:80]!r}" if message.topic else ""
            count = core.counters["bad_messages"]
            core.notices.tell("message", f"{count:,} bad messages, the last{where}: {parsed.problems[0]}")
        if parsed.undated:
            core.tally.add("undated", message.topic, parsed.undated)
        if parsed.readings:
            if shared and not self._heard_own:
                core.tally.retract("unknown_sensor", core.notices)
            self._heard_own, size = True, READING_BYTES * len(parsed.readings)
            if core.take(parsed.readings[0].sensor, parsed.pieces(), size, message.received_s):
                self._nudge()
        for name in parsed.unknown:
            core.tally.add("not_ours" if shared and self._heard_own else "unknown_sensor", name)
        return parsed
