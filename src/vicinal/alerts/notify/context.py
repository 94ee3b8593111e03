"""What the senders of one node share."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass, replace
from datetime import datetime
from pathlib import Path
from typing import Any

import aiohttp
import msgspec

from vicinal.aio import monotonic_s
from vicinal.alerts.notify.progress import SILENCE, Progress
from vicinal.alerts.notify.receiver import DeliveryLog
from vicinal.alerts.notify.snapshot import Snapshot, is_behind
from vicinal.site.alerts_file import AlertSettings

NEWCOMER_S = 8.0
"""By then a node that has started hears its peers, and has the blocks of the last few seconds."""


@dataclass(frozen=True)
class Intervals:
    resend_s: float = 15.0
    rank_s: float = 2.0
    """How long a replica leaves a webhook's message to the one before it."""
    retry_s: float = 0.5
    retry_s_max: float = 4.0
    post_s_max: float = 10.0
    silence_s: float = 30.0
    """How long a node waits for any peer's receipts before it restates an open alert."""


class OutageNews(msgspec.Struct):
    id: str
    start: datetime
    end: datetime | None
    simulated: bool
    summary: str
    link: str
    outage: dict[str, Any]
    """As `/v1/outages` gives it."""


class OutageList(msgspec.Struct):
    news: list[OutageNews] = []
    """Those that are open, or ended in the last day."""
    is_whole: bool = False
    """Whether every cell was read, so that the nodes know of no other."""
    simulated: bool = False


async def no_outages(ranked: list[str]) -> OutageList:
    return OutageList()


@dataclass(frozen=True)
class SenderContext:
    node: str
    settings: AlertSettings
    data_dir: Path
    log: DeliveryLog
    session: aiohttp.ClientSession
    intervals: Intervals
    now_s: Callable[[], float]
    snapshot: Callable[[], Awaitable[Snapshot]]
    replicas: Callable[[str | None], Sequence[str]]
    """The nodes that speak for a district, in order. For None, those that send the watchdog."""
    replicas_at: Callable[[str | None, float], Sequence[str]]
    """Those that spoke for it at the close of a window."""
    senders: Callable[[], set[str]]
    """Every node that has spoken for a district in the last day."""
    ask: Callable[[str, str, list[str]], Awaitable[Progress]]
    """Takes a node, a receiver and keys. It gives `SILENCE` if the node does not answer."""
    lost_s: tuple[float, float]
    """The times of the backup and of the restore, if this disk was restored. Otherwise zeros."""
    outages: Callable[[list[str]], Awaitable[OutageList]] = no_outages
    """It takes the ids that need an order of repair."""
    started_s: float = -math.inf
    """When this node started, by the monotonic clock."""
    trusted_from: Callable[[], dict[str, int] | None] = lambda: None
    """This node's own `Progress.trusted_from`."""
    rebuilt_s: Callable[[], float] = lambda: 0.0
    """The time of the site's last rebuild, if it has had one."""

    def newcomer_turns(self) -> float:
        """How many more turns to leave a new message to the others.

        A node that has just started sees messages late, when the next replica may already be sending them.
        """
        return 1.5 if monotonic_s() < self.started_s + NEWCOMER_S else 0.0

    async def ask_all(self, nodes: Iterable[str], receiver: str, keys: list[str]) -> list[Progress]:
        peers = sorted(set(nodes) - {self.node})
        return await asyncio.gather(*(self.ask(peer, receiver, keys) for peer in peers))

    def is_confirmed(self, district: str, snapshot: Snapshot, answers: Sequence[Progress]) -> bool:
        """Whether the district's block must be the newest, or two replicas say that they have no later one.

        Silent peers may know better, and one that may be on an old disk has no say, even if it is this node.
        The block's age is taken afresh, since the node may have been paused.
        """
        head, alone = snapshot.status.heads.get(district), set(self.replicas(district)) <= {self.node}
        if head is None or alone or replace(snapshot, now_s=self.now_s()).is_newest(district):
            return True
        cell, window = head.cell, head.summary.window
        level = [
            SILENCE._replace(trusted_from=self.trusted_from()),
            *(
                each
                for each in answers
                if cell in each.checkpoints or 0 <= each.newest.get(cell, -1) <= window
            ),
        ]
        return sum(each.is_trusted_after(cell, window) for each in level) >= 2 and not is_behind(
            head, answers
        )
