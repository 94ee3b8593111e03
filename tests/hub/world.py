"""Hubs' real cores, logs and reports, on a virtual clock, with a broker and nodes that a test controls."""

import csv
import json
import math
import shutil
import tempfile
from collections import deque
from pathlib import Path

import msgspec
import numpy as np

from tests.hub.simulated_broker import Broker, Queue, SteppedLoop
from vicinal.aio import Signal
from vicinal.core.quantities.kinds import DEFAULT_KINDS
from vicinal.core.reports.post_keys import PostKeys
from vicinal.core.reports.report import decode_report, received_counts
from vicinal.core.reports.report_columns import Columns
from vicinal.core.reports.reportcheck import RosterFacts, find_faults, out_of_range
from vicinal.core.sensors.hub_list import Group, HubLists, HubTerm
from vicinal.core.sensors.roster import Roster
from vicinal.core.timing import Timing
from vicinal.gateway.inputs.settings import HttpSettings, Inputs, MqttSettings
from vicinal.gateway.notices import Notices, Tally
from vicinal.hub.broker import Session
from vicinal.hub.claims import tag_of
from vicinal.hub.core import HubCore, Identity
from vicinal.hub.filing import Now
from vicinal.hub.lists import Lists
from vicinal.hub.log import Log
from vicinal.hub.posting import Post
from vicinal.hub.readings import Readings
from vicinal.hub.reporting import Reporter
from vicinal.hub.summary import reports_of
from vicinal.hub.twins import FORMAT, Feed, Frame, Hello
from vicinal.hub.upkeep import Upkeep
from vicinal.hub.uplink import Delivered

START_S = 1_800_000_000
STEP_S = 0.05
MQTT, HTTP = "[mqtt]", "[http]"
KINDS = "temperature", "pm25", "noise"
DEVICES = [f"d{n}" for n in range(12)]
RUNNING = []
"""The worlds that have yet to be closed."""


def roster(group, devices, kinds=KINDS, traits=0):
    rows = [(device, DEFAULT_KINDS.named(kind).code) for device in sorted(devices) for kind in kinds]
    ids, codes = zip(*sorted(rows), strict=True)
    return Roster(
        group, ids, codes, (0.0,) * len(ids), (0.0,) * len(ids), (traits,) * len(ids) if traits else ()
    )


def lists_of(timing, *terms):
    """Each term is its first window and its rosters, and any groups that it ends."""
    given = [
        HubTerm(first, DEFAULT_KINDS, 35, tuple(Group(each, ("n1",)) for each in rosters), tuple(gone))
        for first, rosters, *gone in terms
    ]
    return Lists(HubLists(len(terms), tuple(given), (), frozenset({"pole-1"})), timing)


def inputs_of(**settings):
    settings = {"format": "json"} | settings
    mqtt = MqttSettings(url="mqtt://broker/air/#", **settings)
    return Inputs(mqtt=mqtt, http=HttpSettings(token="x" * 16, **settings))


class Nodes:
    """Checks every report as real nodes do, and takes each sensor from the report that has received most."""

    def __init__(self, timing):
        self.timing, self.is_up, self.bodies = timing, True, []
        self.results, self.first_s, self.keys = {}, {}, PostKeys()

    def take(self, body, own, now_s):
        report = decode_report(body)
        assert not find_faults([report], [RosterFacts.of(own, "site")], self.timing, DEFAULT_KINDS)
        assert not out_of_range(
            Columns([report], self.timing.readings), [bytes(own.kinds)], self.timing, DEFAULT_KINDS
        )
        assert now_s >= self.timing.close_s(report.window)
        self.bodies.append(body)
        self.first_s.setdefault(report.window, now_s)
        counts, means = np.frombuffer(report.counts, "<u2"), np.frombuffer(report.means, "<f4")
        short = np.frombuffer(report.short, "<u2")
        for at, received in enumerate(received_counts([report]).tolist()):
            key = report.window, own.sensors[at], DEFAULT_KINDS[own.kinds[at]].name
            is_exact = counts[at] == self.timing.readings and at not in short
            if received > self.results.get(key, (0,))[0]:
                self.results[key] = received, int(counts[at]), float(means[at]), bool(is_exact)


class SimulatedUplink:
    def __init__(self, world):
        self.world, self.resends, self.retractions, self.confirmed = world, set(), set(), (0, -math.inf)
        self.is_cut = False

    async def deliver(self, job, is_live):
        if self.is_cut or not self.world.nodes.is_up:
            return Delivered(set(job.reports))
        for group, body in job.reports.items():
            self.world.nodes.take(body, job.index.groups[group].roster, self.world.now_s)
        return Delivered(stored_s=self.world.now_s)


