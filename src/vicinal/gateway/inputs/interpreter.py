"""Reads an MQTT session's messages: by which settings, whether each is new, and how it is dated."""

import asyncio
import time
from collections.abc import Sequence

from paho.mqtt.client import MQTTMessage

from vicinal.gateway.inputs.bridges import Bridges
from vicinal.gateway.inputs.freshness import is_datable
from vicinal.gateway.inputs.mqtt_link import Connection
from vicinal.gateway.inputs.readings import Message, Parsed, Reading
from vicinal.gateway.inputs.receiver import AGE_S_MAX, Receiver, elapsed_s
from vicinal.gateway.inputs.retained import RetainedCopies
from vicinal.gateway.inputs.settings import MqttSettings, PayloadSettings
from vicinal.gateway.inputs.subscription import Session, Subscriptions
from vicinal.gateway.intake import Taken

PROBE_GAPS_S = 1.0, 10.0
"""The least and the most. Within those it is a tenth of the period."""
TWO_MEANINGS = "readings are only in uncounted.csv, as other settings of inputs.toml may have counted them"


class Interpreter:
    def __init__(
        self,
        settings: MqttSettings,
        receiver: Receiver,
        subscriptions: Subscriptions,
        session: Session,
        later: Sequence[Session],
    ) -> None:
        """A former session has `later` ones."""
        self._settings, self._receiver, self._subscriptions = settings, receiver, subscriptions
        self._own, self._later = session, later
        period_s = receiver.core.timing.period_s
        self.probe_gap_s = min(max(period_s / 10, PROBE_GAPS_S[0]), PROBE_GAPS_S[1])
        self.bridges, self.copies = Bridges(), RetainedCopies(period_s)
        self.heard, self.has_undated = asyncio.Event(), False
        self._ambiguous: list[Reading] = []
        """Readings that may have two meanings, and are yet to be saved."""

    def take(
        self, connection: Connection, message: MQTTMessage, came_s: float, resumed: bool
    ) -> Taken | None:
        now_s, topic, payload = time.time(), message.topic, bytes(message.payload)
        if message.retain and (
            any(each.matches(topic) for each in self._later) or self.copies.take_answer(topic, payload)
        ):
            return None
        after_s = connection.freshness.published_after_s
        if not message.retain and self._subscriptions.twins.take(
            self._own.client_id, topic, payload, after_s
        ):
            self.heard.set()
            return None
        copy = not message.retain and self.copies.is_copy(topic, payload, came_s)
        settings = self._settings_for(connection, message)
        forwarded = self.may_be_forwarded(came_s, settings)
        # With no sign of a bridge, a copy may be a steady device's new reading, and so is withheld.
        retained = bool(message.retain) or (copy and forwarded)
        received_s = now_s - (elapsed_s() - came_s)
        age_s = came_s - after_s
        core = self._receiver.core
        fresh = not (forwarded or copy) and (
            is_datable(age_s, received_s, self.probe_gap_s + AGE_S_MAX, core.timing)
            or (
                core.clock_check.verified
                and 0 <= came_s - connection.stopped_s <= received_s % core.timing.window_s
            )
        )
        again = retained or bool(message.dup)
        waited = not again and (forwarded or age_s > core.timing.period_s + self.probe_gap_s)
        content = Message(payload, received_s, topic, again or not fresh, retained, waited, settings)
        parsed = self._receiver.parse(content, bool(settings.shared))
        if core.clock_check.verified and not core.clock.look():
            self._subscriptions.note_time(now_s)
        if message.retain and self.leaves_out(content, parsed, resumed):
            return None
        if self._may_have_counted(connection, content, parsed, bool(message.dup)):
            self._ambiguous += parsed.readings
            return None
        self.has_undated |= parsed.lacks_time
        if parsed.lacks_time and not copy and "check" in (self._settings.undated, settings.undated):
            self.copies.note(topic, payload, retained, came_s, self._receiver.period_s(parsed))
        self._receiver.hold(content, parsed)
        if (found := parsed.readings or parsed.undated) or parsed.unsettled:
            self.heard.set()
            if not message.retain:
                self._subscriptions.expect_twins(self._own, topic, payload, came_s)
        return self._receiver.take(parsed, now_s, kept=message.qos > 0) if found else None

    def _settings_for(self, connection: Connection, message: MQTTMessage) -> PayloadSettings:
        """Those of the session that had its topic when it was published."""
        own = self._own
        if self._later and connection.is_live:
            own = self._subscriptions.latest_for(own, message.topic)
        return self._subscriptions.settings_of(own)

    def _may_have_counted(self, connection: Connection, message: Message, parsed: Parsed, dup: bool) -> bool:
        """Whether a later session's settings, or this one's earlier ones, may have read it otherwise."""
        known, others = self._subscriptions, list[PayloadSettings]()
        if self._later and not (known.twins.is_whole or connection.is_live):
            others += [known.settings_of(each) for each in self._later if each.matches(message.topic)]
        if dup and parsed.readings:
            others += known.own_earlier_settings(self._own, max(each.time_s for each in parsed.readings))
        return any(self._receiver.counts_otherwise(message, parsed, each) for each in others)

    async def save_rest(self) -> bool:
        """Saves all but the readings that count. Returns False if the disk does not take that."""
        core = self._receiver.core
        if ambiguous := self._ambiguous.copy():
            try:
                for sensor, kind, time_s, value in ambiguous:
                    core.spool.keep_uncounted(f"{sensor}/{kind}", time_s, value)
            except OSError:
                return False
            if not await core.spool.sync():
                return False
            for each in ambiguous:
                core.tally.losses.add(TWO_MEANINGS, f"{each.sensor}/{each.kind}")
            del self._ambiguous[: len(ambiguous)]
        return await self._subscriptions.twins.save() and await self._receiver.save_held()

    def leaves_out(self, message: Message, parsed: Parsed, resumed: bool) -> bool:
        """For a retained one. Unless it came at QoS 0 during a stop, a session has brought it or will."""
        stamp_s, topic = max((each.time_s for each in parsed.readings), default=None), message.topic
        if was_read := stamp_s is not None and any(
            self._receiver.counts_otherwise(message, parsed, settings)
            if settings
            else resumed and self._settings.format != "senml"  # Which has one meaning.
            for settings in self._subscriptions.earlier_settings(self._own, topic, stamp_s)
        ):
            text = "is left out, as it is from the time of other settings, which may have counted it"
            self._receiver.tell("retained", f"the retained message on {topic[:80]!r} {text}")
        return was_read

    def may_be_forwarded(self, came_s: float, settings: PayloadSettings | None = None) -> bool:
        """Whether a message may have waited before it reached this broker, by its settings or the present."""
        undated = self._settings.undated, (settings or self._settings).undated
        return "withhold" in undated or ("check" in undated and self.bridges.may_replay(came_s))
