"""A broker's queue is read to its end, and what the broker loses of it is named."""

import asyncio
import contextlib
import json
import os
import threading
import time
from collections import Counter

import pytest
import uvloop
from paho.mqtt.client import CallbackAPIVersion, Client

from tests.gateway.broker import Mosquitto, needs_mosquitto, needs_rabbitmq
from tests.gateway.centre import Centre, until
from tests.gateway.listening import SOURCE, gateway_of, is_drained, subscribed
from tests.gateway.pole import Pole
from vicinal.core.timing import Timing
from vicinal.gateway.inputs import interpreter, mqtt, mqtt_link, queue_watch, queues, saver, twins
from vicinal.gateway.inputs.freshness import Freshness
from vicinal.gateway.inputs.mqtt_link import Link
from vicinal.gateway.inputs.prober import Prober
from vicinal.gateway.inputs.queue_watch import QueueWatch
from vicinal.gateway.inputs.queues import Queue, Queues
from vicinal.gateway.notices import Tally

pytestmark = pytest.mark.live


@pytest.fixture
def centre(tmp_path, monkeypatch):
    """A busy disk would make the gateway connect anew, and get some messages twice."""
    monkeypatch.setattr(os, "fsync", lambda _: None)
    monkeypatch.setattr(saver, "BEHIND_S", 600.0)
    return Centre(tmp_path, Timing(1, 1))


def mosquitto(folder, marks, *more):
    """Unless it allows `marks`, its clients may use only the devices' topics."""
    (folder / "acl").write_text("topic readwrite city/#\n")
    return Mosquitto(folder, more=[*more, *([] if marks else [f"acl_file {folder / 'acl'}"])])


