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
    return _hkdf(node_key, b"", b"vicinal oscore " + proof.encode(), 32)


def cbor_bytes(value: bytes) -> bytes:
    return b"%c%b" % (0x40 + len(value), value) if len(value) < 24 else b"\x58%c%b" % (len(value), value)


def _hkdf(secret: bytes, salt: bytes, info: bytes, size: int) -> bytes:
    """HKDF-SHA-256, for one block at most."""
    return hmac.digest(hmac.digest(salt, secret, "sha256"), info + b"\1", "sha256")[:size]


class Context:
    """A security context (section 3), of the client with the Sender ID `kid` and its server.

    An exchange is named by its request's Partial IV, `piv`. The answer takes the request's nonce, unless it
    has a sequence number of its own.
    """

    __slots__ = ("_aad_head", "_client", "_client_nonce", "_server", "_server_nonce")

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

        def derive(sender: bytes, kind: bytes, size: int) -> bytes:
            info = b"\x85%b%b%c%b%c" % (cbor_bytes(sender), named, 0x60 + len(kind), kind, size)
            return _hkdf(secret, salt, info, size)

        common_iv = int.from_bytes(derive(b"", b"IV", _NONCE_BYTES))
        self._client, self._server = (
            ccm.library().cipher(derive(sender, b"Key", 16), algorithm.tag_bytes)
            for sender in (kid, server_id)
        )
        self._client_nonce, self._server_nonce = (
            common_iv ^ (len(sender) << 96 | int.from_bytes(sender) << 40) for sender in (kid, server_id)
        )
        self._aad_head = b"\x85\x01\x81" + algorithm.cbor + cbor_bytes(kid)

    def seal_request(self, piv: bytes, plain: bytes) -> bytes:
        return self._client.encrypt(self._nonce(piv, None), plain, self._aad(piv))

    def open_request(self, piv: bytes, sealed: bytes) -> bytes | None:
        return _opened(self._client, self._nonce(piv, None), sealed, self._aad(piv))

    def seal_answer(self, piv: bytes, plain: bytes, own_number: int | None = None) -> bytes:
        return self._server.encrypt(self._nonce(piv, own_number), plain, self._aad(piv))

    def open_answer(self, piv: bytes, sealed: bytes, own_number: int | None = None) -> bytes | None:
        return _opened(self._server, self._nonce(piv, own_number), sealed, self._aad(piv))

    def _nonce(self, piv: bytes, own_number: int | None) -> bytes:
        if own_number is None:
            return (self._client_nonce ^ int.from_bytes(piv)).to_bytes(_NONCE_BYTES)
        return (self._server_nonce ^ own_number).to_bytes(_NONCE_BYTES)

    def _aad(self, piv: bytes) -> bytes:
        """Section 5.4."""
        return b"\x83\x68Encrypt0\x40" + cbor_bytes(b"%b%b\x40" % (self._aad_head, cbor_bytes(piv)))


def _opened(cipher: ccm.Cipher, nonce: bytes, sealed: bytes, aad: bytes) -> bytes | None:
    try:
        return cipher.decrypt(nonce, sealed, aad)
    except ccm.library().invalid_tag:
        return None
