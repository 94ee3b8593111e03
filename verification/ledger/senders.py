"""Sensors and devices. They repeat themselves, come late, and send again until they are confirmed."""

import asyncio
import json
import random
import time
from collections import defaultdict
from collections.abc import Coroutine
from typing import Any

import aiohttp
import paho.mqtt.client as mqtt

from verification.blackbox.deployment import HOST
from verification.blackbox.record import Record
from verification.ledger.site import BROKER_PORT, TOKEN, Site
from verification.ledger.town import HUBS, PERIOD_S, WINDOW_S, Sensors, slots_of, stamp, value, window_of

Reading = tuple[str, int, float]
"""A sensor, the start of the period, and the value."""
LATE_S = [3, 12, 40]
AFTER_REFUSAL_S = [10, 20, 25]
"""A taker that missed an edit refuses a new sensor by name, until it hears the nodes."""
SPAN_S = 360 * WINDOW_S
"""What one history file holds."""


class Senders:
    def __init__(self, site: Site, record: Record, sensors: Sensors, seed: int) -> None:
        self.sensors = sensors
        self.edited: set[str] = set()
        """These are sent alone, so that a refusal is of one reading."""
        self.past: set[int] = set()
        """The windows from before the site began that were sent."""
        self.is_orderly = False
        """While set, nothing new is late or repeated."""
        self.is_ended = False
        self._site, self._record, self._chance = site, record, random.Random(f"senders {seed}")
        self._tasks: set[asyncio.Task[None]] = set()
        self._unacknowledged: dict[int, asyncio.Future[None]] = {}

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        self._broker = mqtt.Client(mqtt.CallbackAPIVersion.VERSION2)
        self._broker.max_inflight_messages_set(0)
        self._broker.on_publish = lambda _, __, number, *___: loop.call_soon_threadsafe(self._acked, number)
        self._broker.connect(HOST, BROKER_PORT)
        self._broker.loop_start()
        self._http = aiohttp.ClientSession(
            timeout=aiohttp.ClientTimeout(total=2.5),
            connector=aiohttp.TCPConnector(limit=0),
            headers={"Authorization": f"Bearer {TOKEN}"},
        )
        self._began = slot = window_of(time.time()) + WINDOW_S
        while not self.is_ended:
            await asyncio.sleep(slot - time.time())
            self._send_period(slot, self.sensors)
            if slot % (3 * WINDOW_S) == 0 and not self.is_orderly:
                self._send_past()
            slot += PERIOD_S
        for task in self._tasks:
            task.cancel()
        self._broker.disconnect()
        await self._http.close()

    def _acked(self, number: int) -> None:
        if not (acknowledged := self._unacknowledged.pop(number)).cancelled():
            acknowledged.set_result(None)

    def _later(self, work: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(self._tasks.discard)

    def _send_past(self) -> None:
        """A period from hours ago. Most are of a span that has no history file yet, or is archived."""
        window = window_of(self._began - 7200) - self._chance.randrange(12) * SPAN_S
        self.past.add(window)
        some = {name: each for name, each in self.sensors.items() if name[1] != "u" and name[-1] in "0123"}
        self._send_period(self._chance.choice(list(slots_of(window))), some)

    def _send_period(self, slot: int, sensors: Sensors) -> None:
        batches: dict[tuple[str, str, int], list[Reading]] = defaultdict(list)
        for name, sensor in sensors.items():
            luck = 1 if self.is_orderly else self._chance.random()
            if sensor.district_id == "d3" and luck < 0.005:
                continue
            late_s = self._chance.choice(LATE_S) if luck < 0.03 and name[1] != "u" else 0
            alone = name if sensor.gateway_id == HUBS or name in self.edited else ""
            batches[sensor.gateway_id, alone, late_s].append((name, slot, value(name, sensor.kind, slot)))
        for (gateway, _, late_s), readings in batches.items():
            self._later(self._deliver(gateway, readings, late_s))

    async def _deliver(self, gateway: str, readings: list[Reading], late_s: float) -> None:
        name, slot, _ = readings[0]
        await asyncio.sleep(max(stamp(each[0], slot) for each in readings) + late_s - time.time())
        is_dated = gateway != HUBS or name[1] != "u"
        by_mqtt = name[0] == "m" if gateway == HUBS else self._chance.random() < 0.3
        self._record.add("sent", readings=readings, dated=is_dated)
        for pause_s in (0, *AFTER_REFUSAL_S) if is_dated else (0,):
            await asyncio.sleep(pause_s)
            while (status := await self._offer(gateway, readings, is_dated, by_mqtt)) not in (202, 422):
                await asyncio.sleep(0.1 if gateway == HUBS else 1.5)
            self._record.add("answered", readings=readings, gateway=gateway, status=status, mqtt=by_mqtt)
            if status == 202:
                break
        may_repeat = status == 202 and (is_dated or not by_mqtt) and not self.is_orderly
        if may_repeat and self._chance.random() < 0.05:
            await asyncio.sleep(self._chance.choice([0, *LATE_S]))
            await self._offer(gateway, readings, is_dated, by_mqtt)

    async def _offer(self, gateway: str, readings: list[Reading], is_dated: bool, by_mqtt: bool) -> int:
        """HTTP's status, which is 202 for a broker's acknowledgement and 0 for no answer."""
        name, slot, read = readings[0]
        if gateway == HUBS:
            message: Any = {"id": name, "pm25": read} | ({"time": stamp(name, slot)} if is_dated else {})
            topic, port = f"air/{name}", self._site.port(self._chance.choice(self._site.hubs))
        else:
            message = [{"n": name, "t": stamp(name, slot), "v": read} for name, slot, read in readings]
            topic, port = f"city/{gateway}/up", self._site.gateway_ports[gateway]
        if by_mqtt:
            acknowledged = asyncio.get_running_loop().create_future()
            self._unacknowledged[self._broker.publish(topic, json.dumps(message), qos=1).mid] = acknowledged
            await acknowledged
            return 202
        key = {} if is_dated else {"Idempotency-Key": f"{name}-{slot}"}
        try:
            async with self._http.post(
                f"http://{HOST}:{port}/v1/readings", json=message, headers=key
            ) as answer:
                if answer.status != 202:
                    self._record.add("refusal", port=port, status=answer.status, body=await answer.text())
                return answer.status
        except (aiohttp.ClientError, TimeoutError):
            return 0
