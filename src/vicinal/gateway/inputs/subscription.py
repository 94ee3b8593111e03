"""Keeps one session with a broker across changes of the topic, since its queue goes with the session."""

import hashlib
from typing import NamedTuple

from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import Broker
from vicinal.gateway.memo import Memo


class _Session(NamedTuple):
    owner: str
    client_id: str
    topics: list[str]


class Subscription:
    def __init__(self, receiver: Receiver, broker: Broker) -> None:
        core, self._topic = receiver.core, broker.topic
        self._owner = f"{receiver.own(core.site)} {core.gateway}"
        self._memo: Memo[_Session] = Memo(
            core.spool.data_dir / receiver.own("session"), _Session, core.notices
        )
        if (kept := self._memo.read()) is None or kept.owner != self._owner:
            name = hashlib.sha256(f"{self._owner} {self._topic}".encode()).hexdigest()
            kept = _Session(self._owner, f"vicinal{name[:16]}", [])
        self.client_id = kept.client_id
        self.former = [topic for topic in kept.topics if topic != self._topic]
        """The topics that the session may still have, and is to leave once it has the present one."""
        if self._topic not in kept.topics:
            self._save()

    def forget_former(self) -> None:
        self.former = []
        self._save()

    def _save(self) -> None:
        self._memo.write(_Session(self._owner, self.client_id, [*self.former, self._topic]))
