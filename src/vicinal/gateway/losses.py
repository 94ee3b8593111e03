"""What the gateway has lately refused or dropped. Any of it makes `vicinal status` unhealthy."""

import math
import time
from collections.abc import Callable
from dataclasses import dataclass

from vicinal.core.reports.report import DROPPED_S

NAMES_MAX = 64
"""For each cause."""
TEXT_MAX = 300
Saved = list[tuple[str, str, int, int | None]]


def sendable(text: str) -> str:
    """Short enough for a batch, and sure to be UTF-8, as a file's name or a sender's text may not be."""
    return text[:TEXT_MAX].encode(errors="backslashreplace").decode()[:TEXT_MAX]


@dataclass
class _Loss:
    count: int = 0
    told_s: float = math.inf
    """When a node first heard of the latest."""


class Losses:
    """Counts by cause and by name. A count lasts until an hour after a node has heard of its last rise."""

    def __init__(self) -> None:
        self._losses: dict[str, dict[str, _Loss]] = {}
        self._added = self._sent = 0

    def add(self, cause: str, name: str, count: int = 1) -> None:
        """`cause` is a sentence that can follow a number."""
        names = self._losses.setdefault(cause, {})
        loss = names.pop(name := sendable(name), None) or (
            names.pop(next(iter(names))) if len(names) >= NAMES_MAX else _Loss()
        )
        loss.count, loss.told_s = loss.count + count, math.inf
        names[name] = loss
        self._added += 1

    def retract(self, cause: str, is_mended: Callable[[str], bool] = lambda _: True) -> None:
        for name in list(filter(is_mended, self._losses.get(cause, ()))):
            del self._losses[cause][name]

    def current(self) -> list[str]:
        """A text for each cause, with its latest names."""
        texts, oldest_s, self._sent = [], time.monotonic() - DROPPED_S, self._added
        for cause, names in self._losses.items():
            for name in [name for name, loss in names.items() if loss.told_s < oldest_s]:
                del names[name]
            if names:
                count, latest = sum(loss.count for loss in names.values()), list(names)[:-4:-1]
                texts.append(f"{count:,} {cause}: {'; '.join(latest)}"[:TEXT_MAX])
        return texts

    def saved(self) -> Saved:
        """Each with the Unix second in which a node heard of it, if one has."""
        origin_s = time.time() - time.monotonic()
        return [
            (cause, name, loss.count, round(origin_s + loss.told_s) if loss.told_s < math.inf else None)
            for cause, names in self._losses.items()
            for name, loss in names.items()
        ]

    def restore(self, saved: Saved) -> None:
        for cause, name, count, told_s in saved:
            self.add(cause, name, count)
            if told_s is not None:
                self._losses[cause][name].told_s = time.monotonic() - max(time.time() - told_s, 0)

    def heard(self) -> None:
        """Notes that a node has answered a batch that carried `current()`."""
        if self._sent == self._added:
            for names in self._losses.values():
                for loss in names.values():
                    loss.told_s = min(loss.told_s, time.monotonic())
