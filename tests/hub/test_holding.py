"""What a hub has confirmed counts, or stays held, or is exported whole and named."""

import json
import random
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from tests.hub.world import START_S, STEP_S, World, inputs_of, lists_of, message, roster
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds
from vicinal.core.timing import DAY_S, Timing
from vicinal.gateway.inputs.settings import Field, Inputs, MqttSource
from vicinal.hub import holding
from vicinal.hub.exports import Exports
from vicinal.hub.filing import Filing
from vicinal.hub.held import Unread, encoded
from vicinal.hub.lists import Lists, device_key
from vicinal.hub.log import NEEDS
from vicinal.hub.readings import Block, Heard
from vicinal.hub.reporting import Reporter

TIMING = Timing(2, 2)
FIRST = TIMING.window_at(START_S)
GROUP = roster("a", ["d0", "d1"])
IN_F = {"temperature": Field(unit="°F")}


def world_of(**options):
    world = World(lists_of(TIMING, (0, [GROUP])), **options)
    world.run(2.5)
    return world


def restart(world, *hubs, wipe=False):
    for hub in hubs or world.hubs.values():
        hub.kill(wipe)
        hub.start()
        world.run(5)


def publish_needy(world, value=68):
    world.publish("d1", temperature=value, metric=False, time=START_S)


def exported(hub):
    path = hub.folder / "unread.jsonl"
    return list(map(json.loads, path.read_text().splitlines())) if path.exists() else []


def is_named(world, text):
    return any(text in each for each in world.losses())


def local(time_s, zone=ZoneInfo("Europe/Athens")):  # noqa: B008
    return f"{datetime.fromtimestamp(time_s, zone):%FT%T}"


def test_a_held_messages_older_readings_count_once_their_zone_is_set():
    world = world_of(inputs=inputs_of(time="time"))
    history = [{"timestamp": local(START_S - 2 * n), "pm25": 10 + n} for n in (1, 2)]
    world.publish("d0", time=START_S, pm25=10, history=history)
    world.run(4)
    world.inputs = inputs_of(time="time", time_zone="Europe/Athens")
    restart(world)
    assert world.means() == {("d0", 0): 10, ("d0", -1): 11, ("d0", -2): 12}
    assert {each[0] for each in world.nodes.results.values()} == {1} and not world.losses()


def test_readings_that_a_setting_makes_like_one_already_counted_are_withheld():
    world = world_of(hubs=1)
    history = [{"timestamp": local(START_S - 4), "pm25": 12}]
    world.publish("d0", time=local(world.now_s, UTC), pm25=10, history=history)
    world.run(4)
    world.inputs = inputs_of(time="time", time_zone="Europe/Athens")
    restart(world)
    assert world.means() == {("d0", 1): 10} and sorted(world.hubs["h1"].uncounted) == [10, 12]


def test_messages_that_wait_for_a_setting_outlast_both_disks_in_turn_and_are_named_once():
    world = world_of()
    publish_needy(world)
    world.publish("d0", temperature=50, metric=False)
    world.run(4)
    restart(world, wipe=True)
    assert all(hub.core.holding.unread.needs()[0].startswith("2 messages") for hub in world.hubs.values())
    world.inputs = inputs_of(fields=IN_F)
    restart(world, wipe=True)
    assert world.means("temperature") == {("d0", 1): 10, ("d1", 0): 20}
    assert {each[0] for each in world.nodes.results.values()} == {1}
    assert not any(hub.disk.held(0) or hub.disk.owed(NEEDS) for hub in world.hubs.values())


def test_utc_with_no_zone_needs_no_setting_at_the_head_of_a_queue():
    world = world_of()
    (hub := world.hubs["h2"]).kill()
    world.publish("d0", time=local(world.now_s, UTC), pm25=10)
    hub.session.queue.rotate(1)
    world.run(30)
    hub.start()
    world.run(8)
    assert world.means() == {("d0", 1): 10} and not hub.core.holding.unread.needs() and not world.losses()


