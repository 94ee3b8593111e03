"""A large message on a slow link holds up the broker's answer to a ping. Version 2.1 of Paho hung up then."""

import asyncio
import contextlib
import time

import uvloop

from tests.gateway.broker import Mosquitto, needs_mosquitto
from tests.gateway.centre import Centre, until
from tests.gateway.listening import gateway_of, subscribed
from vicinal.aio import Background
from vicinal.core.timing import Timing
from vicinal.gateway.inputs import mqtt_link


async def pump(reader, writer, pause_s):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1000):
            writer.write(data)
            await asyncio.sleep(pause_s)


@needs_mosquitto
def test_a_message_that_takes_several_keep_alives_to_come_counts(tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_link, "KEEP_ALIVE_S", 3)

    async def story(broker):
        async def relay(reader, writer):
            from_broker, to_broker = await asyncio.open_connection("127.0.0.1", broker.port)
            background.spawn(pump(reader, to_broker, 0))
            background.spawn(pump(from_broker, writer, 0.1))

        async with Background() as background:
            with contextlib.closing(await asyncio.start_server(relay, "127.0.0.1", 0)) as server:
                url = f"mqtt://127.0.0.1:{server.sockets[0].getsockname()[1]}/city/#"
                async with gateway_of(Centre(tmp_path, Timing(1, 1)), url=url) as core:
                    await subscribed(broker, core)
                    pack = [{"n": "s000", "t": time.time(), "v": 20, "note": "x" * 100_000}]
                    await asyncio.to_thread(broker.publish, "city/g", pack)
                    await until(lambda: core.counters["readings"], 90)

    with Mosquitto(tmp_path) as broker:
        uvloop.run(story(broker))
