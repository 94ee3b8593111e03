"""Runs a node's dispatcher, follows edits to `alerts.toml`, and reports what does not get through.

The dispatcher has a thread of this process, and reads the blocks on this disk. So it does not depend on the
read process, which is at its busiest just when an alert has sent residents to the map. Only outages,
which need every cell and are less urgent, are read there.
"""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec

from vicinal.aio import Background, monotonic_s, together
from vicinal.alerts.notify.progress import SILENCE, Progress
from vicinal.alerts.state import Event, Link, decode
from vicinal.alerts.stoppages import OwnDark
from vicinal.core.errors import InputError, Unavailable, VicinalError
from vicinal.core.settings.rules import DARK
from vicinal.node.alerting.departed import Departed
from vicinal.node.alerting.stoppages import StoppageWatch
from vicinal.node.messages.alerts import (
    AlertReply,
    AlertRequest,
    AlertStatus,
    AskAlertStatus,
    AskDelivered,
    AskDeparted,
    AskFindings,
    Delivered,
    Issued,
    TakeReceipts,
)
from vicinal.node.rpc.peers import SITE, AskInheritance, Inheritance
from vicinal.replication.messages import Done
from vicinal.replication.store import Value
from vicinal.results.codec import decode_summary
from vicinal.schema.upstream import ReceiverStatus
from vicinal.site import alerts_file, paths
from vicinal.site.site import Site
from vicinal.storage.maintenance.restoration import backed_up_s, is_restored, restored_s

if TYPE_CHECKING:
    from vicinal.alerts.notify.dispatcher import Dispatcher

ASK_S = 1.0
HAND_OVER_S = 5.0
FILE_POLL_S = 2.0
SURVEY_S = 10.0
_LOCAL_SETTINGS = (*alerts_file.RECEIVERS, "webhook_watchdog_s", "sender", "map_url")