@pytest.mark.parametrize(("topic", "counts"), [("air/#", True), ("water/#", False)])
def test_the_messages_of_a_renamed_input_count_and_those_of_a_removed_one_are_exported(topic, counts):
    world = world_of(hubs=1)
    publish_needy(world)
    world.run(3)
    source = MqttSource(url=f"mqtt://broker/{topic}", format="json", fields=IN_F)
    hub, world.inputs = world.hubs["h1"], Inputs(sources={"air": source})
    restart(world)
    assert world.means("temperature") == ({("d1", 0): 20} if counts else {})
    assert [json.loads(each["payload"])["temperature"] for each in exported(hub)] == ([] if counts else [68])
    assert is_named(world, "only in unread.jsonl") != counts and not hub.core.holding.unread.needs()


def test_a_twins_messages_of_an_input_that_this_hub_has_yet_to_get_are_not_read_by_another():
    world = world_of(hubs=1, inputs=inputs_of(fields=IN_F))
    payloads = [message("d1", temperature=20, time=START_S)]
    item = Unread(
        "[sources.new]", "", 1, START_S, None, False, ["air/d1"], payloads, [[]], "a unit", origin="h2"
    )
    (hub := world.hubs["h1"]).core.holding.adopt(Block(NEEDS, encoded(item)))
    world.run(4)
    assert hub.core.holding.unread.needs() and not (world.nodes.results or exported(hub))


def test_with_no_room_the_oldest_messages_are_exported_and_the_rest_count_after_the_edit(monkeypatch):
    monkeypatch.setattr(holding, "ITEMS_MAX", 3)
    world = world_of(hubs=1)
    world.nodes.is_up, hub = False, world.hubs["h1"]
    for n in range(5):
        world.publish("new", pm25=n, time=START_S - 2 * n)
        world.run(1)
    world.run(2)
    hub.core.follow(lists_of(TIMING, (0, [GROUP, roster("b", ["new"])])))
    world.nodes.is_up = True
    world.run(6)
    assert [json.loads(each["payload"])["pm25"] for each in exported(hub)] == [0, 1]
    assert sorted(world.means().values()) == [2, 3, 4] and is_named(world, "2 messages are only in")


def test_a_message_that_has_waited_for_the_whole_lateness_is_exported():
    world = world_of(hubs=1)
    publish_needy(world)
    world.run(3)
    world.steps += round(36 * DAY_S / STEP_S)
    world.hubs["h1"].awake_s += 36 * DAY_S
    world.run(5)
    assert len(exported(world.hubs["h1"])) == 1 and is_named(world, "waited for a setting")


def test_a_boot_far_ahead_deletes_nothing_and_the_backlog_counts_once_the_clock_is_set():
    world = world_of(hubs=1)
    hub = world.hubs["h1"]
    world.publish("d0", pm25=5, time=START_S)
    publish_needy(world)
    world.run(3)
    world.nodes.is_up = False
    world.publish("d0", pm25=6, time=START_S + 2)
    world.run(2)
    hub.ahead_s = 60 * DAY_S
    restart(world)
    hub.ahead_s, world.nodes.is_up = 0, True
    restart(world)
    hub.post(message("d0", pm25=7, time=START_S + 1), [])
    world.run(4)
    assert world.means() == {("d0", 0): 6, ("d0", 1): 6} and hub.core.holding.unread.needs()


def test_readings_of_a_device_that_the_newer_list_lacks_are_exported_under_its_name():
    world = world_of(hubs=1)
    world.nodes.is_up, hub = False, world.hubs["h1"]
    world.publish("d1", pm25=5, time=START_S)
    world.run(3)
    hub.upkeep.former_ids[device_key("d1")] = "d1"
    hub.core.follow(lists_of(TIMING, (0, [roster("a", ["d0"])])))
    world.nodes.is_up = True
    world.run(4)
    assert f"{START_S}.000,d1,pm25,5" in (hub.folder / "uncounted.csv").read_text()
    assert is_named(world, "only in uncounted.csv, as the list of their window lacks")


