"""A confirmed message whose meaning is in doubt waits until a setting is given, and then counts once."""

import asyncio
import contextlib
import json
import random
import time

import aiohttp
import msgspec
import pytest
import uvloop

from tests.gateway.broker import Mosquitto, needs_mosquitto
from tests.gateway.centre import Centre, until
from tests.gateway.devices import LOCAL, clock
from tests.gateway.listening import gateway_of, subscribed
from tests.gateway.pole import ROSTER, START, Pole
from tests.gateway.street import make_file
from tests.ports import free_ports
from vicinal.core.sensors.roster import Roster
from vicinal.core.sensors.schedule import Schedule, Term
from vicinal.core.timing import DAY_S, Timing
from vicinal.gateway.inputs import unsettled
from vicinal.gateway.inputs.readings import Message
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.settings import MqttSettings, payload_settings

IN_F = {"fields": {"temperature": {"unit": "°F"}}}
BERLIN = {"time_zone": "Europe/Berlin"}
DOUBTED = {"id": "s000", "temperature": 41, "symbol": "°F"}
SOUND = {"id": "s001", "pm25": 8}


def settings_of(topic="city/#", **more):
    return msgspec.convert({"url": f"mqtt://h/{topic}", "format": "json"} | more, MqttSettings)


@pytest.fixture
def pole(tmp_path, monkeypatch):
    pole = Pole(tmp_path, monkeypatch, Timing(10, 1))
    pole.prove()
    return pole


def publish(pole, document, receiver=None, **flags):
    """Takes it as the subscriber does, and returns once it may be acknowledged."""
    receiver = receiver or Receiver(pole.intake, settings_of())
    message = Message(json.dumps(document).encode(), time.time(), "city/up", **flags)
    receiver.hold(message, parsed := receiver.parse(message))
    if parsed.readings:
        asyncio.run(pole.intake.confirm([receiver.take(parsed, time.time(), kept=True)]))
    return asyncio.run(receiver.save_held())


def start(pole, source="", **settings):
    """Cuts the power, and starts with these settings."""
    pole.cut_power()
    pole.prove()
    Receiver(pole.intake, settings_of(**settings), source=source)
    asyncio.run(pole.intake.unsettled.review())
    pole.run(30)


def troubles(pole):
    return " ".join(pole.core.dropped())


@pytest.mark.parametrize("stamp", [{}, {"time": START}], ids=str)
def test_a_message_waits_through_power_cuts_and_counts_once_when_its_unit_is_declared(pole, stamp):
    assert publish(pole, [DOUBTED | stamp, SOUND | stamp])
    for settings in {}, {"fields": {"temprature": {"kind": "temperature", "unit": "F"}}}, {"format": "senml"}:
        start(pole, **settings)
        assert not pole.result("s000", START) and "1 messages wait for a setting: [mqtt] inputs" in troubles(
            pole
        )
    for _ in range(2):
        start(pole, **IN_F)
        assert (pole.result("s000", START), pole.result("s001", START)) == ((1, 5), (1, 8))
        assert not (troubles(pole) or list(pole.folder.glob("unsettled/*")))


def test_a_crash_before_its_file_is_deleted_does_not_count_a_message_twice(pole):
    receiver = Receiver(pole.intake, settings_of())
    for value in 41, 59:
        publish(pole, DOUBTED | {"temperature": value}, receiver)
        pole.run(2)
    [path] = pole.folder.glob("unsettled/*")
    data = path.read_bytes()
    start(pole, **IN_F)
    once = pole.result("s000", START)
    path.write_bytes(data)
    start(pole, **IN_F)
    assert (
        once[0] == 2
        and pole.result("s000", START) == once
        and pole.core.counters["repeats"]
        and not troubles(pole)
    )


