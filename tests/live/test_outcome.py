"""The bench's own checks must notice what they are there for."""

import msgspec
import numpy as np
import pyarrow as pa
import pytest

from vicinal.core.timing import Timing
from vicinal.live.harness import prepare
from vicinal.live.scenario import Scene
from vicinal.replay.run import Replay
from vicinal.replay.trial import score_replay
from vicinal.results import codec
from vicinal.results.table import ResultTable
from vicinal.site.site import Site
from vicinal.synth import scenarios
from vicinal.testing.bench import judge
from vicinal.testing.bench.outcome import Records, Spread, count_overdue, gather, merge_scores, recovery_s
from vicinal.testing.readers import observer
from vicinal.testing.readers.log import Ask, Read, ReadLog


@pytest.fixture(scope="module")
def played(tmp_path_factory):
    """A story's site, and every version that a faultless system publishes for it, as (window, table)."""
    path = tmp_path_factory.mktemp("site")
    story = prepare(path, 8, 1).starting(1_800_000_000)
    layout = Site.open(path).layout("p1-c1", None)
    tables, scene = ResultTable(layout), Scene(story, layout.city, story.start_s, story.end_s)
    published = [
        (each.window, tables.sensors(codec.decode(each.summary, each.detail), 0.95, ("avg",)), scope)
        if scope == "sensor"
        else (each.window, tables.districts(codec.decode_summary(each.summary), 0.95, ("avg",)), scope)
        for each in Replay(scene, story.timing, layouts=[layout])
        for scope in ("sensor", "district")
    ]
    return path, story, published


def judged(played, folder, change=lambda published: published, wait_s=0.5):
    path, story, published = played
    log = ReadLog(folder / "p1-c1")
    for order, (window, table, scope) in enumerate(change(published)):
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, table.schema) as writer:
            writer.write_table(table)
        read = Read(Ask.WINDOW, "n1", "/", order, order + 0.5, 200, (window, window + 1), scope == "sensor")
        log.add(read, sink.getvalue().to_pybytes())
    log.close()
    waits = [observer.Wait("p1-c1", window, 0.1, wait_s) for window in story.measured]
    (folder / f"p1-c1.{observer.WAITS}").write_bytes(msgspec.json.encode(waits))
    judge.score_cell(str(path), story, str(folder), "p1-c1")
    outcome = gather([Records.load(folder)], story)
    return outcome, [text for text in outcome.broken if not text.startswith("bounds")]


def test_a_faultless_run_passes(played, tmp_path):
    outcome, broken = judged(played, tmp_path)
    assert broken == []
    assert outcome.revised > 0
    assert (outcome.wait_max_s, outcome.unheard_share) == (0.5, 0)


@pytest.mark.parametrize("error", [0.0, 0.5])
def test_a_wrong_row_in_one_of_a_crowds_answers_is_found(played, tmp_path, error):
    published = played[2]
    rows = next(table for _, table, scope in published if scope == "sensor").to_pylist()
    exact = next(row for row in rows if row["status"] == "exact")
    changed = exact | {name: exact[name] + error for name in ("mean", "lo", "hi")}
    log = ReadLog(tmp_path / "crowd0")
    for results in (rows, [changed], rows):
        log.add(Read(Ask.NEWEST, "", "/", 0, 0, 200), msgspec.json.encode({"results": results}))
    log.close()
    judge.tabulate(str(tmp_path / "crowd0"))
    assert bool(judged(played, tmp_path)[1]) == bool(error)


def first_versions(published):
    return list(
        {(window, scope): (window, table, scope) for window, table, scope in published[::-1]}.values()
    )


def with_a_wrong_value(published):
    window, table, scope = published[0]
    for name in ("mean", "lo", "hi"):
        table = table.set_column(table.schema.get_field_index(name), name, pa.compute.add(table[name], 0.01))
    return [(window, table, scope), *published[1:]]


@pytest.mark.parametrize(
    ("change", "promise"),
    [
        (first_versions, "late data replaces"),
        (lambda published: published + first_versions(published), "never goes back"),
        (lambda published: published[2:], "every window of every sensor"),
        (with_a_wrong_value, "an exact result equals the truth"),
    ],
)
def test_a_broken_promise_is_named(played, tmp_path, change, promise):
    assert any(promise in text for text in judged(played, tmp_path, change)[1])


@pytest.mark.parametrize("wait_s", [15.1, None])
def test_a_slow_or_missing_window_breaks_the_promise(played, tmp_path, wait_s):
    assert any("within 15 s" in text for text in judged(played, tmp_path, wait_s=wait_s)[1])


def test_the_p99_of_a_short_run_is_its_maximum():
    assert Spread.of(np.arange(60.0).tolist()) == Spread(60, 30.0, 59.0, 59.0)


def test_merged_scores_weigh_each_cell_by_its_estimates():
    score = score_replay(scenarios.build("substation", 16, 4), Timing(), [0.95]).score("sensor", "noise")
    parts = [
        msgspec.structs.replace(score, estimates=100, unknown=0, coverage=1.0, interval_score=1.0),
        msgspec.structs.replace(score, estimates=300, unknown=100, coverage=0.9, interval_score=6.0),
    ]
    (merged,) = merge_scores(parts)
    assert (merged.estimates, merged.unknown) == (400, 100)
    assert (merged.coverage, merged.interval_score) == pytest.approx((0.925, 5.0))


def test_recovery_ends_when_the_last_slow_window_has_been_read():
    waits = [(100, 21.0), (110, 25.0), (120, 4.0), (130, 0.5)]
    assert recovery_s(waits, 120.1) == 14.9
    assert recovery_s([*waits, (140, 3.0)], 120.1) is None


def test_only_the_windows_of_a_stall_are_given_longer():
    stall = (100.1, 120.1)
    assert count_overdue([(100, 50.0), (120, 30.0), (130, 15.0)], stall) == 0
    assert count_overdue([(80, 16.0), (100, 50.2), (130, 15.1)], stall) == 3


def test_the_radio_loses_its_share_in_bursts(played):
    path, story, _ = played
    scene = Scene(msgspec.structs.replace(story, loss=0.02), Site.open(path).plans[0].city, 0, 0)
    lost = np.hstack([scene.dropped(window) for window in range(200)])
    assert lost.mean() == pytest.approx(0.02, rel=0.1)
    assert lost[:, 1:][lost[:, :-1]].mean() > 0.6
