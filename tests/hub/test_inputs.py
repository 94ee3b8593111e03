"""What a hub does with messages that it cannot count at once."""

import json
import math
import time

import pytest
from msgspec.structs import replace

from tests.hub.world import START_S, World, inputs_of, lists_of, message, roster
from vicinal.core.quantities.kinds import DEFAULT_KINDS, Kinds
from vicinal.core.reports.report import decode_report
from vicinal.core.sensors.hub_list import Group
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.settings import Field
from vicinal.hub.lists import KIND_MASK, Lists
from vicinal.hub.ticks import Tick

TIMING = Timing(2, 2)
FIRST = TIMING.window_at(START_S)
GROUP = roster("a", ["d0", "d1"])


def world_of(**options):
    world = World(lists_of(TIMING, (0, [GROUP])), **options)
    world.run(2.5)
    return world


def test_a_message_that_needs_a_unit_waits_on_disk_and_counts_once_that_is_set_on_each_hub_in_turn():
    world = world_of()
    world.publish("d0", temperature=50, metric=False)
    world.publish("d1", temperature=68, metric=False, time=START_S)
    world.run(4)
    assert not world.nodes.results and "2 messages wait" in world.hubs["h1"].core.holding.unread.needs()[0]
    for fields in {"tmp": Field("temperature", unit="°F")}, {"temperature": Field(unit="°F")}:
        world.inputs = inputs_of(fields=fields)
        for hub in world.hubs.values():
            hub.kill()
            hub.start()
            world.run(3)
    assert world.means("temperature") == {("d0", 1): 10, ("d1", 0): 20}
    assert {each[0] for each in world.nodes.results.values()} == {1}
    assert not any(hub.core.holding.unread.needs() or hub.disk.held(0) for hub in world.hubs.values())


def test_a_hub_that_hears_late_of_an_edit_counts_the_new_device_and_reports_the_moved_one_in_its_new_group():
    world = world_of(hubs=1)
    world.nodes.is_up, hub = False, world.hubs["h1"]
    for device in "d0", "d1", "new":
        world.publish(device, pm25=5)
    world.run(4)
    assert "not on the hubs' list: new" in world.losses()[0]
    edit = FIRST + 1, [roster("a", ["d0"]), roster("b", ["d1", "new"])]
    hub.core.follow(lists_of(TIMING, (0, [GROUP]), edit))
    world.nodes.is_up = True
    world.run(4)
    assert world.means() == {(device, 1): 5 for device in ("d0", "d1", "new")} and not world.losses()


def test_a_returning_hub_with_an_old_list_withholds_nothing_that_its_twin_has_dated():
    old = lists_of(TIMING, (0, [GROUP]))
    world = World(lists_of(TIMING, (0, [GROUP]), (FIRST, [roster("b", ["new"])])))
    world.run(4.5)
    hub, new, world.lists = world.hubs["h1"], world.lists, old
    hub.kill(wipe=True)
    world.publish("new", pm25=5)
    world.run(1)
    hub.start()
    world.run(0.1)
    hub.core.follow(new)
    world.run(8)
    assert world.means() == {("new", 2): 5} and not hub.uncounted


def test_a_post_that_names_an_unknown_device_is_refused_whole_while_the_list_may_be_old():
    world, answers = world_of(hubs=1), []
    (hub,) = world.hubs.values()
    hub.core.posting.is_list_confirmed = False
    hub.post(b"[%b,%b]" % (message("d0", pm25=5), message("new", pm25=6)), answers)
    hub.post(message("d1", pm25=7), answers)
    world.run(4)
    assert [each[:2] for each in answers] == [(503, 0), (202, 1)] and world.means() == {("d1", 1): 7}


def test_a_post_with_a_newly_listed_kind_counts_or_is_refused_while_the_list_may_be_old():
    world, answers = World(lists_of(TIMING, (0, [roster("a", ["d0"], ["pm25"])])), hubs=1), []
    (hub,) = world.hubs.values()
    hub.core.posting.is_list_confirmed, world.nodes.is_up = False, False
    hub.post(message("d0", pm25=5, noise=50, time=START_S), answers)
    world.run(3)
    hub.core.follow(lists_of(TIMING, (0, [roster("a", ["d0"], ["pm25", "noise"])])))
    hub.core.posting.is_list_confirmed, world.nodes.is_up = True, True
    world.run(6)
    assert answers[0][0] == 503 or world.means("noise")


