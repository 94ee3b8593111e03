"""Reads the connections that ask for newest results, on a timer while that adds nothing to their wait.

Such a read waits for the next round of confirming anyway. Waking the process costs more than the read does,
so it sleeps through the arrivals, and takes them all just before the round.
"""

import asyncio
import os
import selectors
from collections.abc import Callable

from vicinal.api.query.quorum import Quorum

AHEAD_S = 0.003
"""A tick comes this long before a round would begin by itself."""
CROWD, CROWDED_TICK_S = 16, 0.007
"""With so many reads in a tick, rounds cost little for each. They stay quick until it has a quarter."""
TICKS = 40
"""It then listens again, so that readers who wait for each answer before the next read can be noticed."""
EMPTY_TICKS = 3
HANDLER_TURNS = 3
"""Turns of the event loop, until a request that has gone to aiohttp can join the round."""
READ_BYTES = 1 << 14


class Poller:
    def __init__(self, quorum: Quorum) -> None:
        self._loop = asyncio.get_running_loop()
        self._selector = selectors.DefaultSelector()
        self._rounds = quorum.rounds
        self._rounds.on_gathered = self._doze
        self._tick_s = self._rounds.gather_s - AHEAD_S
        self._tick: asyncio.TimerHandle | None = None
        self._loop.add_reader(self._selector.fileno(), self._poll)

    def add(self, descriptor: int, feed: Callable[[bytes], None], on_end: Callable[[], None]) -> None:
        """Nobody else may be reading the socket. `on_end` must `remove` it, and find out how it ended."""
        self._selector.register(descriptor, selectors.EVENT_READ, (feed, on_end))

    def remove(self, descriptor: int) -> None:
        self._selector.unregister(descriptor)

    def close(self) -> None:
        self._rounds.on_gathered = lambda: None
        if self._tick:
            self._tick.cancel()
        self._loop.remove_reader(self._selector.fileno())
        self._selector.close()

    def _poll(self) -> int:
        ready = self._selector.select(0)
        for key, _ in ready:
            feed, on_end = key.data
            try:
                data = os.read(key.fd, READ_BYTES)
            except BlockingIOError:
                continue
            except OSError:
                data = b""
            if data:
                feed(data)
            else:
                on_end()
        return len(ready)

    def _doze(self) -> None:
        if self._tick is None and self._selector.get_map():
            self._loop.remove_reader(self._selector.fileno())
            self._tick = self._loop.call_later(self._tick_s, self._on_tick, TICKS, EMPTY_TICKS, CROWD)

    def _on_tick(self, left: int, empty_left: int, crowd: int) -> None:
        found, polled, began_s = 0, len(self._selector.get_map()), self._loop.time()
        try:
            found = self._poll()
            self._flush(HANDLER_TURNS if len(self._selector.get_map()) < polled else 0)
        finally:
            if left and (empty_left := EMPTY_TICKS if found else empty_left - 1):
                tick_s, crowd = (CROWDED_TICK_S, CROWD // 4) if found >= crowd else (self._tick_s, CROWD)
                self._tick = self._loop.call_at(began_s + tick_s, self._on_tick, left - 1, empty_left, crowd)
            else:
                self._tick = None
                self._loop.add_reader(self._selector.fileno(), self._poll)

    def _flush(self, turns: int) -> None:
        if turns:
            self._loop.call_soon(self._flush, turns - 1)
        else:
            self._rounds.flush()
