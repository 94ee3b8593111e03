"""Carries the bulletin to each Alertmanager and webhook. A receiver that is slow or down delays only itself.

Every node sends to every Alertmanager. For a webhook the nodes take turns: each waits its turn, asks its
peers what they have delivered, and sends the rest. So a message is normally sent once, and whatever fails,
at least once.
"""

import asyncio
import hashlib
import logging
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

import aiohttp
import msgspec

from vicinal.alerts.ledger import Key
from vicinal.alerts.notify import alertmanager, webhook
from vicinal.alerts.notify.snapshot import RECENT_S, Bulletin, read_bulletin
from vicinal.alerts.query import Book
from vicinal.alerts.rules import AlertSettings
from vicinal.alerts.views import Views
from vicinal.core.errors import VicinalError
from vicinal.site.files import write_atomic

log = logging.getLogger(__name__)

BACKLOG_S = 3600
"""A node that has never used a webhook tells it of alerts that ended up to this long ago."""
FAILURES_PER_ROUND_MAX = 3


@dataclass(frozen=True)
class Pace:
    poll_s: float = 1.0
    resend_s: float = 15.0
    turn_s: float = 3.0
    retry_s_max: float = 30.0
    post_s_max: float = 10.0


class Receipts(msgspec.Struct):
    """What one webhook is known to have accepted. Losing this costs only repeats."""

    since_s: float
    keys: dict[str, float] = {}
    """When each was accepted, or last found to be still wanted."""
    format: Literal[1] = 1


class ReceiverStatus(msgspec.Struct):
    id: str
    type: str
    host: str
    """Not the whole address, which may hold a secret."""
    accepted_s: float | None = None
    error: str | None = None
    pending: int = 0
    delivered: list[str] = []


AskPeers = Callable[[], Awaitable[Iterable[ReceiverStatus]]]


