"""Names a gateway's sessions with a broker, and remembers those of former topics until they are drained.

A session's name follows from the settings alone, so that a gateway with a new disk finds its queue.
"""

import hashlib
from typing import NamedTuple

from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.memo import Memo


class _Record(NamedTuple):
    owner: str
    topics: list[str]


class Subscriptions:
    def __init__(self, receiver: Receiver, topic: str) -> None:
        core, self.topic = receiver.core, topic
        self._owner = f"{receiver.own(core.site)} {core.gateway}"
        self._memo: Memo[_Record] = Memo(core.spool.data_dir / receiver.own("session"), _Record, core.notices)
        topics = kept.topics if (kept := self._memo.read()) and kept.owner == self._owner else []
        self.former = [each for each in topics if each != topic]
        """The topics whose sessions may still have a queue."""
        if topic not in topics:
            self._save()

    def client_id(self, topic: str) -> str:
        return "vicinal" + hashlib.sha256(f"{self._owner} {topic}".encode()).hexdigest()[:16]

    def forget(self, topic: str) -> None:
        self.former.remove(topic)
        self._save()

    def _save(self) -> None:
        self._memo.write(_Record(self._owner, [*self.former, self.topic]))
