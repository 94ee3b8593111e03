"""On hubs, a reading counts once, and no wrong value is exact."""

import json

import mqtt5
import pytest

from tests.hub.world import START_S, STEP_S, World, inputs_of, lists_of, message, roster, world_of
from vicinal.core.sensors.traits import ReadingType, Traits
from vicinal.core.timing import Timing, time_text
from vicinal.gateway.inputs.frames import Frame
from vicinal.gateway.inputs.settings import Field
from vicinal.hub import frames, upkeep
from vicinal.hub.claims import Claims
from vicinal.hub.log import RowsLost

TIMING = Timing(2, 2)
FIRST = TIMING.window_at(START_S)
SAMPLE, MEAN_START, MEAN_END = ReadingType


def results(world, device="d0"):
    """By window from the first: the mean, and whether it is exact."""
    first = world.timing.window_at(START_S)
    return {
        w - first: e[2:] for (w, d, kind), e in world.nodes.results.items() if (d, kind) == (device, "pm25")
    }


def skip(world, seconds):
    """The hubs' processes run on meanwhile."""
    world.steps += round(seconds / STEP_S)
    for hub in world.hubs.values():
        hub.awake_s += seconds
    world.run(4)


def listed_as(reading_type, period_s=2):
    return [roster("a", ["d0"], ["pm25"], Traits(period_s, reading_type).packed())]


@pytest.mark.parametrize("by_post", [True, False])
def test_two_probes_in_one_message_with_no_time_are_a_conflict_and_no_average(by_post):
    world, answers = world_of(inputs=inputs_of(fields={name: Field(kind="pm25") for name in "ab"})), []
    for second in 11, 11, 15, 15, 15:
        if by_post:
            world.hubs["h1"].post(message("d0", a=11, b=second), answers)
        else:
            world.publish("d0", a=11, b=second)
        world.run(2)
    world.run(2)
    assert list(results(world).values()) == [(11, True)] * 2 + [(11, False)] * 3
    assert [each[0] for each in answers] == ([202] * 2 + [422] * 3 if by_post else [])


@pytest.mark.parametrize("by_post", [True, False])
@pytest.mark.parametrize(
    ("before", "after"),
    [(MEAN_START, MEAN_END), (SAMPLE, MEAN_END), (MEAN_END, MEAN_START), (MEAN_END, SAMPLE)],
)
def test_what_a_hub_that_missed_an_edit_has_placed_is_placed_again(before, after, by_post):
    world = World(lists_of(TIMING, (0, listed_as(before))))
    world.run(3)
    stale, sound = world.hubs.values()
    edited = lists_of(TIMING, (0, listed_as(before)), (FIRST + 3, listed_as(after)))
    sound.core.follow(edited)
    stale.uplink.is_cut = True
    world.run(11)
    if by_post:
        stale.post(message("d0", time=START_S + 12, pm25=7), [])
    else:
        world.publish("d0", time=START_S + 12, pm25=7)
    world.run(8)
    expected = {5 if after is MEAN_END else 6: (7, True)}
    assert results(world) == expected
    stale.core.follow(edited)
    stale.uplink.is_cut = False
    world.run(8)
    assert results(world) == expected and not stale.disk.owed_windows() and not world.losses()


@pytest.mark.parametrize("at_s", [0.05, 8])
@pytest.mark.parametrize("has_final", [True, False])
def test_a_running_mean_is_refused_by_the_hub_that_reads_it_late_too(at_s, has_final):
    world = World(lists_of(Timing(20, 20), (0, listed_as(MEAN_START, 20))))
    world.run(3)
    world.hubs["h2"].kill()
    world.run(at_s)
    world.publish("d0", time=START_S, pm25=20)
    world.run(18 - at_s)
    if has_final:
        world.publish("d0", time=START_S, pm25=80)
    world.run(3)
    world.hubs["h2"].start()
    world.run(8)
    assert results(world) == ({0: (80, True)} if has_final else {})


def test_a_stamp_in_the_future_is_refused_by_the_hub_that_reads_it_late_too():
    world = world_of()
    world.hubs["h2"].kill()
    world.run(1)
    world.publish("d0", time=world.now_s + 8, pm25=20)
    world.run(10)
    world.hubs["h2"].start()
    world.run(6)
    assert not results(world)


