"""What hubs post where gateways post batches: every group's reports, and requests for the sensor lists."""

import asyncio
import math
from functools import cached_property
from http import HTTPStatus
from pathlib import Path

import msgspec

from vicinal.aio import monotonic_s
from vicinal.core.errors import VicinalError
from vicinal.core.reports.post_keys import MEMORY_S
from vicinal.core.sensors.groups import hub_of, hub_sender, is_group
from vicinal.core.sensors.hub_list import CHUNK_BYTES, AskChunk, AskIndex, AskWitness, Delivery, HubRequest
from vicinal.node.ingest.handler import Ingest
from vicinal.node.ingest.http import Reply
from vicinal.node.ingest.witnessed_keys import WitnessedKeys
from vicinal.replication.scheduling.hub_watermarks import HubWatermarks
from vicinal.schema.upstream import GatewayStatus, HubStatus
from vicinal.site.hub_index import file_in, index_of

AWAY_S = 15.0
"""A hub that has been silent for this long is taken to have returned when it is next heard."""
HEARTBEAT_S = 5.0
_decode = msgspec.msgpack.Decoder(HubRequest).decode
_encode = msgspec.msgpack.Encoder().encode


class HubIngest(Ingest):
    """A hub's batch goes the way of a gateway's, so it is one clock, and gets one receipt with any orders."""

    _vouched_s = -math.inf
    """When a hub's call last stood for every group's heartbeat, which tells an outage's cause."""

    @cached_property
    def _hubs(self) -> dict[str, tuple[float, str, tuple[int, ...]]]:
        """When each was last heard, by the monotonic clock, and its release and levels then."""
        return {}

    @cached_property
    def watermarks(self) -> HubWatermarks:
        return HubWatermarks()

    @cached_property
    def _twins_s(self) -> dict[tuple[str, frozenset[str]], float]:
        """When each hub was last heard with each set of twins."""
        return {}

    @cached_property
    def _post_keys(self) -> WitnessedKeys:
        return WitnessedKeys(self._member.node.data_dir, monotonic_s() - self._member.node.booted_s)

    def take(self, gateway: str, body: bytes, reply: Reply, waited_s: float = 0.0) -> None:
        if (hub := hub_of(gateway)) is None:
            super().take(gateway, body, reply, waited_s)
            return
        try:
            request: HubRequest = _decode(body)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            reply(HTTPStatus.BAD_REQUEST, f"not a hub's request: {error}".encode())
            return
        if isinstance(request, AskWitness):
            self._background.attempt(self._witness(hub, request, reply))
        elif isinstance(request, Delivery):
            self._hear(hub, request)
            super().take(gateway, bytes(request.batch), reply, waited_s)
        else:
            self._background.attempt(self._answer(request, reply))

    def gateway_statuses(self) -> list[GatewayStatus]:
        return [each for each in super().gateway_statuses() if not hub_of(each.gateway)]

    def hub_statuses(self) -> list[HubStatus]:
        said, statuses = {each.gateway: each for each in super().gateway_statuses()}, []
        for hub in self._access.hubs:
            heard_s, release, levels = self._hubs.get(hub, (None, "", ()))
            news = msgspec.structs.replace(
                said.get(hub_sender(hub), GatewayStatus("", 0, 0, [])), gateway=hub
            )
            statuses.append(HubStatus(hub, heard_s and monotonic_s() - heard_s, release, levels, news))
        return statuses

    def _hear(self, hub: str, delivery: Delivery) -> None:
        at_s = self._twins_s[hub, delivery.twins.intersection(self._access.hubs)] = monotonic_s()
        if not self._hubs:
            self._background.attempt(asyncio.to_thread(self._post_keys.begin, delivery.is_new))
        if all(at_s - heard_s > AWAY_S for heard_s, *_ in self._hubs.values()):
            for group in self._groups():
                self._forwarder.connected(group)
        if at_s > self._vouched_s + HEARTBEAT_S and (now_s := self._clock.now_s(at_s)):
            self._vouched_s = at_s
            self._forwarder.note_heartbeats(dict.fromkeys(self._groups(), now_s))
        self._hubs[hub] = at_s, delivery.release[:40], delivery.levels[-8:]
        self.watermarks.hear(hub, delivery.watermark)
        is_sure = self._member.is_current() or self._site.is_alone(self._forwarder.node)
        booted_s = (self._clock.vouched_s(at_s) or -math.inf) - (at_s - self._member.node.booted_s)
        for group, window, acknowledged_s in delivery.acknowledged if is_sure else ():
            if acknowledged_s < booted_s and is_group(group):
                self._forwarder.hear_acknowledged(group, window, acknowledged_s)

    def _groups(self) -> list[str]:
        """Those of this node's cells."""
        cells = self._site.due(self._site.timing.window_at(self._access.now_s())).cells
        own = (cell.gateways for cell in cells if self._forwarder.node in cell.replicas)
        return [name for names in own for name in names if is_group(name)]

    async def _witness(self, hub: str, request: AskWitness, reply: Reply) -> None:
        recent = (known for known, at_s in self._twins_s.items() if at_s > monotonic_s() - MEMORY_S)
        if any(other in request.unmet and hub not in twins for other, twins in recent):
            reply(HTTPStatus.SERVICE_UNAVAILABLE, b"a hub that does not know of it may have taken these keys")
            return
        try:
            firsts = await asyncio.to_thread(self._post_keys.first_of, request.proposals_ms, request.apart_s)
        except OSError as error:
            reply(HTTPStatus.SERVICE_UNAVAILABLE, f"a key cannot be kept: {error}".encode())
        else:
            reply(HTTPStatus.OK, _encode(firsts))

    async def _answer(self, request: AskIndex | AskChunk, reply: Reply) -> None:
        try:
            if isinstance(request, AskChunk):
                answer = await self._chunk(request)
            elif (now_s := self._clock.now_s(monotonic_s())) and self._member.is_current():
                answer = HTTPStatus.OK, _encode(index_of(self._site, now_s))
            else:
                answer = HTTPStatus.SERVICE_UNAVAILABLE, b"this node is not yet sure of the newest change"
        except (OSError, VicinalError) as error:
            answer = HTTPStatus.SERVICE_UNAVAILABLE, f"a sensor list cannot be read: {error}".encode()
        reply(*answer)

    async def _chunk(self, request: AskChunk) -> tuple[HTTPStatus, bytes]:
        if (path := file_in(self._site, request.file)) is None or not 0 <= request.offset < 1 << 40:
            return HTTPStatus.NOT_FOUND, b"this node has no such sensor list"
        return HTTPStatus.OK, _encode(await asyncio.to_thread(_read_chunk, path, request.offset))


def _read_chunk(path: Path, offset: int) -> bytes:
    with path.open("rb") as file:
        file.seek(offset)
        return file.read(CHUNK_BYTES)