class Courier:
    def __init__(
        self,
        book: Book,
        settings: AlertSettings,
        data_dir: Path,
        turn: int,
        ask_peers: AskPeers,
        pace: Pace = Pace(),
    ) -> None:
        self._book, self._settings, self._data_dir = book, settings, data_dir
        self._turn, self._ask_peers, self._pace = turn, ask_peers, pace
        self._views = Views(book.site.settings.timing)
        self._receivers = {
            (kind, url): ReceiverStatus(_digest(kind, url), kind, urlsplit(url).hostname or "")
            for kind, urls in (("alertmanager", settings.alertmanagers), ("webhook", settings.webhooks))
            for url in urls
        }
        self._reading = asyncio.Lock()
        self._newest: Bulletin | None = None

    @property
    def status(self) -> list[ReceiverStatus]:
        return list(self._receivers.values())

    async def run(self) -> None:
        """Until cancelled."""
        async with (
            aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(self._pace.post_s_max)) as session,
            asyncio.TaskGroup() as tasks,
        ):
            for (kind, url), status in self._receivers.items():
                post = _Poster(session, status)
                make = self._to_webhook if kind == "webhook" else self._to_alertmanager
                tasks.create_task(self._repeat(make(url, post), status))
            await asyncio.Future()

    async def _repeat(self, round_: Callable[[], Awaitable[bool]], status: ReceiverStatus) -> None:
        wait_s = self._pace.poll_s
        while True:
            try:
                worked = await round_()
            except VicinalError as error:
                # What cannot be confirmed is not sent: it could reopen an alert that has ended.
                status.error, worked = f"nothing to send from this node: {error}", True
            except Exception:
                log.exception("delivery to the %s at %s failed", status.type, status.host)
                worked = False
            wait_s = self._pace.poll_s if worked else min(2 * wait_s, self._pace.retry_s_max)
            await asyncio.sleep(wait_s)

    async def _bulletin(self) -> Bulletin:
        async with self._reading:
            if self._newest is None or not 0 <= time.time() - self._newest.now_s < self._pace.poll_s / 2:
                self._newest = await read_bulletin(self._book, time.time())
            return self._newest

    def _to_alertmanager(self, url: str, post: "_Poster") -> Callable[[], Awaitable[bool]]:
        labels = {"sender": self._settings.sender}
        labels |= {"simulated": "true"} if self._book.site.settings.simulated else {}
        resolved: set[str] = set()
        sent: object = None

        async def round_() -> bool:
            nonlocal resolved, sent
            bulletin = await self._bulletin()
            news = (_edition(bulletin), bulletin.now_s // self._pace.resend_s)
            if news != sent:
                posts = alertmanager.postable(bulletin, self._views, labels, resolved)
                if not await post(url.rstrip("/").removesuffix(alertmanager.PATH) + alertmanager.PATH, posts):
                    return False
                resolved, sent = {link.record.id for link in bulletin.recent}, news
            return True

        return round_

    def _to_webhook(self, url: str, post: "_Poster") -> Callable[[], Awaitable[bool]]:
        path = self._data_dir / f"webhook-{post.status.id}.json"
        receipts = _load_receipts(path)
        post.status.delivered = list(receipts.keys)
        failures: Counter[Key] = Counter()
        done: object = None

        async def round_() -> bool:
            nonlocal done
            bulletin = await self._bulletin()
            news = (_edition(bulletin), bulletin.now_s // self._pace.resend_s)
            if news == done:
                return True
            simulated = self._book.site.settings.simulated
            letters = webhook.letters(bulletin, self._views, self._settings, simulated, receipts.since_s)
            wanted = {letter.message.key for letter in letters}
            receipts.keys = {
                key: bulletin.now_s if key in wanted else at_s
                for key, at_s in receipts.keys.items()
                if key in wanted or at_s > bulletin.now_s - RECENT_S
            }
            if wanted - receipts.keys.keys():
                await self._send_letters(url, post, letters, receipts, failures)
                await asyncio.to_thread(_save_receipts, path, msgspec.json.encode(receipts))
            post.status.pending = len(wanted - receipts.keys.keys())
            if not post.status.pending:
                done, post.status.error = news, None
            return not post.status.pending

        return round_

    async def _send_letters(
        self,
        url: str,
        post: "_Poster",
        letters: list[webhook.Letter],
        receipts: Receipts,
        failures: Counter[Key],
    ) -> None:
        """A thread whose message is refused goes to the back, so that it cannot block the others."""
        status = post.status
        status.delivered = list(receipts.keys)
        status.pending = sum(letter.message.key not in receipts.keys for letter in letters)
        await self._wait_for_turn(status, {letter.message.key for letter in letters}, receipts)
        failed: set[Key] = set()
        for letter in sorted(letters, key=lambda letter: failures[letter.thread]):
            key = letter.message.key
            if key in receipts.keys or letter.thread in failed:
                continue
            if await post(url, letter.message, {"Idempotency-Key": key}):
                receipts.keys[key] = time.time()
                status.delivered.append(key)
                continue
            failed.add(letter.thread)
            if len(failed) >= FAILURES_PER_ROUND_MAX:
                break
        failures.update(failed)
        if not failed:
            failures.clear()

    async def _wait_for_turn(self, status: ReceiverStatus, wanted: set[str], receipts: Receipts) -> None:
        """Returns once a whole turn has passed in which no peer delivered any of what is wanted."""
        while True:
            await asyncio.sleep(self._turn * self._pace.turn_s)
            theirs = {
                key for peer in await self._ask_peers() if peer.id == status.id for key in peer.delivered
            }
            new = theirs - receipts.keys.keys()
            receipts.keys |= dict.fromkeys(new, time.time())
            status.delivered += new
            if not new & wanted or wanted <= receipts.keys.keys():
                return


@dataclass(frozen=True)
class _Poster:
    session: aiohttp.ClientSession
    status: ReceiverStatus

    async def __call__(self, url: str, body: object, headers: dict[str, str] | None = None) -> bool:
        headers = {"Content-Type": "application/json"} | (headers or {})
        data = msgspec.json.encode(body)
        try:
            async with self.session.post(url, data=data, headers=headers, allow_redirects=False) as answer:
                error = None if 200 <= answer.status < 300 else f"it answered {answer.status}"
        except (aiohttp.ClientError, TimeoutError) as failure:
            error = f"it cannot be reached: {type(failure).__name__}"
        if error and error != self.status.error:
            log.warning("retrying the %s at %s: %s", self.status.type, self.status.host, error)
        self.status.error = error
        if not error:
            self.status.accepted_s = time.time()
        return not error


def _edition(bulletin: Bulletin) -> object:
    """Changes whenever there may be something new to say."""
    return [(cell, state.window) for cell, state in bulletin.standing.states.items()], bulletin.publishing


def _digest(kind: str, url: str) -> str:
    return hashlib.blake2b(f"{kind} {url}".encode(), digest_size=8).hexdigest()


def _load_receipts(path: Path) -> Receipts:
    try:
        return msgspec.json.decode(path.read_bytes(), type=Receipts)
    except (OSError, msgspec.DecodeError):
        return Receipts(time.time() - BACKLOG_S)


def _save_receipts(path: Path, data: bytes) -> None:
    try:
        write_atomic(path, data)
    except OSError as error:
        log.warning("cannot save %s, so a restart may repeat messages: %s", path, error)
