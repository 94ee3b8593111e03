"""Six nodes on a virtual clock. n1 to n3 are the registrars, and n4 to n6 hold the cell of `south`."""

import asyncio
import dataclasses
import math
from collections import Counter
from types import SimpleNamespace

import msgspec
import pytest

from tests.admin.editing import decide
from tests.alerts.town import Cell, open_alerts, town
from tests.storage.contract import BASE, value_of
from tests.storage.using import use
from verification.simulation.loop import VirtualLoop
from vicinal.aio import Background, monotonic_s
from vicinal.alerts.notify.alertmanager import post_of
from vicinal.alerts.notify.receiver import Receiver
from vicinal.alerts.stoppages import OwnDark, Stoppage, read_stoppages, write_stoppages
from vicinal.core.errors import Unavailable
from vicinal.core.timing import Timing
from vicinal.node.alerting.stoppages import StoppageWatch
from vicinal.site import alerts_file
from vicinal.site.alerts_file import AlertSettings
from vicinal.site.paths import STOPPAGES
from vicinal.site.provisioning.create import create_site
from vicinal.storage.datadir import claim
from vicinal.storage.maintenance.backup import back_up
from vicinal.storage.maintenance.restore import restore

START_S = 1_800_000_000
SETTINGS = AlertSettings(
    webhooks=("http://hook.invalid/",),
    alertmanagers=("http://manager.invalid/",),
    outage_webhooks=("http://crews.invalid/",),
)


