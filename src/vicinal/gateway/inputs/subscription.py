"""Names a gateway's sessions with a broker, and remembers former topics, each with the settings of its time.

A session's name follows from the settings alone, so that a gateway with a new disk finds its queue.
"""

import hashlib
import re
from collections import Counter
from typing import NamedTuple

from paho.mqtt.client import topic_matches_sub

from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.memo import Memo

DRAINED_KEPT = 4
"""Held messages may be read again after their topic's queue is drained."""
TWINS_MAX = 20_000
_SHARE = re.compile(r"^\$(share/[^/]+|queue)/")


class _Record(NamedTuple):
    owner: str
    topics: list[str]
    settings: dict[str, PayloadSettings] = {}  # noqa: RUF012
    """By topic, the latest last."""


class Subscriptions:
    def __init__(self, receiver: Receiver, topic: str) -> None:
        core, self.topic, self._present = receiver.core, topic, receiver.settings
        self._owner = f"{receiver.own(core.site)} {core.gateway}"
        self.memo: Memo[_Record] = Memo(core.spool.data_dir / receiver.own("session"), _Record, core.notices)
        if not (kept := self.memo.read()) or kept.owner != self._owner:
            kept = _Record(self._owner, [])
        self.former = [each for each in kept.topics if each != topic]
        """The topics whose sessions may still have a queue."""
        wanted = {*self.former, *list(kept.settings)[-DRAINED_KEPT - 1 :]} - {topic}
        self._settings = {name: each for name, each in kept.settings.items() if name in wanted}
        self._twins: Counter[tuple[str, int]] = Counter()
        """By a session's topic and a message's hash: its copies of what another session has brought."""
        if kept != self._record():
            self.memo.write(self._record())

    def client_id(self, topic: str) -> str:
        return "vicinal" + hashlib.sha256(f"{self._owner} {topic}".encode()).hexdigest()[:16]

    def settings_for(self, published_on: str) -> PayloadSettings:
        """Those of the latest topic that matches, so that a message in two sessions has one meaning."""
        latest_first = (
            [(self.topic, self._present), *reversed(self._settings.items())] if self._settings else []
        )
        for topic, settings in latest_first:
            if _matches(topic, published_on):
                return settings
        return self._present

    def expect_twins(self, session: str, published_on: str, payload: bytes) -> None:
        """Call it when this topic's session has brought a message. One with no time would count twice."""
        for other in {self.topic, *self.former} - {session}:
            if len(self._twins) < TWINS_MAX and _matches(other, published_on):
                self._twins[other, hash((published_on, payload))] += 1

    def take_twin(self, session: str, published_on: str, payload: bytes) -> bool:
        """Returns whether another session has brought this message."""
        if not self._twins or (key := (session, hash((published_on, payload)))) not in self._twins:
            return False
        if count := self._twins.pop(key) - 1:
            self._twins[key] = count
        return True

    def forget(self, topic: str) -> None:
        self.former.remove(topic)
        self._twins = Counter({key: count for key, count in self._twins.items() if key[0] != topic})
        self.memo.write(self._record())

    def _record(self) -> _Record:
        """It leaves out the broker's address and password."""
        own = PayloadSettings(
            **{name: getattr(self._present, name) for name in PayloadSettings.__struct_fields__}
        )
        return _Record(self._owner, [*self.former, self.topic], self._settings | {self.topic: own})


def _matches(topic: str, published_on: str) -> bool:
    return topic_matches_sub(_SHARE.sub("", topic), published_on)
