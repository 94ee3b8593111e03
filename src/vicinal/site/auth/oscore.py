"""OSCORE's keys and nonces (RFC 8613), as both ends of a gateway's datagrams derive them.

Each context is made from fresh random bytes by Appendix B.2, and neither it nor its counter reaches a disk.
So no power cut or old disk can repeat a nonce. A node's Sender ID is empty.
"""

import hmac
from typing import NamedTuple

from vicinal.site.auth import ccm

SHARE_BYTES, R2_BYTES = 8, 16
"""A gateway's share of an ID Context, and a node's."""
CHALLENGE_HEAD = bytes([0x11, 0, 1 + R2_BYTES, 0x40 + R2_BYTES])
"""A challenge's OSCORE option, up to R2. Without its Partial IV, implementations disagree on the nonce."""
_NONCE_BYTES = 13


class Algorithm(NamedTuple):
    cbor: bytes
    tag_bytes: int


AES_CCM_16_128_128 = Algorithm(b"\x18\x1e", 16)


def master_secret(node_key: bytes, proof: str) -> bytes:
    """What a node shares with the holder of a token. The proof alone will not do: revoked nodes know it."""
    return _expand(_extract(node_key, b""), b"vicinal oscore " + proof.encode(), 32)


def cbor_bytes(value: bytes) -> bytes:
    return b"%c%b" % (0x40 + len(value), value) if len(value) < 24 else b"\x58%c%b" % (len(value), value)


def _extract(secret: bytes, salt: bytes) -> bytes:
    """HKDF-SHA-256's first step."""
    return hmac.digest(salt, secret, "sha256")


def _expand(prk: bytes, info: bytes, size: int) -> bytes:
    """Its second, for one block at most."""
    return hmac.digest(prk, info + b"\1", "sha256")[:size]


Exchange = tuple[bytes, bytes]
"""A request's nonce and additional data (section 5.4). Its answer takes both, but for a challenge."""


class Context:
    """A security context (section 3), of the client with the Sender ID `kid` and its server."""

    __slots__ = ("_aad_head", "_client_nonce", "_server_nonce", "client", "server")

    def __init__(
        self,
        secret: bytes,
        kid: bytes,
        id_context: bytes | None,
        algorithm: Algorithm = AES_CCM_16_128_128,
        salt: bytes = b"",
        server_id: bytes = b"",
    ) -> None:
        """Only the RFC's vectors need the last three."""
        named = (b"\xf6" if id_context is None else cbor_bytes(id_context)) + algorithm.cbor
        prk, cipher = _extract(secret, salt), ccm.library().cipher
        common_iv = int.from_bytes(_expand(prk, b"\x85\x40%b\x62IV\x0d" % named, _NONCE_BYTES))
        self.client, self.server = (
            cipher(
                _expand(prk, b"\x85%b%b\x63Key\x10" % (cbor_bytes(sender), named), 16), algorithm.tag_bytes
            )
            for sender in (kid, server_id)
        )
        self._client_nonce = common_iv ^ (len(kid) << 96 | int.from_bytes(kid) << 40)
        self._server_nonce = common_iv ^ (len(server_id) << 96 | int.from_bytes(server_id) << 40)
        self._aad_head = b"\x85\x01\x81" + algorithm.cbor + cbor_bytes(kid)

    def exchange(self, piv: bytes) -> Exchange:
        """Of the request with this Partial IV. No array here is long enough for CBOR's longer lengths."""
        head, size = self._aad_head, len(piv)
        return (
            (self._client_nonce ^ int.from_bytes(piv)).to_bytes(_NONCE_BYTES),
            b"\x83\x68Encrypt0\x40%c%b%c%b\x40" % (0x42 + len(head) + size, head, 0x40 + size, piv),
        )

    def seal_request(self, piv: bytes, plain: bytes) -> bytes:
        nonce, aad = self.exchange(piv)
        return self.client.encrypt(nonce, plain, aad)

    def open_request(self, piv: bytes, sealed: bytes) -> bytes | None:
        return opened(self.client, self.exchange(piv), sealed)

    def seal_answer(self, piv: bytes, plain: bytes, own_number: int | None = None) -> bytes:
        nonce, aad = self._of_answer(piv, own_number)
        return self.server.encrypt(nonce, plain, aad)

    def open_answer(self, piv: bytes, sealed: bytes, own_number: int | None = None) -> bytes | None:
        return opened(self.server, self._of_answer(piv, own_number), sealed)

    def _of_answer(self, piv: bytes, own_number: int | None) -> Exchange:
        nonce, aad = self.exchange(piv)
        return nonce if own_number is None else (self._server_nonce ^ own_number).to_bytes(_NONCE_BYTES), aad


def opened(cipher: ccm.Cipher, exchange: Exchange, sealed: bytes) -> bytes | None:
    try:
        return cipher.decrypt(exchange[0], sealed, exchange[1])
    except ccm.library().invalid_tag:
        return None
