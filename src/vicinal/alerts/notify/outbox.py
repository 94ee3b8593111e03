"""What the senders of one node share."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import aiohttp

from vicinal.alerts.notify.bulletin import Bulletin
from vicinal.alerts.notify.receiver import DeliveryLog
from vicinal.site.alerts_file import AlertSettings


@dataclass(frozen=True)
class Pace:
    resend_s: float = 15.0
    rank_s: float = 2.0
    """How long a replica leaves a webhook's message to the one before it."""
    retry_s: float = 0.5
    retry_s_max: float = 4.0
    post_s_max: float = 10.0


@dataclass(frozen=True)
class Outbox:
    node: str
    settings: AlertSettings
    data_dir: Path
    log: DeliveryLog
    session: aiohttp.ClientSession
    pace: Pace
    bulletin: Callable[[], Awaitable[Bulletin]]
    replicas: Callable[[str | None], Sequence[str]]
    """The nodes that speak for a district, in order. For None, those that send the watchdog."""
    ask: Callable[[str, str, list[str]], Awaitable[list[str]]]
    """Which of these keys a node knows a receiver to have accepted. Empty if it does not answer."""
