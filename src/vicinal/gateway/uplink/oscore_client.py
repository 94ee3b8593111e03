"""A gateway's end of OSCORE with one node. It does no I/O."""

import os
from typing import NamedTuple

from vicinal.core.reports import coap
from vicinal.site.auth.oscore import CHALLENGE_HEAD, R2_BYTES, SHARE_BYTES, Context, cbor_bytes

REQUESTS_MAX = 1 << 20
"""In one context."""
_TOKEN_BYTES = 4
_HEAD_BYTES = 4 + _TOKEN_BYTES


class Answer(NamedTuple):
    code: int
    body: bytes
    protected: bool = True
    """If not, anyone on the path may have sent it."""
    next_block: bytes = b""
    """If the body goes on, the Block2 option that asks for more."""
    renew: bool = False
    """Whether the node has a newer secret."""


class OscoreClient:
    def __init__(self, secret: bytes, kid: bytes) -> None:
        self._secret, self._kid = secret, kid
        self._echo, self._message_id = b"", int.from_bytes(os.urandom(2))
        self._waiting: tuple[bytes, bytes] | None = None
        """The outstanding request's message id and token, and its Partial IV."""
        self._begin(b"")

    def _begin(self, r2: bytes) -> None:
        self._id_context, self._number = r2 + os.urandom(SHARE_BYTES), 0
        self._context = Context(self._secret, self._kid, self._id_context)
        self._named = cbor_bytes(self._id_context)
        """The ID Context as requests name it. Appendix B.2 wraps it until the node has answered."""

    def request(self, body: bytes, block: bytes = b"") -> bytes:
        """Gives up any earlier request. To resend this one, send the same bytes."""
        if self._number >= REQUESTS_MAX:
            self._begin(b"")
        piv = coap.uint(self._number)
        self._number, self._message_id = self._number + 1, (self._message_id + 1) % (1 << 16)
        tag = self._message_id.to_bytes(2) + os.urandom(_TOKEN_BYTES)
        self._waiting = tag, piv
        option = b"%c%b%c%b%b" % (0x18 + len(piv), piv, len(self._named), self._named, self._kid)
        plain = b"%c%b%b" % (coap.POST, coap.inner_options(block, self._echo), coap.with_marker(body))
        sealed = self._context.seal_request(piv, plain)
        head = bytes([coap.CONFIRMABLE + _TOKEN_BYTES, coap.POST])
        return head + tag + coap.oscore_option(option) + coap.with_marker(sealed)

    def hear(self, data: bytes) -> Answer | None:
        """None for noise. After a protected `UNAUTHORIZED`, which is a challenge, make the request anew."""
        if not self._waiting or data[2:_HEAD_BYTES] != self._waiting[0]:
            return None
        if data[0] != coap.ACKNOWLEDGEMENT + _TOKEN_BYTES:
            return None
        if data[1] == coap.UNAUTHORIZED:
            return Answer(coap.UNAUTHORIZED, b"", protected=False)
        try:
            outer, sealed = coap.read_options(data, _HEAD_BYTES)
            r2 = outer.get(coap.OSCORE, b"")[-R2_BYTES:]
            if not (plain := self._open(self._waiting[1], outer.get(coap.OSCORE), r2, sealed)):
                return None
            inner, body = coap.read_options(plain, 1)
        except coap.Malformed:
            return None
        self._waiting, self._named = None, self._id_context
        if len(echo := inner.get(coap.ECHO, b"")) == coap.ECHO_BYTES:
            self._echo = echo
        if r2:
            self._begin(r2)
        block = int.from_bytes(inner.get(coap.BLOCK2, b"")[:3])
        next_block = coap.uint(block + coap.MORE_BLOCKS) if block & coap.MORE_BLOCKS and body else b""
        return Answer(plain[0], body, True, next_block, coap.RENEW in inner)

    def _open(self, piv: bytes, option: bytes | None, r2: bytes, sealed: bytes) -> bytes | None:
        if option == b"":
            return self._context.open_answer(piv, sealed)
        if option == CHALLENGE_HEAD + r2:
            return Context(self._secret, self._kid, r2 + self._id_context).open_answer(piv, sealed, 0)
        return None