DUST = [f"d{n}" for n in range(6)]
BEFORE = 0, [roster("a", DUST, ["pm25"])]
AFTER = FIRST, [roster("a", DUST, ["pm25", "noise"]), roster("b", ["new"])]


def behind_an_edit(**options):
    world = World(lists_of(TIMING, BEFORE), **options)
    world.nodes.is_up = False
    world.run(2.5)
    return world


def hear_edit(world, lists=None):
    world.lists, world.nodes.is_up = lists or lists_of(TIMING, BEFORE, AFTER), True
    for hub in world.hubs.values():
        if hub.core:
            hub.core.follow(world.lists)
    world.run(8)
    assert {each[0] for each in world.nodes.results.values()} == {1}


@pytest.mark.parametrize("fault", ["none", "restart", "wipe", "both wiped in turn"])
@pytest.mark.parametrize("way", ["post", "post with a key", "mqtt"])
@pytest.mark.parametrize("is_dated", [True, False])
def test_the_values_of_a_newly_listed_kind_count_once_the_hubs_hear_of_the_edit(is_dated, way, fault):
    world, answers, dusty = behind_an_edit(), [], DUST[way == "mqtt" :]
    first, second = world.hubs.values()
    for n, device in enumerate(DUST):
        fields = (
            {"noise": 50 + n}
            | {"pm25": 5 if device in dusty else None}
            | ({"time": START_S + 2} if is_dated else {})
        )
        if way == "mqtt":
            world.publish(device, **fields)
        else:
            first.post(message(device, **fields), answers, b"k" if way.endswith("key") else b"")
    world.run(3)
    assert [each[0] for each in answers] == [202] * 6 * (way != "mqtt")
    assert first.tally.counts["parsed_messages"] < first.tally.counts["messages"] - 2
    if way.endswith("key"):
        second.post(
            message("d0", noise=50, pm25=5, **({"time": START_S + 2} if is_dated else {})), answers, b"k"
        )
        world.run(1)
    for hub in {"restart": [first, second], "wipe": [first], "none": []}.get(fault, [first, second]):
        if fault.startswith("both") and way == "mqtt" and hub is second:
            break  # Each hub holds its own copy from the broker.
        hub.kill(wipe=fault != "restart")
        hub.start()
        world.run(3)
    hear_edit(world)
    assert world.means("noise") == {(device, 1): 50 + n for n, device in enumerate(DUST)}
    assert world.means() == {(device, 1): 5 for device in dusty}
    assert not first.uncounted and not second.uncounted


NO_TICKS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only ticks show what a twin heard")


@pytest.mark.parametrize(
    ("device", "kind", "has_ticks"),
    [("d0", "noise", True), ("new", "pm25", True), pytest.param("new", "pm25", False, marks=NO_TICKS)],
)
def test_a_message_that_awaits_an_edit_outlives_both_disks_in_turn_or_a_hub_is_unsafe_to_stop(
    device, kind, has_ticks
):
    world = behind_an_edit()
    world.passes_ticks = has_ticks
    world.publish(device, time=START_S + 2, **{kind: 50})
    for hub in world.hubs.values():
        world.run(6)
        if not hub.core.lacks_cover(hub.now):
            hub.kill(wipe=True)
            hub.start()
    world.publish("d1", pm25=5)
    world.run(6)
    hear_edit(world)
    assert (device, 1) in world.means(kind)


def test_a_hub_that_alone_holds_such_a_message_is_safe_to_stop_once_its_list_is_confirmed():
    world = behind_an_edit()
    first, second = world.hubs.values()
    world.publish("new", time=START_S + 2, pm25=50)
    world.run(3)
    assert not first.core.lacks_cover(first.now)
    first.kill(wipe=True)
    first.start()
    world.run(6)
    assert "h1 may lack messages" in second.core.lacks_cover(second.now)
    second.core.holding.forget_unread(world.now_s)
    assert not second.core.lacks_cover(second.now)


