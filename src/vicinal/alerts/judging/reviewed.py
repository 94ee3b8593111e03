"""Which old spans are known to owe no correction.

Live blocks carry that: each edition as soon as it has been reviewed, and again every few minutes. So a new
builder, an heir or a later cell has it with the last blocks. Each disk keeps a copy, which only saves work.
"""

from collections.abc import Collection

from vicinal.alerts.history import History
from vicinal.alerts.state import Edition, Part, State


class Reviewed:
    def __init__(self, history: History, districts: Collection[str], repeat: int) -> None:
        """An edition is carried again after `repeat` windows."""
        self._history, self._districts, self._repeat = history, frozenset(districts), repeat
        self._kept = dict(history.reviewed())
        self._own = dict(self._kept)
        """The digests that this replica has last found to be reviewed, or else has been told are."""
        self._carried: dict[Part, tuple[int, int]] = {}
        """The newest of this cell's blocks that carried each, and the digest that it gave."""
        self._inherited: dict[Edition, frozenset[str]] = {}
        """For each that an earlier cell's block carried, the districts for which none has."""

    def has(self, part: Part, digest: int) -> bool:
        told = self._carried.get(part, (0, None))[1]
        return digest in (self._own.get(part), told) or self._inherited.get((part, digest)) == frozenset()

    def has_any(self, part: Part) -> bool:
        """Whether some edition of it has been reviewed."""
        return part in self._own

    def add(self, part: Part, digest: int) -> None:
        self._own[part] = digest

    def note(self, state: State) -> None:
        history = self._history
        for part, digest in state.reviewed:
            if state.window >= history.first_window:
                if state.window >= self._carried.get(part, (0, 0))[0]:
                    if self._own.get(part) == self._carried.get(part, (0, None))[1]:
                        self._own[part] = digest
                    self._carried[part] = state.window, digest
            elif state.index and (ours := self._districts.intersection(history.districts_of(part[0]))):
                left = self._inherited.get((part, digest), ours)
                self._inherited[part, digest] = left = left.difference(state.index.districts)
                if not left:
                    self._own.setdefault(part, digest)

    def to_carry(self, window: int) -> tuple[Edition, ...]:
        def is_due(part: Part, digest: int) -> bool:
            at, told = self._carried.get(part, (0, None))
            return told != digest or not 0 < window - at < self._repeat

        return tuple(sorted(each for each in self._own.items() if is_due(*each)))

    def keep_from(self, span: int) -> None:
        """Forgets the spans before this one, and saves the rest."""
        self._own = {part: each for part, each in self._own.items() if part[1] >= span}
        self._carried = {part: each for part, each in self._carried.items() if part[1] >= span}
        self._inherited = {key: each for key, each in self._inherited.items() if key[0][1] >= span}
        if self._own != self._kept:
            self._kept = dict(self._own)
            self._history.keep_reviewed(self._kept)
