"""Compresses messages of more than a packet, since a packet costs a machine more than compressing it does.

No MessagePack message begins as a Zstandard frame does, so nothing else marks one.
"""

import msgspec
import zstandard

LEVEL = 4
"""Nodes below it read no compressed message."""
BYTES_MIN, BYTES_MAX = 1400, 1 << 20
"""A larger message is of blocks or a model, which shrink little, and would hold up the event loop."""
SHARE_MAX = 0.9


def compressed(message: bytes) -> bytes:
    """The message itself, unless that is worth it."""
    if not BYTES_MIN <= len(message) <= BYTES_MAX:
        return message
    frame = zstandard.compress(message, 1)
    return frame if len(frame) <= SHARE_MAX * len(message) else message


def expanded(data: bytearray) -> bytes | bytearray:
    if not data.startswith(zstandard.FRAME_HEADER):
        return data
    try:
        if not 0 <= zstandard.frame_content_size(data) <= BYTES_MAX:
            raise msgspec.DecodeError("a compressed message is over the limit")
        return zstandard.decompress(data)
    except zstandard.ZstdError as error:
        raise msgspec.DecodeError(f"a compressed message is damaged: {error}") from None
