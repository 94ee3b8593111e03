"""What a gateway and a hub must both do on their link to a real broker."""

import asyncio
import contextlib
import json
import os
import secrets
import subprocess
import time

import pytest
import uvloop

from tests.gateway.broker import Mosquitto, needs_mosquitto
from tests.gateway.centre import Centre, until
from tests.gateway.listening import gateway_of
from tests.hub.world import MQTT, lists_of, roster
from vicinal.aio import Background
from vicinal.core.timing import Timing
from vicinal.gateway.inputs import mqtt_link, saver
from vicinal.gateway.inputs.settings import read_inputs
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub import broker as hub_broker
from vicinal.hub.core import HubCore, Identity
from vicinal.hub.filing import Now
from vicinal.hub.log import Log
from vicinal.site import paths

pytestmark = pytest.mark.live
TIMING = Timing(1, 1)
CONNACK, PUBLISH, SUBACK, UNSUBACK = 2, 3, 9, 11


@contextlib.asynccontextmanager
async def a_gateway(folder, settings):
    async with gateway_of(Centre(folder, TIMING), settings) as core:
        yield core.tally


@contextlib.asynccontextmanager
async def a_hub(folder, settings):
    """Its core and its session, with the rounds that join them."""
    (folder / paths.INPUTS).write_text(settings)
    inputs, log, tally = read_inputs(folder), Log(None), Tally()
    lists = lists_of(TIMING, (0, [roster("a", [f"s00{n}" for n in range(6)], ["temperature"])]))

    def now():
        return Now(time.time(), True, time.monotonic())

    core = HubCore(
        Identity(secrets.token_hex(), "h1", (), "secret"), inputs, lists, log, tally, Notices("h1"), now()
    )
    session = hub_broker.Session(core, MQTT, inputs.mqtt, now, lambda: None)

    async def keep_going():
        while True:
            session.pump(now())
            entry = core.seal(now())
            session.seal()
            log.commit(entry)
            core.committed(entry, log.head, now())
            session.committed()
            await asyncio.sleep(0.01)

    async with Background() as tasks:
        tasks.spawn(session.run())
        tasks.spawn(keep_going())
        yield tally


@pytest.fixture(params=[a_gateway, a_hub])
def client(request, tmp_path, monkeypatch):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    monkeypatch.setattr(saver, "BEHIND_S", 600.0)
    for module in mqtt_link, hub_broker:
        monkeypatch.setattr(module, "ANSWER_S", 1.5)
    (folder := tmp_path / "client").mkdir()
    return lambda port, topic="city/#", more="": request.param(
        folder, f'[mqtt]\nurl = "mqtt://127.0.0.1:{port}/{topic}"\n{more}'
    )


