"""One Alertmanager or webhook: how to post to it, and the log of what it was sent."""

import hashlib
import logging
import math
import string
import time
from base64 import b64encode
from collections.abc import Callable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from ipaddress import ip_address, ip_network
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote, unquote_to_bytes, urlsplit
from urllib.request import getproxies, proxy_bypass

import aiohttp
import msgspec

from vicinal.site.alerts_file import KEPT, AlertSettings
from vicinal.site.files import make_folder, write_atomic
from vicinal.site.settings import is_loopback

log = logging.getLogger(__name__)
T = TypeVar("T")
About = tuple[str, str, str, str]
"""A message's key, event, rule and district."""


class Receiver:
    def __init__(self, kind: str, url: str, for_outages: bool = False) -> None:
        self.for_outages = for_outages
        """Whether it is told of outages, and not of alerts. One address can be listed for both."""
        parts = urlsplit(url)
        self.kind, self.host = kind, parts.hostname or ""
        """Not the whole address, which may hold a secret."""
        name = f"outage {kind} {url}" if for_outages else f"{kind} {url}"
        self.id = hashlib.blake2b(name.encode(), digest_size=8).hexdigest()
        self.accepted_s: float | None = None
        self.error: str | None = None
        self.pending = 0
        self.clock_s = math.inf
        """The `Date` of its last answer, if that had one."""
        self.refusal = 0, -math.inf
        """The most bytes to put in a request since it last refused one, and when that was."""
        self.largest = 0, -math.inf
        """The bytes of the largest batch that it has lately accepted, and when that was."""
        self._headers = {"Content-Type": "application/json"}
        if parts.username is not None:
            # As curl does. aiohttp would refuse a password that is not Latin-1.
            secret = unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
            self._headers["Authorization"] = f"Basic {b64encode(secret).decode()}"
        self._url = parts._replace(netloc=parts.netloc.rpartition("@")[2]).geturl()
        if kind == "alertmanager":
            self._url = self._url.rstrip("/").removesuffix("/api/v2/alerts") + "/api/v2/alerts"
        self._proxy = proxy_for(self._url)

    async def post(self, session: aiohttp.ClientSession, body: object, key: str | None = None) -> str | None:
        """Returns what went wrong, if anything did."""
        headers = self._headers | ({"Idempotency-Key": quote(key, string.punctuation + " ")} if key else {})
        data = msgspec.json.encode(body)
        try:
            async with session.post(
                self._url, data=data, headers=headers, proxy=self._proxy, allow_redirects=False
            ) as answer:
                error = None if 200 <= answer.status < 300 else f"it answered {answer.status}"
                with suppress(KeyError, ValueError):
                    self.clock_s = parsedate_to_datetime(answer.headers["Date"]).timestamp()
        except (aiohttp.ClientError, TimeoutError, ValueError) as failure:
            error = f"it cannot be reached: {type(failure).__name__}"
        if body and error is None:
            self.accepted_s = time.time()
        elif error and self._proxy:
            error += (
                f" (through the proxy that the environment names; to go direct, add {self.host} to no_proxy)"
            )
        return error

    async def get(self, session: aiohttp.ClientSession) -> bytes | None:
        """None if it is worth asking again, and nothing if it refuses."""
        with suppress(aiohttp.ClientError, TimeoutError, ValueError):
            async with session.get(
                self._url, headers=self._headers, proxy=self._proxy, allow_redirects=False
            ) as answer:
                return await answer.read() if answer.ok else None if 501 < answer.status < 505 else b""
        return None

    def fail(self, error: str) -> None:
        if error != self.error:
            log.warning("retrying the %s at %s: %s", self.kind, self.host, error)
        self.error = error


def is_too_large(error: str | None) -> bool:
    """Whether that outcome of a post says that the request was too large."""
    return error is not None and error.startswith("it answered 413")


