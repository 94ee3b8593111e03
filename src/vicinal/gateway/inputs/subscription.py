"""Names a gateway's sessions with a broker, and remembers former ones, with the settings of their time.

A session's name follows from the settings alone, so that a gateway with a new disk finds its queue.
"""

import hashlib
from collections.abc import Iterable, Mapping
from operator import attrgetter
from typing import NamedTuple

import msgspec
from paho.mqtt.client import topic_matches_sub

from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.past_settings import PastSettings, Reader
from vicinal.gateway.inputs.queues import Queues
from vicinal.gateway.inputs.receiver import of_source
from vicinal.gateway.inputs.settings import (
    MqttSettings,
    PayloadSettings,
    broker_of,
    given_topic,
    payload_settings,
    readable_pair,
    unshared,
)
from vicinal.gateway.inputs.twins import Twins
from vicinal.gateway.memo import Memo

NAME = "sessions"
UNSHARED = "a shared subscription gives each message to only one gateway, and so would lose readings"


class Session(NamedTuple):
    topic: str
    client_id: str

    def matches(self, published_on: str) -> bool:
        return _matches(self.topic, published_on)


class _Use(msgspec.Struct, omit_defaults=True):
    """How a session was last used."""

    source: str
    """The one that reads it, which may have taken it over."""
    broker: tuple[str, int]
    user: str
    settings: PayloadSettings
    whole_settings: PayloadSettings | None = None
    """If `settings` lacks some. Level 3 passes over this key."""

    @property
    def stored(self) -> PayloadSettings:
        return self.whole_settings or self.settings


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
        self._index()
        latest = {use.source: session for session, use in known.items()}.values()
        earlier = [each.client_id for each in self.former if each not in latest]
        self.twins, self.queues = Twins(core.spool.data_dir, earlier, bool(self.former)), Queues(core)
        self.past = PastSettings(core, self._readers(present))
        if kept != self._record():
            self.memo.write(self._record())

    def _index(self) -> None:
        read = [each for each, use in self._uses.items() if use.source in self.own]
        self.former = [each for each in read if each not in self.own.values()]
        """Those that may still have a queue, the latest last."""
        self._are_ends_noted = False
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

    def later_than(self, session: Session) -> list[Session]:
        """Those of its broker that followed a former session."""
        order = list(self._uses)
        return [each for each in self.beside[session] if order.index(each) > order.index(session)]

    def settings_of(self, session: Session) -> PayloadSettings:
        use = self._uses[session]
        return use.stored if session in self.former else self._sources[use.source]

    def latest_for(self, session: Session, published_on: str) -> Session:
        """The last of those after this one that has its account and the topic, or else this one."""
        account, later = attrgetter("broker", "user"), self.later_than(session)
        own = [each for each in later if account(self._uses[each]) == account(self._uses[session])]
        return next((each for each in reversed(own) if each.matches(published_on)), session)

    def earlier_settings(
        self, session: Session, published_on: str, stamp_s: float
    ) -> list[PayloadSettings | None]:
        """Those that may have read a message which this session brings. None stands for unrecorded ones."""
        return [
            each.settings
            for each in self.past.since(stamp_s)
            if each.broker == self._uses[session].broker and _matches(each.topic, published_on)
        ]

    def own_earlier_settings(self, session: Session, stamp_s: float) -> list[PayloadSettings]:
        """Those by which its topic may have been read when a message of that time first came."""
        own = self._uses[session].broker, session.topic
        return [each.settings for each in self.past.since(stamp_s) if each.settings and each[:2] == own]

    def note_time(self, now_s: float) -> None:
        """Call it often, with a proved clock."""
        if not self._are_ends_noted:
            self._are_ends_noted = True
            self.past.note_ends(self._readers(self.beside), now_s)

    def _readers(self, sessions: Iterable[Session]) -> list[Reader]:
        return [Reader(self._uses[each].broker, each.topic, self._uses[each].stored) for each in sessions]

    def expect_twins(self, session: Session, published_on: str, payload: bytes, came_s: float) -> None:
        """Call it when this session has brought a message."""
        for other in self.beside[session]:
            if other.matches(published_on):
                self.twins.expect(other.client_id, published_on, payload, came_s)

    def forget(self, session: Session) -> None:
        del self._uses[session]
        self._index()
        self.memo.write(self._record())
        if not (self.former or self.memo.is_behind):
            self.twins.clear()

    def _record(self) -> _Record:
        return _Record(self._owner, list(self._uses.items()))


def _matches(topic: str, published_on: str) -> bool:
    return topic_matches_sub(unshared(topic), published_on)


def _session_of(core: GatewayCore, source: str, settings: MqttSettings) -> tuple[Session, _Use]:
    broker = broker_of(settings, core.gateway)
    if (topic := broker.topic) != (given := given_topic(settings, core.gateway)):
        text = f"it subscribes to {topic[:80]!r} instead. Put that in place of {given[:80]!r}"
        core.notices.tell(of_source("share", source), f"{UNSHARED}: {text}")
    name = f"{of_source(core.site, source)} {core.gateway} {topic}"
    session = Session(topic, f"vicinal{hashlib.sha256(name.encode()).hexdigest()[:16]}")
    return session, _Use(
        source, (broker.host, broker.port), broker.username or "", *readable_pair(payload_settings(settings))
    )


def _is_own(session: Session, known: dict[Session, _Use]) -> bool:
    """Whether it is already its source's latest."""
    return session in {use.source: each for each, use in known.items()}.values()


def _taken_over(session: Session, use: _Use, heirs: list[tuple[Session, _Use]]) -> _Use:
    """A departed source's session goes to a new one of its account, or to one with a new port or first user.

    With no such heir, it waits for its source.
    """
    fitting = [
        ((heir.user != use.user, heir.broker != use.broker, own.topic != session.topic), heir.source)
        for own, heir in heirs
        if heir.broker[0] == use.broker[0]
        and use.user in (heir.user, "")
        and ((heir.broker, heir.user) == (use.broker, use.user) or own.topic == session.topic)
    ]
    return msgspec.structs.replace(use, source=min(fitting)[1]) if fitting else use