def test_a_power_cut_just_after_a_message_is_settled_loses_nothing(pole):
    publish(pole, DOUBTED)
    pole.cut_power()
    pole.prove()
    Receiver(pole.intake, settings_of(**IN_F))
    asyncio.run(pole.intake.unsettled.review())
    start(pole)
    assert pole.result("s000", START) == (1, 5)


def test_a_message_that_needs_two_settings_waits_for_both_and_goes_by_its_own_time(pole):
    local = {"time": clock(3600 - 600, LOCAL)}
    publish(pole, [DOUBTED | local, SOUND | local])
    start(pole, **BERLIN)
    assert pole.result("s001", START - 600) == (1, 8) and "fields.temperature.unit" in troubles(pole)
    start(pole, ignore=["time"], **IN_F)
    assert pole.result("s000", START) == (1, 5) and not (pole.result("s001", START) or troubles(pole))


def test_a_queued_message_with_no_time_is_not_dated_by_its_arrival_once_it_is_settled(pole):
    publish(pole, DOUBTED, replayed=True)
    start(pole, **IN_F)
    assert not pole.result("s000", START) and pole.core.withheld() == 1


def test_a_message_goes_to_the_source_that_has_its_topic_now(pole):
    publish(pole, DOUBTED)
    start(pole, "other", topic="town/#", fields={"temperature": {"unit": "°C"}})
    assert not pole.result("s000", START) and "wait for a setting" in troubles(pole)
    start(pole, "renamed", topic="city/+", **IN_F)
    assert pole.result("s000", START) == (1, 5)


def test_a_former_sessions_message_is_settled_by_the_present_settings_without_a_restart(pole):
    publish(
        pole, DOUBTED, Receiver(pole.intake, settings_of(**IN_F)), settings=payload_settings(settings_of())
    )
    asyncio.run(pole.intake.unsettled.review())
    pole.run(30)
    assert pole.result("s000", START) == (1, 5) and not troubles(pole)


