"""Proofs that the site's authority made a configuration: a digest of its files, and a signature."""

from collections.abc import Callable
from pathlib import Path

DIGEST_BYTES = 32

Sign = Callable[[bytes], bytes]


def make_proof(number: int, digest: bytes, sign: Sign) -> bytes:
    return digest + sign(_message(number, digest))


def proves(proof: bytes, number: int, site_path: Path) -> bool:
    """Whether the proof is the authority's, for the configuration with this number."""
    from vicinal.site.auth.ca import is_signed

    return is_signed(site_path, _message(number, proof[:DIGEST_BYTES]), proof[DIGEST_BYTES:])


def _message(number: int, digest: bytes) -> bytes:
    return b"vicinal plan %d %s" % (number, digest)
