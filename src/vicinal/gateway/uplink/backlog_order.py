"""Which waiting reports to offer next, and to which replica. Decisions only.

A report is settled only once every cell that it concerns has it. While one of them is out of reach, the
others still take their part of each report that they are offered, so the oldest must not be offered for ever.
"""

import itertools
from collections import Counter
from collections.abc import Collection

from vicinal.core.reports.report import BATCH_REPORTS_MAX

Key = tuple[int, int]


class BacklogOrder:
    """Oldest first. Reports that every replica has failed to settle get only every second round."""

    def __init__(self) -> None:
        self.turn = 0
        """Counts through the replicas, in their order of preference."""
        self.stuck: dict[Key, None] = {}
        """The reports to pass over, in the order of their next chance."""
        self._failures: Counter[Key] = Counter()
        self._unanswered = 0
        self._second_chance: set[Key] = set()

    def settled(self, keys: Collection[Key]) -> None:
        self._unanswered = 0
        self._failures.clear()
        if not self._second_chance.isdisjoint(keys):
            self.stuck, self._second_chance = {}, set()

    def failed(self, keys: Collection[Key], replicas: int, answered: bool) -> None:
        """While no replica answers, the fault is not with these reports."""
        self.turn += 1
        self._unanswered = 0 if answered else self._unanswered + 1
        if self._unanswered >= replicas:
            self.stuck, self._failures = {}, Counter()
            return
        self._failures = Counter({key: self._failures[key] + 1 for key in keys})
        self.stuck.update((key, None) for key, count in self._failures.items() if count >= replicas)
        if self.turn % (2 * replicas) == 0:
            self.give_second_chance()

    def should_pause(self, replicas: int) -> bool:
        """After a replica that is down, the next is asked at once, until all have been."""
        return self._unanswered % replicas == 0

    def give_second_chance(self) -> None:
        self._second_chance = set(itertools.islice(self.stuck, BATCH_REPORTS_MAX))
        for key in self._second_chance:
            del self.stuck[key], self._failures[key]
