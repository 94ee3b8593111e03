"""SQL gives each span's current generation, whole hours only, and says truly how far it reaches."""

import json
import shutil
from dataclasses import replace
from random import Random

import msgspec
import pytest

from tests.admin.editing import decide
from tests.archive.lone import Lone, block, queried
from tests.archive.past import MIDNIGHT_S, Past, sql
from tests.node.tier import until
from vicinal.admin.clocks import header_of
from vicinal.archive import encoding
from vicinal.archive.archiver import Archiver, Horizons
from vicinal.archive.progress import Progress
from vicinal.archive.sql import contents
from vicinal.client import Client
from vicinal.client.survey import survey
from vicinal.core.errors import Damaged
from vicinal.core.settings.configuration import TimeEntry
from vicinal.core.timing import FOREVER, HOUR_S, SPAN, Timing
from vicinal.replication.store import Claim
from vicinal.replication.timeline import Retraction
from vicinal.site.plan import Contents, write_configuration
from vicinal.site.settings import write_settings
from vicinal.site.site import Site

W = MIDNIGHT_S
"""Windows last a second, so that ten spans share an hour."""
NOW = W + 3 * HOUR_S
WINDOWS = "SELECT DISTINCT epoch(window_start)::BIGINT FROM windows ORDER BY 1"
HOURS = "SELECT epoch(window_start)::BIGINT, sum(version) FROM hours GROUP BY 1 ORDER BY 1"


@pytest.fixture
def past(tmp_path):
    with Past(tmp_path, 1, Timing(1, 1)) as past:
        yield past


def complete_until(past):
    return queried(past.site, "SELECT epoch(complete_until)::BIGINT FROM archive")[0][0]


def windows(past):
    return [window for (window,) in queried(past.site, WINDOWS)]


def test_windows_that_were_missed_in_a_shutdown_are_waited_for(past):
    Lone(past, "n1", NOW, began=W).commit([block(NOW - 1)]).archive()
    assert complete_until(past) == W + 1


def lacking(past):
    return sorted(set(range(W, complete_until(past))) - set(windows(past)))


def test_complete_until_waits_for_a_span_whose_first_windows_are_filled_during_a_round(past):
    lone = Lone(past, "n1", NOW, began=W)
    lone.commit([*map(block, range(W + 1, W + SPAN)), block(NOW - 1)]).archive()
    audit = lone.archiver._audit

    async def fill_and_audit():
        await lone.replica.state.commit([block(window) for window in range(W + SPAN, W + SPAN + 80)])
        return await audit()

    lone.archiver._audit = fill_and_audit
    lone.archive(steps=1)
    assert not lacking(past)


@pytest.mark.parametrize("restarts", [False, True])
def test_complete_until_waits_for_a_gap_that_is_filled_after_its_span_was_uploaded(
    past, monkeypatch, restarts
):
    lone = Lone(past, "n1", NOW, began=W).commit([block(W + 100), block(NOW - 1)]).archive()
    assert complete_until(past) == W + 1
    with monkeypatch.context() as patch:
        patch.setattr(Archiver, "_is_quiet", lambda *_: False)
        lone = Lone(past, "n1", NOW, began=W) if restarts else lone
        lone.commit(map(block, range(W + 1, W + 81))).archive()
        assert complete_until(past) == W + 1
    lone.archive()
    assert complete_until(past) == W + 81 and not lacking(past)


@pytest.mark.parametrize("seed", range(4))
def test_complete_until_passes_only_archived_windows_whichever_replica_writes_last(past, monkeypatch, seed):
    """Each replica gets the missed windows in its own time. Only `n1` uploads, and not always."""
    random, missed = Random(seed), list(range(W + SPAN - 6, W + SPAN + 6))
    ends = [*map(block, range(W + 1, missed[0])), block(NOW - 1)]
    lones = [Lone(past, name, NOW, began=W).commit(ends).archive() for name in ("n1", "n2")]
    unfilled = [random.sample(missed, len(missed)) for _ in lones]
    reached = [complete_until(past)]
    while any(unfilled):
        at = random.randrange(2)
        filled, unfilled[at] = unfilled[at][:3], unfilled[at][3:]
        with monkeypatch.context() as patch:
            if at or random.random() < 0.5:
                patch.setattr(Archiver, "_is_quiet", lambda *_: False)
            lones[at].commit(map(block, filled)).archive(1)
        assert not lacking(past)
        reached.append(complete_until(past))
    lones[0].archive()
    assert reached == sorted(reached) and complete_until(past) == missed[-1] + 1


