"""Gets a path from whichever node will answer."""

import itertools
import selectors
import ssl
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse
from urllib.parse import parse_qsl, urlencode, urlsplit

import msgspec

from vicinal.core.errors import InputError, Unavailable
from vicinal.schema.errors import NotFound, error_of
from vicinal.schema.limits import MINIMAL, REST
from vicinal.site.auth.tls import serial_of

PATIENCE_S = 0.4
"""After this long without an answer, a node must show that it is alive. It doubles once all have failed."""
STALL_S = 5.0
ANSWER_S_MAX = 90.0
REST_S = 0.1


class Refusal(msgspec.Struct):
    error: str
    detail: str


@dataclass(frozen=True)
class Answer:
    body: bytes
    next: str | None
    """The path of the next page."""


class Refusals:
    """A node that is cut off may not know a new token or kind, so its refusal stands only if none answers."""

    def __init__(self, urls: Sequence[str]) -> None:
        self._untried, self._first = set(urls), list[InputError]()

    def note(self, url: str, error: Exception) -> None:
        """Raises the refusal once it stands. That an id does not exist has been confirmed already."""
        if isinstance(error, NotFound):
            raise error
        self._untried.discard(url)
        self._first += [error] if isinstance(error, InputError) else []
        if self._first and not self._untried:
            raise self._first[0]


class _SecureConnection(HTTPConnection):
    """Unlike the standard one, it can resume a TLS session, and verify a name other than the host's."""

    default_port = 443

    def __init__(
        self,
        host: str,
        timeout_s: float,
        context: ssl.SSLContext,
        name: str | None,
        session: ssl.SSLSession | None,
        revoked: frozenset[str],
    ) -> None:
        super().__init__(host, timeout=timeout_s)
        self._wrap = partial(context.wrap_socket, server_hostname=name or self.host, session=session)
        self._revoked = revoked

    def connect(self) -> None:
        super().connect()
        self.sock = self._wrap(self.sock)
        if self._revoked and serial_of(self.sock.getpeercert() or {}) in self._revoked:
            self.close()
            raise ConnectionRefusedError("its certificate is revoked; renew its bundle")


