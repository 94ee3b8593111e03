"""One cell's stream, used as a replicated log.

It has no consumers, since they have leaders of their own to lose. The stream's leader republishes each
committed entry, and gaps are fetched from any replica.
"""

import asyncio
import json
from collections.abc import Awaitable, Callable
from contextlib import suppress

import nats
from nats.aio.msg import Msg
from vicinal.replication.tasks import Background, Batcher, Signal, first_good, monotonic_s, outcome

from vicinal.core.errors import Unavailable

REPEAT_S = 0.25
"""An unanswered append is sent again this often, so that a new leader gets it at once."""
ANSWER_S = 2.0
HEALTHY_S = 2.5
GAP_S = 0.02
FETCH_S = 0.15
FETCH_ENTRIES = 1000


class Log:
    def __init__(self, stream: str, applied: int, background: Background) -> None:
        self.applied = self._known = applied
        self.outage_s = float("-inf")
        """When an append last got through after a long wait."""
        self._stream, self._background = stream, background
        self._client = nats.NATS()
        self._acknowledged_s = float("-inf")
        self._entries: dict[int, bytes] = {}
        self._arrived, self._advanced = Signal(), Signal()
        self._barriers: Batcher[None] = Batcher(background, self._barrier, 0.001)

    @property
    def healthy(self) -> bool:
        return monotonic_s() - self._acknowledged_s < HEALTHY_S and self._known - self.applied < FETCH_ENTRIES

    async def connect(self, port: int) -> None:
        async def quiet(_: Exception) -> None:
            pass

        url = f"nats://127.0.0.1:{port}"
        await self._client.connect(
            url, error_cb=quiet, max_reconnect_attempts=-1, reconnect_time_wait=0.1, dont_randomize=True
        )
        self._inbox = self._client.new_inbox()
        for subject in (f"committed.{self._stream}", self._inbox):
            await self._client.subscribe(subject, cb=self._hear)

    async def close(self) -> None:
        with suppress(nats.errors.Error, OSError):
            await self._client.close()

    async def create(self) -> None:
        subject = f"log.{self._stream}"
        settings = {
            "name": self._stream,
            "subjects": [subject],
            "num_replicas": 3,
            "storage": "file",
            "allow_direct": True,
            "republish": {"src": subject, "dest": f"committed.{self._stream}"},
        }
        await self._ask(f"$JS.API.STREAM.CREATE.{self._stream}", json.dumps(settings).encode())

    async def cluster(self) -> dict:
        """The stream's leader and replicas."""
        return (await self._ask(f"$JS.API.STREAM.INFO.{self._stream}", b""))["cluster"]

    async def append(self, entry: bytes, key: str, patience_s: float) -> int:
        """Its place, once a majority has synced it. Entries with one key are stored once."""
        headers, began_s = {"Nats-Msg-Id": key} if key else None, monotonic_s()
        attempts = [lambda: self._ask(f"log.{self._stream}", entry, headers)] * 1000
        try:
            async with asyncio.timeout(patience_s):
                place = (await first_good(self._background, attempts, stagger_s=REPEAT_S))["seq"]
        except TimeoutError:
            raise Unavailable("no majority: the stream has no leader that can commit") from None
        if monotonic_s() - max(began_s, self._acknowledged_s) > 1.0:
            self.outage_s = monotonic_s()
        self._acknowledged_s, self._known = monotonic_s(), max(self._known, place)
        self._arrived.fire()
        return place

    async def until_applied(self, place: int) -> None:
        deadline_s = monotonic_s() + ANSWER_S
        while self.applied < place:
            if monotonic_s() > deadline_s:
                raise Unavailable("this node is still catching up")
            await self._advanced.wait(REPEAT_S)

    async def barrier(self) -> None:
        """Returns once all that was committed before the call has been applied here.

        It appends an empty entry. Only asking the leader for its last place would trust a deposed one.
        """
        await outcome(self._barriers.add([None]))

    async def follow(self, apply: Callable[[int, bytes], Awaitable[None]]) -> None:
        asked = (0, float("-inf"))
        while True:
            wanted = self.applied + 1
            if wanted in self._entries:
                if entry := self._entries[wanted]:
                    await apply(wanted, entry)
                self.applied = wanted
                del self._entries[wanted]
                self._advanced.fire()
                continue
            if wanted <= self._known:
                if asked[0] != wanted:
                    asked = (wanted, monotonic_s() + GAP_S)
                elif monotonic_s() >= asked[1]:
                    asked = (wanted, monotonic_s() + FETCH_S)
                    await self._fetch(wanted)
            await self._arrived.wait(GAP_S if wanted <= self._known else 1.0)

    async def _fetch(self, first: int) -> None:
        request = json.dumps({"seq": first, "batch": FETCH_ENTRIES, "max_bytes": 16 << 20}).encode()
        with suppress(nats.errors.Error):
            await self._client.publish(f"$JS.API.DIRECT.GET.{self._stream}", request, reply=self._inbox)

    async def _barrier(self, _: list[None]) -> None:
        await self.until_applied(await self.append(b"", "", ANSWER_S))

    async def _hear(self, message: Msg) -> None:
        headers = message.headers or {}
        if "Status" not in headers and (place := int(headers.get("Nats-Sequence", 0))) > self.applied:
            self._entries[place] = message.data
            self._known = max(self._known, place)
            self._arrived.fire()

    async def _ask(self, subject: str, body: bytes, headers: dict | None = None) -> dict:
        try:
            answer = json.loads((await self._client.request(subject, body, ANSWER_S, headers=headers)).data)
        except nats.errors.Error as error:
            answer = {"error": str(error)}
        if "error" in answer:
            await asyncio.sleep(0.05)
            raise Unavailable(str(answer["error"]))
        return answer