def test_a_value_counts_whose_kind_the_site_lacked_until_the_edit():
    world, radon = behind_an_edit(), replace(DEFAULT_KINDS.named("pm25"), name="radon", code=30)
    world.publish("d0", pm25=5, radon=7)
    world.hubs["h1"].post(message("d1", pm25=5, radon=8), [])
    world.run(1)
    given = lists_of(TIMING, BEFORE, AFTER).given
    own = roster("a", ["d0", "d1"], ["pm25", "noise"])
    own = replace(own, kinds=(DEFAULT_KINDS.named("pm25").code, radon.code) * 2)
    term = replace(given.terms[1], kinds=Kinds((*DEFAULT_KINDS, radon)), groups=(Group(own, ("n1",)),))
    for hub in world.hubs.values():
        hub.core.follow(Lists(replace(given, terms=(given.terms[0], term)), TIMING))
        hub.is_proved = False  # The stand-in for the nodes knows only the default kinds.
    world.run(1)
    for hub in world.hubs.values():
        readings = hub.reporter.everything_in(FIRST + 1)[1]
        assert sorted(readings.value[readings.key & KIND_MASK == radon.code]) == [7, 8]


def test_what_a_post_was_told_is_refused_does_not_count_later_beside_the_copy_that_it_sends():
    world, answers = behind_an_edit(), []
    post = b"[%b,%b]" % (message("d0", pm25=5, noise=50), message("new", pm25=6))
    world.hubs["h1"].post(post, answers)
    world.run(1)
    hear_edit(world)
    assert (
        answers[0][0] == 422 and world.means() == {("d0", 1): 5} and world.means("noise") == {("d0", 1): 50}
    )


@pytest.mark.parametrize(("is_confirmed", "status"), [(True, 422), (False, 503)])
def test_a_post_with_only_an_unlisted_kind_is_refused_and_not_kept(is_confirmed, status):
    world, answers = behind_an_edit(), []
    world.hubs["h1"].core.posting.is_list_confirmed = is_confirmed
    world.hubs["h1"].post(message("d0", noise=50), answers)
    world.publish("d1", pm25=5)
    world.run(1)
    hear_edit(world)
    assert answers[0][0] == status and not world.means("noise")


def test_without_ticks_a_newly_listed_device_or_kind_counts_by_its_stamp():
    world = behind_an_edit()
    world.passes_ticks = False
    for hub in world.hubs.values():
        hub.break_link()
    world.publish("new", pm25=6, time=world.now_s)
    world.publish("d0", noise=50, time=world.now_s)
    world.run(25)
    hear_edit(world)
    assert world.means() == {("new", 1): 6} and world.means("noise") == {("d0", 1): 50}


def test_a_post_names_each_reading_that_does_not_count_and_the_rest_do():
    world, answers = world_of(), []
    for payload in (
        message("d0", pm25=5, temperature=900),
        message("d0", pm25=5, time=START_S + 60),
        message("d0", pm25=5, time=START_S - 40 * 86_400),
        message("pole-1", pm25=5),
        b"{",
    ):
        world.hubs["h1"].post(payload, answers)
    world.run(3)
    problems = " ".join(each[2][0] for each in answers)
    assert [each[0] for each in answers] == [422] * 5 and world.means() == {("d0", 1): 5}
    for cause in (
        "outside their kind's range",
        "in the future",
        "too long ago",
        "gateway of its own",
        "not JSON",
    ):
        assert cause in problems


def test_a_hub_whose_clock_is_not_proved_dates_nothing_by_it():
    world, answers = world_of(), []
    wrong = world.hubs["h1"]
    wrong.is_proved, wrong.ahead_s = False, 3600
    wrong.post(message("d0", pm25=5), answers)
    wrong.post(message("d0", pm25=6, time=START_S), answers)
    world.publish("d1", pm25=7)
    world.run(5)
    assert [each[0] for each in answers] == [503, 202] and world.means() == {("d0", 0): 6, ("d1", 1): 7}


def test_a_forged_tick_dates_nothing():
    world = world_of()
    stream = world.hubs["h1"].stream
    world.broadcast(stream.topic, Tick("h1/x", 0, 4 * (START_S + 8)).signed(b"another secret"))
    world.broadcast(stream.topic, b"\xff 1 2")
    world.publish("d0", pm25=5)
    world.run(4)
    assert world.means() == {("d0", 1): 5}


