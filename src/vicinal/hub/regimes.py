"""Makes twins read each MQTT message by the same settings while inputs.toml changes. Decisions only.

Hubs are restarted in turn, and both read every message. Two scales, or two ways to find the time, would make
two readings of one. So hubs share a list of *regimes*: which settings are in force, from which tick. A hub
begins one with its own settings only once no running twin has others. Until then, and for what the stream has
from before that tick, the settings in force decide every sensor to which they give a reading.
"""

import logging
from collections.abc import Sequence
from itertools import compress

import msgspec
import numpy as np

from vicinal.core.errors import InputError
from vicinal.gateway.inputs.frames import FrameMemory
from vicinal.gateway.inputs.settings import MqttSettings, PayloadSettings
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub.lists import Lists
from vicinal.hub.parsing import Input, Outcome
from vicinal.hub.readings import Heard
from vicinal.hub.twins import Regime

REGIMES = "regimes"
"""The log's note of each input's."""
KEPT = 4
NOTICE_TICKS = 6
"""A regime begins this far ahead, so that twins hear of it in time."""
ABSENT_S = 5.0
"""A twin that has given no sign of life for so long does not hold a change up."""

log = logging.getLogger("vicinal.hub")


class Regimes:
    """One input's. `source` reads by this hub's own settings, and `topic` is its own."""

    def __init__(self, source: Input, topic: str, known: list[Regime]) -> None:
        self._source, self.known = source, known
        """The latest last."""
        plain = {key: getattr(source.settings, key) for key in PayloadSettings.__struct_fields__}
        self.own = Regime(0, 0, source.digest, topic, msgspec.json.encode(PayloadSettings(**plain)))
        self._readers: dict[tuple[str, str], Input | None] = {}
        self._lists: Lists | None = None

    @property
    def is_in_force(self) -> bool:
        return bool(self.known) and self.known[-1].gist == self.own.gist

    def adopt(self, others: list[Regime]) -> bool:
        """Takes a twin's list if that is the later. Returns whether it was."""
        if is_later := bool(others) and (not self.known or others[-1].rank > self.known[-1].rank):
            self.known = others
        return is_later

    def begin(self, since: int) -> None:
        """No hub has reached this tick, and none that runs has other settings."""
        serial = self.known[-1].serial + 1 if self.known else 0
        self.known = [*self.known[1 - KEPT :], self.own._replace(serial=serial, since=since)]

    def other_at(self, tick: int, lists: Lists) -> Input | None:
        """A reader by the settings that are in force at this tick, unless they are this hub's own."""
        if not self.known:
            return None
        regime = next((each for each in reversed(self.known) if each.since <= tick), self.known[0])
        if regime.gist == self.own.gist:
            return None
        if lists is not self._lists:
            self._lists, self._readers = lists, {}
        if regime.gist not in self._readers:
            self._readers[regime.gist] = self._reader_of(regime, lists)
        return self._readers[regime.gist]

    def _reader_of(self, regime: Regime, lists: Lists) -> Input | None:
        """It names no problem. None if no hub can run by those settings any more."""
        try:
            settings = msgspec.json.decode(regime.settings, type=MqttSettings)
            settings = msgspec.structs.replace(settings, url=f"mqtt://broker/{regime.topic}")
            reader = Input(self._source.name, settings, FrameMemory(), Tally(), _Untold(""))
            reader.follow(lists)
        except (msgspec.DecodeError, InputError) as error:
            log.warning("%s: the former settings no longer apply: %s", self._source.name, error)
            return None
        return reader


class _Untold(Notices):
    def tell(self, topic: str, text: str) -> None:
        pass


def overrule(
    outcome: Outcome,
    other: Input,
    topics: Sequence[str],
    payloads: Sequence[bytes],
    received_s: float,
    retained: bool,
) -> bool:
    """Puts in the readings that the `other` settings give, in place of any of the same message and sensor.

    Returns whether their topic has all of these messages.
    """
    parts, places = [], np.flatnonzero(is_shared := [other.may_bring(each) for each in topics])
    while len(places):
        chosen = places.tolist()
        read = other.read(
            [topics[at] for at in chosen], [payloads[at] for at in chosen], received_s, retained
        )
        parts.append(read.heard._replace(message=places[read.heard.message]))
        places = places[read.count :]
    ruling, own = Heard.joined(parts), outcome.heard
    taken = set(zip(ruling.message.tolist(), ruling.key.tolist(), strict=True))
    is_kept = [each not in taken for each in zip(own.message.tolist(), own.key.tolist(), strict=True)]
    outcome.heard = Heard.joined([ruling, own.at(np.array(is_kept, bool))])
    outcome.ambiguous = list(compress(outcome.ambiguous, (row[:2] not in taken for row in outcome.ambiguous)))
    return all(is_shared)
