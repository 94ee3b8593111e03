"""What `vicinal load` says to a cell's replica."""

from enum import IntEnum

from vicinal.replication.messages import Message
from vicinal.replication.store import Value

LEVEL = 2


class Outcome(IntEnum):
    LOADED = 0
    PUBLISHED = 1
    """The window had results already, perhaps from an earlier load."""
    DELETED = 2
    TOO_NEW = 3
    """The site has yet to publish the window by itself."""


class Load(Message, frozen=True, tag="Load"):
    """Asks a replica to propose blocks of the past. Answered by `Loaded`.

    A block's `used` has one id for itself, after those of the blocks that it revises.
    """

    cell: str
    values: list[Value]
    counted: tuple[int, int] = (0, 0)
    """Asks how many of the windows [first, end) are published."""


class Loaded(Message, frozen=True, tag="Loaded"):
    outcomes: list[Outcome]
    published: int
