"""The part of CoAP's framing (RFC 7252) that a batch and its receipt need."""

import zlib
from http import HTTPStatus

POST, CHANGED, UNAUTHORIZED, BAD_OPTION = 0x02, 0x44, 0x81, 0x82
USE_HTTPS = 0xA1
"""5.01, in place of an answer that is too long."""
URI_HOST, URI_PORT, OSCORE, BLOCK2, ECHO = 3, 7, 9, 23, 252
CONFIRMABLE, ACKNOWLEDGEMENT = 0x40, 0x60
"""A message's first byte, less its token's length."""
TOKEN_BYTES_MAX = 8
BYTES_MAX, BODY_BYTES_MAX = 1152, 1024
"""What section 4.6 advises where the path's MTU is unknown."""
BLOCKS_BYTES_MAX = 8 << 10
"""Of an answer in blocks (RFC 7959). A longer one costs more than a TLS handshake."""
MORE_BLOCKS = 8
"""In a Block2 option, below the block's number and above the exponent of its size."""
ECHO_BYTES = 8
RENEW = 65000
"""An empty option, from the range for private use: the node has a newer secret to give."""
RENEW_AFTER_ECHO = b"\xe0" + (RENEW - ECHO - 269).to_bytes(2)
PLAIN_BYTES_MAX = 64 << 10
_COMPRESSED = b"\xc1"
"""It begins neither MessagePack nor text."""
_END_OF_OPTIONS = 0xFF


class Malformed(ValueError):
    pass


def code_of(status: int) -> int:
    """The code for an HTTP status."""
    return CHANGED if status == HTTPStatus.OK else status // 100 << 5 | status % 100


def status_of(code: int) -> int:
    return HTTPStatus.OK if code == CHANGED else 100 * (code >> 5) + code % 32


def compressed(body: bytes) -> bytes:
    return _COMPRESSED + zlib.compress(body, 1) if len(body) <= PLAIN_BYTES_MAX else body


def expanded(body: bytes) -> bytes:
    """Empty if it is damaged or too long."""
    if not body.startswith(_COMPRESSED):
        return body
    try:
        plain = (stream := zlib.decompressobj()).decompress(body[1:], PLAIN_BYTES_MAX + 1)
    except zlib.error:
        return b""
    return plain if stream.eof else b""


def with_marker(payload: bytes) -> bytes:
    return b"\xff" + payload if payload else b""


def oscore_option(value: bytes) -> bytes:
    """As a message's first option."""
    if len(value) < 13:
        return b"%c%b" % (OSCORE << 4 | len(value), value)
    return b"%c%c%b" % (OSCORE << 4 | 13, len(value) - 13, value)


def inner_options(block: bytes, echo: bytes) -> bytes:
    """A Block2 and an Echo (RFC 9175), either of which may be empty."""
    first = b"%c%c%b" % (0xD0 + len(block), BLOCK2 - 13, block) if block else b""
    delta = ECHO - BLOCK2 if block else ECHO
    return b"%b%c%c%b" % (first, 0xD0 + len(echo), delta - 13, echo) if echo else first


def uint(value: int) -> bytes:
    return value.to_bytes(max(1, -(-value.bit_length() // 8)))


def read_options(data: bytes, at: int) -> tuple[dict[int, bytes], bytes]:
    """The options from `at` on, by number, and the payload. Raises `Malformed`."""
    options: dict[int, bytes] = {}
    number, end = 0, len(data)
    while at < end:
        if (first := data[at]) == _END_OF_OPTIONS:
            if at + 1 == end:
                raise Malformed("a marker has no payload")
            return options, data[at + 1 :]
        delta, at = _extended(first >> 4, data, at + 1)
        size, at = _extended(first & 15, data, at)
        number += delta
        if at + size > end or (number in options and number in (OSCORE, BLOCK2, ECHO)):
            raise Malformed("an option is cut short or repeated")
        options[number], at = data[at : at + size], at + size
    return options, b""


def is_critical(option: int) -> bool:
    """Whether a message must be refused by a reader that does not know the option."""
    return option % 2 == 1


def _extended(nibble: int, data: bytes, at: int) -> tuple[int, int]:
    """An option's delta or length, and where the next field begins."""
    if nibble < 13:
        return nibble, at
    if nibble == 15:
        raise Malformed("an option has a reserved length")
    end = at + nibble - 12
    return (13 if nibble == 13 else 269) + int.from_bytes(data[at:end]), end
