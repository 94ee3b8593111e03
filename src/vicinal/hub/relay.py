"""Among three hubs or more, each passes on what it copies, as its twins may be cut off from each other."""

from vicinal.hub.readings import Block

MEMORY_S = 60.0
"""A block comes round again within this time. It is then dropped, so that it does not circle for ever."""


class Relay:
    def __init__(self) -> None:
        self._recent: set[int] = set()
        self._older: set[int] = set()
        self._turned_s = 0.0

    def news_among(self, blocks: list[Block], awake_s: float) -> list[Block]:
        """Those that it has not been given lately."""
        if awake_s > self._turned_s + MEMORY_S:
            self._older, self._recent, self._turned_s = self._recent, set(), awake_s
        news = []
        for block in blocks:
            if (digest := hash(block)) not in self._recent and digest not in self._older:
                self._recent.add(digest)
                news.append(block)
        return news