def test_while_uncounted_csv_cannot_be_written_its_readings_stay_in_the_log_and_the_hub_goes_on():
    world = world_of(hubs=1, inputs=inputs_of(undated="withhold"))
    (path := (hub := world.hubs["h1"]).folder / "uncounted.csv").mkdir()
    world.publish("d0", pm25=5)
    world.publish("d1", pm25=6, time=world.now_s)
    world.run(4)
    assert world.means() == {("d1", 1): 6} and "uncounted.csv" in hub.upkeep.trouble and not world.losses()
    path.rmdir()
    world.run(2)
    assert hub.uncounted == [5] and not hub.upkeep.trouble and not hub.disk.held(0)


def readings(*values):
    return Heard.of([(0, 7, 1000 * START_S, each, True) for each in values])


@pytest.mark.parametrize(
    ("end", "lines"),
    [
        (b"", [5, 5, 6]),
        (b"1800000000.000,d0,pm25,5\r\n", [5, 6]),
        (b"1800000000.0", [5, 5, 6]),
        (b"1,d,k,9", [9, 5, 5, 6]),
    ],
)
def test_uncounted_csv_has_no_limit_and_is_taken_up_after_a_crash_or_an_editor(tmp_path, end, lines):
    (path := tmp_path / "uncounted.csv").write_bytes((old := b"x" * 998 + b"\r\n") * 20_000 + end)
    Exports(tmp_path).add_readings(readings(5, 5, 6), lambda _: "d0/pm25")
    added = path.read_bytes()[20_000 * len(old) :].splitlines()
    assert [(each.count(b","), int(each.rpartition(b",")[2])) for each in added] == [
        (3, each) for each in lines
    ]


def test_a_message_that_breaks_the_parser_is_exported_byte_for_byte(caplog):
    world = world_of(hubs=1)
    source, payload = (hub := world.hubs["h1"]).stream.input, b'{"id": "d0", "x": "\xff\xc3\xa9"}'
    account = source._account
    source._account = lambda at, own, *more: 1 / 0 if own.payload == payload else account(at, own, *more)
    world.broadcast("air/d0", payload)
    world.publish("d1", pm25=6)
    world.run(4)
    assert [each["payload"].encode(errors="surrogateescape") for each in exported(hub)] == [payload]
    assert world.means() == {("d1", 1): 6} and is_named(world, "broke the parser")
    caplog.clear()


def test_readings_that_break_the_filing_are_withheld_and_the_others_count(monkeypatch, caplog):
    file = Filing.file
    monkeypatch.setattr(Filing, "file", lambda *given: 1 / 0 if 13 in given[1].value else file(*given))
    world, answers = world_of(hubs=1), []
    world.publish("d0", pm25=13, temperature=4, time=START_S)
    world.publish("d1", pm25=6, time=START_S)
    world.hubs["h1"].post(message("d1", noise=13), answers)
    world.run(4)
    assert (world.means(), world.means("temperature")) == ({("d1", 0): 6}, {("d0", 0): 4})
    assert world.hubs["h1"].uncounted == [13, 13] and is_named(world, "broke the hub's filing") and answers
    caplog.clear()


def test_a_window_that_breaks_the_reports_stays_owed_and_the_others_are_sent(monkeypatch, caplog):
    world, job = world_of(hubs=1), Reporter.job
    with monkeypatch.context() as patch:
        patch.setattr(Reporter, "job", lambda *given: 1 / 0 if given[2] == FIRST else job(*given))
        world.publish("d0", pm25=5, time=START_S)
        world.publish("d0", pm25=6, time=START_S + 2)
        world.run(4)
        assert world.means() == {("d0", 1): 6} and is_named(world, "work failed")
    world.run(8)
    assert world.means() == {("d0", 0): 5, ("d0", 1): 6}
    caplog.clear()


