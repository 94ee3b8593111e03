"""Holds messages that are too much work to file at once, so that no sender can keep the others waiting."""

from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from itertools import chain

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
FAILURE_WORK = 50
STUCK_PIECES_MAX = 4000
"""Past this, the rest of a message waits behind a piece that the disk holds up, as pieces take memory."""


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
    stuck: list[Datagram] = field(default_factory=list)
    """The pieces that could not be filed for want of the disk, or of a verdict on the clock."""
    again: list[Datagram] = field(default_factory=list)
    """Those that are to be tried again, last first."""
    timed_by: TimeBase | None = None
    """For one that has stalled: the clock of its arrival, if that has ended since."""
    is_repeat: bool = False
    """Whether it comes from a part of the log that is in `Forgotten.reported`."""

    def abandon(self) -> None:
        """Nothing more of it is filed."""
        self.pieces, self.stuck, self.again = iter(()), [], []


class FairQueue:
    """`file` takes a piece and its job, and returns the work that it took.

    If that raises `OSError`, the job *stalls* once its other pieces are filed, until `take_stalled`.
    """

    def __init__(self, file: Callable[[Datagram, Job], int]) -> None:
        self._file = file
        self._waiting: dict[str, deque[Job]] = {}
        self._stalled: dict[str, deque[Job]] = {}
        self._stuck = 0
        self._sheddable: Counter[str] = Counter()
        self._kept = 0
        """Both are bytes."""
        self._spent: Counter[str] = Counter()
        self._second = 0

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def has_room(self, sender: str) -> bool:
        """Whether to take another of its messages that would have to be kept."""
        idle = sender not in self._waiting and sender not in self._stalled
        return self._kept < KEPT_BYTES_MAX + (KEPT_BYTES_SPARE if idle else 0)

    def may_wait(self) -> bool:
        """Whether one more piece can stall by choice, and hold up no other."""
        size = self._kept + self._sheddable.total()
        return self._stuck < STUCK_PIECES_MAX // 2 and size < KEPT_BYTES_MAX // 2

    def add(self, job: Job, at_once: bool) -> str | None:
        """Files what the sender's allowance covers, and keeps the rest. Names a sender who lost a message."""
        if int(job.came_s) != self._second:
            self._second, self._spent = int(job.came_s), Counter()
        while at_once and (job.prompt or self._spent[job.sender] < WORK_PER_S):
            if (piece := self._next_piece(job)) is None:
                job.done = not job.stuck
                return None if job.done else self._hold(self._stalled, job)
            work = self._try(piece, job)
            if not job.prompt:
                self._spent[job.sender] += work
        return self._hold(self._waiting, job)

    def work(self) -> None:
        """One turn, in which the senders take a piece each."""
        done = 0
        while self._waiting and done < WORK_PER_TURN:
            sender = next(iter(self._waiting))
            jobs = self._waiting[sender] = self._waiting.pop(sender)
            if (piece := self._next_piece(job := jobs[0])) is not None:
                done += self._try(piece, job)
                continue
            self._remove(self._waiting, job)
            if job.stuck:
                self._hold(self._stalled, job)
            else:
                job.done, job.pieces = True, iter(())

    def take_stalled(self) -> list[Job]:
        """Gives up the stalled jobs, ready to be added again."""
        jobs = [job for jobs in self._stalled.values() for job in jobs]
        for job in jobs:
            self._remove(self._stalled, job)
            job.again, job.stuck, job.prompt = [*job.again, *reversed(job.stuck)], [], False
        self._stuck = 0
        return jobs

    def leave_under(self, basis: TimeBase) -> None:
        """The clock that timed the waiting messages has ended."""
        for job in chain.from_iterable(self._waiting.values()):
            job.basis = job.basis or basis
        for job in chain.from_iterable(self._stalled.values()):
            job.timed_by = job.timed_by or basis

    def _next_piece(self, job: Job) -> Datagram | None:
        if job.stuck and self._stuck >= STUCK_PIECES_MAX:
            return None
        return job.again.pop() if job.again else next(job.pieces, None)

    def _try(self, piece: Datagram, job: Job) -> int:
        try:
            return self._file(piece, job)
        except OSError:
            job.stuck.append(piece)
            self._stuck += 1
            return FAILURE_WORK

    def _hold(self, among: dict[str, deque[Job]], job: Job) -> str | None:
        among.setdefault(job.sender, deque()).append(job)
        self._charge(job, 1)
        greediest = None
        while self._sheddable and self._sheddable.total() > max(BYTES_MAX - self._kept, KEPT_BYTES_SPARE):
            greediest = max(self._sheddable, key=self._sheddable.__getitem__)
            among, job = next(
                (group, each)
                for group in (self._stalled, self._waiting)
                for each in reversed(group.get(greediest, ()))
                if not each.kept
            )
            self._remove(among, job)
            job.done = job.shed = True
            job.abandon()
        return greediest

    def _remove(self, among: dict[str, deque[Job]], job: Job) -> None:
        jobs = among[job.sender]
        del jobs[-1 if jobs[-1] is job else jobs.index(job)]
        self._charge(job, -1)
        if not jobs:
            del among[job.sender]

    def _charge(self, job: Job, sign: int) -> None:
        size = sign * (job.size + MESSAGE_BYTES)
        if job.kept:
            self._kept += size
        else:
            self._sheddable[job.sender] += size
            if not self._sheddable[job.sender]:
                del self._sheddable[job.sender]
