"""Reads a replica's answer, however it came."""

import msgspec

from vicinal.core.errors import Unavailable
from vicinal.core.reports.report import Batch, Receipt
from vicinal.site.gateway_file import Link
from vicinal.site.settings import authority

REVOKED = "its certificate has been revoked"
_decode = msgspec.msgpack.Decoder(Receipt).decode


class TurnedAway(Unavailable):
    """The replica answered, but with no receipt."""


def trouble(link: Link, reason: str) -> str:
    return f"{link.name} at {authority(link.host, link.port)}: {reason or 'no answer in time'}"


def read_receipt(link: Link, batch: Batch, status: int, answer: bytes) -> Receipt:
    """Raises `Unavailable` unless the answer is a receipt for the batch."""
    try:
        receipt = _decode(answer)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        text = answer[:200].decode(errors="replace")
        raise TurnedAway(trouble(link, f"status {status}, {text!r}")) from None
    if len(receipt.outcomes) != len(batch.reports):
        raise Unavailable(trouble(link, f"status {status}, with a receipt for another batch"))
    return receipt
