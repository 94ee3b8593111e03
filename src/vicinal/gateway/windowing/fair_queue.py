"""Holds messages that are too much work to file at once, so that no sender can keep the others waiting."""

from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from vicinal.gateway.datagram import Datagram

BYTES_MAX = 16 << 20
MESSAGE_BYTES = 600
"""What a waiting message takes, beside its own bytes."""
WORK_PER_S = 4000
"""What each sender may have done as its messages come. A unit is about what filing one reading takes."""
WORK_PER_TURN = 1500
TURN_GAP_S = 0.01


@dataclass(slots=True)
class _Message:
    pieces: Iterator[Datagram]
    size: int
    came_s: float


class FairQueue:
    """`file` takes a piece and the time that it came, and returns the work that it took."""

    def __init__(self, file: Callable[[Datagram, float], int]) -> None:
        self._file = file
        self._waiting: dict[str, deque[_Message]] = {}
        self._sizes: Counter[str] = Counter()
        self._spent: Counter[str] = Counter()
        self._second = 0

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def add(
        self, sender: str, pieces: Iterator[Datagram], size: int, now_s: float, at_once: bool
    ) -> str | None:
        """Files what the sender's allowance covers, and keeps the rest. Names a sender who lost a message."""
        if int(now_s) != self._second:
            self._second, self._spent = int(now_s), Counter()
        while at_once and self._spent[sender] < WORK_PER_S:
            if (piece := next(pieces, None)) is None:
                return None
            self._spent[sender] += self._file(piece, now_s)
        self._waiting.setdefault(sender, deque()).append(_Message(pieces, size + MESSAGE_BYTES, now_s))
        self._sizes[sender] += size + MESSAGE_BYTES
        greediest = None
        while self._sizes.total() > BYTES_MAX:
            greediest = max(self._sizes, key=self._sizes.__getitem__)
            self._remove(greediest, -1)
        return greediest

    def work(self) -> None:
        """One turn, in which the senders take a piece each."""
        done = 0
        while self._waiting and done < WORK_PER_TURN:
            sender = next(iter(self._waiting))
            messages = self._waiting[sender] = self._waiting.pop(sender)
            if (piece := next(messages[0].pieces, None)) is None:
                self._remove(sender, 0)
            else:
                done += self._file(piece, messages[0].came_s)

    def _remove(self, sender: str, place: int) -> None:
        messages = self._waiting[sender]
        self._sizes[sender] -= messages[place].size
        del messages[place]
        if not messages:
            del self._waiting[sender], self._sizes[sender]
