"""Spoils MessagePack, either byte by byte or in a way that keeps it well formed."""

import contextlib
import math
import struct

import msgspec

NUMBERS = (0, -1, 1, 2, 255, 65_535, 2**31 - 1, 2**32, 2**40, 2**63 - 1, 2**64 - 1, -(2**63))
FLOATS = (0.0, -0.0, 1e-45, 1e-9, 0.001, 0.5, 10.0, 86_400.0, 3e38, -3e38, math.inf, -math.inf, math.nan)
OTHERS = (None, True, "", "é", "a/b", "\0", "x" * 5000, b"", b"abc", [], [[]], {}, 1e300, 5e-324)
WORDS = (
    *(struct.pack("<f", value) for value in FLOATS),
    *(struct.pack("<H", value) for value in (0, 1, 9, 10, 11, 65_535)),
    b"\x01\x00\x80\x7f",  # A signalling NaN.
)
NESTED = b"\x91" * 20_000


def spoil_bytes(data, rng):
    """A third of the changes are to the first bytes, where headers state their sizes."""
    place = rng.randrange(1 + (min(len(data), 12) if rng.random() < 1 / 3 else len(data)))
    head, tail, size = data[:place], data[place:], rng.choice((1, 1, 2, 4, 8))
    flipped = bytes(byte ^ 1 << rng.randrange(8) for byte in tail[:1])
    return rng.choice(
        [
            head,
            head + flipped + tail[1:],
            head + rng.randbytes(size) + tail[size:],
            head + b"\xff" * size + tail[size:],
            head + bytes(size) + tail[size:],
            head + rng.randbytes(size) + tail,
            head + tail[size:],
            head + NESTED,
            head + flipped + tail[1:] + NESTED,
        ]
    )


def spoil(data, rng):
    """Makes one to three changes, most of which a parser accepts, so that they reach the code behind it."""
    for _ in range(rng.choice((1, 1, 2, 3))):
        if rng.random() < 0.15:
            return spoil_bytes(data, rng)
        data = msgspec.msgpack.encode(_spoiled(msgspec.msgpack.decode(data), rng))
    return data


def _spoiled(value, rng):
    if rng.random() < 0.05:
        return rng.choice((*NUMBERS, *FLOATS, *OTHERS))
    match value:
        case bool():
            return not value
        case int():
            return min(max(rng.choice((*NUMBERS, value + 1, value - 1, value * 1000)), -(2**63)), 2**64 - 1)
        case float():
            return rng.choice((*FLOATS, value + rng.choice(FLOATS), value - rng.choice(FLOATS)))
        case str():
            return rng.choice((value[:-1], value + "/noise", value.upper(), value * 2, "O", "<f2", "|S9"))
        case bytes():
            return _spoiled_array(value, rng)
        case list() if value:
            at = rng.randrange(len(value))
            if rng.random() < 0.15:
                return rng.choice((value[:at], value[::-1], value * 2, value[at : at + 1] * len(value)))
            return [*value[:at], _spoiled(value[at], rng), *value[at + 1 :]]
        case dict() if value:
            key = rng.choice(list(value))
            rest = {name: each for name, each in value.items() if name != key}
            return rest if rng.random() < 0.15 else value | {key: _spoiled(value[key], rng)}
    return rng.choice((*NUMBERS, *OTHERS))


def _spoiled_array(data, rng):
    with contextlib.suppress(msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        if len(data) > 8 and isinstance(inner := msgspec.msgpack.decode(data), list | dict):
            return msgspec.msgpack.encode(_spoiled(inner, rng))
    word = rng.choice(WORDS)
    place = len(word) * rng.randrange(1 + len(data) // len(word))
    overwritten = data[:place] + word + data[place + len(word) :]
    repeated = data * (1 + rng.choice((1, 60_000)) // max(len(data), 1))
    return rng.choice([*[overwritten] * 6, word * (len(data) // len(word)), data[:place], repeated])
