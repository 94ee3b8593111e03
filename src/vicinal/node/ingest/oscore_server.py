"""A node's end of OSCORE with all its gateways. It does no I/O, and every time is an argument.

No request is taken twice. Within a context, sequence numbers must rise. A context begins only with a
challenge that this process made, and each challenge begins one.
"""

import hmac
import math
import os
import re
from collections.abc import Callable
from typing import Generic, Protocol, TypeVar

import msgspec

from vicinal.core.reports import coap
from vicinal.site.auth.bearer import SENDER_ID_BYTES
from vicinal.site.auth.oscore import (
    CHALLENGE_HEAD,
    R2_BYTES,
    SHARE_BYTES,
    Context,
    Exchange,
    cbor_bytes,
    opened,
)
from vicinal.site.gateway_file import Secret

AMPLIFICATION_MAX = 3
"""No answer is more than so many times its request, whose source may be forged."""
CHALLENGE_S = 30.0
NEW_ECHO_S, ECHO_S = 0.25, 300.0
RETURN_S = 30.0
"""A gateway that has sent nothing for this long counts as having connected anew."""
_ID_CONTEXT_BYTES = R2_BYTES + SHARE_BYTES
_BLOCK_BYTES = 1024, 512, 256
_OVERHEAD_BYTES_MAX = 49
"""What an answer has beside its body."""
_OUTER_OPTIONS = {coap.OSCORE, coap.URI_HOST, coap.URI_PORT}
_USUAL_ENVELOPE = re.compile(
    rb"(\x44\x02.{6})\x9d(?:\x15\x19(.)|\x16\x1a(..)|\x17\x1b(...))\x18(.{24})(.{7})\xff(?=.)", re.DOTALL
).match
"""As our gateways frame a request: head, Partial IV in one of three groups, ID Context and Sender ID."""
_USUAL_FLAGS_AT, _USUAL_KID_AT = 10, 36
"""The flags end in the length of the Partial IV, by which the Sender ID comes later."""
_USUAL_POST = b"%c%b" % (coap.POST, coap.inner_options(b"", bytes(coap.ECHO_BYTES))[: -coap.ECHO_BYTES])
_USUAL_BODY_AT = len(_USUAL_POST) + coap.ECHO_BYTES + 1
_ANSWER = b"%%c%c%%b%b\xff%%b" % (coap.CHANGED, coap.oscore_option(b""))
_Whole = tuple[int, bytes]
"""An answer's code and body."""
Source = TypeVar("Source")
Postpone = Callable[[bytes, Source, float], None]


class Keyring(Protocol):
    def secrets(self, kid: bytes) -> tuple[str, list[Secret]]:
        """The proof of the token with this Sender ID, and the secrets that its holder may have."""

    def serials(self) -> list[str]:
        """Those of the secrets that are in force, the newest first."""

    def revision(self) -> int:
        """It changes with the credentials."""

    def holder(self, proof: str) -> tuple[str | None, bool]:
        """The token's gateway, and whether only a new `revision` can end the token."""


class _Session(msgspec.Struct, gc=False):
    proof: str
    serial: str
    id_context: bytes
    context: Context
    gateway: str = ""
    admitted_in: int = -1
    """The server's epoch in which its token and secret are known to stand."""
    options_end: bytes = b""
    """What its answers have after the Echo."""
    newest: int = -1
    """The sequence number of the last request that was taken."""
    copy: int = 0
    """That request's hash."""
    answer: bytes = b""
    """To that request. Once it is set, the request's nonce is spent."""
    heard_s: float = -math.inf
    answered_s: float = -math.inf
    whole: _Whole | None = None
    """An answer whose later blocks have yet to be asked for."""


class _Envelope(msgspec.Struct, gc=False):
    head: bytes
    """The fixed header and the token."""
    piv: bytes
    id_context: bytes
    kid: bytes
    sealed: bytes

    def reply(self, code: int, rest: bytes = b"") -> bytes:
        return b"%c%c%b%b" % (coap.ACKNOWLEDGEMENT + len(self.head) - 4, code, self.head[2:], rest)


class Request(msgspec.Struct, Generic[Source], gc=False):
    gateway: str
    body: bytes
    echo_age_s: float
    """How long before the request came its Echo was made. Infinite if it has none that is remembered."""
    returned: bool
    """Whether it is the first of its context, or follows a silence."""
    source: Source
    head: bytes
    room: int
    """For the body of its answer."""
    number: int
    exchange: Exchange
    session: _Session


