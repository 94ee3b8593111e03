"""Names a gateway's sessions with a broker, and remembers former ones, with the settings of their time.

A session's name follows from the settings alone, so that a gateway with a new disk finds its queue.
"""

import hashlib
import re
from collections import deque
from collections.abc import Collection, Iterator
from typing import NamedTuple

import msgspec
from paho.mqtt.client import topic_matches_sub

from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import Broker, PayloadSettings
from vicinal.gateway.memo import Memo

NAME = "session"
DRAINED_KEPT = 4
"""Held messages may be read again after their topic's queue is drained."""
TWINS_MAX = 20_000
_SHARE = re.compile(r"^\$(share/[^/]+|queue)/")


class Session(NamedTuple):
    topic: str
    client_id: str

    def matches(self, published_on: str) -> bool:
        return topic_matches_sub(_SHARE.sub("", self.topic), published_on)


class _Record(msgspec.Struct):
    owner: str
    account: str
    sessions: list[Session] = []
    settings: list[tuple[Session, PayloadSettings]] = []
    """The latest last."""


class Subscriptions:
    def __init__(self, receiver: Receiver, broker: Broker, sources: Collection[str] = ("",)) -> None:
        """A new source takes over the sessions of its account whose source is no longer among `sources`."""
        core, topic, self._present = receiver.core, broker.topic, receiver.settings
        digest = hashlib.sha256(f"{receiver.own(core.site)} {core.gateway} {topic}".encode()).hexdigest()
        self.own = Session(topic, f"vicinal{digest[:16]}")
        self._whose = f"{core.site} {core.gateway}", f"{broker.username or ''}@{broker.host}:{broker.port}"
        self.memo: Memo[_Record] = Memo(core.spool.data_dir / receiver.own(NAME), _Record, core.notices)
        kept = self.memo.read()
        found = (
            {self.memo: kept}
            if kept and kept.sessions and kept.owner == self._whose[0]
            else dict(self._orphans(core, sources))
        )
        sessions = dict.fromkeys(each for record in found.values() for each in record.sessions)
        self.former = [each for each in sessions if each != self.own]
        """Those that may still have a queue, the latest last."""
        settings = dict(each for record in found.values() for each in record.settings)
        wanted = {*self.former, *list(settings)[-DRAINED_KEPT - 1 :]} - {self.own}
        self._settings = {session: each for session, each in settings.items() if session in wanted}
        self._twins: dict[tuple[Session, int], deque[float]] = {}
        """By session and a message's hash: when other sessions brought what it may bring too."""
        if kept != self._record():
            self.memo.write(self._record())
        for orphan in () if self.memo.is_behind else found.keys() - {self.memo}:
            orphan.write(_Record(*self._whose))

    def _orphans(
        self, core: GatewayCore, sources: Collection[str]
    ) -> Iterator[tuple[Memo[_Record], _Record]]:
        for path in sorted(core.spool.data_dir.glob(f"{NAME}*")):
            if not path.suffix and path.name.partition("@")[2] not in sources:
                memo: Memo[_Record] = Memo(path, _Record, core.notices)
                if (record := memo.read()) and (record.owner, record.account) == self._whose:
                    yield memo, record

    def settings_for(self, published_on: str, queued_for: str = "") -> PayloadSettings:
        """Those of the session that it was queued for, or else of the latest that matches."""
        for session, settings in self._settings.items():
            if session.client_id == queued_for:
                return settings
        if self._settings and not self.own.matches(published_on):
            for session, settings in reversed(self._settings.items()):
                if session.matches(published_on):
                    return settings
        return self._present

    def expect_twins(self, session: Session, published_on: str, payload: bytes, came_s: float) -> None:
        """Call it when this session has brought a message. One with no time would count twice."""
        for other in {self.own, *self.former} - {session}:
            if other.matches(published_on):
                key = other, hash((published_on, payload))
                self._twins.setdefault(key, deque(maxlen=TWINS_MAX)).append(came_s)
                if len(self._twins) > TWINS_MAX:
                    del self._twins[next(iter(self._twins))]

    def has_twin(self, session: Session, published_on: str, payload: bytes, after_s: float) -> bool:
        """As `take_twin`, but it leaves the twin expected."""
        arrivals_s = self._twins.get((session, hash((published_on, payload))))
        return bool(arrivals_s and arrivals_s[-1] >= after_s)

    def take_twin(self, session: Session, published_on: str, payload: bytes, after_s: float) -> bool:
        """Returns whether another session has brought this message, which was published after `after_s`."""
        arrivals_s = self._twins.get((session, hash((published_on, payload)))) if self._twins else None
        while arrivals_s:
            if arrivals_s.popleft() >= after_s:
                return True
        return False

    def forget(self, session: Session) -> None:
        self.former.remove(session)
        self._twins = {key: each for key, each in self._twins.items() if each and key[0] != session}
        self.memo.write(self._record())

    def _record(self) -> _Record:
        """It leaves out the password."""
        own = {name: getattr(self._present, name) for name in PayloadSettings.__struct_fields__}
        settings = self._settings | {self.own: PayloadSettings(**own)}
        return _Record(*self._whose, [*self.former, self.own], list(settings.items()))
