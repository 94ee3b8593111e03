"""Nodes are restored from a backup that lacks a change under which archived blocks were built."""

import shutil
from dataclasses import replace
from types import SimpleNamespace

import pytest

from tests.admin.editing import decide, proposed, write
from tests.archive.keeper import CELL, Keeper, window_at
from tests.archive.lone import Lone, block, queried
from tests.archive.past import MIDNIGHT_S, Past
from vicinal.admin import apply, exchange
from vicinal.admin.exchange import refuse_archived_change
from vicinal.admin.request import Request
from vicinal.archive import encoding, lost_changes
from vicinal.archive.archiver import Horizons
from vicinal.archive.progress import Progress
from vicinal.archive.sql import contents
from vicinal.archive.take_up import TakeUp
from vicinal.core.errors import InputError, Unavailable
from vicinal.core.settings.configuration import Mute
from vicinal.core.timing import DAY_S, FOREVER, HOUR_S, SPAN, Timing
from vicinal.node.messages.cluster import News
from vicinal.replication.store import Value
from vicinal.results import codec
from vicinal.site import paths
from vicinal.site.plan import Contents, Step, pack_configuration, write_packed
from vicinal.site.site import Site

EVERYTHING = "SELECT count(*), bit_xor(hash(each)) FROM (SELECT * EXCLUDE version FROM windows) each"
LATER = window_at(-0.1)
RECUT, NOW = MIDNIGHT_S + SPAN + 5, MIDNIGHT_S + 3 * HOUR_S
"""Windows of a `Past`, which last a second."""
WAITS_FOR_FLOOR = {"has_copied": True, "caught_up": False}


def built_under(name, window):
    value = block(window)
    summary = codec.encode_summary(replace(codec.decode_summary(value.summary), configuration=name))
    return Value(window, value.serial, value.used, summary, value.detail)