def test_a_hub_takes_up_a_list_whose_kinds_no_longer_suit_a_field():
    ppm = replace(DEFAULT_KINDS.named("pm25"), name="co2", unit="ppm", code=30)
    given = lists_of(TIMING, (0, [GROUP]), (FIRST, [roster("b", ["new"])])).given
    tables = Kinds((*DEFAULT_KINDS, ppm)), Kinds((*DEFAULT_KINDS, replace(ppm, unit="mg/m³")))
    terms = tuple(replace(term, kinds=kinds) for term, kinds in zip(given.terms, tables, strict=True))
    world = World(
        Lists(replace(given, terms=terms[:1]), TIMING), 1, inputs_of(fields={"co2": Field(unit="ppm")})
    )
    world.run(2.5)
    world.lists = Lists(replace(given, terms=terms), TIMING)
    for window, change in enumerate(
        [lambda: world.hubs["h1"].core.follow(world.lists), lambda: restart(world)]
    ):
        change()
        world.publish("new", pm25=5, time=START_S + 2 * window)
        world.run(3)
        assert (
            world.means()["new", window] == 5
            and "no longer suits" in world.hubs["h1"].core.input_troubles()[0]
        )


@pytest.mark.parametrize(("device", "twin"), [("pole-1", "h2"), ("d1", "")])
def test_a_hub_learns_from_its_twin_that_it_has_missed_a_move_to_a_gateway(device, twin):
    before = 0, [roster("a", ["d0", "d1", "pole-1"])]
    world = World(lists_of(TIMING, before))
    first, second = world.hubs.values()
    second.core.follow(lists_of(TIMING, before, (FIRST, [roster("a", {"d0", "d1", "pole-1"} - {device})])))
    world.run(3)
    assert (first.core.twin_with_a_move(first.now), second.core.twin_with_a_move(second.now)) == (twin, "")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nodes take no relayed report from a hub")
def test_readings_count_that_hubs_took_from_a_device_after_it_had_moved_to_a_gateway():
    before = 0, [roster("a", ["d0", "pole-1"])]
    world = World(lists_of(TIMING, before), hubs=1)
    world.nodes.is_up, hub = False, world.hubs["h1"]
    hub.post(message("pole-1", pm25=5, time=START_S), [])
    world.run(3)
    hub.core.follow(lists_of(TIMING, before, (FIRST, [roster("a", ["d0"])])))
    world.nodes.is_up = True
    world.run(4)
    assert world.means() == {("pole-1", 0): 5}


def account_for_all(seed):
    """Each message has a value of its own, and a sensor's window to itself."""
    chance, devices = random.Random(seed), [f"d{n}" for n in range(4)]
    newcomers = [f"new{n}" for n in range(2)]
    before = 0, [roster("a", devices, ["pm25", "temperature"])]
    world = World(lists_of(TIMING, before))
    world.nodes.is_up, sent, hubs = False, set(), list(world.hubs.values())
    world.run(3)
    for _ in range(8):
        for device in devices + newcomers:
            kind, value = chance.choice(["pm25", "temperature", "noise"]), 33 + len(sent)
            fields = {kind: value} | ({"time": world.now_s} if chance.random() < 0.5 else {})
            world.publish(device, **fields, **({"metric": False} if kind == "temperature" else {}))
            sent.add((kind, value))
        hub, fault = chance.choice(hubs), chance.choice(["", "kill", "wipe", "commit", "tell"])
        world.run(chance.choice([0, 0.1, 1]))
        if fault in ("commit", "tell"):
            hub.step(dies_at=fault)
        elif fault:
            hub.kill(wipe=fault == "wipe" and not hub.core.lacks_cover(hub.now))
        if fault:
            hub.start()
        world.run(round(6 - (world.now_s - 1) % 2, 1))
    world.lists, world.nodes.is_up = (
        lists_of(TIMING, before, (FIRST, [roster("a", devices + newcomers)])),
        True,
    )
    world.inputs = inputs_of(fields=IN_F)
    for hub in hubs:
        hub.core.follow(world.lists)
    restart(world)
    world.run(10)
    counted = [(key[2], each[2]) for key, each in world.nodes.results.items()]
    counted = [(kind, round(1.8 * mean + 32 if kind == "temperature" else mean, 2)) for kind, mean in counted]
    assert sorted(counted) == sorted(sent) and {each[0] for each in world.nodes.results.values()} == {1}


@pytest.mark.parametrize("seed", range(4))
def test_every_message_that_waits_for_a_list_or_a_setting_counts_once_while_hubs_fail_in_turn(seed):
    account_for_all(seed)
