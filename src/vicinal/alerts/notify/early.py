"""Finds the corrections that filled-in blocks carry, which need not wait for a live block to list them."""

from contextlib import suppress

from vicinal.alerts.merge import LOOK_BACK_WINDOWS
from vicinal.alerts.records import RecordReader
from vicinal.alerts.state import Link
from vicinal.alerts.status import AlertStatus, Head
from vicinal.core.errors import VicinalError


class EarlyCorrections:
    def __init__(self, past: RecordReader) -> None:
        self._past = past
        self._links: dict[tuple[str, int], list[Link] | None] = {}
        """By cell and window, for the recent ones that were missed. None until the block has been read."""

    async def added_to(self, recent: list[Link], status: AlertStatus) -> list[Link]:
        """`recent` is newest first, and so is the result."""
        heads = set(status.heads.values())
        firsts = {head.cell: head.summary.window - LOOK_BACK_WINDOWS for head in heads}
        known = {(head.cell, window): None for head in heads for window in _missed(head)} | self._links
        self._links = {at: links for at, links in known.items() if at[1] >= firsts.get(at[0], at[1] + 1)}
        for place in [place for place, links in self._links.items() if links is None]:
            with suppress(VicinalError):
                if state := await self._past.state_at(*place):
                    self._links[place] = [Link(state.window + state.behind, None, e) for e in state.early]
        early = {link.record.id: link for links in self._links.values() for link in links or ()}
        if not early:
            return recent
        listed = {link.record.id for link in recent}
        links = [*recent, *(link for name, link in early.items() if name not in listed)]
        return sorted(links, key=lambda link: -link.window)


def _missed(head: Head) -> set[int]:
    """The recent windows that the head's builders went on without."""
    oldest = head.summary.window - LOOK_BACK_WINDOWS
    gaps = {(first, end) for state in head.chain for first, end in state.gaps if first}
    if len(head.chain) > 1:
        gaps.add((head.chain[0].window + 1, head.summary.window))
    return {window for first, end in gaps for window in range(max(first, oldest), end)}
