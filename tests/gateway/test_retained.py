"""A retained message that comes again is no new reading, and a device that retains still counts."""

import asyncio
import shutil
import threading
import time
from types import SimpleNamespace

import pytest
import uvloop

from tests.gateway.broker import Mosquitto, RabbitMQ, needs_mosquitto
from tests.gateway.centre import Centre, until
from tests.gateway.listening import SOURCE, gateway_of, is_drained
from tests.gateway.pole import Pole
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.mqtt_link import Connection, Link
from vicinal.gateway.inputs.queue_watch import QueueWatch
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.retained import RetainedCopies
from vicinal.gateway.inputs.settings import Field, MqttSettings, PayloadSettings
from vicinal.gateway.inputs.strangers import Strangers
from vicinal.gateway.inputs.subscription import Subscriptions
from vicinal.gateway.intake import Intake


def counted(messages, retains=True, stated_s=0):
    """The times of those that count, on a site with a period of 10 s."""
    copies, kept, times = RetainedCopies(10), None, []
    for now_s in range(max(messages) + 1):
        if copies.to_ask(now_s) and kept:
            assert copies.take_answer("t", kept)
        if (payload := messages.get(now_s)) and not copies.is_copy("t", payload, now_s):
            copies.note("t", payload, False, now_s, stated_s)
            kept = payload if retains else None
            times.append(now_s)
    return times


@pytest.mark.parametrize("replays", [[17], [60, 62, 64, 66], [60, 70, 100, 110], range(100, 1000, 60)])
def test_a_dead_devices_message_never_counts_again(replays):
    assert counted(dict.fromkeys([0, *replays], b"150")) == [0]


def test_an_outage_is_not_taken_for_the_devices_pace():
    assert counted({0: b"1", 10: b"2", 20: b"3", 500: b"4", 600: b"4"}) == [0, 10, 20, 500]


@pytest.mark.parametrize(
    ("messages", "retains"),
    [
        (dict.fromkeys([0, 10, 22, 30, 31], b"8"), True),
        (dict.fromkeys([0, 300, 307, 900], b"8"), False),
        ({0: b"8", 300: b"9", 600: b"8", 900: b"8", 1200: b"8"}, True),
    ],
)
def test_a_live_devices_messages_count(messages, retains):
    assert counted(messages, retains) == list(messages)


def test_a_device_that_is_back_with_its_old_value_counts_once_it_keeps_its_pace():
    assert counted(dict.fromkeys([0, 100, 110, 120, 130], b"8")) == [0, 120, 130]


def test_a_steady_device_that_keeps_its_stated_period_always_counts():
    assert counted(dict.fromkeys(range(0, 300, 30), b"8"), stated_s=30) == list(range(0, 300, 30))


def test_a_quick_device_that_is_back_counts_too():
    assert counted(dict.fromkeys([0, 100, 101, 102, 103], b"8")) == [0, 102, 103]


def test_what_was_retained_before_the_gateway_started_is_a_copy_at_once():
    """After a power cut, the bridge connects just after the gateway."""
    copies = RetainedCopies(300)
    copies.note("t", b"150", True, 0)
    assert copies.is_copy("t", b"150", 5) and not copies.is_copy("t", b"151", 6)


@pytest.mark.parametrize("topic", ["city/g/#", "city/g/a"])
def test_a_copy_is_known_with_no_word_from_a_bridge(broker, tmp_path, topic):
    """Publishing it again with the retain flag is all that a bridge does."""
    centre = Centre(tmp_path, Timing(1, 1))

    async def story():
        async with gateway_of(centre, url=f"mqtt://127.0.0.1:{broker.port}/{topic}") as core:
            async with asyncio.timeout(25):
                while not core.counters["readings"]:
                    publish(broker, 33)
                    await asyncio.sleep(0.5)
            await asyncio.sleep(4)
            before, withheld = core.counters.copy(), core.filing.quarantine.filings
            publish(broker, 33)
            await until(lambda: core.counters["undated"] > before["undated"])
            assert core.counters["readings"] == before["readings"]
            assert core.filing.quarantine.filings == withheld + 1
            publish(broker, 34)
            await until(lambda: core.counters["readings"] > before["readings"])

    uvloop.run(story())