@pytest.mark.parametrize("fault", ["stall", "both away", "no ticks", "killed"])
def test_a_final_mean_counts_however_old_the_last_tick_before_it_is(fault):
    world = World(
        lists_of(Timing(20, 20), (0, listed_as(MEAN_START, 20))), hubs=1 if fault == "killed" else 2
    )
    world.run(3)
    world.passes_ticks = fault != "no ticks"
    world.run(12)
    for hub in world.hubs.values():
        hub.is_stalled = fault == "stall"
        if fault in ("both away", "killed"):
            hub.kill()
    world.run(6)
    world.publish("d0", time=START_S, pm25=80)
    for hub in world.hubs.values():
        hub.is_stalled = False
        if not hub.core:
            hub.start()
        if fault == "killed":
            assert any(world.run(STEP_S) or hub.disk.held(0) for _ in range(100))
            hub.kill()
            hub.start()
    world.run(10)
    assert results(world) == {0: (80, True)}


def test_a_tick_that_waited_in_a_stalled_link_and_is_sent_again_refuses_no_final_mean():
    world = World(lists_of(TIMING, (0, listed_as(MEAN_END))), hubs=1)
    world.run(4)
    (hub := world.hubs["h1"]).is_stalled = True
    world.run(1)
    waiting = [bytes(each) for link in world.broker.links for each in link._up]
    (tick,) = [packet for each in waiting if isinstance(packet := mqtt5.read(each)[0], mqtt5.PublishPacket)]
    world.run(7)
    world.publish("d0", time=START_S + 12, pm25=80)
    for _ in "the old connection", "the new one":
        world.broadcast(tick.topic, tick.payload)
    hub.is_stalled = False
    world.run(10)
    assert results(world) == {5: (80, True)}


def test_a_hub_with_no_proved_clock_asks_again_for_a_mean_that_may_be_running():
    world, answers = World(lists_of(Timing(20, 20), (0, listed_as(MEAN_START, 20))), hubs=1), []
    (hub := world.hubs["h1"]).is_proved = False
    for stamp_s in START_S - 20, START_S:
        hub.post(message("d0", time=stamp_s, pm25=20), answers)
        world.run(1)
    assert [each[0] for each in answers] == [202, 503]


@pytest.mark.parametrize("is_cut", [False, True])
@pytest.mark.parametrize(("gap_s", "counted"), [(290, 1), (600, 2), (1805, 4), (6 * 3600, 4)])
def test_a_key_that_keeps_coming_expires_a_quarter_of_an_hour_after_its_first_use(gap_s, counted, is_cut):
    world, answers = world_of(), []
    world.is_cut = is_cut
    for name in "h1", "h2", "h2", "h1":
        world.hubs[name].post(message("d0", pm25=5), answers, key=b"1")
        world.run(4)
        skip(world, gap_s - 8)
    assert [each[0] for each in answers] == [202] * 4 and len(results(world)) == counted


def test_a_twins_wrong_clock_makes_no_hub_forget_a_key():
    world, answers = world_of(), []
    first, second = world.hubs.values()
    for device in "d0", "d1":
        first.post(message(device, pm25=5), answers, key=b"1")
    world.run(2)
    for second.ahead_s in 3600, 7200, -7200:
        second.is_proved = False
        second.post(message("d1", pm25=5), answers, key=b"1")
        world.run(2)
    first.post(message("d0", pm25=5), answers, key=b"1")
    world.run(4)
    assert answers[-1][0] == 202 and len(results(world)) == len(results(world, "d1")) == 1


def uplink(time_s, counter=40):
    head = {
        "deviceInfo": {"devEui": "d0", "deviceName": "d0"},
        "devAddr": "01",
        "fCnt": counter,
        "data": "AQ==",
    }
    return json.dumps(head | {"time": time_text(int(time_s)), "object": {"pm25": 5}}).encode()


def test_a_frame_that_returns_within_the_hour_counts_once_after_both_hubs_have_restarted():
    world = world_of(inputs=inputs_of(format="chirpstack"))
    world.broadcast("air/d0", uplink(world.now_s))
    world.run(4)
    skip(world, 3000)
    for hub in world.hubs.values():
        hub.kill()
        hub.start()
        world.run(3)
    world.broadcast("air/d0", uplink(world.now_s))
    world.run(4)
    assert results(world) == {1: (5, True)}


