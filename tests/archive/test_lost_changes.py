"""Nodes are restored from a backup that lacks a change under which archived blocks were built."""

from dataclasses import replace
from types import SimpleNamespace

import pytest

from tests.admin.editing import decide, proposed, write
from tests.archive.keeper import CELL, Keeper, window_at
from tests.archive.lone import Lone, block, queried
from tests.archive.past import MIDNIGHT_S, Past
from vicinal.admin.exchange import refuse_archived_change
from vicinal.archive import encoding, lost_changes
from vicinal.archive.progress import Progress
from vicinal.core.errors import InputError
from vicinal.core.timing import DAY_S, FOREVER, HOUR_S, SPAN, Timing
from vicinal.node.messages.cluster import News
from vicinal.replication.store import Value
from vicinal.results import codec
from vicinal.site import paths
from vicinal.site.plan import Contents, Step, pack_configuration, write_packed

EVERYTHING = "SELECT count(*), bit_xor(hash(each)) FROM (SELECT * EXCLUDE version FROM windows) each"
LATER = window_at(-0.1)
RECUT, NOW = MIDNIGHT_S + SPAN + 5, MIDNIGHT_S + 3 * HOUR_S
"""Windows of a `Past`, which last a second."""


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


def archive_in_next_plan(past, windows):
    """As the cell of plan 2 does, which begins in `RECUT`."""
    cells = {past.cell: (0, RECUT), "p2-c1": (RECUT, FOREVER)}
    jobs = replace(past.jobs(), cell="p2-c1", cells=cells)
    values, index = (built_under((2, b"lost"), each) for each in windows), past.jobs().index_of(None)
    made = jobs.archive.upload(encoding.encode(past.site.id, jobs.cell, values, lambda _: index, None))
    jobs.publish(Progress([], [(windows[-1] + 1, FOREVER)]).listing({RECUT // SPAN: made.generation.number}))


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
