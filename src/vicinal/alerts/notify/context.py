"""What the senders of one node share."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path

import aiohttp

from vicinal.alerts.notify.receiver import DeliveryLog
from vicinal.alerts.notify.snapshot import Snapshot
from vicinal.site.alerts_file import AlertSettings


@dataclass(frozen=True)
class Intervals:
    resend_s: float = 15.0
    rank_s: float = 2.0
    """How long a replica leaves a webhook's message to the one before it."""
    retry_s: float = 0.5
    retry_s_max: float = 4.0
    post_s_max: float = 10.0


Progress = tuple[list[str], dict[str, int]]
"""A node's answer about a webhook: the keys that were accepted, and each cell's newest checkpoint."""


@dataclass(frozen=True)
class SenderContext:
    node: str
    settings: AlertSettings
    data_dir: Path
    log: DeliveryLog
    session: aiohttp.ClientSession
    intervals: Intervals
    snapshot: Callable[[], Awaitable[Snapshot]]
    replicas: Callable[[str | None], Sequence[str]]
    """The nodes that speak for a district, in order. For None, those that send the watchdog."""
    replicas_at: Callable[[str, float], Sequence[str]]
    """Those that spoke for it at the close of a window."""
    ask: Callable[[str, str, list[str]], Awaitable[Progress]]
    """Takes a node, a receiver and keys, and gives its `Progress`. That is empty if it does not answer."""

    async def ask_all(self, nodes: Iterable[str], receiver: str, keys: list[str]) -> list[Progress]:
        peers = sorted(set(nodes) - {self.node})
        return await asyncio.gather(*(self.ask(peer, receiver, keys) for peer in peers))