def move_replicas(site):
    """Adds an edit as the nodes make them by themselves, which the operator's folder then lacks."""
    newest = site.site.newest
    step = Step(newest.number + 1, newest.first_window + SPAN // 4, site.now_s, {}, newest.pool)
    write_packed(site.data / paths.LEARNED, pack_configuration(step.header(newest), Contents(), None))


def archive_and_restore(site, change, loses_folder):
    """Returns what SQL had before the restore."""
    data, folder = site.back_up("backup")
    change(site)
    site.settle().wait(0.3)
    site.commit([built_under(site.site.newest.name, LATER), block(window_at(-0.2))])
    archived = queried(site.settle().site, EVERYTHING)
    site.wait(0.1)
    site.restore(data, folder if loses_folder else None)
    assert not site.settle().serial(LATER) and site.held_before() > LATER
    assert "a change which the nodes lack" in site.status()
    return archived


@pytest.fixture
def site(tmp_path, monkeypatch):
    with Keeper(tmp_path, monkeypatch, (3,)) as site:
        yield site


def test_archived_windows_wait_for_the_change_that_apply_brings_and_are_then_taken_up(site):
    def change(site):
        site.change(lateness_days=2)

    archived = archive_and_restore(site, change, loses_folder=False)
    site.apply(site.first)
    assert site.settle(5).serial(LATER) == 1 and site.held_before() == 0
    assert not site.status() and queried(site.settle().site, EVERYTHING) == archived


def test_a_change_that_only_moved_replicas_takes_no_result_with_it_when_it_is_given_up(site):
    archived = archive_and_restore(site, move_replicas, loses_folder=False)
    assert site.change(5, lateness_days=2).serial(LATER) == 2 and site.held_before() == 0
    taken = site.run(site.store.value(LATER))
    assert site.site.named(CELL, codec.decode_configuration(taken.summary)).number == 2
    site.commit([block(window_at(-0.2))])
    assert not site.settle().status() and queried(site.site, EVERYTHING) == archived
    assert queried(
        site.site, f"SELECT max(version) FROM windows WHERE epoch(window_start) = {LATER * 10}"
    ) == [(2,)]


@pytest.mark.parametrize("lost", ["settings", "replicas, below level 4"])
def test_results_of_a_change_that_was_given_up_stay_in_sql_and_status_says_to_keep_them(
    site, monkeypatch, lost
):
    def change(site):
        site.change(lateness_days=2) if lost == "settings" else move_replicas(site)

    if lost != "settings":
        monkeypatch.setattr(lost_changes, "ORIGIN_LEVEL", site.site.level + 1)
    archived = archive_and_restore(site, change, loses_folder=True)
    assert not site.change(5, lateness_days=3).serial(LATER) and site.held_before() == 0
    site.commit([block(LATER, used=b"")])
    assert "only SQL gives them; leave them there" in site.settle().status()
    assert queried(site.site, EVERYTHING) == archived


def test_a_store_that_only_a_missed_change_names_is_looked_at_before_any_window_is_filled_in(site, tmp_path):
    data, _ = site.back_up("backup")
    site.change(url=str(tmp_path / "b")).wait(0.3)
    site.commit([block(LATER), block(window_at(-0.2))])
    site.settle().wait(0.1)
    site.restore(data)
    assert site.settle().replica.proposer.held_before() == 0
    site.apply(site.first)
    for _ in range(10):
        assert site.settle(0.5).serial(LATER) or site.held_before() > LATER
    assert site.serial(LATER) and site.held_before() == 0


def test_no_new_change_is_made_while_the_archive_shows_a_lost_one(site):
    async def call_all(*_):
        return {"n1": News(0, 0, None, awaits_change=site.archiving.awaits_change())}

    async def check():
        client = SimpleNamespace(site=site.site, call_all=call_all, access=SimpleNamespace(revision=0))
        await refuse_archived_change(client, await call_all())

    archive_and_restore(site, lambda site: site.change(lateness_days=2), loses_folder=False)
    with pytest.raises(InputError, match=r"newest copy of the folder.*--accept-loss"):
        site.run(check())
    site.apply(site.first)
    site.settle(0).run(check())


def test_a_change_that_has_been_sent_is_not_said_to_be_awaited_while_the_node_looks_again(site, monkeypatch):
    """`apply` would take that for a node that is held up, and not wait for its floor."""

    async def take_values(*given):
        said.append(site.archiving.awaits_change())
        await plain(*given)

    archive_and_restore(site, lambda site: site.change(lateness_days=2), loses_folder=False)
    assert site.archiving.awaits_change()
    said, plain = [], TakeUp.take_values
    monkeypatch.setattr(TakeUp, "take_values", take_values)
    site.apply(site.first)
    assert site.settle().archiving.awaits_change() is False and said and True not in said


def test_a_mute_does_not_give_up_a_change_that_only_the_archive_shows(site, monkeypatch):
    async def call_all(*_):
        now_s = site.now_s
        return {"n1": News(now_s, now_s, None, awaits_change=site.archiving.awaits_change())}

    archive_and_restore(site, lambda site: site.change(lateness_days=2), loses_folder=True)
    monkeypatch.setattr(apply, "catch_up", call_all)
    client = SimpleNamespace(
        site=Site.open(site.first), call_all=call_all, access=SimpleNamespace(revision=0)
    )
    request = Request(mute=lambda _site, _mutes, now_s: (Mute("gateway", "g0", "", now_s, now_s + 60),))
    with pytest.raises(InputError, match=r"newest copy of the folder.*`vicinal apply --accept-loss`"):
        site.run(apply._apply(client, request, print))


def test_with_the_store_down_a_restore_that_lost_a_change_is_like_one_that_lost_none(site):
    """The nodes have the same disks and time, and nothing from the store. Once it answers, they know."""
    data, folder = site.back_up("backup")
    restored_s = site.now_s + 0.5 * DAY_S

    def said_after_restore():
        site.shares.down.add(site.root / "a")
        site.now_s = restored_s
        site.restore(data, folder)
        said = site.settle().archiving.awaits_change(), site.status(), site.held_before()
        site.shares.down.clear()
        return said

    began_s, harmless = site.now_s, said_after_restore()
    site.now_s = began_s
    site.restore(data, folder)
    site.change(lateness_days=2).wait(0.3)
    site.commit([built_under(site.site.newest.name, LATER), block(window_at(-0.2))])
    site.settle()
    assert said_after_restore() == harmless and harmless[0] is False
    assert site.settle().archiving.awaits_change()


def test_nodes_that_wait_for_a_floor_take_no_change_until_they_have_read_the_store(past, monkeypatch):
    async def call_all(*_):
        return {"n1": News(0, 0, None, awaits_store=take_up.awaits_store())}

    async def check():
        client = SimpleNamespace(site=past.site, call_all=call_all, access=SimpleNamespace(revision=0))
        await refuse_archived_change(client, await call_all())

    monkeypatch.setattr(exchange, "LOOK_S", exchange.LOOK_PAUSE_S)
    lone = Lone(past, "n1", NOW, restored=True)
    take_up, voting = lone.take_up, lone.replica.voting
    with monkeypatch.context() as patch:
        patch.setattr(lone.replica, "voting", SimpleNamespace(**vars(voting) | WAITS_FOR_FLOOR))
        with pytest.raises(Unavailable, match=r"cannot read the archive.*--accept-loss"):
            past.run(check())
    lone.archive()
    monkeypatch.setattr(lone.replica, "voting", SimpleNamespace(**vars(voting) | WAITS_FOR_FLOOR))
    past.run(check())


def test_a_change_is_still_awaited_once_the_store_is_down(site):
    archive_and_restore(site, lambda site: site.change(lateness_days=2), loses_folder=False)
    site.shares.down.add(site.root / "a")
    assert site.settle().archiving.awaits_change()


@pytest.mark.parametrize(
    ("answers", "waits"),
    [([None, False, False], False), ([None, None, False], True), ([None, False], True), ([False], False)],
)
def test_a_change_waits_for_a_look_at_the_archive_only_if_a_cell_has_no_sure_majority(site, answers, waits):
    asked, cell = [], SimpleNamespace(replicas=("n0", "n1", "n2"))
    news = {f"n{at}": News(0, 0, None, awaits_change=each) for at, each in enumerate(answers)}

    async def call_all(*request):
        asked.append(request)
        return news

    folder = SimpleNamespace(newest=SimpleNamespace(cells=[cell]))
    client = SimpleNamespace(site=folder, call_all=call_all, access=SimpleNamespace(revision=0))
    site.run(refuse_archived_change(client, news))
    assert bool(asked) == waits


@pytest.mark.parametrize(("made_s", "answer"), [(-60, None), (60, False)])
def test_a_restored_disk_holds_up_no_change_once_one_has_been_made_since(past, made_s, answer):
    async def awaits_change():
        return TakeUp(lone.replica, lambda: NOW + 99, lambda: 0, lambda: [NOW + made_s]).awaits_change()

    lone = Lone(past, "n1", NOW, restored=True)
    assert past.run(awaits_change()) is answer


def test_windows_wait_even_if_the_missed_change_had_shortened_quiet_s(site):
    data, _ = site.change(quiet_s=0.5 * DAY_S).back_up("backup")
    site.change(quiet_s=8).wait(0.3)
    site.commit([built_under(site.site.newest.name, LATER), block(window_at(-0.2))])
    site.settle().wait(0.1)
    site.restore(data)
    assert site.settle().held_before() > LATER and "a change which the nodes lack" in site.status()


@pytest.fixture
def past(tmp_path):
    with Past(tmp_path, 1, Timing(1, 1)) as past:
        yield past


def archive_in_next_plan(past, windows, waits_from=None):
    """As the cell of plan 2 does, which begins in the first of them."""
    cells = {past.cell: (0, windows[0]), "p2-c1": (windows[0], FOREVER)}
    jobs = replace(past.jobs(), cell="p2-c1", cells=cells)
    values, index = (built_under((2, b"lost"), each) for each in windows), past.jobs().index_of(None)
    made = jobs.archive.upload(encoding.encode(past.site.id, jobs.cell, values, lambda _: index, None))
    jobs.publish(
        Progress([], [(waits_from or windows[-1] + 1, FOREVER)]).listing(
            {windows[0] // SPAN: made.generation.number}
        )
    )


def test_windows_of_a_recut_that_the_nodes_lack_wait_until_it_is_given_up(past):
    archive_in_next_plan(past, [RECUT, RECUT + 1])
    lone = Lone(past, "n1", NOW, restored=True).archive()
    assert past.run(held_before(lone)) > RECUT + 1 and "vicinal apply" in lone.take_up.problems()[0]
    write(past.site, NOW, proposed(past.site), made_s=NOW)
    lone = Lone(past, "n1", NOW, restored=True).archive()
    assert past.run(held_before(lone)) == 0 and not lone.take_up.problems()


async def held_before(lone):
    return lone.take_up.held_before()


@pytest.mark.parametrize("new_cell_first", [False, True])
def test_what_an_old_cell_published_past_a_recut_that_it_had_lost_is_not_given_by_sql(past, new_cell_first):
    Lone(past, "n1", NOW).commit(map(block, (RECUT + SPAN, NOW - 1))).archive()
    assert queried(past.site, f"SELECT 1 FROM windows WHERE epoch(window_start) = {RECUT + SPAN}")
    decide(past.site, RECUT, recut=True)
    if new_cell_first:
        archive_in_next_plan(past, [RECUT, RECUT + 1])
    windows = RECUT - 1, RECUT + 1
    lone = Lone(past, "n1", NOW, end=RECUT).commit(map(block, windows)).archive(3)
    if not new_cell_first:
        archive_in_next_plan(past, [RECUT, RECUT + 1])
    counts = "SELECT DISTINCT epoch(window_start), count(*) FROM windows GROUP BY 1, scope, id, kind, stat"
    once = [(each, 1) for each in (MIDNIGHT_S, RECUT - 1, RECUT, RECUT + 1)]
    assert sorted(queried(past.site, counts)) == once
    assert not lone.take_up.forks


@pytest.mark.parametrize("folder_has_recut", [False, True])
@pytest.mark.parametrize("uploads_again", [False, True])
def test_sql_gives_each_window_once_if_the_old_cell_archived_the_span_of_a_lost_recut(
    past, tmp_path, uploads_again, folder_has_recut
):
    older = Site.open(shutil.copytree(past.site.path, tmp_path / "older"))
    overrun = RECUT + 1, RECUT + 2, NOW - 1
    Lone(past, "n1", NOW).commit(map(block, (RECUT - 1, *overrun))).archive()
    decide(past.site, RECUT, recut=True)
    if uploads_again:
        Lone(past, "n1", NOW, end=RECUT).commit([block(RECUT - 1, serial=2)]).archive(3)
    else:
        past.jobs().publish(Progress([], []))
    archive_in_next_plan(past, [RECUT, RECUT + 1], waits_from=NOW)
    site = past.site if folder_has_recut else older
    counts = "SELECT DISTINCT epoch(window_start), count(*) FROM windows GROUP BY 1, scope, id, kind, stat"
    once = [(each, 1) for each in (MIDNIGHT_S, RECUT - 1, RECUT, RECUT + 1)]
    assert sorted(queried(site, counts)) == once
    assert queried(site, "SELECT DISTINCT count(*) FROM windows GROUP BY scope, id, kind, stat") == [(4,)]
    last = contents.Contents.of(site).open(contents.CellSpan(RECUT // SPAN, past.cell))
    assert last.manifest.serials[RECUT - 1] == 1 + uploads_again
    in_hours = queried(site, f"SELECT round(max(observed) * {HOUR_S}) FROM hours")
    in_windows = queried(site, "SELECT round(max(observed) * 4) FROM windows")
    assert in_hours == in_windows


def test_an_hour_that_an_old_cell_archived_whole_across_a_lost_recut_is_given_once(tmp_path):
    with Past(tmp_path, 1) as past:
        first = (past.windows.start // SPAN + 1) * SPAN
        recut, now = first + 5, first + 3 * SPAN
        lone = Lone(past, "n1", now).commit(map(block, (first, first + SPAN - 1, now - 1))).archive()
        query = f"SELECT 1 FROM hours WHERE epoch(window_start) = {past.site.timing.start_s(first)}"
        rows = len(queried(past.site, query))
        decide(past.site, recut, recut=True)
        assert rows and not queried(past.site, query)
        vars(lone.replica.config).update(end_window=recut)
        lone.archive(3)
        archive_in_next_plan(past, [recut, first + SPAN - 1], waits_from=now)
        assert len(queried(past.site, query)) == rows


@pytest.mark.parametrize("expires", [False, True])
def test_the_hour_of_a_lost_recut_is_given_though_the_old_cell_has_evicted_it(tmp_path, expires):
    """It is as if the old cell had known of the recut."""

    def hours(folder, lost):
        with Past(folder, 1) as past:
            first = (past.windows.start // SPAN + 1) * SPAN
            recut, now = first + 5, first + 3 * SPAN
            windows = [first, first + 4, *([recut, first + SPAN - 1, now - 1] if lost else [])]
            lone = Lone(past, "n1", now, end=FOREVER if lost else recut).commit(map(block, windows))
            lone.horizons = Horizons(blocks=now - SPAN if lost else 0)
            assert lone.archive(3).store.has_blocks(first // SPAN) != lost
            decide(past.site, recut, recut=True)
            vars(lone.replica.config).update(end_window=recut)
            lone.horizons = lone.horizons._replace(windows=(now - SPAN) * (expires and lost), sure=True)
            lone.archive(3)
            if lost:
                past.jobs().delete_superseded(first // SPAN, lone.store.pointers[first // SPAN], [])
            archive_in_next_plan(past, [recut, first + SPAN - 1], waits_from=now)
            hour = f"epoch(window_start) = {past.site.timing.start_s(first)}"
            return queried(past.site, f"SELECT * FROM hours WHERE {hour} ORDER BY ALL")

    assert hours(tmp_path / "lost", True) == hours(tmp_path / "known", False) != []


@pytest.mark.parametrize(("old", "kept"), [((0, 10), 0), ((10,), 0), ((0,), 1)])
def test_the_hour_of_a_lost_recut_has_a_gap_for_what_expired_before_that_came(tmp_path, old, kept):
    """Tallies are of half hours, so one that is all from before the recut still counts."""
    with Past(tmp_path, 1) as past:
        first = (past.windows.start // SPAN + 1) * SPAN
        recut, now = first + 5, first + 3 * SPAN
        lone = Lone(past, "n1", now).commit(
            map(block, (*(first + at for at in old), first + SPAN - 1, now - 1))
        )
        lone.horizons = Horizons(blocks=now - SPAN, windows=now - SPAN, sure=True)
        lone.archive(3).past.jobs().delete_superseded(first // SPAN, lone.store.pointers[first // SPAN], [])
        decide(past.site, recut, recut=True)
        archive_in_next_plan(past, [recut, first + SPAN - 1], waits_from=now)
        since = (
            f"WHERE epoch(window_start) >= {past.site.timing.start_s(first)} GROUP BY scope, id, kind, stat"
        )
        in_hours = queried(
            past.site, f"SELECT round(sum(observed) * {SPAN}, 2) FROM hours {since} ORDER BY 1"
        )
        assert in_hours[-1] == (2 + kept,)
        assert not queried(past.site, f"SELECT 1 FROM hours {since} HAVING bool_or(status = 'exact')")
