"""Sets of gateways as bits, so that comparing two takes no step for each gateway."""

from collections.abc import Collection, Iterable, Iterator, Set
from itertools import compress
from typing import Any

import numpy as np

from vicinal.core.arrays import Bools

FEW = 8
"""So many are quicker to set one by one than through an array."""
FROZEN_KEPT = 4


class Numbering(dict[str, int]):
    """Numbers each gateway when it is first met. The numbers never leave the process."""

    def __init__(self) -> None:
        self.nobody = GatewaySet(self, 0)
        self._frozen: dict[int, tuple[frozenset[str], GatewaySet]] = {}
        """By identity. A cell's gateways are asked for far more often than they change."""

    def __missing__(self, gateway: str) -> int:
        number = self[gateway] = len(self)
        return number

    def set_of(self, gateways: Iterable[str]) -> "GatewaySet":
        if isinstance(gateways, GatewaySet) and gateways.numbering is self:
            return gateways
        if not isinstance(gateways, frozenset):
            return self._made(gateways if isinstance(gateways, list) else list(gateways))
        if id(gateways) not in self._frozen:
            if len(self._frozen) >= FROZEN_KEPT:
                del self._frozen[next(iter(self._frozen))]
            self._frozen[id(gateways)] = gateways, self._made(sorted(gateways))
        return self._frozen[id(gateways)][1]

    def _made(self, gateways: Collection[str]) -> "GatewaySet":
        if len(gateways) <= FEW:
            return GatewaySet(self, sum({1 << self[gateway] for gateway in gateways}))
        numbers = np.fromiter(map(self.__getitem__, gateways), np.intp, len(gateways))
        mask = np.zeros(len(self), bool)
        mask[numbers] = True
        return GatewaySet(self, int.from_bytes(np.packbits(mask, bitorder="little").tobytes(), "little"))


class GatewaySet(Set[str]):
    """The other side of an operator may be any set of names."""

    __slots__ = ("_bits", "numbering")

    def __init__(self, numbering: Numbering, bits: int) -> None:
        self.numbering, self._bits = numbering, bits

    def __len__(self) -> int:
        return self._bits.bit_count()

    def __bool__(self) -> bool:
        return bool(self._bits)

    def __contains__(self, gateway: Any) -> bool:
        return (number := self.numbering.get(gateway)) is not None and bool(self._bits >> number & 1)

    def __iter__(self) -> Iterator[str]:
        return iter(list(compress(self.numbering, self.mask().tolist())))

    def __and__(self, other: Set[Any]) -> "GatewaySet":
        return GatewaySet(self.numbering, self._bits & self._bits_of(other))

    def __or__(self, other: Set[Any]) -> "GatewaySet":
        return GatewaySet(self.numbering, self._bits | self._bits_of(other))

    def __sub__(self, other: Set[Any]) -> "GatewaySet":
        return GatewaySet(self.numbering, self._bits & ~self._bits_of(other))

    def __le__(self, other: Set[Any]) -> bool:
        return not self - other

    def isdisjoint(self, other: Iterable[Any]) -> bool:
        return not self._bits & self._bits_of(other)

    def mask(self) -> Bools:
        """By number, for every gateway that has one by now."""
        size = len(self.numbering)
        packed = np.frombuffer(self._bits.to_bytes(-(-size // 8), "little"), np.uint8)
        return np.unpackbits(packed, count=size, bitorder="little").view(bool)

    def _bits_of(self, other: Iterable[str]) -> int:
        return self.numbering.set_of(other)._bits

    def _from_iterable(self, gateways: Iterable[str]) -> "GatewaySet":  # type: ignore[override]
        """For the operators that `Set` supplies."""
        return self.numbering.set_of(gateways)
