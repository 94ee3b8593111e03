"""A node's worker finds the alerts on its disk, however long ago they last moved."""

import asyncio
import time
from contextlib import asynccontextmanager, closing
from dataclasses import replace
from types import SimpleNamespace

import pytest
from msgspec.structs import replace as edit

from tests.admin.editing import decide
from tests.alerts.site import add_plan, make_site, replan
from tests.alerts.town import HEAT, Disk, open_alerts, summary_of, town
from tests.publisher.town import WINDOW, make_publisher, make_readings, reports
from tests.site.cities import grid_city
from vicinal.aio import Background
from vicinal.alerts.evaluator import Evaluator
from vicinal.alerts.state import LOADED, Verdict, decode
from vicinal.core.errors import Unavailable
from vicinal.core.settings.rules import DEFAULT_RULES, Rule
from vicinal.core.timing import Timing
from vicinal.node.alerting.disk import LocalHistory, LocalReads
from vicinal.node.alerting.notifier import Notifier
from vicinal.node.messages import worker as jobs
from vicinal.node.rpc.peers import Inheritance
from vicinal.node.workers import inheritance, predecessors
from vicinal.node.workers.inheritance import InheritingBuilder
from vicinal.node.workers.main import CellState
from vicinal.publisher.publisher import Publisher
from vicinal.replication.messages import AskSpans, Spans
from vicinal.replication.pack import packed
from vicinal.replication.store import SPAN, StoredReport, Value
from vicinal.results.codec import decode_summary, encode
from vicinal.site.provisioning.create import create_site
from vicinal.site.rosters import Rosters
from vicinal.storage.files import CellFiles
from vicinal.storage.store import SqliteStore


def alerts_in(summary):
    return open_alerts(decode(decode_summary(summary).alerts))


def test_a_worker_that_started_on_an_empty_disk_keeps_the_alerts_of_before_a_long_outage(tmp_path):
    site = create_site(tmp_path / "site", grid_city(4, 9))
    [cell] = site.plans[0].cells
    layout, data, values = site.layout(cell.id, None), tmp_path / "data", []
    publisher, smoke = make_publisher(layout), make_readings(layout)
    smoke[layout.city.kind == 1] += 400
    for window in range(WINDOW, WINDOW + 40):
        parts = publisher.build(window, None, reports(layout, smoke, window=window), [])
        publisher.absorb(window, *parts, [])
        values.append(Value(window, 1, b"", *parts))

    async def catch_up_and_build():
        store = await SqliteStore.open(data, cell.id)
        worker = CellState(site, cell.id, data, Rosters(site))
        worker.handle(jobs.Open())
        await store.commit(values)
        built = worker.handle(jobs.Build(WINDOW + 50 * SPAN, None, [], []))
        await store.close()
        return built.summary

    assert alerts_in(values[-1].summary)
    before, after = alerts_in(values[-1].summary), alerts_in(asyncio.run(catch_up_and_build()))
    assert {key: (a.id, a.opening) for key, a in after.items()} == {
        key: (a.id, a.opening) for key, a in before.items()
    }


@pytest.mark.parametrize("overloaded", [False, True])
def test_a_worker_completes_a_hold_with_the_reports_of_windows_that_have_no_block(tmp_path, overloaded):
    site = create_site(tmp_path / "site", grid_city(4, 9))
    [cell] = site.plans[0].cells
    layout, data = site.layout(cell.id, None), tmp_path / "data"
    publisher, smoke = make_publisher(layout), make_readings(layout)
    smoke[layout.city.kind == 1] += 400

    async def build_after_a_gap():
        store = await SqliteStore.open(data, cell.id)
        await store.commit([Value(WINDOW, 1, b"", *publisher.build(WINDOW, None, [], []))])
        worker = CellState(site, cell.id, data, Rosters(site))
        worker.handle(jobs.Open())
        job = jobs.Build(WINDOW + 40, None, reports(layout, smoke, window=WINDOW + 40), [], overloaded)
        assert not alerts_in(worker.handle(job).summary)
        for window in range(WINDOW + 30, WINDOW + 40):
            await store.add_reports(
                packed([StoredReport.of(window, b) for b in reports(layout, smoke, window=window)])
            )
        built = worker.handle(job)
        await store.close()
        return built.summary

    assert {rule for rule, _ in alerts_in(asyncio.run(build_after_a_gap()))} == {"smoke", "dense-smoke"}