class Notifier:
    def __init__(
        self,
        site: Site,
        name: str,
        data_dir: Path,
        now_s: Callable[[], float],
        newest: Callable[[], dict[str, int]],
        call: Callable[[str, str, AlertRequest | AskInheritance, float], Awaitable[Any]],
        read_outages: Callable[[bytes], Awaitable[bytes]],
        background: Background,
        trusted_from: Callable[[], dict[str, int]] = dict,
    ) -> None:
        """`newest` gives the newest window of each cell on this disk. `read_outages` asks the read process.

        A mistake in the file stops only a node that has no sound copy of it.
        """
        self._site, self._name, self._data_dir, self._now_s, self._call = site, name, data_dir, now_s, call
        self._read_outages, self._trusted_from = read_outages, trusted_from
        self._stamp, self._mistake = self._file_stamp(), ""
        try:
            self._settings = alerts_file.keep(site.path, data_dir)
        except InputError as error:
            self._settings, self._mistake = alerts_file.load_kept(site.path, data_dir), str(error)
        self._newest, self._departed = (
            newest,
            Departed(site, data_dir, now_s, self._wake, self._issued_by_peers),
        )
        self.stoppages = StoppageWatch(
            site, name, data_dir, now_s, newest, call, lambda: self._settings, background, self._own_dark
        )
        self._own: dict[str, int] = {}
        self._theirs: dict[str, int] = {}
        """Each cell's newest window, here and on other nodes. The thread reads them: replace them whole."""
        self._trusted: dict[str, int] = {}
        """What `trusted_from` gave as a peer was last asked. The thread reads this too."""
        self._silent_until_s: dict[str, float] = {}
        self._differing: dict[str, list[str]] = {}
        self._running: tuple[asyncio.AbstractEventLoop, Dispatcher] | None = None

    def committed(self, cell: str, value: Value) -> None:
        """A revision changes no alert, but a window that was missing may."""
        own, self._own = self._own, self._newest()
        if value.serial > 1 or value.window < max(self._own.values(), default=0) - 1:
            self._departed.revised(cell, value.window)
        if value.serial == self._site.serial_floor(cell, value.window) + 1 or own != self._own:
            self._wake()

    def _wake(self) -> None:
        if running := self._running:
            with suppress(RuntimeError):  # It has just stopped.
                running[0].call_soon_threadsafe(running[1].wake)

    def answer(self, request: AlertRequest) -> AlertReply:
        if isinstance(request, AskFindings):
            return self.stoppages.answer(request)
        if isinstance(request, AskDeparted):
            return Issued(self._departed.links)
        if isinstance(request, AskAlertStatus):
            return AlertStatus(self._own, self._digests())
        running = self._running
        if isinstance(request, TakeReceipts):
            with suppress(RuntimeError):  # It has just stopped.
                if running:
                    running[0].call_soon_threadsafe(running[1].take_receipts, request.keys)
            return Done()
        found = running[1].progress(request.receiver, request.keys) if running else SILENCE
        return Delivered(found.keys, found.checkpoints, found.since_s, self._own, self._trusted_from())

    async def hand_over(self) -> None:
        """Stops sending to webhooks, and gives its receipts to the nodes that will send in its place."""
        if not ((running := self._running) and (self._settings.webhooks or self._settings.outage_webhooks)):
            return

        async def tell(peer: str) -> None:
            with suppress(Unavailable):
                await self._call(peer, SITE, receipts, ASK_S)

        peers = {peer for cell in self._site.cells_of(self._name) for peer in cell.replicas} - {self._name}
        with suppress(TimeoutError):
            async with asyncio.timeout(HAND_OVER_S):
                finished = asyncio.run_coroutine_threadsafe(running[1].finish(), running[0])
                receipts = TakeReceipts(await asyncio.wrap_future(finished))
                await asyncio.gather(*map(tell, peers))

    def receivers(self) -> list[ReceiverStatus]:
        receivers = self._running[1].receivers if self._running else []
        return [ReceiverStatus(r.id, r.kind, r.host, r.accepted_s, r.error, r.pending) for r in receivers]

    def problems(self) -> list[str]:
        found = [f"alerts do not reach {r.type} {r.host}: {r.error}" for r in self.receivers() if r.error]
        if self._mistake:
            found.append(f"alerts go by the last sound copy of the settings, since {self._mistake}")
        if self._running and (error := self._running[1].log.error):
            found.append(error)
        for peer, names in self._differing.items():
            found.append(
                f"node {peer} has another {', '.join(names)} in {paths.ALERTS}; give all the same file"
            )
        return found + self._departed.problems() + self.stoppages.problems()

    async def run(self) -> None:
        await together(self._deliver(), self._survey(), self._departed.run(), self.stoppages.run())

    async def _deliver(self) -> None:
        while True:
            if self._settings.has_receivers:
                await together(self._dispatch(), self._until_edited(), self._until_restored())
            else:
                await self._until_edited()

    async def _until_restored(self) -> None:
        """Empty disks come to count as restored at the operator's word, and the senders must then say so."""
        was_restored = is_restored(self._data_dir)
        while was_restored or not is_restored(self._data_dir):
            await asyncio.sleep(FILE_POLL_S)

    async def _until_edited(self) -> None:
        before = self._digests()
        while self._digests() == before:
            await asyncio.sleep(FILE_POLL_S)
            if (stamp := self._file_stamp()) != self._stamp:
                self._stamp = stamp
                try:
                    self._settings = await asyncio.to_thread(
                        alerts_file.keep, self._site.path, self._data_dir
                    )
                    self._mistake = ""
                except InputError as error:
                    self._mistake = str(error)

    async def _dispatch(self) -> None:
        """Cancelling this stops the thread, and waits for it."""
        home, loop = asyncio.get_running_loop(), asyncio.new_event_loop()

        async def ask(peer: str, receiver: str, keys: list[str]) -> Progress:
            return await asyncio.wrap_future(
                asyncio.run_coroutine_threadsafe(self._ask(peer, receiver, keys), home)
            )

        async def fetch(cell: str, window: int) -> list[bytes]:
            return await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(self.fetch(cell, window), home))

        async def dispatch() -> None:
            # A node with no receivers never pays for these.
            from vicinal.alerts.notify.context import OutageList
            from vicinal.alerts.notify.dispatcher import Dispatcher, Host
            from vicinal.node.alerting.disk import LocalReads

            async def outages(ranked: list[str]) -> OutageList:
                asked = asyncio.run_coroutine_threadsafe(self._outages(ranked), home)
                return msgspec.msgpack.decode(await asyncio.wrap_future(asked), type=OutageList)

            with closing(LocalReads(self._data_dir, lambda: self._own, fetch)) as reads:
                folder = self._data_dir
                lost_s = backed_up_s(folder), restored_s(folder)
                host = Host(
                    self._site, self._name, folder, reads, self._now_s, ask, self._heard, lost_s, outages
                )
                host = replace(host, started_s=monotonic_s(), trusted_from=lambda: self._trusted)
                host = replace(host, departed=lambda: self._departed.links)
                self._running = loop, Dispatcher(host, self._settings)
                await self._running[1].run()

        task, thread = loop.create_task(dispatch()), ThreadPoolExecutor(1, "alerts")
        ended = home.run_in_executor(thread, loop.run_until_complete, asyncio.wait([task]))
        try:
            await asyncio.shield(ended)
            task.result()
        finally:
            loop.call_soon_threadsafe(task.cancel)
            await ended
            self._running = None
            loop.close()
            thread.shutdown(wait=False)

    async def _outages(self, ranked: list[str]) -> bytes:
        """While the read process is starting there is nothing to tell, and the next round asks again."""
        with suppress(Unavailable):
            return await self._read_outages(msgspec.msgpack.encode(ranked))
        return msgspec.msgpack.encode({})

    async def _ask(self, peer: str, receiver: str, keys: list[str]) -> Progress:
        self._trusted = self._trusted_from()
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(ASK_S):
                answer: Delivered = await self._call(peer, SITE, AskDelivered(receiver, keys), ASK_S)
                return Progress(*msgspec.structs.astuple(answer))
        return SILENCE

    async def _issued_by_peers(self, cell: str) -> list[Link]:
        """A peer that does not answer costs at most a repeat."""

        async def ask(peer: str) -> None:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(SURVEY_S / 2):
                    answer: Issued = await self._call(peer, SITE, AskDeparted(), SURVEY_S / 2)
                    links.extend(answer.links)

        links: list[Link] = []
        if self._site.level >= 4:
            await asyncio.gather(*map(ask, set(self._site.cell(cell).replicas) - {self._name}))
        return links

    async def _own_dark(self, cell: str, window: int, receiver: str) -> OwnDark:
        """Any one replica's block will do, so this may be known while the cell is stopped."""
        from vicinal.node.alerting.disk import stored_state

        state = await asyncio.to_thread(stored_state, self._data_dir, cell, window)
        with suppress(VicinalError):
            state = state or decode(decode_summary((await self.fetch(cell, window))[0]).alerts)
        alerts = [
            track.alert for track in (state.tracks if state else ()) if track.alert and track.rule == DARK
        ]
        keys = {f"{each.id}.{Event.OPENED}": each.district for each in alerts}
        peers = set(self._site.cell(cell).replicas if keys else ()) - {self._name}
        answers = await asyncio.gather(*(self._ask(peer, receiver, list(keys)) for peer in peers))
        answers += [running[1].progress(receiver, list(keys))] if (running := self._running) else []
        return OwnDark(alerts, {keys[key] for each in answers for key in each.keys})

    async def fetch(self, cell: str, window: int) -> list[bytes]:
        """A summary from the cell's replicas. If none answers, they are not waited for again for a while."""

        async def ask(peer: str) -> list[bytes]:
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(ASK_S):
                    request = AskInheritance(window, window + 1, False)
                    answer: Inheritance = await self._call(peer, cell, request, ASK_S)
                    return answer.summaries
            return []

        if monotonic_s() >= self._silent_until_s.get(cell, 0):
            peers = (peer for peer in self._site.cell(cell).replicas if peer != self._name)
            for summaries in asyncio.as_completed(map(asyncio.create_task, map(ask, peers))):
                if found := await summaries:
                    return found
            self._silent_until_s[cell] = monotonic_s() + SURVEY_S
        raise Unavailable(f"no replica of cell {cell} gave its window {window}")

    async def _survey(self) -> None:
        """The nodes that send the watchdog keep an eye on all the others."""

        async def ask(peer: str) -> None:
            with suppress(Unavailable):
                status: AlertStatus = await self._call(peer, SITE, AskAlertStatus(), SURVEY_S / 2)
                theirs.update(_joined(theirs, status.newest))
                ours = self._digests()
                if names := [name for name in ours if status.settings.get(name, ours[name]) != ours[name]]:
                    differing[peer] = names

        while True:
            await asyncio.sleep(min(SURVEY_S, self._site.settings.timing.window_s * 2))
            differing, theirs = dict[str, list[str]](), dict[str, int]()
            cells = self._site.plan_at(max(self._heard().values(), default=0)).cells
            if self._name in cells[0].replicas:
                await asyncio.gather(
                    *map(ask, {name for cell in cells for name in cell.replicas} - {self._name})
                )
            self._differing, self._theirs = differing, self._theirs | theirs

    def _heard(self) -> dict[str, int]:
        return _joined(self._own, self._theirs)

    def _digests(self) -> dict[str, bytes]:
        values = {name: getattr(self._settings, name) for name in _LOCAL_SETTINGS}
        values = {name: sorted(each) if isinstance(each, tuple) else each for name, each in values.items()}
        return {
            name: hashlib.blake2b(msgspec.json.encode(each), digest_size=8).digest()
            for name, each in values.items()
        }

    def _file_stamp(self) -> tuple[int, int] | None:
        try:
            found = (self._site.path / paths.ALERTS).stat()
        except OSError:
            return None
        return found.st_mtime_ns, found.st_size


def _joined(ours: Mapping[str, int], theirs: Mapping[str, int]) -> dict[str, int]:
    return {cell: max(ours.get(cell, -1), theirs.get(cell, -1)) for cell in {*ours, *theirs}}