class Nodes:
    def __init__(self, path, runner, **options):
        hosts = [f"host{number}.invalid:8400" for number in range(6)]
        city = town(("north", "south")).city
        self.site = create_site(path / "site", city, hosts, sensors_max=len(city) // 2, **options)
        self.cell = self.site.newest.cells[1]
        assert self.cell.replicas == ("n4", "n5", "n6")
        self._path, self._runner, self._watches, self._tasks, self._newest = path, runner, {}, {}, {}
        self.behind_s, self.settings, self.dark, self.listed = {}, SETTINGS, OwnDark([], set()), []
        self.apart, self.refusing, self.hook, self.manager = set(), False, [], []
        self.start(*(node.name for node in self.site.settings.nodes))
        self.wait(30)

    def start(self, *names):
        for name in names:
            (self._path / name).mkdir(exist_ok=True)
            self._watches[name] = watch = StoppageWatch(
                self.site,
                name,
                self._path / name,
                lambda name=name: self.now_s() - self.behind_s.get(name, 0),
                *self._wiring(name),
                lambda: self.settings,
                Background(),
                self._own_dark,
            )
            self._tasks[name] = self._runner.get_loop().create_task(watch.run())

    async def _own_dark(self, cell, window, receiver):
        return self.dark if self._watches.keys() & set(self.cell.replicas) else OwnDark([], set())

    def _wiring(self, name):
        def newest():
            for cell in self.site.cells_of(name):
                if sum(self._reaches(name, peer) for peer in cell.replicas) >= 2:
                    self._newest[name] = {cell.id: int(self.now_s() // 10) - 1}
            return self._newest.get(name, {})

        async def call(peer, _, request, timeout_s):
            if not self._reaches(name, peer):
                raise Unavailable("no answer")
            answer = self._watches[peer].answer(request)
            await asyncio.sleep(0.01)
            return answer

        return newest, call

    def _reaches(self, name, peer):
        return peer in self._watches and (name in self.apart) == (peer in self.apart)

    def kill(self, *names):
        for name in names:
            del self._watches[name]
            self._tasks.pop(name).cancel()

    def now_s(self):
        return START_S + monotonic_s()

    def wait(self, seconds):
        self._runner.run(asyncio.sleep(seconds))
        assert not any(task.done() for task in self._tasks.values())

    def told(self):
        return [(each["event"], each["alert"]["rule"], each["alert"]["district"]) for each in self.hook]

    def read(self, name):
        return [(each.cell, bool(each.ended)) for each in self._runner.run(self._watches[name].known())]

    def stored(self):
        return {tuple(read_stoppages(self._path / name)) for name in self._watches}


@pytest.fixture
def nodes(tmp_path, monkeypatch, request):
    async def post(receiver, session, body, key=None):
        if made.refusing:
            return "it answered 500"
        (made.hook if receiver.kind == "webhook" else made.manager).append(msgspec.to_builtins(body))
        return None

    async def get(receiver, session):
        return msgspec.json.encode(made.listed)

    async def at_once(work, *arguments):
        work(*arguments)

    monkeypatch.setattr(Receiver, "post", post)
    monkeypatch.setattr(Receiver, "get", get)
    monkeypatch.setattr(asyncio, "to_thread", at_once)
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        yield (made := Nodes(tmp_path, runner, **getattr(request, "param", {})))


def steps(nodes, *events):
    return [(event, "dark", *nodes.cell.districts) for event in events]


def test_a_stopped_cells_districts_are_dark_once_for_each_stop(nodes):
    nodes.kill("n4", "n5")
    nodes.wait(55)
    assert nodes.hook == nodes.manager == []
    nodes.wait(30)  # It is due a minute after the next close, and may then take 15 s.
    assert nodes.told() == steps(nodes, "opened")
    nodes.wait(600)
    [firing] = nodes.manager[-1]
    assert (firing["labels"]["alertname"], firing["annotations"]["state"]) == ("dark", "open")
    nodes.start("n4")
    nodes.wait(10)
    assert nodes.told() == steps(nodes, "opened", "cleared")
    assert nodes.manager[-1][0]["annotations"]["state"] == "cleared"
    nodes.kill("n4")
    nodes.wait(120)
    assert nodes.told() == steps(nodes, "opened", "cleared", "opened")
    assert sorted(Counter(each["alert"]["id"] for each in nodes.hook).values()) == [1, 2]
    assert nodes.manager[-1][0]["annotations"]["state"] == "open"
    assert len(nodes.stored()) == 1


@pytest.mark.parametrize("apart", [{"n1"}, {"n1", "n4"}])
def test_a_minority_that_is_cut_off_raises_nothing_even_when_it_is_back(nodes, apart):
    nodes.apart = apart
    nodes.wait(300)
    nodes.apart = set()
    nodes.wait(120)
    assert (nodes.hook, nodes.manager, nodes.stored()) == ([], [], {()})


def test_it_is_told_once_and_ended_whichever_nodes_restart_or_lose_their_disks(nodes, tmp_path):
    nodes.kill("n4", "n5", "n6")
    nodes.wait(90)
    nodes.kill("n1", "n2", "n3")
    (tmp_path / "n1" / STOPPAGES).unlink()
    nodes.start("n1", "n2")
    nodes.wait(200)
    nodes.kill("n1")
    nodes.start("n3", "n4", "n5")
    nodes.wait(200)
    assert nodes.told() == steps(nodes, "opened", "cleared")


def test_a_cell_on_retired_nodes_is_not_taken_for_stopped_while_it_waits_to_move(nodes):
    decide(nodes.site, 100, retire_nodes=nodes.cell.replicas)
    nodes.wait(120)
    assert nodes.stored() == {()}


@pytest.mark.parametrize("nodes", [{"level": 1}], indirect=True)
def test_a_cell_whose_nodes_have_yet_to_be_upgraded_is_not_taken_for_stopped(nodes):
    nodes.kill(*nodes.cell.replicas)  # The release before publishes, but answers no survey.
    nodes.wait(120)
    assert nodes.stored() == {()} and not nodes.hook


def test_a_webhook_that_was_down_gets_both_steps_in_order(nodes):
    nodes.refusing = True
    nodes.kill("n4", "n5")
    nodes.wait(90)
    nodes.start("n4")
    nodes.wait(90)
    nodes.refusing = False
    nodes.wait(20)
    assert list(dict.fromkeys(nodes.told())) == steps(nodes, "opened", "cleared")
    assert len({each["key"] for each in nodes.hook}) == 2


def test_a_node_that_has_yet_to_survey_shows_what_its_peers_have_shown(nodes):
    nodes.kill("n4", "n5")
    nodes.wait(85)
    assert nodes.read("n1") == [(nodes.cell.id, False)]
    nodes.start("n4")
    assert nodes.read("n4") == [(nodes.cell.id, False)]
    nodes.wait(10)
    nodes.start("n5")
    assert nodes.read("n5") == nodes.read("n1") == [(nodes.cell.id, True)]


@pytest.mark.parametrize("after_s", [0, 120])
def test_a_node_whose_clock_is_behind_neither_prevents_nor_ends_a_stoppage(nodes, after_s):
    nodes.kill("n4", "n5", "n6")
    nodes.wait(after_s)
    nodes.behind_s["n6"] = 3600
    nodes.start("n6")
    nodes.wait(150)
    assert nodes.told() == steps(nodes, "opened")


def test_a_district_that_was_renamed_is_not_dark_under_its_old_name(nodes):
    city = nodes.site.newest.city
    names = [f"new-{name}" if name in nodes.cell.districts else name for name in city.district_ids]
    decide(nodes.site, 100, dataclasses.replace(city, district_ids=names))
    nodes.kill("n4", "n5")
    nodes.wait(90)
    assert nodes.told() == [("opened", "dark", f"new-{nodes.cell.districts[0]}")]


def test_nothing_is_left_firing_under_an_earlier_sender(nodes, tmp_path, monkeypatch):
    monkeypatch.setattr(alerts_file, "time", SimpleNamespace(time=lambda: START_S + 120))
    nodes.kill("n4", "n5")
    for sender in ("vicinal", "town"):
        (tmp_path / "alerts.toml").write_text(f'sender = "{sender}"')
        for node in nodes.site.settings.nodes:
            alerts_file.keep(tmp_path, tmp_path / node.name)
        nodes.settings = msgspec.structs.replace(SETTINGS, sender=sender)
        nodes.wait(90)
    nodes.start("n4")
    nodes.wait(20)
    last = {each["labels"]["sender"]: each["annotations"]["state"] for body in nodes.manager for each in body}
    assert last == {"vicinal": "replaced", "town": "cleared"}


@pytest.mark.parametrize(("window_s", "missed", "age_s"), [(60, 0, 58), (60, 1, 18), (900, 0, 80)])
def test_a_returning_cell_opens_no_second_dark_alert_at_the_time_of_its_stoppage(window_s, missed, age_s):
    """With long windows, the one that had just closed at the stoppage is still live at the return."""
    cell = Cell(layout=town(timing=Timing(window_s)))
    last = cell.run(3).window
    cell.miss(missed)
    [stopped] = Stoppage("cell", last, ("north",), raised=cell.window).alerts("site")
    cell.evaluator.age_s = age_s
    opened = open_alerts(cell.run(1, mean=math.nan, observed=0.0)).values()
    assert {each.id for each in opened if each.raised_at == stopped.raised_at} <= {stopped.id}
    assert list(open_alerts(cell.run(1, mean=math.nan, observed=0.0))) == [("dark", "north")]


def dark_already(nodes, accepted):
    """The cell has its own `dark` open. Returns that."""
    [district], cell = nodes.cell.districts, Cell(window=START_S // 10 - 20)
    alert = open_alerts(cell.run(10, mean=math.nan, observed=0.0, only=district))["dark", district]
    nodes.dark = OwnDark([alert], {district} if accepted else set())
    return alert


def test_a_webhook_that_holds_a_district_to_be_dark_is_told_nothing_of_its_cells_stop(nodes):
    dark_already(nodes, accepted=True)
    nodes.kill("n4", "n5")
    nodes.wait(120)
    assert nodes.read("n2") == [(nodes.cell.id, False)]
    nodes.kill("n1")
    nodes.dark = OwnDark([], set())
    nodes.start("n4")
    nodes.wait(120)
    assert nodes.read("n2") == [(nodes.cell.id, True)] and not nodes.hook


@pytest.mark.parametrize(
    ("accepted", "killed"),
    [(False, ("n4", "n5")), (True, ("n4", "n5", "n6")), (False, ("n4", "n5", "n6"))],
    ids=["never told", "no replica can say", "its twin: never told, and no replica can say"],
)
def test_a_stop_that_is_told_of_a_dark_district_ends_as_replaced_and_not_as_cleared(nodes, accepted, killed):
    own = dark_already(nodes, accepted)
    nodes.kill(*killed)
    nodes.wait(120)
    nodes.start(*killed)
    nodes.wait(30)
    assert nodes.told() == steps(nodes, "opened", "replaced")
    assert nodes.hook[-1]["alert"]["replaced_by"] == own.id


def test_a_stop_fires_at_alertmanager_only_while_the_cells_own_dark_does_not(nodes):
    labels = {"alertname": "dark", "district": nodes.cell.districts[0], "sender": SETTINGS.sender}
    nodes.listed = [post_of(labels, {}, START_S, START_S + 3600, "")]
    nodes.kill("n4", "n5", "n6")
    nodes.wait(120)
    assert {each["annotations"]["state"] for body in nodes.manager for each in body} == {"replaced"}
    nodes.listed = []
    nodes.wait(20)
    assert nodes.manager[-1][0]["annotations"]["state"] == "open"


def test_a_backup_keeps_the_alerts_of_stopped_cells(tmp_path):
    site, data = create_site(tmp_path / "site", town().city), tmp_path / "data"
    with claim(data, site.id, "n1"):
        use(data, lambda store: store.commit([value_of(BASE)]))
    write_stoppages(data, stoppages := [Stoppage("cell", 5, ("north",), raised=12, ended=20)])
    back_up(site, "n1", data, tmp_path / "backup")
    restore(site, "n1", tmp_path / "backup", tmp_path / "restored")
    assert read_stoppages(tmp_path / "restored") == stoppages