@pytest.mark.parametrize(("age_s", "dark"), [(6, True), (58, False)])
def test_a_worker_opens_dark_only_if_its_cell_was_running_at_the_close(tmp_path, age_s, dark):
    site = create_site(tmp_path / "site", grid_city(4, 9), timing=Timing(60, 6))
    [cell] = site.plans[0].cells
    layout, data = site.layout(cell.id, None), tmp_path / "data"
    first = make_publisher(layout).build(WINDOW, None, reports(layout, make_readings(layout)), [])

    async def build_unheard():
        store = await SqliteStore.open(data, cell.id)
        await store.commit([Value(WINDOW, 1, b"", *first)])
        worker = CellState(site, cell.id, data, Rosters(site))
        worker.handle(jobs.Open())
        built = worker.handle(jobs.Build(WINDOW + 1, None, [], [], age_s=age_s))
        await store.close()
        return built.summary

    assert any(rule == "dark" for rule, _ in alerts_in(asyncio.run(build_unheard()))) == dark


def test_a_district_that_an_edit_adds_just_after_a_recut_holds_up_no_ending_and_has_one_id(tmp_path):
    site = create_site(tmp_path / "site", town().city)
    [old], first = site.plans[0].cells, WINDOW + 10
    decide(site, first, recut=True)
    [cell] = site.plans[-1].cells
    running = LocalHistory(site, cell.id, tmp_path)
    assert list(running.since.values()) == [0, 0]
    decide(site, first + 1, town(("north", "south", "new")).city)
    stages = [(old.id, None, range(WINDOW, first)), (cell.id, None, [first])]
    layout, ids = site.layout(cell.id, site.newest.name), set()
    for history in (running, LocalHistory(site, cell.id, tmp_path)):
        evaluator = Evaluator(layout, [edit(HEAT, duration_s=0)], history)
        for name, configuration, windows in stages:
            its = site.layout(name, configuration)
            for window in windows:
                evaluator.note(summary_of(its, window), its)
        state = decode(evaluator.decide(summary_of(layout, first + 1, mean=36)))
        assert state.is_checkpoint
        ids.add(open_alerts(state)["heat", "new"].id)
    assert len(ids) == 1


def test_a_recut_in_a_sites_first_half_minute_holds_up_no_ending(tmp_path):
    site, cells = make_site(tmp_path)
    [old] = cells.values()
    old.run(1)
    _, new = replan(site, cells, ("north", "south"), old)
    assert new.run(10).is_checkpoint


def test_a_node_fetches_the_past_alerts_of_a_cell_that_it_never_held(tmp_path):
    site = create_site(tmp_path / "site", town().city, [f"127.0.0.1:{port}" for port in (7001, 7003, 7005)])
    [cell] = site.plans[0].cells
    summary, _ = Publisher(site.layout(cell.id, None), DEFAULT_RULES).build(WINDOW, None, [], [])

    async def call(peer, of_cell, request, timeout_s):
        if (peer, of_cell, request.first) != (cell.replicas[-1], cell.id, WINDOW):
            raise Unavailable("it is switched off")
        return Inheritance([summary], None, WINDOW, True)

    notifier = Notifier(site, "newcomer", tmp_path / "data", time.time, dict, call, None, Background())
    with closing(LocalReads(tmp_path / "data", dict, notifier.fetch)) as reads:
        assert asyncio.run(reads.window(cell.id, WINDOW)).summary.alerts == decode_summary(summary).alerts


