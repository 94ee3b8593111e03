"""A process that plays a synthetic country's devices to its hubs, and records what was confirmed."""

import asyncio
import math
import time
from collections import deque
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
import uvloop
from paho.mqtt import client as mqtt
from paho.mqtt.enums import CallbackAPIVersion

from vicinal.core.arrays import Bools, Floats, Ints
from vicinal.gateway.inputs.settings import broker_of, read_inputs
from vicinal.live.field.posts import Poster
from vicinal.live.schedule import wait_until
from vicinal.site import paths
from vicinal.site.settings import read_settings
from vicinal.synth.country import KINDS, Country, Network

TOPIC = "country"
STEP_S = 0.02
REPEAT_S = 1.5
SMOKE = 130.0


class Script(msgspec.Struct, frozen=True):
    """What the devices do in [start_s, end_s)."""

    network: Network
    seed: int
    start_s: int
    end_s: int
    by_mqtt: float = 0.0
    undated: float = 0.0
    """These two are shares of the devices."""
    repeated: float = 0.0
    late: float = 0.0
    """These two are shares of the dated messages."""
    late_s: float = 0.0
    dark: tuple[int, ...] = ()
    smoky: tuple[int, ...] = ()
    span_s: tuple[int, int] = (0, 0)
    """When the `dark` devices are silent, and the `smoky` ones in smoke."""

    def country(self) -> Country:
        return Country(self.network, 1, self.seed, self.start_s - self.start_s % 60)

    def taken(self, country: Country, start_s: int, end_s: int) -> tuple[Ints, Floats, Floats, Bools]:
        """The readings of that time: each one's device, time and (kinds,) values, and whether it is sent."""
        rows, lost = country.sent(start_s, end_s)
        devices, times_s = rows.sensor[:: len(KINDS)], rows.time_us[:: len(KINDS)] / 1e6
        values = rows.value.reshape(-1, len(KINDS)).astype(np.float64).round(1)
        during = (self.span_s[0] <= times_s) & (times_s < self.span_s[1])
        values[:, -1] += SMOKE * (during & np.isin(devices, self.smoky))
        return devices, times_s, values, ~lost[:: len(KINDS)] & ~(during & np.isin(devices, self.dark))


class Sent(msgspec.Struct, array_like=True, gc=False):
    """One reading of each kind, however often its message was sent."""

    device: int
    time_s: float
    """Its stamp, or if it has none, when it was first sent."""
    is_dated: bool
    by_mqtt: bool
    values: list[float]
    confirmed_s: float | None = None
    """When the broker acknowledged it, or a hub answered 202."""
    refusal: str = ""
    refused_s: float | None = None
    """When a hub gave that answer, after which it was not sent again."""


class _Ways(NamedTuple):
    by_mqtt: list[bool]
    undated: list[bool]


def run(site: str, script: Script, record: str) -> None:
    sent = uvloop.run(_Devices(Path(site), script).play())
    Path(record).write_bytes(msgspec.msgpack.encode(sent))


def read_record(path: Path) -> list[Sent]:
    return msgspec.msgpack.decode(path.read_bytes(), type=list[Sent])


class _Devices:
    def __init__(self, site_path: Path, script: Script) -> None:
        self._site_path, self._script, self._country = site_path, script, script.country()
        self._chance, count = np.random.default_rng(script.seed), script.network.devices
        may_be_undated = self._country.city.period_s[:count] >= read_settings(site_path).timing.period_s
        self._ways = _Ways(
            (self._chance.random(count) < script.by_mqtt).tolist(),
            (may_be_undated & (self._chance.random(count) < script.undated)).tolist(),
        )
        self._names = self._country.city.sensor_ids
        self._broker = mqtt.Client(CallbackAPIVersion.VERSION2)
        self._published = deque[tuple[mqtt.MQTTMessageInfo, Sent]]()
        self._sent: list[Sent] = []

    async def play(self) -> list[Sent]:
        script = self._script
        if script.by_mqtt:
            self._connect()
        async with Poster(self._site_path) as self._poster, asyncio.TaskGroup() as self._tasks:
            for second in range(script.start_s, script.end_s):
                devices, times_s, values, is_sent = script.taken(self._country, second, second + 1)
                rows = (each[is_sent].tolist() for each in (devices, times_s, values))
                for device, time_s, own in zip(*rows, strict=True):
                    if time_s > time.time() or not len(self._sent) % 100:
                        await asyncio.sleep(0)
                        await wait_until(math.ceil(time_s / STEP_S) * STEP_S)
                        self._note_acknowledgements()
                    self._take(device, time_s, own)
        await asyncio.sleep(1)
        self._note_acknowledgements()
        return self._sent

    def _connect(self) -> None:
        settings = read_inputs(self._site_path).mqtt
        assert settings
        broker = broker_of(settings, paths.HUBS)
        self._broker.username_pw_set(broker.username, broker.password)
        self._broker.max_inflight_messages_set(0)
        self._broker.connect(broker.host, broker.port)
        self._broker.loop_start()

    def _take(self, device: int, time_s: float, values: list[float]) -> None:
        is_dated, luck = not self._ways.undated[device], self._chance.random()
        sent = Sent(device, time_s if is_dated else time.time(), is_dated, self._ways.by_mqtt[device], values)
        self._sent.append(sent)
        document = {"id": self._names[device], "temperature": values[0], "pm25": values[1]}
        payload = msgspec.json.encode(document | {"time": time_s} if is_dated else document)
        is_late = is_dated and luck < self._script.late
        if is_late or (is_dated and luck > 1 - self._script.repeated):
            self._tasks.create_task(
                self._send_later(sent, payload, self._script.late_s if is_late else REPEAT_S)
            )
        if not is_late:
            self._send(sent, payload)

    async def _send_later(self, sent: Sent, payload: bytes, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        self._send(sent, payload)

    def _send(self, sent: Sent, payload: bytes) -> None:
        if sent.by_mqtt:
            topic = f"{TOPIC}/{self._names[sent.device]}"
            self._published.append((self._broker.publish(topic, payload, qos=1), sent))
        else:
            self._tasks.create_task(self._post(sent, payload))

    async def _post(self, sent: Sent, payload: bytes) -> None:
        status, text = await self._poster.post(payload)
        if status == HTTPStatus.ACCEPTED:
            sent.confirmed_s = sent.confirmed_s or time.time()
        else:
            sent.refusal, sent.refused_s = f"{status} {text}", time.time() if status else None

    def _note_acknowledgements(self) -> None:
        while self._published and (self._published[0][0].rc or self._published[0][0].is_published()):
            info, sent = self._published.popleft()
            sent.confirmed_s = sent.confirmed_s or (None if info.rc else time.time())
