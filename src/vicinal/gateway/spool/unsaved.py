"""The reports that a failing disk would not take, held in memory until it does."""

from collections import Counter
from collections.abc import Iterable

from vicinal.core.reports.report import Outcome
from vicinal.gateway.spool.forgotten import Forgotten
from vicinal.gateway.spool.message_log import Prefix
from vicinal.gateway.spool.records import ReportRecord

UNSAVED_BYTES_MAX = 4 << 20


def size_of(records: Iterable[ReportRecord]) -> int:
    return sum(len(record.report) + len(record.sheet) for record in records)


class Unsaved:
    """Each has a negative offset in place of its place in a file. The newest has the lowest."""

    def __init__(self, forgotten: Forgotten) -> None:
        self._forgotten = forgotten
        self.records: dict[int, ReportRecord] = {}
        self._answers: dict[int, tuple[Outcome, float]] = {}
        """Settled reports stay, so that late readings can join them."""
        self._foreseen: set[int] = set()
        """Those that `Forgotten` has on the disk."""
        self._offset = 0

    def add(self, record: ReportRecord) -> int:
        """Returns its offset."""
        self._offset -= 1
        self.records[self._offset] = record
        return self._offset

    def trim(self) -> int:
        """Drops the oldest past the limit, delivered ones first. Returns how many were undelivered."""
        lost = 0
        while size_of(self.records.values()) > UNSAVED_BYTES_MAX:
            stored = self._stored()
            dropped = self.records[offset := max(stored or self.records)]
            self.drop(offset)
            if not stored:
                lost += 1
            elif all(each.window != dropped.window or at > offset for at, each in self.records.items()):
                self._forgotten.add(dropped)
        return lost

    def drop(self, offset: int) -> tuple[Outcome, float] | None:
        """Returns its answer, if it had one."""
        self.records.pop(offset, None)
        return self._answers.pop(offset, None)

    def answer_to(self, offset: int) -> tuple[Outcome, float]:
        return self._answers.get(offset, (Outcome.RETRY, 0.0))

    def settle(self, offset: int, outcome: Outcome, now_s: float) -> None:
        if offset in self.records:
            self._answers[offset] = outcome, now_s

    def take_back(self, offsets: Iterable[int]) -> None:
        for offset in offsets:
            self._answers.pop(offset, None)

    def offer_refused(self) -> None:
        self.take_back(self._answers.keys() - self._stored())

    def unanswered(self) -> list[tuple[int, ReportRecord]]:
        return [pair for pair in self.records.items() if pair[0] not in self._answers]

    def undelivered(self) -> list[ReportRecord]:
        return [self.records[offset] for offset in self.records.keys() - self._stored()]

    def note(self, reported: Iterable[Prefix] = ()) -> None:
        """Writes which sensors the delivered reports have heard, in room that is kept for it."""
        stored = self._stored()
        records = (self.records[each] for each in sorted(stored - self._foreseen, reverse=True))
        self._forgotten.foresee(records, reported)
        self._foreseen = stored

    def may_forget_part(self, changed: Iterable[int]) -> bool:
        """Whether a window may be forgotten with readings undelivered. The `changed` have some unreported."""
        delivered = {self.records[offset].window for offset in self._stored()}
        waiting = Counter([*changed, *(record.window for record in self.undelivered())])
        return any(n > 1 or w in delivered or self._forgotten.find(w, fresh=True) for w, n in waiting.items())

    def _stored(self) -> set[int]:
        return {offset for offset, (outcome, _) in self._answers.items() if outcome is Outcome.STORED}
