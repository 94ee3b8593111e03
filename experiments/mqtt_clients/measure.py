"""CPU time that each MQTT library takes to read and acknowledge a message, from a stream that is ready.

A stand-in for a broker, in a child process, sends 200,000 messages at QoS 1. Needs gmqtt, mqtt5 and paho.
"""

import asyncio
import os
import socket
import time

import gmqtt
import mqtt5
import paho.mqtt.client as paho
import uvloop

COUNT = 200_000
PAYLOAD = b'{"id":"d123456","time":1800000000.5,"pm25":12.5,"pm10":20.1,"temperature":11.2,"humidity":61}'


def broker():
    listener = socket.create_server(("127.0.0.1", 0))
    if not os.fork():
        link = listener.accept()[0]
        link.recv(4096)
        if os.fork():
            while link.recv(1 << 20):
                pass
            os._exit(0)
        link.sendall(mqtt5.ConnAckPacket().write())
        qos = mqtt5.QoS.AT_LEAST_ONCE
        packets = (
            mqtt5.PublishPacket(f"air/d{n}", PAYLOAD, qos=qos, packet_id=n % 65535 + 1) for n in range(COUNT)
        )
        link.sendall(b"".join(each.write() for each in packets))
        os._exit(0)
    return listener.getsockname()[1]


def by_paho(port):
    got, client = [], paho.Client(paho.CallbackAPIVersion.VERSION2, "a", protocol=paho.MQTTv5)
    client.on_message = lambda _client, _data, message: got.append((message.topic, message.payload))
    client.connect("127.0.0.1", port)
    while len(got) < COUNT:
        client.loop()
    client.socket().close()


async def by_gmqtt(port):
    got, client = [], gmqtt.Client("a")
    client.on_message = lambda _client, topic, payload, *_: got.append((topic, payload)) or 0
    await client.connect("127.0.0.1", port)
    while len(got) < COUNT:
        await asyncio.sleep(0.01)
    await client.disconnect()


def by_mqtt5(port):
    got, rest = [], b""
    with socket.create_connection(("127.0.0.1", port)) as link:
        link.sendall(mqtt5.ConnectPacket("a").write())
        while len(got) < COUNT:
            view, answers = memoryview(rest + link.recv(1 << 18)), []
            try:
                while True:
                    packet, size = mqtt5.read(view)
                    view = view[size:]
                    if type(packet) is mqtt5.PublishPacket:
                        got.append((packet.topic, packet.payload))
                        answers.append(mqtt5.PubAckPacket(packet.packet_id).write())
            except IndexError:
                rest = bytes(view)
            link.sendall(b"".join(answers))


for _ in range(3):
    for name, run in ("paho", by_paho), ("gmqtt", lambda at: uvloop.run(by_gmqtt(at))), ("mqtt5", by_mqtt5):
        port, began_s = broker(), time.process_time()
        run(port)
        print(f"{name}: {(time.process_time() - began_s) / COUNT * 1e6:.1f} µs", flush=True)