class Transport:
    """Stays with one node until that fails. Threads may share it."""

    def __init__(
        self, urls: Sequence[str], token: str | None, context: ssl.SSLContext | None, timeout_s: float
    ) -> None:
        self.urls = [url.rstrip("/") for url in urls]
        for url in self.urls:
            if urlsplit(url).scheme not in ("http", "https") or not urlsplit(url).hostname:
                raise InputError(f"a node's URL must be like https://HOST:PORT, not {url!r}")
        if not self.urls:
            raise InputError("a client needs the URL of at least one node")
        self.url = self.urls[0]
        """The node that answered last."""
        self.timeout_s = timeout_s
        self._headers = {"Prefer": MINIMAL} | ({"Authorization": f"Bearer {token}"} if token else {})
        self.names: dict[str, str] = {}
        """By URL, the node's name. Asked for by name, a node shows the site's certificate, not the city's."""
        self.revoked = frozenset[str]()
        """The serial numbers of certificates that it refuses."""
        secure = any(url.startswith("https") for url in self.urls)
        self._context = context or (ssl.create_default_context() if secure else None)
        self._sessions: dict[str, ssl.SSLSession | None] = {}
        self._idle: dict[str, list[HTTPConnection]] = defaultdict(list)
        self._lock = threading.Lock()

    def get(self, path: str | Callable[[], str], check: Callable[[Answer], None] = lambda _: None) -> Answer:
        """`check` raises `Unavailable` to have another node asked."""
        failures: dict[str, str] = {}
        refusals = Refusals(self.urls)
        for url, patience_s in self.turns(failures):
            try:
                check(answer := self.get_from(url, path if isinstance(path, str) else path(), patience_s))
                return answer
            except (Unavailable, InputError) as error:
                failures[url] = str(error)
                refusals.note(url, error)
        raise AssertionError

    def turns(self, failures: dict[str, str]) -> Iterator[tuple[str, float]]:
        """The nodes to try, round after round until the timeout, each with the patience that it is due."""
        until_s, patience_s = time.monotonic() + self.timeout_s, PATIENCE_S
        for rounds in itertools.count():
            at = self.urls.index(self.url)
            for url in self.urls[at:] + self.urls[:at]:
                # Each node gets one try, and a node that hangs may take twice its patience.
                if (left_s := until_s - time.monotonic()) <= 0 and rounds:
                    whys = "; ".join(f"{u}: {why}" for u, why in failures.items())
                    raise Unavailable(f"no node can answer: {whys}")
                yield url, min(patience_s, max(left_s / 2, PATIENCE_S))
            patience_s = min(2 * patience_s, STALL_S)
            time.sleep(REST_S)

    def leave(self, url: str) -> None:
        """Makes the next node the first to try."""
        self.url = self.urls[(self.urls.index(url) + 1) % len(self.urls)]

    def get_from(
        self, url: str, path: str, patience_s: float = STALL_S, answer_s: float = ANSWER_S_MAX
    ) -> Answer:
        with self.open(url, path, patience_s, answer_s=answer_s) as response:
            return Answer(response.read(), _next_page(path, response))

    @contextmanager
    def open(
        self, url: str, path: str, patience_s: float, stall_s: float = STALL_S, answer_s: float = ANSWER_S_MAX
    ) -> Iterator[HTTPResponse]:
        """A successful response. A refusal, or a failure while it is read, raises a `VicinalError`."""
        connection, response = None, None
        try:
            connection = self._take(url, patience_s)
            connection.request("GET", urlsplit(url).path + path, headers=self._headers)
            self._await_answer(url, connection, patience_s, answer_s)
            connection.sock.settimeout(stall_s)
            response = connection.getresponse()
            if response.status != 200:
                raise _error(response)
            self.url = url
            yield response
        except (OSError, HTTPException) as error:
            response = None
            raise Unavailable(str(error) or type(error).__name__) from error
        finally:
            if connection and response and response.isclosed() and connection.sock:
                with self._lock:
                    self._idle[url].append(connection)
            elif connection:
                connection.close()

    def close(self) -> None:
        with self._lock:
            for connections in self._idle.values():
                while connections:
                    connections.pop().close()

    def _take(self, url: str, patience_s: float) -> HTTPConnection:
        with self._lock:
            while self._idle[url]:
                connection = self._idle[url].pop()
                if not _readable(connection, 0):
                    return connection
                connection.close()
        return self._connect(url, patience_s)

    def _connect(self, url: str, patience_s: float) -> HTTPConnection:
        """The probe shows that the node runs, and uses up the TLS tickets that would look like an answer."""
        parts = urlsplit(url)
        if parts.scheme == "https" and self._context:
            secure = self._context, self.names.get(url), self._sessions.get(url), self.revoked
            connection: HTTPConnection = _SecureConnection(parts.netloc, patience_s, *secure)
        else:
            connection = HTTPConnection(parts.netloc, timeout=patience_s)
        try:
            connection.request("GET", f"{parts.path}/healthz")
            connection.getresponse().read()
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(STALL_S)
            self._sessions[url] = getattr(connection.sock, "session", None) or self._sessions.get(url)
        except BaseException:
            connection.close()
            raise
        return connection

    def _await_answer(self, url: str, connection: HTTPConnection, patience_s: float, answer_s: float) -> None:
        """Waits for as long as the node is alive, so a slow read gets its time and a paused node does not."""
        until_s = time.monotonic() + answer_s
        while not _readable(connection, patience_s):
            if time.monotonic() > until_s:
                raise TimeoutError(f"no answer in {answer_s:g} s")
            with closing(self._connect(url, patience_s)):
                pass


def _next_page(path: str, response: HTTPResponse) -> str | None:
    if rest := dict(parse_qsl(response.getheader(REST, ""))):
        route, _, query = path.partition("?")
        kept = [pair for pair in query.split("&") if pair.partition("=")[0] not in rest]
        return f"{route}?{'&'.join([*kept, urlencode(rest)])}"
    return None


def _readable(connection: HTTPConnection, timeout_s: float) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(timeout_s))


def _error(response: HTTPResponse) -> Exception:
    try:
        refusal = msgspec.json.decode(response.read(), type=Refusal)
    except msgspec.DecodeError:
        return Unavailable(f"HTTP {response.status} {response.reason}")
    error = error_of(refusal.error, refusal.detail)
    # Whatever keeps this node from answering, such as a damaged file, another may not have it.
    return (
        Unavailable(refusal.detail)
        if response.status >= 500 and not isinstance(error, Unavailable)
        else error
    )