def test_a_former_topic_is_still_checked_for_bridges_and_copies(broker, tmp_path, monkeypatch):
    centre, formers, subscribed = Centre(tmp_path, Timing(1, 1)), [], QueueWatch.subscribed

    def noting(self, connection):
        formers.extend([self._interpreter] * self._former)
        subscribed(self, connection)

    async def story():
        url = f"mqtt://127.0.0.1:{broker.port}"
        async with gateway_of(centre, url=f"{url}/city/g/#") as core:
            await until(lambda: broker.publish("city/g/a", "online") or core.counters["messages"])
        async with gateway_of(centre, url=f"{url}/new", settings='[mqtt]\nundated = "live"') as core:
            await until(lambda: formers)
            async with asyncio.timeout(25):
                while not core.counters["readings"]:
                    publish(broker, 33)
                    await asyncio.sleep(0.5)
            await until(lambda: any(each.copy for each in formers[0].copies._topics.values()))
            monkeypatch.setattr(formers[0].bridges, "may_replay", lambda _: True)
            before = core.counters.copy()
            publish(broker, 34)
            await until(lambda: core.counters["undated"] > before["undated"])
            assert core.counters["readings"] == before["readings"]

    monkeypatch.setattr(QueueWatch, "subscribed", noting)
    uvloop.run(story())


def test_the_brokers_queue_outlasts_a_change_of_the_topic_and_a_new_disk(broker, tmp_path):
    centre, start_s = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600

    def send(broker, topic, second):
        broker.publish(topic, [{"n": "s000", "t": start_s + second, "v": 20}])

    async def story():
        async with gateway_of(centre, url=f"mqtt://127.0.0.1:{broker.port}/old") as core:
            await until(lambda: send(broker, "old", 0) or core.counters["readings"])
        async with gateway_of(centre, url=f"mqtt://127.0.0.1:{broker.port}/typo") as core:
            await until(lambda: broker.publish("typo", "no reading") or core.counters["bad_messages"] > 3)
        for second in range(100, 160):  # More than the broker has in flight.
            send(broker, "old", second)
        async with gateway_of(centre, url=f"mqtt://127.0.0.1:{broker.port}/new") as core:
            await until(lambda: send(broker, "new", 1) or core.counters["readings"] == 61)
            await until(lambda: is_drained(core))
            send(broker, "old", 2)
            await until(lambda: broker.publish("new", "the last") or core.counters["bad_messages"])
            assert core.counters["readings"] == 61
        shutil.rmtree(core.spool.data_dir)
        send(broker, "new", 3)
        async with gateway_of(centre, url=f"mqtt://127.0.0.1:{broker.port}/new") as core:
            await until(lambda: core.counters["readings"] == 1)

    uvloop.run(story())


def publish(broker, value):
    broker.publish("city/g/a", [{"n": "s000", "v": value}], retain=True)


@pytest.mark.parametrize("new", ["city/new/+", "#"])
def test_a_former_topics_queue_is_read_by_the_settings_of_its_time(broker, tmp_path, new):
    centre, start_s = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600
    inputs = '[mqtt]\nurl = "mqtt://127.0.0.1:{}/{}"\nformat = "json"\nid = "topic[{}]"\n'

    def send(broker, topic, second):
        broker.publish(f"{topic}/s000", {"time": start_s + second, "temperature": 20})

    async def story():
        async with gateway_of(centre, inputs.format(broker.port, "old/+", 1)) as core:
            await until(lambda: send(broker, "old", 0) or core.counters["readings"])
        send(broker, "old", 100)
        async with gateway_of(centre, inputs.format(broker.port, new, 2)) as core:
            await until(lambda: send(broker, "city/new", 1) or core.counters["readings"])
            await until(lambda: is_drained(core))
        assert core.counters["readings"] == 2

    uvloop.run(story())


