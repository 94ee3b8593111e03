"""Reads `Authorization: Bearer TOKEN`, whose scheme may be in any case (RFC 9110, section 11.1)."""

import hashlib

SENDER_ID_BYTES = 7


def bearer_proof(authorization: str | None) -> str:
    """What the credentials hold in place of the token in this header."""
    scheme, _, token = (authorization or "").partition(" ")
    return token_proof(token.strip()) if scheme.lower() == "bearer" else ""


def token_proof(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def sender_id(proof: str) -> bytes:
    """What names a token in datagrams."""
    return bytes.fromhex(proof[: 2 * SENDER_ID_BYTES])