def dated(count):
    start_s = int(time.time()) - 1000
    return [[{"n": f"s00{k % 6}", "t": start_s + k // 6, "v": 9}] for k in range(count)]


def url_of(broker, topic="city/g/#"):
    return f"mqtt://127.0.0.1:{broker.port}/{topic}"


@contextlib.contextmanager
def busy(broker, per_s):
    """Publishes readings with no time, and no two alike, at this rate."""
    client, done = Client(CallbackAPIVersion.VERSION2), threading.Event()

    def keep_publishing():
        for number in range(100_000):
            if done.wait(1 / per_s):
                return
            client.publish(
                "city/g/a", json.dumps([{"n": f"s00{number % 6}", "v": 40 + number % 997 / 100}]), 1
            )

    client.connect("127.0.0.1", broker.port)
    client.loop_start()
    (thread := threading.Thread(target=keep_publishing)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()
        client.disconnect()
        client.loop_stop()


async def use(centre, broker, topic="city/g/#"):
    """Runs a gateway until its session has brought a message."""
    async with gateway_of(centre, url=url_of(broker, topic)) as core:
        await subscribed(broker, core)


def test_a_long_former_queue_is_read_to_its_end(broker, centre):
    async def story():
        await use(centre, broker)
        broker.publish("city/g/a", *dated(900))
        async with gateway_of(centre, url=url_of(broker, "city/g/+")) as core:
            live = [{"n": "s000", "t": int(time.time()), "v": 9}]
            await until(lambda: broker.publish("city/g/a", live) or is_drained(core))
            await until(lambda: core.counters["readings"] == 901)
            assert not core.dropped()

    uvloop.run(story())


@needs_mosquitto
def test_without_marks_a_former_queue_is_given_up_only_after_a_long_quiet(centre, tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_link, "DRAINED_S", 3.0)

    async def story(broker):
        await use(centre, broker)
        broker.publish("city/g/a", *dated(300))
        async with gateway_of(centre, url=url_of(broker, "city/g/+")) as core:
            await subscribed(broker, core)
            broker.publish("city/g/a", [{"n": "s000", "t": int(time.time()), "v": 9}])
            await until(lambda: core.counters["readings"] == 301)
            read_s = time.monotonic()
            await until(lambda: is_drained(core))
            assert time.monotonic() - read_s > 2 and not core.dropped()

    with mosquitto(tmp_path, marks=False) as broker:
        uvloop.run(story(broker))


async def restart_on_a_busy_topic(centre, broker, found):
    """The queued readings are all 9, and the live ones over 40."""
    await use(centre, broker)
    broker.publish("city/g/a", *[[{"n": f"s00{k % 6}", "v": 9}] for k in range(300)])
    await asyncio.sleep(1)  # Their window ends.
    with busy(broker, 60):
        async with gateway_of(centre, url=url_of(broker)) as core:
            await until(lambda: core.counters["readings"] > 20)
            withheld, counted = core.counters["undated"], core.counters["readings"]
            await until(lambda: core.counters["readings"] > counted + 250)
            assert core.counters["undated"] == withheld >= 300 and not core.dropped()
    assert min(min(each) for each in found.values()) >= 40


def test_on_a_busy_topic_only_what_waited_is_withheld(broker, centre, values):
    uvloop.run(restart_on_a_busy_topic(centre, broker, values))


@needs_mosquitto
def test_on_a_busy_topic_only_what_waited_is_withheld_though_marks_are_forbidden(centre, tmp_path, values):
    with mosquitto(tmp_path, marks=False) as broker:
        uvloop.run(restart_on_a_busy_topic(centre, broker, values))


def test_a_broker_that_hangs_up_on_marks_keeps_the_session_and_gets_no_reading_misdated(
    broker, centre, values, monkeypatch
):
    """It has no MQTT 5 either, so on a busy topic nothing can show that its queue is empty."""
    monkeypatch.setattr(queue_watch, "UNPROVED_S", 1.0)
    refused, undated, add = [], Counter(), Tally.add

    def count_by_topic(tally, event, topic="", count=1, lost=True):
        if event == "undated":
            undated[topic] += count
        add(tally, event, topic, count, lost)

    monkeypatch.setattr(Tally, "add", count_by_topic)

    async def carry(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while (
                (data := await reader.read(65536)) and b"vicinal/marks" not in data and b"MQTT\5" not in data
            ):
                writer.write(data)
            refused.extend([data] * (b"marks" in data))

    async def strict_broker(reader, writer):
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", broker.port)
        await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))

    async def story():
        async with await asyncio.start_server(strict_broker, "127.0.0.1") as server:
            url = f"mqtt://127.0.0.1:{server.sockets[0].getsockname()[1]}/city/g/#"
            async with gateway_of(centre, url=url) as core:
                await subscribed(broker, core)
            broker.publish("city/g/queued", *[[{"n": f"s00{k % 6}", "v": 9}] for k in range(200)])
            await asyncio.sleep(1)  # Their window ends.
            async with gateway_of(centre, url=url) as core:
                with busy(broker, 60):
                    await until(lambda: "vicinal/marks/#" in core.notices.current().get("marks", ""))
                    await until(lambda: undated["city/g/queued"] >= 200)
                assert not values and undated["city/g/queued"] == 200
                await until(lambda: "marks" not in core.notices.current())
                await asyncio.to_thread(broker.publish, "city/g/a", [{"n": "s000", "v": 21}])
                await until(lambda: [21] in values.values())
                assert len(refused) == 2 and not core.dropped()

    uvloop.run(story())


@needs_mosquitto
def test_a_former_queue_that_waits_for_want_of_a_proof_is_named(centre, tmp_path, monkeypatch):
    monkeypatch.setattr(queue_watch, "UNPROVED_S", 0.5)
    monkeypatch.setattr(Freshness, "_prove", lambda *_: None)

    async def story(broker):
        await use(centre, broker)
        broker.publish("city/g/a", *dated(3))
        async with gateway_of(centre, url=url_of(broker, "city/g/+")) as core:
            await until(lambda: "a former topic" in core.notices.current().get("marks", ""))

    with mosquitto(tmp_path, marks=False) as broker:
        uvloop.run(story(broker))


@needs_mosquitto
@pytest.mark.parametrize(
    ("marks", "limit", "sent", "cause"),
    [
        (True, 50, 45, None),
        (True, 50, 80, queues.OVERFLOWED),
        (True, 5000, 1200, None),
        (False, 50, 80, queues.OVERFLOWED),
        (False, 1000, 900, None),
        (False, 1000, 1200, queues.OVERFLOWED),
    ],
    ids=["room", "full", "raised limit", "low limit and no marks", "room and no marks", "full and no marks"],
)
def test_a_queue_that_overflowed_while_the_gateway_was_away_is_named(
    centre, tmp_path, marks, limit, sent, cause
):
    async def story(broker):
        await use(centre, broker)
        broker.publish("city/g/a", *dated(sent))
        async with gateway_of(centre, url=url_of(broker)) as core:
            await until(lambda: core.counters["readings"] >= min(sent, limit - 5))
            await subscribed(broker, core)
            if cause:
                await until(lambda: cause in "".join(core.dropped()))
                assert not (marks and "unchecked" in core.notices.current())
            else:
                await asyncio.sleep(1.5)  # A further mark or probe is answered.
                assert ("unchecked" in core.notices.current()) == (not marks) and not core.dropped()
            return core.dropped()

    with mosquitto(tmp_path, marks, f"max_queued_messages {limit}") as broker:
        dropped = uvloop.run(story(broker))
    assert [each.partition(", before ")[0] for each in dropped if marks or queues.UNCHECKED not in each] == (
        [f"1 {cause}: 127.0.0.1:{broker.port} 'city/g/#'"] if cause else []
    )


@needs_mosquitto
def test_a_queue_that_overflows_while_the_gateway_is_stalled_is_named(centre, tmp_path, monkeypatch):
    monkeypatch.setattr(mqtt_link, "IN_FLIGHT_MAX", 20)

    async def story(broker):
        async with gateway_of(centre, url=url_of(broker)) as core:
            await subscribed(broker, core)
            broker.publish("city/g/a", *dated(200))  # Both block the loop.
            time.sleep(1.2)
            await until(lambda: queues.OVERFLOWED in "".join(core.dropped()))

    with mosquitto(tmp_path, True, "max_queued_messages 50") as broker:
        uvloop.run(story(broker))


async def die(centre, broker, monkeypatch, unheard=()):
    """Like `use`, but the gateway falls silent. Messages are `unheard` until its connection breaks."""

    async def break_off(link):
        await asyncio.to_thread(link.client.loop_stop)
        if unheard:
            broker.publish("city/g/a", *unheard)
        link.client.socket().close()

    with monkeypatch.context() as patch:
        patch.setattr(Link, "disconnect", break_off)
        patch.setattr(QueueWatch, "part", lambda _: asyncio.sleep(0))
        await use(centre, broker)
    await asyncio.sleep(0.5)  # The broker notices.


@needs_rabbitmq
@pytest.mark.xdist_group("rabbitmq")
@pytest.mark.parametrize("dies", [False, True], ids=["stopped", "dead"])
@pytest.mark.parametrize(("sent", "is_named"), [(40, False), (80, True)])
def test_a_queue_that_dropped_its_oldest_messages_is_named(
    rabbitmq, centre, monkeypatch, dies, sent, is_named
):
    broker = rabbitmq.short

    async def story():
        await (die(centre, broker, monkeypatch) if dies else use(centre, broker))
        broker.publish("city/g/a", *dated(sent))
        for named in [True] * is_named, []:
            async with gateway_of(centre, url=url_of(broker)) as core:
                before = core.dropped()
                await subscribed(broker, core)
                await (until(core.dropped) if named else asyncio.sleep(1.5))
                assert [queues.OVERFLOWED in each for each in core.dropped() if each not in before] == named
                assert (core.counters["readings"] == sent) != is_named or not named

    uvloop.run(story())


@pytest.mark.parametrize(
    ("is_own", "length", "is_named"),
    [(False, 5, False), (False, 50, True), (True, 50, False), (True, 100, True)],
)
def test_a_broker_that_sent_no_will_is_not_blamed_for_a_queue_too_short_to_be_full(
    tmp_path, monkeypatch, is_own, length, is_named
):
    """A gateway that outlived the connection may have seen the broker crash."""
    core = Pole(tmp_path, monkeypatch, Timing()).core
    queue = Queue(Queues(core), "host:1883", "vicinal0", "city/#")
    queue.note(is_used=True)
    queue.expect_will(b"old")
    queue = queue if is_own else Queue(Queues(core), "host:1883", "vicinal0", "city/#")
    queue.expect_will(b"new")
    for _ in range(2):
        queue.check_wills(length, but=b"new")
    assert [each[:2] for each in core.dropped()] == ["1 "] * is_named and queue.known.wills == (b"new",)


@pytest.fixture
def packets(monkeypatch):
    """Those of devices, as the gateway gets them."""
    found, receive = [], mqtt.Subscriber._receive

    async def noting(self, connection, message, came_s):
        if message.topic == "city/g/a":
            found.append((message.payload, message.qos, message.retain, message.dup))
        await receive(self, connection, message, came_s)

    monkeypatch.setattr(mqtt.Subscriber, "_receive", noting)
    return found


@needs_rabbitmq
@pytest.mark.xdist_group("rabbitmq")
def test_a_queue_that_dropped_only_what_came_before_the_will_is_like_devices_that_sent_less(
    rabbitmq, tmp_path, monkeypatch, packets
):
    """A limit. The will and the scout's mark take two places."""
    broker, kept, seen = rabbitmq.short, rabbitmq.SHORT - 2, []
    messages = dated(kept + 5)

    async def story(centre, unheard):
        await die(centre, broker, monkeypatch, unheard)
        broker.publish("city/g/a", *messages[5:])
        async with gateway_of(centre, url=url_of(broker)) as core:
            await until(lambda: core.counters["readings"] >= kept)
            await asyncio.sleep(1.5)  # A further mark comes back.
            return packets.copy(), core.counters["readings"], core.dropped()

    for unheard in messages[:5], []:
        packets.clear()
        seen.append(uvloop.run(story(Centre(tmp_path / str(len(unheard)), Timing(1, 1)), unheard)))
    assert seen[0] == seen[1] and seen[1][1:] == (kept, [])


@needs_mosquitto
def test_without_marks_only_packet_ids_tell_an_overflow_from_devices_that_sent_less(tmp_path, packets):
    messages, seen = dated(150), []

    async def story(centre, broker, sent):
        await use(centre, broker)
        broker.publish("city/g/a", *messages[:sent])
        async with gateway_of(centre, url=url_of(broker)) as core:
            await until(lambda: core.counters["readings"] >= 120 and "unchecked" in core.notices.current())
            await subscribed(broker, core)
            return packets.copy(), core.counters["readings"], core.dropped()

    for limit, sent in (120, 150), (1000, 120):
        packets.clear()
        (folder := tmp_path / str(limit)).mkdir()
        with mosquitto(folder, False, f"max_queued_messages {limit}") as broker:
            seen.append(uvloop.run(story(Centre(folder, Timing(1, 1)), broker, sent)))
    assert seen[0][:2] == seen[1][:2] and seen[1][1:] == (120, []) and queues.OVERFLOWED in seen[0][2][0]


@pytest.mark.parametrize(("place", "is_named"), [(900, False), (1000, True), (1001, False)])
def test_a_queue_of_just_the_usual_length_may_have_dropped_its_oldest(tmp_path, monkeypatch, place, is_named):
    core = Pole(tmp_path, monkeypatch, Timing()).core
    Queue(Queues(core), "host:1883", "vicinal0", "city/#").ended_at(place)
    assert bool(core.dropped()) == is_named


@pytest.mark.parametrize(("length", "is_named"), [(900, False), (1000, True), (2500, False)])
def test_without_marks_a_queue_of_about_the_usual_length_may_be_full(tmp_path, monkeypatch, length, is_named):
    core = Pole(tmp_path, monkeypatch, Timing()).core
    Queue(Queues(core), "host:1883", "vicinal0", "city/#").seemed_to_hold(length)
    assert [queues.UNCHECKED in each for each in core.dropped()] == [True] * is_named


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_session_that_the_broker_has_lost_is_named(broker, centre, is_lost):
    """A client that connects under its name with a clean session ends it, as an expiry does."""

    async def story():
        await use(centre, broker)
        if is_lost:
            name = (centre.data / queues.NAME).read_bytes().partition(b" vicinal")[2][:16].decode()
            other = Client(CallbackAPIVersion.VERSION2, f"vicinal{name}")
            other.connect("127.0.0.1", broker.port)
            await until(lambda: other.loop(0.05) or other.is_connected())
            other.disconnect()
            await asyncio.sleep(0.2)
        async with gateway_of(centre, url=url_of(broker)) as core:
            await subscribed(broker, core)
            await asyncio.sleep(0.3)
            assert [queues.FORGOTTEN in each for each in core.dropped()] == ([True] if is_lost else [])

    uvloop.run(story())


@needs_mosquitto
def test_a_lost_session_that_only_brought_qos_0_is_no_loss(centre, tmp_path):
    async def story():
        async with gateway_of(centre, url=url_of(broker)) as core:
            await until(lambda: broker.publish("city/g/a", "online", qos=0) or core.counters["messages"])
        assert not core.dropped()

    broker = Mosquitto(tmp_path)
    for _ in range(2):
        with broker:
            uvloop.run(story())


@pytest.mark.parametrize("prefix", ["$share/vicinal/", "$queue/"])
def test_gateways_that_name_one_shared_subscription_each_get_every_message(broker, centre, tmp_path, prefix):
    url, other = url_of(broker, f"{prefix}city/#"), Centre(tmp_path / "other", Timing(1, 1))

    async def story():
        async with gateway_of(centre, url=url) as first, gateway_of(other, url=url) as second:
            for core in first, second:
                await subscribed(broker, core)
            broker.publish("city/g/a", *dated(30))
            await until(lambda: first.counters["readings"] == second.counters["readings"] == 30)
            assert "shared subscription" in first.notices.current()["share"]

    uvloop.run(story())


@pytest.mark.parametrize("record", ["kept", "lost"])
def test_a_message_of_two_sessions_has_one_meaning_after_a_restart(
    broker, centre, monkeypatch, values, record
):
    """The new session reads it, and the gateway stops before the former one does."""
    start_s, connect = int(time.time()) - 600, Link._on_connect

    def send(second, value):
        broker.publish("city/a", {"id": "s000", "time": start_s + second, "x": value})

    async def story():
        async with gateway_of(centre, SOURCE.format("a", broker.port, "+", 0.5)):
            await until(lambda: values or send(0, 40))
        send(1, 42)
        with monkeypatch.context() as patch:
            patch.setattr(
                Link, "_on_connect", lambda self, *rest: self._listener._former or connect(self, *rest)
            )
            async with gateway_of(centre, inputs := SOURCE.format("a", broker.port, "#", 1)):
                await until(lambda: values.subscribed == 2)
                send(2, 22)
                await until(lambda: start_s + 2 in values)
        if record == "lost":
            (centre.data / twins.NAME).unlink()
        async with gateway_of(centre, inputs) as core:
            await until(lambda: send(3, 23) or is_drained(core))
            return core.dropped()

    dropped = uvloop.run(story())
    assert values[start_s + 2] == [22]
    if record == "kept":
        assert values[start_s + 1] == [21] and not dropped and not (centre.data / twins.NAME).exists()
    else:
        rows = (centre.data / "uncounted.csv").read_text().split()
        assert start_s + 1 not in values and f"{start_s + 1}.000,s000,temperature,21" in rows
        assert [interpreter.TWO_MEANINGS in each for each in dropped] == [True]


@pytest.mark.parametrize(("scale", "read", "is_named"), [(0.5, [21, 21], False), (1, [21], True)])
def test_a_message_that_is_sent_again_after_a_change_of_settings_gets_no_second_meaning(
    broker, centre, monkeypatch, values, scale, read, is_named
):
    """It was counted, and the gateway died before it could acknowledge that."""
    time_s = int(time.time()) - 600
    monkeypatch.setattr(mqtt, "CLOSING_S", 0.1)

    async def story():
        with monkeypatch.context() as patch:
            patch.setattr(Client, "ack", lambda *_: None)
            async with gateway_of(centre, SOURCE.format("a", broker.port, "a", 0.5)):
                await until(lambda: values.subscribed)
                broker.publish("city/a", {"id": "s000", "time": time_s, "x": 42})
                await until(lambda: values)
        async with gateway_of(centre, SOURCE.format("a", broker.port, "a", scale)) as core:
            await until(lambda: core.dropped() or len(values[time_s]) > 1)
            return core.dropped()

    assert [interpreter.TWO_MEANINGS in each for each in uvloop.run(story())] == ([True] if is_named else [])
    assert values[time_s] == read


def test_more_twins_than_can_be_remembered_leave_a_doubt_that_outlasts_a_restart(tmp_path, monkeypatch):
    monkeypatch.setattr(twins, "TWINS_MAX", 3)
    record = twins.Twins(tmp_path, [], is_needed=True)
    for number in range(6):
        record.expect("former", "t", b"%d" % number, 0.0)
        assert asyncio.run(record.save())
        assert record.is_whole == twins.Twins(tmp_path, ["former"], True).is_whole == (number < 3)


@needs_mosquitto
@pytest.mark.parametrize(("limit", "sent"), [(1000, 60), (1000, 1100), (50, 80)])
def test_a_queue_is_kept_and_checked_at_a_broker_that_names_its_clients_by_their_user(
    centre, tmp_path, limit, sent
):
    """The scout then connects to the session itself."""

    async def story(broker):
        url = url_of(broker).replace("//", "//pole@")
        async with gateway_of(centre, url=url) as core:
            await subscribed(broker, core)
        broker.publish("city/g/a", *dated(sent))
        async with gateway_of(centre, url=url) as core:
            if sent > limit:
                await until(core.dropped)
                return
            await until(lambda: core.counters["readings"] == sent or core.dropped())
            await asyncio.sleep(1)  # A further mark comes back.
            assert not core.dropped()

    with Mosquitto(
        tmp_path, more=["use_username_as_clientid true", f"max_queued_messages {limit}"]
    ) as broker:
        broker.user = "devices"
        uvloop.run(story(broker))


@needs_mosquitto
@pytest.mark.parametrize(("sent", "is_named"), [(45, False), (80, True)])
def test_an_overflow_is_named_though_the_gateway_stopped_while_it_read_the_queue(
    centre, tmp_path, monkeypatch, sent, is_named
):
    async def story(broker):
        await use(centre, broker)
        broker.publish("city/g/a", *dated(sent))
        with monkeypatch.context() as patch:
            patch.setattr(Prober, "step", lambda *_, **__: None)
            async with gateway_of(centre, url=url_of(broker)) as core:
                await until(lambda: core.counters["readings"] >= 45)
        async with gateway_of(centre, url=url_of(broker)) as core:
            await subscribed(broker, core)
            await (until(core.dropped) if is_named else asyncio.sleep(1))
            assert [queues.OVERFLOWED in each for each in core.dropped()] == ([True] if is_named else [])

    with mosquitto(tmp_path, True, "max_queued_messages 50") as broker:
        uvloop.run(story(broker))


@needs_mosquitto
def test_a_gateway_that_takes_every_topic_puts_no_marks_in_the_queue_of_another(centre, tmp_path):
    async def story(broker):
        await use(centre, broker, "#")
        await until(lambda: topics)
        assert b'"has_marks":true' in (centre.data / queues.NAME).read_bytes()

    topics = set()
    with Mosquitto(tmp_path) as broker:
        watcher = Client(CallbackAPIVersion.VERSION2)
        watcher.on_message = lambda _client, _data, message: topics.add(message.topic)
        watcher.connect("127.0.0.1", broker.port)
        watcher.subscribe("#")
        watcher.loop_start()
        uvloop.run(story(broker))
        watcher.disconnect()
        watcher.loop_stop()
    assert topics and all(each.startswith("city/") for each in topics)


@needs_mosquitto
def test_without_marks_a_busy_topic_needs_no_second_connection(centre, tmp_path, values):
    """That would bring again what was in flight, and have it withheld."""

    async def story(broker):
        async with gateway_of(centre, url=url_of(broker)) as core:
            await subscribed(broker, core)
            with busy(broker, 100):
                await until(lambda: core.counters["readings"] > 350)
            assert values.subscribed == 1

    with mosquitto(tmp_path, marks=False) as broker:
        uvloop.run(story(broker))
