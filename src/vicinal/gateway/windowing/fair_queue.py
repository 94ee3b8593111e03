"""Holds messages that are too much work to file at once, so that no sender can keep the others waiting."""

from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from vicinal.gateway.clock import TimeBase
from vicinal.gateway.datagram import Datagram

BYTES_MAX = 16 << 20
KEPT_BYTES_MAX = 12 << 20
"""Past this, a sender that has a message waiting is asked to hold back the next."""
KEPT_BYTES_SPARE = 2 << 20
"""For the other senders, so that one's backlog does not shut them out."""
MESSAGE_BYTES = 600
"""What a waiting message takes, beside its own bytes."""
WORK_PER_S = 4000
"""What each sender may have done as its messages come. A unit is about what filing one reading takes."""
WORK_PER_TURN = 1500
TURN_GAP_S = 0.01


@dataclass(slots=True, eq=False)
class Job:
    """The filing of one message."""

    sender: str
    """One of its sensors."""
    pieces: Iterator[Datagram]
    size: int
    came_s: float
    kept: bool = False
    """Its sender is told that it is safe, so it is never dropped to make room."""
    prompt: bool = False
    """It is live and little work, so it need not wait for its turn."""
    basis: TimeBase | None = None
    """The earlier clock to file it under, if not the present one."""
    ended: tuple[int, ...] | None = None
    """For a message from the log: the clocks that had ended when it came. No later one stamped it."""
    done: bool = False
    """It is filed, or was dropped."""
    shed: bool = False
    """It was dropped."""
    drops: dict[tuple[str, str], float] = field(default_factory=dict)
    """By sensor and cause: the time of the first of its readings that did not count."""


class FairQueue:
    """`file` takes a piece and its job, and returns the work that it took."""

    def __init__(self, file: Callable[[Datagram, Job], int]) -> None:
        self._file = file
        self._waiting: dict[str, deque[Job]] = {}
        self._sheddable: Counter[str] = Counter()
        self._kept = 0
        """Both are bytes."""
        self._spent: Counter[str] = Counter()
        self._second = 0

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def has_room(self, sender: str) -> bool:
        """Whether to take another of its messages that would have to be kept."""
        return self._kept < KEPT_BYTES_MAX + KEPT_BYTES_SPARE * (sender not in self._waiting)

    def add(self, job: Job, at_once: bool) -> str | None:
        """Files what the sender's allowance covers, and keeps the rest. Names a sender who lost a message."""
        if int(job.came_s) != self._second:
            self._second, self._spent = int(job.came_s), Counter()
        while at_once and self._spent[job.sender] < WORK_PER_S:
            if (piece := next(job.pieces, None)) is None:
                job.done = True
                return None
            self._spent[job.sender] += self._file(piece, job)
        self._waiting.setdefault(job.sender, deque()).append(job)
        self._charge(job, 1)
        greediest = None
        while self._sheddable and self._sheddable.total() > max(BYTES_MAX - self._kept, KEPT_BYTES_SPARE):
            greediest = max(self._sheddable, key=self._sheddable.__getitem__)
            jobs = self._waiting[greediest]
            place = -1 - next(back for back, each in enumerate(reversed(jobs)) if not each.kept)
            jobs[place].shed = True
            self._remove(greediest, place)
        return greediest

    def work(self) -> None:
        """One turn, in which the senders take a piece each."""
        done = 0
        while self._waiting and done < WORK_PER_TURN:
            sender = next(iter(self._waiting))
            jobs = self._waiting[sender] = self._waiting.pop(sender)
            if (piece := next(jobs[0].pieces, None)) is None:
                self._remove(sender, 0)
            else:
                done += self._file(piece, jobs[0])

    def leave_under(self, basis: TimeBase) -> None:
        """The clock that timed the waiting messages has ended."""
        for jobs in self._waiting.values():
            for job in jobs:
                job.basis = job.basis or basis

    def _remove(self, sender: str, place: int) -> None:
        jobs = self._waiting[sender]
        job = jobs[place]
        job.done, job.pieces = True, iter(())
        self._charge(job, -1)
        del jobs[place]
        if not jobs:
            del self._waiting[sender]

    def _charge(self, job: Job, sign: int) -> None:
        size = sign * (job.size + MESSAGE_BYTES)
        if job.kept:
            self._kept += size
        else:
            self._sheddable[job.sender] += size
            if not self._sheddable[job.sender]:
                del self._sheddable[job.sender]
