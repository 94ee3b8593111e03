"""A reading is filed under the configuration of its own window, whenever the gateway learns of that."""

import asyncio
import contextlib
import json
import random
from functools import partial
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from tests.admin.editing import decide
from tests.gateway.storing import START, WINDOW, store_a_report
from tests.node.changing import city_of, rows_of
from tests.site.cities import grid_city
from vicinal.aio import Background
from vicinal.core.errors import Unavailable
from vicinal.core.quantities.kinds import Kind, Kinds
from vicinal.core.reports.report import FORMAT, Batch, Outcome, Receipt, decode_report, received_counts
from vicinal.core.timing import DAY_S
from vicinal.gateway import datagram
from vicinal.gateway.config import FORMAT as KEPT_FORMAT
from vicinal.gateway.config import Kept, read_kept
from vicinal.gateway.core import GatewayCore
from vicinal.gateway.inputs.frames import Frames
from vicinal.gateway.inputs.mapping import MappedParser
from vicinal.gateway.inputs.readings import Message, Sensors
from vicinal.gateway.inputs.receiver import Receiver
from vicinal.gateway.inputs.senml import SenmlParser
from vicinal.gateway.inputs.settings import PayloadSettings
from vicinal.gateway.inputs.strangers import Strangers
from vicinal.gateway.intake import Intake
from vicinal.gateway.notices import Notices
from vicinal.gateway.service import Gateway
from vicinal.gateway.spool.spool import Spool, read_spool
from vicinal.node.ingest.routing_table import ListRoutes, Routes
from vicinal.site import paths
from vicinal.site.auth.tokens import Role
from vicinal.site.gateway_file import GatewayFile
from vicinal.site.provisioning import enrolment
from vicinal.site.provisioning.bundle import bundle
from vicinal.site.provisioning.create import create_site
from vicinal.site.rosters import Rosters

CO2 = "\n[kinds.co2]\nunit = 'ppm'\nrange = [0, 10000]\n"


class Pole:
    """Gateway `g0` of a site whose changes the test makes. It hears of them only at `ask`."""

    def __init__(self, path):
        self.rows = rows_of(grid_city())
        self.rows["s0"][0] = "g0"
        self.site, self.data = create_site(path / "site", city_of(self.rows)), path / "data"
        _ = self.site.founding
        self.given = GatewayFile.load(self.site.path, "g0")
        self.kept = Kept(KEPT_FORMAT, self.site.id)
        self.start(START)

    def start(self, now_s):
        notices, self.kept = Notices("g0"), read_kept(self.data) or self.kept
        self.core = GatewayCore(self.kept.over(self.given), Spool(self.data, notices), notices, now_s)
        self.core.spool.trust(self.core.clock.origin)

    def change(self, window, add=(), retire=(), kind=Kind.PM25):
        self.rows |= {name: ["g0", self.rows["s0"][1], kind, 50.0, 4.0] for name in add}
        self.rows = {name: row for name, row in self.rows.items() if name not in retire}
        decide(self.site, WINDOW + window, city_of(self.rows) if add or retire else None)

    def edit(self, old, new):
        file = self.site.path / paths.SETTINGS
        assert old in file.read_text()
        file.write_text(file.read_text().replace(old, new) if old else file.read_text() + new)

    def schedule(self, now_s, has):
        async def ask():
            async with Background() as background, asyncio.timeout(60):
                routes = self.routes = Routes(self.site, background, lambda: now_s)
                batch = Batch("g0", now_s, [], plan=self.core.plan, format=FORMAT, schedule=has)
                while not (schedule := routes.schedule(batch, now_s)) and routes._loading:
                    await asyncio.sleep(0.002)
                return schedule

        return asyncio.run(ask())

    def ask(self, now_s):
        core = self.core
        core.outbox.settle([], Receipt(now_s, [], schedule=self.schedule(now_s, core.outbox.schedule_number)))
        if schedule := core.outbox.schedule:
            self.kept, core.outbox.schedule = self.kept.scheduled(schedule, core.file), None
            self.kept.save(self.data)
            core.filing.follow(self.kept.over(self.given), now_s)

    def send(self, sensor, window, now_s, seconds=range(10), value=20.0):
        for second in seconds:
            self.core.hear(datagram.encode([sensor], START + 10 * window + second + 0.4, [value]), now_s)

    def counts(self, now_s):
        """The latest count of each sensor in each window, as the nodes would keep it."""
        self.core.filing.flush(now_s)
        found, rosters = {}, Rosters(self.site)
        for entry in read_spool(self.data):
            report = decode_report(entry.report)
            roster = rosters.search("g0", report.roster, report.window)
            counts = np.frombuffer(report.counts, "<u2").tolist()
            for name, *rank in zip(roster.sensors, received_counts([report]).tolist(), counts, strict=True):
                if rank > found.get(key := (name, report.window - WINDOW), [0, 0]):
                    found[key] = rank
        return {key: count for key, (_, count) in found.items()}