def test_a_worker_says_which_of_an_earlier_cells_windows_it_has_yet_to_review(tmp_path):
    site = create_site(tmp_path / "site", town().city)
    [old], site = site.plans[0].cells, add_plan(site, ("north", "south"), WINDOW + 1000)
    worker = CellState(site, site.plans[1].cells[0].id, tmp_path / "data", Rosters(site))
    summary, _ = Publisher(site.layout(old.id, None), DEFAULT_RULES).build(WINDOW, None, [], [])
    worker.handle(jobs.Inherit(old.id, [summary], None, context=True))
    assert worker.handle(jobs.Keep([WINDOW // SPAN])) == jobs.Owed([])
    worker.handle(jobs.Inherit(old.id, [summary], None))
    assert worker.handle(jobs.Keep([WINDOW // SPAN])) == jobs.Owed([(WINDOW, WINDOW)])


def test_a_disk_keeps_which_spans_were_reviewed(tmp_path):
    site = create_site(tmp_path / "site", town().city)
    [cell] = site.plans[0].cells
    CellFiles(tmp_path, cell.id).folder.mkdir(parents=True)
    assert LocalHistory(site, cell.id, tmp_path).reviewed() == {}
    LocalHistory(site, cell.id, tmp_path).keep_reviewed({("cell", 7): 1 << 62})
    assert LocalHistory(site, cell.id, tmp_path).reviewed() == {("cell", 7): 1 << 62}


@pytest.mark.parametrize("age", [8, 38])
def test_a_new_cells_worker_asks_again_for_a_window_that_its_predecessor_decides_late(tmp_path, age):
    """In a site's first half minute no block is whole, since it lacks the windows from before the site."""
    site = create_site(tmp_path / "site", town().city, timing=Timing(1, 1))
    [old], begins, late = site.plans[0].cells, WINDOW + age, WINDOW + age - 3
    site = add_plan(site, ("north", "south"), begins)
    [new] = site.plans[1].cells
    publisher, summaries = Publisher(site.layout(old.id, None), DEFAULT_RULES), {}
    for window in range(WINDOW, begins):
        summaries[window] = publisher.build(window, None, [], [])[0]
        if window != late:
            publisher.alerts.note(decode_summary(summaries[window]))
    decided, worker = set(summaries) - {late}, CellState(site, new.id, tmp_path / "data", Rosters(site))

    async def ask(node, cell, asked, timeout_s):
        if isinstance(asked, AskSpans):
            return Spans({})
        held = [summaries[window] for window in sorted(decided) if asked.first <= window < asked.end]
        return Inheritance(held, None, begins - 1, True)

    inherited = set()

    async def do(job, *_):
        inherited.update(job.summaries if isinstance(job, jobs.Inherit) else ())
        return worker.handle(job)

    async def whole():
        await asyncio.sleep(0.05)
        built = worker.handle(jobs.Build(begins, None, [], []))
        return not decode(decode_summary(built.summary).alerts).missed

    async def story():
        replica = SimpleNamespace(
            config=SimpleNamespace(cell=new.id, node="node", first_window=begins),
            state=SimpleNamespace(newest_window=-1),
            peers=SimpleNamespace(heard=dict),
        )
        link = SimpleNamespace(do=do, history_windows=SPAN, run=lambda _, beside: beside())
        running = asyncio.create_task(InheritingBuilder(link, site, ask, bool).run(replica))
        assert not await whole()
        decided.add(late)
        async with asyncio.timeout(60):
            while not (await whole() or age == 8) or summaries[late] not in inherited:
                assert not running.done()
        running.cancel()

    store = asyncio.run(SqliteStore.open(tmp_path / "data", new.id))
    asyncio.run(store.close())
    asyncio.run(story())


class Newcomer:
    """A node that takes a cell's districts over from others, and the worker that it starts."""

    def __init__(self, path, monkeypatch, site, cells):
        monkeypatch.setattr(inheritance, "LATE_POLL_S", 0)
        [(self.name, self.old)], self.path = cells.items(), path
        self.site, self.new = replan(site, cells, ("north", "south"))
        self.cell, self.polled = list(cells)[1], asyncio.Event()
        self.block = Publisher(self.old.layout, ()).first(WINDOW, [], [])
        self.state = SimpleNamespace(newest_window=-1)
        CellFiles(path, self.cell).folder.mkdir(parents=True)
        monkeypatch.setattr(LocalHistory, "summaries", with_blocks_of(self.new, LocalHistory.summaries))

    async def ask(self, node, cell, asked, timeout_s):
        if node not in self.site.cell(cell).replicas:
            raise Unavailable("it has handed the cell over")
        disk = Disk(self.old)
        if isinstance(asked, AskSpans):
            self.polled.set()
            return Spans({span: (0, digest) for span, digest in disk.digests().items()})
        held = [replace(self.block, summary=each) for each, _ in disk.summaries(asked.first, asked.end)]
        return Inheritance([encode(each)[0] for each in held], None, self.old.window, True)

    async def do(self, job, *_):
        if isinstance(job, jobs.Keep):
            self.history.keep(job.spans, job.elsewhere)
            alerts = self.new.evaluator
            return jobs.Owed(
                list(alerts.unreviewed), alerts.still_to_review(job.present, job.done), 0, alerts.awaited
            )
        for summary in [self.history.hand_over(self.name, data) for data in job.summaries]:
            if not job.context:
                self.new.evaluator.note(summary, self.old.layout)
        return None

    @asynccontextmanager
    async def running(self):
        new, self.history = self.new, LocalHistory(self.site, self.cell, self.path)
        new.evaluator = Evaluator(new.layout, new.rules, self.history)
        for summary in list(new.summaries.values()):
            new.evaluator.note(summary)
        config = SimpleNamespace(cell=self.cell, node="newcomer", first_window=self.old.window)
        replica = SimpleNamespace(config=config, state=self.state, peers=SimpleNamespace(heard=dict))
        link = SimpleNamespace(do=self.do, history_windows=SPAN, run=lambda _, beside: beside())
        async with Background() as background:
            background.spawn(InheritingBuilder(link, self.site, self.ask, bool).run(replica))
            yield

    async def publish(self, *runs):
        """Each run of windows comes after a whole poll."""
        for windows in runs:
            for _ in range(2):
                self.polled.clear()
                await asyncio.wait_for(self.polled.wait(), 60)
            self.state.newest_window = self.new.run(windows).window

    def corrected(self):
        return sorted((link.record.first, link.record.now.label) for link in self.new.records())


def doubtful_windows(path, *apart):
    """A site, its one cell, and windows that await late data. So many windows follow each."""
    site, cells = make_site(path, start=180_000_000)
    [old], late = cells.values(), []
    for windows in apart:
        old.run(4)
        late.append(old.run(1, mean=30, sd=9, observed=0.5).window)
        for step in [windows // 2] * 2 if windows > 30 else ():
            for mean in (20, 40, 20):  # A review must read this alert's record.
                old.run(4, mean=mean)
            old.window += step
        old.run(min(windows, 35))
    return site, cells, late


@pytest.mark.parametrize(
    ("before", "after"), [(3, 1), (100, 1), (800, 1), (800, 400), (8000, 1), (20_000, 1)]
)
def test_late_data_for_an_earlier_cell_on_other_nodes_is_corrected_once(tmp_path, monkeypatch, before, after):
    site, cells, [late] = doubtful_windows(tmp_path, before)
    node = Newcomer(tmp_path / "data", monkeypatch, site, cells)

    async def story():
        async with node.running():
            await node.publish(after)
            for _ in range(2):
                node.old.revise(late, mean=40)
                await node.publish(8)
                assert node.corrected() == [(late, "over")]

    asyncio.run(story())


@pytest.mark.parametrize("seen", [False, True])
def test_such_data_is_corrected_though_the_heir_restarts_before_it_is_reviewed(tmp_path, monkeypatch, seen):
    site, cells, [late] = doubtful_windows(tmp_path, 4000)
    node = Newcomer(tmp_path / "data", monkeypatch, site, cells)

    async def story():
        async with node.running():
            await node.publish(4)
            if seen:
                node.old.revise(late, mean=40)
                await node.publish(1)
        if not seen:
            node.old.revise(late, mean=40)
        assert not node.corrected()
        async with node.running():
            await node.publish(8)

    asyncio.run(story())
    assert node.corrected() == [(late, "over")]


def test_what_the_earlier_cell_left_unreviewed_is_corrected_by_its_heir(tmp_path, monkeypatch):
    site, cells, [late] = doubtful_windows(tmp_path, 4000)
    [old] = cells.values()
    old.revise(late, mean=40)
    while not old.run(1).unreviewed:
        assert old.window < late + 5000
    node = Newcomer(tmp_path / "data", monkeypatch, site, cells)

    async def story():
        async with node.running():
            await node.publish(1, 8)

    asyncio.run(story())
    assert node.corrected() == [(late, "over")]


@pytest.mark.parametrize("windows", [1, 4], ids=["during the heir's start", "afterwards"])
def test_an_earlier_cell_is_followed_to_the_nodes_that_it_is_handed_over_to(tmp_path, monkeypatch, windows):
    site, cells, [late] = doubtful_windows(tmp_path, 100)
    node = Newcomer(tmp_path / "data", monkeypatch, site, cells)

    async def story():
        async with node.running():
            await node.publish(*[1] * windows)
            moved, cell_of = edit(node.site.cell(node.name), replicas=("n9",)), node.site.cell
            monkeypatch.setattr(node.site, "cell", lambda name: moved if name == node.name else cell_of(name))
            node.old.revise(late, mean=40)
            await node.publish(8)

    asyncio.run(story())
    assert node.corrected() == [(late, "over")]


def test_an_earlier_cell_is_followed_once_it_has_moved_off_this_node(tmp_path, monkeypatch):
    site, cells, [late] = doubtful_windows(tmp_path, 800)
    node = Newcomer(tmp_path / "data", monkeypatch, site, cells)
    cell_of = node.site.cell
    here = edit(cell_of(node.name), replicas=("newcomer",))
    monkeypatch.setattr(node.site, "cell", lambda name: here if name == node.name else cell_of(name))

    async def story():
        async with node.running():
            await asyncio.sleep(0.1)
            monkeypatch.setattr(node.site, "cell", cell_of)
            node.old.revise(late, mean=40)
            await node.publish(1, 12)

    asyncio.run(story())
    assert node.corrected() == [(late, "over")]


def test_late_data_that_a_cell_on_other_nodes_ended_too_soon_to_see_is_corrected(tmp_path, monkeypatch):
    site, cells, [late] = doubtful_windows(tmp_path, 4000)
    node = Newcomer(tmp_path / "data", monkeypatch, site, cells)
    node.old.revise(late, mean=40)

    async def story():
        async with node.running():
            await node.publish(1, 8)

    asyncio.run(story())
    assert node.corrected() == [(late, "over")]


def test_an_old_gap_of_an_earlier_cell_on_other_nodes_is_searched_once_its_windows_are_back(
    tmp_path, monkeypatch
):
    site, cells = make_site(tmp_path, start=180_000_000)
    [old] = cells.values()
    first = old.run(5).window + 1
    [told] = open_alerts(old.run(5, mean=40)).values()
    lost = {window: old.summaries.pop(window) for window in range(first, old.window)}
    old.evaluator = old.replica()
    old.run(5)
    old.window += 4000
    old.run(5)
    node = Newcomer(tmp_path / "data", monkeypatch, site, cells)

    async def story():
        async with node.running():
            await node.publish(1, 8, 8)
            assert not node.new.records()
            old.summaries |= lost
            await node.publish(1, 8)

    asyncio.run(story())
    assert told.id in {link.record.id for link in node.new.records()}


def test_a_long_backlog_of_an_earlier_cell_is_held_a_few_spans_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr(predecessors, "SPANS_MAX", 1)
    site, cells, late = doubtful_windows(tmp_path, 4000, 4000, 4000)
    node = Newcomer(tmp_path / "data", monkeypatch, site, cells)

    async def story():
        async with node.running():
            await node.publish(1)
            for window in late:
                node.old.revise(window, mean=40)
            for _ in range(6):
                await node.publish(6)
                assert sum(bool(node.history.serials(window, window + 1)) for window in late) <= 1

    asyncio.run(story())
    assert node.corrected() == [(window, "over") for window in late]
    assert not node.history.serials(late[0], late[0] + 1)


@pytest.mark.parametrize("early", [False, True], ids=["after the recut", "too late for the old cell"])
@pytest.mark.parametrize("hours_before", [2, 20])
@pytest.mark.parametrize(("mean", "verdict"), [(10, Verdict.UNDER), (40, Verdict.OVER)])
def test_a_night_loaded_into_an_earlier_cell_on_other_nodes_counts_for_daily_rules_alone(
    tmp_path, monkeypatch, early, hours_before, mean, verdict
):
    nights = Rule("nights", "temperature", 25.0, hours="00:00-01:00", daily="lowest", time_zone="UTC")
    midnight = 20_000 * 24 * 60
    start = midnight + 60 * hours_before
    site, cells = make_site(tmp_path, rules=(HEAT, nights), start=start, timing=Timing(60, 6))
    [old] = cells.values()
    old.run(4)
    node = Newcomer(tmp_path / "data", monkeypatch, site, cells)

    def load():
        for window in range(midnight, midnight + 60):
            old.summaries[window] = replace(old.draft(window, [{"mean": mean}]), alerts=LOADED)
            old.serials[window] = 1

    async def story():
        if early:
            load()
        async with node.running():
            await node.publish(4)
            if not early:
                assert node.new.judged(node.new.run(1), "nights")["verdict"] != verdict
                load()
            await node.publish(4, 4)

    asyncio.run(story())
    state = node.new.run(1)
    assert node.new.judged(state, "nights")["verdict"] == verdict
    assert [each.terms.name for each in open_alerts(state).values()] == ["nights"] * (verdict == Verdict.OVER)
    assert not node.corrected()


def with_blocks_of(cell, summaries):
    def both(history, first, end, loaded=False):
        return [*summaries(history, first, end, loaded), *Disk(cell).summaries(first, end)]

    return both
