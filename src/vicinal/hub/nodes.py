"""A hub's calls to the central nodes: its batches, and the sensor lists that it goes by."""

import asyncio
import itertools
import logging
import ssl
from contextlib import suppress
from functools import cached_property
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
import msgspec

from vicinal import __version__
from vicinal.core import levels
from vicinal.core.errors import Damaged, Unavailable
from vicinal.core.reports.report import CONTENT_TYPE, FORMAT, Batch, Outcome, Receipt, decode_report
from vicinal.core.sensors.groups import hub_sender
from vicinal.core.sensors.hub_list import (
    CHUNK_BYTES,
    AskChunk,
    AskIndex,
    AskWitness,
    Delivery,
    HubIndex,
    HubLists,
    HubRequest,
    Watermark,
)
from vicinal.gateway.uplink.trust import Trust
from vicinal.site.auth.tls import peer_name, serial_of, trusting
from vicinal.site.hub_file import HubFile
from vicinal.site.hub_store import ListStore
from vicinal.site.settings import authority

log = logging.getLogger(__name__)
RETRY_S = 0.5
TIMEOUT = aiohttp.ClientTimeout(total=20.0, sock_connect=3.0)
T = TypeVar("T")


class ShutOut(Unavailable):
    """The node does not know this hub's token, as when that is revoked or the hub is retired."""


