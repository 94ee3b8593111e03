"""What a node answers when a peer is about to send."""

from typing import NamedTuple


class Progress(NamedTuple):
    keys: list[str]
    """Of those that were asked about, the messages that the webhook has accepted."""
    checkpoints: dict[str, int]
    """Each cell's newest that its senders have seen. A node with no receivers has none."""
    since_s: float | None
    """How far back it owes the webhook its messages."""
    newest: dict[str, int]
    """The newest window of each cell on its disk."""


SILENCE = Progress([], {}, None, {})
"""Stands for a node that did not answer in time."""
