"""Reads `Authorization: Bearer TOKEN`, whose scheme may be in any case (RFC 9110, section 11.1)."""

import hashlib


def bearer_proof(authorization: str | None) -> str:
    """What the credentials hold in place of the token in this header."""
    scheme, _, token = (authorization or "").partition(" ")
    return token_proof(token.strip()) if scheme.lower() == "bearer" else ""


def token_proof(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()
