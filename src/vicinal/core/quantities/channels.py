"""Channels as arrays: from a kind's code to its Leq channel and back, and what the table says of each."""

from functools import lru_cache
from typing import overload

import numpy as np

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.core.quantities.kinds import CHANNELS, CODES, LEQ, Kind, Kinds

_LEQ_OF = np.arange(CODES, dtype=np.uint8) + CODES
_LEQ_OF[Kind.NOISE] = LEQ
_KIND_OF = np.arange(CHANNELS, dtype=np.uint8) % CODES
_KIND_OF[LEQ] = Kind.NOISE


@overload
def leq_channel(code: int) -> int: ...
@overload
def leq_channel(code: Ints) -> Ints: ...
def leq_channel(code: int | Ints) -> int | Ints:
    return _LEQ_OF.item(code) if isinstance(code, int) else _LEQ_OF[code]


@overload
def kind_of(channel: int) -> int: ...
@overload
def kind_of(channel: Ints) -> Ints: ...
def kind_of(channel: int | Ints) -> int | Ints:
    return _KIND_OF.item(channel) if isinstance(channel, int) else _KIND_OF[channel]


@overload
def is_leq(channel: int) -> bool: ...
@overload
def is_leq(channel: Ints) -> Bools: ...
def is_leq(channel: int | Ints) -> bool | Bools:
    return (channel == LEQ) | (channel >= CODES)


@lru_cache(maxsize=16)
def limits_of(kinds: Kinds) -> Floats:
    """(CHANNELS, 2): the lowest and highest possible reading. Infinite where there is no such kind."""
    limits = np.tile(np.array([-np.inf, np.inf], np.float32), (CHANNELS, 1))
    for spec in kinds:
        limits[[spec.code, leq_channel(spec.code)]] = spec.low, spec.high
    return limits


@lru_cache(maxsize=16)
def has_leq(kinds: Kinds) -> Bools:
    """(CODES,)"""
    return np.isin(np.arange(CODES), [spec.code for spec in kinds if spec.has_leq])