@pytest.mark.parametrize(("source", "topic"), [("old", "#"), ("new", "+")], ids=["widened", "renamed"])
def test_a_message_goes_by_the_settings_of_its_time_though_the_former_session_is_ahead(
    broker, tmp_path, monkeypatch, values, source, topic
):
    """So it is when it reconnects first after a cut. Here the new one stops reading as the former starts."""
    centre, start_s = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600
    connect, on_message = Link._connect, Link._on_message
    ahead = threading.Event()

    def send(second, value):
        broker.publish("city/a", {"id": "s000", "time": start_s + second, "x": value})

    def connecting(self):
        if self._listener._former and self.wide:  # A broker with no MQTT 5 is tried twice.
            send(2, 22)
        connect(self)

    def lagging(self, client, data, message):
        if not self._listener._former:
            ahead.wait(30)
        on_message(self, client, data, message)
        if message.payload.endswith(b"22}"):
            ahead.set()

    async def story():
        async with gateway_of(centre, SOURCE.format("old", broker.port, "+", 0.5)):
            await until(lambda: values or send(0, 40))
        send(1, 42)
        monkeypatch.setattr(Link, "_connect", connecting)
        monkeypatch.setattr(Link, "_on_message", lagging)
        async with gateway_of(centre, SOURCE.format(source, broker.port, topic, 1)):
            await until(lambda: values.keys() >= {start_s + 1, start_s + 2})
        assert (values[start_s + 1], values[start_s + 2]) == ([21], [22])

    uvloop.run(story())


def test_a_message_is_read_by_the_settings_of_the_latest_topic_of_its_account(tmp_path, monkeypatch):
    def source(url, scale):
        fields = {"x": Field("temperature", scale)}
        return MqttSettings(url=f"mqtts://{url}", format="json", fields=fields, password="hunter2")

    core = Pole(tmp_path, monkeypatch, Timing()).core
    for topic, scale in ("#", 0.5), ("$share/g/a/+", 1), ("b/+", 2), ("+/both", 3), ("+/both", 4):
        found = Subscriptions(core, {"": source(f"h/{topic}", scale), "other": source("them@h/#", 9)})
    first = found.former[0]
    readers = [found.latest_for(first, each) for each in ("c", "a/1", "b/1", "a/both")]
    assert [found.settings_of(each).fields["x"].scale for each in readers] == [0.5, 1, 2, 4]
    assert b"hunter2" not in (tmp_path / "sessions").read_bytes()
    moved = Subscriptions(core, {"": source("elsewhere/a/1", 5)})
    assert not moved.earlier_settings(moved.own[""], "a/1", 0)


def test_a_former_topic_is_read_at_once_and_a_message_of_both_counts_once(broker, tmp_path):
    centre, start_s = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600

    def send(broker, topic, second):
        broker.publish(topic, [{"n": "s000", "t": start_s + second, "v": 20}])

    async def story():
        async with gateway_of(centre, url=f"mqtt://127.0.0.1:{broker.port}/old/#") as core:
            await until(lambda: send(broker, "old/b", 0) or core.counters["readings"])
        send(broker, "old/b", 100)
        async with gateway_of(centre, url=f"mqtt://127.0.0.1:{broker.port}/+/a") as core:
            await until(lambda: core.counters["readings"])
            before = core.counters["messages"]
            for _ in range(2):
                broker.publish("old/a", [{"n": "s000", "v": 20}])
            await until(lambda: is_drained(core) and core.counters["messages"] >= before + 2)
        assert core.counters["messages"] == before + 2

    uvloop.run(story())