def test_frames_are_remembered_for_an_hour_whatever_their_number_and_then_take_no_room(monkeypatch):
    monkeypatch.setattr(frames, "LOOSE_MAX", 1000)
    monkeypatch.setattr(frames, "RUN_MAX", 50_000)
    own, restarted = Claims(0.0), Claims(0.0)

    def date(claims, device, counter, time_s):
        return claims.frames.date(Frame((device,), counter, "data"), time_s, time_s, 2)[0]

    for turn in range(12):
        for device in range(14_000):
            date(own, device, 100 + turn, START_S + 300 * turn)
        for block in own.unsaved(START_S + 300 * turn, 300 * turn):
            restarted.adopt(block)
    for claims in own, restarted:
        for device, turn in (0, 0), (13_999, 0), (77, 5), (13_999, 11):
            assert date(claims, device, 100 + turn, START_S + 3590) == START_S + 300 * turn
        assert date(claims, 14_000, 100, START_S + 3590) == START_S + 3590
    own.unsaved(START_S + 7000, 7000)
    assert not own.frames._runs


def set_clocks(world, by_s):
    """All machines' clocks, as an operator does. The nodes drop what lies in the retracted windows."""
    world.steps += round(by_s / STEP_S)
    for hub in world.hubs.values():
        hub.clock = "", hub.clock[1] + by_s


def retract(world, windows, hubs):
    world.nodes.results = {key: each for key, each in world.nodes.results.items() if key[0] not in windows}
    for hub in hubs:
        hub.uplink.retractions.add((2, windows.start, windows.stop))