class OscoreServer(Generic[Source]):
    def __init__(self, keyring: Keyring, send: Callable[[bytes, Source], None]) -> None:
        self._keyring, self._send = keyring, send
        self._sessions: dict[bytes, _Session] = {}
        self._challenges: dict[bytes, tuple[bytes, float]] = {}
        """Both are by Sender ID. A challenge is the K_HMAC of Appendix B.2.1, and when it was made."""
        self._echoes: dict[bytes, float] = {}
        self._echo = self._echo_option = b""
        self._echo_s = -math.inf
        self._epoch, self._revision, self._serials = 0, -1, list[str]()
        self.follow_keys()

    def follow_keys(self) -> None:
        """Call it before each round of requests."""
        if (now := (self._keyring.serials(), self._keyring.revision())) != (self._serials, self._revision):
            self._epoch, (self._serials, self._revision) = self._epoch + 1, now

    def seeming_sender(self, data: bytes) -> str:
        """The gateway that a usual datagram names, if it has a context. Nothing has been checked."""
        at = _USUAL_KID_AT + data[_USUAL_FLAGS_AT] % 8 if len(data) > _USUAL_KID_AT else 0
        session = self._sessions.get(data[at : at + SENDER_ID_BYTES])
        return session.gateway if session else ""

    def hear(
        self, data: bytes, source: Source, came_s: float, postpone: Postpone[Source] | None = None
    ) -> Request[Source] | None:
        """The request, if it is new and authentic. A copy is not decrypted.

        It gets the same answer, unless that left after it came. One that needs a challenge, and so would
        cost much and bring no report, is left to any `postpone`.
        """
        if (envelope := (usual := _read_usual_envelope(data)) or _read_envelope(data)) is None:
            return None
        session = self._sessions.get(envelope.kid)
        if session is None or session.id_context != envelope.id_context:
            if postpone and (usual or len(envelope.id_context) == SHARE_BYTES):
                postpone(data, source, came_s)
                return None
            session = self._meet(envelope, source, came_s)
        if session is None:
            return None
        if (number := int.from_bytes(envelope.piv)) <= session.newest:
            if session.answer and came_s >= session.answered_s and hash(data) == session.copy:
                self._send(session.answer, source)
            return None
        if session.admitted_in != self._epoch and not self._admit(session):
            self._sessions.pop(envelope.kid, None)
            self._send(envelope.reply(coap.UNAUTHORIZED), source)
            return None
        exchange = session.context.exchange(envelope.piv)
        if not (plain := opened(session.context.client, exchange, envelope.sealed)):
            return None
        if session.newest < 0:
            self._sessions[envelope.kid] = session
            del self._challenges[envelope.kid]
        room = min(coap.BODY_BYTES_MAX, AMPLIFICATION_MAX * len(data) - _OVERHEAD_BYTES_MAX)
        returned = came_s - session.heard_s > RETURN_S
        request = Request(
            session.gateway, b"", math.inf, returned, source, envelope.head, room, number, exchange, session
        )
        session.newest, session.copy, session.answer, session.heard_s = number, hash(data), b"", came_s
        whole, session.whole = session.whole, None
        echo: bytes | None
        if (
            len(plain) > _USUAL_BODY_AT
            and plain.startswith(_USUAL_POST)
            and plain[_USUAL_BODY_AT - 1] == 0xFF
        ):
            echo, request.body = plain[len(_USUAL_POST) : _USUAL_BODY_AT - 1], plain[_USUAL_BODY_AT:]
        elif (echo := self._read_post(request, plain, whole)) is None:
            return None
        request.echo_age_s = came_s - self._echoes.get(echo, -math.inf)
        return request

    def _admit(self, session: _Session) -> bool:
        gateway, lasting = self._keyring.holder(session.proof)
        if gateway is None or session.serial not in self._serials:
            return False
        session.gateway, session.admitted_in = gateway, self._epoch if lasting else -1
        session.options_end = b"" if session.serial == self._serials[0] else coap.RENEW_AFTER_ECHO
        return True

    def _read_post(self, request: Request[Source], plain: bytes, whole: _Whole | None) -> bytes | None:
        """Gives the request its body, and returns its Echo. Or else it answers the request."""
        now_s = request.session.heard_s
        try:
            inner, request.body = coap.read_options(plain, 1)
        except coap.Malformed:
            inner = None
        if inner is None or plain[0] != coap.POST or any(map(coap.is_critical, inner.keys() - {coap.BLOCK2})):
            self.answer(request, coap.BAD_OPTION, b"", now_s)
        elif (block := int.from_bytes(inner.get(coap.BLOCK2, b""))) >> 4:
            self._answer_block(request, whole or (coap.USE_HTTPS, b""), block >> 4, 16 << block % 8, now_s)
        else:
            return inner.get(coap.ECHO, b"")
        return None

    def answer(self, request: Request[Source], code: int, body: bytes, now_s: float) -> None:
        """Does nothing if the request has been answered, or its gateway has sent a later one."""
        if request.session.answer or request.session.newest != request.number:
            return
        if now_s - self._echo_s >= NEW_ECHO_S:
            self._renew_echo(now_s)
        if len(body) <= request.room:
            self._seal(request, code, self._echo_option, body, now_s)
        else:
            size = next((each for each in _BLOCK_BYTES if each <= request.room), _BLOCK_BYTES[0])
            self._answer_block(request, (code, body), 0, size, now_s)

    def _answer_block(
        self, request: Request[Source], whole: _Whole, number: int, size: int, now_s: float
    ) -> None:
        (code, body), at = whole, number * size
        if size > request.room or not at < len(body) <= coap.BLOCKS_BYTES_MAX:
            self.answer(request, coap.USE_HTTPS, b"", now_s)
            return
        block = number << 4 | size.bit_length() - 5
        if at + size < len(body):
            request.session.whole, block = whole, block | coap.MORE_BLOCKS
        self._seal(
            request, code, coap.inner_options(coap.uint(block), self._echo), body[at : at + size], now_s
        )

    def _seal(self, request: Request[Source], code: int, options: bytes, body: bytes, now_s: float) -> None:
        session, head, (nonce, aad) = request.session, request.head, request.exchange
        plain = (b"%c%b%b\xff%b" if body else b"%c%b%b%b") % (code, options, session.options_end, body)
        sealed = session.context.server.encrypt(nonce, plain, aad)
        session.answer = _ANSWER % (coap.ACKNOWLEDGEMENT + len(head) - 4, head[2:], sealed)
        session.answered_s = now_s
        self._send(session.answer, request.source)

    def _renew_echo(self, now_s: float) -> None:
        self._echo, self._echo_s = os.urandom(coap.ECHO_BYTES), now_s
        self._echo_option, self._echoes[self._echo] = coap.inner_options(b"", self._echo), now_s
        while now_s - self._echoes[oldest := next(iter(self._echoes))] >= ECHO_S:
            del self._echoes[oldest]

    def _meet(self, envelope: _Envelope, source: Source, now_s: float) -> _Session | None:
        """Appendix B.2. Challenges a request #1, or returns the session in which to try a request #2."""
        kid, id_context = envelope.kid, envelope.id_context
        proof, secrets = self._keyring.secrets(kid)
        for secret in secrets:
            context = Context(secret.value, kid, id_context)
            if secret.serial in self._serials and context.open_request(envelope.piv, envelope.sealed):
                break
        else:
            self._send(envelope.reply(coap.UNAUTHORIZED), source)
            return None
        key, made_s = self._challenges.get(kid, (b"", -math.inf))
        if now_s - made_s >= CHALLENGE_S:
            key, _ = self._challenges[kid] = os.urandom(16), now_s
        elif hmac.compare_digest(id_context[:R2_BYTES], _r2(key, id_context[: R2_BYTES // 2])):
            return _Session(proof, secret.serial, id_context, context)
        r2 = _r2(key, os.urandom(R2_BYTES // 2))
        if now_s - self._echo_s >= NEW_ECHO_S:
            self._renew_echo(now_s)
        plain = b"%c%b" % (coap.UNAUTHORIZED, self._echo_option)
        sealed = Context(secret.value, kid, r2 + id_context).seal_answer(envelope.piv, plain, 0)
        protected = coap.oscore_option(CHALLENGE_HEAD + r2) + coap.with_marker(sealed)
        self._send(envelope.reply(coap.CHANGED, protected), source)
        return None


def _r2(key: bytes, s2: bytes) -> bytes:
    return s2 + hmac.digest(key, s2, "sha256")[: R2_BYTES - len(s2)]


def _read_usual_envelope(data: bytes) -> _Envelope | None:
    """A quicker `_read_envelope`, for some of what that takes."""
    if not (found := _USUAL_ENVELOPE(data)) or len(data) > coap.BYTES_MAX:
        return None
    head, short, middling, long, id_context, kid = found.groups()
    return _Envelope(head, short or middling or long, id_context, kid, data[found.end() :])


def _read_envelope(data: bytes) -> _Envelope | None:
    """None for anything but a confirmable POST whose OSCORE option names a context and a sender."""
    if not 4 < len(data) <= coap.BYTES_MAX or data[1] != coap.POST:
        return None
    if not 0 <= (token_bytes := data[0] - coap.CONFIRMABLE) <= coap.TOKEN_BYTES_MAX:
        return None
    try:
        outer, sealed = coap.read_options(data, 4 + token_bytes)
    except coap.Malformed:
        return None
    option = outer.get(coap.OSCORE)
    if not option or not 1 <= (piv_bytes := option[0] - 0x18) <= 5:
        return None
    if len(outer) > 1 and any(map(coap.is_critical, outer.keys() - _OUTER_OPTIONS)):
        return None
    named = option[2 + piv_bytes : -SENDER_ID_BYTES]
    if not named or option[1 + piv_bytes] != len(named) or not (id_context := _unwrapped(named)):
        return None
    piv, kid = option[1 : 1 + piv_bytes], option[-SENDER_ID_BYTES:]
    return _Envelope(data[: 4 + token_bytes], piv, id_context, kid, sealed)


def _unwrapped(named: bytes) -> bytes:
    """The first two requests of Appendix B.2 wrap their ID Context in CBOR."""
    if len(named) == _ID_CONTEXT_BYTES:
        return named
    endings = named[-SHARE_BYTES:], named[-_ID_CONTEXT_BYTES:]
    return next((each for each in endings if cbor_bytes(each) == named), b"")