def test_a_renamed_source_takes_over_its_former_session_and_no_other(tmp_path, monkeypatch):
    def start(**hosts):
        pole.start()
        found = Subscriptions(
            pole.core, {name: MqttSettings(url=f"mqtt://{at}/t") for name, at in hosts.items()}
        )
        return found.own, {each: found.source_of(each) for each in found.former}

    pole = Pole(tmp_path, monkeypatch, Timing())
    first, _ = start(a="here", stays="here", far="there")
    assert start(stays="here")[1] == {}
    for _ in range(2):
        renamed, former = start(stays="here", b="here", c="here")
        assert former == {first["a"]: "b"}
    assert start(a="here", stays="here", c="here")[1] == {renamed["b"]: "a"}


@pytest.mark.parametrize("retain", [False, True])
@pytest.mark.parametrize(
    ("before", "after"),
    [
        ({"a": ("#", 0.5)}, {"a": ("a", 0.5), "b": ("b", 0.25)}),
        ({"a": ("a", 1), "b": ("b", 0.5)}, {"a": ("#", 0.25)}),
        ({"a": ("a", 1), "b": ("b", 0.5)}, {"a": ("b", 0.25), "b": ("a", 1)}),
    ],
    ids=["split", "merged", "swapped"],
)
def test_each_message_is_read_one_way_however_sources_share_out_the_topics(
    broker, tmp_path, values, before, after, retain
):
    centre, start_s = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600

    def gateway(sources):
        return gateway_of(
            centre, "".join(SOURCE.format(name, broker.port, *at) for name, at in sources.items())
        )

    def send(second, value, topic="b", retain=False):
        broker.publish(f"city/{topic}", {"id": "s000", "time": start_s + second, "x": value}, retain=retain)

    async def story():
        async with gateway(before):
            await until(lambda: values.subscribed == len(before))
            await until(lambda: values or send(0, 40))
        send(1, 42, retain=retain)
        async with gateway(after) as core:
            await until(lambda: values.subscribed >= len(before) + len(after) and start_s + 1 in values)
            send(2, 88)
            await until(lambda: start_s + 2 in values)
            send(3, 20, "a")
            await until(lambda: is_drained(core, len(after)))
        assert (set(values[start_s + 1]), values[start_s + 2]) == ({21}, [22])

    uvloop.run(story())


@needs_mosquitto
def test_a_broker_that_is_down_is_not_taken_for_one_that_cannot_jam(tmp_path, monkeypatch):
    tries, connect = [], Link._connect
    monkeypatch.setattr(Link, "_connect", lambda self: tries.append(self) or connect(self))
    monkeypatch.setattr("vicinal.gateway.inputs.mqtt_link.RETRY_S_MIN", 0.01)
    with Mosquitto(tmp_path) as broker:
        url = f"mqtt://127.0.0.1:{broker.port}/t"

    async def story():
        async with gateway_of(Centre(tmp_path, Timing(1, 1)), url=url):
            await until(lambda: len(tries) > 4)
            assert tries[0].may_jam and tries[0].wide

    uvloop.run(story())


@needs_mosquitto
def test_queued_qos_0_messages_hold_up_no_others_of_an_input_that_is_always_dated(tmp_path, values):
    centre, start_s = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600

    async def story():
        async with gateway_of(centre, inputs := SOURCE.format("a", broker.port, "a", 1) + 'time = "time"'):
            await until(lambda: values.subscribed)
        for second in range(60):
            broker.publish("city/a", {"id": "s000", "time": start_s + second, "x": 20}, qos=second % 2)
        async with gateway_of(centre, inputs):
            await until(lambda: values.keys() >= set(range(start_s + 1, start_s + 60, 2)))

    with Mosquitto(tmp_path, in_flight=5, more=["queue_qos0_messages true"]) as broker:
        uvloop.run(story())


@pytest.mark.parametrize("queued", [False, True])
def test_a_connection_that_had_no_queue_is_never_given_up_for_a_jam(queued):
    connection = Connection(None, 0.0, subscribed=not queued)
    assert not connection.may_be_jammed_by(SimpleNamespace(qos=1, retain=False))
    connection.subscribed = True
    assert connection.may_be_jammed_by(SimpleNamespace(qos=0, retain=False)) == queued