def test_a_lost_manifest_never_brings_back_the_generation_before(past):
    Lone(past, "n1", NOW).commit([block(NOW - 1)]).archive().commit([block(W, 9, shift=20)]).archive()
    max((past.store / "spans").glob("*/*T000000Z/*.manifest.json")).unlink()
    past.jobs("n2").publish(Progress([], [(W + SPAN, FOREVER)]).listing({W // SPAN: 1}))
    with pytest.raises(Damaged, match="has lost the manifest"):
        windows(past)


def test_a_write_of_the_progress_that_was_held_up_takes_no_version_back(past):
    lone, path = Lone(past, "n1", NOW).commit([block(NOW - 1)]), past.store / "progress" / f"{past.cell}.json"
    lone.archive()
    stale, before = path.read_bytes(), queried(past.site, "FROM hours ORDER BY ALL")
    lone.commit([block(W, 9, shift=20)]).archive()
    revised = queried(past.site, "FROM hours ORDER BY ALL")
    path.write_bytes(stale)
    assert queried(past.site, "FROM hours ORDER BY ALL") == revised != before


def test_retracted_windows_of_loaded_history_are_filled_in_so_that_their_span_can_be_archived(past):
    lone = Lone(past, "n1", NOW, retractions=[Retraction(W + 5, W + 9, 1000, entry=2)]).commit(
        [block(NOW - 1)]
    )
    assert past.run(lone.replica.unfilled()) == [(W + 5, W + 9)]


def test_a_replica_that_lags_takes_nothing_out_of_the_progress(past):
    Lone(past, "n1", NOW).commit([block(NOW - 1)]).archive()
    before = queried(past.site, HOURS)
    past.jobs("n2").publish(Progress([], [(W, W + 1), (NOW - 1, FOREVER)]))
    assert (queried(past.site, HOURS), complete_until(past)) == (before, NOW)


def test_a_cell_whose_last_span_retention_has_deleted_waits_for_nothing(past):
    ended = Lone(past, "n1", NOW, end=W + 1).archive()
    ended.horizons = Horizons(hours=W + SPAN)
    assert ended.archive().archiver.progress.waiting == []


def test_an_hour_that_retention_has_cut_into_has_no_row(past):
    lone = Lone(past, "n1", NOW).commit(map(block, (W + SPAN, NOW - 1))).archive()
    cut, kept = queried(past.site, HOURS)
    lone.horizons = Horizons(hours=W + SPAN)
    lone.archive()
    assert cut[0] == W and queried(past.site, HOURS) == [kept]


@pytest.mark.parametrize("added", [W, W + 5, W + SPAN])
def test_an_hour_keeps_its_row_while_late_data_or_a_load_waits_to_be_archived(past, monkeypatch, added):
    lone = Lone(past, "n1", NOW).commit([block(NOW - 1)]).archive()
    before = queried(past.site, HOURS)
    with monkeypatch.context() as patch:
        patch.setattr(Archiver, "_is_quiet", lambda *_: False)
        lone.commit([block(added, 9)])
        Lone(past, "n1", NOW).archive()
    assert queried(past.site, HOURS) == before
    assert (complete_until(past) == NOW) == (added == W)


def test_retracted_results_stay_out_of_sql_when_their_time_comes(past, monkeypatch):
    """`n1` has the disk from before the retraction, and `n2` the one after."""

    def generations(file="*"):
        return {path.parent / path.name.partition(".")[0] for path in past.store.glob(f"spans/*/*/*.{file}")}

    monkeypatch.setattr("vicinal.archive.archiver.TURN_S", 0.0)
    Lone(past, "n1", NOW).commit(map(block, (W + 5, W + 6, W + SPAN + 5, NOW - 1))).archive()
    stale = (past.store / "progress" / f"{past.cell}.json").read_bytes()
    retraction, void = Retraction(W + 5, NOW, 1000), generations()
    lone = Lone(past, "n2", W + 2 * SPAN, retractions=[retraction])
    lone.commit(block(window, 1001) for window in (W + 5, W + SPAN)).archive()
    assert (windows(past), queried(past.site, HOURS), complete_until(past)) == ([W, W + 5], [], W + SPAN)
    assert len(unmarked := generations() - generations("retracted")) == 1 and unmarked.isdisjoint(void)
    (past.store / "progress" / f"{past.cell}.json").write_bytes(stale)
    assert set(windows(past)) <= {W, W + 5}
    again = [block(window, 1001) for window in (NOW - 1, NOW)]
    Lone(past, "n2", NOW + 1, retractions=[retraction]).commit(again).archive()
    assert windows(past) == [W, W + 5, W + SPAN, NOW - 1]
    assert len(void) == len(generations()) == 3 and generations().isdisjoint(void)


def test_below_level_3_the_progress_has_the_format_of_the_release_before(past):
    replace(past.jobs(), level=2).publish(Progress([], [(W, FOREVER)], deleted_before=5).listing({7: 360}))
    written = json.loads((past.store / "progress" / f"{past.cell}.json").read_text())
    assert (written["format"], written["progress"]) == (1, {"spans": [[7, 8]], "waiting": [[W, FOREVER]]})


def test_the_release_before_can_read_the_progress_of_level_3(past):
    past.jobs().publish(Progress([], [(W, FOREVER)]).listing({7: 360}))
    written = json.loads((past.store / "progress" / f"{past.cell}.json").read_text())
    assert (written["format"], written["edition"], written["progress"]["spans"]) == (1, 2, [[7, 8]])


@pytest.mark.parametrize("first", [W + HOUR_S, NOW], ids=["loaded", "new"])
def test_a_write_of_the_progress_that_was_held_up_leaves_no_span_out(past, first):
    Lone(past, "n1", NOW).commit([block(NOW - 1)]).archive()
    stale = (path := past.store / "progress" / f"{past.cell}.json").read_bytes()
    Lone(past, "n1", NOW + SPAN).commit(map(block, range(first, first + SPAN))).archive()
    before = windows(past), queried(past.site, HOURS), complete_until(past)
    path.write_bytes(stale)
    assert (windows(past), queried(past.site, HOURS), complete_until(past)) == before and first in before[0]


def test_sql_heeds_a_retraction_that_its_store_has_missed(past, monkeypatch):
    Lone(past, "n1", NOW).commit(map(block, (W + SPAN + 5, NOW - 1))).archive()
    monkeypatch.setattr(contents, "retractions_of", lambda _: [Retraction(W + SPAN, W + SPAN + 9, 1000)])
    assert (windows(past), complete_until(past)) == ([W, NOW - 1], W + SPAN)
    assert W not in dict(queried(past.site, HOURS))


@pytest.mark.parametrize("edge", ["first", "last"])
def test_no_sum_is_confirmed_while_a_retraction_ends_with_a_plan_that_lacks_that_window(tmp_path, edge):
    first = SPAN * 500_000 if edge == "last" else Timing().window_at(MIDNIGHT_S) - SPAN
    with Past(tmp_path, 1) as past:
        lacking = first if edge == "first" else first + 9
        retracted = (lacking, first + 5) if edge == "first" else (first - 5, lacking + 1)
        lone = Lone(past, "n1", first + 20, retractions=[Retraction(*retracted, 1000)], end=first + 10)
        lone.replica.config.first_window = first
        for windows, holds in (set(range(first, first + 10)) - {lacking}, False), ([lacking], True):
            state = lone.commit(block(window, 1001) for window in windows).replica.state
            claim = past.cell, first, first + 10, state.digest(first, first + 10)
            assert [lone.replica.holds(Claim(*claim, summed)) for summed in (False, True)] == [True, holds]


@pytest.mark.live
@pytest.mark.parametrize("read", ["first store", "mirror"])
def test_sql_heeds_a_retraction_that_only_the_nodes_know_and_needs_no_node(tmp_path, read):
    with Past(tmp_path, 1, Timing(1, 1), mirror_url=str(tmp_path / "mirror")) as past:
        Lone(past, "n1", NOW).commit(map(block, (W + SPAN + 5, NOW - 1))).archive()
        if read == "mirror":
            shutil.rmtree(past.store)
        past.stop("n1")
        old = Site.open(
            shutil.copytree(past.site.path, tmp_path / "old", ignore=shutil.ignore_patterns("cells"))
        )
        assert len(sql(old, WINDOWS)) == 3
        retraction = header_of(past.site, TimeEntry(NOW, 0, (W + SPAN, W + SPAN + 9), 1000))
        write_configuration(past.site.path, retraction, Contents())
        past.start("n2")
        until(lambda: len(sql(old, WINDOWS)) == 2)


@pytest.mark.live
def test_sql_does_not_heed_another_site_that_runs_at_its_nodes_addresses(past, tmp_path):
    Lone(past, "n1", NOW).commit(map(block, (W + SPAN + 5, NOW - 1))).archive()
    past.stop("n1")
    with Past(tmp_path / "other", 1, Timing(1, 1)) as other:
        retraction = header_of(other.site, TimeEntry(NOW, 0, (W + SPAN, W + SPAN + 9), 1000))
        write_configuration(other.site.path, retraction, Contents())
        other.start("n2")
        write_settings(
            past.site.path, msgspec.structs.replace(past.site.settings, nodes=other.site.settings.nodes)
        )
        with Client.for_site(past.site.path) as client:
            until(
                lambda: any(
                    n.status and n.status.retracted for n in survey(client.transport, other.names).nodes
                )
            )
        assert len(sql(past.site, WINDOWS)) == 3


@pytest.mark.parametrize("replaced", [False, True])
@pytest.mark.parametrize("remade", [False, True])
def test_sql_keeps_a_lost_recuts_span_until_the_operator_moves_its_folder(past, replaced, remade):
    """Nodes of an earlier release may have `replaced` it, and no window may be given twice."""
    jobs, span, lone = past.jobs(), W // SPAN + 1, Lone(past, "n1", NOW)
    lone.commit(map(block, (W + SPAN + 5, NOW - 1))).archive(2 * replaced)
    lost = replace(jobs, cell="p2-c1", cells={past.cell: (0, W + SPAN), "p2-c1": (W + SPAN, FOREVER)})
    values = map(block, (W + SPAN + 5, W + SPAN + 6))
    made = jobs.archive.upload(encoding.encode(past.site.id, lost.cell, values, jobs.index_of, None))
    lost.publish(Progress([], [((span + 1) * SPAN, FOREVER)]).listing({span: made.generation.number}))
    if remade:
        decide(past.site, NOW + SPAN, recut=True)
        replace(past.jobs(), cell=lost.cell).publish(Progress([], [(NOW + SPAN, FOREVER)]))
    forks, own = lone.archive().take_up.forks, [W, W + SPAN + 5, NOW - 1]
    assert windows(past) == sorted(own + [W + SPAN + 6] * (not replaced)) and bool(forks) != replaced
    assert not queried(
        past.site, "SELECT 1 FROM windows GROUP BY window_start, scope, id, kind, stat HAVING count(*) > 1"
    )
    for folder in forks.values():
        shutil.rmtree(past.store / str(folder))
    assert not Lone(past, "n1", NOW).archive().take_up.forks and windows(past) == own
    revised = Lone(past, "n1", NOW).commit([block(W + SPAN + 7)]).archive()
    assert not revised.take_up.forks and W + SPAN + 7 in windows(past)


def test_a_lost_recuts_span_that_only_the_mirror_has_is_copied_to_the_first_store(tmp_path):
    with Past(tmp_path, 1, Timing(1, 1), mirror_url=str(tmp_path / "mirror")) as past:
        jobs, span = past.jobs(), W // SPAN + 1
        lost = replace(jobs, cell="p2-c1", cells={past.cell: (0, W + SPAN), "p2-c1": (W + SPAN, FOREVER)})
        values = map(block, (W + SPAN + 5, W + SPAN + 6))
        made = jobs.archive.upload(encoding.encode(past.site.id, lost.cell, values, jobs.index_of, None))
        lost.publish(Progress([], [((span + 1) * SPAN, FOREVER)]).listing({span: made.generation.number}))
        shutil.rmtree(past.store)
        Lone(past, "n1", NOW).commit(map(block, (W + SPAN + 5, NOW - 1))).archive()
        assert windows(past) == [W, W + SPAN + 5, W + SPAN + 6, NOW - 1]
