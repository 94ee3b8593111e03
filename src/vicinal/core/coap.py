"""The part of CoAP's framing (RFC 7252) that a batch and its receipt need."""

from http import HTTPStatus

POST, CHANGED, UNAUTHORIZED, BAD_OPTION = 0x02, 0x44, 0x81, 0x82
USE_HTTPS = 0xA1
"""5.01, in place of an answer that is too long."""
URI_HOST, URI_PORT, OSCORE, ECHO = 3, 7, 9, 252
CONFIRMABLE, ACKNOWLEDGEMENT = 0x40, 0x60
"""A message's first byte, less its token's length."""
TOKEN_BYTES_MAX = 8
BYTES_MAX, BODY_BYTES_MAX = 1152, 1024
"""What section 4.6 advises where the path's MTU is unknown."""
ECHO_BYTES = 8
ECHO_HEAD = bytes([0xD0 + ECHO_BYTES, ECHO - 13])
"""Of an Echo (RFC 9175) that is a message's first option."""
_END_OF_OPTIONS = 0xFF


class Malformed(ValueError):
    pass


def code_of(status: int) -> int:
    """The code for an HTTP status."""
    return CHANGED if status == HTTPStatus.OK else status // 100 << 5 | status % 100


def status_of(code: int) -> int:
    return HTTPStatus.OK if code == CHANGED else 100 * (code >> 5) + code % 32


def with_marker(payload: bytes) -> bytes:
    return b"\xff" + payload if payload else b""


def oscore_option(value: bytes) -> bytes:
    """As a message's first option."""
    if len(value) < 13:
        return b"%c%b" % (OSCORE << 4 | len(value), value)
    return b"%c%c%b" % (OSCORE << 4 | 13, len(value) - 13, value)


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
        if at + size > end or (number in options and number in (OSCORE, ECHO)):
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