@pytest.mark.parametrize(
    ("urls", "heirs"),
    [
        (["them@h:1/t", "us@h:2/t", "us@h:1/other"], ["2"]),
        (["them@h:1/t", "us@h:2/t"], ["1"]),
        (["them@h:1/t", "us@h:2/other"], []),
    ],
)
def test_a_departed_sources_heir_has_its_account_or_only_another_port(tmp_path, monkeypatch, urls, heirs):
    core = Pole(tmp_path, monkeypatch, Timing()).core
    Subscriptions(core, {"": MqttSettings(url="mqtt://us@h:1/t")})
    found = Subscriptions(core, {str(at): MqttSettings(url=f"mqtt://{url}") for at, url in enumerate(urls)})
    assert list(map(found.source_of, found.former)) == heirs


@pytest.mark.parametrize("protocol", ["mqtt", "http"])
def test_a_departed_sources_held_messages_are_read_by_its_own_settings(tmp_path, protocol):
    centre, time_s = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600
    settings = MqttSettings(format="json", fields={"x": Field("temperature", 0.1)}, password="hunter2")

    async def story():
        async with gateway_of(centre) as core:
            strangers, payload = Strangers(core, f"{protocol}@old"), b'{"id": "s000", "time": %d, "x": 200}'
            strangers.hold(Message(payload % time_s, time_s, settings=settings), None)
            await strangers.save(stopping=True)
        assert b"hunter2" not in strangers.path.read_bytes()
        async with gateway_of(centre) as core:
            await until(lambda: core.counters["readings"] == 1)  # Unscaled, it would be out of range.

    uvloop.run(story())


def test_a_retained_reading_counts_once_the_settings_are_corrected(broker, tmp_path, values):
    centre, time_s = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600

    async def story():
        async with gateway_of(centre, f'[sources.a]\nurl = "mqtt://127.0.0.1:{broker.port}/city/#"'):
            await until(lambda: values.subscribed)
        broker.publish("city/a", {"id": "s000", "time": time_s, "x": 20}, retain=True)
        async with gateway_of(centre, SOURCE.format("a", broker.port, "a", 1)):
            await until(lambda: values == {time_s: [20]})

    uvloop.run(story())


def test_a_source_that_cannot_connect_holds_up_no_other_ones_former_queue(
    broker, tmp_path, monkeypatch, values
):
    centre, time_s, connect = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600, Link._on_connect
    monkeypatch.setattr(
        Link, "_on_connect", lambda self, *rest: self._broker.topic == "city/#" or connect(self, *rest)
    )

    def gateway(topic):
        return gateway_of(
            centre, SOURCE.format("a", broker.port, topic, 1) + SOURCE.format("b", broker.port, "#", 1)
        )

    async def story():
        async with gateway("old"):
            await until(lambda: values.subscribed)
        broker.publish("city/old", {"id": "s000", "time": time_s, "x": 20})
        async with gateway("new"):
            await until(lambda: values == {time_s: [20]})

    uvloop.run(story())


@pytest.mark.parametrize(
    ("starts", "wanted"),
    [
        ([("a", 1, "time"), ("a", 2, "time"), ("a", 2, "time")], {0: {20}}),
        ([("a", 1, "time"), ("#", 2, "time"), ("#", 2, "time"), ("+", 0.5, "time")], {0: {20}}),
        ([("a", 1, "time"), ("a", 1, "ts")], {0: {20}}),
        ([("a", 100, "time"), ("a", 1, "time")], {0: {2000, 20}}),
        ([("a", 1, "typo"), ("a", 1, "time")], {0: {20}}),
    ],
    ids=["scale", "topic", "time", "first was out of range", "first found no time"],
)
def test_a_retained_message_counts_one_way_whatever_becomes_of_the_settings(
    broker, tmp_path, values, starts, wanted
):
    if isinstance(broker, RabbitMQ) and any(topic != "a" for topic, *_ in starts):
        pytest.skip("RabbitMQ sends a wildcard no retained messages")
    centre, time_s = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600

    async def story(topic, scale, path):
        inputs = SOURCE.format("a", broker.port, topic, scale) + f'time = "{path}"'
        async with gateway_of(centre, inputs) as core:
            await until(lambda: core.counters["messages"])

    broker.publish("city/a", {"id": "s000", "time": time_s, "ts": time_s - 3, "x": 20}, retain=True)
    for each in starts:
        uvloop.run(story(*each))
    assert {at - time_s: set(each) for at, each in values.items()} == wanted


