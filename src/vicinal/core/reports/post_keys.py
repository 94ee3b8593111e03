"""The times of posts that have an `Idempotency-Key`, as hubs and nodes remember them."""

MEMORY_S = 900.0
KEYS_MAX = 1_000_000
"""A key is remembered for at least `MEMORY_S`, or until so many more have come."""
SLACK_S = 30.0
"""Hubs may differ on whether a key has expired, so that happens this long after the promise has ended."""


def has_expired(first_ms: int, ms: int) -> bool:
    """Whether a post at `ms` is a new one, although its key and body came at `first_ms`."""
    return ms - first_ms > 1000 * (MEMORY_S + SLACK_S)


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

    def first_of(self, proposals_ms: dict[int, int]) -> dict[int, int]:
        """For each tag, the first time that anyone has proposed, unless that has expired."""
        known = ((tag, self.get(tag, ms), ms) for tag, ms in proposals_ms.items())
        firsts = {tag: ms if has_expired(first_ms, ms) else first_ms for tag, first_ms, ms in known}
        self._recent |= firsts
        return firsts

    def forget_old(self, now_s: float) -> bool:
        """Takes a monotonic time. Returns whether a generation has ended."""
        if now_s <= self._turned_s + MEMORY_S and len(self._recent) < KEYS_MAX:
            return False
        self._older, self._recent, self._turned_s = self._recent, {}, now_s
        return True
