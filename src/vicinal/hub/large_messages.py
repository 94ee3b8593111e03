"""Parses large messages in a thread, since one can take seconds, and the event loop must go on."""

from collections.abc import Callable, Iterable
from concurrent.futures import Executor, Future
from itertools import islice

from vicinal.gateway.inputs.readings import Message, Parsed

LARGE_BYTES = 16 << 10
"""The parser needs up to about 0.2 s for a message of this size."""
AHEAD, KEPT = 4, 16


class LargeMessages:
    def __init__(self, worker: Executor, parse: Callable[[Message], Parsed]) -> None:
        """`worker` has one thread, and nothing else uses the parser behind `parse`."""
        self._worker, self._parse = worker, parse
        self._begun: dict[tuple[str, bytes], tuple[Message, Future[Parsed]]] = {}

    def take(self, message: Message, later: Iterable[Message]) -> tuple[Message, Future[Parsed]] | None:
        """None until it has been parsed. Then it comes with the time at which it was first brought."""
        ahead = (each for each in later if len(each.payload) > LARGE_BYTES)
        wanted = {(each.topic, each.payload): each for each in (message, *islice(ahead, AHEAD))}
        for key in self._begun.keys() - wanted.keys():
            if self._begun[key][1].cancel():  # Its post was refused, and must not delay those that wait.
                del self._begun[key]
        for key, each in wanted.items():
            if key not in self._begun:
                self._begun[key] = each, self._worker.submit(self._parse, each)
        key = message.topic, message.payload
        found = self._begun.pop(key) if self._begun[key][1].done() else None
        while len(self._begun) > KEPT:  # Those of posts that have been refused are never taken.
            del self._begun[next(iter(self._begun))]
        return found