def test_a_held_message_and_its_retained_copy_count_one_way(broker, tmp_path, monkeypatch):
    centre, time_s, late = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600, []
    take_late, payload = Intake.take_late, b'{"id": "s000", "time": %d, "ts": %d, "x": 20}'

    def noting(self, message, *rest):
        late.extend(each.time_s - time_s for each in message.pieces(None))
        take_late(self, message, *rest)

    async def story():
        async with gateway_of(centre, SOURCE.format("a", broker.port, "a", 1)) as core:
            strangers = Strangers(core, "mqtt@a")
        for path in None, "ts":
            settings = PayloadSettings(format="json", time=path, fields={"x": Field("temperature")})
            message = Message(payload % (time_s, time_s - 3), time_s, "city/a", retained=bool(path))
            strangers.hold(message._replace(settings=settings), None)
        await strangers.save(stopping=True)
        async with gateway_of(centre, SOURCE.format("a", broker.port, "a", 1) + 'time = "ts"') as core:
            await until(lambda: len(late) == 2 or "retained@a" in core.notices.current())

    monkeypatch.setattr(Intake, "take_late", noting)
    uvloop.run(story())
    assert late == [0]


@pytest.mark.parametrize("upgraded", [False, True])
def test_a_retained_message_counts_again_on_a_new_disk_and_not_after_an_upgrade(
    broker, tmp_path, values, upgraded
):
    """Earlier releases kept no record of their settings, and read some messages otherwise."""
    centre, time_s = Centre(tmp_path, Timing(1, 1)), int(time.time()) - 600

    async def story():
        async with gateway_of(centre, SOURCE.format("a", broker.port, "a", 1)) as core:
            await until(lambda: core.counters["messages"] and any(core.spool.waiting().values()))
        return core.spool.data_dir

    broker.publish("city/a", {"id": "s000", "time": time_s, "x": 20}, retain=True)
    folder = uvloop.run(story())
    for path in folder.glob("past-settings*"):
        path.unlink()
    if not upgraded:
        shutil.rmtree(folder)
    uvloop.run(story())
    assert values == {time_s: [20] if upgraded else [20, 20]}


def test_former_settings_have_no_say_in_a_message_from_well_after_their_end(tmp_path, monkeypatch):
    def start(path):
        return Subscriptions(core, {"": MqttSettings(url="mqtt://h/a/+", format="json", time=path)})

    def paths(found, topic, stamp_s):
        return [each.time for each in found.earlier_settings(found.own[""], topic, stamp_s)]

    core = Pole(tmp_path, monkeypatch, Timing()).core
    start("old").note_time(1000)
    found = start("new")
    assert paths(found, "a/1", 9000) == ["old"]  # The clock is yet to be proved.
    found.note_time(5000)
    (found := start("new")).note_time(9000)
    assert [paths(found, *each) for each in [("a/1", 5001), ("b/1", 5001), ("a/1", 6000)]] == [
        ["old"],
        [],
        [],
    ]


def test_a_source_that_is_renamed_as_it_gets_its_first_user_keeps_its_session(tmp_path, monkeypatch):
    core = Pole(tmp_path, monkeypatch, Timing()).core
    before = Subscriptions(core, {"": MqttSettings(url="mqtt://h/t")})
    assert Subscriptions(core, {"city": MqttSettings(url="mqtt://us@h/t")}).former == [before.own[""]]
