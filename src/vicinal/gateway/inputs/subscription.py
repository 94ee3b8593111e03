"""Names a gateway's sessions with a broker, and remembers former ones, with the settings of their time.

A session's name follows from the settings alone, so that a gateway with a new disk finds its queue.
"""

import hashlib
import re
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
from paho.mqtt.client import topic_matches_sub

from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.receiver import of_source
from vicinal.gateway.inputs.settings import MqttSettings, PayloadSettings, broker_of
from vicinal.gateway.memo import Memo

NAME = "sessions"
DRAINED_KEPT = 20
"""Held messages may be read again after their topic's queue is drained."""
TWINS_MAX = 20_000
_SHARE = re.compile(r"^\$(share/[^/]+|queue)/")


class Session(NamedTuple):
    topic: str
    client_id: str

    def matches(self, published_on: str) -> bool:
        return topic_matches_sub(_SHARE.sub("", self.topic), published_on)


class _Use(msgspec.Struct):
    """How a session was last used."""

    source: str
    """The one that reads it, which may have taken it over."""
    made_by: str
    broker: tuple[str, int]
    user: str
    settings: PayloadSettings
    is_drained: bool = False


class _Record(msgspec.Struct):
    owner: str
    sessions: list[tuple[Session, _Use]]
    """The latest last."""


class Subscriptions:
    """The sessions of all a gateway's sources, since topics can be split among those or merged."""

    def __init__(self, core: GatewayCore, sources: Mapping[str, MqttSettings]) -> None:
        self._sources, self._owner = sources, f"{core.site} {core.gateway}"
        self.memo: Memo[_Record] = Memo(core.spool.data_dir / NAME, _Record, core.notices)
        kept = self.memo.read()
        known = dict(kept.sessions) if kept and kept.owner == self._owner else {}
        present = dict(_session_of(core, *each) for each in sources.items())
        self.own = {use.source: session for session, use in present.items()}
        heirs = [(session, use) for session, use in present.items() if not _is_own(session, known)]
        self._uses = {
            session: use if use.source in sources else _taken_over(session, use, heirs)
            for session, use in known.items()
            if session not in present
        } | present
        self._twins: dict[tuple[Session, int], deque[float]] = {}
        """By session and a message's hash: when other sessions brought what it may bring too."""
        self._index()
        if kept != self._record():
            self.memo.write(self._record())

    def _index(self) -> None:
        read = [each for each, use in self._uses.items() if use.source in self.own and not use.is_drained]
        self.former = [each for each in read if each not in self.own.values()]
        """Those that may still have a queue, the latest last."""
        broker = {each: self._uses[self.own[self.source_of(each)]].broker for each in read}
        self.beside = {
            one: [
                other
                for other in read
                if other != one and broker[other] == broker[one] and not {one, other}.isdisjoint(self.former)
            ]
            for one in read
        }
        """By session: the others that may bring the same messages while a former one lasts."""

    def source_of(self, session: Session) -> str:
        return self._uses[session].source

    def heirs(self) -> dict[str, str]:
        """By departed source, the one that has taken it over."""
        pairs = ((use.made_by, use.source) for use in self._uses.values())
        return {source: heir for source, heir in pairs if heir in self.own and source not in self.own}

    def later_than(self, session: Session) -> list[Session]:
        """Those of its broker that followed a former session."""
        order = list(self._uses)
        return [each for each in self.beside[session] if order.index(each) > order.index(session)]

    def former_for(self, session: Session, published_on: str) -> str:
        """The client id of the latest former session that had the topic before this present one, if any."""
        return next((each.client_id for each in self.beside[session][::-1] if each.matches(published_on)), "")

    def settings_for(self, source: str, published_on: str, queued_for: str = "") -> PayloadSettings:
        """Those of the session that it was queued for, or else of the latest that matches."""
        for session, use in self._uses.items() if queued_for else ():
            if session.client_id == queued_for:
                return use.settings
        if len(self._uses) > len(self.own) and not self.own[source].matches(published_on):
            broker = self._uses[self.own[source]].broker
            for session, use in reversed(self._uses.items()):
                is_near = use.source == source or (use.source in self.own and use.broker == broker)
                if is_near and session.matches(published_on):
                    return use.settings
        return self._sources[source]

    def expect_twins(self, session: Session, published_on: str, payload: bytes, came_s: float) -> None:
        """Call it when this session has brought a message. One with no time would count twice."""
        for other in self.beside[session]:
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
        self._uses[session].is_drained = True
        for each in [each for each, use in self._uses.items() if use.is_drained][:-DRAINED_KEPT]:
            del self._uses[each]
        self._twins = {key: each for key, each in self._twins.items() if each and key[0] != session}
        self._index()
        self.memo.write(self._record())

    def _record(self) -> _Record:
        return _Record(self._owner, list(self._uses.items()))


def _session_of(core: GatewayCore, source: str, settings: MqttSettings) -> tuple[Session, _Use]:
    """It leaves out the password."""
    broker = broker_of(settings, core.gateway)
    name = f"{of_source(core.site, source)} {core.gateway} {broker.topic}"
    session = Session(broker.topic, f"vicinal{hashlib.sha256(name.encode()).hexdigest()[:16]}")
    payloads = PayloadSettings(**{key: getattr(settings, key) for key in PayloadSettings.__struct_fields__})
    return session, _Use(source, source, (broker.host, broker.port), broker.username or "", payloads)


def _is_own(session: Session, known: dict[Session, _Use]) -> bool:
    """Whether it is already its source's latest."""
    return session in {use.source: each for each, use in known.items()}.values()


def _taken_over(session: Session, use: _Use, heirs: list[tuple[Session, _Use]]) -> _Use:
    """A departed source's session goes to a new one of its account, or of its host and topic.

    With no such heir, it waits for its source.
    """
    for own, heir in sorted(heirs, key=lambda pair: pair[0].topic != session.topic):
        is_renamed = (heir.broker[0], own.topic) == (use.broker[0], session.topic)
        if is_renamed or (heir.broker, heir.user) == (use.broker, use.user):
            return msgspec.structs.replace(use, source=heir.source)
    return use