def post_for(world, seconds, value):
    for _ in range(seconds // 2):
        world.hubs["h1"].post(message("d0", pm25=value), [])
        world.run(2)


@pytest.mark.parametrize("twin", ["up", "down", "wiped"])
def test_a_retraction_withholds_what_another_clock_filed_on_every_hub(twin):
    world = world_of()
    first, second = world.hubs.values()
    if twin == "wiped":
        second.kill(wipe=True)
    post_for(world, 10, 100)
    world.run(2)
    if twin == "down":
        second.kill()
    set_clocks(world, 3600)
    world.run(1)
    retract(world, range(FIRST, FIRST + 20), [first] if twin != "up" else [first, second])
    world.run(3)
    if twin != "up":
        second.start()
        world.run(3)
        retract(world, range(FIRST, FIRST + 20), [second])
    for window, hub in enumerate((first, second), 1):
        hub.post(message("d0", time=START_S + 2 * window + 1.5, pm25=10), [])
    world.run(8)
    assert results(world) == {1: (10, True), 2: (10, True)} and first.uncounted == [100] * 5
    assert "a wrong clock had filed them" in world.losses()[0] and not first.disk.hidden


def test_a_hub_takes_no_retracted_reading_from_a_twin_that_has_yet_to_hear_of_that():
    world = world_of()
    first, second = world.hubs.values()
    second.kill()
    post_for(world, 6, 100)
    world.run(2)
    set_clocks(world, 3600)
    world.is_cut = first.uplink.is_cut = True
    second.start()
    retract(world, range(FIRST, FIRST + 20), [second])
    world.run(4)
    world.is_cut = False
    world.run(4)
    second.post(message("d0", time=START_S + 3.5, pm25=10), [])
    world.run(4)
    assert results(world) == {1: (10, True)}


def test_after_a_step_back_live_windows_have_nothing_of_the_former_clock_even_before_the_retraction():
    world = world_of()
    post_for(world, 20, 100)
    set_clocks(world, -14)
    world.run(STEP_S)
    retract(world, range(FIRST + 4, FIRST + 20), [])
    post_for(world, 6, 10)
    world.run(2)
    retract(world, range(FIRST + 4, FIRST + 20), world.hubs.values())
    world.run(16)
    assert results(world) == dict.fromkeys([1, 2, 3], (100, True)) | dict.fromkeys([4, 5, 6], (10, True))


@pytest.mark.parametrize("has_missed", [True, False])
def test_a_hub_refuses_late_readings_only_for_evicted_windows_that_it_has_missed(monkeypatch, has_missed):
    world, answers = world_of(), []
    first, second = world.hubs.values()
    second.post(message("d1", time=START_S + 2.2, pm25=10), [])
    world.run(0.5)
    if has_missed:
        second.kill()
    first.post(message("d0", time=START_S + 2.2, pm25=10), [])
    world.run(6)
    second.kill()
    monkeypatch.setattr(upkeep, "KEPT_S_MIN", 1)
    monkeypatch.setattr(first.disk, "space", lambda: (1000, 10))
    world.run(4)
    assert first.disk.oldest_settled() is None
    second.start()
    world.run(4)
    second.post(message("d0", time=START_S + 3, pm25=90), answers)
    world.run(4)
    assert (answers[0][0], results(world)) == (
        (422, {1: (10, True)}) if has_missed else (202, {1: (50, True)})
    )


@pytest.mark.parametrize("hubs", [3, 4])
def test_a_hub_gets_what_its_twin_copied_from_one_that_is_cut_off_from_it(hubs):
    world = world_of(hubs=hubs)
    first, *others, last = world.hubs.values()
    for at, hub in enumerate(world.hubs.values()):
        hub.cut_from = {name for place, name in enumerate(world.names) if abs(place - at) > 1}
    first.post(message("d0", time=START_S + 2.2, pm25=10), [])
    world.run(4)
    first.kill(wipe=True)
    world.run(2)
    serial = last.disk.head.serial
    last.post(message("d1", time=START_S + 2.2, pm25=10), [])
    world.run(4)
    assert last.disk.head.serial <= serial + 3  # No block circles.
    for hub in others:
        hub.kill(wipe=True)
    last.post(message("d0", time=START_S + 3, pm25=90), [])
    world.run(6)
    assert results(world) == {1: (50, True)}


@pytest.mark.parametrize("hubs", [1, 2])
def test_a_damaged_block_is_left_out_or_copied_again_and_the_rest_of_its_window_counts(hubs):
    world = world_of(hubs=hubs)
    hub = world.hubs["h1"]
    hub.post(message("d0", pm25=5, time=world.now_s), [])
    world.run(0.2)
    hub.disk._db.all("UPDATE blocks SET data = CAST(substr(data, 1, length(data) - 6) || 'broken' AS BLOB)")
    hub.post(message("d1", pm25=6, time=world.now_s), [])
    world.run(0.2)
    hub.kill()
    with pytest.raises(RowsLost):
        hub.disk.check_next()
    hub.disk._db.damage = None  # A log in memory cannot be opened again.
    hub.start()
    world.run(0.5)
    if hubs == 2:
        world.hubs["h2"].kill(wipe=True)
    world.run(4)
    assert world.means() == {("d1", 1): 6} | ({("d0", 1): 5} if hubs == 2 else {})


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_hub_that_copies_a_whole_log_passes_it_on_only_to_twins_that_lack_it(is_cut):
    world = world_of(hubs=3)
    first, second, third = world.hubs.values()
    third.kill(wipe=True)
    second.cut_from = {"h1"} if is_cut else set()
    post_for(world, 20, 10)
    world.run(10)
    serials = first.disk.head.serial, second.disk.head.serial
    third.start()
    world.run(6)
    assert all(len(hub.disk.windows_in(range(FIRST, FIRST + 20))) == 10 for hub in world.hubs.values())
    assert is_cut or (first.disk.head.serial, second.disk.head.serial) == serials


@pytest.mark.parametrize("is_saved", [True, False])
def test_when_the_log_fails_a_post_gets_503_only_if_sending_it_again_counts_it_once(is_saved):
    world, answers = world_of(), {name: [] for name in ("undated", "dated", "sealed")}
    hub, world.hubs["h2"].is_paused = world.hubs["h1"], True
    hub.post(message("d0", pm25=5), answers["undated"])
    hub.post(message("d1", pm25=5, time=world.now_s), answers["dated"])
    world.run(STEP_S)
    hub.post(message("d2", pm25=5), answers["sealed"])
    hub.core.seal(hub.now)
    hub.core.posting.answer_saved(is_saved)
    hub.core.posting.refuse_all("the disk fails")
    assert [[each[0] for each in own] for own in answers.values()] == [
        [202],
        [503],
        [202 if is_saved else 503],
    ]


def test_a_running_mean_that_has_waited_for_an_edit_is_refused_and_a_final_one_counts():
    timing, traits = Timing(2, 2), Traits(20, MEAN_START).packed()
    before, after = ([roster("a", names, ["pm25"], traits)] for names in (["d0"], ["d0", "d1", "d2"]))
    world = World(lists_of(timing, (0, before)))
    world.run(28)
    world.publish("d1", time=START_S + 20, pm25=20)
    world.run(12)
    world.publish("d2", time=START_S + 20, pm25=80)
    world.run(4)
    for hub in world.hubs.values():
        hub.core.follow(lists_of(timing, (0, before), (FIRST + 5, after)))
    world.run(6)
    assert (results(world, "d1"), results(world, "d2")) == ({}, {19: (80, True)})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no tick shows when the broker got it")
def test_a_running_mean_that_came_while_all_hubs_were_away_is_not_exact():
    world = World(lists_of(Timing(20, 20), (0, listed_as(MEAN_START, 20))), hubs=1)
    world.run(3)
    world.hubs["h1"].kill()
    world.publish("d0", time=START_S, pm25=20)
    world.run(20)
    world.hubs["h1"].start()
    world.run(10)
    assert results(world).get(0) != (20, True)
