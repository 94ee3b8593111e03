"""Proofs that the site's authority made a configuration: a digest of its files, and a signature.

A proof can be checked without its configuration, so a gateway can show a node that one exists.
"""

from collections.abc import Callable
from pathlib import Path

DIGEST_BYTES = 32
_EDITED = b"edited plan "

Sign = Callable[[bytes], bytes]


def make_proof(number: int, digest: bytes, sign: Sign) -> bytes:
    return digest + sign(_message(number, digest))


def proves(proof: bytes, number: int, site_path: Path) -> bool:
    """Whether the proof is the authority's, for the configuration with this number."""
    from vicinal.site.auth.ca import is_signed

    return is_signed(site_path, _message(number, proof[:DIGEST_BYTES]), proof[DIGEST_BYTES:])


def naming_recut(number: int, proof: bytes) -> bytes:
    """The proof that a gateway carries for an edit: the number and proof of the recut before it."""
    return _EDITED + number.to_bytes(4) + proof


def recut_named(plan: int, shown: bytes) -> tuple[int, bytes]:
    """The number and proof of the newest recut that a gateway knows."""
    if not shown.startswith(_EDITED):
        return plan, shown
    rest = shown.removeprefix(_EDITED)
    return int.from_bytes(rest[:4]), rest[4:]


def _message(number: int, digest: bytes) -> bytes:
    return b"vicinal plan %d %s" % (number, digest)