def is_busy(error: str | None) -> bool:
    """Whether it says that requests are too many, as a proxy that limits their rate does."""
    return error is not None and error.startswith(("it answered 429", "it answered 503"))


def proxy_for(url: str) -> str | None:
    """As `http_proxy`, `https_proxy` and `no_proxy` say. Another machine cannot reach this one's loopback.

    aiohttp's `trust_env` knows nothing of that, and would also send the passwords in `~/.netrc`.
    """
    parts = urlsplit(url)
    if not (proxy := getproxies().get(parts.scheme)) or proxy_bypass(parts.netloc):
        return None
    if any(_is_within(parts.hostname or "", each) for each in getproxies().get("no", "").split(",")):
        return None
    proxy = proxy if "://" in proxy else f"http://{proxy}"
    with suppress(ValueError):  # A malformed address is reported by each post.
        if is_loopback(parts.hostname or "") and not is_loopback(urlsplit(proxy).hostname or ""):
            return None
    return proxy


def _is_within(host: str, network: str) -> bool:
    """`proxy_bypass` knows neither ranges nor bare IPv6 addresses."""
    with suppress(ValueError):
        return ip_address(host) in ip_network(network.strip(), strict=False)
    return False


def receivers_of(settings: AlertSettings) -> list[Receiver]:
    listed = (
        ("alertmanager", settings.alertmanagers, False),
        ("webhook", settings.webhooks, False),
        ("alertmanager", settings.outage_alertmanagers, True),
        ("webhook", settings.outage_webhooks, True),
    )
    return [Receiver(kind, url, outages) for kind, urls, outages in listed for url in dict.fromkeys(urls)]


class Delivery(msgspec.Struct):
    time: datetime
    receiver: str
    type: str
    host: str
    key: str
    event: str
    rule: str
    district: str
    text: str
    error: str | None = None
    """None if it was accepted. Of a message's failures, only the first is logged."""


class DeliveryLog:
    """A file of JSON lines for each day. A disk that fails never holds back a message."""

    def __init__(self, data_dir: Path, now_s: Callable[[], float] = time.time) -> None:
        self._folder, self._now_s = data_dir / KEPT, now_s
        self.error: str | None = None

    def add(self, to: Receiver, about: About, text: str, error: str | None) -> None:
        """Dates the entry as it is written, so that none appears behind a page that has been read."""
        entry = Delivery(
            datetime.fromtimestamp(self._now_s(), UTC), to.id, to.kind, to.host, *about, text, error
        )
        try:
            make_folder(self._folder)
            with (self._folder / f"deliveries-{entry.time:%Y-%m-%d}.jsonl").open("ab") as file:
                # A line that a crash cut short must not swallow the next.
                file.write(b"\n" + msgspec.json.encode(entry))
            self.error = None
        except OSError as failure:
            self.error = f"the log of deliveries cannot be written: {failure}"

    def read(self, first_s: float, end_s: float) -> Iterator[Delivery]:
        """The deliveries in a period, oldest first. A file is out of order if the clock stepped."""
        for path in sorted(self._folder.glob("deliveries-????-??-??.jsonl")):
            day_s = (
                datetime.fromisoformat(path.stem.removeprefix("deliveries-")).replace(tzinfo=UTC).timestamp()
            )
            entries = []
            for line in path.read_bytes().splitlines() if first_s - 86_400 < day_s < end_s else ():
                with suppress(msgspec.DecodeError):
                    entries.append(msgspec.json.decode(line, type=Delivery))
            entries.sort(key=lambda entry: entry.time)
            yield from (entry for entry in entries if first_s <= entry.time.timestamp() < end_s)


def recall(path: Path, kind: type[T]) -> T | None:
    """What a sender remembers of a receiver. Losing it costs only repeats."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=kind)
    except (OSError, msgspec.DecodeError):
        return None


def remember(path: Path, data: bytes) -> None:
    try:
        write_atomic(path, data)
    except OSError as error:
        log.warning("cannot save %s, so a restart may repeat messages: %s", path, error)
