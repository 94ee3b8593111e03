"""A list of ids in a sixth of the memory, for those that are kept for long and seldom read."""

from array import array
from collections.abc import Iterable, Iterator, Sequence
from itertools import accumulate, pairwise
from typing import overload


class PackedIds(Sequence[str]):
    def __init__(self, text: str, lengths: Iterable[int]) -> None:
        """`text` is the ids end to end."""
        self._text = text
        self._edges = array("I", accumulate(lengths, initial=0))

    @classmethod
    def of(cls, ids: Sequence[str]) -> "PackedIds":
        return cls("".join(ids), map(len, ids))

    def __len__(self) -> int:
        return len(self._edges) - 1

    @overload
    def __getitem__(self, place: int) -> str: ...

    @overload
    def __getitem__(self, place: slice) -> list[str]: ...

    def __getitem__(self, place: int | slice) -> str | list[str]:
        if isinstance(place, slice):
            return list(self)[place]
        first = place - 1 if place < 0 else place
        return self._text[self._edges[first] : self._edges[first + 1]]

    def __iter__(self) -> Iterator[str]:
        return (self._text[first:end] for first, end in pairwise(self._edges))

    def __eq__(self, other: object) -> bool:
        return isinstance(other, PackedIds | list) and list(self) == list(other)