class SimulatedHub:
    """The real core, session and upkeep. The rounds and the link between twins are the simulation's."""

    def __init__(self, world, name):
        self.world, self.name, self.disk, self.inputs = world, name, Log(None), None
        """With no `inputs` of its own, it has the world's."""
        self.core, self.is_paused, self.is_proved, self.ahead_s = None, False, True, 0.0
        self.session, self.is_stalled, self.packets_per_step = Queue(0), False, 10**9
        """The broker's queue for it, and the state of its link to the broker."""
        self.tally, self.notices, self.awake_s = Tally(), Notices(name), 0.0
        self.loop, self.uplink, self.folder = SteppedLoop(self), SimulatedUplink(world), world.folder / name
        self.folder.mkdir()
        self.clock = "", 0.0
        self.does_chores = True
        """A test that does the chores itself turns this off."""
        self.cut_from = set()
        """The twins that it does not hear."""
        self.start()

    @property
    def now(self):
        return Now(self.world.now_s + self.ahead_s, self.is_proved, self.awake_s, self.clock)

    @property
    def uncounted(self):
        """The values in its uncounted.csv."""
        path = self.folder / "uncounted.csv"
        return (
            [float(row[-1]) for row in csv.reader(path.read_text().splitlines()[1:])] if path.exists() else []
        )

    def start(self):
        self.disk.begin_run()
        twins = tuple(name for name in self.world.names if name != self.name)
        own, inputs = Identity("site", self.name, twins, "secret"), self.inputs or self.world.inputs
        self.core = HubCore(own, inputs, self.world.lists, self.disk, self.tally, self.notices, self.now)
        self.reporter = Reporter(self.disk, "site", self.world.timing, bool(twins))
        ((source, self.stream),) = self.core.streams.by_name.items()
        self.calls, self.witnessed, self._has_started = {}, None, False
        """By the twin that feeds it: the feed, and the frames on their way."""
        self.mqtt = Session(self.core, source, self.stream.input.settings, lambda: self.now, lambda: None)
        self._rounds = Signal()
        self.upkeep = Upkeep(self.core, self.disk, self.uplink, self.folder, lambda: self.now, self._rounds)
        self._do_chores, self.upkeep.do_chores = self.upkeep.do_chores, self._do_any_chores
        self._tasks = [self.loop.create_task(each.run()) for each in (self.mqtt, self.upkeep)]
        self._run_tasks()

    async def _do_any_chores(self):
        if self.does_chores:
            await self._do_chores()

    def _run_tasks(self):
        self.loop.run_ready()
        for task in self._tasks:
            assert not task.done(), task.result()

    def break_link(self):
        """Its connections to the broker end, and it soon makes others."""
        for link in [each for each in self.world.broker.links if each.hub is self]:
            link.abort()

    def kill(self, wipe=False):
        if self.core:
            self.core.posting.refuse_all("killed")
            self.break_link()
            for task in self._tasks:
                task.cancel()
            self.loop.run_ready()
        self.core, self.is_paused = None, False
        for other in self.world.hubs.values():
            other.calls.pop(self.name, None)
        if wipe:
            self.disk = Log(None)

    def resume(self):
        self.is_paused = False
        self.core.note_pause(self.now)

    def post(self, payload, answers, key=b""):
        tag = tag_of(HTTP, key, payload) if key else 0
        self.core.posting.waiting.append(
            Post(HTTP, payload, self.now.wall_s, lambda *a: answers.append(a), tag)
        )

    def step(self, dies_at=""):
        """One round. It may be killed before its `commit`, or before it can `tell` of that."""
        self.awake_s += STEP_S
        if self.core.deadline.until_s > -math.inf:  # No real clock may decide anything here.
            self.core.deadline.set(math.inf)
        for link in [each for each in self.world.broker.links if each.hub is self]:
            link.step()
        self._run_tasks()
        self._read()
        core, entry = self.core, self.core.seal(self.now)
        self.mqtt.seal()
        if dies_at == "commit":
            return self.kill()
        if entry:
            self.disk.commit(entry)
        if dies_at == "tell":
            return self.kill()
        state = core.committed(entry, self.disk.head, self.now)
        self.mqtt.committed()
        for other in self.world.hubs.values():
            if other.core and (call := other.calls.get(self.name)):
                call[1].append(msgspec.msgpack.encode(call[0].frame(entry.blocks_for(other.name), state)))
                if not call[0].is_complete:
                    call[1].append(msgspec.msgpack.encode(call[0].catching_up(call[0].read_page(), state)))
        return self._keep_up()

    def _read(self):
        world = self.world
        for name in self.core.twins:
            other = world.hubs[name]
            if world.is_cut or name in self.cut_from:
                self.calls.pop(name, None)
            elif name not in self.calls and other.core and not other.is_paused:
                hello = Hello(FORMAT, "site", self.core.twins[name].cursor)
                self.calls[name] = Feed(other.disk, hello, other.core.state, world.window), deque()
            while name in self.calls and self.calls[name][1]:
                frame = msgspec.msgpack.decode(self.calls[name][1].popleft(), type=Frame)
                self.core.hear_twin(name, frame, self.now)
        self.session.send(world.at_once)
        self._has_started |= self.core.is_ready(self.now)
        if not self._has_started:
            return
        self.mqtt.pump(self.now)
        while self.mqtt.has_unread and not self.core.deadline.is_past:
            self.mqtt.pump(self.now)

    def _ask_witnesses(self):
        """Their answer takes some rounds, in which twins may get in touch or lose it."""
        posting, nodes = self.core.posting, self.world.nodes
        if not self.witnessed and posting.unwitnessed:
            proposals = {each.tag: each.proposed_ms for each in posting.unwitnessed}
            answer = len(posting.unwitnessed), nodes.keys.first_of(proposals) if nodes.is_up else {}
            self.witnessed = self.awake_s + self.world.witness_s, answer
        if self.witnessed and self.witnessed[0] <= self.awake_s:
            posting.hear_witnesses(*self.witnessed[1])
            self.witnessed = None

    def _keep_up(self):
        self._ask_witnesses()
        self._rounds.fire()
        self.loop.call_soon(self.upkeep.start_tasks, self.now)
        self._run_tasks()


