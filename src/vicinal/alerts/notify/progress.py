"""What a node answers when a peer is about to send."""

from typing import NamedTuple

from vicinal.core.timing import FOREVER


class Progress(NamedTuple):
    keys: list[str]
    """Of those that were asked about, the messages that the webhook has accepted."""
    checkpoints: dict[str, int]
    """Each cell's newest that its senders have seen. A node with no receivers has none."""
    since_s: float | None
    """How far back it owes the webhook its messages."""
    newest: dict[str, int]
    """The newest window of each cell on its disk."""
    trusted_from: dict[str, int] | None = None
    """For each cell, the window from which it has forgotten no vote. Earlier releases do not say."""

    def is_trusted_after(self, cell: str, window: int) -> bool:
        return self.trusted_from is None or self.trusted_from.get(cell, FOREVER) <= window + 1


SILENCE = Progress([], {}, None, {})
"""Stands for a node that did not answer in time."""