class Relay:
    """It can leave out packets from the broker, as Mosquitto does, and hang up on MQTT 5."""

    def __init__(self, port, drops=lambda sort, body: False, has_version_5=True):
        self._port, self.drops, self._has_version_5 = port, drops, has_version_5
        self.flowing = asyncio.Event()
        """Clear it to hold up what the broker sends."""
        self.flowing.set()

    async def __aenter__(self):
        self._tasks = Background()
        self._server = await asyncio.start_server(
            lambda *ends: self._tasks.spawn(self._serve(*ends)) and None, "127.0.0.1"
        )
        self.port = self._server.sockets[0].getsockname()[1]
        return self

    async def __aexit__(self, *_):
        self._server.close()
        await self._tasks.stop()

    async def _serve(self, reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", self._port)
        await asyncio.gather(
            self._carry(reader, far_writer, is_down=False), self._carry(far_reader, writer, is_down=True)
        )

    async def _carry(self, reader, writer, is_down):
        with contextlib.suppress(OSError, EOFError), contextlib.closing(writer):
            while True:
                head = await reader.readexactly(2)
                while head[-1] & 0x80:
                    head += await reader.readexactly(1)
                body = await reader.readexactly(
                    sum((each & 0x7F) << 7 * at for at, each in enumerate(head[1:]))
                )
                if is_down:
                    await self.flowing.wait()
                if writer.is_closing() or (body.startswith(b"\0\4MQTT\5") and not self._has_version_5):
                    return
                if not (is_down and self.drops(head[0] >> 4, body)):
                    writer.write(head + body)


def dated(count):
    start_s = int(time.time()) - 2000
    return [[{"n": f"s00{k % 6}", "t": start_s + k // 6, "v": 9 + k / 10_000}] for k in range(count)]


async def subscribed(broker, tally):
    """Publishes a bad message until one arrives."""
    before = tally.counts["bad_messages"]
    async with asyncio.timeout(40):
        while tally.counts["bad_messages"] == before:
            await asyncio.to_thread(broker.publish, "city/probe", "hello")
            await asyncio.sleep(0.1)


async def counts_all(broker, tally, count):
    await asyncio.to_thread(broker.publish, "city/a", *dated(count))
    await until(lambda: tally.counts["readings"] >= count)
    return not tally.losses.current()


def once(is_wanted):
    dropped = []

    def drops(sort, body):
        if is_first := not dropped and is_wanted(sort, body):
            dropped.append(body)
        return is_first

    drops.dropped = dropped
    return drops


def test_a_message_that_the_broker_drops_on_a_live_connection_counts(broker, client):
    lost = json.dumps(9 + 250 / 10_000).encode() + b"}"
    drops = once(lambda sort, body: sort == PUBLISH and lost in body)

    async def story():
        async with Relay(broker.port, drops) as relay, client(relay.port) as tally:
            await subscribed(broker, tally)
            assert await counts_all(broker, tally, 300) and drops.dropped

    uvloop.run(story())


@needs_mosquitto
def test_undated_messages_that_a_gap_has_held_back_are_not_taken_for_repeats(tmp_path, client, monkeypatch):
    monkeypatch.setitem(globals(), "TIMING", Timing(600, 600))  # No delay here makes a date doubtful.
    drops = once(lambda sort, body: sort == PUBLISH and b"9.15}" in body)

    async def story(mosquitto):
        async with Relay(mosquitto.port, drops) as relay, client(relay.port) as tally:
            await subscribed(mosquitto, tally)
            messages = [[{"n": f"s00{k % 6}", "v": round(9 + k / 1000, 3)}] for k in range(180)]
            await asyncio.to_thread(mosquitto.publish, "city/a", *messages)
            await until(lambda: tally.counts["readings"] + tally.counts["undated"] >= 180)
            assert drops.dropped and not tally.counts["undated"]

    with Mosquitto(tmp_path) as mosquitto:
        uvloop.run(story(mosquitto))


@needs_mosquitto
def test_a_subscription_that_has_no_answer_is_asked_for_again(tmp_path, client):
    answers = []

    def drops(sort, body):
        answers.extend([body] * (sort == SUBACK and body[-1] == 1))
        return sort == SUBACK and len(answers) == 1

    async def story(mosquitto):
        async with Relay(mosquitto.port, drops) as relay, client(relay.port) as tally:
            await until(lambda: len(answers) >= 4)
            await subscribed(mosquitto, tally)
            assert await counts_all(mosquitto, tally, 30)

    with Mosquitto(tmp_path) as mosquitto:
        uvloop.run(story(mosquitto))


@needs_mosquitto
def test_a_burst_that_is_larger_than_the_brokers_queue_counts(tmp_path, client):
    async def story(mosquitto):
        async with client(mosquitto.port) as tally:
            await subscribed(mosquitto, tally)
            mosquitto.publish("city/a", *dated(1500))  # It blocks the loop.
            await until(lambda: tally.counts["readings"] >= 1500)
            assert not tally.losses.current()

    with Mosquitto(tmp_path) as mosquitto:
        uvloop.run(story(mosquitto))


@needs_mosquitto
def test_a_queue_that_overflows_on_a_live_connection_is_named_though_marks_are_forbidden(tmp_path, client):
    (tmp_path / "acl").write_text("topic readwrite city/#\n")

    async def story(mosquitto):
        async with Relay(mosquitto.port, has_version_5=False) as relay, client(relay.port) as tally:
            await subscribed(mosquitto, tally)
            mosquitto.publish("city/a", *dated(200))  # It blocks the loop.
            await until(lambda: tally.counts["readings"] >= 50)
            await subscribed(mosquitto, tally)
            await until(lambda: "queue" in "".join(tally.losses.current()))

    with Mosquitto(tmp_path, more=["max_queued_messages 50", f"acl_file {tmp_path / 'acl'}"]) as mosquitto:
        uvloop.run(story(mosquitto))


@needs_mosquitto
def test_a_message_counts_whatever_properties_it_has(tmp_path, client):
    async def story(mosquitto):
        async with client(mosquitto.port) as tally:
            await subscribed(mosquitto, tally)
            command = [
                "mosquitto_pub",
                "-V",
                "5",
                "-q",
                "1",
                "-h",
                "127.0.0.1",
                "-p",
                str(mosquitto.port),
                "-t",
                "city/a",
            ]
            properties = ["-D", "publish", "user-property", "site", "\ufeff" + 200 * "x"]
            subprocess.run([*command, *properties, "-m", json.dumps(dated(1)[0])], check=True)
            await until(lambda: tally.counts["readings"])

    with Mosquitto(tmp_path) as mosquitto:
        uvloop.run(story(mosquitto))


@needs_mosquitto
def test_a_renewed_password_needs_no_restart(tmp_path, client):
    subprocess.run(["mosquitto_passwd", "-c", "-b", tmp_path / "passwords", "pole", "new"], check=True)
    (path := tmp_path / "password").write_text("old")
    refusals = []

    def drops(sort, body):
        refusals.extend([body] * (sort == CONNACK and body[1] > 0))

    async def story(mosquitto):
        settings = f'username = "pole"\npassword_file = "{path}"\n'
        async with Relay(mosquitto.port, drops) as relay, client(relay.port, more=settings) as tally:
            await until(lambda: len(refusals) > 2)
            path.write_text("new")
            await subscribed(mosquitto, tally)

    with Mosquitto(tmp_path, more=[f"password_file {tmp_path / 'passwords'}"]) as mosquitto:
        uvloop.run(story(mosquitto))


@needs_mosquitto
def test_a_gateway_whose_probes_are_dropped_counts_undated_messages_again(tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_link, "ANSWER_S", 1.5)
    monkeypatch.setattr("vicinal.gateway.inputs.freshness.PROBES_OPEN_MAX", 2)
    dropped = []

    def drops(sort, body):
        dropped.extend([body] * (is_dropped := sort == UNSUBACK and len(dropped) < 2))
        return is_dropped

    async def story(mosquitto):
        url = '[mqtt]\nurl = "mqtt://127.0.0.1:{}/city/#"'
        async with (
            Relay(mosquitto.port, drops) as relay,
            a_gateway(tmp_path, url.format(relay.port)) as tally,
        ):
            await until(lambda: len(dropped) == 2)
            await asyncio.sleep(3.5)  # Its last proof is then too old to date anything.
            async with asyncio.timeout(30):
                while not tally.counts["readings"]:
                    await asyncio.to_thread(
                        mosquitto.publish, "city/a", [{"n": "s000", "v": time.time() % 30}]
                    )
                    await asyncio.sleep(0.6)

    with Mosquitto(tmp_path) as mosquitto:
        uvloop.run(story(mosquitto))


@needs_mosquitto
def test_bursts_do_not_keep_a_gateway_waiting_for_a_dropped_answer(tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_link, "ANSWER_S", 1.5)
    monkeypatch.setattr("vicinal.gateway.inputs.freshness.PROBES_OPEN_MAX", 1)
    answers = []

    def drops(sort, body):
        answers.extend([sort] * (sort in (CONNACK, UNSUBACK)))
        return sort == UNSUBACK and answers.count(UNSUBACK) == 1

    async def story(mosquitto):
        url = '[mqtt]\nurl = "mqtt://127.0.0.1:{}/city/#"'
        async with Relay(mosquitto.port, drops) as relay, a_gateway(tmp_path, url.format(relay.port)):
            await until(lambda: UNSUBACK in answers)
            async with asyncio.timeout(25):
                while CONNACK not in answers[answers.index(UNSUBACK) :]:
                    await asyncio.to_thread(mosquitto.publish, "city/a", *dated(300), qos=0)
                    await asyncio.sleep(0.3)

    with Mosquitto(tmp_path) as mosquitto:
        uvloop.run(story(mosquitto))


@needs_mosquitto
def test_a_gateway_keeps_the_qos_0_messages_that_are_held_up_with_an_answer(tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_link, "ANSWER_S", 0.5)

    async def story(mosquitto):
        url = '[mqtt]\nurl = "mqtt://127.0.0.1:{}/city/#"'
        async with Relay(mosquitto.port) as relay, a_gateway(tmp_path, url.format(relay.port)) as tally:
            await subscribed(mosquitto, tally)
            relay.flowing.clear()
            await asyncio.to_thread(mosquitto.publish, "city/a", *dated(30), qos=0)
            await asyncio.sleep(3)
            relay.flowing.set()
            await until(lambda: tally.counts["readings"] == 30)

    with Mosquitto(tmp_path) as mosquitto:
        uvloop.run(story(mosquitto))