def test_a_doubted_message_of_a_sensor_that_is_added_later_waits_too(pole):
    others = Roster("g", ROSTER.sensors[1:], ROSTER.kinds[1:], ROSTER.lat[1:], ROSTER.lon[1:])
    terms = Term(0, others, pole.file.kind_table, 35), Term(START // 10, ROSTER, pole.file.kind_table, 35)
    edited, pole.file = (
        msgspec.structs.replace(pole.file, schedule=Schedule(2, terms)),
        make_file(others, Timing(10, 1)),
    )
    pole.start()
    pole.prove()
    publish(pole, DOUBTED, receiver := Receiver(pole.intake, settings_of()))
    pole.file = edited
    pole.core.filing.follow(edited, time.time())
    assert receiver.take_held(time.time()) and asyncio.run(receiver.save_held())
    for path in pole.folder.glob("strangers-*"):
        path.unlink()
    start(pole, **IN_F)
    assert pole.result("s000", START) == (1, 5)


def test_a_message_is_not_confirmed_while_the_disk_cannot_keep_it(pole):
    receiver, pole.disk_full = Receiver(pole.intake, settings_of()), True
    assert not publish(pole, DOUBTED, receiver)
    pole.disk_full = False
    assert asyncio.run(receiver.save_held())
    start(pole, **IN_F)
    assert pole.result("s000", START) == (1, 5)


def test_messages_that_find_no_room_or_outwait_late_data_are_named(pole, monkeypatch):
    monkeypatch.setattr(unsettled, "BYTES_MAX", 200)
    receiver = Receiver(pole.intake, settings_of())
    for _ in range(3):
        publish(pole, DOUBTED, receiver)
    assert f"2 {unsettled.NO_ROOM}" in troubles(pole)
    pole.true_s += 37 * DAY_S
    start(pole)
    assert f"1 {unsettled.EXPIRED}" in troubles(pole) and unsettled.WAITING not in troubles(pole)


def test_the_site_stays_unhealthy_while_a_message_waits_and_until_its_file_is_deleted(pole):
    publish(pole, DOUBTED)
    for _ in range(3):
        asyncio.run(pole.intake.unsettled.review())
        assert unsettled.WAITING in troubles(pole)
        pole.core.tally.losses.heard()
        pole.true_s += 3000
    next(pole.folder.glob("unsettled/*")).unlink()
    asyncio.run(pole.intake.unsettled.review())
    assert not troubles(pole)


def test_a_post_is_refused_by_name_and_is_not_kept(tmp_path):
    centre, [port] = Centre(tmp_path, Timing(1, 1)), free_ports(1)
    settings = f'[http]\ntoken = "{"t" * 16}"\nport = {port}\nformat = "json"'

    async def story():
        headers = {"Authorization": f"Bearer {'t' * 16}"}
        async with gateway_of(centre, settings) as core, aiohttp.ClientSession(headers=headers) as session:
            answer = await session.post(f"http://127.0.0.1:{port}/v1/readings", json=[DOUBTED, SOUND])
            return answer.status, await answer.json(), core.dropped()

    status, answer, dropped = uvloop.run(story())
    assert (status, answer["readings"]) == (422, 1) and "'symbol'" in answer["problems"][0]
    assert "refused" in dropped[0] and not list(centre.data.glob("unsettled/*"))


@needs_mosquitto
def test_a_running_gateway_keeps_a_brokers_message_and_publishes_it_after_the_edit(tmp_path):
    async def story(broker):
        settings = f'[mqtt]\nurl = "mqtt://127.0.0.1:{broker.port}/city/g/#"\nformat = "json"\n'
        settings = f"udp.enabled = false\n{settings}"
        async with Centre(tmp_path, Timing(1, 1)).running() as centre:
            async with gateway_of(centre, settings) as core:
                await subscribed(broker, core)
                broker.publish("city/g/a", DOUBTED | {"time": int(time.time()) - 5})
                await until(lambda: list(centre.data.glob("unsettled/*")))
                assert unsettled.WAITING in core.dropped()[0] and not core.counters["readings"]
            async with gateway_of(centre, f'{settings}fields.temperature.unit = "°F"') as core:
                await until(lambda: not core.dropped())
                assert core.counters["readings"] == 1 and not list(centre.data.glob("unsettled/*"))

    with Mosquitto(tmp_path) as broker:
        uvloop.run(story(broker))


@pytest.mark.parametrize("seed", range(6))
def test_every_confirmed_message_counts_once_through_random_faults_and_edits(pole, monkeypatch, seed):
    monkeypatch.setattr(unsettled, "FILE_BYTES", 600)
    rng, confirmed = random.Random(seed), {}
    receiver = Receiver(pole.intake, settings_of())
    for turn in range(60):
        pole.run(10 - (pole.true_s - 3) % 10, online=rng.random() < 0.7)
        stamp = rng.choice([{}, {"time": pole.true_s}, {"time": clock(pole.true_s - START + 3600, LOCAL)}])
        pole.disk_full = rng.random() < 0.1
        with contextlib.suppress(OSError):
            if publish(pole, DOUBTED | stamp | {"temperature": 32 + 1.8 * turn}, receiver):
                confirmed[pole.true_s] = turn
        if rng.random() < 0.3:
            asyncio.run(pole.intake.unsettled.review())
        pole.disk_full = False
        if rng.random() < 0.25:
            settings = rng.choice([{}, IN_F, BERLIN, IN_F | BERLIN])
            pole.cut_power()
            pole.prove()
            receiver = Receiver(pole.intake, settings_of(**settings))
            pole.disk_full = rng.random() < 0.3
            asyncio.run(pole.intake.unsettled.review())
            pole.disk_full = False
    start(pole, **IN_F | BERLIN)
    found = {time_s: pole.result("s000", time_s) for time_s in confirmed}
    assert found == {time_s: (1, pytest.approx(turn, abs=1e-4)) for time_s, turn in confirmed.items()}
    assert len(found) > 40 and not list(pole.folder.glob("unsettled/*"))