def test_without_ticks_dated_messages_count_on_time_and_the_others_are_withheld():
    world = world_of()
    world.passes_ticks = False
    for hub in world.hubs.values():
        hub.break_link()
    world.publish("d0", pm25=5)
    world.publish("d1", pm25=6, time=world.now_s)
    world.run(30)
    assert world.means() == {("d1", 1): 6} and world.nodes.first_s[FIRST + 1] < START_S + 6
    assert [hub.uncounted for hub in world.hubs.values()] == [[5], [5]]


def test_what_a_bridge_may_have_queued_is_withheld():
    world = world_of()
    world.broadcast("$SYS/broker/connection/other/state", b"1")
    world.publish("d0", pm25=5)
    world.run(3)
    world.publish("d0", pm25=6)
    world.run(3)
    assert world.means() == {("d0", 2): 6} and world.hubs["h1"].uncounted == [5]


def test_a_lorawan_frame_that_returns_to_another_hub_under_a_new_time_counts_once():
    world = world_of(inputs=inputs_of(format="chirpstack"))
    for hub in world.hubs.values():
        stamp = time.strftime("%FT%TZ", time.gmtime(world.now_s))
        frame = {"deviceInfo": {"devEui": "d0"}, "time": stamp, "fPort": 1, "fCnt": 9, "data": "AQ=="}
        hub.post(json.dumps(frame | {"object": {"pm25": 5}}).encode(), [])
        world.run(6)
    assert world.means() == {("d0", 1): 5}


def test_a_group_sends_empty_reports_only_while_its_devices_are_not_overdue():
    slow = roster("slow", ["s"])
    world = World(lists_of(TIMING, (0, [GROUP, slow])), hubs=1)
    for turn in range(24):
        for device in ["d0"] * (turn < 9) + ["s"] * (turn in (0, 4, 8)):
            world.publish(device, pm25=5, time=world.now_s + 1)
        world.run(2)
    reports = list(map(decode_report, world.nodes.bodies))
    assert {
        group: [each.window - FIRST for each in reports if each.gateway == group] for group in ("a", "slow")
    } == {
        "a": list(range(-1, 10)),
        "slow": list(range(-1, 19)),
    }


def test_a_sample_counts_from_a_device_that_also_gives_means():
    own = roster("a", ["d0"], ["temperature", "pm25"])
    mean = Traits(2, ReadingType.MEAN_END).packed()
    traits = tuple(mean if DEFAULT_KINDS[code].name == "pm25" else 0 for code in own.kinds)
    world = World(lists_of(TIMING, (0, [replace(own, traits=traits)])))
    world.run(2.5)
    world.publish("d0", pm25=10, temperature=20, time=START_S + 2)
    world.run(4)
    assert (world.means(), world.means("temperature")) == ({("d0", 0): 10}, {("d0", 1): 20})


@pytest.mark.parametrize("way", ["mqtt", "post"])
def test_past_its_deadline_a_hub_parses_one_message_at_a_time_and_each_still_counts_once(way):
    world, answers = world_of(hubs=1), []
    hub = world.hubs["h1"]
    hub.core.deadline.until_s = -math.inf
    for n in range(12):
        slow = {"history": [{"timestamp": START_S - 2 * n - 40, "pm25": n}]} if n % 3 else {}
        payload = message("d0", pm25=n, time=START_S - 2 * n + 2, **slow)
        if way == "mqtt":
            world.broadcast("air/d0", payload)
        else:
            hub.post(payload, answers)
    world.run(0.05)
    assert hub.tally.counts["messages"] < 4
    world.run(8)
    assert hub.tally.counts["messages"] == 12 and [each[0] for each in answers] == [202] * 12 * (
        way == "post"
    )
    assert all(world.means()["d0", 1 - n] == n for n in range(12))


def test_late_readings_from_before_a_device_came_to_the_hubs_are_named():
    world = World(lists_of(TIMING, (0, [GROUP]), (FIRST, [roster("b", ["moved"])])), hubs=1)
    world.run(2.5)
    world.publish("moved", pm25=5, time=START_S - 10)
    world.run(1)
    assert "when its device was not on the hubs' list: moved" in world.losses()[0]
