"""Surveys the other nodes for cells that have stopped, and tells the receivers."""

import asyncio
import hashlib
import logging
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from vicinal.aio import Background, Batcher, outcome, surviving, until_tick_s
from vicinal.alerts.stoppages import Detector, OwnDark, Stoppage, read_stoppages, write_stoppages
from vicinal.core.errors import Unavailable
from vicinal.node.messages.alerts import AskFindings, Found
from vicinal.node.rpc.peers import SITE
from vicinal.site.alerts_file import AlertSettings, former_senders
from vicinal.site.site import Site

if TYPE_CHECKING:
    from vicinal.alerts.notify.stoppages import StoppageSender

log = logging.getLogger(__name__)
SURVEY_S = 3.0
ASK_S = 2.0
READ_S, LINGER_S = 0.5, 0.03
"""A read waits so long for a peer, and so long for other reads to share its round."""


class StoppageWatch:
    def __init__(
        self,
        site: Site,
        name: str,
        data_dir: Path,
        now_s: Callable[[], float],
        newest: Callable[[], dict[str, int]],
        call: Callable[[str, str, AskFindings, float], Awaitable[Any]],
        settings: Callable[[], AlertSettings],
        background: Background,
        own_dark: Callable[[str, int, str], Awaitable[OwnDark]],
    ) -> None:
        """`newest` gives the newest window of each cell on this disk.

        `own_dark` takes a cell, a window and a receiver's id.
        """
        self._own_dark = own_dark
        self._site, self._name, self._data_dir, self._now_s = site, name, data_dir, now_s
        self._newest, self._call, self._settings = newest, call, settings
        self._saved = read_stoppages(data_dir)
        self._detector = Detector(site, name, self._saved)
        self._senders: tuple[AlertSettings | None, list[StoppageSender]] = None, []
        self._sending: dict[str, asyncio.Task[None]] = {}
        self._rounds: Batcher[None] = Batcher(background, self._catch_up, LINGER_S)

    async def known(self) -> list[Stoppage]:
        """With all that the peers in reach knew when this was called, and so may have shown to a reader."""
        await outcome(self._rounds.add([]))
        return self._detector.stoppages

    async def _catch_up(self, _: list[None]) -> None:
        await self._ask_all(READ_S)

    def answer(self, request: AskFindings) -> Found:
        stoppages = [] if request.digest == self._digest() else self._detector.stoppages
        return Found(self._newest(), self._detector.findings, stoppages)

    def problems(self) -> list[str]:
        receivers = (sender.receiver for sender in self._senders[1])
        found = [
            f"alerts of stopped cells do not reach {r.kind} {r.host}: {r.error}" for r in receivers if r.error
        ]
        if cells := sorted({each.cell for each in self._detector.stoppages if not each.ended}):
            found.append(f"cell {', '.join(cells)} has stopped publishing, so its districts are dark")
        return found

    async def run(self) -> None:
        async with Background() as background:
            while True:
                await asyncio.sleep(until_tick_s(SURVEY_S))
                rank = await self._survey()
                await self._save()
                if self._detector.has_majority and (stoppages := self._detector.stoppages):
                    for sender in self._current_senders():
                        if (task := self._sending.get(sender.receiver.id)) is None or task.done():
                            sending = self._send(sender, stoppages, rank)
                            self._sending[sender.receiver.id] = background.attempt(sending)

    async def _send(self, sender: "StoppageSender", stoppages: Sequence[Stoppage], rank: int) -> None:
        with surviving(f"tell receiver {sender.receiver.id} which cells have stopped"):
            await sender.send(stoppages, rank, self._now_s())

    async def _ask_all(self, timeout_s: float) -> dict[str, Found]:
        """Asks every peer for its findings, and merges the stoppages of those that answer."""
        answers, request = dict[str, Found](), AskFindings(self._digest())

        async def ask(peer: str) -> None:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(timeout_s):
                    answers[peer] = await self._call(peer, SITE, request, timeout_s)
                    self._detector.merge(answers[peer].stoppages)

        await asyncio.gather(*map(ask, sorted(self._site.membership.needed() - {self._name})))
        return answers

    async def _survey(self) -> int:
        """Returns how many of the nodes that answered come before this one."""
        answers = await self._ask_all(ASK_S)
        newest = dict(self._newest())
        for answer in answers.values():
            newest |= {cell: max(window, newest.get(cell, -1)) for cell, window in answer.newest.items()}
        findings = {peer: answer.findings for peer, answer in answers.items()}
        self._detector.survey(self._now_s(), SURVEY_S, newest, findings)
        return sum(peer < self._name for peer in answers)

    async def _save(self) -> None:
        """A full disk holds back no message, and no read."""
        if (stoppages := self._detector.stoppages) != self._saved:
            try:
                await asyncio.to_thread(write_stoppages, self._data_dir, stoppages)
                self._saved = stoppages
            except OSError as error:
                log.warning("cannot save which cells have stopped: %s", error)

    def _current_senders(self) -> "list[StoppageSender]":
        if (settings := self._settings()) is not self._senders[0]:
            # A node pays for these only once a cell has stopped.
            from vicinal.alerts.notify.receiver import DeliveryLog, receivers_of
            from vicinal.alerts.notify.stoppages import StoppageSender
            from vicinal.alerts.views import Views, map_url

            site, deliveries = self._site, DeliveryLog(self._data_dir, self._now_s)
            views = Views(site.settings.timing, map_url(site, settings, self._name), site)
            names = settings.sender, former_senders(self._data_dir)
            shared = *names, site.id, views, deliveries, self._detector.merge, self._newest_dark
            receivers = (each for each in receivers_of(settings) if not each.for_outages)
            self._senders = settings, [StoppageSender(each, *shared) for each in receivers]
        return self._senders[1]

    async def _newest_dark(self, stoppage: Stoppage, receiver: str) -> OwnDark:
        window = self._detector.findings.newest.get(stoppage.cell, stoppage.last)
        return await self._own_dark(stoppage.cell, window, receiver)

    def _digest(self) -> bytes:
        return hashlib.blake2b(msgspec.msgpack.encode(self._detector.stoppages), digest_size=8).digest()
