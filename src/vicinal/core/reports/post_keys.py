"""The times of posts that have an `Idempotency-Key`, as hubs and nodes remember them."""

MEMORY_S = 900.0
KEYS_MAX = 1_000_000
"""A key is remembered for at least `MEMORY_S`, or until so many more have come."""


class PostKeys:
    """Numbers by each key's *tag*, in two generations."""

    def __init__(self) -> None:
        self._recent: dict[int, int] = {}
        self._older: dict[int, int] = {}
        self._turned_s = 0.0

    def get(self, tag: int, default: int) -> int:
        return self._recent.get(tag) or self._older.get(tag, default)

    def __setitem__(self, tag: int, number: int) -> None:
        self._recent[tag] = number

    def first_of(self, proposals: dict[int, int]) -> dict[int, int]:
        """For each tag, the first number that anyone has proposed."""
        firsts = {tag: self.get(tag, number) for tag, number in proposals.items()}
        self._recent |= firsts
        return firsts

    def forget_old(self, now_s: float) -> bool:
        """Returns whether a generation has ended."""
        if now_s <= self._turned_s + MEMORY_S and len(self._recent) < KEYS_MAX:
            return False
        self._older, self._recent, self._turned_s = self._recent, {}, now_s
        return True