@pytest.fixture
def pole(tmp_path):
    return Pole(tmp_path)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("stamps_s", [(9.96, 10.02), (10.02, 9.96)], ids=["after", "before"])
def test_a_restamped_copy_counts_once_across_a_change_of_the_list(pole, stamps_s, restarts):
    pole.change(1, add=["a-new-first-row"])
    pole.ask(START + 1)
    pole.core.hear(datagram.encode(["s0"], START + stamps_s[0], [20.0]), START + 11)
    if restarts:
        pole.core.filing.flush(START + 21)
        pole.start(START + 22)
    pole.core.hear(datagram.encode(["s0"], START + stamps_s[1], [20.0]), START + 23)
    assert pole.counts(START + 30) == {("s0", stamps_s[0] // 10): 1}
    pole.core.hear(datagram.encode(["s0"], START + stamps_s[1], [21.0]), START + 31)
    assert pole.counts(START + 40) == {("s0", 0): 1, ("s0", 1): 1}


def test_a_sensor_that_the_gateway_heard_of_late_gets_its_backlog_in(pole):
    pole.change(1, add=["new"])
    pole.send("s0", 2, START + 30, range(5))
    pole.core.filing.flush(START + 31)
    pole.ask(START + 60)
    pole.send("new", 2, START + 61)
    pole.send("s0", 2, START + 61, range(5, 10))
    assert pole.counts(START + 70) == {("new", 2): 10, ("s0", 2): 10}


def test_a_second_change_does_not_postpone_the_first(pole):
    pole.change(1, add=["first"])
    pole.change(500, add=["second"])
    pole.ask(START)
    pole.send("first", 1, START + 20)
    assert pole.counts(START + 21) == {("first", 1): 10}


def test_late_readings_from_before_two_changes_count(pole):
    pole.change(1, add=["old"])
    pole.ask(START)
    pole.send("s0", 1, START + 20, range(5))
    pole.change(5, retire=["old"])
    pole.change(9, add=["new"])
    pole.ask(START + 100)
    pole.core.filing.flush(START + 100)
    pole.start(START + 110)
    pole.send("old", 1, START + 110)
    pole.send("s0", 1, START + 110, range(5, 10))
    assert pole.counts(START + 120) == {("old", 1): 10, ("s0", 1): 10}


def test_a_complete_window_under_an_outdated_list_still_takes_an_added_sensor(pole):
    for sensor in pole.given.roster.sensors:
        pole.send(sensor, 0, START + 10)
    pole.core.filing.flush(START + 10)
    pole.change(0, add=["new"])
    pole.ask(START + 60)
    pole.send("new", 0, START + 61)
    pole.send("s0", 0, START + 61, range(9))
    pole.send("s0", 0, START + 61, [9], value=30.0)
    counts, counters = pole.counts(START + 70), pole.core.counters
    assert (counts["new", 0], counts["s0", 0], counters["repeats"], counters["conflicts"]) == (10, 9, 9, 1)


def test_lateness_comes_from_the_configuration_in_force(pole):
    pole.edit("lateness_days = 35", "lateness_days = 60")
    pole.change(10)
    pole.ask(START)
    old = -40 * DAY_S // 10
    pole.send("s0", old, START)
    pole.send("s0", old + 1, START + 100)
    assert pole.counts(START + 110) == {("s0", old + 1): 10}


def test_a_range_applies_from_its_window(pole):
    pole.change(0, add=["hot"], kind=Kind.TEMPERATURE)
    pole.edit("temperature = [-60.0, 70.0]", "temperature = [-60, 15]")
    pole.change(2)
    pole.edit("temperature = [-60, 15]", "temperature = [-60, 90]")
    pole.change(3)
    pole.ask(START)
    for window in range(4):
        pole.send("hot", window, START + 40, value=75.0 if window % 3 == 0 else 20.0)
    assert pole.counts(START + 50) == {("hot", 1): 10, ("hot", 3): 10}


def test_an_upgraded_gateway_learns_the_range_of_a_plan_that_it_knows(pole):
    pole.edit("temperature = [-60.0, 70.0]", "temperature = [-60, 120]")
    pole.change(0)
    pole.given = msgspec.structs.replace(pole.given, plan=2)
    pole.start(START)
    pole.ask(START)
    assert pole.core.file.term_at(WINDOW).kinds.of(Kind.TEMPERATURE) == (-60, 120)


@pytest.mark.parametrize("applied_before", [False, True])
def test_an_edit_that_is_not_applied_changes_no_range(pole, applied_before):
    if applied_before:
        pole.change(0, add=["new"])
        enrolment.update_gateways(pole.site)
    else:
        pole.ask(START)
    pole.edit("temperature = [-60.0, 70.0]", "temperature = [-60, 120]")
    file = pole.kept.over(GatewayFile.load(pole.site.path, "g0"))
    assert file.term_at(WINDOW).kinds.of(Kind.TEMPERATURE) == (-60, 70)


def test_a_schedule_is_sent_once_and_leaves_out_what_is_past_lateness(pole):
    for window in (1, 2, 3):
        pole.change(window, add=[f"new{window}"])
    schedule = pole.schedule(START + 35 * DAY_S + 25, has=1)
    assert [term.first_window - WINDOW for term in schedule.terms] == [2, 3]
    assert pole.schedule(START, has=schedule.number) is pole.schedule(START, has=None) is None


def test_nodes_take_no_report_of_a_window_whose_terms_its_gateway_lacks(pole):
    pole.change(5, add=["new"])
    number = pole.schedule(START, 0).number
    cases = [(FORMAT, 1, 5), (FORMAT, 1, 4), (FORMAT, number, 5), (5, 1, 5), (FORMAT, None, 5)]
    batches = [(Batch("g0", START, [], format=format_, schedule=has), at) for format_, has, at in cases]
    assert [pole.routes.is_stale(batch, WINDOW + at) for batch, at in batches] == [True] + [False] * 4


@pytest.mark.parametrize(("now_s", "held"), [(49, [False, False]), (50, [True, False])])
def test_once_an_unheard_edit_applies_nodes_take_no_report_of_the_hour_before_it(pole, now_s, held):
    pole.change(5, add=["new"])
    pole.schedule(START + now_s, 0)
    batch = Batch("g0", START, [], format=FORMAT, schedule=1)
    assert [pole.routes.is_stale(batch, WINDOW + 4 - ago) for ago in (360, 361)] == held


def test_a_gateway_that_gets_no_schedule_does_not_wait_for_one(pole):
    pole.change(5, add=["new"])
    pole.schedule(START, 0)
    assert not pole.routes.is_stale(Batch("long-retired", START, [], format=FORMAT, schedule=1), WINDOW + 5)


def test_refused_reports_are_offered_again_after_a_change(pole):
    core = pole.core
    pole.send("s0", 0, START + 10)
    core.filing.flush(START + 10)
    core.outbox.settle(core.outbox.due(9, START + 20, set()), Receipt(START + 20, [Outcome.REFUSED], plan=1))
    core.outbox.settle([], Receipt(START + 21, [], plan=1))
    assert not core.outbox.due(9, START + 21, set())
    core.outbox.settle([], Receipt(START + 22, [], plan=2))
    assert len(core.outbox.due(9, START + 22, set())) == 1


@pytest.mark.parametrize("written_by", ["this release", "0.2.0"])
def test_a_gateway_runs_after_its_last_sensor_of_a_kind_is_retired(pole, tmp_path, written_by):
    pole.edit("", CO2)
    pole.change(1, add=["gas"], kind=8)
    enrolment.update_gateways(pole.site)
    pole.change(5, retire=["gas"])
    enrolment.update_gateways(pole.site)
    bundle(pole.site, Role.GATEWAY, "g0", tmp_path / "bundle")
    pole.given = GatewayFile.load(tmp_path / "bundle", "g0")
    if written_by == "0.2.0":
        pole.given = msgspec.structs.replace(pole.given, kinds=None)
    pole.start(START + 60)
    pole.send("s0", 6, START + 70)
    pole.send("gas", 2, START + 70)
    assert pole.counts(START + 80) == {("s0", 6): 10} | ({} if written_by == "0.2.0" else {("gas", 2): 10})


def test_fields_may_name_a_kind_that_only_other_gateways_have(pole, tmp_path):
    pole.edit("", CO2)
    pole.change(1, add=["gas"], kind=8)
    enrolment.update_gateways(pole.site)
    bundle(pole.site, Role.GATEWAY, "g1", tmp_path / "bundle")
    file = GatewayFile.load(tmp_path / "bundle", "g1")
    MappedParser(PayloadSettings(format="json", fields={"carbon": "co2"}), file.kind_table, Frames(pole.data))
    assert file.format == 1


@pytest.mark.parametrize("source", ["mqtt", "udp"])
@pytest.mark.parametrize("meanwhile", ["nothing", "a crash", "a new clock", "an answer"])
def test_an_added_sensors_messages_wait_until_the_nodes_have_been_heard(pole, monkeypatch, source, meanwhile):
    """Once they have been heard and have told of no such sensor, its messages are let go."""
    monkeypatch.setattr("vicinal.gateway.inputs.strangers.SETTLED_S", 0.0)

    def take_held(now_s):
        for _ in range(2):
            while (receiver if source == "mqtt" else receiver.intake).take_held(now_s):
                pass

    receiver = Receiver(Intake(pole.core, lambda: None), PayloadSettings())
    if source == "mqtt":
        pack = [{"n": name, "t": START + 20.4 + k, "v": 20} for name in ("s0", "new") for k in range(10)]
        message = Message(json.dumps(pack).encode(), START + 40)
        receiver.take(parsed := receiver.parse(message), START + 40, kept=False)
        receiver.hold(message, parsed)
        asyncio.run(receiver.strangers.save())
    else:
        receiver.intake.hear(datagram.encode(["s0", "new"], START + 20.4, np.full((2, 10), 20.0)), START + 40)
        asyncio.run(receiver.intake.save())
    pole.core.filing.flush(START + 41)
    if meanwhile == "a crash":
        pole.start(START + 50)
        receiver = Receiver(Intake(pole.core, lambda: None), PayloadSettings())
    elif meanwhile == "a new clock":
        pole.core.clock_check._follow_slip(START + 50, None)
        pole.core.spool.trust(pole.core.clock.origin)
    if meanwhile == "an answer":
        store_a_report(pole.core)
    take_held(START + 99)
    pole.change(1, add=["new"])
    pole.ask(START + 100)
    take_held(START + 100)
    assert pole.counts(START + 110) == {("s0", 2): 10} | (
        {} if meanwhile == "an answer" else {("new", 2): 10}
    )
    assert meanwhile == "a crash" or not pole.core.counters["repeats"]
    store_a_report(pole.core)
    take_held(START + 110)
    assert not list(pole.data.glob("strangers*"))


def test_a_strangers_message_that_the_disk_refused_is_saved_once_there_is_room(pole):
    strangers, blocked = Strangers(pole.core, "mqtt"), pole.data / "strangers-mqtt"
    strangers.hold(Message(b"[]", START), "known")
    blocked.mkdir()
    assert not asyncio.run(strangers.save())
    blocked.rmdir()
    assert asyncio.run(strangers.save())
    assert Strangers(pole.core, "mqtt").take("known")[0].payload == b"[]"


def test_a_gateway_that_hears_the_nodes_writes_no_strangers_message(pole):
    intake = Intake(pole.core, lambda: None)
    store_a_report(pole.core)
    intake.hear(datagram.encode(["new"], START, [20.0]), START)
    asyncio.run(intake.save())
    assert not list(pole.data.glob("strangers*"))


def test_a_bundle_that_is_renewed_within_a_window_does_not_split_it(pole):
    pole.change(0, add=["new"])
    enrolment.update_gateways(pole.site)
    pole.send("s0", 2, START + 25, range(5))
    pole.core.filing.follow(GatewayFile.load(pole.site.path, "g0"), START + 25)
    pole.send("s0", 2, START + 30, range(5, 10))
    assert pole.counts(START + 31) == {("s0", 2): 10}


def test_a_retired_gateway_learns_of_the_nodes_that_replace_its_own(pole, monkeypatch):
    monkeypatch.setattr(enrolment, "time", SimpleNamespace(time=lambda: START + 20))
    rows = {name: row for name, row in pole.rows.items() if row[0] != "g0"}
    change = {
        "add_nodes": tuple(f"127.0.0.1:{port}" for port in (9, 19, 29)),
        "retire_nodes": ("n1", "n2", "n3"),
        "recut": True,
    }
    decide(pole.site, WINDOW + 1, city_of(rows), **change)
    enrolment.update_gateways(pole.site)
    pole.ask(START + 20)
    assignment = pole.routes.assignment(Batch("g0", START + 20, [], plan=1, format=FORMAT))
    assert {name for name, _, _ in assignment.links} == {"n4", "n5", "n6"}
    assert {link.name for link in GatewayFile.load(pole.site.path, "g0").links} == {"n4", "n5", "n6"}


@pytest.mark.parametrize("upset", ["restart", "new sensor", "new kind"])
def test_slow_sensors_stay_in_touch(pole, upset):
    """It is heard every 11 windows, and so is overdue 27 windows after the last time."""
    reported = set()
    for window in range(80):
        if window in (0, 11, 22):
            pole.send("s0", window, START + 10 * window + 1, [0])
        if window == 25 and upset == "restart":
            pole.start(START + 250)
        elif window == 25:
            pole.edit("", CO2)
            pole.change(26, add=["new"] * (upset == "new sensor"))
            pole.ask(START + 250)
        reported |= {entry.window - WINDOW for entry in pole.core.step(START + 10 * window + 10.5)[0]}
    assert reported == set(range(22 + 27 + 1))


@pytest.mark.parametrize("senml", [False, True])
def test_a_name_means_what_it_did_in_the_window_of_its_reading(pole, senml):
    pole.change(1, add=["box"], kind=Kind.TEMPERATURE)
    pole.change(3, add=["box"], kind=Kind.PM25)
    pole.change(5, retire=["box"])
    pole.ask(START + 100)
    file, found = pole.core.file, []
    parse = (
        SenmlParser(PayloadSettings(), Kinds())
        if senml
        else MappedParser(PayloadSettings(format="json"), file.kind_table, Frames(pole.data))
    )
    for time_s in (START + 10, START + 30, START + 50):
        mapped = {"id": "box", "time": time_s, "temperature": 7, "pm25": 7}
        payload = json.dumps([{"n": "box", "t": time_s, "v": 7}] if senml else mapped).encode()
        parsed = parse(Message(payload, START + 100), Sensors(file))
        found.append(([each.kind for each in parsed.readings], parsed.unknown))
    early = [] if senml else ["box/pm25"]
    assert found == [(["temperature"], early), (["pm25"], []), ([], ["box"])]


@pytest.mark.parametrize("seed", range(8))
def test_every_reading_of_a_listed_sensor_counts_once_through_changes_and_restarts(pole, seed):
    """Sensors hand each window over in two halves, at any later time, and again if they were unknown."""
    rng, listed, waiting, expected = random.Random(seed), {"s0"}, [], {}
    for window in range(14):
        now_s = START + 10 * window + 10
        if rng.random() < 0.5:
            name = rng.choice("abc")
            pole.change(window, **{"retire" if name in listed else "add": [name]})
            listed ^= {name}
        expected |= {(name, window): 10 for name in listed}
        waiting += [(name, window, half) for name in sorted(listed) for half in (range(5), range(5, 10))]
        rng.shuffle(waiting)
        for name, at, half in [waiting.pop() for _ in range(len(waiting) // 2)]:
            pole.send(name, at, now_s, half)
            if name not in pole.core.file.term_at(WINDOW + at).roster.sensors:
                waiting.append((name, at, half))
        pole.core.step(now_s + 2)
        if rng.random() < 0.3:
            pole.ask(now_s + 3)
        if rng.random() < 0.3:
            pole.core.filing.flush(now_s + 4)
            pole.start(now_s + 5)
    pole.ask(START + 150)
    for name, at, half in waiting:
        pole.send(name, at, START + 150, half)
    assert pole.counts(START + 160) == expected


def test_a_message_with_a_kind_that_its_device_may_have_been_given_is_marked_to_be_held(pole):
    receiver = Receiver(Intake(pole.core, lambda: None), PayloadSettings(format="json"))
    sent = {"id": "s0", "time": START + 20.4, "battery": 3}
    own = pole.core.file.kind_table[pole.rows["s0"][2]].name
    plain, more = (
        Message(json.dumps(sent | {own: 20} | rest).encode(), START + 21) for rest in ({}, {"no2": 9})
    )
    assert [receiver.parse(each).unlisted_kinds for each in (plain, more)] == [[], ["s0/no2"]]


@pytest.mark.parametrize("scheduled", [0, 1])
def test_a_backlog_under_many_lists_leaves_live_reports_their_routes(pole, scheduled):
    for window in range(1, 7 + scheduled):
        pole.change(10 * window, add=[f"new{window}"])

    def report_of(window, gateway="g0"):
        roster = ListRoutes(pole.site.due(WINDOW + window)).get(gateway).facts.digest
        return SimpleNamespace(window=WINDOW + window, roster=roster, gateway=gateway, site="")

    async def story():
        async with Background() as background, asyncio.timeout(60):
            batch = Batch("g0", START + 650, [])
            routes = Routes(pole.site, background, lambda: batch.sent_s)
            for report in map(report_of, (64, 0, 10, 20, 30, 40, 50)):
                while True:
                    with contextlib.suppress(Unavailable):
                        routes.of(batch, report)
                        break
                    await asyncio.sleep(0.002)
            for report in map(report_of, (65, 75)):
                assert routes.of(batch, report).facts.digest == report.roster
            with pytest.raises(Unavailable):  # Not every list stays in memory.
                routes.of(Batch("g1", batch.sent_s, []), report_of(0, "g1"))

    asyncio.run(story())


def test_messages_with_a_batterys_voltage_crowd_out_no_added_sensor(pole, monkeypatch):
    monkeypatch.setattr("vicinal.gateway.inputs.strangers.BYTES_MAX", 2000)
    receiver = Receiver(Intake(pole.core, lambda: None), PayloadSettings(format="json"))
    own = pole.core.file.kind_table[pole.rows["s0"][2]].name
    for sent in [{"id": "new", "pm25": 9}, *[{"id": "s0", own: 20, "battery": 3}] * 50]:
        message = Message(json.dumps(sent | {"time": START + 20.4}).encode(), START + 21)
        receiver.hold(message, receiver.parse(message))
    pole.change(1, add=["new"])
    pole.ask(START + 100)
    while receiver.take_held(START + 100):
        pass
    assert pole.counts(START + 110) == {("new", 2): 1}


@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("heard_nodes", [False, True])
@pytest.mark.parametrize("second", [{"add": ["newer"]}, {"retire": ["new"]}])
def test_a_list_that_came_with_no_schedule_is_not_forgotten_at_the_next(pole, second, heard_nodes, restart):
    def start():
        reload = partial(GatewayFile.load, pole.site.path, "g0")
        return Gateway(reload(), pole.data, reload=reload)

    if heard_nodes:
        pole.ask(START)
    gateway = start()
    for begun, window, change in ((0, 1, {"add": ["new"]}), (2, 5, second)):
        pole.send("s0", begun, START + 29, range(5))
        pole.core.filing.flush(START + 29)
        pole.change(window, **change)
        enrolment.update_gateways(pole.site)
        gateway = start() if restart else gateway
        asyncio.run(gateway._follow_changes(pole.core))
        pole.core.filing.follow(gateway._file, START + 29)
    for begun in (0, 2):
        pole.send("s0", begun, START + 50, range(5, 10))
    assert pole.counts(START + 60) == {("s0", 0): 10, ("s0", 2): 10}


def test_a_new_gateway_knows_which_of_its_sensors_have_no_past(pole):
    pole.rows |= {name: ["late", *pole.rows["s0"][1:]] for name in ("s0", "new")}
    pole.change(5, add=["spare"])
    enrolment.update_gateways(pole.site)
    sensors = Sensors(GatewayFile.load(pole.site.path, "late"))
    listed = [[bool(sensors.kinds_at(name, START + each)) for each in (49, 50)] for name in ("s0", "new")]
    assert listed == [[True, True], [False, True]]


def test_on_a_shared_input_a_sensor_that_has_left_is_another_gateways(pole):
    pole.change(1, add=["kept"], retire=["s0"])
    pole.ask(START + 30)
    receiver = Receiver(Intake(pole.core, lambda: None), PayloadSettings())
    pack = [{"n": name, "t": START + 30.4, "v": 20} for name in ("kept", "s0")]
    parsed = receiver.parse(Message(json.dumps(pack).encode(), START + 31), shared=True)
    assert not receiver.unlisted(parsed, shared=True)
    assert (pole.core.counters["not_ours"], pole.core.counters["unknown_sensor"]) == (1, 0)


@pytest.mark.parametrize("sensor", ["s0", "new"])
def test_what_counted_of_a_held_message_does_not_count_again_by_new_settings(pole, sensor):
    def receiver_by(time):
        kind = pole.core.file.kind_table[pole.core.file.roster.kinds[0]].name
        settings = PayloadSettings(format="json", time=time, fields={"x": kind, "rh": "humidity"})
        return Receiver(Intake(pole.core, lambda: None), settings)

    document = {"id": sensor, "sent": START + 31, "made": START + 21, "x": 40, "rh": 60}
    receiver, message = receiver_by("sent"), Message(json.dumps(document).encode(), START + 40)
    if (parsed := receiver.parse(message)).readings:
        receiver.take(parsed, START + 40, kept=False)
    receiver.hold(message, parsed)
    asyncio.run(receiver.save_held())
    pole.change(1, add=["new"], kind=pole.rows["s0"][2])
    pole.ask(START + 40)
    receiver.take_held(START + 40)
    pole.core.filing.flush(START + 41)
    pole.start(START + 50)
    assert receiver_by("made").take_held(START + 51)
    assert pole.counts(START + 70) == {(sensor, 3): 1}


def test_a_held_message_is_still_known_as_retained_after_a_restart(pole):
    (strangers := Strangers(pole.core, "mqtt")).hold(
        message := Message(b"[]", START, "t", True, True), "known"
    )
    asyncio.run(strangers.save())
    assert Strangers(pole.core, "mqtt").take("known").message == message


def test_a_held_message_gives_a_kind_that_only_the_new_settings_read(pole):
    def receiver_by(**fields):
        return Receiver(Intake(pole.core, lambda: None), PayloadSettings(format="json", fields=fields))

    document = [{"id": "new", "time": START + 31, "x": 40}, {"id": "wet", "time": START + 31, "rh": 60}]
    receiver, message = receiver_by(x="pm25"), Message(json.dumps(document).encode(), START + 40)
    receiver.hold(message, receiver.parse(message))
    asyncio.run(receiver.save_held())
    pole.change(1, add=["new"])
    pole.change(2, add=["wet"], kind=pole.core.file.kind_table.named("humidity").code)
    pole.start(START + 50)
    pole.ask(START + 50)
    assert receiver_by(x="pm25", rh="humidity").take_held(START + 51)
    assert pole.counts(START + 70) == {("new", 3): 1, ("wet", 3): 1}