class Nodes:
    """Any number of calls may be under way at once. Each raises `Unavailable` if it fails."""

    def __init__(self, file: HubFile, data_dir: Path) -> None:
        """It reads the lists on this machine, so a hub can start while no node runs."""
        self._file = file
        self._store = ListStore(file, data_dir)
        self._trust = Trust(file, data_dir)
        self._refreshing = asyncio.Lock()
        self._told_addresses: tuple[tuple[str, str, int], ...] = ()
        self.unreached: set[str] = set()
        """The nodes whose last call got no answer."""
        self._forked = False
        """Whether the site has gone on without the change that the lists are of."""
        self._acknowledged: dict[tuple[str, ...], tuple[str, int, float]] = {}
        """By a cell's replicas: see `Delivery.acknowledged`."""
        self._reported_path = data_dir / "reported"
        self._has_reported = self._reported_path.exists()
        """Until it has, it names no schedule, or a new site's nodes would seem to have lost their disks."""
        self.watermarks: dict[str, Watermark] = {}
        """By node. It goes with every batch."""
        self._take_up()

    @property
    def lists(self) -> HubLists:
        return self._store.lists

    @property
    def names(self) -> list[str]:
        return list(self._addresses)

    async def await_lists(self) -> None:
        """Returns once it has any. If this machine has none, that is when some node answers."""
        for turn in itertools.count():
            if self.lists.terms:
                return
            try:
                await self.refresh(self.names[turn % len(self.names)])
            except Unavailable as error:
                if turn < len(self.names):
                    log.warning("waiting for the sensor list: %s", error)
                await asyncio.sleep(RETRY_S)

    async def follow(self, file: HubFile) -> None:
        """Takes up a renewed bundle's token, addresses and revocations."""
        self._file, known = file, self._trust.revoked
        self._trust.revoked = known.union(file.revoked)
        self._take_up()
        if self._trust.revoked != known:
            await self.close()

    async def ask_for_addresses(self, node: str) -> None:
        self._told_addresses = (await self._ask(node, AskIndex(), HubIndex)).nodes

    def misaddressed(self) -> list[str]:
        """Names each node that does not answer at the address in the hub's file, and has another."""
        return [
            f"it cannot reach {name} at {authority(*self._addresses[name])}, and the nodes give "
            f"{authority(host, port)} for it; if its host has changed, renew this hub's bundle"
            for name, host, port in self._told_addresses
            if name in self.unreached and self._addresses.get(name, (host, port)) != (host, port)
        ]

    def twin_of(self, peercert: dict[str, Any] | None) -> str | None:
        """The other hub that a verified certificate proves, unless it is known to be revoked."""
        name, twins = peer_name(peercert), {hub.name for hub in self._file.twins}
        return name if peercert and name in twins and serial_of(peercert) not in self._trust.revoked else None

    def is_behind(self, receipt: Receipt) -> bool:
        """Whether the node that gave it should be asked to `refresh`."""
        return receipt.forked or receipt.plan > self.lists.number

    async def post(self, node: str, batch: Batch) -> Receipt:
        """`batch.plan` is the number of the lists that its reports were made under."""
        index = self._store.index
        batch = msgspec.structs.replace(
            batch,
            gateway=hub_sender(self._file.name),
            format=FORMAT,
            schedule=batch.plan if self._has_reported or batch.plan > 1 else 0,
            revoked=self._trust.digest,
            acknowledged=max((each[1:] for each in self._acknowledged.values()), default=None),
            newest=index.number,
            newest_made_s=index.made_s,
            proof=index.proof,
        )
        encoded, acknowledged = msgspec.Raw(msgspec.msgpack.encode(batch)), list(self._acknowledged.values())
        watermark = self.watermarks.get(node, Watermark())
        twins = frozenset(each.name for each in self._file.twins)
        delivery = Delivery(
            encoded, acknowledged, __version__, levels.SPOKEN, not self._has_reported, watermark, twins
        )
        receipt = await self._ask(node, delivery, Receipt)
        if len(receipt.outcomes) != len(batch.reports):
            raise Unavailable(f"{node} gave a receipt for another batch")
        known = self._trust.revoked
        self._trust.hear(receipt)
        if self._trust.revoked != known:
            await self.close()
            raise Unavailable(f"a certificate has been revoked, which may be that of {node}")
        self._forked |= receipt.forked and index is self._store.index
        if Outcome.STORED in receipt.outcomes:
            self._note_stored(batch.reports[receipt.outcomes.index(Outcome.STORED)], receipt.now_s)
        return receipt

    async def witness(self, node: str, request: AskWitness) -> dict[int, int]:
        return await self._ask(node, request, dict[int, int])

    async def refresh(self, node: str) -> HubLists:
        """Takes up the node's lists, unless those are older. It fetches only the files that it lacks."""
        async with self._refreshing:
            index = await self._ask(node, AskIndex(), HubIndex)
            if index != self._store.index and (self._forked or index.number >= self.lists.number):
                try:
                    for name in await asyncio.to_thread(self._store.lacking, index):
                        await asyncio.to_thread(self._store.add, name, await self._fetch(node, name))
                    await asyncio.to_thread(self._store.adopt, index)
                except (Damaged, OSError) as error:
                    raise Unavailable(f"cannot take up the sensor list from {node}: {error}") from None
                self._forked = False
                self._take_up()
            return self.lists

    async def close(self) -> None:
        """Hangs up. A later call dials again."""
        if session := vars(self).pop("_session", None):
            await session.close()

    def _take_up(self) -> None:
        """An address in the hub's own file wins, as one in `site.toml` does on a node."""
        given = {link.name: (link.host, link.port) for link in self._file.nodes}
        index = self._store.index
        self._addresses = {name: given.get(name, (host, port)) for name, host, port in index.nodes}
        self._replicas = {group: replicas for replicas, groups in index.routes for group in groups}

    def _note_stored(self, body: bytes, at_s: float) -> None:
        if not self._has_reported:
            self._has_reported = True
            with suppress(OSError):
                self._reported_path.parent.mkdir(exist_ok=True)
                self._reported_path.touch()
        report = decode_report(body)
        replicas = self._replicas.get(report.gateway, ())
        if replicas not in self._acknowledged or report.window > self._acknowledged[replicas][1]:
            self._acknowledged[replicas] = report.gateway, report.window, at_s

    async def _fetch(self, node: str, name: str) -> bytes:
        chunks = list[bytes]()
        while not chunks or len(chunks[-1]) == CHUNK_BYTES:
            chunks.append(await self._ask(node, AskChunk(name, len(chunks) * CHUNK_BYTES), bytes))
        return b"".join(chunks)

    async def _ask(self, node: str, request: HubRequest, answer: type[T]) -> T:
        if node not in self._addresses:
            raise Unavailable(f"{node} is no longer one of the site's nodes")
        address = authority(*self._addresses[node])
        try:
            async with self._session.post(
                f"https://{address}/v1/reports",
                data=msgspec.msgpack.encode(request),
                server_hostname=node,
                headers={"Authorization": f"Bearer {self._file.token}"},
            ) as response:
                body = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            self.unreached.add(node)
            raise Unavailable(f"{node} at {address}: {str(error) or 'no answer in time'}") from None
        self.unreached.discard(node)
        try:
            return msgspec.msgpack.decode(body, type=answer)
        except (msgspec.DecodeError, UnicodeDecodeError):
            text = body[:200].decode(errors="replace")
            failure = ShutOut if response.status == HTTPStatus.UNAUTHORIZED else Unavailable
            raise failure(f"{node} at {address}: status {response.status}, {text!r}") from None

    @cached_property
    def _session(self) -> aiohttp.ClientSession:
        context, revoked = trusting(self._file.ca_pem), self._trust.revoked

        class Checked(ssl.SSLObject):
            """A revoked node must not be shown the token."""

            def do_handshake(self) -> None:
                super().do_handshake()
                if serial_of(self.getpeercert() or {}) in revoked:
                    raise ssl.SSLError(ssl.SSL_ERROR_SSL, "its certificate has been revoked")

        context.sslobject_class = Checked
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context, limit=0, keepalive_timeout=120),
            headers={"Content-Type": CONTENT_TYPE},
            timeout=TIMEOUT,
        )
