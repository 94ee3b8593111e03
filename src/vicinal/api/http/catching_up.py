"""Starts a read again if the node takes up a configuration while it runs.

A node that has missed an edit learns of it only as its peers confirm a read. By then that read has chosen its
cells and rows by the old lists. The second try begins with every edit that was in use when the reader asked,
so there is no third.
"""

import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from aiohttp import web

from vicinal.core.errors import InputError
from vicinal.schema.errors import NotPublished
from vicinal.site.site import Site

T = TypeVar("T")


class _Outdated(Exception):
    pass


class CatchingUp:
    """One for each read."""

    def __init__(self, site: Site) -> None:
        self.began_s = time.monotonic()
        self._site, self._known = site, len(site.configurations)
        self._is_settled = False

    def is_outdated(self) -> bool:
        return len(self._site.configurations) > self._known

    def settle(self) -> None:
        """Call it before an answer's first byte is sent. The read starts again here, or never."""
        was_settled, self._is_settled = self._is_settled, True
        if not was_settled and self.is_outdated():
            raise _Outdated

    async def run(self, read: Callable[[], Awaitable[T]]) -> T:
        """`read` must change nothing, as it may run twice."""
        try:
            try:
                answer = await read()
            except (InputError, NotPublished):
                self.settle()
                raise
            self.settle()
            return answer
        except _Outdated:
            return await read()


CATCHING_UP = web.RequestKey("catching_up", CatchingUp)


async def prepare(request: web.Request, response: web.StreamResponse) -> None:
    """Sends the head of an answer that is streamed, unless the read must start again."""
    if catching_up := request.get(CATCHING_UP):
        catching_up.settle()
    await response.prepare(request)