class World:
    def __init__(self, lists, hubs=2, inputs=None, queue_max=10**9):
        self.lists, self.timing, self.inputs = lists, lists.timing, inputs or inputs_of()
        self.names, self.queue_max, self.at_once = [f"h{n + 1}" for n in range(hubs)], queue_max, 10**9
        self.steps, self.is_cut, self.passes_ticks, self.witness_s = 0, False, True, STEP_S
        self.nodes, self.hubs, self.broker = Nodes(self.timing), {}, Broker(self)
        self.folder = Path(tempfile.mkdtemp())
        RUNNING.append(self)
        for name in self.names:
            self.hubs[name] = SimulatedHub(self, name)

    def close(self):
        for hub in self.hubs.values():
            hub.kill()
            hub.loop.close()
        shutil.rmtree(self.folder)

    @property
    def now_s(self):
        return START_S + self.steps * STEP_S + 0.001

    @property
    def window(self):
        return self.timing.window_at(self.now_s)

    def broadcast(self, topic, payload):
        for session in self.broker.sessions.values():
            session.add(topic, payload)

    def publish(self, device, **fields):
        self.broadcast(f"air/{device}", message(device, **fields))

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            self.steps += 1
            for hub in self.hubs.values():
                if hub.core and not hub.is_paused:
                    hub.step()

    def means(self, kind="pm25"):
        """By device and window from the first."""
        first = self.timing.window_at(START_S)
        return {(d, w - first): each[2] for (w, d, k), each in self.nodes.results.items() if k == kind}

    def losses(self):
        return [text for hub in self.hubs.values() for text in hub.tally.losses.current()]


def message(device, **fields):
    return json.dumps({"id": device} | fields).encode()


def report_of(own, timing, values):
    """`values` is (sensors, periods), NaN where missing."""
    index = lists_of(timing, (0, [own])).index_at(0)
    rows, periods = np.nonzero(values == values)
    stamps = 2000 * timing.period_s * periods + 1000
    readings = Readings(index.keys[rows], stamps.astype("<u4"), values[rows, periods].astype("<f4"))
    return reports_of(index, np.array([0]), 7, readings.distinct()[0], Readings.joined([]), timing, "site")[0]


def world_of(timing=Timing(2, 2), **options):  # noqa: B008
    world = World(lists_of(timing, (0, [roster("a", DEVICES[:5]), roster("b", DEVICES[5:])])), **options)
    world.run(2)
    for hub in world.hubs.values():
        assert hub.session.is_subscribed
    return world


def fail(world, senders, hub, fault, seconds):
    if fault == "pause":
        hub.is_paused = True
    elif fault == "cut":
        world.is_cut = True
    elif fault == "reconnect":
        hub.step()
        hub.break_link()
    elif fault in ("commit", "tell"):
        hub.step(dies_at=fault)
    else:
        hub.kill(wipe=fault != "kill")
    senders.run(seconds)
    if fault == "all":
        world.broker.forget(hub.session)
    world.is_cut = False
    if hub.is_paused:
        hub.resume()
    elif not hub.core:
        hub.start()
