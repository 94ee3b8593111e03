"""How many nodes must hold a change that alters results, and how many a starting node must hear.

Readers and writers overlap in two nodes, so that one lost disk cannot hide a change.

| Registrars | Read | Write |
|---|---|---|
| 1 | 1 | 1 |
| 3 | 2 | 3 |
| 4 | 3 | 3 |
| 5 | 3 | 4 |
| 6 | 4 | 4 |
"""

from collections.abc import Collection
from typing import NamedTuple


def majority(nodes: int) -> int:
    return nodes // 2 + 1


def read_quorum(registrars: int) -> int:
    return majority(registrars)


def write_quorum(registrars: int) -> int:
    return min(registrars, registrars + 2 - read_quorum(registrars))


class Quorum(NamedTuple):
    """A group of nodes, and how many of them must hold a change."""

    nodes: tuple[str, ...]
    writers: int

    @classmethod
    def of_registrars(cls, registrars: tuple[str, ...]) -> "Quorum":
        return cls(registrars, write_quorum(len(registrars)))

    @classmethod
    def of_majority(cls, nodes: tuple[str, ...]) -> "Quorum":
        return cls(nodes, majority(len(nodes)))

    @property
    def readers(self) -> int:
        """How many a starting node must hear, itself included."""
        return min(len(self.nodes), len(self.nodes) + 2 - self.writers)

    @property
    def sound_readers(self) -> int:
        """How many of those must not be known to have lost their disks."""
        return len(self.nodes) + 1 - self.writers

    def is_met_by(self, holders: Collection[str]) -> bool:
        return sum(node in holders for node in self.nodes) >= self.writers


def floor_claimed(claims: Collection[int]) -> int:
    """The highest number that a majority of the claims reach, or zero unless every replica makes one."""
    return sorted(claims)[-majority(len(claims))] if all(claims) else 0
